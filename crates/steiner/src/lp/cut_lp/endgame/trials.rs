//! The splits that a leaf tries. Most fractional vertices are ties, and a split on one doubles the work of every later visit.
//!
//! With drops it is strong branching (Applegate and others 1995): each candidate's sides get one round, and only the
//! best goes on. See `journal/dense-areas.md`.

use super::tips::{Goal, Tip, Trial};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{
    CASES_LEAST_GAIN, CASES_MOST_TRIES_AT_ONCE, SCREEN_FEWEST_VERTICES, SCREEN_GOOD_ENOUGH,
    SCREEN_LEAST_GAIN, SCREEN_MOST_VERTICES, SCREEN_ROUNDS, SCREEN_TIE,
};

impl Tip {
    /// How many splits it tries at least, and at most at once.
    pub fn tries(&self) -> [usize; 2] {
        if self.relaxation.has_taps() {
            [SCREEN_FEWEST_VERTICES, SCREEN_MOST_VERTICES]
        } else {
            [1, CASES_MOST_TRIES_AT_ONCE]
        }
    }

    /// Adds so many, if it has any left.
    pub fn begin_trials(&mut self, count: usize, goal: Goal, effort: &mut Effort) {
        let mut seen = self.tried.clone();
        self.trials.iter().for_each(|(vertex, sides)| seen.extend(going_along(sides).chain([*vertex])));
        let vertices =
            self.relaxation.most_at_stake(&seen, count, self.trials.iter().map(|it| it.0).collect());
        if vertices.is_empty() {
            return self.screen(goal, true);
        }
        let trials =
            effort.share(vertices, |vertex, _| (vertex, [false, true].map(|it| self.side(vertex, it))));
        self.trials.extend(trials);
        self.is_screening = self.relaxation.has_taps();
    }

    /// Keeps only the most promising trial, once it has seen enough or they are `all` that it has.
    pub fn screen(&mut self, goal: Goal, all: bool) {
        // A guess is too low while the steps are long, and no side has more of a gap than its parent.
        let gap = self.trials.iter().flat_map(|it| &it.1).map(|side| side.guess).fold(self.guess, f64::max);
        let score = |(_, sides): &Trial| -> f64 {
            let gain = |side: &Tip| (gap - side.guess.max(goal.little)) / gap.max(goal.little);
            sides.iter().map(|side| gain(side).clamp(SCREEN_LEAST_GAIN, 1.0)).product()
        };
        let is_good = |trial| score(trial) >= SCREEN_GOOD_ENOUGH;
        if self.is_screening
            && (all || self.trials.len() >= self.tries()[0] || self.trials.iter().any(is_good))
        {
            let mut trials = std::mem::take(&mut self.trials);
            trials.sort_by(|a, b| score(a).total_cmp(&score(b)));
            self.trials.extend(trials.pop());
            trials.iter().filter(|it| score(it) < SCREEN_TIE).for_each(|tie| self.give_up(tie));
            self.is_screening = false;
        }
    }

    /// Itself, or some sides of its trials.
    pub fn due_for_a_round(&mut self) -> Vec<&mut Self> {
        if self.is_loose() {
            return vec![self];
        }
        let is_screening = self.is_screening;
        let sides = self.trials.iter_mut().flat_map(|trial| &mut trial.1);
        sides.filter(|side| side.is_loose() && !(is_screening && side.tightening.is_some())).collect()
    }

    /// Whether it has trials, and they can be judged. With drops the sides may then still be loose.
    pub fn has_tried(&self) -> bool {
        let is_known =
            |side: &Self| !side.is_loose() || self.relaxation.has_taps() && side.rounds() >= SCREEN_ROUNDS;
        !self.is_screening && !self.trials.is_empty() && self.trials.iter().flat_map(|it| &it.1).all(is_known)
    }

    /// Ends them. `None` unless one has gained enough.
    pub fn best_trial(&mut self, goal: Goal) -> Option<Trial> {
        let mut best = None::<(f64, Trial)>;
        for trial in std::mem::take(&mut self.trials) {
            match self.merit(&trial.1, goal) {
                Some(merit) if best.as_ref().is_none_or(|best| best.0 < merit) => best = Some((merit, trial)),
                Some(_) => {}
                None => self.give_up(&trial),
            }
        }
        best.map(|best| best.1)
    }

    fn side(&self, vertex: Vertex, included: bool) -> Self {
        let mut side = self.relaxation.clone();
        side.decide(vertex, included);
        Self::new(side, self.lemmas.clone(), self.depth + 1)
    }

    /// The product of what the `sides` gain, if either gains enough.
    fn merit(&self, sides: &[Self; 2], goal: Goal) -> Option<f64> {
        let gain =
            |side: &Self| if side.gap <= goal.little { 1.0 } else { (self.guess - side.guess) / self.gap };
        let [one, other] = sides.each_ref().map(|side| gain(side).clamp(CASES_LEAST_GAIN / 2.0, 1.0));
        let both_gain = self.relaxation.has_long_chains() && one.min(other) > CASES_LEAST_GAIN / 2.0;
        (both_gain || one.max(other) > CASES_LEAST_GAIN).then_some(one * other)
    }

    /// The sides have gained too little. Whatever goes with the vertex is part of the same tie.
    fn give_up(&mut self, (vertex, sides): &Trial) {
        self.tried.extend(going_along(sides).chain([*vertex]));
    }
}

/// The vertices that one side has and the other lacks, as of their latest rounds.
fn going_along(sides: &[Tip; 2]) -> impl Iterator<Item = Vertex> {
    let [without, with] =
        sides.each_ref().map(|it| it.tightening.as_ref().map_or(&it.relaxation, |it| &it.0));
    with.digraph.vertices().filter(move |&other| (with.inflow(other) - without.inflow(other)).abs() > 0.8)
}
