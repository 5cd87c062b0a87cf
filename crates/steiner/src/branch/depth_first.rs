//! A search of one subtree that is shared with nobody. It can pause anywhere.

use super::Searcher;
use crate::evidence::Notes;
use crate::tuning::NEAREST_END_BY_LEVELS;
use search::{Context, Decision, Expansion};

#[derive(Default)]
pub(crate) struct DepthFirst {
    /// Each decision on the way to the current node, and whether its complement is finished.
    path: Vec<(Decision, bool)>,
    pub nodes: u64,
    pub leaves: u64,
    /// The finished share, if every split were even.
    weight: f64,
    /// The depth of the deepest leaf.
    deepest: usize,
}

impl DepthFirst {
    /// Moves on from the node that `searcher` has just expanded. False if there is no other.
    pub fn advance(&mut self, expansion: Expansion, searcher: &mut dyn Searcher, notes: &Notes) -> bool {
        self.nodes += 1;
        let next = match expansion {
            Expansion::Split(decision) => Some((decision, false)),
            _ => self.backtrack(searcher, notes).map(|decision| (decision, true)),
        };
        next.inspect(|&(decision, _)| {
            notes.assume(decision);
            searcher.descend(decision);
        })
        .map(|next| self.path.push(next))
        .is_some()
    }

    /// Searches until the work passes `until` or there is an interruption, and says whether all is finished.
    pub fn run(
        &mut self,
        searcher: &mut dyn Searcher,
        notes: &Notes,
        context: &mut dyn Context,
        until: u64,
    ) -> bool {
        while let Some(expansion) =
            searcher.expand(context, until).filter(|&end| end != Expansion::Interrupted)
        {
            if !self.advance(expansion, searcher, notes) {
                return true;
            } else if searcher.work() >= until || context.interrupted() {
                break;
            }
        }
        false
    }

    /// An estimate of all the nodes. The current one counts as two leaves.
    pub fn size(&self) -> f64 {
        let (leaves, weight) = ((self.leaves + 2) as f64, self.weight + self.weight_of_node());
        // As if every split were even (Kilby, Slaney, Thiébaux and Walsh 2006). A first dive into the deep side of
        // an uneven tree makes that too high by many powers of ten.
        let even = 2.0 * leaves / weight;
        // As if each level above what is finished multiplied the leaves as those below it did.
        let above = -weight.log2();
        let by_levels = 2.0 * leaves.powf(1.0 + above / (self.deepest as f64 - above).max(1.0));
        even.min(by_levels.max(NEAREST_END_BY_LEVELS * self.nodes as f64))
    }

    fn backtrack(&mut self, searcher: &mut dyn Searcher, notes: &Notes) -> Option<Decision> {
        (self.leaves, self.weight) = (self.leaves + 1, self.weight + self.weight_of_node());
        self.deepest = self.deepest.max(self.path.len());
        loop {
            let (decision, is_second) = self.path.pop()?;
            searcher.ascend();
            notes.retract();
            if !is_second {
                return Some(decision.complement());
            }
        }
    }

    fn weight_of_node(&self) -> f64 {
        0.5f64.powf(self.path.len() as f64).max(1e-200)
    }
}

#[test]
fn an_uneven_tree_is_not_taken_for_an_even_one_of_its_depth() {
    // Of a Fibonacci tree of 60 levels, deep side first, the lowest 15 are finished.
    let leaves = |levels| (1..levels).fold((1u64, 2), |(one, other), _| (other, one + other)).1;
    let path = vec![(Decision::new(0, true), false); 46];
    let search =
        DepthFirst { path, nodes: 2 * leaves(15), leaves: leaves(15), weight: 0.5f64.powi(45), deepest: 60 };
    let ratio = search.size() / (2 * leaves(60)) as f64;
    assert!((0.1..10.0).contains(&ratio), "{ratio}");
}
