//! What the allocator does when the system refuses it a block, in a command that has an answer to give first.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// A held thread may have a lock that the answer needs. The process then aborts after all, and does not hang.
const LONGEST_HOLD: Duration = Duration::from_secs(120);

pub(crate) static IS_SHORT: AtomicBool = AtomicBool::new(false);
static HOLDS: AtomicBool = AtomicBool::new(false);
/// It is never touched, so it counts only against the process's own limits.
static RESERVE: Mutex<Vec<u8>> = Mutex::new(Vec::new());

thread_local! {
    static ANSWERS: Cell<bool> = const { Cell::new(false) };
}

/// From now on another thread that is refused waits for the process to end. So many bytes are kept for this one.
pub(crate) fn hold_other_threads(reserve: usize) {
    if !HOLDS.load(Relaxed) {
        _ = RESERVE.lock().unwrap_or_else(PoisonError::into_inner).try_reserve_exact(reserve);
    }
    ANSWERS.set(true);
    HOLDS.store(true, Relaxed);
}

#[inline]
pub(crate) fn insist(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let block = allocate();
    if block.is_null() && is_worth_another_try() { allocate() } else { block }
}

#[cold]
fn is_worth_another_try() -> bool {
    let holds = HOLDS.load(Relaxed);
    IS_SHORT.fetch_or(holds, Relaxed);
    if ANSWERS.get() {
        *RESERVE.lock().unwrap_or_else(PoisonError::into_inner) = Vec::new();
    } else if holds {
        std::thread::sleep(LONGEST_HOLD);
    }
    holds
}
