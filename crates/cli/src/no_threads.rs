//! Libraries panic when the machine refuses them a thread. That is no bug, so a command ends as at any other refusal.

use api::ErrorKind;
use search::Failure;
use std::panic::{catch_unwind, resume_unwind, set_hook, take_hook};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// How rayon's, the standard library's and tokio's panics begin. None has a call that both starts threads late and can fail.
const REFUSALS: [&str; 3] = [
    "The global thread pool has not been initialized",
    "failed to spawn thread",
    "OS can't spawn worker thread",
];

static WAS_REFUSED: AtomicBool = AtomicBool::new(false);

pub fn as_an_error<T>(command: fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let report = take_hook();
    set_hook(Box::new(move |panic| {
        let words = panic.payload_as_str().unwrap_or_default();
        if !REFUSALS.iter().any(|refusal| words.starts_with(refusal)) {
            report(panic);
        } else if !WAS_REFUSED.swap(true, Relaxed) {
            eprintln!(
                "the system refused a thread: see its limits on processes and on memory (ulimit -u, -d and -v)"
            );
        }
    }));
    match catch_unwind(command) {
        Ok(Ok(outcome)) => Ok(outcome),
        // One of its threads has ended so, and the command knows no more than that.
        Ok(Err(error)) if WAS_REFUSED.load(Relaxed) => Err(refusal(format!("{error:#}"))),
        Err(_) if WAS_REFUSED.load(Relaxed) => Err(refusal("the command cannot go on".into())),
        Ok(Err(error)) => Err(error),
        Err(panic) => resume_unwind(panic),
    }
}

fn refusal(sequel: String) -> anyhow::Error {
    ErrorKind::Unavailable.because(Failure::of_thread(sequel)).into()
}
