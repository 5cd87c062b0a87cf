//! Subproblems that are solved side by side, on this machine's threads or the fleet's.

use crate::codec::decode;
use crate::task::{Solved, run_task};
use rayon::prelude::*;
use search::tasks::{Batch, Task};
use search::{Context, Failure};
use std::cmp::Reverse;
use std::time::{Duration, Instant};

/// Each task has a note of what it is about.
pub struct Round<Note> {
    batch: Batch,
    notes: Vec<Note>,
    kind: &'static str,
    pub posted: Instant,
}

/// `None` in place of a solution means that the subproblem was refused.
pub type Outputs<Note> = Vec<(Note, Option<Solved>)>;

impl<Note: Send> Round<Note> {
    pub fn post(kind: &'static str, mut tasks: Vec<(Task, Note)>, context: &dyn Context) -> Self {
        tasks.sort_by_key(|(task, _)| Reverse(task.guess()));
        let (tasks, notes) = tasks.into_iter().unzip();
        Self { batch: context.board().post(tasks), notes, kind, posted: Instant::now() }
    }

    /// Runs one task that has no output yet, if there is any.
    pub fn help(&mut self, context: &dyn Context) -> Result<(), Failure> {
        self.batch.advance(run_task, &|| context.interrupted()).map(drop)
    }

    /// Once every task has one.
    pub fn outputs(&mut self) -> Result<Option<Outputs<Note>>, Failure> {
        let Some(outputs) = self.batch.outputs() else { return Ok(None) };
        let notes = std::mem::take(&mut self.notes).into_par_iter();
        let outputs: Outputs<Note> = notes
            .zip(outputs)
            .map(|(note, output)| Ok((note, decode(&output)?)))
            .collect::<Result<_, _>>()?;
        // These lines of the log add up to the work, and to the critical path.
        let solved = || outputs.iter().filter_map(|(_, solved)| solved.as_ref());
        tracing::debug!(
            count = outputs.len(),
            open = solved().filter(|it| it.bound < it.cost).count(),
            work = ?solved().map(|it| it.age).sum::<Duration>(),
            longest = ?solved().map(|it| it.age).max().unwrap_or_default(),
            took = ?self.posted.elapsed(),
            "solved {}",
            self.kind
        );
        Ok(Some(outputs))
    }
}
