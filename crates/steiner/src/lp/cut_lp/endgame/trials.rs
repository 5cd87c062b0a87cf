//! Chooses a leaf's split by a short run on each side of a few vertices (Applegate and others 1995).

use super::tips::{Goal, Tip};
use crate::effort::{Effort, Share};
use crate::graph::Vertex;
use crate::lp::cut_lp::CutLp;
use crate::share::lock;
use crate::tuning::{
    CASES_LEAST_GAIN, TRIAL_COUNTS, TRIAL_DUAL_FACTOR, TRIAL_GOOD_MERIT, TRIAL_ITERATIONS, TRIAL_SAME_INFLOW,
};
use std::sync::Mutex;

/// The trials in all leaves of a place. One still holds where the vertex has the same value, as it does far from a split.
#[derive(Default)]
pub(super) struct Record(Mutex<Vec<Trial>>);

#[derive(Clone, Copy)]
struct Trial {
    vertex: Vertex,
    inflow: f64,
    gains: [f64; 2],
}

impl Tip {
    /// With its sides. `None` if no vertex gains enough.
    pub fn best_split(
        &mut self,
        goal: Goal,
        record: &Record,
        share: Share,
        effort: &mut Effort,
    ) -> Option<(Vertex, [Self; 2])> {
        let candidates = self.candidates(record, self.relaxation.pick(TRIAL_COUNTS[1]).max(3 * share() / 2));
        self.best_of((&candidates, true), goal, record, share, effort).or_else(|| {
            // The doubt may be wider than a trial.
            let first = candidates.get(..1).filter(|_| self.relaxation.is_larger_than_a_trial())?;
            self.best_of((first, false), goal, record, share, effort)
        })
    }

    fn best_of(
        &mut self,
        (candidates, stays_near): (&[Vertex], bool),
        goal: Goal,
        record: &Record,
        share: Share,
        effort: &mut Effort,
    ) -> Option<(Vertex, [Self; 2])> {
        let (mut count, mut best) = (0, (0.0, None));
        while count < candidates.len() && !effort.interrupted() {
            let wave = &candidates[count..candidates.len().min(count + share().div_ceil(2))];
            let sides = wave.iter().flat_map(|&vertex| [(vertex, false), (vertex, true)]);
            let sides = effort.on_at_most(share().max(2), |effort| {
                effort.share(sides, |(vertex, included), effort| {
                    self.side(vertex, included, stays_near, goal, effort)
                })
            });
            let mut sides = sides.into_iter();
            for &vertex in wave {
                let sides = [sides.next()?, sides.next()?];
                let gain =
                    |side: &Self| if side.gap <= goal.little { self.gap } else { self.guess - side.guess };
                let trial = Trial {
                    vertex,
                    inflow: self.relaxation.inflow(vertex),
                    gains: sides.each_ref().map(gain),
                };
                lock(&record.0).push(trial);
                match self.merit(&trial) {
                    0.0 => self.give_up(vertex, &sides),
                    merit if merit > best.0 => best = (merit, Some((vertex, sides))),
                    _ => {}
                }
            }
            count += wave.len();
            if best.0 * count as f64 >= TRIAL_GOOD_MERIT
                || best.0 > 0.0 && count >= self.relaxation.pick(TRIAL_COUNTS[0])
            {
                break;
            }
        }
        best.1
    }

    /// The best that is on record comes first, and then some that are unlike all those.
    fn candidates(&self, record: &Record, count: usize) -> Vec<Vertex> {
        let holds = |trial: &&Trial| {
            (self.relaxation.inflow(trial.vertex) - trial.inflow).abs() < TRIAL_SAME_INFLOW
                && !self.relaxation.digraph.required[trial.vertex as usize]
        };
        let mut known = Vec::from_iter(lock(&record.0).iter().rev().filter(holds).copied());
        known.sort_by_key(|trial| trial.vertex);
        known.dedup_by_key(|trial| trial.vertex);
        let merits = known.iter().map(|trial| (self.merit(trial), trial.vertex));
        let best =
            merits.filter(|it| it.0 > 0.0 && !self.tried.contains(&it.1)).max_by(|a, b| a.0.total_cmp(&b.0));
        let (best, known) = (best.map(|best| best.1), Vec::from_iter(known.iter().map(|trial| trial.vertex)));
        let others = self.relaxation.most_at_stake(&self.tried, &known, count);
        best.into_iter().chain(others.into_iter().filter(|&other| Some(other) != best)).collect()
    }

    fn side(
        &self,
        vertex: Vertex,
        included: bool,
        stays_near: bool,
        goal: Goal,
        effort: &mut Effort,
    ) -> Self {
        let mut side: CutLp = self.relaxation.clone();
        let near = (stays_near && side.is_larger_than_a_trial()).then(|| side.edges_near(vertex));
        side.decide(vertex, included);
        if !side.has_long_chains() {
            let mut side = Self::new(side, self.depth + 1);
            side.tighten(goal, &|| usize::MAX, effort);
            return side;
        }
        side.pace(self.gap);
        side.steps.dual_share *= TRIAL_DUAL_FACTOR;
        side.round_in_place(near.as_deref(), TRIAL_ITERATIONS, effort);
        Self { near, ..Self::new(side, self.depth + 1) }
    }

    /// The product of the shares of the gap that its sides gain, or 0 unless either gains enough.
    fn merit(&self, trial: &Trial) -> f64 {
        let least = self.relaxation.pick(CASES_LEAST_GAIN);
        let [one, other] = trial.gains.map(|gain| (gain / self.guess).clamp(least / 4.0, 1.0));
        if one.max(other) * self.guess > least * self.gap { one * other } else { 0.0 }
    }

    /// The `sides` of this vertex have gained too little. Whatever goes with it is part of the same tie.
    fn give_up(&mut self, vertex: Vertex, sides: &[Self; 2]) {
        let [without, with] = sides.each_ref().map(|side| &side.relaxation);
        let goes_along = |&other: &Vertex| (with.inflow(other) - without.inflow(other)).abs() > 0.8;
        self.tried.extend(with.digraph.vertices().filter(goes_along).chain([vertex]));
    }
}
