//! Sees whether the data directory still has what the protocol remembers, at the cost of one `stat` for each file.
//!
//! That finds what was deleted, cut short or written over. Rot that leaves no such trace is for a read-back to find, or the scrub.

use crate::{lock, reading};
use protocol::{BlobId, Digest, Expected, Key, is_intact};
use std::collections::HashMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Mutex;

pub struct Looker {
    directory: PathBuf,
    last_seen: Mutex<HashMap<Key, Sight>>,
    hasher: RandomState,
}

/// Two hashes, since a long history has many files.
#[derive(Clone, Copy, PartialEq)]
struct Sight {
    expected: u32,
    found: u32,
}

impl Looker {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, last_seen: Mutex::default(), hasher: RandomState::new() }
    }

    /// Returns the keys that are amiss. It blocks for as long as the disk does.
    pub fn look(&self, expected: &[Expected]) -> Vec<Key> {
        expected.iter().filter(|&&(key, blob)| !self.is_there(key, blob)).map(|&(key, _)| key).collect()
    }

    /// The same, by every byte.
    pub fn read_back(&self, expected: &[Expected]) -> Vec<Key> {
        let is_sound = |&(key, blob): &Expected| self.is_sound(key, blob).unwrap_or(false);
        expected.iter().filter(|it| !is_sound(it)).map(|&(key, _)| key).collect()
    }

    fn is_sound(&self, key: Key, blob: Option<BlobId>) -> io::Result<bool> {
        let path = self.directory.join(key.to_string());
        let file = File::open(&path)?;
        // The kernel's cache may have what the disk has lost.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        Ok(match blob {
            Some(blob) => Digest::of_hashed(blake3::Hasher::new().update_reader(file)?) == blob.digest,
            None => reading::read(&path)?.is_some_and(|record| is_intact(&record)),
        })
    }

    fn is_there(&self, key: Key, blob: Option<BlobId>) -> bool {
        let path = self.directory.join(key.to_string());
        let Some(file) = path.metadata().ok().filter(|file| file.is_file()) else { return false };
        let sight = Sight {
            expected: self.hasher.hash_one(blob.map(|blob| blob.digest)) as u32,
            found: self.hasher.hash_one((file.ino(), file.len(), file.modified().ok())) as u32,
        };
        let last = lock(&self.last_seen).insert(key, sight);
        let has_changed = last.is_some_and(|last| last.expected == sight.expected && last != sight);
        match blob {
            // The protocol reads it back, within its memory.
            Some(blob) => !has_changed && file.len() == u64::from(blob.length),
            // Mostly the peer itself has written it.
            None if has_changed => reading::read(&path).is_ok_and(|it| it.is_some_and(|it| is_intact(&it))),
            None => file.len() > 0,
        }
    }

    pub fn on_deleted(&self, key: Key) {
        let mut last_seen = lock(&self.last_seen);
        last_seen.remove(&key);
        // Its job is forgotten, and is never looked for again.
        if let Key::File(job) = key {
            last_seen.remove(&Key::Job(job));
        }
    }
}

#[test]
fn what_is_deleted_cut_short_or_written_over_is_amiss() {
    use std::fs;
    let (job, record) = (protocol::Digest::of(b""), protocol::record_of_sites(&["a".into()]));
    let expected = [(Key::Job(job), None), (Key::File(job), Some(BlobId::of(&record)))];
    for damage in [None, Some(record[1..].to_vec()), Some(vec![0; record.len()])] {
        let folder = tempfile::tempdir().unwrap();
        let (looker, paths) =
            (Looker::new(folder.path().into()), expected.map(|(key, _)| folder.path().join(key.to_string())));
        for path in &paths {
            fs::write(path, &record).unwrap();
            File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        assert_eq!(looker.look(&expected), []);
        fs::write(&paths[0], protocol::record_of_sites(&["a".into(), "b".into()])).unwrap();
        assert_eq!(looker.look(&expected), []);
        for path in &paths {
            damage.as_ref().map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
        }
        assert_eq!(looker.look(&expected), expected.map(|(key, _)| key));
    }
}
