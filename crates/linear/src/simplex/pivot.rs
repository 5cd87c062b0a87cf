//! One pivot. The steepest edge chooses the row (Forrest and Goldfarb 1992), and the ratio test flips the columns that
//! it passes (Fourer 1994), with Harris's tolerance.

use super::factors::TINY;
use super::scratch::{Candidate, Scratch};
use super::{DUAL_TOLERANCE, PRIMAL_TOLERANCE, Place, Simplex, Status};

/// A smaller entry is not pivoted on.
const LEAST_PIVOT: f64 = 1e-7;

#[derive(PartialEq)]
pub enum Outcome {
    Moved,
    Ended(Status),
    /// The updates have lost too much precision.
    Unsound,
}

impl Simplex {
    pub(super) fn pivot(&mut self, cutoff: f64) -> Outcome {
        if self.point.objective > cutoff {
            return Outcome::Ended(Status::CutOff);
        }
        let Some((at, excess)) = self.leaving() else { return Outcome::Ended(Status::Optimal) };
        let mut scratch = std::mem::take(&mut self.scratch);
        self.pivot_row(at, excess.signum(), &mut scratch);
        let leaving = self.point.places[at].variable as usize;
        scratch.candidates.clear();
        if excess > 0.0 && self.anchor(leaving) > 0.0 {
            scratch.candidates.push(Candidate {
                variable: leaving as u32,
                size: 1.0,
                ratio: self.anchor(leaving),
            });
        }
        let outcome = match self.ratio_test(excess.abs(), &mut scratch) {
            Ok(entering) if entering == leaving => self.release(at, &mut scratch),
            Ok(entering) => self.exchange(at, excess, entering, &mut scratch),
            Err(_) if self.factors.update_count() > 0 && excess.abs() < 1e-4 => Outcome::Unsound,
            Err((step, slope)) => {
                let step = step + 2.0 * (cutoff - self.point.objective + 1.0) / slope;
                let rows = scratch
                    .row
                    .iter()
                    .filter_map(|own| Some((own.0.checked_sub(self.costs.len() as u32)?, own.1)));
                let own = (leaving as u32).checked_sub(self.costs.len() as u32);
                self.ray = rows
                    .chain(own.map(|row| (row, excess.signum())))
                    .map(|own| (own.0, -step * own.1))
                    .collect();
                Outcome::Ended(Status::CutOff)
            }
        };
        self.pivots += 1;
        let entries = 6 * scratch.touched.len() + 20 * scratch.entries.len() + self.factors.sizes()[1];
        self.work += (7 * self.point.places.len() + entries) as u64;
        self.scratch = scratch;
        outcome
    }

    /// A place, and how far its value is above its limits, or below.
    fn leaving(&self) -> Option<(usize, f64)> {
        let (mut best, mut found) = (0.0, None);
        for (at, &Place { value, limits: [least, most], weight, .. }) in self.point.places.iter().enumerate()
        {
            let excess = if value - most > least - value { value - most } else { least - value };
            if excess > PRIMAL_TOLERANCE && excess * excess > best * f64::from(weight) {
                (best, found) =
                    (excess * excess / f64::from(weight), Some((at, excess.copysign(value - most))));
            }
        }
        found
    }

    fn pivot_row(&mut self, at: usize, sign: f64, scratch: &mut Scratch) {
        let Scratch { inverse, sums, touched, row, .. } = scratch;
        zeroed(inverse, self.point.places.len())[at] = 1.0;
        self.factors.solve_transposed(inverse);
        sums.resize(self.costs.len(), 0.0);
        row.clear();
        touched.clear();
        let mut weight = 0.0;
        for (&share, &own) in inverse.iter().zip(&self.factors.row_of_step).filter(|own| own.0.abs() > TINY) {
            weight += share * share;
            let variable = self.costs.len() + own as usize;
            if self.point.sides[variable] != 0 {
                row.push((variable as u32, -sign * share));
            }
            let terms = self.rows.get(own as usize);
            terms.iter().for_each(|&(column, factor)| sums[column as usize] += share * f64::from(factor));
            touched.extend(terms.iter().map(|term| term.0));
        }
        self.point.places[at].weight = weight as f32;
        // With no branch, since none could be predicted.
        let mut count = row.len();
        row.resize(count + touched.len().min(sums.len()) + 1, (0, 0.0));
        for &column in &*touched {
            let sum = std::mem::take(&mut sums[column as usize]);
            row[count] = (column, sign * sum);
            count += usize::from((sum.abs() > TINY) & (self.point.sides[column as usize] != 0));
        }
        row.truncate(count);
    }

    /// The variable that enters. If none stops the duals, the step that passes all, and their slope beyond it.
    fn ratio_test(&self, mut slope: f64, scratch: &mut Scratch) -> Result<usize, (f64, f64)> {
        let Scratch { row, candidates, flips, .. } = scratch;
        let range = |variable: u32| self.limits[variable as usize][1] - self.limits[variable as usize][0];
        flips.clear();
        for &(variable, entry) in &*row {
            let size = entry * f64::from(self.point.sides[variable as usize]);
            if size > LEAST_PIVOT && range(variable) > 0.0 {
                let ratio = (self.point.reduced[variable as usize] / entry).max(0.0);
                candidates.push(Candidate { variable, size, ratio });
            }
        }
        let mut step = 0.0;
        while !candidates.is_empty() {
            step = candidates
                .iter()
                .map(|own| own.ratio + DUAL_TOLERANCE / own.size)
                .fold(f64::INFINITY, f64::min);
            let reached = || candidates.iter().filter(|own| own.ratio <= step);
            slope -= reached().map(|own| own.size * range(own.variable)).sum::<f64>();
            if slope <= PRIMAL_TOLERANCE || reached().any(|own| own.variable as usize >= self.costs.len()) {
                let largest = reached().max_by(|a, b| a.size.total_cmp(&b.size));
                return largest.map(|own| own.variable as usize).ok_or((0.0, 1.0));
            }
            flips.extend(reached().map(|own| own.variable));
            candidates.retain(|own| own.ratio > step);
        }
        Err((step, slope))
    }

    fn exchange(&mut self, at: usize, excess: f64, entering: usize, scratch: &mut Scratch) -> Outcome {
        let Scratch { inverse, column, flipped, row, entries, flips, .. } = scratch;
        self.add_column(entering, 1.0, zeroed(column, inverse.len()));
        self.factors.solve(column);
        let (pivot, entry) =
            (column[at], row.iter().find(|own| own.0 as usize == entering).map_or(0.0, |own| own.1));
        if (pivot - excess.signum() * entry).abs() > 1e-6 * pivot.abs() && self.factors.update_count() > 0 {
            return Outcome::Unsound;
        }
        self.flip(flips, flipped);
        self.factors.solve(inverse);
        entries.clear();
        entries.extend((0..).zip(column.iter().copied()).filter(|own| own.1.abs() > TINY));

        let (old, standing) = (self.point.places[at], self.standing(entering));
        let distance = (old.value - old.limits[usize::from(excess > 0.0)]) / pivot;
        for &(other, factor) in &*entries {
            let (place, ratio) = (&mut self.point.places[other as usize], factor / pivot);
            place.value -= distance * factor;
            let change = ratio * (ratio * f64::from(old.weight) - 2.0 * inverse[other as usize]);
            place.weight = (place.weight + change as f32).max(1e-4);
        }
        let weight = (old.weight / (pivot * pivot) as f32).max(1e-4);
        self.point.places[at] = Place {
            value: standing + distance,
            limits: self.limits[entering],
            weight,
            variable: entering as u32,
        };

        let anchor = self.take_anchor(old.variable as usize);
        let reduced = &mut self.point.reduced;
        let step = (reduced[entering] / entry).max(0.0);
        self.point.objective += reduced[entering] * distance;
        row.iter().for_each(|&(variable, entry)| reduced[variable as usize] -= step * entry);
        (reduced[entering], reduced[old.variable as usize]) = (0.0, anchor - excess.signum() * step);
        let side = if excess > 0.0 && anchor == 0.0 { -1 } else { 1 };
        (self.point.sides[entering], self.point.sides[old.variable as usize]) = (0, side);
        self.factors.update(at, entries, pivot);
        Outcome::Moved
    }

    /// An anchored row's dual falls to 0, and the basis stays.
    fn release(&mut self, at: usize, scratch: &mut Scratch) -> Outcome {
        self.flip(&scratch.flips, &mut scratch.flipped);
        let variable = self.point.places[at].variable as usize;
        let (step, place) = (self.take_anchor(variable), &mut self.point.places[at]);
        place.limits = self.limits[variable];
        self.point.objective += step * (place.value - place.limits[0]);
        scratch.row.iter().for_each(|&(other, entry)| self.point.reduced[other as usize] -= step * entry);
        Outcome::Moved
    }

    fn take_anchor(&mut self, variable: usize) -> f64 {
        variable.checked_sub(self.costs.len()).map_or(0.0, |row| std::mem::take(&mut self.point.anchors[row]))
    }

    /// Sends each to its other limit.
    fn flip(&mut self, variables: &[u32], change: &mut Vec<f64>) {
        if variables.is_empty() {
            return;
        }
        zeroed(change, self.point.places.len());
        for variable in variables.iter().map(|&own| own as usize) {
            let ([least, most], side) = (self.limits[variable], self.point.sides[variable]);
            let distance = (most - least) * f64::from(side);
            self.add_column(variable, distance, change);
            self.point.objective += self.point.reduced[variable] * distance;
            self.point.sides[variable] = -side;
        }
        self.factors.solve(change);
        self.point.places.iter_mut().zip(change).for_each(|(place, change)| place.value -= *change);
    }

    fn add_column(&self, variable: usize, times: f64, vector: &mut [f64]) {
        for (row, factor) in self.entries(variable) {
            vector[self.factors.step_of_row[row as usize] as usize] += times * factor;
        }
    }
}

fn zeroed(vector: &mut Vec<f64>, length: usize) -> &mut [f64] {
    vector.clear();
    vector.resize(length, 0.0);
    vector
}
