//! Breaks ties by noise in the costs, so that tests need only be strict.
//!
//! A test that accepts a tie must make sure that the equal tree outlives every other reduction, which is hard
//! for extended tests and for tests that run side by side. With noise there are next to no ties, and fresh
//! noise in each pass gives every edge a new chance to lose.

use super::{Network, Wire};
use crate::graph::{TOO_DEAR, Vertex};
use proof::format::{Noise, Step};
use rand::Rng;
use search::Cost;

impl Network {
    /// Runs `reduce`, which may not contract, on costs with a little noise below their last digit. Whatever is
    /// optimal then was optimal before. If the costs leave no room for noise, it runs on them as they are.
    pub fn with_ties_broken(&mut self, random: &mut impl Rng, reduce: impl FnOnce(&mut Self)) {
        let total = self.edges().fold(1, |total: Cost, (_, wire)| total.saturating_add(wire.cost));
        let shift = (TOO_DEAR / 4 / total).checked_ilog2().unwrap_or(0);
        let most = (1 << shift) / (2 * self.edge_count as Cost + 1);
        let is_favoured = self.nodes.iter().map(|node| node.in_tree).collect();
        let noise = Noise { seed: random.random(), most, is_favoured };
        self.reprice(|wire| (wire.cost << shift) + draw(&noise, wire.ends));
        self.trail.take(|| Step::Perturb { shift, noise });
        reduce(self);
        self.reprice(|wire| wire.cost >> shift);
        self.trail.take(|| Step::Perturb { shift: 0, noise: Noise::default() });
    }

    fn reprice(&mut self, price: impl Fn(&Wire) -> Cost) {
        for wire in self.wires.iter_mut().flatten() {
            wire.cost = price(wire);
            for (end, slot) in wire.ends.into_iter().zip(wire.slots) {
                self.nodes[end as usize].links[slot as usize].cost = wire.cost;
            }
        }
    }
}

/// An edge's noise, as `crates/proof/spec/certificate.md` defines it. The checker draws it for itself.
fn draw(noise: &Noise, mut ends: [Vertex; 2]) -> Cost {
    let stir = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    ends.sort_unstable();
    let name = ends.iter().fold(0, |name, &end| name << 32 | u64::from(end));
    let bits = stir(stir(name ^ noise.seed));
    let favour = 8 * u64::from(ends.iter().all(|&end| noise.is_favoured[end as usize]));
    let choices = 1 + u128::from(noise.most >> (favour + (bits >> 32) % 9));
    ((choices * u128::from(stir(bits))) >> 64) as Cost
}
