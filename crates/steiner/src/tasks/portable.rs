//! How a task's input and output become bytes, and how one task is run.

use crate::share;
use search::Failure;
use search::tasks::{Block, Output};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

/// These lines of the log add up to the total work, and the longest of each map to the critical path.
pub(super) fn timed<T>(kind: &str, stop: &AtomicBool, task: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let output = task();
    tracing::trace!(kind, took = ?started.elapsed(), was_stopped = stop.load(Relaxed), "task");
    output
}

pub(crate) fn on_one_thread<T: Serialize>(
    work: impl FnOnce(&AtomicBool) -> T + Send,
    interrupted: &dyn Fn() -> bool,
) -> Result<Option<Output>, Failure> {
    let mut output = None;
    let run = |stop: &AtomicBool| {
        let found = work(stop);
        output = (!stop.load(Relaxed)).then(|| encode(&found).into());
    };
    share::alone(run, interrupted).map_err(Failure::of_thread)?;
    Ok(output)
}

pub(crate) fn block(value: &impl Serialize) -> Block {
    Block::new(encode(value))
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it holds only numbers and lists")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(bytes).map_err(|_| foreign())
}

pub(crate) fn foreign() -> Failure {
    Failure("a task or its output is not of this release".into())
}
