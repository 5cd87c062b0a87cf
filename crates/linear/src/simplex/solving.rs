//! Runs of pivots: to the optimum, or a few on trial.

use super::pivot::Outcome;
use super::{Simplex, Status};
use crate::Stop;

/// Pivots between two factorisations, at least and at most.
const UPDATES: [usize; 2] = [30, 200];

impl Simplex {
    pub fn solve(&mut self, cutoff: f64, most_work: u64, stop: Stop) -> Status {
        // So many pivots can only be a cycle.
        let (last, until) =
            (self.pivots + 50 * self.limits.len() as u64, self.work.saturating_add(most_work));
        self.ray.clear();
        loop {
            let ([size, updates], count) = (self.factors.sizes(), self.factors.update_count());
            if count >= UPDATES[1] || count >= UPDATES[0] && count * updates > 400 * size {
                self.unfactor();
            }
            if !self.is_current {
                self.refresh();
            }
            if self.pivots > last || self.work > until || self.pivots.is_multiple_of(16) && stop() {
                return Status::Unfinished;
            }
            match self.pivot(cutoff / self.scale) {
                Outcome::Moved => {}
                Outcome::Ended(status) => return status,
                Outcome::Unsound => self.unfactor(),
            }
        }
    }

    /// After a solve: the objective that a few pivots reach with the column at that value. Nothing is changed.
    pub fn trial(&mut self, column: usize, value: f64, cutoff: f64, most_pivots: u64) -> f64 {
        let Some(at) = self.point.places.iter().position(|place| place.variable as usize == column) else {
            return self.objective()
                + self.scale * self.point.reduced[column] * (value - self.standing(column));
        };
        let (saved, limits, updates) = (self.point.clone(), self.limits[column], self.factors.update_count());
        (self.limits[column], self.point.places[at].limits) = ([value; 2], [value; 2]);
        let mut outcomes = (0..most_pivots).map(|_| self.pivot(cutoff / self.scale));
        let is_cut_off = outcomes.find(|own| *own != Outcome::Moved) == Some(Outcome::Ended(Status::CutOff));
        let objective = if is_cut_off { cutoff } else { self.objective().min(cutoff) };
        (self.point, self.limits[column]) = (saved, limits);
        self.factors.undo_to(updates);
        self.ray.clear();
        self.work += self.limits.len() as u64;
        objective
    }

    /// Before many trials, each of which would pay for the pivots since the last factorisation.
    pub fn prepare_trials(&mut self) {
        if self.factors.update_count() > UPDATES[0] / 2 {
            self.unfactor();
        }
        if !self.is_current {
            self.refresh();
        }
    }
}
