//! A search of one subtree that is shared with nobody. It can pause anywhere.

use super::Searcher;
use crate::evidence::Notes;
use search::{Context, Decision, Expansion};

#[derive(Default)]
pub(crate) struct DepthFirst {
    /// Each decision on the way to the current node, and whether its complement is finished.
    path: Vec<(Decision, bool)>,
    pub nodes: u64,
    pub leaves: u64,
    /// The finished share, if every split were even.
    weight: f64,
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

    /// An estimate of all the nodes (Kilby, Slaney, Thiébaux and Walsh 2006). The current one counts as two leaves.
    pub fn size(&self) -> f64 {
        let even = 2.0 * (self.leaves + 2) as f64 / (self.weight + self.weight_of_node());
        if crate::knob(16) {
            return even.min(self.size_by_levels().max(32.0 * self.nodes as f64));
        }
        if crate::knob(32) {
            return even.min((even * self.size_by_levels()).sqrt());
        }
        if crate::knob(1) { even.min(self.size_by_levels()) } else { even }
    }

    /// The same if splits are uneven: each level above what is finished multiplies the leaves as those below it did.
    pub fn size_by_levels(&self) -> f64 {
        let above = -(self.weight + self.weight_of_node()).log2();
        let below = (self.deepest as f64 - above).max(1.0);
        2.0 * ((self.leaves + 2) as f64).powf(1.0 + above / below)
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
