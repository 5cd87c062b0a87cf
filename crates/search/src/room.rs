//! A host that limits memory watches the process, and stops its solvers when that runs short. It would be too late for a
//! step that takes far more at once than the file's size suggests, so such a step asks first.

use std::any::Any;
use std::sync::OnceLock;

/// Gives what keeps so many bytes free until it is dropped.
type Warden = dyn Fn(usize) -> Option<Box<dyn Any>> + Send + Sync;

/// Like memory, it is the whole process's.
static WARDEN: OnceLock<Box<Warden>> = OnceLock::new();

/// If the warden refuses, it must have the solvers stopped. Only the first counts.
pub fn ask_for_room(warden: impl Fn(usize) -> Option<Box<dyn Any>> + Send + Sync + 'static) {
    let _ = WARDEN.set(Box::new(warden));
}

/// Takes a step that fills so many new bytes, unless there is no room. The solver must then stay sound without it, but
/// need not come any further: it is about to be stopped.
pub fn with_room<T>(bytes: usize, step: impl FnOnce() -> T) -> Option<T> {
    let _room = match WARDEN.get() {
        Some(warden) => Some(warden(bytes)?),
        None => None,
    };
    Some(step())
}
