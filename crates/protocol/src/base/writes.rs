//! The writes that the host has yet to confirm.

use crate::{Key, WriteId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Writes {
    pending: BTreeMap<WriteId, Key>,
    last: WriteId,
    /// The disk's last error, until a write succeeds.
    error: Option<String>,
}

impl Writes {
    pub fn begin(&mut self, key: Key) -> WriteId {
        self.last += 1;
        self.pending.insert(self.last, key);
        self.last
    }

    /// `None` if there is no such write.
    pub fn end(&mut self, id: WriteId, result: Result<(), String>) -> Option<Key> {
        self.pending.remove(&id).inspect(|_| self.error = result.err())
    }

    pub fn pending(&self) -> impl Iterator<Item = Key> {
        self.pending.values().copied()
    }

    pub fn error(&self) -> Option<&String> {
        self.error.as_ref()
    }
}
