//! Tells a data directory from a copy of it, such as a backup that was restored. A copy may be an old disk (rule 7).
//!
//! What is in the files is the same, but the file system knows better. An empty file, the anchor, is named after the
//! inodes and times of itself and of the directory, which no copy can keep. A snapshot of a whole file system does.
//! A restore in place may leave the anchor alone. So each record is stamped too, as changed just before its own birth.

use protocol::{Bytes, Key};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// An empty file with this prefix names the fleet that owns the directory. A name cannot be torn.
pub const OWNER: &str = "fleet-";

const ANCHOR: &str = "anchor-";
const STAMP: Duration = Duration::from_micros(1);
const FIRST_STAMPED_FORMAT: u8 = 10;
/// No peer comes by a job and a keeper's place sooner.
const SHORTEST_LIFE: Duration = Duration::from_millis(100);

/// What became of a directory since it was last anchored.
#[derive(Debug, PartialEq)]
pub enum Provenance {
    Original,
    /// It is new, or an older release wrote it.
    Unanchored,
    Copied,
}

/// After the last write to it. Some file systems keep no such times.
pub fn stamp(file: &File) {
    let _ = file.metadata().and_then(|it| it.created()).and_then(|born| file.set_modified(born - STAMP));
}

fn is_stamped(file: &Metadata) -> bool {
    matches!((file.created(), file.modified()), (Ok(born), Ok(changed)) if changed + STAMP == born)
}

/// `names` are all that it holds, and `records` those that a peer boots from.
pub fn provenance(directory: &Path, names: &[String], records: &[(Key, Bytes)]) -> Provenance {
    let metadata = |name: &String| fs::symlink_metadata(directory.join(name)).ok();
    let anchors: Vec<&String> = names.iter().filter(|name| name.starts_with(ANCHOR)).collect();
    let anchor = match anchors[..] {
        [] => None,
        [anchor] => {
            match metadata(anchor).filter(|file| name_of(directory, file).is_ok_and(|it| it == *anchor)) {
                None => return Provenance::Copied,
                file => file,
            }
        }
        _ => return Provenance::Copied,
    };
    let anchored = anchor.as_ref().and_then(|file| file.created().ok());
    // A copy that keeps the times is younger than its contents.
    let is_younger = |file: Metadata| match (file.created(), file.modified()) {
        (Ok(created), Ok(modified)) => created > modified + STAMP && Some(created) > anchored,
        _ => false,
    };
    // One that does not has lost its stamp. Release 0.2 made none, and damage is weighed record by record.
    let is_unstamped = |(key, record): &(Key, Bytes)| {
        let is_foreign = |file: Metadata| !is_stamped(&file) && file.modified().ok() > anchored;
        record.first() >= Some(&FIRST_STAMPED_FORMAT)
            && metadata(&key.to_string()).is_some_and(is_foreign)
            && protocol::is_intact(record)
    };
    let keys = || names.iter().filter_map(|name| Some((name.parse::<Key>().ok()?, metadata(name)?)));
    // With no anchor, only the births are left. A peer claims its directory before it meets a job, and then goes on writing.
    let was_made_at_once = || {
        let claimed = metadata(names.iter().find(|name| name.starts_with(OWNER))?)?.created().ok()?;
        let first_job = keys().filter_map(|(key, file)| key.job().and(file.created().ok())).min()?;
        let last = keys().filter_map(|(_, file)| file.created().ok()).max()?;
        Some(first_job <= claimed || last < claimed + SHORTEST_LIFE)
    };
    // A hard link keeps all times but that of the last change. A peer goes on writing after a backup, and not after a restore.
    let last_birth = keys().filter_map(|(_, file)| file.created().ok()).max().max(anchored);
    let is_linked_back = |file: &Metadata| {
        let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
        file.nlink() > 1 && last_birth.is_some_and(|born| SystemTime::UNIX_EPOCH + changed > born)
    };
    match anchor {
        _ if keys().any(|(_, file)| is_linked_back(&file) || is_younger(file)) => Provenance::Copied,
        Some(anchor) if is_stamped(&anchor) && records.iter().any(is_unstamped) => Provenance::Copied,
        Some(_) => Provenance::Original,
        None if was_made_at_once() == Some(true) => Provenance::Copied,
        None => Provenance::Unanchored,
    }
}

/// From now on the directory is the original. The next write of a record syncs that.
pub fn anchor(directory: &Path, names: &[String]) -> io::Result<()> {
    let draft = directory.join("anchor.draft");
    let file = File::create(&draft)?;
    stamp(&file);
    let name = name_of(directory, &file.metadata()?)?;
    fs::rename(draft, directory.join(&name))?;
    let mut older = names.iter().filter(|old| old.starts_with(ANCHOR) && **old != name);
    older.try_for_each(|old| fs::remove_file(directory.join(old)))
}

fn name_of(directory: &Path, anchor: &Metadata) -> io::Result<String> {
    let nanos = |time: io::Result<SystemTime>| {
        time.ok()
            .and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
            .unwrap_or_default()
            .as_nanos()
    };
    // Inodes' numbers are used again, and some file systems change them at every mount. Times of birth are better.
    let birth =
        |file: &Metadata| Some(nanos(file.created())).filter(|&it| it > 0).unwrap_or(file.ino().into());
    Ok(format!(
        "{ANCHOR}{:x}-{:x}-{:x}",
        birth(&fs::metadata(directory)?),
        birth(anchor),
        nanos(anchor.modified())
    ))
}
