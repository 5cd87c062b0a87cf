//! The augmented Lagrangian method, a star at a time.

use super::Stars;
use crate::bound::relaxation::{BARRED, larger, shuffle};
use crate::bound::subgraph::Status;
use crate::tuning::STAR_CENTRE_STIFFNESS;

impl Stars {
    /// Returns an estimate of the relaxation's value.
    pub(super) fn iterate(&mut self, sweeps: usize) -> f64 {
        let mut correction = 0.0;
        shuffle(&mut self.busy, self.work);
        for _ in 0..sweeps {
            for index in 0..self.busy.len() {
                self.settle_star(self.busy[index] as usize);
            }
            correction = self.step_duals();
        }
        let (mut spent, mut rays) = (0.0, 0);
        for &star in &self.busy {
            let range = self.stars[star as usize].rays.clone();
            rays += range.len();
            let pairs = self.rays[range.clone()].iter().zip(&self.state.capacities[range]);
            spent +=
                f64::from(pairs.map(|(ray, capacity)| ray.cost * (capacity[0] + capacity[1])).sum::<f32>());
        }
        self.work += (sweeps * (3 * rays + 6 * self.busy.len() + self.terminals.len())) as u64;
        spent + f64::from(correction * self.state.penalty)
    }

    /// Moves a star's share by one Newton step, and gives its rays the capacities that they wish for within it.
    #[inline(always)]
    fn settle_star(&mut self, star: usize) {
        let range = self.stars[star].rays.clone();
        let (rays, capacities) = (&self.rays[range.clone()], &mut self.state.capacities[range]);
        let centre = &mut self.state.centres[star];
        let inverse_penalty = 1.0 / self.state.penalty;
        let toll = centre.toll + STAR_CENTRE_STIFFNESS * (centre.entering - centre.share);
        let (mut pull, mut stiffness) = (toll, STAR_CENTRE_STIFFNESS);
        for ((ray, capacity), wish) in rays.iter().zip(&*capacities).zip(&mut self.wishes) {
            let (cost, pressure) = (ray.cost * inverse_penalty, self.pressures[ray.terminal as usize]);
            *wish = if ray.terminal == self.root {
                [capacity[0] - cost - toll - pressure.min(0.0), -BARRED]
            } else {
                [capacity[0] - cost - toll, capacity[1] - cost - pressure]
            };
            let (shared, single) = overshoots(*wish, centre.share);
            pull += larger(larger(shared, single), 0.0);
            stiffness +=
                0.5 * (f32::from(larger(shared, single) > 0.0) + f32::from(single > larger(shared, 0.0)));
        }
        let is_in = self.statuses[star] == Status::In;
        centre.share = if is_in { 1.0 } else { -larger(-larger(centre.share + pull / stiffness, 0.0), -1.0) };
        let mut entering = 0.0;
        for ((ray, capacity), &wish) in rays.iter().zip(capacities).zip(&self.wishes) {
            let (shared, single) = overshoots(wish, centre.share);
            let cut = larger(larger(shared, single), 0.0);
            let new = [larger(wish[0] - cut, 0.0), larger(wish[1] - cut, 0.0)];
            let change = if ray.terminal == self.root { new[0] - capacity[0] } else { new[1] - capacity[1] };
            self.pressures[ray.terminal as usize] += change;
            entering += new[0];
            *capacity = new;
        }
        centre.entering = entering;
    }

    /// Moves the multipliers, and returns what the violated constraints add to the Lagrangian.
    fn step_duals(&mut self) -> f32 {
        let (stride, mut correction) = (self.state.stride, 0.0);
        for &star in &self.busy {
            let centre = &mut self.state.centres[star as usize];
            let excess = centre.entering - centre.share;
            centre.toll += stride * STAR_CENTRE_STIFFNESS * excess;
            correction += centre.toll * excess;
        }
        for (terminal, (toll, pressure)) in (0..).zip(self.state.tolls.iter_mut().zip(&mut self.pressures)) {
            let excess = *pressure - *toll;
            // The root may be left more than once.
            let target = if terminal == self.root { pressure.min(0.0) } else { *pressure };
            *toll += stride * (target - *toll);
            *pressure = *toll + excess;
            correction += *toll * excess;
        }
        correction
    }

    pub(super) fn rescale(&mut self, penalty: f32) {
        let factor = std::mem::replace(&mut self.state.penalty, penalty) / penalty;
        if factor != 1.0 {
            self.state.centres.iter_mut().for_each(|centre| centre.toll *= factor);
            for (toll, pressure) in self.state.tolls.iter_mut().zip(&mut self.pressures) {
                *pressure += *toll * (factor - 1.0);
                *toll *= factor;
            }
        }
    }

    /// Empties the stars that are `Out`, and works out the pressures.
    pub(super) fn recount(&mut self) {
        self.pressures.iter_mut().zip(&self.state.tolls).for_each(|(pressure, toll)| *pressure = toll - 1.0);
        for ((star, centre), &status) in self.stars.iter().zip(&mut self.state.centres).zip(&self.statuses) {
            if centre.share == 0.0 {
                continue;
            } else if status == Status::Out {
                (centre.share, centre.entering) = (0.0, 0.0);
                self.state.capacities[star.rays.clone()].fill([0.0; 2]);
            }
            for (ray, capacity) in
                self.rays[star.rays.clone()].iter().zip(&self.state.capacities[star.rays.clone()])
            {
                self.pressures[ray.terminal as usize] += capacity[usize::from(ray.terminal != self.root)];
            }
        }
    }
}

/// By how much both wishes must fall to fit in `share` together, if both stay positive and if only one does.
#[inline(always)]
fn overshoots(wish: [f32; 2], share: f32) -> (f32, f32) {
    (0.5 * (wish[0] + wish[1] - share), larger(wish[0], wish[1]) - share)
}
