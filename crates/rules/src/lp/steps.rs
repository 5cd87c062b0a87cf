//! First-order steps: the reflected Halpern form of the primal-dual hybrid gradient method (Lu and Yang 2024), with
//! diagonal step sizes (Pock and Chambolle 2011). That each vertex makes one choice is kept by projection, and has no row.
//!
//! Rows and vertices are short, so a mispredicted loop costs more than their arithmetic. Like ones should come in runs.

use super::projection::project;
use crate::crew::Stop;
use crate::tuning::{LEAST_SHARD, MOST_SHARD};
use rayon::prelude::*;
use std::ops::Range;

/// The columns' values, or the rows' duals.
#[derive(Default)]
pub struct Variables {
    /// A column's cost, or a row's right-hand side.
    pub constants: Vec<f64>,
    pub steps: Vec<f64>,
    /// Where each begins, and afterwards where it has ended.
    pub values: Vec<f64>,
}

pub struct Program {
    pub columns: Variables,
    /// Where each vertex's columns begin, and the last one's end.
    pub blocks: Vec<u32>,
    pub rows: Variables,
    /// Where each row's terms begin, and the last one's end.
    pub starts: Vec<u32>,
    /// A column and a factor.
    pub terms: Vec<(u32, f32)>,
}

/// Some vertices, with the terms of their columns in the order of the rows.
struct Shard {
    blocks: Range<usize>,
    columns: Range<usize>,
    /// A row, a column of the shard and a factor.
    terms: Vec<(u32, u32, f32)>,
}

impl Program {
    pub fn run(&mut self, steps: u32, stop: &Stop) {
        let (mut primal, mut dual) = (self.columns.values.clone(), self.rows.values.clone());
        let (mut reflected, mut next_dual) = (primal.clone(), dual.clone());
        let (shards, of_rows) =
            (self.shards(), ranges(self.rows.values.len(), |row| self.starts[row] + 2 * row as u32));
        let widths = || shards.iter().map(|shard| shard.columns.len());
        for step in 0..steps {
            // The last step ends at a point of the method itself, and not at its reflection.
            let is_last = step + 1 == steps || stop.is_set();
            let pace = if is_last {
                Pace { reach: 1.0, back: 0.0 }
            } else {
                Pace { reach: 2.0, back: 1.0 / f64::from(step + 2) }
            };
            let slices = split(&mut primal, widths()).zip(split(&mut reflected, widths()));
            let work = Vec::from_iter(shards.iter().zip(slices)).into_par_iter();
            work.for_each(|(shard, (primal, reflected))| {
                self.step_columns(shard, &dual, pace, primal, reflected)
            });
            let slices = split(&mut next_dual, of_rows.iter().map(Range::len));
            let work = Vec::from_iter(of_rows.iter().cloned().zip(slices)).into_par_iter();
            work.for_each(|(rows, next)| self.step_rows(rows, &reflected, pace, &dual, next));
            std::mem::swap(&mut dual, &mut next_dual);
            if is_last {
                break;
            }
        }
        (self.columns.values, self.rows.values) = (primal, dual);
    }

    pub fn terms_of(&self, row: usize) -> &[(u32, f32)] {
        &self.terms[self.starts[row] as usize..self.starts[row + 1] as usize]
    }

    fn shards(&self) -> Vec<Shard> {
        let mut before = vec![0; self.columns.values.len() + 1];
        self.terms.iter().for_each(|term| before[term.0 as usize + 1] += 1);
        (1..before.len()).for_each(|column| before[column] += before[column - 1]);
        let work = |block: usize| before[self.blocks[block] as usize] + 4 * self.blocks[block];
        let mut shards = Vec::from_iter(ranges(self.blocks.len() - 1, work).into_iter().map(|blocks| {
            let columns = self.blocks[blocks.start] as usize..self.blocks[blocks.end] as usize;
            Shard {
                terms: Vec::with_capacity((before[columns.end] - before[columns.start]) as usize),
                blocks,
                columns,
            }
        }));
        let mut owners = before;
        shards.iter().zip(0..).for_each(|(shard, index)| owners[shard.columns.clone()].fill(index));
        for row in 0..self.rows.values.len() {
            for &(column, factor) in self.terms_of(row) {
                let shard = &mut shards[owners[column as usize] as usize];
                shard.terms.push((row as u32, column - shard.columns.start as u32, factor));
            }
        }
        shards
    }

    fn step_columns(
        &self,
        shard: &Shard,
        dual: &[f64],
        pace: Pace,
        primal: &mut [f64],
        reflected: &mut [f64],
    ) {
        let Variables { constants, steps, values } = &self.columns;
        let [costs, steps, anchors] = [constants, steps, values].map(|all| &all[shard.columns.clone()]);
        reflected.copy_from_slice(costs);
        for &(row, column, factor) in &shard.terms {
            reflected[column as usize] -= f64::from(factor) * dual[row as usize];
        }
        for ((reduced, value), step) in reflected.iter_mut().zip(&*primal).zip(steps) {
            *reduced = value - step * *reduced;
        }
        for ends in self.blocks[shard.blocks.start..=shard.blocks.end].windows(2) {
            let own = ends[0] as usize - shard.columns.start..ends[1] as usize - shard.columns.start;
            project(&mut reflected[own.clone()], &steps[own]);
        }
        for ((value, moved), &anchor) in primal.iter_mut().zip(reflected).zip(anchors) {
            (*value, *moved) = (pace.next(*value, *moved, anchor), 2.0 * *moved - *value);
        }
    }

    fn step_rows(&self, rows: Range<usize>, reflected: &[f64], pace: Pace, dual: &[f64], next: &mut [f64]) {
        for (row, sum) in rows.clone().zip(next.iter_mut()) {
            *sum = self
                .terms_of(row)
                .iter()
                .map(|&(column, factor)| f64::from(factor) * reflected[column as usize])
                .sum();
        }
        let Variables { constants, steps, values } = &self.rows;
        let [least, steps, anchors, dual] =
            [constants, steps, values, dual].map(|all| &all[rows.start..][..next.len()]);
        for (row, sum) in next.iter_mut().enumerate() {
            let moved = dual[row] + steps[row] * (least[row] - *sum);
            *sum = pace.next(dual[row], if moved > 0.0 { moved } else { 0.0 }, anchors[row]);
        }
    }
}

#[derive(Clone, Copy)]
struct Pace {
    /// 2 reflects the old point in the new.
    reach: f64,
    /// The pull towards where the run began.
    back: f64,
}

impl Pace {
    #[inline]
    fn next(self, old: f64, moved: f64, anchor: f64) -> f64 {
        let point = self.reach * moved - (self.reach - 1.0) * old;
        point + self.back * (anchor - point)
    }
}

/// Of about equal work, given the work before each item.
fn ranges(count: usize, before: impl Fn(usize) -> u32) -> Vec<Range<usize>> {
    let size = (before(count) / (2 * rayon::current_num_threads() as u32)).clamp(LEAST_SHARD, MOST_SHARD);
    let mut starts = vec![0];
    for item in 0..count {
        if starts.last().is_some_and(|&start| before(item) - before(start) > size) {
            starts.push(item);
        }
    }
    starts.push(count);
    starts.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

fn split(mut all: &mut [f64], lengths: impl Iterator<Item = usize>) -> impl Iterator<Item = &mut [f64]> {
    lengths.map_while(move |length| all.split_off_mut(..length))
}
