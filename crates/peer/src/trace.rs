//! `--trace`: what the peer did and when, as JSON lines. `docs/reference/api.md` lists them.

use anyhow::{Context, Result};
use protocol::{PeerId, Stats};
use serde::Serialize;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};
use tokio::sync::Semaphore;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

pub const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// Lines beyond this many are dropped while the disk is stalled.
const MOST_UNWRITTEN: usize = 8192;
/// A disk that hangs takes no more threads than this, for writes and again for syncs.
const AT_ONCE: usize = 16;

/// Written by a thread of its own: an append can block for seconds while the disk is busy syncing.
pub struct Trace {
    lines: NonBlocking,
    file: Lines,
    writes: Arc<Semaphore>,
    syncs: Arc<Semaphore>,
    _flushes_on_drop: WorkerGuard,
}

/// A file that says when it loses lines. One that a full disk has cut short does not spoil the next.
#[derive(Clone)]
struct Lines(Arc<(File, PathBuf, AtomicBool)>);

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (file, path, has_failed) = &*self.0;
        let start: &[u8] = if has_failed.load(Ordering::Relaxed) { b"\n" } else { b"" };
        let outcome = (&*file).write_all(&[start, line].concat());
        if let (false, Err(error)) = (has_failed.swap(outcome.is_err(), Ordering::Relaxed), &outcome) {
            tracing::error!(%error, "{} is losing lines", path.display());
        }
        outcome.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The lines that are not one of the protocol's notes.
#[derive(Serialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Mark {
    Boot {
        peer: PeerId,
        boot: u32,
        threads: usize,
    },
    Stats {
        #[serde(flatten)]
        stats: Stats,
        cpu_micros: u64,
        protocol_micros: u64,
        disk_micros: u64,
    },
    Submitted {
        job: String,
        name: String,
        bytes: usize,
        upload_micros: u64,
        check_micros: u64,
    },
    Began {
        lap: u64,
        step: Step,
        job: String,
        cpu_micros: u64,
    },
    Finished {
        lap: u64,
        cpu_micros: u64,
    },
    Answered {
        job: String,
    },
    Searched {
        worker: usize,
        job: String,
        part: u32,
        nodes: u64,
        work: u64,
        cpu_micros: u64,
    },
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Accept,
    Store,
    Load,
    Presolve,
    Task,
    Search,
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
        let file = file.with_context(|| path.display().to_string())?;
        let has_failed = ends_within_a_line(&file, path).unwrap_or(false);
        if has_failed {
            tracing::error!("{} has lost lines", path.display());
        }
        let file = Lines(Arc::new((file, path.into(), has_failed.into())));
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MOST_UNWRITTEN).thread_name("trace");
        let (lines, guard) = builder.finish(file.clone());
        let [writes, syncs] = [(); 2].map(|()| Semaphore::new(AT_ONCE).into());
        Ok(Self { lines, file, writes, syncs, _flushes_on_drop: guard })
    }

    /// Written at once, so that a kill loses almost nothing. A trace that cannot be written must not stop the peer.
    pub fn record(&self, entry: impl Serialize) {
        let _ = line(entry).and_then(|line| self.lines.clone().write_all(&line));
    }

    /// Returns once the line is in the file.
    pub async fn record_now(&self, entry: impl Serialize) -> io::Result<()> {
        let (line, mut file) = (line(entry)?, self.file.clone());
        in_turn(&self.writes, move || file.write_all(&line)).await
    }

    pub async fn sync(&self) -> io::Result<()> {
        let Lines(file) = self.file.clone();
        // A pipe or a terminal cannot be synced.
        in_turn(&self.syncs, move || if file.0.metadata()?.is_file() { file.0.sync_data() } else { Ok(()) })
            .await
    }
}

/// As a full disk or a power cut may have left it. A pipe has no length, and is not opened again.
fn ends_within_a_line(file: &File, path: &Path) -> io::Result<bool> {
    let (Some(last), mut byte) = (file.metadata()?.len().checked_sub(1), [0]) else { return Ok(false) };
    File::open(path)?.read_exact_at(&mut byte, last)?;
    Ok(byte != *b"\n")
}

async fn in_turn(
    turns: &Arc<Semaphore>,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let turn = turns.clone().acquire_owned().await.map_err(io::Error::other)?;
    tokio::task::spawn_blocking(move || (work(), turn).0).await?
}

fn line(entry: impl Serialize) -> io::Result<Vec<u8>> {
    let t = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let mut line = serde_json::to_vec(&Stamped { t, entry })?;
    line.push(b'\n');
    Ok(line)
}
