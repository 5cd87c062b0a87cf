//! What the allocator does when the system refuses it a block, in a command that has an answer to give first.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A held thread may have a lock that the answer needs. The process then aborts after all, and does not hang.
const LONGEST_HOLD: Duration = Duration::from_secs(120);

pub(crate) static IS_SHORT: AtomicBool = AtomicBool::new(false);
static HOLDS: AtomicBool = AtomicBool::new(false);
/// It is never touched, so it counts only against the process's own limits.
static RESERVE: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static LAST_RESORT: Mutex<Option<LastResort>> = Mutex::new(None);

type LastResort = Box<dyn Fn() + Send>;

thread_local! {
    static ANSWERS: Cell<bool> = const { Cell::new(false) };
}

/// From now on a thread that is refused waits for the process to end, unless it [`answers`]. So many bytes are kept for those.
pub(crate) fn hold_other_threads(reserve: usize) {
    if !HOLDS.load(Relaxed) {
        _ = lock(&RESERVE).try_reserve_exact(reserve);
    }
    answers();
    rayon::broadcast(|_| answers());
    HOLDS.store(true, Relaxed);
}

/// The command waits for this thread, so it is never held.
pub fn answers() {
    ANSWERS.set(true);
}

/// If even the reserve is too little for the `work`, `last_resort` is called in place of an abort. It must not allocate.
pub fn with_last_resort<T>(last_resort: impl Fn() + Send + 'static, work: impl FnOnce() -> T) -> T {
    let last_resort: LastResort = Box::new(last_resort);
    *lock(&LAST_RESORT) = Some(last_resort);
    let result = work();
    *lock(&LAST_RESORT) = None;
    result
}

#[inline]
pub(crate) fn insist(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let block = allocate();
    if block.is_null() { try_again(&allocate) } else { block }
}

#[cold]
fn try_again(allocate: &dyn Fn() -> *mut u8) -> *mut u8 {
    let holds = HOLDS.load(Relaxed);
    IS_SHORT.fetch_or(holds, Relaxed);
    if ANSWERS.get() {
        *lock(&RESERVE) = Vec::new();
    } else if holds {
        std::thread::sleep(LONGEST_HOLD);
    }
    let block = allocate();
    if block.is_null() {
        lock(&LAST_RESORT).iter().for_each(|last_resort| last_resort());
    }
    block
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
