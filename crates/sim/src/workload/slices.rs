//! A presolve that takes many of the simulator's steps, and replays whatever the real clock does.

use search::synthetic::Synthetic;
use search::tasks::{Board, Output, Task};
use search::{Context, Cost, Failure, Instance, Presolver, Slice, Solution, Unheeded};
use std::sync::Arc;

/// How a subject's presolve goes.
#[derive(Clone, Copy)]
pub(super) enum Pacing {
    AtOnce,
    /// The solver's own steps, so many at a time, with its own drafts.
    Stepwise {
        stride: u32,
    },
    /// So many steps do nothing first. A draft says how many are done, and is made after every `slice` of them.
    Delayed {
        steps: u32,
        slice: u32,
        /// Each step raises the lower bound by this much.
        rise: Cost,
        /// Whether each of its threads takes a step at once.
        is_parallel: bool,
        /// Zeros that follow each draft.
        padding: usize,
    },
}

pub(super) struct Sliced {
    inner: Box<dyn Presolver>,
    pacing: Pacing,
    seed: u64,
    done: u32,
    drafted: u32,
}

impl Sliced {
    pub fn new(inner: Box<dyn Presolver>, pacing: Pacing, seed: u64) -> Self {
        Self { inner, pacing, seed, done: 0, drafted: 0 }
    }
}

impl Presolver for Sliced {
    /// Always on one thread, since real threads would not replay.
    fn run(&mut self, _threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        let (interrupted, best) = (context.interrupted(), context.best());
        match self.pacing {
            Pacing::Delayed { steps, slice, rise, is_parallel, padding }
                if self.done < steps && !interrupted =>
            {
                self.done += if is_parallel { *context.threads().start() as u32 } else { 1 };
                if rise > 0 {
                    context.raise_bound(rise * Cost::from(self.done));
                }
                if self.done < self.drafted + slice {
                    return Ok(Slice::Paused);
                }
                self.drafted = self.done;
                Ok(Slice::Draft(
                    [&self.done.to_le_bytes()[..], &self.seed.to_le_bytes(), &vec![0; padding]].concat(),
                ))
            }
            Pacing::Stepwise { stride } => {
                let context = &mut PolledOnce { interrupted, pauses: true, best, context };
                let mut slices = (0..stride).map(|_| self.inner.run(1, context));
                slices.find(|slice| !matches!(slice, Ok(Slice::Paused))).unwrap_or(Ok(Slice::Paused))
            }
            _ => self.inner.run(1, &mut PolledOnce { interrupted, pauses: false, best, context }),
        }
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let Pacing::Delayed { padding, .. } = self.pacing else { return self.inner.follow(draft) };
        let done = draft
            .first_chunk()
            .filter(|_| draft.len() == 12 + padding)
            .ok_or_else(|| Failure("not a draft".into()))?;
        self.drafted = u32::from_le_bytes(*done);
        self.done = self.done.max(self.drafted);
        Ok(())
    }
}

/// Each is one step.
pub(crate) fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (run, interrupted) =
        (if task.kind() == Synthetic::TASK { Synthetic::run_task } else { steiner::run_task }, interrupted());
    run(task, &|| interrupted)
}

/// How many of its own steps the solver's presolve takes alone.
pub(super) fn count_steps(instance: &dyn Instance) -> u32 {
    let (mut presolver, context) = (instance.presolver(0), &mut Unheeded(|| false));
    let context = &mut PolledOnce { interrupted: false, pauses: true, best: None, context };
    let is_last = |_: &u32| !matches!(presolver.run(1, context), Ok(Slice::Paused | Slice::Draft(_)));
    (1..=u32::MAX).find(is_last).unwrap_or(u32::MAX)
}

/// Presolve polls by the real clock, so an order that it heard of halfway would not replay.
struct PolledOnce<'a> {
    interrupted: bool,
    pauses: bool,
    best: Option<Arc<Solution>>,
    context: &'a mut dyn Context,
}

impl Context for PolledOnce<'_> {
    fn cutoff(&self) -> Cost {
        self.best.as_ref().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        self.context.offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.context.raise_bound(bound);
    }

    fn interrupted(&self) -> bool {
        self.interrupted
    }

    fn wants_pause(&self) -> bool {
        self.pauses
    }

    fn helpers(&self) -> usize {
        self.context.helpers()
    }

    fn board(&self) -> Arc<Board> {
        self.context.board()
    }
}
