//! Tasks that read the same large blocks, and that their planner need not wait for.

use super::portable::{block, decode, foreign, on_one_thread, timed};
use crate::share;
use search::Failure;
use search::tasks::{Batch, Block, Output, Runner, Task};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;
use std::sync::atomic::AtomicBool;

/// Work on blocks that each machine fetches and decodes only once. Its type must be listed in `kinds.rs`.
pub trait Reader: Serialize + DeserializeOwned + Send {
    const KIND: &'static str;
    type Output: Serialize + DeserializeOwned + Send;
}

/// Tasks that the fleet has been offered. Dropping this withdraws them.
pub struct Posted<T>(Batch, Runner, PhantomData<T>);

impl<T: Reader> Posted<T> {
    /// `None` unless this thread has a fleet.
    pub fn new(blocks: &[Block], tasks: impl IntoIterator<Item = T>) -> Option<Self> {
        Self::with_own_blocks(tasks.into_iter().map(|task| (blocks.to_vec(), task)))
    }

    pub fn with_own_blocks(tasks: impl IntoIterator<Item = (Vec<Block>, T)>) -> Option<Self> {
        let task = |(blocks, task)| Task::new(T::KIND, [blocks, vec![block(&task)]].concat());
        let fleet = share::fleet()?;
        Some(Self(fleet.board.post(tasks.into_iter().map(task).collect()), fleet.runner, PhantomData))
    }

    /// The outputs, in the order of the tasks, if others have run them all.
    pub fn outputs(&mut self) -> Option<Vec<T::Output>> {
        let read =
            |output: &Output| or_fail(decode::<Option<_>>(output).and_then(|it| it.ok_or_else(foreign)));
        Some(self.0.outputs()?.iter().map(read).collect())
    }

    /// The same, with this thread running what is missing. `None` if it is interrupted.
    pub fn finish(&mut self, interrupted: &dyn Fn() -> bool) -> Option<Vec<T::Output>> {
        while !interrupted() {
            if or_fail(self.0.advance(self.1, interrupted)).is_some() {
                return self.outputs();
            }
        }
        None
    }
}

/// A task's failure, such as a thread that the machine refuses, is that of the presolve.
pub(super) fn or_fail<T>(result: Result<T, Failure>) -> T {
    result.unwrap_or_else(|failure| failure.throw())
}

/// The [runner](search::tasks::Runner) of one kind. `run` is as [`super::Portable::run`], and gives `None` for foreign blocks.
pub fn read<T: Reader>(
    task: &Task,
    interrupted: &dyn Fn() -> bool,
    run: impl FnOnce(T, &[Block], &AtomicBool) -> Option<T::Output> + Send,
) -> Result<Option<Output>, Failure> {
    let [blocks @ .., work] = task.inputs() else { return Err(foreign()) };
    let work = decode::<T>(work.bytes())?;
    on_one_thread(|stop| timed(T::KIND, stop, || run(work, blocks, stop)), interrupted)
}
