//! The root of the search, on all threads. The LP and the heuristics take turns for as long as the gap closes.

use crate::crew::{News, Stop};
use crate::forest::Forest;
use crate::heuristic::{Annealing, crossover, repaired_at_once, rounded};
use crate::lp::Lp;
use crate::model::Model;
use crate::network::Network;
use crate::tuning::{
    AUDIT_GAIN, FIRST_EPOCH, FIRST_GUIDE, FIRST_MOVES, FIRST_WEIGHING, HEURISTIC_SHARE, IDLE_TURNS,
    LEAST_CLOSING, MOST_MOVES, RIPE, SEARCHABLE, SEARCHING_RISE, SETTLED, SHARPENED_LINKS, SHARPENING,
    SHARPENING_RISE, THREADS_OF_START, WORK_PER_MOVE,
};
use rayon::prelude::*;
use search::{Cost, Failure, Receipt};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Sender;

pub struct Root {
    pub lp: Lp,
    pub best: Forest,
    /// For the highest bound so far, which the LP's duals may since have left.
    pub receipt: Receipt,
    /// The plain optimum, until the first turn of the heuristics has followed it.
    guide: Option<Vec<f64>>,
    seed: u64,
    pub progress: Progress,
}

/// It is saved with the LP, so that short lives come to the same end as a long one.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    rounds: u64,
    turns: u64,
    /// The latest that have gained nothing, since the LP has settled.
    idle_turns: u32,
    lp_work: u64,
    heuristic_work: u64,
    turn: Option<Turn>,
    /// Of the LP's bounds, checked or not.
    highest: f64,
    /// That after each round.
    history: Vec<f64>,
    /// The round in which progress was last judged, and the gap then.
    epoch: Option<(u64, f64)>,
}

/// Of the heuristics, while it is under way.
#[derive(Serialize, Deserialize)]
struct Turn {
    /// Whether the LP had settled before it, and the best cost then.
    is_settled: bool,
    before: Cost,
    /// Whether its starts are drawn from sharpened values.
    is_sharp: bool,
    /// Whether a life has ended before they were. Drawing them is one long step, which the next must not die in too.
    is_hasty: bool,
    /// Once they are.
    annealing: Option<Annealing>,
}

/// What one slice of the root works with.
pub struct Shift<'a> {
    pub model: &'a Model,
    /// The relaxation's bound.
    pub floor: Cost,
    pub stop: &'a Stop,
    pub news: &'a Sender<News>,
}

impl Root {
    pub fn new(lp: Lp, best: Forest, receipt: Receipt, seed: u64) -> Self {
        Self { lp, best, receipt, guide: None, seed, progress: Progress::default() }
    }

    pub fn begin_with(&mut self, network: &Network, guide: Vec<f64>) {
        self.guide = Some(guide);
        self.begin_turn(network, false);
    }

    pub fn resume(&mut self, network: &Network, mut progress: Progress) {
        progress.turn.take_if(|own| own.annealing.as_ref().is_some_and(|own| !own.fits(network)));
        progress.turn.iter_mut().for_each(|own| own.is_hasty = true);
        self.progress = progress;
    }

    /// At least one step, and more until it `is_due` to end. Returns whether it is closed or has stalled.
    pub fn advance(&mut self, shift: &Shift, is_due: &AtomicBool) -> Result<bool, Failure> {
        let network = &shift.model.network;
        while self.best.cost(network) > shift.floor.max(self.receipt.claim()) {
            if shift.stop.is_set() {
                return Ok(false);
            }
            match self.progress.turn.take() {
                Some(turn) => self.progress.turn = self.improve(shift, turn),
                None => self.bound(shift)?,
            }
            let is_between = self.progress.turn.is_none() && !shift.stop.is_set();
            if is_between && (self.progress.idle_turns >= IDLE_TURNS || self.has_stalled(network)) {
                self.lp.settle(network, self.best.cost(network) as f64, shift.stop);
                self.show(shift)?;
                break;
            } else if is_due.load(Relaxed) || shift.stop.is_set() {
                let annealing = self.progress.turn.as_ref().and_then(|own| own.annealing.as_ref());
                let found = annealing.map(|own| {
                    crossover(network, self.best.clone(), own.outcome(network, self.best.clone()))
                });
                found.into_iter().for_each(|found| self.take(shift, found));
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A round of the LP, after which a turn may be due.
    fn bound(&mut self, shift: &Shift) -> Result<(), Failure> {
        let (network, work, floor) = (&shift.model.network, self.lp.work, shift.floor as f64);
        let is_settled = self.round(shift)?;
        self.progress.lp_work += self.lp.work - work;
        let Progress { highest, lp_work, heuristic_work, .. } = self.progress;
        let is_ripe =
            self.lp.age >= FIRST_GUIDE && highest > floor - RIPE * (self.best.cost(network) as f64 - floor);
        if is_settled || is_ripe && (heuristic_work as f64) < HEURISTIC_SHARE * lp_work as f64 {
            self.begin_turn(network, is_settled);
        }
        Ok(())
    }

    fn begin_turn(&mut self, network: &Network, is_settled: bool) {
        let (before, is_sharp) = (self.best.cost(network), self.is_slower_than(network, SHARPENING_RISE));
        self.progress.turn = Some(Turn { is_settled, before, is_sharp, is_hasty: false, annealing: None });
    }

    /// Returns whether the LP has settled.
    fn round(&mut self, shift @ &Shift { model, floor, stop, .. }: &Shift) -> Result<bool, Failure> {
        let (network, lp, progress) = (&model.network, &mut self.lp, &mut self.progress);
        let cost = self.best.cost(network);
        progress.rounds += 1;
        lp.may_weigh = lp.age + 1 >= FIRST_WEIGHING;
        let added = lp.round(network, self.seed, cost as f64, stop);
        tracing::debug!(progress.rounds, added, lp.bound, lp.cost, best = cost, "a round of the root");
        progress.highest = progress.highest.max(lp.bound);
        progress.history.push(progress.highest);
        let is_settled = added == 0
            && lp.age >= FIRST_GUIDE
            && (lp.cost - lp.bound).abs() < SETTLED * (cost as f64 - lp.cost);
        let shown = floor.max(self.receipt.claim()) as f64;
        if is_settled || lp.may_close(cost) || lp.bound - shown > AUDIT_GAIN * (cost as f64 - shown) {
            self.show(shift)?;
        }
        Ok(is_settled)
    }

    fn show(&mut self, &Shift { model, news, .. }: &Shift) -> Result<(), Failure> {
        let checker = model.checker()?;
        self.receipt = self.receipt.or_higher(self.lp.audit(&model.network, &checker, &[])?.receipt);
        _ = news.send(News::Bound(self.receipt.bound_at(checker.root())));
        Ok(())
    }

    /// Whether it has had so many rounds, and the last third of them have raised the bound by less than this share of the gap.
    fn is_slower_than(&self, network: &Network, (rounds, share): (usize, f64)) -> bool {
        let Progress { highest, ref history, .. } = self.progress;
        let gap = self.best.cost(network) as f64 - highest;
        history.len() >= rounds && highest - history[2 * history.len() / 3] < share * gap
    }

    fn has_stalled(&mut self, network: &Network) -> bool {
        let is_slow = self.is_slower_than(network, SEARCHING_RISE);
        let Progress { rounds, highest, epoch, .. } = &mut self.progress;
        let gap = self.best.cost(network) as f64 - *highest;
        let is_searchable = network.links.len() < SEARCHABLE.0 && gap < SEARCHABLE.1 * *highest;
        let is_due = *rounds >= epoch.map_or(FIRST_EPOCH, |(round, _)| round + round / 2);
        // Beyond 2^53 units the last of them are too fine for the LP, and are left to the search.
        gap <= 0.0 && *rounds >= FIRST_GUIDE.into()
            || is_searchable && is_slow
            || is_due
                && epoch
                    .replace((*rounds, gap))
                    .is_some_and(|(_, before)| gap > (1.0 - LEAST_CLOSING) * before)
    }

    /// One step of a turn. Returns that, unless it has ended.
    fn improve(&mut self, shift @ &Shift { model, stop, .. }: &Shift, mut turn: Turn) -> Option<Turn> {
        let network = &model.network;
        let Some(annealing) = &mut turn.annealing else {
            turn.annealing = Some(self.draw(shift, &turn));
            return Some(turn);
        };
        let guide = self.guide.as_ref().unwrap_or(&self.lp.values);
        annealing.step(network, (&self.best, guide), model.step_moves(), stop);
        if !annealing.has_ended() {
            return Some(turn);
        }
        self.take(shift, annealing.outcome(network, self.best.clone()));
        let (progress, best) = (&mut self.progress, self.best.cost(network));
        tracing::debug!(progress.turns, annealing.tried, best, "annealed");
        // Starts run side by side, so more of them must not put off the next turn.
        progress.heuristic_work +=
            WORK_PER_MOVE * (annealing.tried / starts() as u64 + 8 * network.links.len() as u64);
        progress.idle_turns =
            if turn.is_settled && best == turn.before { progress.idle_turns + 1 } else { 0 };
        (progress.turns, self.guide) = (progress.turns + 1, None);
        None
    }

    /// Forests of the guide's own, and now and then the best, as many as there are threads for.
    fn draw(&mut self, shift @ &Shift { model, floor, stop, .. }: &Shift, turn: &Turn) -> Annealing {
        let (is_sharp, is_hasty) = (turn.is_sharp && !turn.is_hasty, turn.is_hasty);
        let (network, turn, guide) =
            (&model.network, self.progress.turns, self.guide.as_ref().unwrap_or(&self.lp.values));
        let (count, seed) = (starts(), search::mix(self.seed) ^ turn << 16);
        // One LP of a region keeps all threads busy, and a town's does not.
        let lps = (THREADS_OF_START * count * SHARPENED_LINKS / network.links.len()).clamp(1, count);
        let sharpen =
            |index: usize| self.lp.clone().sharpened(network, SHARPENING, seed ^ index as u64, stop);
        let (sharp, work): (Vec<_>, Vec<u64>) =
            (0..lps * usize::from(is_sharp)).into_par_iter().with_max_len(1).map(sharpen).unzip();
        let draw = |index: usize| match is_hasty {
            true => repaired_at_once(network, guide),
            false => rounded(network, sharp.get(index % lps).unwrap_or(guide), seed ^ index as u64, stop),
        };
        let mut starts: Vec<_> = (0..count).into_par_iter().with_max_len(1).map(draw).collect();
        let best = starts.iter().fold(self.best.clone(), |best, own| crossover(network, best, own.clone()));
        starts.iter_mut().zip(turn..).filter(|own| own.1 % 4 == 3).for_each(|(own, _)| own.clone_from(&best));
        starts.retain(|_| best.cost(network) > floor);
        self.progress.heuristic_work += work.first().unwrap_or(&0);
        self.take(shift, best);
        Annealing::new(starts, (FIRST_MOVES * (turn + 1)).min(MOST_MOVES[usize::from(is_sharp)]), seed)
    }

    /// A plan that is no worse than the best.
    fn take(&mut self, &Shift { model: Model { network, .. }, news, .. }: &Shift, found: Forest) {
        if std::mem::replace(&mut self.best, found).cost(network) > self.best.cost(network) {
            debug_assert!(self.best.keeps_rule(network));
            _ = news.send(News::Solution(self.best.solution(network)));
        }
    }
}

fn starts() -> usize {
    rayon::current_num_threads().div_ceil(THREADS_OF_START)
}
