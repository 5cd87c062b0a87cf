//! Bounds both children of eight vertices at once, each child in one lane of the vector registers.
//!
//! Floats suggest the multipliers, and integers price them.

use super::grain::{Grain, HARD};
use super::model::Model;
use super::residual::{NONE, Residual};
use super::sweep::{Mask, Sweeper, has};
use crate::bound::lanes::{LANES, Lanes, Simd, vectorise};
use crate::tuning::COVER_LEAST_DOUBT;
use search::Decision;

type Exact = [i64; LANES];

/// Lane `2 * i` has candidate `i` out, and the next lane has it in.
#[derive(Default)]
pub struct Lookahead {
    typical_price: f32,
    grain: Grain,
    tried: Vec<Child>,
    scores: Vec<(f32, u32)>,
    /// For each column, the lanes in which it is out, and those in which it is in.
    decided: Vec<[Mask; 2]>,
    sweeper: Sweeper,
    reduced: Vec<Exact>,
    pub work: u64,
}

#[derive(Clone, Copy)]
pub struct Child {
    pub decision: Decision,
    /// Scaled, like the model.
    pub bound: i64,
}

/// What one lane found, in the terms of the residual that it was run on.
#[derive(Default)]
pub struct Probe {
    /// What the hard rows force, once the lane's candidate is decided.
    pub(super) forced: Vec<Decision>,
    /// What the reduced prices then show of every tree below the threshold.
    deduced: Vec<Decision>,
    shares: Vec<f32>,
    pub(super) multipliers: Vec<f32>,
    pub(super) count_multiplier: f32,
}

impl Lookahead {
    pub const CANDIDATES: usize = LANES / 2;

    pub fn new(model: &Model) -> Self {
        Self { typical_price: model.typical_price, grain: model.grain, ..Self::default() }
    }

    /// Tries up to `count` vertices. The other lanes work on the node itself.
    pub fn run(&mut self, residual: &Residual, count: usize) {
        self.choose(residual, count);
        self.decide(residual);
        vectorise!(self.solve(residual));
        self.work += 1000 + 28 * residual.size();
    }

    /// By lane.
    pub fn tried(&self) -> &[Child] {
        &self.tried
    }

    /// Copies a lane out, with what holds for all its trees that cost less than `threshold`.
    pub fn probe(&self, lane: usize, residual: &Residual, threshold: Option<i64>, probe: &mut Probe) {
        probe.shares.clear();
        probe.shares.extend(self.sweeper.shares.iter().map(|share| share.0[lane]));
        probe.multipliers.clear();
        probe.multipliers.extend(self.sweeper.multipliers.iter().map(|multiplier| multiplier.0[lane]));
        probe.count_multiplier = self.sweeper.count_multiplier.0[lane];
        probe.forced.clear();
        probe.deduced.clear();
        let Some(child) = self.tried.get(lane) else { return };
        let gap = threshold.map_or(i64::MAX, |threshold| threshold - child.bound);
        for (((vertex, _), &[out, inside]), reduced) in
            residual.shares().zip(&self.decided).zip(&self.reduced)
        {
            if has(inside, lane) && vertex != child.decision.variable() {
                probe.forced.push(Decision::new(vertex, true));
            } else if !has(out | inside, lane) && reduced[lane].abs() >= gap {
                probe.deduced.push(Decision::new(vertex, reduced[lane] < 0));
            }
        }
    }

    /// Leaves in `scores` the vertices that are most in doubt, and in most short rows.
    fn choose(&mut self, residual: &Residual, count: usize) {
        self.scores.clear();
        self.scores.extend((0..residual.columns.len() as u32).map(|column| (1e-3, column)));
        for row in &residual.rows {
            let length = row.length as f32;
            let weight =
                (row.penalty as f32).min(self.typical_price) / (self.typical_price * length * length);
            residual.choices(row).iter().for_each(|&column| self.scores[column as usize].0 += weight);
        }
        self.scores.truncate(residual.vertices);
        for (score, (_, share)) in self.scores.iter_mut().zip(residual.shares()) {
            // Leaving a vertex out gains least, unless its share is high.
            score.0 *= COVER_LEAST_DOUBT + share * (1.0 - share) * (1.0 + 1.5 * share);
        }
        if count < self.scores.len() {
            self.scores.select_nth_unstable_by(count, |a, b| b.0.total_cmp(&a.0));
            self.scores.truncate(count);
        }
    }

    /// Gives each child its lane. A vertex that is out forces its partner in each hard row of two.
    fn decide(&mut self, residual: &Residual) {
        self.tried.clear();
        self.decided.clear();
        self.decided.resize(residual.columns.len(), [0; 2]);
        for &(_, column) in &self.scores {
            self.decided[column as usize] = [1 << self.tried.len(), 2 << self.tried.len()];
            let vertex = residual.columns[column as usize].name;
            self.tried.extend(
                [false, true].map(|inside| Child { decision: Decision::new(vertex, inside), bound: 0 }),
            );
        }
        for row in residual.rows.iter().take_while(|row| row.length <= 2) {
            if let (&[a, b], NONE, HARD) = (residual.choices(row), row.member, row.penalty)
                && residual.is_vertex(a.max(b))
            {
                self.decided[a as usize][1] |= self.decided[b as usize][0];
                self.decided[b as usize][1] |= self.decided[a as usize][0];
            }
        }
    }

    #[inline(always)]
    fn solve<S: Simd>(&mut self, simd: S, residual: &Residual) {
        self.sweeper.solve(simd, residual, &self.decided, self.typical_price);
        let bounds = self.price(residual);
        self.tried.iter_mut().zip(bounds).for_each(|(child, bound)| child.bound = bound);
    }

    /// The Lagrangian bound of each lane.
    #[inline(always)]
    fn price(&mut self, residual: &Residual) -> Exact {
        self.reduced.resize(residual.columns.len(), [0; LANES]);
        let reduced = &mut self.reduced[..];
        let count = wholes(&self.sweeper.count_multiplier, self.grain, HARD);
        let mut bounds = [residual.constant; LANES];
        add(&mut bounds, &count, residual.lacking.into());
        for (index, column) in residual.columns.iter().enumerate() {
            reduced[index] = [column.price; LANES];
            if residual.lacking > 0 && index < residual.vertices {
                add(&mut reduced[index], &count, -1);
            }
        }
        for (index, row) in residual.rows.iter().enumerate() {
            let multiplier = wholes(&self.sweeper.multipliers[index], self.grain, row.penalty);
            for &column in residual.choices(row) {
                add(&mut reduced[column as usize], &multiplier, -1);
            }
            match reduced.get_mut(row.member as usize) {
                Some(reduced) => add(reduced, &multiplier, 1),
                None => add(&mut bounds, &multiplier, 1),
            }
        }
        for (index, &[out, inside]) in self.decided.iter().enumerate() {
            for lane in 0..LANES {
                let is_used = has(inside, lane) | (!has(out, lane) & (reduced[index][lane] < 0));
                bounds[lane] += if is_used { reduced[index][lane] } else { 0 };
            }
        }
        bounds
    }
}

impl Probe {
    pub fn copy_from(&mut self, other: &Self) {
        self.forced.clone_from(&other.forced);
        self.deduced.clone_from(&other.deduced);
        self.count_multiplier = other.count_multiplier;
        self.shares.clone_from(&other.shares);
        self.multipliers.clone_from(&other.multipliers);
    }
}

impl Residual {
    /// Takes over a probe's point and decisions. Its own candidate must be decided too. False on a contradiction.
    pub fn follow(&mut self, probe: &Probe) -> bool {
        self.columns.iter_mut().zip(&probe.shares).for_each(|(column, &share)| column.share = share);
        self.rows
            .iter_mut()
            .zip(&probe.multipliers)
            .for_each(|(row, &multiplier)| row.multiplier = multiplier);
        self.count_multiplier = probe.count_multiplier;
        probe.forced.iter().chain(&probe.deduced).all(|&decision| self.decide(decision))
    }
}

// These are plain loops, since a closure that is not inlined would lose the vector instructions.

#[inline(always)]
fn add(sums: &mut Exact, terms: &Exact, factor: i64) {
    for lane in 0..LANES {
        sums[lane] += factor * terms[lane];
    }
}

#[inline(always)]
fn wholes(multipliers: &Lanes, grain: Grain, penalty: i64) -> Exact {
    let mut exact = [0; LANES];
    for (lane, exact) in exact.iter_mut().enumerate() {
        *exact = grain.round(multipliers.0[lane], penalty);
    }
    exact
}
