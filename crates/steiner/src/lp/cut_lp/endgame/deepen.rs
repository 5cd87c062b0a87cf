//! Branch and cut within one place, always at the leaves with the largest gaps.
//!
//! Each side of a split gets one thread, since a small LP gains little from more. Where there are more threads than
//! leaves, a leaf tries several vertices, and keeps the best.

use super::tips::{Goal, State, Tip};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cases::Case;
use crate::tuning::{
    CASES_MOST_DEPTH, CASES_MOST_FAILURES, CASES_MOST_LEAVES, CASES_MOST_TRIES_AT_ONCE, PLACE_WELL_SERVED,
};

/// How far a visit has come.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Deepening {
    has_begun: bool,
    /// The work of its splits, and how many of them were in vain.
    spent: u64,
    failures: u32,
}

impl Deepening {
    /// Tightens or splits some leaves. Says whether the visit goes on.
    pub fn step(&mut self, tips: &mut Case<Tip>, goal: Goal, effort: &mut Effort) -> bool {
        if !std::mem::replace(&mut self.has_begun, true)
            && let Case::Leaf(tip) = tips
        {
            let before = tip.gap;
            tip.tighten(goal, effort);
            return tip.gap >= PLACE_WELL_SERVED * before;
        }
        let (room, mut open) = (CASES_MOST_LEAVES.saturating_sub(tips.leaves().len()), vec![]);
        gather(tips, goal, &mut open);
        open.sort_by(|a, b| tip(b).urgency().total_cmp(&tip(a).urgency()));
        let is_loose = |leaf: &Case<Tip>| matches!(tip(leaf).state, State::Loose(_));
        let Some(worst) = open.first() else { return false };
        if is_loose(worst) {
            let loose = open.into_iter().filter(|leaf| is_loose(leaf)).take(effort.threads());
            effort.share(loose, |leaf, effort| tip_mut(leaf).tighten(goal, effort));
            return true;
        } else if self.spent >= goal.budget
            || self.failures >= CASES_MOST_FAILURES
            || tip(worst).depth >= CASES_MOST_DEPTH
        {
            return false;
        }
        let (least, tries) =
            (tip(worst).urgency() / 3.0, (effort.threads() / 2).clamp(1, CASES_MOST_TRIES_AT_ONCE));
        let is_due =
            |tip: &Tip| tip.urgency() >= least && tip.gap > goal.much && tip.depth < CASES_MOST_DEPTH;
        open.retain(|leaf| !is_loose(leaf) && is_due(tip(leaf)));
        open.truncate(tries.min(room));
        let before = effort.spent();
        let Some(has_split) = split(open, tries, goal, effort) else { return false };
        self.spent += (effort.spent() - before) / tries as u64;
        self.failures += u32::from(!has_split);
        true
    }
}

/// Shares so many `tries` among the leaves, and says whether the first has been split. `None` if it has none to make.
fn split(mut leaves: Vec<&mut Case<Tip>>, tries: usize, goal: Goal, effort: &mut Effort) -> Option<bool> {
    let count = leaves.len();
    let candidates = effort.share(leaves.iter().enumerate(), |(index, leaf), _| {
        let vertices = tip(leaf).relaxation.most_at_stake(&tip(leaf).tried, (tries - index).div_ceil(count));
        Vec::from_iter(vertices.into_iter().map(|vertex| (index, vertex)))
    });
    candidates.first()?.first()?;
    let candidates = candidates.concat();
    let sides = candidates.iter().flat_map(|&candidate| [(candidate, false), (candidate, true)]);
    let sides = effort
        .share(sides, |((index, vertex), with), effort| tip(leaves[index]).side(vertex, with, goal, effort));
    let (mut sides, mut best) =
        (sides.into_iter(), Vec::from_iter((0..count).map(|_| None::<(f64, Vertex, _)>)));
    for (index, vertex) in candidates {
        let (sides, tip) = ([sides.next()?, sides.next()?], tip_mut(leaves[index]));
        match tip.merit(&sides, goal) {
            Some(merit) if best[index].as_ref().is_none_or(|best| best.0 < merit) => {
                best[index] = Some((merit, vertex, sides))
            }
            Some(_) => {}
            None => tip.give_up(vertex, &sides),
        }
    }
    let has_split = best[0].is_some();
    for (leaf, (_, vertex, sides)) in
        leaves.into_iter().zip(best).filter_map(|(leaf, best)| Some((leaf, best?)))
    {
        *leaf = Case::Split(vertex, sides.map(Case::Leaf).into());
    }
    Some(has_split)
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
