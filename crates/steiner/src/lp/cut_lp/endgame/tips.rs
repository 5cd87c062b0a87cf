//! Branch and cut within one place, always at the leaf with the largest gap.

use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cases::Case;
use crate::lp::cut_lp::CutLp;
use crate::lp::place::for_each_chain;
use crate::tuning::{
    CASES_FEWEST_ROUNDS, CASES_LEAST_GAIN, CASES_MOST_DEPTH, CASES_MOST_FAILURES, CASES_MOST_LEAVES,
    CASES_MOST_ROUNDS, CASES_ROUND_LEAVES, LEAST_CREEP, LP_SMALL_CREEP, PLACE_DUAL_SHARE_RANGE,
    PLACE_SCALED_CREEP, PLACE_SCALED_DUAL_SHARE, PLACE_WELL_SERVED,
};
use rustc_hash::FxHashSet;

/// A leaf of a place's search.
pub(super) struct Tip {
    pub relaxation: CutLp,
    /// By how much the best tree exceeds its bound.
    pub gap: f64,
    /// A guess at what would be left of that if its LP were solved.
    pub guess: f64,
    /// The vertices that have gained too little here.
    pub tried: FxHashSet<Vertex>,
    pub depth: u32,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// It needs at least so many rounds.
    Loose(u32),
    /// More rounds would not close it.
    Settled,
    /// They might, but it has had its share for this visit.
    Lagging,
}

#[derive(Clone, Copy)]
pub(super) struct Goal {
    /// A leaf is split only if its gap is more than this, and is left alone once it is less than that.
    pub much: f64,
    pub little: f64,
    /// No split is tried once they have taken this work.
    pub budget: u64,
}

pub(super) fn deepen(tips: &mut Case<Tip>, goal: Goal, effort: &mut Effort) {
    let (mut spent, mut failures, mut leaves) = (0, 0, tips.leaves().len());
    let urgency = |tip: &Tip| match tip.state {
        _ if tip.gap <= goal.little => 0.0,
        State::Settled => tip.guess,
        _ => tip.gap,
    };
    while let (_, worst) = worst_of(tips, &urgency)
        && let Case::Leaf(tip) = worst
        && tip.gap > goal.little
        && !effort.interrupted()
    {
        if let (State::Loose(rounds), before) = (tip.state, tip.gap) {
            tip.tighten(rounds, goal, effort);
            if tip.depth == 0 && tip.gap < PLACE_WELL_SERVED * before {
                break;
            }
            continue;
        }
        let has_room = tip.depth < CASES_MOST_DEPTH && leaves < CASES_MOST_LEAVES;
        let goes_on =
            has_room && tip.gap > goal.much && spent < goal.budget && failures < CASES_MOST_FAILURES;
        let Some(vertex) = goes_on.then(|| tip.relaxation.most_at_stake(&tip.tried)).flatten() else { break };
        let before = effort.spent();
        match tip.split(vertex, goal, effort) {
            Some(sides) => (*worst, leaves) = (Case::Split(vertex, sides.map(Case::Leaf).into()), leaves + 1),
            None => failures += 1,
        }
        spent += effort.spent() - before;
    }
}

fn worst_of<'a>(case: &'a mut Case<Tip>, urgency: &impl Fn(&Tip) -> f64) -> (f64, &'a mut Case<Tip>) {
    match case {
        Case::Leaf(tip) => (urgency(tip), case),
        Case::Split(_, sides) => {
            let [without, with] = sides.each_mut().map(|side| worst_of(side, urgency));
            std::cmp::max_by(without, with, |a, b| a.0.total_cmp(&b.0))
        }
    }
}

impl Tip {
    pub fn new(relaxation: CutLp, depth: u32) -> Self {
        let ledger = relaxation.ledger();
        let ([gap, guess], state) = (ledger.gaps(), State::Loose(CASES_FEWEST_ROUNDS[1]));
        Self { gap, guess, relaxation, tried: FxHashSet::default(), depth, state }
    }

    /// Without the vertex and with it, if either gains.
    fn split(&mut self, vertex: Vertex, goal: Goal, effort: &mut Effort) -> Option<[Self; 2]> {
        let threads = effort.threads().div_ceil(2);
        let side = |included, effort: &mut Effort| {
            let mut side = self.relaxation.clone();
            side.decide(vertex, included);
            let mut side = Self::new(side, self.depth + 1);
            effort.on_at_most(threads, |effort| side.tighten(CASES_FEWEST_ROUNDS[1], goal, effort));
            side
        };
        let sides: [Self; 2] =
            effort.beside(|effort| side(false, effort), |effort| side(true, effort)).into();
        if sides
            .iter()
            .any(|side| side.gap <= goal.little || side.guess < self.guess - CASES_LEAST_GAIN * self.gap)
        {
            return Some(sides);
        }
        // Whatever goes with it is part of the same tie.
        let [without, with] = sides.each_ref().map(|side| &side.relaxation);
        let goes_along = |&other: &Vertex| (with.inflow(other) - without.inflow(other)).abs() > 0.8;
        self.tried.extend(with.digraph.vertices().filter(goes_along).chain([vertex]));
        None
    }

    fn tighten(&mut self, fewest: u32, goal: Goal, effort: &mut Effort) {
        let (mut own, mut least, [mut gap, mut guess]) =
            (self.relaxation.clone(), self.gap, [self.gap, self.guess]);
        self.state = State::Lagging;
        for round in 1..=CASES_MOST_ROUNDS {
            if self.gap <= goal.little || effort.interrupted() {
                break;
            }
            let (scale, before) = (least / own.steps.typical_dual, guess);
            own.creep = (PLACE_SCALED_CREEP * scale).min(own.creep).clamp(LEAST_CREEP, LP_SMALL_CREEP);
            let most = (PLACE_SCALED_DUAL_SHARE * scale).min(1.0);
            own.steps.dual_share = own.steps.dual_share.min(most).max(most / PLACE_DUAL_SHARE_RANGE);
            own.wants_zero_half = own.allows_zero_half && guess > gap / 10.0;
            own.improve(effort);
            // A flow that is carried from sink to sink might use one up.
            own.rows.retain(|row| !row.arcs().iter().any(|&arc| own.digraph.is_stand_in(arc)));
            own.move_strays();
            [gap, guess] = own.ledger().gaps();
            least = least.min(gap);
            // New cuts first lower a bound.
            if gap <= least.max(1.5 * least) {
                (self.gap, self.relaxation) = (gap, own.clone());
            }
            self.guess = guess.min(least);
            if round >= fewest && guess > least / 2.0 && guess > CASES_ROUND_LEAVES * before {
                self.state = State::Settled;
                break;
            }
        }
        self.relaxation.values = own.values;
    }
}

impl CutLp {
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
