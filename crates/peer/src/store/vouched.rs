//! Carries what a quorum holds over a restart, at which nothing else writes to the disk. `http/late.rs` says why.

use super::{Store, read_at_start};
use crate::access::Revocations;
use protocol::{Bytes, Key};
use std::collections::HashMap;
use std::path::Path;
use std::{fs, io};

const FILE: &str = "vouched";

pub fn note_vouched(data: &Path, vouched: &[u8]) -> io::Result<()> {
    durable::replace(&data.join(FILE), vouched, 0o600)
}

impl Store {
    /// Changes the disk and its `records` alike. A peer whose note is damaged stays late, and asks again.
    pub fn keep_only_vouched(
        &self,
        records: &mut Vec<(Key, Bytes)>,
        revocations: &Revocations,
    ) -> io::Result<()> {
        let path = self.path.join(FILE);
        let Some(vouched) = read_at_start(&path) else { return Ok(()) };
        if let Some(changes) = protocol::keep_only(&vouched, records).filter(|_| revocations.is_late()) {
            for (key, record) in &changes {
                match record {
                    Some(record) => self.write(*key, record)?,
                    None => remove(&self.file(*key))?,
                }
            }
            remove(&self.path.join(crate::machines::FILE))?;
            self.directory.sync_all()?;
            let mut changes: HashMap<_, _> = changes.into_iter().collect();
            records.retain_mut(|(key, record)| {
                changes.remove(key).is_none_or(|new| new.map(|new| *record = new).is_some())
            });
            revocations.end_lateness();
            revocations.save()?;
            tracing::warn!(
                "this peer had missed a machine's revocation, and has kept only what a quorum holds"
            );
        }
        // It must not be taken for news after a later revocation.
        remove(&path)?;
        self.directory.sync_all()
    }
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
