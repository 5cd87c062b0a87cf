//! Strong branching in a leaf (Applegate and others 1995): each candidate's sides get one round, and only the best goes on.
//!
//! Most fractional vertices are ties. A split on one doubles the work of every later visit. See `journal/dense-areas.md`.

use super::quota::Quota;
use super::tips::{Goal, Tip, tighten_all, width};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{SCREEN_GOOD_ENOUGH, SCREEN_LEAST_GAIN, SCREEN_TIE, SCREEN_VERTICES};
use rustc_hash::FxHashSet;

type Trial = (Vertex, [Tip; 2]);

/// How far one leaf has come.
struct Screening<'a> {
    tip: &'a mut Tip,
    queue: std::vec::IntoIter<Vertex>,
    seen: FxHashSet<Vertex>,
    trials: Vec<Trial>,
    gap: f64,
}

/// Makes each leaf's most promising split its trial, if it has any to try.
pub(super) fn screen(tips: Vec<&mut Tip>, goal: Goal, effort: &mut Effort) {
    let at_once = (width(effort) / tips.len().max(1) / 2).clamp(1, SCREEN_VERTICES[1]);
    let most = at_once.max(SCREEN_VERTICES[0]);
    let mut all = effort.share(tips, |tip, _| {
        let queue = tip.relaxation.most_at_stake(&tip.tried, 4 * most).into_iter();
        Screening { queue, seen: tip.tried.clone(), trials: vec![], gap: tip.guess, tip }
    });
    while !effort.interrupted() {
        let batch = all.iter_mut().enumerate().filter(|(_, own)| own.goes_on(most, goal));
        let batch = Vec::from_iter(batch.flat_map(|(index, Screening { queue, seen, .. })| {
            queue.filter(|&vertex| seen.insert(vertex)).take(at_once).map(move |vertex| (index, vertex))
        }));
        if batch.is_empty() {
            break;
        }
        let mut trials = effort.share(batch, |(index, vertex), _| {
            (index, (vertex, [false, true].map(|included| all[index].tip.side(vertex, included))))
        });
        tighten_all(trials.iter_mut().flat_map(|it| &mut it.1.1).collect(), goal, &Quota::of(0), effort);
        trials.into_iter().for_each(|(index, trial)| all[index].take(trial));
    }
    all.into_iter().for_each(|own| own.end(goal));
}

impl Screening<'_> {
    fn goes_on(&self, most: usize, goal: Goal) -> bool {
        self.trials.len() < most
            && self.trials.iter().all(|it| score(it, self.gap, goal) < SCREEN_GOOD_ENOUGH)
    }

    fn take(&mut self, trial: Trial) {
        // A guess is too low while the steps are long, and no side has more of a gap than its parent.
        self.gap = trial.1.iter().map(|side| side.guess).fold(self.gap, f64::max);
        self.seen.extend(Tip::going_along(&trial.1));
        self.trials.push(trial);
    }

    fn end(self, goal: Goal) {
        let Self { tip, mut trials, gap, .. } = self;
        trials.sort_by(|a, b| score(a, gap, goal).total_cmp(&score(b, gap, goal)));
        tip.trials.extend(trials.pop());
        for (vertex, sides) in trials.iter().filter(|it| score(it, gap, goal) < SCREEN_TIE) {
            tip.give_up(*vertex, sides);
        }
    }
}

/// The product of the shares of the `gap` that its sides gain.
fn score((_, sides): &Trial, gap: f64, goal: Goal) -> f64 {
    let gain = |side: &Tip| (gap - side.guess.max(goal.little)) / gap.max(goal.little);
    sides.iter().map(|side| gain(side).clamp(SCREEN_LEAST_GAIN, 1.0)).product()
}
