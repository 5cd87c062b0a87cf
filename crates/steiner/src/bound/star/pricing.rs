//! The exact bound that the tolls give.
//!
//! Whatever the tolls, a tree costs at least what its stars cost with the toll of each terminal that they
//! enter, less all tolls. The root's toll is on leaving it, and is never positive. A star is at its cheapest
//! when it is left by every ray that then costs less than nothing, but for the one that it is entered by.

use super::{Star, Stars};
use crate::bound::prices::{CLOSED, Scale};
use crate::bound::relaxation::larger;
use crate::bound::subgraph::{Status, Subgraph};
use crate::graph::Vertex;
use crate::tuning::STAR_NEAR_PENALTIES;
use proof::format::{Dual, Offers, Table};
use search::{Cost, Decision};

/// The bits of the largest toll.
const TOLL_BITS: u32 = 28;

impl Stars {
    /// Bounds the node, and notes which stars are nearly worth using.
    pub(super) fn price(&mut self) {
        self.round_tolls();
        let unit = self.state.penalty * self.scale.factor();
        let (margin, inverse_unit) = ((STAR_NEAR_PENALTIES * unit) as i64, 1.0 / unit);
        self.bound = -self.whole_tolls.iter().sum::<i64>();
        for &star in &self.live {
            let (value, entering) = self.least_cost(&self.stars[star as usize]);
            let is_in = self.statuses[star as usize] == Status::In;
            self.values[star as usize] = value;
            self.bound += if is_in { value } else { value.min(0) };
            let centre = &mut self.state.centres[star as usize];
            centre.is_near = value < margin;
            // The sweeps do not keep an unused star's toll up to date.
            centre.toll = if centre.share == 0.0 { -entering as f32 * inverse_unit } else { centre.toll };
        }
        self.work += (self.rays.len() * self.live.len() / self.stars.len() + 4 * self.live.len()) as u64;
    }

    fn round_tolls(&mut self) {
        let highest = self.state.tolls.iter().fold(0.0, |highest, toll| larger(toll.abs(), highest));
        let fitting = Scale::fitting((highest * self.state.penalty).max(1.0), TOLL_BITS);
        if self.scaled_costs.is_empty() || !self.scale.serves_for(fitting) {
            self.scale = fitting;
            self.scaled_costs.clear();
            self.scaled_costs.extend(self.edges.iter().map(|&(_, cost)| fitting.apply(cost)));
        }
        let (unit, limit) = (self.state.penalty * self.scale.factor(), 1 << TOLL_BITS);
        for (whole, toll) in self.whole_tolls.iter_mut().zip(&self.state.tolls) {
            *whole = ((toll * unit) as i64).clamp(-limit, limit);
        }
        self.whole_tolls[self.root as usize] = self.whole_tolls[self.root as usize].min(0);
    }

    /// What the star costs at best, and the part of that which is for entering it.
    #[inline(always)]
    fn least_cost(&self, star: &Star) -> (i64, i64) {
        let (mut leaving, mut entering) = (0, CLOSED);
        for (ray, &cost) in self.rays[star.rays.clone()].iter().zip(&self.scaled_costs[star.rays.clone()]) {
            let toll = self.whole_tolls[ray.terminal as usize];
            if ray.terminal == self.root {
                entering = entering.min(cost + toll);
            } else {
                let gain = (cost + toll).min(0);
                leaving += gain;
                entering = entering.min(cost - gain);
            }
        }
        (leaving + entering, entering)
    }

    pub(super) fn fix_centres(&self, node: &mut Subgraph, closing: Cost) -> bool {
        let gap = self.scale.threshold(closing) - self.bound;
        for &star in &self.live {
            let value = self.values[star as usize];
            if let Some(centre) = self.stars[star as usize].centre.filter(|_| value.abs() >= gap) {
                node.decide(Decision::new(centre, value < 0));
            }
        }
        gap > 0
    }

    /// The same bound as prices that the terminals offer for a parent, which the checker adds up twenty times faster
    /// than a dual. `None` if an edge between terminals is worth using, since both its ends might then earn.
    pub(super) fn as_offers(&self, node: &Subgraph) -> Option<Offers> {
        let mut edges =
            self.stars.iter().zip(&self.values).rev().take_while(|(star, _)| star.centre.is_none());
        if edges.any(|(_, &value)| value < 0) {
            return None;
        }
        let mut prices = vec![0; node.statuses().len()];
        for (&terminal, &toll) in self.terminals.iter().zip(&self.whole_tolls) {
            prices[terminal as usize] = toll.min(0).unsigned_abs();
        }
        let bonus = std::mem::take(&mut prices[node.root as usize]);
        Some(Offers {
            root: node.root,
            scale: 1 << self.scale.up(),
            unit: 1 << self.scale.down(),
            bonus,
            prices,
        })
    }

    /// The same for any graph: what a ray gains is the price of its needing another to feed it.
    pub(super) fn as_dual(&self, node: &Subgraph) -> Dual {
        let (root, unit) = (node.root, 1u64 << self.scale.down());
        let mut feeds = Vec::new();
        for star in self.live.iter().map(|&star| &self.stars[star as usize]) {
            let end = |ray: usize| self.terminals[self.rays[ray].terminal as usize];
            let price = |gain: i64| gain.min(0).unsigned_abs() * unit;
            if let Some(centre) = star.centre {
                let toll = |ray: usize| self.whole_tolls[self.rays[ray].terminal as usize];
                let gain = |ray: usize| self.scaled_costs[ray] + toll(ray);
                let rays = star.rays.clone().filter(|&ray| end(ray) != root);
                feeds.extend(rays.map(|ray| ([centre, end(ray)], price(gain(ray)))));
            } else {
                let (a, b) = (end(star.rays.start), end(star.rays.start + 1));
                feeds.push((if a == root { [b, a] } else { [a, b] }, price(self.least_cost(star).0)));
            }
        }
        feeds.retain(|&(_, price)| price > 0);
        // Leaving the root is climbing to a plateau that holds all other vertices.
        let vertices: Vec<Vertex> =
            (0..node.statuses().len() as Vertex).filter(|&vertex| vertex != root).collect();
        let potentials = vec![self.whole_tolls[self.root as usize].unsigned_abs() as u32; vertices.len()];
        let sinks = self.terminals.iter().copied().filter(|&terminal| terminal != root).take(1).collect();
        Dual {
            root,
            scale: 1 << self.scale.up(),
            tolls: node.vertices(Status::In).map(|vertex| (vertex, i64::MAX)).collect(),
            table: Table { sinks, vertices, unit, potentials },
            feeds,
            ..Dual::default()
        }
    }
}
