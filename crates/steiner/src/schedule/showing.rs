//! When a race's bound goes to the checker. Until then no user sees it (rule 13).
//!
//! A check must have been earned by many times as much work. The more of the gap it would close, the less it waits.

use crate::bound::dual_ascent::noted_dual_ascent;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::method::{Gap, Witness};
use crate::tuning::{ASCENT_WORK_PER_EDGE, CHECK_WORK_PER_EDGE, UNPAID_RATIO, WORK_PER_LOOKUP};
use search::Cost;

#[derive(Clone, Copy, Default)]
pub(super) struct Showing {
    /// The race's work since the last check.
    earned: u64,
    /// The last bound that was claimed. The checker may have found a little less, which is no reason to ask again.
    claimed: Cost,
    /// About what the last check took. The cuts round sites hold far more vertices than their rows say.
    last_work: u64,
    has_ascended: bool,
}

impl Showing {
    pub fn earn(&mut self, work: u64) {
        self.earned = self.earned.saturating_add(work);
    }

    pub fn choose<'a>(
        &mut self,
        graph: &Graph,
        checked: Cost,
        gap: Gap,
        witnesses: impl Iterator<Item = Witness<'a>>,
        stop: &dyn Fn() -> bool,
    ) -> Option<Notes> {
        let known = checked.max(self.claimed);
        let is_due = |bound: Cost, work: u64| {
            let left =
                gap.cutoff.saturating_sub(bound) as f64 / gap.cutoff.saturating_sub(known).max(1) as f64;
            let work = work.max(self.last_work) + CHECK_WORK_PER_EDGE * graph.edges().len() as u64;
            bound > known && self.earned as f64 >= work as f64 * (1.0 + UNPAID_RATIO as f64 * left)
        };
        let due = witnesses.filter(|witness| is_due(witness.bound, witness.work));
        // Some methods have no bound until they end, and some keep no witness for their first. An ascent stands in.
        let ascent =
            if 2 * known < gap.bound { 0.0 } else { ASCENT_WORK_PER_EDGE * graph.edges().len() as f64 };
        let notes = match due.max_by_key(|witness| witness.bound) {
            Some(witness) => {
                self.claimed = witness.bound;
                (witness.notes)(stop)
            }
            None if !self.has_ascended && is_due(gap.cutoff / 2 + 1, ascent as u64) => {
                self.has_ascended = true;
                let notes = Notes::new(true);
                noted_dual_ascent(graph, crate::hub::roots(graph)[0], stop, &notes);
                notes
            }
            None => return None,
        };
        (self.earned, self.last_work) = (0, WORK_PER_LOOKUP * notes.size_from(0).1 as u64);
        Some(notes).filter(|_| !stop())
    }
}
