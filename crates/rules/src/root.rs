//! The root of the search, on all threads. The LP and the heuristics take turns for as long as the gap closes.

use crate::crew::{News, Stop};
use crate::forest::Forest;
use crate::heuristic::{crossover, improved, repaired};
use crate::lp::Lp;
use crate::model::Model;
use crate::network::Network;
use crate::tuning::{
    AUDIT_GAIN, FIRST_EPOCH, FIRST_GUIDE, FIRST_MOVES, HEURISTIC_SHARE, IDLE_TURNS, LEAST_CLOSING,
    MOST_MOVES, RIPE, SETTLED, THREADS_OF_START, WORK_PER_MOVE,
};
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
                break;
            }
        }
        Ok(true)
    }

    /// Returns whether the LP has settled.
    fn round(&mut self, &Shift { model, floor, stop, news }: &Shift) -> Result<bool, Failure> {
        let (network, lp, progress) = (&model.network, &mut self.lp, &mut self.progress);
        let cost = self.best.cost(network);
        progress.rounds += 1;
        let added = lp.round(network, self.seed, cost as f64, stop);
        tracing::debug!(progress.rounds, added, lp.bound, lp.cost, best = cost, "a round of the root");
        progress.highest = progress.highest.max(lp.bound);
        let is_settled = added == 0
            && lp.age >= FIRST_GUIDE
            && (lp.cost - lp.bound).abs() < SETTLED * (cost as f64 - lp.cost);
        let shown = floor.max(self.receipt.claim()) as f64;
        if is_settled || lp.may_close(cost) || lp.bound - shown > AUDIT_GAIN * (cost as f64 - shown) {
            let checker = model.checker()?;
            self.receipt = self.receipt.or_higher(lp.audit(network, &checker, &[])?.receipt);
            _ = news.send(News::Bound(self.receipt.bound_at(checker.root())));
        }
        Ok(is_settled)
    }

    fn has_stalled(&mut self, network: &Network) -> bool {
        let Progress { rounds, highest, epoch, .. } = &mut self.progress;
        let gap = self.best.cost(network) as f64 - *highest;
        let is_due = *rounds >= epoch.map_or(FIRST_EPOCH, |(round, _)| round + round / 2);
        is_due
            && epoch.replace((*rounds, gap)).is_some_and(|(_, before)| gap > (1.0 - LEAST_CLOSING) * before)
    }

    /// Anneals the guide's own forest, and now and then the best, as often as there are threads for.
    fn improve(&mut self, &Shift { model, floor, stop, news }: &Shift, guide: &[f64]) {
        let (network, turn) = (&model.network, self.progress.turns);
        let (rounded, before) = (repaired(network, guide, stop), self.best.cost(network));
        let best = crossover(network, self.best.clone(), rounded.clone());
        let count = if best.cost(network) > floor {
            rayon::current_num_threads().div_ceil(THREADS_OF_START)
        } else {
            0
        };
        let start = |index: u64| if (index + turn) % 4 == 3 { &best } else { &rounded };
        let starts = Vec::from_iter((0..count as u64).map(start).cloned());
        let moves = (FIRST_MOVES * (turn + 1)).min(MOST_MOVES);
        let (best, tried) =
            improved(network, (best, &starts), guide, moves, self.seed.wrapping_add(turn), stop);
        self.progress.turns += 1;
        // Starts run side by side, so more of them must not put off the next turn.
        self.progress.heuristic_work +=
            WORK_PER_MOVE * (tried / count.max(1) as u64 + 8 * network.links.len() as u64);
        self.best = best;
        tracing::debug!(
            turn,
            tried,
            rounded = rounded.cost(network),
            best = self.best.cost(network),
            "annealed"
        );
        if self.best.cost(network) < before {
            debug_assert!(self.best.keeps_rule(network));
            _ = news.send(News::Solution(self.best.solution(network)));
        }
    }
}
