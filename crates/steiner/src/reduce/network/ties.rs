//! Breaks ties by noise in the costs, so that tests need only be strict.
//!
//! A test that accepts a tie must make sure that the equal tree outlives every other reduction, which is hard
//! for extended tests and for tests that run side by side. With noise there are next to no ties, and fresh
//! noise in each pass gives every edge a new chance to lose.

use super::{Network, Wire};
use crate::graph::TOO_DEAR;
use rand::Rng;
use search::Cost;

const NOISE_OCTAVES: u32 = 8;

impl Network {
    /// Runs `reduce`, which may not contract, on costs with a little noise below their last digit. Whatever is
    /// optimal then was optimal before. If the costs leave no room for noise, it runs on them as they are.
    pub fn with_ties_broken(&mut self, random: &mut impl Rng, reduce: impl FnOnce(&mut Self)) {
        let total = self.edges().fold(1, |total: Cost, (_, wire)| total.saturating_add(wire.cost));
        let shift = (TOO_DEAR / 4 / total).checked_ilog2().unwrap_or(0);
        // Few edges get much noise, and so lose nearly every tie that they are in.
        let most = (1 << shift) / (2 * self.edge_count as Cost + 1);
        let in_tree: Vec<_> = self.nodes.iter().map(|node| node.in_tree).collect();
        self.reprice(shift, |wire| {
            let noise = most >> random.random_range(0..=NOISE_OCTAVES);
            let is_favoured = wire.ends.iter().all(|&end| in_tree[end as usize]);
            (wire.cost << shift)
                + random.random_range(0..=if is_favoured { noise >> NOISE_OCTAVES } else { noise })
        });
        reduce(self);
        self.reprice(0, |wire| wire.cost >> shift);
    }

    fn reprice(&mut self, shift: u32, mut price: impl FnMut(&Wire) -> Cost) {
        for wire in self.wires.iter_mut().flatten() {
            wire.cost = price(wire);
            for (end, slot) in wire.ends.into_iter().zip(wire.slots) {
                self.nodes[end as usize].links[slot as usize].cost = wire.cost;
            }
        }
        self.trail.perturb(shift, self.wires.iter().flatten().map(|wire| (wire.ends, wire.cost)));
    }
}
