//! `--trace`: what the peer did and when, as JSON lines. `docs/api.md` lists them.

use anyhow::{Context, Result};
use protocol::{PeerId, Stats};
use serde::Serialize;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, SystemTime};
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

pub const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// Lines beyond this many are dropped while the disk is stalled.
const MOST_UNWRITTEN: usize = 8192;

/// Written by a thread of its own: an append can block for seconds while the disk is busy syncing.
pub struct Trace {
    lines: NonBlocking,
    _flushes_on_drop: WorkerGuard,
}

/// The lines that are not one of the protocol's notes.
#[derive(Serialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Mark {
    Boot { peer: PeerId, boot: u32, threads: usize },
    Stats(Stats),
}

#[derive(Serialize)]
struct Stamped<T> {
    t: u64,
    #[serde(flatten)]
    entry: T,
}

impl Trace {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MOST_UNWRITTEN).thread_name("trace");
        let (lines, guard) = builder.finish(file.with_context(|| path.display().to_string())?);
        Ok(Self { lines, _flushes_on_drop: guard })
    }

    /// Written at once, so that a kill loses almost nothing. A trace that cannot be written must not stop the peer.
    pub fn record(&self, entry: impl Serialize) {
        let t = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        if let Ok(mut line) = serde_json::to_vec(&Stamped { t, entry }) {
            line.push(b'\n');
            let _ = self.lines.clone().write_all(&line);
        }
    }
}
