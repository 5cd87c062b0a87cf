//! The fixed tree whose leaves are a [round](crate::Round)'s tiles. It gives each a code, so that a ledger, a claim
//! and a gift can name any run of neighbouring tiles. A node splits its run at the middle, which is its variable.

use crate::{Code, Context, Cost, Cursor, Decision, Expansion, Failure, Problem, Solution};
use std::ops::Range;
use std::sync::Arc;

/// So many.
#[derive(Clone, Copy, Debug)]
pub struct Tiles(pub u32);

fn middle(run: &Range<u32>) -> Option<u32> {
    (run.len() > 1).then(|| run.start + run.len() as u32 / 2)
}

impl Tiles {
    /// `None` if the code names no node.
    pub fn under(self, code: &[Decision]) -> Option<Range<u32>> {
        code.iter().try_fold(0..self.0, |run, decision| {
            let middle = middle(&run).filter(|&middle| middle == decision.variable())?;
            Some(if decision.included() { middle..run.end } else { run.start..middle })
        })
    }

    pub fn code_of(self, tile: u32) -> Code {
        let mut code = Code::new();
        while let Some(middle) = self.fixed_split(&code) {
            code.push(Decision::new(middle, tile >= middle));
        }
        code
    }
}

/// It has one solution, which costs nothing, so that its finished codes merge into any ledger of it.
impl Problem for Tiles {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        solution.is_empty().then_some(0)
    }

    fn first_solution(&self) -> Solution {
        Solution { cost: 0, bytes: Vec::new() }
    }

    fn fixed_split(&self, code: &[Decision]) -> Option<u32> {
        middle(&self.under(code)?)
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        Box::new(*self)
    }
}

impl Cursor for Tiles {
    fn jump(&mut self, _: &[Decision]) {}

    fn expand(&mut self, _: &mut dyn Context) -> Result<Expansion, Failure> {
        Err(Failure("only its result finishes a tile".into()))
    }

    fn descend(&mut self, _: Decision) {}

    fn ascend(&mut self) {}
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trie;

    #[test]
    fn the_root_is_finished_by_the_last_tile_and_no_sooner() {
        for count in 1..40 {
            let (tiles, mut trie) = (Tiles(count), Trie::default());
            for tile in (0..count).rev() {
                assert!(!trie.is_finished());
                assert_eq!(tiles.under(&tiles.code_of(tile)), Some(tile..tile + 1));
                trie.merge(&Trie::at(&tiles.code_of(tile), Trie::finished(1)));
            }
            assert!(trie.is_finished());
        }
    }
}
