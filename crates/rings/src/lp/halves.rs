//! Finds violated zero-half cuts by sparse Gaussian elimination modulo 2 (Caprara and Fischetti 1996; Koster, Zymolka and
//! Kutschka 2009). Blossoms, combs and the partition inequalities of 2-connected graphs are among them.
//!
//! Half of a sum of rows is violated if its right-hand side is odd, and its rows' slacks and its odd columns' distances
//! from their limits add up to less than 1. That total is called its loss.

use super::hinterland::Hinterland;
use super::row::Row;
use crate::Stop;
use crate::tuning::{HALF_DEPTH, HALF_LOSS, HALF_NOISE, HALF_OVERLAP, HALF_SLACK, HALF_TERMS};
use proof::format::RingRow;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Some rows, added up.
#[derive(Default)]
struct Sum {
    /// Both are sorted. Columns that are near a limit count in `slack` instead.
    odd_columns: Vec<u32>,
    rows: Vec<u32>,
    slack: f32,
    /// Its right-hand side, once each odd column above a half has had its limit added.
    is_odd: bool,
    /// The terms of its rows.
    size: u32,
}

/// With the work that it took.
pub fn violated<'a>(
    rows: impl Iterator<Item = &'a Row>,
    values: &[f64],
    seed: u64,
    stop: Stop,
) -> (Vec<RingRow>, u64) {
    let distances = Vec::from_iter(values.iter().map(|&value| value.min(1.0 - value).max(0.0) as f32));
    let (mut kept, mut sums, mut work) = (Vec::new(), Vec::new(), 0);
    for row in rows {
        work += 30;
        if depth(&row.packed) >= HALF_DEPTH {
            continue;
        }
        let mut sum = Sum {
            slack: row.surplus(values).max(0.0) as f32,
            is_odd: row.passed.least() % 2 != 0,
            ..Sum::default()
        };
        if sum.slack > HALF_SLACK {
            continue;
        }
        for &(column, _) in row.passed.terms().iter().filter(|term| term.1 % 2 != 0) {
            sum.is_odd ^= values[column as usize] > 0.5;
            match distances[column as usize] {
                distance if distance > HALF_NOISE => sum.odd_columns.push(column),
                distance => sum.slack += distance,
            }
        }
        if sum.slack <= HALF_SLACK && (sum.is_odd || !sum.odd_columns.is_empty()) {
            sums.push(Sum { rows: vec![kept.len() as u32], size: row.passed.terms().len() as u32, ..sum });
            kept.push(row);
        }
    }
    let mut system = System::new(sums, distances, seed);
    system.eliminate(stop);
    // Cuts that share their rows are much alike.
    system.found.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut is_worn = vec![false; kept.len()];
    let is_fresh = |(_, rows): &(f32, Vec<u32>)| {
        let worn = rows.iter().filter(|&&row| is_worn[row as usize]).count();
        let is_fresh = (worn as f64) < HALF_OVERLAP * rows.len() as f64;
        rows.iter().for_each(|&row| is_worn[row as usize] |= is_fresh);
        is_fresh
    };
    let fresh = Vec::from_iter(system.found.into_iter().filter(is_fresh));
    let work = work + system.work + fresh.iter().map(|own| 400 * own.1.len() as u64).sum::<u64>();
    (fresh.iter().map(|(_, rows)| half(rows.iter().map(|&row| kept[row as usize]), values)).collect(), work)
}

/// Adds their hinterland to the vertices whose degrees it sums.
pub fn widen(row: &mut RingRow, hinterland: &Hinterland) {
    let RingRow::Half { rows, .. } = row else { return };
    let alone = |row: &RingRow| {
        if let RingRow::Core { sink, set } = row { (set.len() == 1).then_some(*sink) } else { None }
    };
    let mut handle = Vec::from_iter(rows.iter().filter_map(alone));
    let (count, mut has) = (handle.len(), rustc_hash::FxHashSet::from_iter(handle.iter().copied()));
    hinterland.fill(&mut handle, |vertex| has.insert(vertex));
    rows.extend(handle[count..].iter().map(|&sink| RingRow::Core { sink, set: vec![sink] }));
}

fn depth(row: &RingRow) -> u32 {
    if let RingRow::Half { rows, .. } = row { 1 + rows.iter().map(depth).max().unwrap_or(0) } else { 0 }
}

fn half<'a>(rows: impl Iterator<Item = &'a Row> + Clone, values: &[f64]) -> RingRow {
    let terms = rows.clone().flat_map(|row| row.passed.terms());
    let mut high = Vec::from_iter(
        terms.filter(|term| term.1 % 2 != 0 && values[term.0 as usize] > 0.5).map(|term| term.0),
    );
    high.sort_unstable();
    let columns =
        high.chunk_by(|a, b| a == b).filter(|alike| alike.len() % 2 == 1).map(|alike| alike[0]).collect();
    RingRow::Half { rows: rows.map(|row| row.stated()).collect(), columns }
}

struct System {
    /// One that is of no more use is emptied.
    sums: Vec<Sum>,
    distances: Vec<f32>,
    /// For each column, the sums that have had it.
    holders: Vec<Vec<u32>>,
    seed: u64,
    /// Each with how deep it cuts.
    found: Vec<(f32, Vec<u32>)>,
    work: u64,
}

impl System {
    fn new(sums: Vec<Sum>, distances: Vec<f32>, seed: u64) -> Self {
        let mut holders = vec![Vec::new(); distances.len()];
        for (sum, place) in sums.iter().zip(0..) {
            sum.odd_columns.iter().for_each(|&column| holders[column as usize].push(place));
        }
        let mut system = Self { sums, distances, holders, seed, found: Vec::new(), work: 0 };
        (0..system.sums.len()).for_each(|place| system.judge(place));
        system
    }

    /// Columns far from their limits go first. Of like ones, those whose sums are small, which keeps cuts local.
    fn rank(&mut self, column: u32) -> Option<u32> {
        let (sums, holders) = (&self.sums, &mut self.holders[column as usize]);
        holders.sort_unstable();
        holders.dedup();
        holders.retain(|&place| sums[place as usize].odd_columns.binary_search(&column).is_ok());
        self.work += 30 + 20 * holders.len() as u64;
        let size = holders.iter().map(|&place| sums[place as usize].size).min()?;
        Some(
            (size as f32 * jitter(self.seed ^ u64::from(column)) / self.distances[column as usize].powi(2))
                .to_bits(),
        )
    }

    fn eliminate(&mut self, stop: Stop) {
        let columns = 0..self.distances.len() as u32;
        let mut heap = BinaryHeap::from_iter(columns.filter_map(|own| Some(Reverse((self.rank(own)?, own)))));
        while let Some(Reverse((was, column))) = heap.pop().filter(|top| top.0.1 % 256 != 0 || !stop()) {
            match self.rank(column) {
                Some(rank) if rank > was => heap.push(Reverse((rank, column))),
                Some(_) => self.clear(column),
                None => {}
            }
        }
    }

    /// Adds the tightest sum that has the column to all others that do, or else lets them pay for it.
    fn clear(&mut self, column: u32) {
        let (holders, distance) =
            (std::mem::take(&mut self.holders[column as usize]), self.distances[column as usize]);
        let cost = |&place: &u32| {
            let own = &self.sums[place as usize];
            (own.slack + 1e-4 * own.size as f32 * jitter(self.seed.wrapping_add(place.into()))).to_bits()
        };
        let tightest =
            holders.iter().copied().min_by_key(cost).filter(|&own| self.sums[own as usize].slack < distance);
        let pivot = match tightest {
            Some(place) => std::mem::take(&mut self.sums[place as usize]),
            None => Sum { odd_columns: vec![column], slack: distance, ..Sum::default() },
        };
        for place in holders.into_iter().filter(|&place| Some(place) != tightest) {
            let own = &mut self.sums[place as usize];
            (own.slack, own.size) = (own.slack + pivot.slack, own.size + pivot.size);
            if own.slack > HALF_LOSS || own.size > HALF_TERMS {
                *own = Sum::default();
                continue;
            }
            own.is_odd ^= pivot.is_odd;
            own.rows = either(&own.rows, &pivot.rows, |_| {});
            own.odd_columns =
                either(&own.odd_columns, &pivot.odd_columns, |new| self.holders[new as usize].push(place));
            self.work += 100 + 4 * (own.rows.len() + own.odd_columns.len()) as u64;
            self.judge(place as usize);
        }
    }

    fn judge(&mut self, place: usize) {
        let own = &self.sums[place];
        if own.is_odd {
            let loss = own.slack
                + own.odd_columns.iter().map(|&column| self.distances[column as usize]).sum::<f32>();
            if loss < HALF_LOSS {
                self.found.push(((1.0 - loss) / (own.size as f32).sqrt(), own.rows.clone()));
            }
        }
    }
}

/// From 1 to 2, so that each round finds other cuts.
fn jitter(seed: u64) -> f32 {
    1.0 + (search::mix(seed) % 1024) as f32 / 1024.0
}

/// What is in just one of two sorted lists. `on_new` is told of what only the second has.
fn either(old: &[u32], other: &[u32], mut on_new: impl FnMut(u32)) -> Vec<u32> {
    let (mut all, mut old) = (Vec::with_capacity(old.len() + other.len()), old.iter().copied().peekable());
    for &item in other {
        all.extend(std::iter::from_fn(|| old.next_if(|&own| own < item)));
        if old.next_if_eq(&item).is_none() {
            all.push(item);
            on_new(item);
        }
    }
    all.extend(old);
    all
}
