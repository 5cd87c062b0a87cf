//! What a solver needs of the thread that runs it.

use crate::Failure;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{Builder, scope};

/// Solvers recurse, and so does everything that walks a trie.
pub const WORKER_STACK_BYTES: usize = 64 << 20;

/// How the failure begins if the machine has none to give.
pub const NO_THREAD: &str = "cannot start a thread";

/// Turns a panic into a failure.
pub fn catching<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Failure(format!("the solver panicked: {text}"))
    })
}

/// The same, on a thread whose stack is deep enough.
pub fn on_deep_stack<T: Send>(work: impl FnOnce() -> Result<T, Failure> + Send) -> Result<T, Failure> {
    scope(|scope| {
        let thread = Builder::new().stack_size(WORKER_STACK_BYTES).spawn_scoped(scope, || catching(work)?);
        let thread = thread.map_err(|error| Failure(format!("{NO_THREAD}: {error}")))?;
        thread.join().expect("its panics are caught")
    })
}
