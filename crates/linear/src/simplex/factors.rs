//! The inverse of a basis: its LU factors, and a product of elementary matrices for the pivots since.
//! Rows and places in the basis are both numbered by the steps of the elimination, so each solve is a plain sweep.

use super::elimination::Steps;
use crate::Lists;

/// Less is dropped.
pub const TINY: f64 = 1e-12;

#[derive(Default)]
pub struct Factors {
    pub row_of_step: Vec<u32>,
    pub step_of_row: Vec<u32>,
    reciprocals: Vec<f64>,
    /// Each by columns, and by rows.
    lower: [Lists<f64>; 2],
    upper: [Lists<f64>; 2],
    /// No earlier step has anything in `lower`.
    first_lower: usize,
    /// Each pivot's column without its own place, and that place with its factor.
    updates: Lists<f64>,
    pivots: Vec<(u32, f64)>,
}

impl Factors {
    /// There is a step for each row and each column.
    pub fn new(Steps { pivots, diagonal, mut lower, mut upper }: Steps) -> Self {
        let size = pivots.len();
        let (mut step_of_row, mut step_of_column) = (vec![0; size], vec![0; size]);
        for (step, &[row, column]) in (0..).zip(&pivots) {
            (step_of_row[row as usize], step_of_column[column as usize]) = (step, step);
        }
        lower.entries.iter_mut().for_each(|entry| entry.0 = step_of_row[entry.0 as usize]);
        upper.entries.iter_mut().for_each(|entry| entry.0 = step_of_column[entry.0 as usize]);
        let (lower_rows, upper_columns) = (lower.transposed(size), upper.transposed(size));
        Self {
            row_of_step: pivots.iter().map(|pivot| pivot[0]).collect(),
            step_of_row,
            reciprocals: diagonal.iter().map(|own| own.recip()).collect(),
            first_lower: (0..size).find(|&step| !lower.get(step).is_empty()).unwrap_or(size),
            lower: [lower, lower_rows],
            upper: [upper_columns, upper],
            ..Self::default()
        }
    }

    pub fn update_count(&self) -> usize {
        self.pivots.len()
    }

    /// Of the factors, and of the updates.
    pub fn sizes(&self) -> [usize; 2] {
        [
            self.reciprocals.len() + self.lower[0].entry_count() + self.upper[0].entry_count(),
            self.updates.entry_count(),
        ]
    }

    /// A column, which has been solved for, takes this place in the basis.
    pub fn update(&mut self, place: usize, column: &[(u32, f64)], pivot: f64) {
        self.updates.push(column.iter().copied().filter(|entry| entry.0 as usize != place));
        self.pivots.push((place as u32, pivot.recip()));
    }

    pub fn undo_to(&mut self, update_count: usize) {
        self.updates.truncate(update_count);
        self.pivots.truncate(update_count);
    }

    /// Multiplies a column by the inverse.
    pub fn solve(&self, vector: &mut [f64]) {
        for step in self.first_lower..vector.len() {
            spread(vector, step, || (1.0, self.lower[0].get(step)));
        }
        for step in (0..vector.len()).rev() {
            spread(vector, step, || (self.reciprocals[step], self.upper[0].get(step)));
        }
        for (update, &(place, reciprocal)) in self.pivots.iter().enumerate() {
            spread(vector, place as usize, || (reciprocal, self.updates.get(update)));
        }
    }

    /// Multiplies a row by the inverse.
    pub fn solve_transposed(&self, vector: &mut [f64]) {
        for (update, &(place, reciprocal)) in self.pivots.iter().enumerate().rev() {
            let (pairs, rest) = self.updates.get(update).as_chunks::<2>();
            let product = |entry: &(u32, f64)| entry.1 * vector[entry.0 as usize];
            // Two sums do not wait for each other.
            let sums =
                pairs.iter().fold([0.0; 2], |sums, [a, b]| [sums[0] + product(a), sums[1] + product(b)]);
            let sum = sums[0] + sums[1] + rest.iter().map(product).sum::<f64>();
            vector[place as usize] = (vector[place as usize] - sum) * reciprocal;
        }
        for step in 0..vector.len() {
            spread(vector, step, || (self.reciprocals[step], self.upper[1].get(step)));
        }
        for step in (self.first_lower..vector.len()).rev() {
            spread(vector, step, || (1.0, self.lower[1].get(step)));
        }
    }
}

/// Scales one value, and takes its multiples from others.
#[inline(always)]
fn spread<'a>(vector: &mut [f64], place: usize, line: impl FnOnce() -> (f64, &'a [(u32, f64)])) {
    if vector[place].abs() > TINY {
        let (scale, entries) = line();
        let value = vector[place] * scale;
        vector[place] = value;
        entries.iter().for_each(|&(other, factor)| vector[other as usize] -= factor * value);
    }
}
