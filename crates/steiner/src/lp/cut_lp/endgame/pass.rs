//! One visit to each place. It can pause between any two rounds of a leaf's LP, and be saved there.

use super::deepen::Deepening;
use super::paused_tips::PausedTips;
use super::plan::{Place, Plan};
use super::quota::Quota;
use super::small::Small;
use super::survey::Core;
use super::tips::{Goal, Tip};
use super::whole::{Outcome, Whole};
use crate::effort::Effort;
use crate::lp::cases::Case;

pub(super) struct Pass {
    pub cores: Vec<Core>,
    pub goal: Goal,
    /// In the order of the plan's places.
    pub visits: Vec<Visit>,
}

#[derive(Default)]
pub(super) enum Visit {
    #[default]
    Due,
    /// With the [fingerprint](Small::fingerprint) of its place.
    Begun(u64, Deepening, Tips),
    Ended(Box<Outcome>),
}

pub(super) enum Tips {
    Own(Box<Case<Tip>>),
    /// They can be read only once their place is cut out again.
    Saved(Box<PausedTips>),
}

impl Pass {
    pub fn new(cores: Vec<Core>, goal: Goal) -> Self {
        Self { visits: cores.iter().map(|_| Visit::Due).collect(), cores, goal }
    }

    /// Takes steps until they have used up the `quota`. Says whether all visits have ended.
    pub fn go_on(&mut self, whole: &Whole, quota: u64, effort: &mut Effort) -> bool {
        let (ledger, goal) = (whole.relaxation.ledger(), self.goal);
        let (plan, quota) = (Plan::new(whole, &ledger, self.cores.clone()), Quota::of(quota));
        let open = Vec::from_iter(plan.places.iter().zip(&mut self.visits).filter(|it| !it.1.has_ended()));
        let (threads, weight) =
            (effort.threads(), open.iter().map(|it| it.0).map(Place::weight).sum::<usize>());
        effort.share(open, |(place, visit), effort| {
            // The others' threads soon fall idle.
            let (stop, threads) =
                (|| effort.interrupted(), (2 * threads * place.weight()).div_ceil(weight).min(threads));
            let own = &mut Effort::new(u64::MAX, &stop).on_threads(threads);
            if !stop() && !quota.is_used_up() {
                *visit =
                    std::mem::take(visit).go_on(Small::new(whole, &ledger, &plan, place), goal, &quota, own);
            }
            let work = own.spent();
            effort.spend(work);
        });
        self.visits.iter().all(Visit::has_ended)
    }

    pub fn outcomes(self) -> impl Iterator<Item = Outcome> {
        self.visits.into_iter().filter_map(|visit| match visit {
            Visit::Ended(outcome) => Some(*outcome),
            _ => None,
        })
    }
}

impl Visit {
    fn has_ended(&self) -> bool {
        matches!(self, Self::Ended(_))
    }

    /// Takes at least one step.
    fn go_on(self, mut small: Small, goal: Goal, quota: &Quota, effort: &mut Effort) -> Self {
        let (mut deepening, mut tips) =
            self.take_up(&mut small).unwrap_or_else(|| (Deepening::default(), small.begin_visit(effort)));
        quota.spend(effort.spent());
        loop {
            if !small.step(&mut tips, &mut deepening, goal, quota, effort) {
                return Self::Ended(small.end_visit(tips, goal, effort).into());
            } else if quota.is_used_up() || effort.interrupted() {
                return Self::Begun(small.fingerprint(), deepening, Tips::Own(tips.into()));
            }
        }
    }

    /// A place that has come out otherwise begins again, since the numbers in its leaves would mean other arcs.
    fn take_up(self, small: &mut Small) -> Option<(Deepening, Case<Tip>)> {
        let Self::Begun(fingerprint, deepening, tips) = self else { return None };
        small.take_rows_of_leaves();
        if fingerprint != small.fingerprint() {
            tracing::trace!("a visit begins again");
            small.given.truncate(small.place.rows.len());
            return None;
        }
        match tips {
            Tips::Own(tips) => Some((deepening, *tips)),
            Tips::Saved(tips) => Some((deepening, tips.resume(&small.blank))),
        }
    }
}
