//! Finds the records of jobs that somebody has deleted, by what is left beside them. They count as damaged (rule 7).
//!
//! Ledgers are written seconds after their job's record, but a proved job has none. Its file is written along with the
//! first record, and a crash may leave it alone. So a file is evidence only if it was marked once both were there.

use super::Store;
use protocol::Key;
use std::collections::BTreeSet;
use std::fs::{self, Metadata, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

/// The sticky bit, which means nothing else on a file. A file system that drops it only loses the evidence.
const PAIRED: u32 = 0o1000;

fn is_paired(file: &Metadata) -> bool {
    file.mode() & PAIRED != 0
}

impl Store {
    /// After a write of `key`.
    pub(super) fn note_if_paired(&self, key: Key) {
        let (Key::Job(job) | Key::File(job)) = key else { return };
        let path = self.file(Key::File(job));
        if let Ok(file) = path.metadata()
            && !is_paired(&file)
            && self.file(Key::Job(job)).exists()
        {
            let _ = fs::set_permissions(path, Permissions::from_mode(file.mode() | PAIRED));
        }
    }

    /// Each is found once: the peer then takes a new identity.
    pub(super) fn vanished_records(&self, names: &[String]) -> BTreeSet<Key> {
        let noted = self.file(Key::Identities).metadata().and_then(|file| file.modified()).ok();
        let is_evidence = |key| {
            self.file(key).metadata().is_ok_and(|file| {
                noted.is_some()
                    && file.modified().ok() > noted
                    && (matches!(key, Key::Ledgers(_)) || is_paired(&file))
            })
        };
        let records = names.iter().filter_map(|name| match name.parse() {
            Ok(key @ (Key::Ledgers(job) | Key::File(job))) if is_evidence(key) => Some(Key::Job(job)),
            _ => None,
        });
        records.filter(|&record| matches!(self.file(record).try_exists(), Ok(false))).collect()
    }
}
