//! Branch and cut within places. Each thread takes the leaf with the largest gap, whichever place it is in.

use super::tips::{Goal, State, Tip};
use super::trials::Record;
use crate::effort::{Effort, Share};
use crate::lp::cases::Case;
use crate::share::lock;
use crate::tuning::{CASES_MOST_DEPTH, CASES_MOST_LEAVES, CASES_STUCK_SHARE, PLACE_WELL_SERVED};
use std::sync::Mutex;

/// What the leaves of one place share during a visit.
struct Visit {
    goal: Goal,
    record: Record,
    progress: Mutex<Progress>,
}

#[derive(Clone, Copy)]
struct Progress {
    leaves: usize,
    spent: u64,
    /// The largest gap of a leaf that no split helps. It needs a better tree, or more of the map.
    stuck_at: f64,
}

type Task<'a> = (&'a Visit, &'a mut Case<Tip>);

pub(super) fn deepen<'a>(places: impl Iterator<Item = (&'a mut Case<Tip>, Goal)>, effort: &mut Effort) {
    let begin = |(tips, goal): (&'a mut Case<Tip>, Goal)| {
        let progress = Progress { leaves: tips.leaves().len(), spent: 0, stuck_at: 0.0 }.into();
        (Visit { goal, record: Record::default(), progress }, tips)
    };
    let ((visits, searches), mut tasks): ((Vec<_>, Vec<_>), _) = (places.map(begin).unzip(), vec![]);
    visits.iter().zip(searches).for_each(|(visit, tips)| visit.gather(tips, &mut tasks));
    effort.work_off(tasks, |(visit, leaf), share, effort| {
        let mut next = vec![];
        if !effort.interrupted() && visit.advance(leaf, share, effort) {
            visit.gather(leaf, &mut next);
        }
        next
    });
}

impl Visit {
    /// The leaves that are still open.
    fn gather<'a>(&'a self, case: &'a mut Case<Tip>, open: &mut Vec<(f64, Task<'a>)>) {
        match case {
            Case::Leaf(tip) if tip.gap <= self.goal.little => {}
            Case::Leaf(tip) => open.push((tip.urgency(), (self, case))),
            Case::Split(_, sides) => sides.iter_mut().for_each(|side| self.gather(side, open)),
        }
    }

    /// Gives a leaf its rounds, or splits it. Says whether there may be more to do.
    fn advance(&self, leaf: &mut Case<Tip>, share: Share, effort: &mut Effort) -> bool {
        let Case::Leaf(tip) = leaf else { unreachable!("only leaves are gathered") };
        if let State::Loose(_) = tip.state {
            let before = tip.gap;
            tip.tighten(self.goal, share, effort);
            let spent = &mut lock(&self.progress).spent;
            *spent += if *spent > 0 { effort.spent() } else { 0 };
            return tip.depth > 0 || tip.gap >= PLACE_WELL_SERVED * before;
        } else if !self.may_split(tip) {
            return false;
        }
        let split = tip.best_split(self.goal, &self.record, share, effort);
        let mut progress = lock(&self.progress);
        progress.spent += effort.spent();
        let Some((vertex, sides)) = split else {
            (progress.stuck_at, tip.is_stuck) = (progress.stuck_at.max(tip.guess), true);
            return false;
        };
        progress.leaves += 1;
        *leaf = Case::Split(vertex, sides.map(Case::Leaf).into());
        true
    }

    fn may_split(&self, tip: &Tip) -> bool {
        let Progress { leaves, spent, stuck_at } = *lock(&self.progress);
        tip.gap > self.goal.much
            && !tip.only_lags()
            && tip.guess > CASES_STUCK_SHARE * stuck_at
            && tip.depth < CASES_MOST_DEPTH
            && leaves < tip.relaxation.pick(CASES_MOST_LEAVES)
            && spent < self.goal.budget
    }
}
