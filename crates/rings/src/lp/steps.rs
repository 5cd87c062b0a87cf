//! Reflected Halpern steps of the primal-dual hybrid gradient method (Lu and Yang 2024), with diagonal step sizes
//! (Pock and Chambolle 2011), on the columns that are free and the rows that can bind.

use super::{Lp, Program};
use crate::Stop;
use crate::tuning::ENTRIES_IN_SHARD;
use rayon::prelude::*;

/// The columns, or the rows, each with its entries.
#[derive(Default)]
struct Side {
    /// In the LP.
    places: Vec<u32>,
    /// A column's cost, or a row's right-hand side.
    constants: Vec<f64>,
    starts: Vec<u32>,
    entries: Vec<(u32, f32)>,
}

impl Side {
    fn list(&self, index: usize) -> &[(u32, f32)] {
        &self.entries[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    fn transpose_into(&self, other: &mut Self) {
        other.starts = vec![0; other.places.len() + 2];
        self.entries.iter().for_each(|entry| other.starts[entry.0 as usize + 2] += 1);
        (2..other.starts.len()).for_each(|index| other.starts[index] += other.starts[index - 1]);
        other.entries = vec![(0, 0.0); self.entries.len()];
        for index in 0..self.places.len() {
            for &(place, factor) in self.list(index) {
                let next = &mut other.starts[place as usize + 1];
                other.entries[*next as usize] = (index as u32, factor);
                *next += 1;
            }
        }
    }

    fn iterates(&self, balance: f64, value: impl Fn(usize) -> f64) -> Vec<Iterate> {
        let iterate = |index: usize| {
            let mass: f32 = self.list(index).iter().map(|entry| entry.1.abs()).sum();
            let first = value(self.places[index] as usize);
            Iterate { first, current: first, moved: first, step: balance / f64::from(mass) }
        };
        (0..self.places.len()).map(iterate).collect()
    }

    /// `advance` gets each iterate with its constant less its product with `other`, and returns what the other side sees.
    fn pass(
        &self,
        (iterates, shown): (&mut [Iterate], &mut [f64]),
        other: &[f64],
        shards: usize,
        advance: impl Fn(&mut Iterate, f64) -> f64 + Sync,
    ) {
        let size = iterates.len().div_ceil(shards).max(1);
        let shard = |(number, (iterates, shown)): (usize, (&mut [Iterate], &mut [f64]))| {
            for (index, (iterate, shown)) in (number * size..).zip(iterates.iter_mut().zip(shown)) {
                let product =
                    self.list(index).iter().map(|&(place, factor)| f64::from(factor) * other[place as usize]);
                *shown = advance(iterate, self.constants[index] - product.sum::<f64>());
            }
        };
        match shards {
            1 => shard((0, (iterates, shown))),
            _ => iterates.par_chunks_mut(size).zip(shown.par_chunks_mut(size)).enumerate().for_each(shard),
        }
    }
}

struct Iterate {
    first: f64,
    current: f64,
    /// The method's own point, before it is reflected and drawn back.
    moved: f64,
    step: f64,
}

impl Iterate {
    /// Returns the reflection.
    fn move_to(&mut self, moved: f64, back: f64) -> f64 {
        let reflected = 2.0 * moved - self.current;
        (self.moved, self.current) = (moved, reflected + back * (self.first - reflected));
        reflected
    }
}

impl Lp {
    /// A row that the fixed columns break gets a dual that takes the bound to `cutoff`.
    pub fn step(&mut self, program: &Program, steps: u32, cutoff: f64, stop: Stop) {
        let (columns, rows, broken) = self.sides(program);
        let mut primal = columns.iterates(1.0 / self.balance, |column| self.values[column]);
        let mut dual = rows.iterates(self.balance, |row| self.rows[row].dual / self.rows[row].scale());
        let (mut reflected, mut duals) =
            (vec![0.0; primal.len()], Vec::from_iter(dual.iter().map(|own| own.first)));
        let shards = match program.is_large() && rayon::current_num_threads() > 1 {
            true => (rows.entries.len() / ENTRIES_IN_SHARD).clamp(1, 4 * rayon::current_num_threads()),
            false => 1,
        };
        for step in (0..steps).take_while(|_| broken.is_none() && !stop()) {
            let back = 1.0 / f64::from(step + 2);
            columns.pass((&mut primal, &mut reflected), &duals, shards, |own, gradient| {
                own.move_to((own.current - own.step * gradient).clamp(0.0, 1.0), back)
            });
            rows.pass((&mut dual, &mut duals), &reflected, shards, |own, lack| {
                own.move_to((own.current + own.step * lack).max(0.0), back);
                own.current
            });
            self.work += (2 * rows.entries.len() + 4 * (primal.len() + dual.len())) as u64;
        }
        self.values.iter_mut().zip(&self.limits).for_each(|(value, limits)| *value = limits[0].into());
        columns.places.iter().zip(primal).for_each(|(&column, own)| self.values[column as usize] = own.moved);
        self.rows.iter_mut().for_each(|row| row.dual = 0.0);
        match broken {
            Some(row) => self.rows[row].dual = 2.0 * cutoff + 1.0,
            None => {
                for (&place, own) in rows.places.iter().zip(dual) {
                    let row = &mut self.rows[place as usize];
                    row.dual = own.moved * row.scale();
                }
            }
        }
        self.evaluate(program);
    }

    /// With a row that no values within the limits keep.
    fn sides(&self, program: &Program) -> (Side, Side, Option<usize>) {
        let (mut columns, mut rows) = (Side::default(), Side { starts: vec![0], ..Side::default() });
        let (mut numbers, mut broken) = (vec![u32::MAX; self.values.len()], None);
        for (place, row) in self.rows.iter().enumerate() {
            let sum = |side: bool| {
                let limit =
                    |column: u32, factor| self.limits[column as usize][usize::from((factor > 0) == side)];
                row.passed
                    .terms()
                    .iter()
                    .map(|&(column, factor)| factor * i32::from(limit(column, factor)))
                    .sum::<i32>()
            };
            if sum(false) >= row.passed.least() {
                continue;
            } else if sum(true) < row.passed.least() {
                broken = Some(place);
                continue;
            }
            let (mut rest, scale) = (row.passed.least(), row.scale());
            for &(column, factor) in row.passed.terms() {
                let (own, number) = (column as usize, &mut numbers[column as usize]);
                if self.limits[own] != [0, 1] {
                    rest -= factor * i32::from(self.limits[own][0]);
                    continue;
                } else if *number == u32::MAX {
                    *number = columns.places.len() as u32;
                    columns.places.push(column);
                    columns.constants.push(program.costs[own]);
                }
                rows.entries.push((*number, factor as f32 * scale as f32));
            }
            rows.places.push(place as u32);
            rows.constants.push(f64::from(rest) * scale);
            rows.starts.push(rows.entries.len() as u32);
        }
        rows.transpose_into(&mut columns);
        (columns, rows, broken)
    }
}
