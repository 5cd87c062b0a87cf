//! A parallel map that reaches the fleet, from anywhere in presolve.

mod portable;
mod posted;

pub(crate) use portable::{block, decode, foreign, on_one_thread};
pub use posted::{Posted, Reader, read};

use crate::{Assurance, Settings, share};
use portable::timed;
use posted::or_fail;
use rayon::prelude::*;
use search::Failure;
use search::tasks::{Output, Task};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

/// Work that holds all that it needs, such as a window with its own copy of the graph. Its type must be listed in `kinds.rs`.
///
/// It should take from 10 ms to a minute. Its bytes are its name, so they should hold no seed that differs from run to
/// run: a planner that takes over from a dead one then finds the outputs that there are, and so does a variant's.
pub trait Portable: Serialize + DeserializeOwned + Send {
    const KIND: &'static str;
    /// With the checker's receipt, if it is to count in a proof.
    type Output: Serialize + DeserializeOwned + Send;

    /// On one thread. It must look at `stop` every few milliseconds, and what it gives after that is dropped.
    /// It may be run twice, and any one output must be sound beside any one of each other task.
    fn run(self, settings: Settings, stop: &AtomicBool) -> Self::Output;
}

/// About how many threads a [`map`] from this thread would have, on all machines.
pub fn workers() -> usize {
    share::threads() + helpers()
}

/// Those of other machines.
pub fn helpers() -> usize {
    share::fleet().map_or(0, |fleet| fleet.helpers)
}

/// The outputs, in the order of the tasks. The longest should come first. `None` if it was stopped.
pub fn map<T: Portable>(tasks: Vec<T>, settings: Settings, stop: &AtomicBool) -> Option<Vec<T::Output>> {
    let (count, started) = (tasks.len(), Instant::now());
    let outputs = map_anywhere(tasks, settings, stop);
    tracing::trace!(kind = T::KIND, count, took = ?started.elapsed(), "tasks");
    outputs
}

fn map_anywhere<T: Portable>(tasks: Vec<T>, settings: Settings, stop: &AtomicBool) -> Option<Vec<T::Output>> {
    let stopped = || stop.load(Relaxed);
    // They are posted even if nobody can help, since only then are their outputs saved.
    let Some(fleet) = share::fleet().filter(|_| tasks.len() > 1) else {
        let next = |(place, task): (usize, T)| {
            (!stopped()).then(|| (place, timed(T::KIND, stop, || task.run(settings, stop))))
        };
        // A bridge takes them in their order, one at a time.
        let mut outputs: Vec<_> = tasks.into_iter().enumerate().par_bridge().filter_map(next).collect();
        outputs.sort_unstable_by_key(|&(place, _)| place);
        return (!stopped()).then(|| outputs.into_iter().map(|(_, output)| output).collect());
    };
    let options = block(&settings);
    // Whoever made an earlier job's output may have been revoked since.
    let is_checked = settings.assurance != Assurance::Plain;
    let task = |task: T| Task::new(T::KIND, vec![options.clone(), block(&task)]).reusable(is_checked);
    let mut batch = fleet.board.post(tasks.into_par_iter().map(task).collect());
    while !stopped() {
        if let Some(outputs) = or_fail(batch.advance(run::<T>, &stopped)) {
            let read = |output: &Output| or_fail(decode(output));
            return Some(outputs.par_iter().map(read).collect());
        }
    }
    None
}

/// The [runner](search::tasks::Runner) of one kind.
pub fn run<T: Portable>(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let [settings, work] = task.inputs() else { return Err(foreign()) };
    let (settings, work) = (decode(settings.bytes())?, decode::<T>(work.bytes())?);
    on_one_thread(|stop| timed(T::KIND, stop, || work.run(settings, stop)), interrupted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::tasks::{Board, Notice};
    use std::sync::Arc;

    #[derive(Serialize, serde::Deserialize)]
    struct Square(u64);

    impl Portable for Square {
        const KIND: &'static str = "square";
        type Output = u64;

        fn run(self, _: Settings, _: &AtomicBool) -> u64 {
            self.0 * self.0
        }
    }

    #[test]
    fn a_map_gives_the_same_with_a_fleet_and_without() {
        for helpers in [0, 5] {
            let board = Arc::new(Board::default());
            board.attend();
            let (pool, _) = share::growing_pool(
                2,
                2,
                share::Fleet { board: board.clone(), helpers, runner: run::<Square> },
            )
            .unwrap();
            let squares =
                |stop| map((0..50).map(Square).collect(), Settings::default(), &AtomicBool::new(stop));
            assert_eq!(pool.install(|| squares(false)), Some((0..50).map(|it| it * it).collect()));
            assert_eq!(pool.install(|| squares(true)), None);
            let notices = board.take_notices();
            assert!(notices.iter().any(|it| matches!(it, Notice::Posted(_))));
            assert_eq!(notices.iter().filter(|it| matches!(it, Notice::Finished(..))).count(), 50);
        }
    }
}
