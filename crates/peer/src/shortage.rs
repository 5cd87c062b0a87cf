//! Tells a command that solves on this machine when its memory is about to run out, while it can still give its answer.
//!
//! A machine or a cgroup kills the process that holds too much, so that is watched. Under a limit of the process's own, the
//! system refuses a block, which would abort it. That thread is [held](crate::refused) instead.

use crate::budget::{of_process, of_system};
use crate::memory::{LEAST_BUDGET, MIB, SMALL_STEP, resident, return_freed_memory};
use crate::refused::{self, IS_SHORT};
pub use crate::refused::{answers, replace_last_resort, with_last_resort};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The rest is for what the workers take while they stop, and for the answer.
static MOST_RESIDENT: LazyLock<u64> = LazyLock::new(|| {
    let all = of_system().unwrap_or(u64::MAX);
    all - (all / 4).min(all / 16 + 512 * MIB)
});

/// What the steps that are under way have asked for.
static PROMISED: AtomicU64 = AtomicU64::new(0);

struct Step(u64);

impl Drop for Step {
    fn drop(&mut self) {
        PROMISED.fetch_sub(self.0, Relaxed);
    }
}

/// The calling thread must then keep asking [`is_short`], and stop the solvers once it is.
pub fn watch() {
    refused::hold_other_threads(of_process().map_or(0, |all| (all / 8).min(all / 16 + 256 * MIB)) as usize);
    search::ask_for_room(|bytes| {
        let step = Step(bytes as u64);
        let all = PROMISED.fetch_add(step.0, Relaxed).saturating_add(step.0);
        (step.0 < SMALL_STEP || has_room_for(all)).then(|| Box::new(step) as _)
    });
}

/// Under a limit of the process's own, that is for want of its stack. By now the work that failed has freed some.
pub fn on_refused_thread() {
    IS_SHORT.fetch_or(of_process().is_some(), Relaxed);
}

/// It stays so.
pub fn is_short() -> bool {
    IS_SHORT.load(Relaxed) || !has_room_for(0)
}

fn has_room_for(bytes: u64) -> bool {
    let fits = || {
        // Asking the system for its size takes longer than a small solve does.
        let wanted = resident().saturating_add(bytes);
        wanted <= LEAST_BUDGET / 2 || wanted <= *MOST_RESIDENT
    };
    let has_room = fits() || {
        return_freed_memory();
        fits()
    };
    IS_SHORT.fetch_or(!has_room, Relaxed);
    has_room
}
