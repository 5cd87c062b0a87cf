//! The leaves of a place's search, each with an LP of its own.

use super::quota::Quota;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::state::Round;
use crate::lp::place::for_each_chain;
use crate::tuning::{
    CASES_FEWEST_ROUNDS, CASES_LEMMA_SHARE, CASES_MOST_DEPTH, CASES_MOST_ROUNDS, CASES_OWN_SHARES,
    CASES_ROUND_LEAVES, CELL_MOST_ROWS, CLOSING_PERIOD, CLOSING_SHARE, CLOSING_WORK_PER_ENTRY, LEAST_CREEP,
    LP_SMALL_CREEP, PLACE_DUAL_SHARE_RANGE, PLACE_SCALED_CREEP, PLACE_SCALED_DUAL_SHARE, STREETS_CALM_ROWS,
    STREETS_COOLING, STREETS_CUTTING_LEAVES, STREETS_CUTTING_PATIENCE, STREETS_OWN_SHARE,
    STREETS_THIN_CREEPS,
};
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// A leaf of a place's search.
pub(super) struct Tip {
    pub relaxation: CutLp,
    pub lemmas: Option<Arc<Lemmas>>,
    /// By how much the best tree exceeds its bound.
    pub gap: f64,
    /// A guess at what would be left of that if its LP were solved.
    pub guess: f64,
    /// The vertices that have gained too little here.
    pub tried: FxHashSet<Vertex>,
    pub depth: u32,
    pub state: State,
    /// Whether a better tree has been sought among its values.
    pub was_rival: bool,
    /// If it has paused between two rounds: the LP of the last, which may have a worse bound, and how far they have come.
    pub tightening: Option<Box<(CutLp, Rounds)>>,
    /// The splits that are being tried, and whether it has yet to choose among them by their first rounds.
    pub trials: Vec<Trial>,
    pub is_screening: bool,
}

/// A split that is being tried. Its side without the vertex comes first.
pub(super) type Trial = (Vertex, [Tip; 2]);

/// The searches that a leaf takes as they are.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct Lemmas {
    pub numbers: Vec<usize>,
    /// What they take from each arc, and their term of the gap.
    pub charges: Vec<f64>,
    pub gap: f64,
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Rounds {
    count: u32,
    /// The least gap so far, and the last round's gap and guess.
    least: f64,
    last: [f64; 2],
    /// The last round that has gained much, and its guess.
    mark: (u32, f64),
}

#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) enum State {
    /// It needs at least so many rounds.
    Loose(u32),
    /// More rounds would not close it.
    Settled,
    /// They might, but it has had its share for this visit.
    Lagging,
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Goal {
    /// A leaf is split only if its gap is more than this, and is left alone once it is less than that.
    pub much: f64,
    pub little: f64,
    /// No split is tried once they have taken this work.
    pub budget: u64,
    /// Whether the cuts of a large place have stopped paying.
    pub has_stalled: bool,
    /// Those that a leaf has in one step.
    pub rounds: u32,
}

impl Tip {
    /// The LP has paid for its lemmas.
    pub fn new(relaxation: CutLp, lemmas: Option<Arc<Lemmas>>, depth: u32) -> Self {
        let ([gap, guess], state) =
            (relaxation.gaps(lemmas.as_deref()), State::Loose(CASES_FEWEST_ROUNDS[1]));
        let (tried, tightening, trials) = Default::default();
        Self {
            gap,
            guess,
            relaxation,
            lemmas,
            tried,
            depth,
            state,
            was_rival: false,
            tightening,
            trials,
            is_screening: false,
        }
    }

    /// Whether its lemmas account for much of its gap. No split would then gain as much as theirs.
    pub fn is_blocked(&self) -> bool {
        let (Some(lemmas), CutLp { values, aim, .. }) = (&self.lemmas, &self.relaxation) else {
            return false;
        };
        let more = |(arc, charge): (usize, &f64)| charge * (values[arc] - f64::from(aim[arc]));
        let excess: f64 = lemmas.charges.iter().enumerate().map(more).sum();
        self.state == State::Settled && excess.abs() + lemmas.gap > CASES_LEMMA_SHARE * self.guess
    }

    pub fn can_be_split(&self) -> bool {
        (self.depth as usize) < CASES_MOST_DEPTH
    }

    pub fn is_loose(&self) -> bool {
        matches!(self.state, State::Loose(_))
    }

    /// Whether it is a whole place with drops, whose cuts gain more than a split would.
    pub fn is_patient(&self) -> bool {
        self.depth == 0 && self.relaxation.has_taps()
    }

    /// It goes by the LP's own gap, once that is known.
    pub fn urgency(&self) -> f64 {
        if self.state == State::Settled { self.guess } else { self.gap }
    }

    /// Whether it has used up its rounds, and more would gain more than a split. Only drops take so many.
    pub fn only_lags(&self) -> bool {
        self.state == State::Lagging
            && self.trials.is_empty()
            && self.relaxation.has_taps()
            && self.guess < STREETS_OWN_SHARE * self.gap
    }

    /// Those that it has had, while it is loose.
    pub fn rounds(&self) -> u32 {
        self.tightening.as_ref().map_or(0, |paused| paused.1.count)
    }

    /// It pauses after its first round, and then after each so many as the `goal` says, or once the `quota` is used up.
    pub fn tighten(&mut self, goal: Goal, quota: &Quota, effort: &mut Effort) {
        let State::Loose(fewest) = self.state else { return };
        let first = Rounds { count: 0, least: self.gap, last: [self.gap, self.guess], mark: (0, self.guess) };
        let (mut own, mut rounds) =
            self.tightening.take().map_or_else(|| (self.relaxation.clone(), first), |paused| *paused);
        let begun = rounds.count;
        self.state = loop {
            if rounds.count == CASES_MOST_ROUNDS || self.gap <= goal.little || effort.interrupted() {
                break State::Lagging;
            } else if rounds.count > begun
                && (begun == 0 || rounds.count >= begun + goal.rounds || quota.is_used_up())
            {
                self.tightening = Some((own, rounds).into());
                return;
            }
            let (Rounds { count, least, last: [gap, before], .. }, spent) = (rounds, effort.spent());
            let scale = least / own.steps.typical_dual;
            own.creep = (PLACE_SCALED_CREEP * scale).min(own.creep).clamp(LEAST_CREEP, LP_SMALL_CREEP);
            // The duals' noise adds up over the rows, and must stay well below the gap.
            let calm = if own.has_taps() { STREETS_CALM_ROWS / own.rows.len() as f64 } else { 1.0 };
            let most = (PLACE_SCALED_DUAL_SHARE * scale * calm.min(1.0)).min(1.0);
            own.steps.dual_share = own.steps.dual_share.min(most).max(most / PLACE_DUAL_SHARE_RANGE);
            // A side's first search for cuts is on its parent's values.
            own.wants_zero_half = own.allows_zero_half
                && before > gap / 10.0
                && (count > 0 || !own.has_taps() || self.depth == 0);
            // New rows would only renew the lag of a leaf that is about to close, and long steps its noise.
            if own.has_long_chains() && before < CLOSING_SHARE * gap && count % CLOSING_PERIOD != 0 {
                own.round = Round::Separated(CLOSING_WORK_PER_ENTRY * own.size() as u64);
                own.steps.dual_share /= 2.0;
            } else if own.has_taps() && before < CLOSING_SHARE * gap && count > 0 {
                own.steps.dual_share *= STREETS_COOLING;
            }
            own.improve(effort);
            quota.spend(effort.spent() - spent);
            // A flow that is carried from sink to sink might use one up.
            own.rows.retain(|row| !row.arcs().iter().any(|&arc| own.digraph.is_stand_in(arc)));
            own.move_strays();
            own.round_values();
            let [gap, guess] = own.gaps(self.lemmas.as_deref());
            let least = least.min(gap);
            rounds = Rounds { count: count + 1, least, last: [gap, guess], ..rounds };
            // New cuts first lower a bound.
            if gap <= least.max(1.5 * least) {
                (self.gap, self.relaxation) = (gap, own.clone());
            }
            self.guess = guess.min(least);
            let (patience, leaves) = match self.is_patient() {
                true if own.rows.len() > 2 * CELL_MOST_ROWS => (CASES_MOST_ROUNDS, STREETS_CUTTING_LEAVES),
                true => (STREETS_CUTTING_PATIENCE, STREETS_CUTTING_LEAVES),
                false => (1, CASES_ROUND_LEAVES),
            };
            let gains = guess < leaves * rounds.mark.1;
            if gains || patience == 1 || count == 0 {
                rounds.mark = (rounds.count - u32::from(!gains), guess);
            }
            if rounds.count >= fewest.max(rounds.mark.0 + patience) && own.is_worth_a_split([least, guess]) {
                break State::Settled;
            }
        };
        self.relaxation.values = own.values;
    }
}

impl CutLp {
    /// Takes what they charge off its costs.
    pub(super) fn pay_for(&mut self, lemmas: &Lemmas) {
        let paid = self.steps.frozen_duals().zip(&lemmas.charges).map(|(paid, charge)| paid + charge);
        self.steps = self.steps.beside(paid.collect(), self.chains.as_deref());
    }

    /// As [`Ledger::gaps`](crate::lp::place::Ledger::gaps), for a leaf.
    fn gaps(&self, lemmas: Option<&Lemmas>) -> [f64; 2] {
        // The discount lifts thousands of idle arcs a little, and together they cost as much as a small gap.
        let thin = if self.has_taps() { STREETS_THIN_CREEPS * self.creep } else { 0.0 };
        self.ledger().gaps(thin).map(|gap| gap + lemmas.map_or(0.0, |lemmas| lemmas.gap))
    }

    /// Whether so much of a leaf's `gap` is the LP's own, by the `guess`, that more rounds would not close it.
    pub(super) fn is_worth_a_split(&self, [gap, guess]: [f64; 2]) -> bool {
        let share = if self.has_taps() {
            STREETS_OWN_SHARE
        } else {
            CASES_OWN_SHARES[usize::from(self.has_long_chains())]
        };
        guess > share * gap
    }

    /// The steps leave alone the chains that are in no row, so each of those goes as far as is cheapest.
    fn move_strays(&mut self) {
        let mut is_held = vec![false; self.values.len()];
        self.rows.iter().flat_map(|row| row.arcs()).for_each(|&arc| is_held[arc as usize] = true);
        let paid = Vec::from_iter(self.steps.frozen_duals());
        let Self { digraph, chains, aim, values, .. } = self;
        for_each_chain(chains.as_deref(), paid.len(), |chain| {
            let arcs = || chain.iter().map(|&arc| arc as usize).take_while(|&arc| digraph.alive[arc]);
            if arcs().any(|arc| is_held[arc] || digraph.costs[arc / 2] == 0) {
                return;
            }
            let (mut sum, mut least, mut length) = (0.0, 0.0, 0);
            for (count, arc) in (1..).zip(arcs()) {
                // A tie goes to the best tree.
                sum += digraph.costs[arc / 2] as f64 - paid[arc] + if aim[arc] { -1e-4 } else { 1e-4 };
                (least, length) = if sum < least { (sum, count) } else { (least, length) };
            }
            arcs().enumerate().for_each(|(index, arc)| values[arc] = f64::from(index < length));
        });
    }
}
