//! The augmented Lagrangian method for the star relaxation.

use super::working_set::{Centre, WorkingSet};
use crate::bound::relaxation::{BARRED, larger, shuffle};
use crate::bound::subgraph::{Status, Subgraph};

/// Penalties, against that on a terminal's being entered once. A hub's rays all move at once, so the one on
/// its being entered as much as it is used must be soft.
const HUB_STIFFNESS: f32 = 0.3;
const BRIDGE_STIFFNESS: f32 = 0.5;

#[inline(always)]
pub fn stiffness(centre: &Centre) -> f32 {
    if centre.is_terminal { 1.0 } else { HUB_STIFFNESS }
}

impl WorkingSet {
    /// Returns an estimate of the relaxation's value.
    pub fn iterate(&mut self, node: &Subgraph, sweeps: usize, seed: u64) -> f64 {
        shuffle(&mut self.busy, seed);
        let mut correction = 0.0;
        for _ in 0..sweeps {
            self.settle_bridges();
            for index in 0..self.busy.len() {
                let centre = self.busy[index];
                self.settle_star(centre as usize, node.status(centre) == Status::In);
            }
            correction = self.step_feeds() + self.step_tolls();
        }
        let rays = self.all_rays().map(|ray| (ray.cost, ray.capacity));
        let all = rays.chain(self.bridges.iter().map(|bridge| (bridge.cost, bridge.capacity)));
        let spent: f64 = all.map(|(cost, [one, other])| f64::from(cost * (one + other))).sum();
        spent + f64::from(correction * self.penalty)
    }

    fn settle_bridges(&mut self) {
        let (hub, soft) = (HUB_STIFFNESS, BRIDGE_STIFFNESS);
        let (inverse_penalty, reach) = (1.0 / self.penalty, 1.3 / (hub + 2.0 * soft));
        for bridge in &mut self.bridges {
            let ends = bridge.ends.map(|end| end as usize);
            let slack = [0, 1].map(|end| bridge.feeds[end] - soft * self.centres[ends[end]].share);
            let mut used = bridge.capacity[0] + bridge.capacity[1];
            for arc in 0..2 {
                let feeds = larger(slack[0] + soft * used, 0.0) + larger(slack[1] + soft * used, 0.0);
                let head = &mut self.centres[ends[arc]];
                let step = larger(
                    -reach * (bridge.cost * inverse_penalty + head.pressure + feeds),
                    -bridge.capacity[arc],
                );
                bridge.capacity[arc] += step;
                head.pressure += hub * step;
                used += step;
            }
            for end in 0..2 {
                let (feed, pull) = (slack[end] + soft * used, &mut self.pulls[ends[end]]);
                *pull = (pull.0 + larger(feed, 0.0), pull.1 + soft * f32::from(feed > 0.0));
            }
        }
    }

    /// Moves a star's share by one Newton step, and gives its rays the capacities that they wish for within it.
    #[inline(always)]
    fn settle_star(&mut self, vertex: usize, is_in: bool) {
        let (start, count) = self.spans[vertex];
        let rays = &mut self.slots[start as usize..(start + count) as usize];
        let (centre, inverse_penalty) = (self.centres[vertex], 1.0 / self.penalty);
        let (mut pull, mut resistance) = std::mem::take(&mut self.pulls[vertex]);
        for (ray, wish) in rays.iter().zip(&mut self.wishes) {
            let (cost, far) = (ray.cost * inverse_penalty, self.centres[ray.terminal as usize].pressure);
            let inward = ray.capacity[0] - cost - centre.pressure;
            *wish = if ray.terminal == self.root {
                [inward - far.min(0.0), -BARRED]
            } else {
                [inward, ray.capacity[1] - cost - far]
            };
            let (shared, single) = overshoots(*wish, centre.share);
            pull += larger(larger(shared, single), 0.0);
            resistance +=
                0.5 * (f32::from(larger(shared, single) > 0.0) + f32::from(single > larger(shared, 0.0)));
        }
        let moved = centre.share + (pull + centre.pressure) / (resistance + HUB_STIFFNESS);
        let share = if is_in { 1.0 } else { -larger(-larger(moved, 0.0), -1.0) };
        let mut excess = centre.share - share;
        for (ray, &wish) in rays.iter_mut().zip(&self.wishes) {
            let (shared, single) = overshoots(wish, share);
            let cut = larger(larger(shared, single), 0.0);
            let new = [larger(wish[0] - cut, 0.0), larger(wish[1] - cut, 0.0)];
            let change = [new[0] - ray.capacity[0], new[1] - ray.capacity[1]];
            self.centres[ray.terminal as usize].pressure +=
                if ray.terminal == self.root { change[0] } else { change[1] };
            excess += change[0];
            ray.capacity = new;
        }
        self.centres[vertex].share = share;
        self.centres[vertex].pressure += stiffness(&centre) * excess;
    }

    /// Moves the bridges' multipliers, and returns what their constraints add to the Lagrangian.
    fn step_feeds(&mut self) -> f32 {
        let (step, mut correction) = (self.stride * BRIDGE_STIFFNESS, 0.0);
        for bridge in &mut self.bridges {
            let used = bridge.capacity[0] + bridge.capacity[1];
            let excess = bridge.ends.map(|end| used - self.centres[end as usize].share);
            bridge.feeds = [0, 1].map(|end| larger(bridge.feeds[end] + step * excess[end], 0.0));
            correction += bridge.feeds[0] * excess[0] + bridge.feeds[1] * excess[1];
        }
        correction
    }

    /// The same for the vertices.
    fn step_tolls(&mut self) -> f32 {
        let mut correction = 0.0;
        let mut step = |centre: &mut Centre, highest: f32| {
            let excess = centre.pressure - centre.toll;
            centre.toll = -larger(-centre.toll - self.stride * excess, -highest);
            centre.pressure = centre.toll + excess;
            centre.toll * excess
        };
        for &terminal in &self.terminals {
            // The root may be left more than once.
            correction +=
                step(&mut self.centres[terminal as usize], if terminal == self.root { 0.0 } else { BARRED });
        }
        for &vertex in &self.busy {
            let centre = &mut self.centres[vertex as usize];
            if !centre.is_terminal {
                correction += step(centre, BARRED) / HUB_STIFFNESS;
            }
        }
        correction
    }

    pub fn rescale(&mut self, penalty: f32) {
        let factor = std::mem::replace(&mut self.penalty, penalty) / penalty;
        if factor != 1.0 {
            for centre in &mut self.centres {
                centre.pressure += centre.toll * (factor - 1.0);
                centre.toll *= factor;
            }
            self.bridges.iter_mut().for_each(|bridge| bridge.feeds = bridge.feeds.map(|feed| feed * factor));
        }
    }
}

/// By how much both wishes must fall to fit in `share` together, if both stay positive and if only one does.
#[inline(always)]
fn overshoots(wish: [f32; 2], share: f32) -> (f32, f32) {
    (0.5 * (wish[0] + wish[1] - share), larger(wish[0], wish[1]) - share)
}
