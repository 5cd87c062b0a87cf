//! Keeps only a few forests in each of some regions that share no edge.
//!
//! An optimal tree is given one in the first region and is still optimal, then one in the second, and so on.

use super::Lemma;
use super::piece::Piece;
use crate::argument::OpenSide;
use crate::format::Side;
use crate::rejection::ensure;
use crate::{Checked, MAX_COST};

impl Piece {
    pub(super) fn keep_forests(&mut self, sides: &[Side]) -> Checked<Lemma> {
        // With a free edge, what is optimal need not be a tree.
        ensure!(self.graph.edges().all(|(_, cost)| cost > 0), "an edge costs nothing");
        let open = OpenSide::read_all(&self.graph, &|ends| self.bottleneck(ends), sides)?;
        for side in sides {
            let mut uses = vec![0; side.region.edges.len()];
            side.kept.iter().flatten().for_each(|&index| uses[index as usize] += 1);
            for (&edge, uses) in side.region.edges.iter().zip(uses) {
                if uses == 0 {
                    self.graph.remove(edge)?;
                } else if uses == side.kept.len() {
                    self.summary.fixed += self.graph.remove(edge)?;
                    ensure!(self.summary.fixed <= MAX_COST, "the fixed edges cost too much");
                    self.graph.offer(edge, 0)?;
                    edge.into_iter().for_each(|end| self.graph.set_terminal(end, true));
                }
            }
        }
        self.survey = None;
        Ok(Lemma(super::Claim::Sides(open)))
    }
}
