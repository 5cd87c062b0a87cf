//! Iterative refinement of duals (Gleixner, Steffy and Wolter 2016). Floats miss the last units of a plan of 10^15 or more.
//!
//! The reduced costs at the duals are worked out exactly, and are the costs of a second LP. Its duals are small, and so exact enough.

use super::program::Program;
use super::sheet::Lp;
use crate::Stop;
use linear::Simplex;

/// A dual that is less than so many times the bound's loss is found afresh, and no cost of the second LP is above the second.
const REACH: [f64; 2] = [1e3, 1e5];

impl Lp {
    /// For optimal duals that show about so much less than they should. It holds until they are next evaluated.
    pub fn refine(&mut self, program: &Program, loss: f64, stop: Stop) {
        let [least, most] = REACH.map(|times| times * loss);
        let mut reduced = Vec::from_iter(program.model.columns().iter().map(|own| i128::from(own.cost)));
        for row in &mut self.rows {
            row.dual = if row.dual > least { row.dual.round() } else { 0.0 };
            for &(column, factor) in row.passed.terms() {
                reduced[column as usize] -= row.dual as i128 * i128::from(factor);
            }
        }
        let column =
            |(&cost, limits): (&i128, &[u8; 2])| ((cost as f64).clamp(-most, most), limits.map(f64::from));
        let mut simplex = Simplex::new(reduced.iter().zip(&self.limits).map(column));
        self.rows.iter().for_each(|row| simplex.add_row(row.passed.terms(), row.passed.least()));
        // A large dual may also fall, so its row is an equation.
        for row in self.rows.iter().filter(|row| row.dual > 0.0) {
            let terms = Vec::from_iter(row.passed.terms().iter().map(|&(column, factor)| (column, -factor)));
            simplex.add_row(&terms, -row.passed.least());
        }
        for is_exact in [false, true] {
            simplex.set_exact(is_exact);
            simplex.solve(f64::MAX, u64::MAX, stop);
        }
        let mut rises = simplex.duals();
        let mut falls = rises.split_off(self.rows.len()).into_iter();
        for (row, rise) in self.rows.iter_mut().zip(rises) {
            let fall = if row.dual > 0.0 { falls.next().unwrap_or(0.0) } else { 0.0 };
            row.correction = rise - fall;
        }
        self.work += simplex.work;
    }
}
