//! Carries what a quorum holds over a restart, at which nothing else writes to the disk. `late.rs` says why.

use super::Store;
use super::witnesses::remove;
use crate::access::Revocations;
use crate::reading::read_at_start;
use protocol::{Bytes, Key};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const FILE: &str = "vouched";
/// The clock that dates files may lag by so much.
const TICK: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct Note {
    /// The revocations that it is about.
    pub missed: BTreeSet<u64>,
    /// When the first of them succeeded, by this peer's clock. Zero if that is unknown.
    pub since: Duration,
    pub vouched: Vec<u8>,
}

impl Note {
    pub fn write(&self, data: &Path) -> io::Result<()> {
        let note = postcard::to_stdvec(self).map_err(io::Error::other)?;
        durable::replace(&data.join(FILE), &[&note[..], blake3::hash(&note).as_bytes()].concat(), 0o600)
    }

    pub(super) fn read(bytes: &[u8]) -> Option<Self> {
        let (note, checksum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        postcard::from_bytes(note).ok().filter(|_| blake3::hash(note) == *checksum)
    }
}

impl Store {
    /// Changes the disk and its `records` alike. A peer whose note is damaged stays late, and asks again.
    pub fn keep_only_vouched(
        &self,
        records: &mut Vec<(Key, Bytes)>,
        revocations: &Revocations,
    ) -> io::Result<()> {
        let path = self.path.join(FILE);
        let Some(note) = read_at_start(&path) else { return Ok(()) };
        // Some are written again, so none may be abridged.
        for (key, record) in records.iter_mut().filter(|(key, _)| key.job().is_some()) {
            read_at_start(&self.file(*key)).into_iter().for_each(|whole| *record = whole.into());
        }
        let note = Note::read(&note).filter(|it| it.missed == revocations.lateness().missed);
        let changes = note.and_then(|Note { since, vouched, .. }| {
            let is_new = |key| match self.file(key).metadata().and_then(|file| file.modified()) {
                Ok(written) => {
                    written.duration_since(UNIX_EPOCH).is_ok_and(|written| written + TICK >= since)
                }
                Err(error) => error.kind() != io::ErrorKind::NotFound,
            };
            protocol::keep_only(&vouched, records, is_new)
        });
        if let Some(changes) = changes {
            records
                .iter()
                .filter_map(|(key, _)| key.job())
                .try_for_each(|job| self.remove(Key::Blocks(job)))?;
            for (key, record) in &changes {
                match record {
                    Some(record) => self.write(*key, record)?,
                    None => self.remove(*key)?,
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
