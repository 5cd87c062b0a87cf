//! First-order steps: the reflected Halpern form of the primal-dual hybrid gradient method (Lu and Yang 2024), with
//! diagonal step sizes (Pock and Chambolle 2011). That each vertex makes one choice is kept by projection, and has no row.

use crate::crew::Stop;
use crate::tuning::ENTRIES_IN_SHARD;
use rayon::prelude::*;
use std::ops::Range;

/// Lists of entries, end to end.
pub struct Sparse {
    starts: Vec<u32>,
    entries: Vec<(u32, f32)>,
}

impl Sparse {
    pub fn new() -> Self {
        Self { starts: vec![0], entries: Vec::new() }
    }

    pub fn push(&mut self, list: &[(u32, f32)]) {
        self.entries.extend_from_slice(list);
        self.starts.push(self.entries.len() as u32);
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn list(&self, index: usize) -> &[(u32, f32)] {
        &self.entries[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    #[inline]
    fn times(&self, index: usize, vector: &[f64]) -> f64 {
        self.list(index).iter().map(|&(other, factor)| f64::from(factor) * vector[other as usize]).sum()
    }

    pub fn transposed(&self, width: usize) -> Self {
        let mut starts = vec![0; width + 2];
        self.entries.iter().for_each(|entry| starts[entry.0 as usize + 2] += 1);
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut entries = vec![(0, 0.0); self.entries.len()];
        for index in 0..self.starts.len() - 1 {
            for &(other, factor) in self.list(index) {
                entries[starts[other as usize + 1] as usize] = (index as u32, factor);
                starts[other as usize + 1] += 1;
            }
        }
        starts.pop();
        Self { starts, entries }
    }
}

/// A column's value, or a row's dual.
#[derive(Clone, Copy)]
pub struct Variable {
    /// The column's cost, or the row's right-hand side.
    pub constant: f64,
    pub step: f64,
    /// Where it begins, and afterwards where it has ended.
    pub value: f64,
}

pub struct Program {
    pub columns: Vec<Variable>,
    /// Where each vertex's columns begin, and the last one's end.
    pub blocks: Vec<u32>,
    pub rows: Vec<Variable>,
    pub by_row: Sparse,
    pub by_column: Sparse,
}

impl Program {
    pub fn run(&mut self, steps: u32, stop: &Stop) {
        let values = |variables: &[Variable]| Vec::from_iter(variables.iter().map(|own| own.value));
        let (mut primal, mut dual) = (values(&self.columns), values(&self.rows));
        let (mut reflected, mut next_dual) = (primal.clone(), dual.clone());
        let of_blocks = shards(self.blocks.len() - 1, |block| {
            self.by_column.starts[self.blocks[block] as usize] + 2 * self.blocks[block]
        });
        let of_rows = shards(self.rows.len(), |row| self.by_row.starts[row] + row as u32);
        let columns_of =
            |blocks: &Range<usize>| (self.blocks[blocks.end] - self.blocks[blocks.start]) as usize;
        for step in 0..steps {
            // The last step ends at a point of the method itself, and not at its reflection.
            let is_last = step + 1 == steps || stop.is_set();
            let back = (!is_last).then(|| 1.0 / f64::from(step + 2));
            let slices = split(&mut primal, of_blocks.iter().map(columns_of))
                .zip(split(&mut reflected, of_blocks.iter().map(columns_of)));
            Vec::from_iter(of_blocks.iter().zip(slices)).into_par_iter().for_each(
                |(blocks, (primal, reflected))| {
                    self.step_columns(blocks.clone(), &dual, back, primal, reflected)
                },
            );
            let slices = split(&mut next_dual, of_rows.iter().map(Range::len));
            Vec::from_iter(of_rows.iter().zip(slices)).into_par_iter().for_each(|(rows, next)| {
                for (row, next) in rows.clone().zip(next) {
                    let own = &self.rows[row];
                    let moved =
                        (dual[row] + own.step * (own.constant - self.by_row.times(row, &reflected))).max(0.0);
                    *next = back.map_or(moved, |back| anchored(2.0 * moved - dual[row], own.value, back));
                }
            });
            std::mem::swap(&mut dual, &mut next_dual);
            if is_last {
                break;
            }
        }
        self.columns
            .iter_mut()
            .zip(primal)
            .chain(self.rows.iter_mut().zip(dual))
            .for_each(|(own, value)| own.value = value);
    }

    fn step_columns(
        &self,
        blocks: Range<usize>,
        dual: &[f64],
        back: Option<f64>,
        primal: &mut [f64],
        reflected: &mut [f64],
    ) {
        let offset = self.blocks[blocks.start] as usize;
        let columns = &self.columns[offset..offset + primal.len()];
        for (index, own) in columns.iter().enumerate() {
            reflected[index] =
                primal[index] - own.step * (own.constant - self.by_column.times(offset + index, dual));
        }
        for block in blocks {
            let own = self.blocks[block] as usize - offset..self.blocks[block + 1] as usize - offset;
            project(&mut reflected[own.clone()], &columns[own]);
        }
        for ((primal, reflected), own) in primal.iter_mut().zip(reflected).zip(columns) {
            let moved = *reflected;
            *reflected = 2.0 * moved - *primal;
            *primal = back.map_or(moved, |back| anchored(*reflected, own.value, back));
        }
    }
}

fn anchored(point: f64, anchor: f64, back: f64) -> f64 {
    point + back * (anchor - point)
}

/// To the nearest values that add up to 1, each moving in proportion to its step (Michelot 1986).
#[inline]
fn project(values: &mut [f64], columns: &[Variable]) {
    let (mut shift, mut active) = (f64::MAX, usize::MAX);
    loop {
        let (mut sum, mut steps, mut count) = (0.0, 0.0, 0);
        for (&value, own) in values.iter().zip(columns) {
            let is_active = value + own.step * shift > 0.0;
            sum += if is_active { value } else { 0.0 };
            steps += if is_active { own.step } else { 0.0 };
            count += usize::from(is_active);
        }
        if count >= active || count == 0 {
            break;
        }
        (shift, active) = ((1.0 - sum) / steps, count);
    }
    values.iter_mut().zip(columns).for_each(|(value, own)| *value = (*value + own.step * shift).max(0.0));
}

/// Ranges of about equal work, given the work before each item.
fn shards(count: usize, before: impl Fn(usize) -> u32) -> Vec<Range<usize>> {
    let size = ENTRIES_IN_SHARD.max(before(count) / (2 * rayon::current_num_threads() as u32));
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
