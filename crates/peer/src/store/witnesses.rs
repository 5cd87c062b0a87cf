//! Tells whether the records that votes and access rest on are the very files that this peer last wrote (rule 7).
//!
//! Each has a **witness**: an empty file whose name says which record it is for, and has a hash of that record's
//! contents and [origin](super::origin). A name cannot be torn, and the sync of the folder that a write needs anyway
//! covers it. No time is compared with another, so their grain does not matter.
//!
//! A record may go together with its witness, as when a backup is mirrored back. So one more empty file, the tally, is
//! made anew whenever the number of records changes, and its witness has that number for contents. That is all that
//! a **tombstone** needs: a forgotten job's record stays for good, and cannot be old.

use super::origin::Origins;
use crate::lock;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use protocol::{Digest, JobId, Key};
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const PREFIX: &str = "witness.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Keepers,
    Identities,
    Revocations,
    Tally,
    Job(JobId),
}

impl Subject {
    /// What is named by its digest, or can be computed again, needs no witness.
    pub fn of(key: Key) -> Option<Self> {
        match key {
            Key::Keepers => Some(Self::Keepers),
            Key::Identities => Some(Self::Identities),
            Key::Job(job) => Some(Self::Job(job)),
            _ => None,
        }
    }

    pub fn file_name(self) -> String {
        match self {
            Self::Keepers => Key::Keepers.to_string(),
            Self::Identities => Key::Identities.to_string(),
            Self::Revocations => "revocations".into(),
            Self::Tally => "tally".into(),
            Self::Job(job) => Key::Job(job).to_string(),
        }
    }

    fn witness_name(self, hash: u64) -> String {
        match self {
            // Whoever deletes all files with a job's id must miss this one.
            Self::Job(job) => format!("{PREFIX}{}.{hash:016x}", BASE64.encode(job.0)),
            _ => format!("{PREFIX}{}.{hash:016x}", self.file_name()),
        }
    }

    fn of_witness(name: &str) -> Option<(Self, u64)> {
        let (subject, hash) = name.strip_prefix(PREFIX)?.split_once('.')?;
        let job = || Some(Self::Job(Digest(BASE64.decode(subject).ok()?.try_into().ok()?)));
        let mut own = [Self::Keepers, Self::Identities, Self::Revocations, Self::Tally].into_iter();
        own.find(|one| one.file_name() == subject).or_else(job).zip(u64::from_str_radix(hash, 16).ok())
    }
}

pub struct Witnesses {
    folder: PathBuf,
    pub origins: Origins,
    /// Locked while a record changes, so that the tally never counts more than there are.
    current: Mutex<Current>,
}

#[derive(Default)]
struct Current {
    hashes: HashMap<Subject, u64>,
    /// How many records have no witness. They are tombstones, or damaged.
    bare: usize,
    /// The last try to write it has failed.
    is_tally_behind: bool,
}

impl Current {
    fn count(&self) -> usize {
        self.bare + self.hashes.len() - usize::from(self.hashes.contains_key(&Subject::Tally))
    }
}

/// The witnesses that a start finds. A crash may have left several for one record.
pub struct Found(BTreeMap<Subject, Vec<u64>>);

impl Found {
    pub fn among(names: &[String]) -> Self {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (subject, hash) in names.iter().filter_map(|name| Subject::of_witness(name)) {
            found.entry(subject).or_default().push(hash);
        }
        Self(found)
    }

    /// The records that were once in place, and not only about to be.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.0.keys().copied().filter(|&subject| subject != Subject::Tally && self.has(subject))
    }

    pub fn has(&self, subject: Subject) -> bool {
        self.hashes(subject).any(|hash| !is_advance(hash))
    }

    fn hashes(&self, subject: Subject) -> impl Iterator<Item = u64> {
        self.0.get(&subject).into_iter().flatten().copied()
    }
}

impl Witnesses {
    pub fn new(folder: &Path, origins: Origins) -> Self {
        Self { folder: folder.into(), origins, current: Mutex::default() }
    }

    /// Whether the record, which has these contents, is the file that this peer wrote last.
    pub fn bear_out(&self, found: &Found, subject: Subject, contents: &blake3::Hash) -> bool {
        let own = [Some(hash(contents, None)), self.hash_in_place(subject, contents).ok()];
        found.hashes(subject).any(|hash| {
            own.contains(&Some(hash)) && self.path(subject, hash).metadata().is_ok_and(|it| it.len() == 0)
        })
    }

    /// Whether no record has gone without a trace. So many are there `bare`. A crash may have left the tally behind.
    pub fn are_all_there(&self, found: &Found, bare: usize) -> bool {
        (0..=found.subjects().count() + bare)
            .rev()
            .any(|count| self.bear_out(found, Subject::Tally, &tally(count)))
    }

    /// From now on these records are the originals. The witnesses of any others stay, as evidence.
    pub fn adopt(
        &self,
        found: &Found,
        records: &BTreeMap<Subject, blake3::Hash>,
        bare: usize,
    ) -> io::Result<()> {
        let mut current = lock(&self.current);
        current.bare = bare;
        for &subject in found.0.keys() {
            current
                .hashes
                .extend(found.hashes(subject).find(|&hash| !is_advance(hash)).map(|hash| (subject, hash)));
        }
        if let Err(error) = self.renew_all(&mut current, found, records) {
            // Some of them prove nothing, and they may have taken the inodes that the peer needs to make room.
            for &subject in records.keys().filter(|&&subject| !found.has(subject)) {
                current
                    .hashes
                    .remove(&subject)
                    .into_iter()
                    .try_for_each(|hash| self.retire(subject, hash))?;
            }
            return Err(error);
        }
        for (&subject, hashes) in &found.0 {
            let mut stale = hashes.iter().filter(|hash| current.hashes.get(&subject) != Some(hash));
            stale.try_for_each(|&hash| self.retire(subject, hash))?;
        }
        Ok(())
    }

    fn renew_all(
        &self,
        current: &mut Current,
        found: &Found,
        records: &BTreeMap<Subject, blake3::Hash>,
    ) -> io::Result<()> {
        records.iter().try_for_each(|(&subject, contents)| self.renew(current, subject, contents))?;
        match current.count() {
            count if self.bear_out(found, Subject::Tally, &tally(count)) => {
                self.renew(current, Subject::Tally, &tally(count))
            }
            count => self.recount(current, count),
        }
    }

    /// `put_in_place` gives the record these contents. Wherever the process dies, some witness bears the record out.
    pub fn replace(
        &self,
        subject: Subject,
        contents: &[u8],
        put_in_place: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (is_tombstone, contents) = (protocol::is_tombstone(contents), blake3::hash(contents));
        let mut current = lock(&self.current);
        let (before, was_bare) = (current.count(), self.is_bare(&current, subject));
        self.change(&mut current, subject, &contents, put_in_place)?;
        current.bare -= usize::from(was_bare);
        if is_tombstone && let Some(hash) = current.hashes.remove(&subject) {
            current.bare += 1;
            self.retire(subject, hash)?;
        }
        let has_tally = current.hashes.contains_key(&Subject::Tally) && !current.is_tally_behind;
        match current.count() {
            count if count == before && has_tally => Ok(()),
            count => self.recount(&mut current, count),
        }
    }

    /// Deletes the record too.
    pub fn delete(&self, subject: Subject) -> io::Result<()> {
        let mut current = lock(&self.current);
        let (hash, is_bare) = (current.hashes.get(&subject).copied(), self.is_bare(&current, subject));
        if hash.is_some() || is_bare {
            let left = current.count() - 1;
            self.recount(&mut current, left)?;
        }
        hash.into_iter().try_for_each(|hash| self.retire(subject, hash))?;
        remove(&self.folder.join(subject.file_name()))?;
        current.hashes.remove(&subject);
        current.bare -= usize::from(is_bare);
        Ok(())
    }

    fn is_bare(&self, current: &Current, subject: Subject) -> bool {
        current.bare > 0
            && !current.hashes.contains_key(&subject)
            && self.folder.join(subject.file_name()).exists()
    }

    fn recount(&self, current: &mut Current, count: usize) -> io::Result<()> {
        let path = self.folder.join(Subject::Tally.file_name());
        let draft = path.with_extension("draft");
        current.is_tally_behind = true;
        File::create(&draft)?;
        self.change(current, Subject::Tally, &tally(count), || fs::rename(draft, path))?;
        current.is_tally_behind = false;
        Ok(())
    }

    fn change(
        &self,
        current: &mut Current,
        subject: Subject,
        contents: &blake3::Hash,
        put_in_place: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let advance = hash(contents, None);
        let is_new = !self.folder.join(subject.file_name()).exists();
        // A disk with no inode to spare gets one back from the old record. A new one must bring its witness's along,
        // or its next write would use up the spare room for good.
        match File::create(self.path(subject, advance)) {
            Err(error) if is_new => return Err(error),
            _ => put_in_place()?,
        }
        if is_new {
            let witness = self.path(subject, self.hash_in_place(subject, contents)?);
            fs::rename(self.path(subject, advance), witness)?;
        }
        self.renew(current, subject, contents)?;
        self.retire(subject, advance)
    }

    fn renew(&self, current: &mut Current, subject: Subject, contents: &blake3::Hash) -> io::Result<()> {
        let new = self.hash_in_place(subject, contents)?;
        if !self.path(subject, new).metadata().is_ok_and(|it| it.len() == 0) {
            File::create(self.path(subject, new))?;
        }
        current
            .hashes
            .insert(subject, new)
            .filter(|&old| old != new)
            .map_or(Ok(()), |old| self.retire(subject, old))
    }

    /// A backup of hard links shares the file, and would bring it back with its record. So it is left with a byte in it.
    fn retire(&self, subject: Subject, hash: u64) -> io::Result<()> {
        let path = self.path(subject, hash);
        if path.metadata().is_ok_and(|file| file.is_file() && file.nlink() > 1) {
            File::options().write(true).open(&path)?.set_len(1)?;
        }
        remove(&path)
    }

    fn hash_in_place(&self, subject: Subject, contents: &blake3::Hash) -> io::Result<u64> {
        Ok(hash(contents, Some(self.origins.of(&self.folder.join(subject.file_name()))?)))
    }

    fn path(&self, subject: Subject, hash: u64) -> PathBuf {
        self.folder.join(subject.witness_name(hash))
    }
}

/// It is even without an origin, which is known only once the record is in place.
fn hash(contents: &blake3::Hash, origin: Option<[u128; 3]>) -> u64 {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; 8]);
    hasher.update(contents.as_bytes());
    origin.iter().flatten().for_each(|time| _ = hasher.update(&time.to_le_bytes()));
    hasher.finalize_xof().fill(&mut bytes);
    u64::from_le_bytes(bytes) & !1 | u64::from(origin.is_some())
}

fn is_advance(hash: u64) -> bool {
    hash & 1 == 0
}

fn tally(count: usize) -> blake3::Hash {
    blake3::hash(&(count as u64).to_le_bytes())
}

/// It need not be there.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[test]
fn an_adoption_that_runs_out_of_room_gives_its_inodes_back() {
    let folder = tempfile::tempdir().unwrap();
    let origins = Origins::within(&folder.path().metadata().unwrap(), super::origin::Times::of);
    File::create(folder.path().join(Subject::Keepers.file_name())).unwrap();
    // So the last file cannot be made.
    fs::create_dir(folder.path().join("tally.draft")).unwrap();
    let records = BTreeMap::from([(Subject::Keepers, blake3::hash(b""))]);
    Witnesses::new(folder.path(), origins).adopt(&Found::among(&[]), &records, 0).unwrap_err();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
}
