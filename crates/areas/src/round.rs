//! Subproblems that are solved side by side, on this machine's threads or the fleet's.

use crate::chore::meanwhile;
use crate::codec::decode;
use crate::solver::lock;
use crate::task::{Solved, run_task};
use rayon::ThreadPool;
use rayon::prelude::*;
use search::tasks::{Batch, Task};
use search::{Context, Failure};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Each task has a note of what it is about.
pub struct Round<Note> {
    /// Each note comes after the place of its request.
    batches: Vec<(Batch, Vec<(usize, Note)>)>,
    /// All after so many have their outputs.
    open: usize,
    kind: &'static str,
    posted: Instant,
}

/// `None` in place of a solution means that the subproblem was refused.
pub type Outputs<Note> = Vec<(Note, Option<Solved>)>;

impl<Note: Send> Round<Note> {
    /// Each request's tasks are posted as soon as they are cut out, from the first on, so that others need not wait for all.
    pub fn post<Request: Send>(
        kind: &'static str,
        (requests, tasks): (Vec<Request>, impl Fn(Request) -> Vec<(Task, Note)> + Sync),
        context: &dyn Context,
        pool: &ThreadPool,
    ) -> Self {
        let (posted, ready, mut batches) = (Instant::now(), Mutex::new(Vec::new()), Vec::new());
        let cut_out = |(place, request)| {
            let tasks = tasks(request).into_iter().map(|(task, note)| (task, (place, note)));
            lock(&ready).extend(tasks);
        };
        // Each post costs a peer some messages, so it has all that have come since the last.
        let mut post = || {
            let (tasks, notes): (Vec<_>, _) = std::mem::take(&mut *lock(&ready)).into_iter().unzip();
            batches.extend((!tasks.is_empty()).then(|| (context.board().post(tasks), notes)));
            context.interrupted();
        };
        meanwhile(pool, || requests.into_iter().enumerate().par_bridge().for_each(cut_out), &mut post);
        post();
        Self { open: batches.len(), batches, kind, posted }
    }

    /// Runs one task that has no output yet, if there is any.
    pub fn help(&mut self, context: &dyn Context) -> Result<(), Failure> {
        let Some(batch) = self.last_open() else { return Ok(()) };
        batch.advance(run_task, &|| context.interrupted()).map(drop)
    }

    fn last_open(&mut self) -> Option<&mut Batch> {
        let last = self.batches[..self.open].iter_mut().rposition(|(batch, _)| batch.outputs().is_none());
        self.open = last.map_or(0, |last| last + 1);
        last.map(|last| &mut self.batches[last].0)
    }

    /// Once every task has one, in the order of the requests.
    pub fn outputs(&mut self, pool: &ThreadPool) -> Result<Option<Outputs<Note>>, Failure> {
        if self.last_open().is_some() {
            return Ok(None);
        }
        let of_batch =
            |(mut batch, notes): (Batch, Vec<_>)| notes.into_iter().zip(batch.outputs().unwrap_or_default());
        let mut outputs = Vec::from_iter(self.batches.drain(..).flat_map(of_batch));
        outputs.sort_by_key(|&((place, _), _)| place);
        let decoded = outputs.into_par_iter().map(|((_, note), output)| Ok((note, decode(&output)?)));
        let outputs: Outputs<Note> = pool.install(|| decoded.collect::<Result<_, Failure>>())?;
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
