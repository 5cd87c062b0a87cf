//! Subproblems that are solved side by side, on this machine's threads or the fleet's.

use crate::codec::decode;
use crate::task::{Solved, run_task};
use search::tasks::{Batch, Task};
use search::{Context, Failure};
use std::cmp::Reverse;

/// Each task has a note of what it is about.
pub struct Round<Note> {
    batch: Batch,
    notes: Vec<Note>,
}

/// `None` in place of a solution means that the subproblem was refused.
pub type Outputs<Note> = Vec<(Note, Option<Solved>)>;

impl<Note> Round<Note> {
    pub fn post(mut tasks: Vec<(Task, Note)>, context: &dyn Context) -> Self {
        tasks.sort_by_key(|(task, _)| Reverse(task.inputs()[0].bytes().len()));
        let (tasks, notes) = tasks.into_iter().unzip();
        Self { batch: context.board().post(tasks), notes }
    }

    /// Runs one task that has no output yet. Once all have, it gives them.
    pub fn advance(&mut self, context: &dyn Context) -> Result<Option<Outputs<Note>>, Failure> {
        let Some(outputs) = self.batch.advance(run_task, &|| context.interrupted())? else { return Ok(None) };
        let notes = std::mem::take(&mut self.notes).into_iter();
        notes
            .zip(outputs)
            .map(|(note, output)| Ok((note, decode(&output)?)))
            .collect::<Result<_, _>>()
            .map(Some)
    }
}
