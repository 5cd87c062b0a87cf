//! A presolve of so many rounds of tiles. Like a real one it trusts its results: after a wrong one, a repeated
//! one or a missing one it gives a wrong answer, which is that there is no solution.

use super::{Synthetic, noise};
use crate::{Context, Failure, Presolved, Presolver, Racer, Round, Slice, Tiler, mix};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub(super) struct Tiled {
    /// The one that is handed out now or next.
    round: SyntheticRound,
    /// `None` until it has been handed out.
    merged: Option<BTreeSet<u32>>,
    is_misled: bool,
}

#[derive(Clone, Copy)]
pub(super) struct SyntheticRound {
    tree: Synthetic,
    number: u64,
    /// The seed of the presolver that first handed it out, so that two presolvers make rival rounds.
    author: u64,
}

impl Tiled {
    pub fn new(tree: Synthetic, seed: u64) -> Self {
        Self { round: SyntheticRound { tree, number: 0, author: seed }, merged: None, is_misled: false }
    }
}

impl Presolver for Tiled {
    fn run(&mut self, _: Racer, _: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        let SyntheticRound { tree, number, author } = self.round;
        match self.merged.take() {
            Some(merged) if merged.len() as u64 == tree.tiles => {
                self.round = SyntheticRound { tree, number: number + 1, author: mix(author) };
            }
            Some(_) => self.is_misled |= !context.interrupted(),
            None => {}
        }
        if self.is_misled {
            return Ok(Slice::Done(Presolved::Infeasible));
        }
        if self.round.number >= tree.rounds.max(1) || context.interrupted() {
            return Ok(Slice::Done(Presolved::Plan(tree.plan())));
        }
        self.merged = Some(BTreeSet::new());
        Ok(Slice::Round(Arc::new(self.round)))
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        match SyntheticRound::open(self.round.tree, draft) {
            Ok(round) => (self.round, self.merged) = (round, None),
            Err(_) if draft == self.round.tree.plan() => {}
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    fn merge(&mut self, tile: u32, result: &[u8]) -> Result<(), Failure> {
        let is_right = tile < self.round.tiles() && result == self.round.result(tile);
        let is_new = is_right && self.merged.as_mut().is_some_and(|merged| merged.insert(tile));
        self.is_misled |= !is_new;
        Ok(())
    }
}

impl SyntheticRound {
    pub fn open(tree: Synthetic, draft: &[u8]) -> Result<Self, Failure> {
        let word = |index: usize| Some(u64::from_le_bytes(*draft.get(8 * index..)?.first_chunk()?));
        let round = word(0).zip(word(1)).map(|(number, author)| Self { tree, number, author });
        round.filter(|round| round.draft() == draft).ok_or_else(|| Failure("not a round's draft".into()))
    }

    fn result(&self, tile: u32) -> Vec<u8> {
        noise(self.author ^ mix(tile.into()), 8).collect()
    }
}

impl Round for SyntheticRound {
    fn tiles(&self) -> u32 {
        self.tree.tiles as u32
    }

    fn draft(&self) -> Vec<u8> {
        [&self.number.to_le_bytes()[..], &self.author.to_le_bytes(), &self.tree.plan()].concat()
    }

    fn tiler(self: Arc<Self>) -> Box<dyn Tiler> {
        Box::new(*self)
    }
}

impl Tiler for SyntheticRound {
    fn run(&mut self, tile: u32, context: &mut dyn Context) -> Result<Option<Vec<u8>>, Failure> {
        if context.interrupted() {
            return Ok(None);
        }
        // From a half to one and a half times as long, since places differ.
        let micros = self.tree.tile_us / 2 + mix(self.tree.seed ^ u64::from(tile)) % self.tree.tile_us.max(1);
        std::thread::sleep(Duration::from_micros(micros));
        Ok(Some(self.result(tile)))
    }
}
