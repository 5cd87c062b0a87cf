//! Branch and cut within one place, always at the leaves with the largest gaps.
//!
//! A step is one round for as many leaves and sides as can be tightened at once, each on one thread, since a small LP
//! gains little from more. So a leaf waits as soon as others are worse, and a better tree may yet close it for nothing.

use super::abroad::{tighten_all, width};
use super::quota::Quota;
use super::tips::{Goal, State, Tip};
use crate::effort::Effort;
use crate::lp::cases::Case;
use crate::tuning::{
    CASES_DUE_SHARE, CASES_FEWEST_ROUNDS, CASES_LEAVES_PER_BUDGET, CASES_MOST_FAILURES, CASES_MOST_LEAVES,
    PLACE_WELL_SERVED, STREETS_WELL_SERVED,
};

/// How far a visit has come.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Deepening {
    /// Of a place with one leaf, before that is tightened.
    first_gap: Option<f64>,
    has_begun: bool,
    /// The work of its splits, and how many of them were in vain.
    spent: u64,
    failures: u32,
    /// That of taking its old leaves up again, which the next visit would have to repeat.
    earned: u64,
}

impl Deepening {
    /// Tightens or splits some leaves, or goes on with those at which it has paused. Says whether the visit goes on.
    pub fn step(
        &mut self,
        tips: &mut Case<Tip>,
        is_blocked: impl Fn(&Tip) -> bool,
        goal: Goal,
        quota: &Quota,
        effort: &mut Effort,
    ) -> bool {
        if !self.has_begun
            && let Case::Leaf(tip) = tips
        {
            let before = *self.first_gap.get_or_insert(tip.gap);
            tighten_all(vec![tip], goal, quota, effort);
            self.has_begun = !tip.is_loose();
            let is_served = match tip.is_patient() {
                true => tip.state == State::Lagging || tip.gap < STREETS_WELL_SERVED * before,
                false => tip.gap < PLACE_WELL_SERVED * before,
            };
            return tip.is_loose() || !is_served;
        }
        self.has_begun = true;
        let (count, mut open) = (tips.leaves().len(), vec![]);
        gather(tips, goal, &mut open);
        open.sort_by(|a, b| tip(b).urgency().total_cmp(&tip(a).urgency()));
        // What is left beside a leaf that waits for a merge would soon be solved again.
        let least = open.first().map_or(0.0, |worst| CASES_DUE_SHARE * tip(worst).urgency());
        open.retain(|leaf| {
            !tip(leaf).trials.is_empty() || tip(leaf).urgency() >= least && !is_blocked(tip(leaf))
        });
        let width = open.first().map_or(1, |leaf| width(tip(leaf), effort));
        let mut chosen = self.choose(open, [count, width], goal, effort);
        let loose = Vec::from_iter(chosen.iter_mut().flat_map(|leaf| tip_mut(leaf).due_for_a_round()));
        let (before, at_once) = (effort.spent(), loose.len().clamp(1, width) as u64);
        tighten_all(loose, goal, quota, effort);
        match self.spent > 0 || chosen.iter().any(|leaf| !tip(leaf).trials.is_empty()) {
            true => self.spent += (effort.spent() - before) / (at_once / 2).max(1),
            false => self.earned += (effort.spent() - before) / at_once,
        }
        for (index, leaf) in chosen.iter_mut().enumerate().filter(|it| tip(it.1).has_tried()) {
            match tip_mut(leaf).best_trial(goal) {
                Some((vertex, sides)) => **leaf = Case::Split(vertex, sides.map(Case::Leaf).into()),
                None => self.failures += u32::from(index == 0),
            }
        }
        !chosen.is_empty()
    }

    /// Those of the `open` leaves, of so many, that get the next round. It gives some of them splits to try.
    fn choose<'a>(
        &mut self,
        mut open: Vec<&'a mut Case<Tip>>,
        [count, width]: [usize; 2],
        goal: Goal,
        effort: &mut Effort,
    ) -> Vec<&'a mut Case<Tip>> {
        let Some(worst) = open.first().map(|leaf| tip(leaf)) else { return vec![] };
        // A city's search has all of its gap, and each pass costs it about as much as a split.
        let further = if worst.relaxation.has_long_chains() { count / CASES_LEAVES_PER_BUDGET } else { 0 };
        let has_budget = goal.budget > 0
            && self.spent < goal.budget * (1 + further as u64) + self.earned
            && self.failures < CASES_MOST_FAILURES;
        let is_due =
            |tip: &Tip| has_budget && tip.gap > goal.much && tip.can_be_split() && count < CASES_MOST_LEAVES;
        if !worst.is_loose() && !is_due(worst) && worst.trials.is_empty() {
            open.retain(|leaf| !tip(leaf).trials.is_empty());
        }
        open.iter_mut().for_each(|leaf| tip_mut(leaf).screen(goal, false));
        let busy = open.iter_mut().filter(|leaf| !tip(leaf).trials.is_empty() && !tip(leaf).is_screening);
        let busy: usize = busy.map(|leaf| tip_mut(leaf).due_for_a_round().len()).sum();
        let (mut free, mut chosen) = (width.saturating_sub(busy), vec![]);
        for leaf in open {
            let tip = tip_mut(leaf);
            if free > 0 && has_budget && tip.only_lags() {
                (tip.state, self.spent) = (State::Loose(CASES_FEWEST_ROUNDS[0]), self.spent + 1);
            }
            let tries = if tip.is_screening || !tip.is_loose() && tip.trials.is_empty() && is_due(tip) {
                tip.tries()[0].saturating_sub(tip.trials.len()).min(free.div_ceil(2))
            } else {
                0
            };
            if tries > 0 || tip.is_loose() && free > 0 || !tip.trials.is_empty() && !tip.is_screening {
                free = free.saturating_sub(2 * tries + usize::from(tip.is_loose()));
                chosen.push((leaf, tries));
            }
        }
        let starters = chosen.iter().filter(|it| it.1 > 0).count();
        for (index, (leaf, tries)) in chosen.iter_mut().filter(|it| it.1 > 0).enumerate() {
            let spare = (free / 2).saturating_sub(index).div_ceil(starters);
            *tries = (*tries + spare).min(tip(leaf).tries()[1]);
        }
        let starters = chosen.iter_mut().filter(|it| it.1 > 0);
        effort.share(starters, |(leaf, tries), effort| tip_mut(leaf).begin_trials(*tries, goal, effort));
        let mut chosen = Vec::from_iter(chosen.into_iter().map(|it| it.0));
        let is_spent = |leaf: &&mut Case<Tip>| !tip(leaf).is_loose() && tip(leaf).trials.is_empty();
        // The worst has nothing left to try.
        if chosen.first().is_some_and(is_spent) {
            self.failures = CASES_MOST_FAILURES;
        }
        chosen.retain(|leaf| !is_spent(leaf));
        chosen
    }
}

/// The leaves that are still open.
fn gather<'a>(case: &'a mut Case<Tip>, goal: Goal, open: &mut Vec<&'a mut Case<Tip>>) {
    match case {
        Case::Leaf(tip) if tip.gap <= goal.little => {}
        Case::Leaf(_) => open.push(case),
        Case::Split(_, sides) => sides.iter_mut().for_each(|side| gather(side, goal, open)),
    }
}

fn tip(leaf: &Case<Tip>) -> &Tip {
    let Case::Leaf(tip) = leaf else { unreachable!("only leaves are gathered") };
    tip
}

fn tip_mut(leaf: &mut Case<Tip>) -> &mut Tip {
    let Case::Leaf(tip) = leaf else { unreachable!("only leaves are gathered") };
    tip
}
