//! Bounds one node of a branch and cut, for the shared search and for a window's.

use crate::Stop;
use crate::branching::History;
use crate::heuristic;
use crate::layout::Layout;
use crate::lp::{Exact, Lp, Program, Saved};
use crate::tuning::{
    CATCHING_UP, FRACTIONAL, NEARLY_WHOLE, NODE_ROUNDS, NODE_STALL, NODE_STEPS, NOISE_OF_DUALS,
    ROUNDING_LEVELS, Trials, WHOLE,
};
use linear::{Candidate, Pseudocosts, Status};
use search::{Cost, Decision};
use std::sync::{Arc, Mutex, PoisonError};

pub enum Verdict {
    Closed,
    Split(Decision),
    Stopped,
}

/// What a node asks of its search.
pub trait Judge {
    fn cutoff(&self) -> Cost;

    fn offer(&mut self, layout: Layout);

    /// Asked when the LP's bound seems to reach the cutoff.
    fn closes(&mut self, lp: &Lp) -> bool;
}

/// Whether the LP's bound closes its node.
fn is_closed(program: &Program, lp: &Lp, judge: &mut dyn Judge) -> bool {
    lp.bound > program.target(judge.cutoff()) && judge.closes(lp)
}

/// The same once its duals are refined, if it lacks no more than they may have lost. Otherwise they stay as they are.
fn closes_exactly(program: &Program, lp: &mut Lp, judge: &mut dyn Judge, stop: Stop) -> bool {
    let cutoff = judge.cutoff() as f64;
    let loss = (cutoff - lp.bound).abs().max(NOISE_OF_DUALS[0] * cutoff);
    if loss < 0.1 || loss > NOISE_OF_DUALS[1] * cutoff {
        return false;
    }
    let mut refined = lp.clone();
    refined.refine(program, loss, stop);
    judge.closes(&refined).then(|| *lp = refined).is_some()
}

pub struct Bounder {
    pub exact: Exact,
    /// Whether nodes begin with first-order steps.
    is_rough: bool,
    pub pseudocosts: Arc<Mutex<Pseudocosts>>,
    history: History,
    trials: Trials,
}

impl Bounder {
    pub fn new(program: &Program, from: &Saved, is_rough: bool, trials: Trials) -> Self {
        let (pseudocosts, history) = Default::default();
        let mut bounder = Self { exact: Exact::new(program), is_rough, pseudocosts, history, trials };
        bounder.restore(from);
        bounder
    }

    pub fn save(&self) -> Saved {
        Saved { lp: self.exact.lp.clone(), basis: (!self.is_rough).then(|| self.exact.basis()) }
    }

    pub fn restore(&mut self, saved: &Saved) {
        self.exact.lp.clone_from(&saved.lp);
        self.exact.lp.work = 0;
        if !self.is_rough {
            self.exact.reload(saved.basis.as_ref());
        }
    }

    pub fn bound(
        &mut self,
        program: &Program,
        code: &[Decision],
        judge: &mut dyn Judge,
        stop: Stop,
    ) -> Verdict {
        let Self { exact, pseudocosts, history, is_rough, trials } = self;
        let seed = code.iter().fold(0, |seed, own| search::mix(seed ^ u64::from(own.variable())));
        let parent = exact.lp.as_parent_of(code);
        exact.lp.enter(program, code);
        if *is_rough {
            let lp = &mut exact.lp;
            let lag =
                if parent.is_some() { 0 } else { (CATCHING_UP[0] * code.len() as u64).min(CATCHING_UP[1]) };
            let is_closed = step(program, lp, NODE_ROUNDS.map(|rounds| rounds + lag), seed, judge, stop);
            if !is_closed && stop() {
                return Verdict::Stopped;
            }
            let mut pseudocosts = pseudocosts.lock().unwrap_or_else(PoisonError::into_inner);
            if let Some((&last, (value, level))) = code.last().zip(parent) {
                let split = candidate(program, (last.variable() as usize, value));
                pseudocosts.learn(split, last.included(), lp.level() - level);
            }
            // If the values are nearly whole the simplex method ends soon, and steps would not.
            let is_nearly_whole = lp.fractional(FRACTIONAL).count() < NEARLY_WHOLE;
            let chosen = pseudocosts.choose(lp.fractional(FRACTIONAL).map(|own| candidate(program, own)));
            drop(pseudocosts);
            match chosen {
                _ if is_closed => return Verdict::Closed,
                Some(own) if !is_nearly_whole => {
                    return Verdict::Split(Decision::new(own.column, own.value > 0.5));
                }
                _ => exact.reload(None),
            }
        }
        if cut(program, exact, seed, judge, stop) {
            return Verdict::Closed;
        } else if stop() {
            return Verdict::Stopped;
        }
        let is_whole = exact.lp.fractional(WHOLE).next().is_none();
        if is_whole {
            let has = exact.lp.guide(program).usage.into_iter().map(|usage| usage > 0.5).collect();
            heuristic::without_dead_ends(program.map(), has).into_iter().for_each(|own| judge.offer(own));
        }
        if is_whole || code.len().is_multiple_of(ROUNDING_LEVELS) {
            round_off(program, &mut exact.lp, judge, stop);
            exact.solve(program, program.target(judge.cutoff()), stop);
            if is_closed(program, &exact.lp, judge) || closes_exactly(program, &mut exact.lp, judge, stop) {
                return Verdict::Closed;
            }
        }
        let decision = history.choose(program, exact, program.target(judge.cutoff()), *trials, stop);
        match decision.or_else(|| exact.lp.any_free()) {
            Some(decision) => Verdict::Split(decision),
            None if judge.closes(exact.lp.price_a_broken_row(program, stop)) => Verdict::Closed,
            None => Verdict::Stopped,
        }
    }
}

/// Once the core is decided the trees are nearly whole, so its columns come first, and the dear ones of those.
fn candidate(program: &Program, (column, value): (usize, f64)) -> Candidate {
    let dearness = ((program.costs[column] + 1.0) / program.typical).powf(0.25);
    Candidate {
        column: column as u32,
        value,
        guess: if program.is_of_core[column] { dearness } else { 0.3 * dearness },
    }
}

/// Takes rounds of first-order steps, for as long as they may close the node. Returns whether they have.
fn step(
    program: &Program,
    lp: &mut Lp,
    [least, most]: [u64; 2],
    seed: u64,
    judge: &mut dyn Judge,
    stop: Stop,
) -> bool {
    for round in 0.. {
        if is_closed(program, lp, judge) {
            return true;
        } else if stop() {
            break;
        }
        let is_hopeful = lp.cost.max(2.0 * lp.bound - lp.cost) > program.target(judge.cutoff());
        if round >= if is_hopeful { most } else { least } {
            if lp.cost < program.target(judge.cutoff()) {
                round_off(program, lp, judge, stop);
            }
            break;
        } else if round > 0 {
            lp.renew_rows(program, round % 2 == 0, seed ^ round, stop);
        }
        lp.step(program, NODE_STEPS.0, NODE_STEPS.1, stop);
    }
    false
}

/// Solves and adds rows, for as long as that pays. Returns whether the node is closed.
fn cut(program: &Program, exact: &mut Exact, seed: u64, judge: &mut dyn Judge, stop: Stop) -> bool {
    let (mut earlier, mut plain) = (None::<f64>, 0);
    for round in 0.. {
        let status = exact.solve(program, program.target(judge.cutoff()), stop);
        if is_closed(program, &exact.lp, judge) {
            return true;
        }
        let (bound, before) = (exact.lp.bound, earlier.replace(exact.lp.bound));
        let has_stalled = before
            .is_some_and(|before| bound - before < NODE_STALL.0 * (program.target(judge.cutoff()) - before));
        let is_due = has_stalled && plain <= NODE_STALL.1 && exact.lp.fractional(WHOLE).next().is_some();
        if status != Status::Optimal || is_due || stop() {
            break;
        }
        match exact.renew_rows(program, !has_stalled, search::mix(seed ^ round), stop) {
            [0, 0] => break,
            [added, _] => plain = added,
        }
    }
    false
}

fn round_off(program: &Program, lp: &mut Lp, judge: &mut dyn Judge, stop: Stop) {
    lp.work += 400 * program.map().edges().len() as u64;
    heuristic::guided(program.map(), &lp.guide(program).usage, stop)
        .into_iter()
        .for_each(|own| judge.offer(own));
}
