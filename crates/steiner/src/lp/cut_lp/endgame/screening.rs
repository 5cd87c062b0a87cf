//! Strong branching in a leaf (Applegate and others 1995): each candidate's sides get one round, and only the best goes on.
//!
//! Most fractional vertices are ties. A split on one doubles the work of every later visit. See `journal/dense-areas.md`.

use super::quota::Quota;
use super::tips::{Goal, Tip};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{SCREEN_GOOD_ENOUGH, SCREEN_LEAST_GAIN, SCREEN_TIE, SCREEN_VERTICES};

type Trial = (Vertex, [Tip; 2]);

impl Tip {
    /// Makes the most promising split its trial, if it has any to try.
    pub fn screen(&mut self, goal: Goal, effort: &mut Effort) {
        let at_once = (effort.threads() / 2).clamp(1, SCREEN_VERTICES[1]);
        let most = at_once.max(SCREEN_VERTICES[0]);
        let mut queue = self.relaxation.most_at_stake(&self.tried, 4 * most).into_iter();
        let (mut seen, mut trials, mut gap) = (self.tried.clone(), Vec::<Trial>::new(), self.guess);
        while trials.len() < most && trials.iter().all(|it| score(it, gap, goal) < SCREEN_GOOD_ENOUGH) {
            let batch = Vec::from_iter(queue.by_ref().filter(|&vertex| seen.insert(vertex)).take(at_once));
            if batch.is_empty() || effort.interrupted() {
                break;
            }
            for (vertex, sides) in self.first_rounds(batch, goal, effort) {
                // A guess is too low while the steps are long, and no side has more of a gap than its parent.
                gap = sides.iter().map(|side| side.guess).fold(gap, f64::max);
                seen.extend(Self::going_along(&sides));
                trials.push((vertex, sides));
            }
        }
        trials.sort_by(|a, b| score(a, gap, goal).total_cmp(&score(b, gap, goal)));
        self.trials.extend(trials.pop());
        for (vertex, sides) in trials.iter().filter(|it| score(it, gap, goal) < SCREEN_TIE) {
            self.give_up(*vertex, sides);
        }
    }

    fn first_rounds(&self, vertices: Vec<Vertex>, goal: Goal, effort: &mut Effort) -> Vec<Trial> {
        let decisions = vertices.iter().flat_map(|&vertex| [(vertex, false), (vertex, true)]);
        let sides = effort.share(decisions, |(vertex, included), effort| {
            let mut side = self.side(vertex, included);
            side.tighten(goal, &Quota::of(0), effort);
            side
        });
        let mut sides = sides.into_iter();
        vertices.into_iter().filter_map(|vertex| Some((vertex, [sides.next()?, sides.next()?]))).collect()
    }
}

/// The product of the shares of the `gap` that its sides gain.
fn score((_, sides): &Trial, gap: f64, goal: Goal) -> f64 {
    let gain = |side: &Tip| (gap - side.guess.max(goal.little)) / gap.max(goal.little);
    sides.iter().map(|side| gain(side).clamp(SCREEN_LEAST_GAIN, 1.0)).product()
}
