//! The root of the search, on all threads. The LP and the heuristics take turns for as long as the gap closes.

use crate::crew::{News, Stop};
use crate::forest::Forest;
use crate::heuristic::{crossover, improved, rounded};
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
use std::sync::mpsc::Sender;

pub struct Root {
    pub lp: Lp,
    pub best: Forest,
    /// For the highest bound so far, which the LP's duals may since have left.
    pub receipt: Receipt,
    /// The plain optimum, until the first turn of the heuristics has followed it.
    pub guide: Option<Vec<f64>>,
    seed: u64,
    progress: Progress,
}

#[derive(Default)]
struct Progress {
    rounds: u64,
    turns: u64,
    /// The latest that have gained nothing, since the LP has settled.
    idle_turns: u32,
    heuristic_work: u64,
    /// Of the LP's bounds, checked or not.
    highest: f64,
    /// That after each round.
    history: Vec<f64>,
    /// The round in which progress was last judged, and the gap then.
    epoch: Option<(u64, f64)>,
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

    pub fn work(&self) -> u64 {
        self.lp.work + self.progress.heuristic_work
    }

    /// Until it has done so much work in all. Returns whether it is closed or has stalled.
    pub fn advance(&mut self, shift: &Shift, until: u64) -> Result<bool, Failure> {
        let network = &shift.model.network;
        if let Some(guide) = self.guide.take() {
            self.improve(shift, &guide);
        }
        while self.best.cost(network) > shift.floor.max(self.receipt.claim()) {
            if shift.stop.is_set() || self.work() >= until {
                return Ok(false);
            }
            let is_settled = self.round(shift)?;
            let (floor, before) = (shift.floor as f64, self.best.cost(network));
            let is_ripe =
                self.lp.age >= FIRST_GUIDE && self.progress.highest > floor - RIPE * (before as f64 - floor);
            if is_settled
                || is_ripe && (self.progress.heuristic_work as f64) < HEURISTIC_SHARE * self.lp.work as f64
            {
                self.improve(shift, &self.lp.values.clone());
                let is_idle = is_settled && self.best.cost(network) == before;
                self.progress.idle_turns = if is_idle { self.progress.idle_turns + 1 } else { 0 };
            }
            if !shift.stop.is_set() && (self.progress.idle_turns >= IDLE_TURNS || self.has_stalled(network)) {
                self.lp.settle(network, self.best.cost(network) as f64, shift.stop);
                self.show(shift)?;
                break;
            }
        }
        Ok(true)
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
        is_searchable && is_slow
            || is_due
                && epoch
                    .replace((*rounds, gap))
                    .is_some_and(|(_, before)| gap > (1.0 - LEAST_CLOSING) * before)
    }

    /// Anneals forests of the guide's own, and now and then the best, as often as there are threads for.
    fn improve(&mut self, &Shift { model, floor, stop, news }: &Shift, guide: &[f64]) {
        let (network, turn, before) = (&model.network, self.progress.turns, self.best.cost(&model.network));
        let (count, seed) =
            (rayon::current_num_threads().div_ceil(THREADS_OF_START), search::mix(self.seed) ^ turn << 16);
        let is_sharp = self.is_slower_than(network, SHARPENING_RISE);
        // One LP of a region keeps all threads busy, and a town's does not.
        let lps = (THREADS_OF_START * count * SHARPENED_LINKS / network.links.len()).clamp(1, count);
        let sharpen =
            |index: usize| self.lp.clone().sharpened(network, SHARPENING, seed ^ index as u64, stop);
        let (sharp, work): (Vec<_>, Vec<u64>) =
            (0..lps * usize::from(is_sharp)).into_par_iter().with_max_len(1).map(sharpen).unzip();
        let draw = |index: usize| {
            rounded(network, sharp.get(index % lps).map_or(guide, Vec::as_slice), seed ^ index as u64, stop)
        };
        let mut starts: Vec<_> = (0..count).into_par_iter().with_max_len(1).map(draw).collect();
        let rounded = starts[0].cost(network);
        let best = starts.iter().fold(self.best.clone(), |best, own| crossover(network, best, own.clone()));
        starts.iter_mut().zip(turn..).filter(|own| own.1 % 4 == 3).for_each(|(own, _)| own.clone_from(&best));
        starts.retain(|_| best.cost(network) > floor);
        let moves = (FIRST_MOVES * (turn + 1)).min(MOST_MOVES[usize::from(is_sharp)]);
        let (best, tried) = improved(network, (best, &starts), guide, moves, seed, stop);
        self.progress.turns += 1;
        // Starts run side by side, so more of them must not put off the next turn.
        self.progress.heuristic_work += work.first().unwrap_or(&0)
            + WORK_PER_MOVE * (tried / count as u64 + 8 * network.links.len() as u64);
        self.best = best;
        tracing::debug!(turn, tried, rounded, best = self.best.cost(network), "annealed");
        if self.best.cost(network) < before {
            debug_assert!(self.best.keeps_rule(network));
            _ = news.send(News::Solution(self.best.solution(network)));
        }
    }
}
