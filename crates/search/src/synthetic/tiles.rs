//! A presolve of so many rounds of tasks. Like a real one it trusts their outputs: after a wrong or a missing one it gives
//! a wrong answer, which is that there is no solution.

use super::{Synthetic, noise};
use crate::tasks::{Batch, Block, Output, Task};
use crate::{Context, Failure, Presolved, Presolver, Slice, mix};
use std::time::{Duration, Instant};

/// Between looks at the orders.
const NAP_MICROS: u64 = 20_000;

pub(super) struct Tiled {
    tree: Synthetic,
    /// The one that is posted, or is next.
    round: u64,
    /// It comes of the seed of the presolver that ended the first round, so that two presolvers make rival rounds.
    author: u64,
    seed: u64,
    posted: Option<(Batch, Vec<Task>)>,
}

impl Tiled {
    pub fn new(tree: Synthetic, seed: u64) -> Self {
        Self { tree, round: 0, author: 0, seed, posted: None }
    }

    /// All tiles of a round share one block, which ends in the plan.
    fn tasks(&self) -> Vec<Task> {
        let (shared, tree) = (Block::new([self.bookmark(), self.tree.plan()].concat()), self.tree);
        let task = |tile: u64| {
            // From a half to one and a half times as long, since places differ.
            let width = if tile % 32 == 16 { tree.widest.max(1) } else { 1 };
            let micros = width * (tree.tile_us / 2 + mix(tree.seed ^ tile) % tree.tile_us.max(1));
            let words = [micros, tile, tree.seed].into_iter().chain((width > 1).then_some(width));
            let own = Block::new(words.chain([tree.output_bytes]).flat_map(u64::to_le_bytes).collect());
            let place =
                (tree.input_bytes > 0).then(|| noise(mix(tile) ^ self.round, tree.input_bytes).collect());
            let inputs = [shared.clone()].into_iter().chain(place.map(Block::new)).chain([own]);
            let task = Task::new(Synthetic::TASK, inputs.collect()).reusable(self.round == 0);
            task.wanting(width as usize).lasting(Duration::from_secs(width.min(tree.widest)))
        };
        (0..tree.tiles).map(task).collect()
    }

    fn bookmark(&self) -> Vec<u8> {
        [self.round, self.author].map(u64::to_le_bytes).concat()
    }
}

impl Presolver for Tiled {
    fn run(&mut self, _: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if self.round >= self.tree.rounds.max(1) || context.interrupted() {
            return Ok(Slice::Done(Presolved::Plan(self.tree.plan())));
        }
        let Some((batch, tasks)) = &mut self.posted else {
            let tasks = self.tasks();
            self.posted = Some((context.board().post(tasks.clone()), tasks));
            return Ok(Slice::Paused);
        };
        // A simulated planner would finish a wide tile in one step.
        let outputs = match self.tree.widest > 1 && context.helpers() > 0 {
            true => batch.outputs().or_else(|| {
                nap(self.tree.tile_us.min(NAP_MICROS), &|| context.interrupted());
                None
            }),
            false => batch.advance(Synthetic::run_task, &|| context.interrupted())?,
        };
        let Some(outputs) = outputs else { return Ok(Slice::Paused) };
        if !outputs.into_iter().eq(tasks.iter().map(output_of)) {
            return Ok(Slice::Done(Presolved::Infeasible));
        }
        (self.round, self.author, self.posted) = (self.round + 1, mix(self.author ^ self.seed), None);
        if self.tree.flips > 0 {
            context.offer(self.tree.solution(Synthetic::OPTIMUM + self.tree.rounds.max(1) - self.round));
        }
        Ok(Slice::Bookmark(self.bookmark()))
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        match draft.as_chunks() {
            _ if draft == self.tree.plan() => {}
            (&[round, author], []) => {
                [self.round, self.author] = [round, author].map(u64::from_le_bytes);
                self.posted = None;
            }
            _ => return Err(Failure("not a draft of this tree".into())),
        }
        Ok(())
    }
}

/// Returns whether it slept to the end.
fn nap(micros: u64, interrupted: &dyn Fn() -> bool) -> bool {
    let end = Instant::now() + Duration::from_micros(micros);
    while !interrupted() {
        let left = end.saturating_duration_since(Instant::now());
        std::thread::sleep(left.min(Duration::from_micros(NAP_MICROS)));
        if left.as_micros() <= NAP_MICROS.into() {
            return true;
        }
    }
    false
}

fn output_of(task: &Task) -> Output {
    let hash = task.inputs().iter().fold(0, |hash, block| mix(hash ^ block.name().short()));
    let length = task.inputs().last().and_then(|own| own.bytes().last_chunk()).copied();
    noise(hash, length.map_or(0, u64::from_le_bytes).clamp(8, 8 << 20)).collect()
}

impl Synthetic {
    /// The kind of its tasks.
    pub const TASK: &str = "synthetic";

    /// How many times the work of the others it is, if it is a wide tile.
    pub fn width_of(task: &Task) -> Option<u64> {
        let own = task.inputs().last().filter(|_| task.kind() == Self::TASK)?;
        let ([_, _, _, width, _], []) = own.bytes().as_chunks() else { return None };
        Some(u64::from_le_bytes(*width))
    }

    pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
        let micros = task.inputs().last().and_then(|own| own.bytes().first_chunk());
        let micros = micros.ok_or_else(|| Failure("not a synthetic task".into()))?;
        Ok(nap(u64::from_le_bytes(*micros) / task.threads() as u64, interrupted).then(|| output_of(task)))
    }
}
