//! When a race's bound goes to the checker. Until then no user sees it (rule 13).
//!
//! A check must have been earned by many times as much work. The more of the gap it would close, the less it waits.
//! On a large graph it runs beside the race, if there is a thread to spare.

use crate::bound::dual_ascent::noted_dual_ascent;
use crate::evidence::{Notes, PassedBound, Trail, checks_beside};
use crate::graph::{Graph, Role, capped_sum};
use crate::method::{Gap, Rest, Witness};
use crate::share::{self, Background};
use crate::tuning::{
    ASCENT_WORK_PER_EDGE, CHECK_BESIDE_GAIN, CHECK_DULL_GAP, CHECK_WORK_PER_EDGE, UNPAID_RATIO,
    WORK_PER_LOOKUP,
};
use search::Cost;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(super) struct Showing {
    /// The race's work since the last check.
    earned: u64,
    /// The last bound that was claimed. The checker may have found a little less, which is no reason to ask again.
    claimed: Cost,
    /// About what the last check took. The cuts round sites hold far more vertices than their rows say.
    last_work: u64,
    has_ascended: bool,
    tolls: Option<Cost>,
    check: Option<Background<(Option<PassedBound>, u64)>>,
}

impl Showing {
    pub fn show<'a>(
        &mut self,
        trail: &mut Trail,
        work: u64,
        (graph, gap): (&Graph, Gap),
        witnesses: impl Iterator<Item = Witness<'a>>,
        stop: &(dyn Fn() -> bool + Sync),
    ) {
        let is_last = work == u64::MAX;
        if let Some((floor, work)) =
            self.check.as_ref().and_then(|check| if is_last { check.wait(stop) } else { check.take() })
        {
            (self.check, self.last_work) = (None, work);
            let before = trail.checked_bound();
            trail.raise_floor(floor);
            // It is lost if a draft has begun a new trail meanwhile.
            if trail.checked_bound() == before {
                self.claimed = 0;
            }
        }
        let is_beside = !is_last && checks_beside(graph.edges().len());
        // Otherwise the checker has one thread, and the others wait for it.
        let earned = match is_beside {
            true => work.saturating_mul(CHECK_BESIDE_GAIN),
            false => work / share::threads().isqrt() as u64,
        };
        self.earned = self.earned.saturating_add(earned);
        let checked = trail.checked_bound().filter(|_| self.check.is_none());
        let Some(notes) = checked.and_then(|checked| self.choose(graph, checked, gap, witnesses, stop))
        else {
            return;
        };
        self.earned = 0;
        let check = trail.bound_check(gap.cutoff);
        let run = move |stop: &(dyn Fn() -> bool + Sync)| {
            let notes = notes(stop);
            let work = WORK_PER_LOOKUP * notes.size_from(0).1 as u64;
            (check.filter(|_| !stop()).and_then(|check| check(&notes, stop)), work)
        };
        if is_beside {
            self.check = Some(Background::start(|stop| run(&|| stop.load(Relaxed))));
        } else {
            let (floor, work) = run(stop);
            self.last_work = work;
            trail.raise_floor(floor);
        }
    }

    fn choose<'a>(
        &mut self,
        graph: &Graph,
        checked: Cost,
        gap: Gap,
        witnesses: impl Iterator<Item = Witness<'a>>,
        stop: &dyn Fn() -> bool,
    ) -> Option<Rest> {
        let known = checked.max(self.claimed);
        let tolls = *self.tolls.get_or_insert_with(|| tolls(graph));
        let dull = CHECK_DULL_GAP * gap.cutoff.saturating_sub(tolls) as f64;
        let is_due = |bound: Cost, work: u64| {
            let seen = |bound: Cost| gap.cutoff.saturating_sub(bound) as f64 + dull;
            // Beside the race a check holds nobody up.
            let left = (seen(bound) / seen(known).max(1.0)).powi(if checks_beside(graph.edges().len()) {
                3
            } else {
                1
            });
            let work = work.max(self.last_work) + CHECK_WORK_PER_EDGE * graph.edges().len() as u64;
            bound > known && self.earned as f64 >= work as f64 * (1.0 + UNPAID_RATIO as f64 * left)
        };
        let due = witnesses.filter(|witness| is_due(witness.bound, witness.work));
        // Some methods have no bound until they end, and some keep no witness for their first. An ascent stands in.
        // The tolls count here on purpose: among sites with a wide reach an ascent takes minutes, and the race waits.
        let ascent =
            if 2 * known < gap.bound { 0.0 } else { ASCENT_WORK_PER_EDGE * graph.edges().len() as f64 };
        Some(match due.max_by_key(|witness| witness.bound) {
            Some(witness) => {
                self.claimed = witness.bound;
                (witness.notes)(stop)
            }
            None if !self.has_ascended && is_due(gap.cutoff / 2 + 1, ascent as u64) => {
                self.has_ascended = true;
                let (graph, notes) = (graph.clone(), Notes::new(true));
                Box::new(move |stop| {
                    noted_dual_ascent(&graph, crate::hub::roots(&graph)[0], stop, &notes);
                    notes
                })
            }
            None => return None,
        })
    }
}

/// The part of every tree's cost that no user sees.
fn tolls(graph: &Graph) -> Cost {
    let tolled = graph.roles().filter(|&(_, role)| role.is_site() || role == Role::HangingHub);
    capped_sum(tolled.map(|(at, _)| graph.toll(at)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Edge;

    #[test]
    fn no_ascent_holds_up_a_race_whose_tolls_are_shown() {
        let graph = Graph::new(2, vec![Edge { ends: [0, 1], cost: 1100 }], vec![0, 1]);
        let ascends = |checked| {
            let mut showing = Showing { earned: u64::MAX, tolls: Some(1000), ..Showing::default() };
            let gap = Gap { bound: 1060, cutoff: 1100 };
            showing.choose(&graph, checked, gap, std::iter::empty(), &|| false).is_some()
        };
        assert!(ascends(0) && !ascends(1000));
    }
}
