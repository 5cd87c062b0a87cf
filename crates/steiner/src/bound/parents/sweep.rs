//! Moves the prices towards the LP's optimum, under other decisions in each lane.
//!
//! This is the proximal point method, with one sweep of coordinate ascent for each step. A vertex's share is its
//! last one less its net price times the step's length. Each row in turn sets its price so that its parents' shares meet
//! its own.

use super::rows::Rows;
use super::{HIGHEST, Point};
use crate::bound::lanes::{Lanes, Simd, Wide};
use crate::bound::subgraph::Status;
use crate::tuning::{
    PARENTS_BONUS_DAMPING, PARENTS_FIRST_STEP, PARENTS_PRICE_DAMPING, PARENTS_STEP_GROWTH, PARENTS_SWEEPS,
};
use search::Decision;

/// Where a decided vertex is put, so far outside [0, 1] that no row brings it back.
const FAR: f32 = 1e9;

#[derive(Default)]
pub struct Sweeper {
    /// By vertex: its share at the last step, and the one that the present prices ask for, not yet cut to [0, 1].
    pub shares: Vec<Lanes>,
    targets: Vec<Lanes>,
    /// By row: its price, and one over how many shares move with that.
    pub prices: Vec<Lanes>,
    reaches: Vec<Lanes>,
    pub bonus: Lanes,
}

impl Sweeper {
    /// `tried` has a decision for each of the first lanes.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        rows: &Rows,
        point: &Point,
        tried: &[Decision],
        typical_price: f32,
    ) {
        let mut length = PARENTS_FIRST_STEP / typical_price;
        self.load(simd, rows, point, length);
        for (lane, decision) in tried.iter().enumerate() {
            self.targets[decision.variable() as usize].0[lane] = if decision.included() { FAR } else { -FAR };
        }
        for _ in 0..PARENTS_SWEEPS {
            self.sweep(simd, rows, length);
            self.step(simd, rows);
            length *= PARENTS_STEP_GROWTH;
        }
    }

    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, rows: &Rows, point: &Point, length: f32) {
        let splat = |value| Wide::splat(simd, value).lanes();
        self.shares.resize(point.shares.len(), Lanes::default());
        self.targets.resize(point.shares.len(), Lanes::default());
        self.prices.clear();
        self.reaches.clear();
        self.bonus = splat(point.bonus);
        for row in &rows.rows {
            let (vertex, price) =
                (row.vertex as usize, point.prices[row.vertex as usize].min(row.ceiling as f32));
            self.prices.push(splat(price));
            self.shares[vertex] = splat(point.shares[vertex]);
            let is_in = point.statuses[vertex] == Status::In;
            self.targets[vertex].0[0] = if is_in { FAR } else { point.shares[vertex] - length * price };
        }
        for (row, price) in rows.rows.iter().zip(&self.prices) {
            let mut moving = PARENTS_PRICE_DAMPING;
            for &(parent, cost) in &rows.parents[row.parents.clone()] {
                self.targets[parent as usize].0[0] += length * (price.0[0] - cost).max(0.0);
                moving += f32::from(point.shares[parent as usize] > 0.0);
            }
            self.reaches.push(splat(1.0 / moving));
        }
        for row in &rows.rows {
            let target = &mut self.targets[row.vertex as usize];
            *target = splat(target.0[0]);
        }
    }

    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, rows: &Rows, length: f32) {
        let [zero, one, length, per_share] =
            [0.0, 1.0, length, 1.0 / length].map(|value| Wide::splat(simd, value));
        let targets = &mut self.targets[..];
        let bonus = self.bonus.get(simd);
        // What the root supplies, and how fast that grows with its bonus.
        let (mut from_root, mut stiffness) = (zero, Wide::splat(simd, PARENTS_BONUS_DAMPING));
        for ((row, price), reach) in rows.rows.iter().zip(&mut self.prices).zip(&mut self.reaches) {
            let (parents, old) = (&rows.parents[row.parents.clone()], price.get(simd));
            let (own, rate) = (targets[row.vertex as usize].get(simd), reach.get(simd) * per_share);
            // The price at which demand is met, if the parents so far are all that it reaches.
            let mut level = own.min(one).max(zero).mul_add(rate, old);
            let mut new = level.min(Wide::splat(simd, row.ceiling as f32));
            for &(parent, cost) in parents {
                level = level - targets[parent as usize].get(simd).min(one).max(zero) * rate;
                new = new.min(level.max(Wide::splat(simd, cost)));
            }
            let cap = Wide::splat(simd, row.from_root as f32) - bonus;
            let capped = new.min(cap).max(zero);
            if row.from_root <= HIGHEST {
                let slope = one / reach.get(simd);
                from_root = ((new - cap).max(zero) * slope).mul_add(length, from_root);
                stiffness = stiffness.add_where_above(new, cap, slope);
            }
            let mut moving = Wide::splat(simd, PARENTS_PRICE_DAMPING);
            for &(parent, cost) in parents {
                let (target, cost) = (&mut targets[parent as usize], Wide::splat(simd, cost));
                let moved = (capped.max(cost) - old.max(cost)).mul_add(length, target.get(simd));
                moving = moving.add_where_above(moved.min(capped - cost), zero, one);
                target.set(moved);
            }
            targets[row.vertex as usize].set((old - capped).mul_add(length, own));
            price.set(capped);
            reach.set(one / moving);
        }
        self.bonus.set(((one - from_root) / stiffness).mul_add(per_share, bonus).max(zero));
    }

    /// Makes the shares that the prices ask for the next step's centre.
    #[inline(always)]
    fn step<S: Simd>(&mut self, simd: S, rows: &Rows) {
        let [zero, one, growth] = [0.0, 1.0, PARENTS_STEP_GROWTH].map(|value| Wide::splat(simd, value));
        for row in &rows.rows {
            let (share, target) =
                (&mut self.shares[row.vertex as usize], &mut self.targets[row.vertex as usize]);
            let (old, asked) = (share.get(simd), target.get(simd));
            let new = asked.min(one).max(zero);
            target.set((asked - old).mul_add(growth, new));
            share.set(new);
        }
    }
}
