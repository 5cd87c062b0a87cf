//! The root of the search, on all threads. The LP and the heuristics take turns for as long as the gap closes.

use crate::crew::{News, Stop};
use crate::forest::Forest;
use crate::heuristic::{improved, repaired};
use crate::lp::Lp;
use crate::model::Model;
use crate::network::Network;
use crate::tuning::{
    AUDIT_GAIN, FIRST_EPOCH, FIRST_MOVES, HEURISTIC_SHARE, LEAST_CLOSING, MOST_MOVES, MOST_STEPS,
    WORK_PER_MOVE,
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
    round: u64,
    turns: u64,
    heuristic_work: u64,
    /// The round in which progress is next judged, and the gap when it last was.
    epoch: (u64, f64),
    highest: f64,
}

#[derive(PartialEq)]
pub enum Ending {
    /// It is closed, or has stalled.
    Over,
    Unfinished,
}

impl Root {
    pub fn new(lp: Lp, best: Forest, receipt: Receipt, seed: u64) -> Self {
        let epoch = (FIRST_EPOCH, f64::INFINITY);
        Self {
            lp,
            best,
            receipt,
            guide: None,
            seed,
            round: 0,
            turns: 0,
            heuristic_work: 0,
            epoch,
            highest: 0.0,
        }
    }

    pub fn work(&self) -> u64 {
        self.lp.work + self.heuristic_work
    }

    /// Until it has done so much work in all. `floor` is the relaxation's bound.
    pub fn advance(
        &mut self,
        model: &Model,
        floor: Cost,
        until: u64,
        stop: &Stop,
        news: &Sender<News>,
    ) -> Result<Ending, Failure> {
        let (network, checker) = (&model.network, model.checker()?);
        if let Some(guide) = self.guide.take() {
            self.improve(network, &guide, floor, stop, news);
        }
        while !stop.is_set() && self.work() < until {
            let cost = self.best.cost(network);
            if floor.max(self.receipt.claim()) >= cost {
                return Ok(Ending::Over);
            }
            self.round += 1;
            self.lp.renew_rows(network, search::mix(self.seed) ^ self.round, stop);
            self.lp.step(network, (60 + 6 * self.round as u32).min(MOST_STEPS), cost as f64, stop);
            self.lp.balance *=
                (self.round as f64 / (self.round + 1) as f64).powf(if self.round > 20 { 0.5 } else { 0.0 });
            self.highest = self.highest.max(self.lp.bound);
            let shown = floor.max(self.receipt.claim()) as f64;
            if self.lp.bound - shown > AUDIT_GAIN * (cost as f64 - shown) || self.lp.may_close(cost) {
                self.receipt = self.receipt.or_higher(self.lp.audit(network, &checker, &[])?.receipt);
                _ = news.send(News::Bound(self.receipt.bound_at(checker.root())));
            }
            // Until then the values say less than the plain optimum did.
            let is_ripe = self.lp.cost > floor as f64 - (cost - floor) as f64;
            if is_ripe && (self.heuristic_work as f64) < HEURISTIC_SHARE * self.lp.work as f64 {
                self.improve(network, &self.lp.values.clone(), floor, stop, news);
            }
            if self.round >= self.epoch.0 {
                let gap = self.best.cost(network) as f64 - self.highest;
                if gap > (1.0 - LEAST_CLOSING) * self.epoch.1 {
                    return Ok(Ending::Over);
                }
                self.epoch = (self.round + self.round / 2, gap);
            }
        }
        Ok(Ending::Unfinished)
    }

    /// Anneals the guide's own forest and the best, as often as there are threads for.
    fn improve(&mut self, network: &Network, guide: &[f64], floor: Cost, stop: &Stop, news: &Sender<News>) {
        let (rounded, before) = (repaired(network, guide, stop), self.best.cost(network));
        let windows = (network.roots as usize).div_ceil(crate::tuning::EXCHANGES_IN_WINDOW);
        let count =
            if rounded.cost(network) <= floor { 0 } else { rayon::current_num_threads().div_ceil(windows) };
        let start = |index: usize| {
            if (index + self.turns as usize).is_multiple_of(2) { &rounded } else { &self.best }
        };
        let starts = Vec::from_iter((0..count).map(start).cloned());
        self.turns += 1;
        let best = crate::heuristic::crossover(network, self.best.clone(), rounded.clone());
        let moves = (FIRST_MOVES * self.turns).min(MOST_MOVES);
        let (best, tried) =
            improved(network, (best, &starts), guide, moves, self.seed.wrapping_add(self.turns), stop);
        self.heuristic_work += WORK_PER_MOVE * (tried + 8 * network.links.len() as u64);
        self.best = best;
        if self.best.cost(network) < before {
            debug_assert!(self.best.keeps_rule(network));
            _ = news.send(News::Solution(self.best.solution(network)));
        }
    }
}
