//! What a solver needs of the thread that runs it.

use crate::Failure;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread::{Builder, scope};

/// Solvers recurse, and so does everything that walks a trie.
pub const WORKER_STACK_BYTES: usize = 64 << 20;

/// How the failure begins if the machine has none to give.
pub const NO_THREAD: &str = "cannot start a thread";

impl Failure {
    pub fn of_thread(refusal: impl std::fmt::Display) -> Self {
        Self(format!("{NO_THREAD}: {refusal}"))
    }

    /// For work that cannot return it. It is no panic: nothing is printed, and [`catching`] gives it back as it is.
    pub fn throw(self) -> ! {
        resume_unwind(Box::new(self))
    }
}

/// Turns a panic into a failure.
pub fn catching<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        if let Some(thrown) = panic.downcast_ref::<Failure>() {
            return thrown.clone();
        }
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Failure(format!("the solver panicked: {text}"))
    })
}

/// The same, on a thread whose stack is deep enough.
pub fn on_deep_stack<T: Send>(work: impl FnOnce() -> Result<T, Failure> + Send) -> Result<T, Failure> {
    scope(|scope| {
        let thread = Builder::new().stack_size(WORKER_STACK_BYTES).spawn_scoped(scope, || catching(work)?);
        let thread = thread.map_err(Failure::of_thread)?;
        thread.join().expect("its panics are caught")
    })
}
