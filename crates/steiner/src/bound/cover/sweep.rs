//! Moves a residual's multipliers towards its LP's optimum, under other decisions in each lane.
//!
//! This is the proximal point method, with one sweep of Hildreth's row action (1957) for each step. It needs only the
//! rows, which are all that a residual keeps. Short steps find the shares fast, and long ones tighten the bound.

use super::residual::{NONE, Residual};
use crate::bound::lanes::{LANES, Lanes, Simd, Wide};
use crate::tuning::{COVER_FIRST_STEP, COVER_MOMENTUM, COVER_STEP_GROWTH, COVER_SWEEPS};

/// Where a decided column is put, so far outside [0, 1] that no row brings it back.
const FAR: f32 = 1e9;

/// One bit for each lane.
pub type Mask = u16;

#[derive(Default)]
pub struct Sweeper {
    /// For each column, its share at the last step, and that less its reduced price times the step's length.
    pub shares: Vec<Lanes>,
    targets: Vec<Lanes>,
    pub multipliers: Vec<Lanes>,
    pub count_multiplier: Lanes,
    /// The rows again, packed: their columns with any member last, and their penalties.
    columns: Vec<u32>,
    penalties: Vec<f32>,
    runs: Vec<Run>,
    reduced: Vec<f32>,
    /// The part of the columns that have a share at the start.
    in_use: f32,
}

/// Consecutive rows of one shape.
#[derive(Clone, Copy)]
struct Run {
    rows: usize,
    width: usize,
    has_member: bool,
}

impl Sweeper {
    /// Starts from the residual's own point. `decided` has each column's lanes of being out and in.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        residual: &Residual,
        decided: &[[Mask; 2]],
        typical_price: f32,
    ) {
        let mut length = COVER_FIRST_STEP / typical_price;
        self.load_rows(residual);
        self.load_columns(simd, residual, decided, length);
        for _ in 0..COVER_SWEEPS {
            self.sweep(simd, length);
            if residual.lacking > 0 {
                self.project_count(simd, residual, length);
            }
            self.step(simd);
            length *= COVER_STEP_GROWTH;
        }
    }

    #[inline(always)]
    fn load_rows(&mut self, residual: &Residual) {
        self.reduced.clear();
        self.reduced.extend(residual.columns.iter().map(|column| column.price as f32));
        let count_multiplier = if residual.lacking > 0 { residual.count_multiplier } else { 0.0 };
        self.count_multiplier = Lanes([count_multiplier; LANES]);
        self.reduced[..residual.vertices].iter_mut().for_each(|reduced| *reduced -= count_multiplier);
        self.multipliers.resize(residual.rows.len(), Lanes::default());
        self.penalties.clear();
        self.penalties.extend(residual.rows.iter().map(|row| row.penalty as f32));
        self.columns.clear();
        for (row, multiplier) in residual.rows.iter().zip(&mut self.multipliers) {
            *multiplier = Lanes([row.multiplier; LANES]);
            for &column in residual.choices(row) {
                self.reduced[column as usize] -= row.multiplier;
                self.columns.push(column);
            }
            if row.member != NONE {
                self.reduced[row.member as usize] += row.multiplier;
                self.columns.push(row.member);
            }
        }
        self.runs.clear();
        self.runs.extend(residual.rows.chunk_by(|a, b| a.shape() == b.shape()).map(|rows| {
            let (length, has_member) = rows[0].shape();
            Run { rows: rows.len(), width: length as usize + usize::from(has_member), has_member }
        }));
    }

    #[inline(always)]
    fn load_columns<S: Simd>(&mut self, simd: S, residual: &Residual, decided: &[[Mask; 2]], length: f32) {
        let used = residual.columns.iter().filter(|column| column.share > 0.0).count();
        self.in_use = used as f32 / residual.columns.len().max(1) as f32;
        self.shares.resize(residual.columns.len(), Lanes::default());
        self.targets.resize(residual.columns.len(), Lanes::default());
        for (index, (column, &[out, inside])) in residual.columns.iter().zip(decided).enumerate() {
            self.shares[index].set(Wide::splat(simd, column.share));
            self.targets[index].set(Wide::splat(simd, column.share - length * self.reduced[index]));
            let mut lanes = out | inside;
            while lanes != 0 {
                let lane = lanes.trailing_zeros() as usize;
                self.targets[index].0[lane] = if has(inside, lane) { FAR } else { -FAR };
                lanes &= lanes - 1;
            }
        }
    }

    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, length: f32) {
        let (mut row, mut column) = (0, 0);
        for &Run { rows, width, has_member } in &self.runs {
            let mut block = Block {
                columns: &self.columns[column..column + rows * width],
                penalties: &self.penalties[row..row + rows],
                multipliers: &mut self.multipliers[row..row + rows],
                targets: &mut self.targets,
                length,
                in_use: self.in_use,
            };
            // The common shapes get loops of their own, which are unrolled.
            match (width, has_member) {
                (2, false) => block.project(simd, 2, false),
                (3, false) => block.project(simd, 3, false),
                (4, false) => block.project(simd, 4, false),
                (_, false) => block.project(simd, width, false),
                (_, true) => block.project(simd, width, true),
            }
            (row, column) = (row + rows, column + rows * width);
        }
    }

    /// Like any row, but each vertex counts for at most 1.
    #[inline(always)]
    fn project_count<S: Simd>(&mut self, simd: S, residual: &Residual, length: f32) {
        let (zero, one) = (Wide::splat(simd, 0.0), Wide::splat(simd, 1.0));
        let targets = &mut self.targets[..residual.vertices];
        let mut lack = Wide::splat(simd, residual.lacking as f32);
        for target in targets.iter() {
            lack = lack - target.get(simd).max(zero).min(one);
        }
        let old = self.count_multiplier.get(simd);
        let change = (lack * Wide::splat(simd, 1.0 / (length * (targets.len() + 1) as f32))).max(zero - old);
        self.count_multiplier.set(old + change);
        for target in targets {
            target.set(change.mul_add(Wide::splat(simd, length), target.get(simd)));
        }
    }

    /// Moves the shares to their targets, and lengthens the next step.
    #[inline(always)]
    fn step<S: Simd>(&mut self, simd: S) {
        let [zero, one, growth, momentum] =
            [0.0, 1.0, COVER_STEP_GROWTH, COVER_MOMENTUM].map(|value| Wide::splat(simd, value));
        for column in 0..self.shares.len() {
            let (share, target) = (&mut self.shares[column], &mut self.targets[column]);
            let (old, pull) = (share.get(simd), target.get(simd) - share.get(simd));
            let new = pull.mul_add(one + momentum, old).max(zero).min(one);
            target.set(pull.mul_add(growth, new));
            share.set(new);
        }
    }
}

/// The rows of one run.
struct Block<'a> {
    columns: &'a [u32],
    penalties: &'a [f32],
    multipliers: &'a mut [Lanes],
    targets: &'a mut [Lanes],
    length: f32,
    in_use: f32,
}

impl Block<'_> {
    /// Moves each row's multiplier until its columns' targets just meet it.
    ///
    /// A target may count for more than 1 here. That only hastens to 0 the multipliers of the rows that it meets.
    #[inline(always)]
    fn project<S: Simd>(&mut self, simd: S, width: usize, has_member: bool) {
        let (zero, one, length) =
            (Wide::splat(simd, 0.0), Wide::splat(simd, 1.0), Wide::splat(simd, self.length));
        // Targets below 0 do not resist, and in a long row those are often the most.
        let stiffness = ((width * width.min(3)) as f32).sqrt().max(self.in_use * width as f32);
        let stride = Wide::splat(simd, 1.0 / (self.length * stiffness));
        // Iterator adaptors are not always inlined, and then the loop takes half as long again.
        for row in 0..self.penalties.len() {
            let (penalty, multiplier) = (self.penalties[row], &mut self.multipliers[row]);
            let (choices, member) =
                self.columns[row * width..][..width].split_at(width - usize::from(has_member));
            let mut lack = if has_member { self.targets[member[0] as usize].get(simd).min(one) } else { one };
            for &column in choices {
                lack = lack - self.targets[column as usize].get(simd).max(zero);
            }
            let old = multiplier.get(simd);
            let change = (lack * stride).max(zero - old).min(Wide::splat(simd, penalty) - old);
            multiplier.set(old + change);
            for &column in choices {
                let target = &mut self.targets[column as usize];
                target.set(change.mul_add(length, target.get(simd)));
            }
            for &column in member {
                let target = &mut self.targets[column as usize];
                target.set(target.get(simd) - change * length);
            }
        }
    }
}

#[inline(always)]
pub fn has(mask: Mask, lane: usize) -> bool {
    u32::from(mask) & 1 << lane != 0
}
