//! Where a planner's threads post tasks, and its peer puts their outputs.
//!
//! A planner never waits. While an output is missing it runs that task itself, whoever else has it, and gives up if the
//! output comes first. So a board that nobody attends gives the same outputs, and a lost one costs only its task's time.
//! Only its peer can tell it to leave long tasks to others, and then answers for them.

use super::{Name, Output, Runner, Task};
use crate::Failure;
use crate::flaws::{Flaw, is_planted};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Between looks at the orders, while others run the tasks.
const NAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Board {
    state: Mutex<State>,
    /// The peer looks for notices in the solver's inner loops.
    has_notices: AtomicBool,
}

#[derive(Default)]
struct State {
    posted: BTreeMap<Name, Posted>,
    /// `None` while nobody attends.
    notices: Option<Vec<Notice>>,
    serial: u64,
    /// See [`Board::limit_long_tasks`].
    most_threads: Option<usize>,
}

struct Posted {
    task: Task,
    serial: u64,
    output: Option<Output>,
    /// How many places in batches want it.
    uses: usize,
}

/// What a planner tells its peer.
pub enum Notice {
    /// Others take them from the first, and the planner from the last. So the longest should come first.
    Posted(Vec<Task>),
    /// The planner runs this one itself.
    Began(Name),
    Finished(Name, Output),
    Withdrawn(Vec<Name>),
}

impl Board {
    pub fn post(self: &Arc<Self>, tasks: Vec<Task>) -> Batch {
        let (mut guard, mut new) = (self.lock(), Vec::new());
        let State { posted, serial, .. } = &mut *guard;
        for task in &tasks {
            let post = || {
                new.push(task.clone());
                *serial += 1;
                Posted { task: task.clone(), serial: *serial, output: None, uses: 0 }
            };
            posted.entry(task.name()).or_insert_with(post).uses += 1;
        }
        self.tell(&mut guard, Notice::Posted(new));
        Batch { board: self.clone(), open: tasks.len(), tasks }
    }

    /// From now on it keeps notices. The first is of all that is missing, since the peer may have forgotten it.
    pub fn attend(&self) {
        let mut state = self.lock();
        let mut missing = Vec::from_iter(state.posted.values().filter(|posted| posted.output.is_none()));
        missing.sort_by_key(|posted| posted.serial);
        let missing = Vec::from_iter(missing.into_iter().map(|posted| posted.task.clone()));
        state.notices = Some(Vec::new());
        if !missing.is_empty() {
            self.tell(&mut state, Notice::Posted(missing));
        }
    }

    /// Until it is attended again.
    pub fn leave(&self) {
        let mut state = self.lock();
        (state.notices, state.most_threads) = (None, None);
    }

    /// The planner runs a task that has a [guess](Task::lasting) on so many threads at most. With none it only waits for it.
    pub fn limit_long_tasks(&self, threads: usize) {
        self.lock().most_threads = Some(threads);
    }

    pub fn take_notices(&self) -> Vec<Notice> {
        if !self.has_notices.load(Relaxed) {
            return Vec::new();
        }
        let mut state = self.lock();
        self.has_notices.store(false, Relaxed);
        state.notices.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The first output of a task stands.
    pub fn deliver(&self, task: Name, output: Output) {
        if let Some(posted) = self.lock().posted.get_mut(&task) {
            posted.output.get_or_insert(output);
        }
    }

    fn output(&self, task: &Task) -> Option<Output> {
        self.lock().posted.get(&task.name())?.output.clone()
    }

    fn tell(&self, state: &mut State, notice: Notice) {
        if let Some(notices) = &mut state.notices {
            notices.push(notice);
            self.has_notices.store(true, Relaxed);
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Tasks that were posted together. Dropping it withdraws them.
pub struct Batch {
    board: Arc<Board>,
    tasks: Vec<Task>,
    /// All after so many have their outputs.
    open: usize,
}

impl Batch {
    /// Runs one task, if any has no output. Once all have, it gives them in the order of the tasks.
    pub fn advance(
        &mut self,
        run: Runner,
        interrupted: &dyn Fn() -> bool,
    ) -> Result<Option<Vec<Output>>, Failure> {
        if let Some(task) = self.last_missing() {
            let board = &self.board;
            let most = board.lock().most_threads.filter(|_| task.guess().is_some());
            if most == Some(0) {
                if !interrupted() {
                    std::thread::sleep(NAP);
                }
                return Ok(self.outputs());
            }
            let task = task.clone().wanting(task.threads().min(most.unwrap_or(usize::MAX)));
            board.tell(&mut board.lock(), Notice::Began(task.name()));
            if let Some(output) = run(&task, &|| interrupted() || board.output(&task).is_some())? {
                board.deliver(task.name(), output.clone());
                board.tell(&mut board.lock(), Notice::Finished(task.name(), output));
            }
        }
        Ok(self.outputs())
    }

    /// In the order of the tasks, once all have theirs.
    pub fn outputs(&mut self) -> Option<Vec<Output>> {
        let is_over = self.last_missing().is_none();
        is_over.then(|| self.tasks.iter().filter_map(|task| self.board.output(task)).collect())
    }

    fn last_missing(&mut self) -> Option<Task> {
        let has_output = |task| self.board.output(task).is_some();
        if is_planted(Flaw::BatchesEndEarly) && self.tasks.first().is_some_and(has_output) {
            return None;
        }
        self.open = self.tasks[..self.open].iter().rposition(|task| !has_output(task)).map_or(0, |at| at + 1);
        self.tasks[..self.open].last().cloned()
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        let (mut state, mut withdrawn) = (self.board.lock(), Vec::new());
        for name in self.tasks.iter().map(Task::name) {
            let Some(posted) = state.posted.get_mut(&name) else { continue };
            posted.uses -= 1;
            if posted.uses == 0 && state.posted.remove(&name).is_some_and(|posted| posted.output.is_none()) {
                withdrawn.push(name);
            }
        }
        if !withdrawn.is_empty() {
            self.board.tell(&mut state, Notice::Withdrawn(withdrawn));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tasks::Block;
    use proptest::prelude::*;

    fn echo(task: &Task, _: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
        Ok(Some(task.inputs()[0].bytes().into()))
    }

    fn task(input: u8) -> Task {
        Task::new("echo", vec![Block::new(vec![input])])
    }

    proptest! {
        #[test]
        fn a_batch_runs_once_what_no_other_has_run(inputs: Vec<u8>, elsewhere: Vec<u8>) {
            let board = Arc::new(Board::default());
            board.attend();
            let mut batch = board.post(inputs.iter().copied().map(task).collect());
            elsewhere.iter().for_each(|&input| board.deliver(task(input).name(), [input].into()));
            let outputs = std::iter::repeat_with(|| batch.advance(echo, &|| false).unwrap()).flatten().next();
            prop_assert_eq!(outputs.unwrap().concat(), inputs.clone());

            let rest = std::collections::BTreeSet::from_iter(inputs.iter().filter(|it| !elsewhere.contains(it)));
            let notices = board.take_notices();
            prop_assert_eq!(notices.iter().filter(|it| matches!(it, Notice::Finished(..))).count(), rest.len());
            drop(batch);
            prop_assert!(board.lock().posted.is_empty() && board.take_notices().is_empty());
        }
    }

    #[test]
    fn a_task_is_withdrawn_with_the_last_batch_that_wants_it() {
        let board = Arc::new(Board::default());
        let (first, second) = (board.post(vec![task(1), task(2)]), board.post(vec![task(2)]));
        board.attend();
        assert!(matches!(&board.take_notices()[..], [Notice::Posted(tasks)] if tasks.len() == 2));
        for (batch, last) in [(first, 1), (second, 2)] {
            drop(batch);
            assert!(
                matches!(&board.take_notices()[..], [Notice::Withdrawn(it)] if *it == [task(last).name()])
            );
        }
    }
}
