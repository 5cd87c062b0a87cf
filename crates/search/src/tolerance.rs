//! A search that may stop within a gap prunes below the solution that it holds.
//!
//! Its finished codes then say only that nothing in them costs less than that cutoff. They travel with it, like any
//! others (rule 2), so no ledger with a higher cutoff takes them.

use crate::{Cost, Plan};

const MILLION: i128 = 1_000_000;

/// How far below its best solution one part may prune. The default is not at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tolerance {
    gap_ppm: u32,
    /// The part's share of what the gap is measured against, beyond the parts' own costs.
    base: i128,
}

impl Tolerance {
    /// For each part. If all are searched to their cutoffs, the bounds are within so many millionths of the best
    /// cost less the `offset`. A certificate needs exact fragments, so its plan has no tolerance.
    pub fn of_parts(plan: &dyn Plan, gap_ppm: u32, offset: Cost) -> Vec<Self> {
        let base = i128::from(plan.fixed_cost()) - i128::from(offset);
        // A gain goes to the parts that have the most to close. A loss must leave no part with less than nothing.
        let weights = plan.parts().iter().map(|part| match base >= 0 {
            true => part.first_solution().cost.saturating_sub(part.first_bound()),
            false => part.first_bound(),
        });
        let weights: Vec<i128> = weights.map(i128::from).collect();
        let all: i128 = weights.iter().sum();
        let gap_ppm = if plan.is_certifying() || all < -base { 0 } else { gap_ppm };
        let share = |weight: i128| base.checked_mul(weight).map(|product| product.div_euclid(all.max(1)));
        let shares: Option<Vec<_>> =
            weights.iter().map(|&weight| Some(Self { gap_ppm, base: share(weight)? })).collect();
        shares.unwrap_or_else(|| vec![Self::default(); weights.len()])
    }

    fn is_none(self) -> bool {
        self.gap_ppm == 0
    }

    /// It never rises as `best` falls, so what was finished stays finished.
    pub fn cutoff(self, best: Cost) -> Cost {
        if self.is_none() {
            return best;
        }
        let slack = (i128::from(best) + self.base).max(0) * i128::from(self.gap_ppm).min(MILLION) / MILLION;
        Cost::try_from(i128::from(best) - slack).unwrap_or(0).max(best.min(1))
    }
}
