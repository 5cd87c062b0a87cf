//! Branch and cut within one place, always at the leaves with the largest gaps.
//!
//! Each side of a split gets one thread, since a small LP gains little from more. Where there are more threads than
//! leaves, a leaf tries several vertices, and keeps the best.

use super::quota::Quota;
use super::screening::screen;
use super::tips::{Goal, State, Tip, tighten_all, width};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cases::Case;
use crate::tuning::{
    CASES_LEAVES_PER_BUDGET, CASES_MOST_FAILURES, CASES_MOST_LEAVES, CASES_MOST_TRIES_AT_ONCE,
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
    pub fn step(&mut self, tips: &mut Case<Tip>, goal: Goal, quota: &Quota, effort: &mut Effort) -> bool {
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
        let count = tips.leaves().len();
        let (room, mut open) = (CASES_MOST_LEAVES.saturating_sub(count), vec![]);
        gather(tips, goal, &mut open);
        open.sort_by(|a, b| tip(b).urgency().total_cmp(&tip(a).urgency()));
        let has_paused = |tip: &Tip| tip.tightening.is_some() || !tip.trials.is_empty();
        if open.iter().any(|leaf| has_paused(tip(leaf))) {
            open.retain(|leaf| has_paused(tip(leaf)));
        }
        open.retain(|leaf| !tip(leaf).is_blocked());
        let Some(worst) = open.first().map(|leaf| tip(leaf)) else { return false };
        if worst.is_loose() {
            let loose = open.into_iter().map(tip_mut).filter(|tip| tip.is_loose()).take(width(effort));
            let (loose, before) = (Vec::from_iter(loose), effort.spent());
            let count = loose.len();
            tighten_all(loose, goal, quota, effort);
            self.earned += (effort.spent() - before) / count as u64;
            return true;
        }
        // A city's search has all of its gap, and each pass costs it about as much as a split.
        let further = if worst.relaxation.has_long_chains() { count / CASES_LEAVES_PER_BUDGET } else { 0 };
        let tries = (width(effort) / 2).max(1);
        if worst.trials.is_empty() {
            if goal.budget == 0
                || self.spent >= goal.budget * (1 + further as u64) + self.earned
                || self.failures >= CASES_MOST_FAILURES
                || !worst.can_be_split()
            {
                return false;
            }
            let least = worst.urgency() / tries.max(3) as f64;
            let is_due = |tip: &Tip| tip.urgency() >= least && tip.gap > goal.much && tip.can_be_split();
            open.retain(|leaf| !tip(leaf).is_loose() && is_due(tip(leaf)));
            open.truncate(tries.min(room));
            if open.first().is_some_and(|leaf| tip(leaf).relaxation.has_taps()) {
                let before = effort.spent();
                screen(open.iter_mut().map(|leaf| tip_mut(leaf)).collect(), goal, effort);
                quota.spend(effort.spent() - before);
                self.spent += (effort.spent() - before) / (2 * tries) as u64;
                if tip(open[0]).trials.is_empty() {
                    return false;
                }
            } else if !begin_trials(&mut open, tries, effort) {
                return false;
            }
        }
        let (loose, before) = (loose_sides(&mut open), effort.spent());
        let sides = loose.len();
        tighten_all(loose, goal, quota, effort);
        self.spent += (effort.spent() - before) / sides.div_ceil(2).max(1) as u64;
        if loose_sides(&mut open).is_empty() {
            let has_split = Vec::from_iter(open.into_iter().map(|leaf| split(leaf, goal)));
            self.failures += u32::from(!has_split[0]);
        }
        true
    }
}

/// Shares so many `tries` among the leaves, unless the first has none to make.
fn begin_trials(leaves: &mut [&mut Case<Tip>], tries: usize, effort: &mut Effort) -> bool {
    let count = leaves.len();
    let candidates = effort.share(leaves.iter().enumerate(), |(index, leaf), _| {
        let vertices = tip(leaf)
            .relaxation
            .most_at_stake(&tip(leaf).tried, (tries - index).div_ceil(count).min(CASES_MOST_TRIES_AT_ONCE));
        Vec::from_iter(vertices.into_iter().map(|vertex| (index, vertex)))
    });
    if candidates.first().is_none_or(Vec::is_empty) {
        return false;
    }
    let trials = effort.share(candidates.concat(), |(index, vertex), _| {
        (index, (vertex, [false, true].map(|with| tip(leaves[index]).side(vertex, with))))
    });
    trials.into_iter().for_each(|(index, trial)| tip_mut(leaves[index]).trials.push(trial));
    true
}

fn loose_sides<'a>(leaves: &'a mut [&mut Case<Tip>]) -> Vec<&'a mut Tip> {
    let trials = leaves.iter_mut().flat_map(|leaf| &mut tip_mut(leaf).trials);
    trials.flat_map(|trial| &mut trial.1).filter(|side| side.is_loose()).collect()
}

/// By the best of its trials, if any has gained enough.
fn split(leaf: &mut Case<Tip>, goal: Goal) -> bool {
    let (tip, mut best) = (tip_mut(leaf), None::<(f64, Vertex, _)>);
    for (vertex, sides) in std::mem::take(&mut tip.trials) {
        match tip.merit(&sides, goal) {
            Some(merit) if best.as_ref().is_none_or(|best| best.0 < merit) => {
                best = Some((merit, vertex, sides))
            }
            Some(_) => {}
            None => tip.give_up(vertex, &sides),
        }
    }
    best.map(|(_, vertex, sides)| *leaf = Case::Split(vertex, sides.map(Case::Leaf).into())).is_some()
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
