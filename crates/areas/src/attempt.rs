//! An area's task while it is under way. The planner never waits for one, so its own thread's share of them runs beside it.

use crate::codec::decode;
use crate::solver::{Solver, lock};
use crate::task::{self, Solved, run_task};
use crate::tuning::{LONGEST_PAUSE, TIME_TO_BE_TAKEN};
use search::tasks::{Batch, Board, Task};
use search::{Failure, catching};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Instant;

pub struct Attempt {
    board: Arc<Board>,
    batch: Batch,
    task: Task,
    pub posted: Instant,
    hand: Option<Hand>,
    /// That of a hand which has been stopped, for the next to go on with.
    held: Arc<Mutex<Option<Arc<Solver>>>>,
}

/// A thread that runs it for the planner.
struct Hand {
    until: Arc<Mutex<Option<Instant>>>,
    thread: Option<JoinHandle<Result<(), Failure>>>,
}

impl Hand {
    fn stop_at(&self, until: Option<Instant>) {
        *lock(&self.until) = until;
    }
}

impl Drop for Hand {
    fn drop(&mut self) {
        self.stop_at(Some(Instant::now()));
    }
}

impl Attempt {
    pub fn post(task: Task, board: Arc<Board>) -> Self {
        Self {
            batch: board.post(vec![task.clone()]),
            board,
            task,
            posted: Instant::now(),
            hand: None,
            held: Arc::default(),
        }
    }

    pub fn threads(&self) -> usize {
        self.task.threads()
    }

    /// Once it has one. `None` within means that the area was refused.
    pub fn output(&mut self) -> Result<Option<Option<Solved>>, Failure> {
        let has_ended = |hand: &mut Hand| hand.thread.as_ref().is_some_and(JoinHandle::is_finished);
        if let Some(thread) = self.hand.take_if(has_ended).and_then(|mut hand| hand.thread.take()) {
            thread.join().unwrap_or(Ok(()))?;
        }
        self.batch.outputs().and_then(|mut all| all.pop()).map(|output| decode(&output)).transpose()
    }

    pub fn is_in_hand(&self) -> bool {
        self.hand.is_some()
    }

    /// As far as this machine can tell, though other threads have had time to take it.
    pub fn is_waiting(&self) -> bool {
        self.posted.elapsed() > TIME_TO_BE_TAKEN
            && !task::berth_of(&self.task).is_some_and(|it| it.is_in_use())
    }

    pub fn take_in_hand(&mut self) -> Result<(), Failure> {
        let (until, mut batch) = (Arc::new(Mutex::new(None)), self.board.post(vec![self.task.clone()]));
        let (told, held, berth) = (until.clone(), self.held.clone(), task::berth_of(&self.task).cloned());
        let work = move || {
            let is_over = || {
                let is_over = lock(&told).is_some_and(|until| Instant::now() >= until);
                if let Some(solver) = berth.as_ref().filter(|_| is_over).and_then(|berth| berth.solver()) {
                    *lock(&held) = Some(solver);
                }
                is_over
            };
            while !is_over() && batch.advance(run_task, &is_over)?.is_none() {}
            Ok(())
        };
        let builder = std::thread::Builder::new().stack_size(search::WORKER_STACK_BYTES);
        let thread = builder.spawn(|| catching(work)?).map_err(Failure::of_thread)?;
        self.hand = Some(Hand { until, thread: Some(thread) });
        Ok(())
    }

    /// Most pauses are over at once. One that lasts gives the planner's thread to another job.
    pub fn pause(&self, is_paused: bool) {
        self.hand.iter().for_each(|hand| hand.stop_at(is_paused.then(|| Instant::now() + LONGEST_PAUSE)));
    }
}
