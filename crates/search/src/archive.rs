//! Keeps the fragments of a proof, and knows which nodes they cover.
//!
//! A proof is whole when its fragments finish every part's root by themselves. What a ledger says does not
//! count, since a fragment may have been lost. The [`Gaps`](crate::Gaps) are searched again.

use crate::Trie;
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A piece of a part's proof that stands by itself, given the plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub finished: Trie,
    pub bytes: Vec<u8>,
}

/// A certificate is a plan's preamble, followed by what an archive without gaps has written from its [start](Self::start).
#[derive(Clone)]
pub struct Archive(Arc<Mutex<Shelves>>);

/// What an archive has written whole, for another to go on from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    pub written: u64,
    /// Where the present plan's fragments begin.
    pub start: u64,
    /// For each part, a trie's bytes.
    pub covered: Vec<Vec<u8>>,
}

struct Shelves {
    output: Box<dyn Write + Send>,
    written: u64,
    /// What comes before this is of plans that have been replaced.
    start: u64,
    limit: u64,
    /// For each part.
    covered: Vec<Trie>,
    trouble: Option<ArchiveError>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error("the proof outgrew its limit of {0} bytes on disk")]
    Full(u64),
    #[error("the proof could not be written: {0}")]
    Unwritable(String),
}

/// What an archive has written to memory.
#[derive(Clone, Default)]
pub struct Tape(Arc<Mutex<Vec<u8>>>);

impl Tape {
    pub fn since(&self, start: u64) -> Vec<u8> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)[start as usize..].to_vec()
    }
}

impl Write for Tape {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Archive {
    /// For a proof that becomes part of another.
    pub fn in_memory() -> (Self, Tape) {
        let tape = Tape::default();
        (Self::new(tape.clone(), u64::MAX), tape)
    }

    /// It writes at most `limit` bytes. Each fragment is one write, so `output` needs no buffer.
    pub fn new(output: impl Write + Send + 'static, limit: u64) -> Self {
        Self(Arc::new(Mutex::new(Shelves {
            output: Box::new(output),
            written: 0,
            start: 0,
            limit,
            covered: Vec::new(),
            trouble: None,
        })))
    }

    /// After an error nothing more is kept, and the search goes on without. Returns whether it was kept as news.
    pub fn keep(&self, part: usize, fragment: &Fragment) -> bool {
        let mut shelves = self.shelves();
        let before = shelves.written;
        if shelves.trouble.is_none() {
            shelves.trouble = shelves.keep(part, fragment).err();
        }
        shelves.written > before
    }

    pub fn covered(&self, part: usize) -> Trie {
        self.shelves().covered.get(part).cloned().unwrap_or_default()
    }

    pub fn start(&self) -> u64 {
        self.shelves().start
    }

    /// For a new plan, of which the fragments so far prove nothing.
    pub fn begin_again(&self) {
        let mut shelves = self.shelves();
        (shelves.start, shelves.covered) = (shelves.written, Vec::new());
    }

    pub fn contents(&self) -> Contents {
        let Shelves { written, start, ref covered, .. } = *self.shelves();
        Contents { written, start, covered: covered.iter().map(Trie::to_bytes).collect() }
    }

    /// For an output that holds them already.
    pub fn restore(&self, Contents { written, start, covered }: Contents) {
        let covered = covered.iter().map(|bytes| Trie::from_bytes(bytes).unwrap_or_default()).collect();
        let mut shelves = self.shelves();
        (shelves.start, shelves.written, shelves.covered) = (start, written, covered);
    }

    pub fn trouble(&self) -> Option<ArchiveError> {
        self.shelves().trouble.clone()
    }

    fn shelves(&self) -> MutexGuard<'_, Shelves> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shelves {
    fn keep(&mut self, part: usize, fragment: &Fragment) -> Result<(), ArchiveError> {
        self.covered.resize(self.covered.len().max(part + 1), Trie::default());
        let mut covered = self.covered[part].clone();
        if covered.merge(&fragment.finished) {
            let written = self.written + fragment.bytes.len() as u64;
            if written > self.limit {
                return Err(ArchiveError::Full(self.limit));
            }
            self.output
                .write_all(&fragment.bytes)
                .map_err(|error| ArchiveError::Unwritable(error.to_string()))?;
            (self.written, self.covered[part]) = (written, covered);
        }
        Ok(())
    }
}
