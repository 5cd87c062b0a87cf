//! Judges a directory that a release before 0.5 wrote, once, by the signs that it left in place of witnesses.
//!
//! 0.3 and 0.4 named an empty file, the anchor, after the times of itself and of the directory, and stamped each record
//! as modified just before its own birth. 0.2 left no sign.

use super::origin::{Origins, Times};
use protocol::{Bytes, Key};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// An empty file with this prefix names the fleet that owns the directory. A name cannot be torn.
pub const OWNER: &str = "fleet-";
pub const ANCHOR: &str = "anchor-";

/// A file system with coarse times has made it longer.
const STAMP: Duration = Duration::from_micros(1);
const FIRST_ANCHORED_FORMAT: u8 = 10;
/// No peer comes by a job and a keeper's place sooner.
const SHORTEST_LIFE: Duration = Duration::from_millis(100);
/// A record's own write changes it no later than this after the last birth, unless the disk hangs.
const LONGEST_WRITE: Duration = Duration::from_secs(5);
/// The sticky bit, which a job's file got once its record was there too.
const PAIRED: u32 = 0o1000;

pub struct Earlier<'a> {
    pub folder: &'a Path,
    /// All that it holds.
    pub names: &'a [String],
    pub origins: Origins,
}

impl Earlier<'_> {
    /// `records` are those that a peer boots from. Without times of birth there is no telling.
    pub fn is_original(&self, records: &[(Key, Bytes)]) -> bool {
        let intact = Vec::from_iter(records.iter().filter(|(_, record)| protocol::is_intact(record)));
        let signs = match Vec::from_iter(self.names.iter().filter(|name| name.starts_with(ANCHOR)))[..] {
            [] if intact.iter().all(|(_, record)| record[0] < FIRST_ANCHORED_FORMAT) => {
                (self.was_made_at_once() != Some(true)).then_some((Duration::ZERO, Duration::ZERO))
            }
            [anchor] => self.birth_and_stamp_of_anchor(anchor),
            _ => None,
        };
        let Some((anchored, stamp)) = signs else { return false };
        let last_birth = self.births().map(|(_, born)| born).fold(anchored, Duration::max);
        // A peer goes on writing after a backup by hard links, and not after a restore. The backup may be gone by now,
        // but no peer changes the fleet's mark.
        let mark = self.owner().map(|mark| (self.origins.times)(&mark));
        if mark.is_some_and(|mark| mark.born <= Some(last_birth) && mark.changed > last_birth) {
            return false;
        }
        self.files().all(|(key, file)| {
            let Times { born: Some(born), modified, changed } = (self.origins.times)(&file) else {
                return false;
            };
            // A copy that keeps the times is younger than its contents, and one that does not has lost its stamp.
            let is_younger = born > modified + stamp.max(STAMP) && born > anchored;
            let is_unstamped = !stamp.is_zero() && modified + stamp != born && modified > anchored;
            let is_linked_back =
                changed > last_birth + if file.nlink() > 1 { Duration::ZERO } else { LONGEST_WRITE };
            // Damage is weighed record by record.
            !(is_younger || is_linked_back || (is_unstamped && intact.iter().any(|(one, _)| *one == key)))
        })
    }

    /// A restore from links that the old release has run on leaves only this sign. So do a backup by links, and a `chown`.
    pub fn may_be_linked(&self) -> bool {
        let mark = self.owner().map(|mark| (self.origins.times)(&mark));
        mark.is_some_and(|mark| mark.born.is_some_and(|born| mark.changed > born + SHORTEST_LIFE))
    }

    /// The records of jobs that somebody has deleted, by what is left beside them. That release has taken note of
    /// those from before its last change of identity.
    pub fn vanished_records(&self) -> Vec<Key> {
        let modified = |file: &Metadata| (self.origins.times)(file).modified;
        let Some(noted) = self.metadata(&Key::Identities.to_string()) else { return Vec::new() };
        let records = self.files().filter_map(|(key, file)| match key {
            _ if modified(&file) <= modified(&noted) => None,
            Key::Ledgers(job) => Some(Key::Job(job)),
            Key::File(job) if file.mode() & PAIRED != 0 => Some(Key::Job(job)),
            _ => None,
        });
        records.filter(|key| matches!(self.folder.join(key.to_string()).try_exists(), Ok(false))).collect()
    }

    /// `None` if it is a copy.
    fn birth_and_stamp_of_anchor(&self, name: &str) -> Option<(Duration, Duration)> {
        let (anchor, times) = (self.metadata(name)?, self.origins.times);
        let (born, modified) = (times(&anchor).born?, times(&anchor).modified);
        let [folder, own, stamped] =
            [times(&fs::metadata(self.folder).ok()?).born?, born, modified].map(|time| time.as_nanos());
        (name == format!("{ANCHOR}{folder:x}-{own:x}-{stamped:x}"))
            .then(|| (born, born.saturating_sub(modified)))
    }

    /// A peer claims its directory before it meets a job, and then goes on writing.
    fn was_made_at_once(&self) -> Option<bool> {
        let claimed = (self.origins.times)(&self.owner()?).born?;
        let first_job = self.births().filter_map(|(key, born)| key.job().map(|_| born)).min()?;
        Some(first_job <= claimed || self.births().all(|(_, born)| born < claimed + SHORTEST_LIFE))
    }

    fn owner(&self) -> Option<Metadata> {
        self.metadata(self.names.iter().find(|name| name.starts_with(OWNER))?)
    }

    fn births(&self) -> impl Iterator<Item = (Key, Duration)> {
        self.files().filter_map(|(key, file)| Some((key, (self.origins.times)(&file).born?)))
    }

    fn files(&self) -> impl Iterator<Item = (Key, Metadata)> {
        self.names.iter().filter_map(|name| Some((name.parse().ok()?, self.metadata(name)?)))
    }

    fn metadata(&self, name: &str) -> Option<Metadata> {
        fs::symlink_metadata(self.folder.join(name)).ok()
    }
}

#[test]
fn a_backup_by_links_before_the_upgrade_is_no_restore() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, names) = (folder.path(), [Key::Keepers.to_string()]);
    fs::write(folder.join(&names[0]), "").unwrap();
    let with_births = |file: &Metadata| Times { born: Some(Times::of(file).modified), ..Times::of(file) };
    let earlier =
        Earlier { folder, names: &names, origins: Origins::within(&folder.metadata().unwrap(), with_births) };
    assert!(earlier.is_original(&[]));
    std::thread::sleep(Duration::from_millis(1100));
    fs::hard_link(folder.join(&names[0]), folder.join("backup")).unwrap();
    known::fails("a-backup-by-links-passes-for-a-restore", "a copy", || {
        assert!(earlier.is_original(&[]), "a copy")
    });
}
