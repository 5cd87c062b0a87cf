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
        hold_threads_that_cannot_begin();
    }
    answers();
    rayon::broadcast(|_| answers());
    HOLDS.store(true, Relaxed);
}

/// A new thread first maps a stack for signals, and not through the allocator. If that is refused it panics, where
/// nothing can catch that.
fn hold_threads_that_cannot_begin() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if panic.payload_as_str().is_some_and(|words| words.contains("alternative stack")) {
            IS_SHORT.store(true, Relaxed);
            std::thread::sleep(LONGEST_HOLD);
        }
        report(panic);
    }));
}

/// The command waits for this thread, so it is never held.
pub fn answers() {
    ANSWERS.set(true);
}

/// If even the reserve is too little for the `work`, `last_resort` is called in place of an abort. It must not allocate.
pub fn with_last_resort<T>(last_resort: impl Fn() + Send + 'static, work: impl FnOnce() -> T) -> T {
    replace_last_resort(last_resort);
    let result = work();
    *lock(&LAST_RESORT) = None;
    result
}

/// For the rest of that work.
pub fn replace_last_resort(last_resort: impl Fn() + Send + 'static) {
    let last_resort: LastResort = Box::new(last_resort);
    *lock(&LAST_RESORT) = Some(last_resort);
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

#[test]
#[cfg(target_os = "linux")]
fn a_thread_with_room_for_its_stack_and_no_more_is_held() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    const IS_ALONE: &str = "GRIDWISE_TEST_ALONE";
    const WAS_NOTICED: i32 = 7;
    if std::env::var_os(IS_ALONE).is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let ran = alone
            .args(["with_room_for_its_stack_and_no_more", "--nocapture"])
            .env("RUST_BACKTRACE", "0")
            .env(IS_ALONE, "1")
            .output()
            .unwrap();
        return assert_eq!(ran.status.code(), Some(WAS_NOTICED), "{ran:?}");
    }
    hold_other_threads(0);
    // It leaves a heap for the next, whose first refusal would otherwise be the allocator's.
    std::thread::spawn(|| drop(std::hint::black_box(vec![0u8; 9999]))).join().unwrap();
    let (usual, stack) = (getrlimit(Resource::Data), search::WORKER_STACK_BYTES);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib: u64 =
        status.split("VmData:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    let starts = |bytes| {
        setrlimit(Resource::Data, Rlimit { current: Some(bytes), ..usual }).unwrap();
        std::thread::Builder::new().stack_size(stack).spawn(|| ()).is_ok()
    };
    assert!(((kib << 10) + stack as u64..).step_by(1024).take(9999).any(starts));
    let is_noticed = (0..6000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        IS_SHORT.load(Relaxed)
    });
    setrlimit(Resource::Data, usual).unwrap();
    // The harness would end by taking the panic hook away, and so wait for the thread that is held in it.
    std::process::exit(if is_noticed { WAS_NOTICED } else { 1 });
}
