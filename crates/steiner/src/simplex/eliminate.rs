//! Sparse Gaussian elimination: singletons first, then Markowitz's rule with a threshold (Suhl and Suhl 1990).

use super::lists::{Entry, Lists, NOISE};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A pivot is at least this share of the largest entry in its row.
const THRESHOLD: f64 = 0.1;
const SMALLEST_PIVOT: f64 = 1e-8;
const DONE: u32 = u32::MAX;

pub struct Pivot {
    pub row: u32,
    pub column: u32,
    pub value: f64,
}

/// The factors of a square matrix. If it is singular, there are fewer pivots than rows.
#[derive(Default)]
pub struct Elimination {
    pub pivots: Vec<Pivot>,
    /// For each pivot, the multiples of its row that were taken from later rows.
    pub lower: Lists,
    /// For each pivot, the rest of its row.
    pub upper: Lists,
    pub work: u64,
    rows: Lists,
    /// How many entries are left in each, or `DONE`.
    row_counts: Vec<u32>,
    column_counts: Vec<u32>,
    nucleus: Nucleus,
}

/// What is left once the singletons are gone.
#[derive(Default)]
struct Nucleus {
    rows: Vec<Vec<Entry>>,
    /// May list a row twice, or one whose entry has cancelled.
    columns: Vec<Vec<u32>>,
    /// By count. An entry is stale if the count has changed since.
    short_rows: BinaryHeap<Reverse<(u32, u32)>>,
    short_columns: BinaryHeap<Reverse<(u32, u32)>>,
    pivot_row: Vec<f64>,
    seen: Vec<bool>,
}

impl Elimination {
    pub fn run(&mut self, columns: &Lists) {
        let size = columns.count();
        self.pivots.clear();
        self.lower.clear();
        self.upper.clear();
        self.rows.transpose(columns, size);
        self.row_counts = (0..size).map(|row| self.rows.get(row).len() as u32).collect();
        self.column_counts = (0..size).map(|column| columns.get(column).len() as u32).collect();
        self.work = 8 * columns.size() as u64 + 40 * size as u64;
        self.take_column_singletons(columns);
        self.take_row_singletons(columns);
        self.load_nucleus();
        while let Some(pivot) = self.choose_pivot() {
            self.eliminate(pivot);
        }
    }

    fn record(&mut self, pivot: Pivot) {
        self.row_counts[pivot.row as usize] = DONE;
        self.column_counts[pivot.column as usize] = DONE;
        self.pivots.push(pivot);
    }

    fn take_column_singletons(&mut self, columns: &Lists) {
        let mut ready = singletons(&self.column_counts);
        while let Some(column) = ready.pop() {
            let Some((row, value)) = open(columns.get(column as usize), &self.row_counts).next() else { continue };
            self.record(Pivot { row, column, value });
            self.lower.add_list([]);
            self.upper.add_list(open(self.rows.get(row as usize), &self.column_counts));
            count_down(self.upper.get(self.pivots.len() - 1), &mut self.column_counts, &mut ready);
        }
    }

    fn take_row_singletons(&mut self, columns: &Lists) {
        let mut ready = singletons(&self.row_counts);
        while let Some(row) = ready.pop() {
            let Some((column, value)) = open(self.rows.get(row as usize), &self.column_counts).next() else { continue };
            self.record(Pivot { row, column, value });
            self.upper.add_list([]);
            let others = open(columns.get(column as usize), &self.row_counts);
            self.lower.add_list(others.map(|(other, entry)| (other, entry / value)));
            count_down(self.lower.get(self.pivots.len() - 1), &mut self.row_counts, &mut ready);
        }
    }

    fn load_nucleus(&mut self) {
        let (nucleus, size) = (&mut self.nucleus, self.row_counts.len());
        nucleus.rows.resize_with(size, Vec::new);
        nucleus.columns.resize_with(size, Vec::new);
        nucleus.columns.iter_mut().for_each(Vec::clear);
        nucleus.pivot_row.resize(size, 0.0);
        nucleus.seen.resize(size, false);
        for row in (0..size).filter(|&row| self.row_counts[row] != DONE) {
            nucleus.rows[row].clear();
            nucleus.rows[row].extend(open(self.rows.get(row), &self.column_counts));
            for &(column, _) in &nucleus.rows[row] {
                nucleus.columns[column as usize].push(row as u32);
            }
        }
        let by_count = |counts: &[u32]| counts.iter().copied().zip(0..).filter(|key| key.0 != DONE).map(Reverse).collect();
        nucleus.short_rows = by_count(&self.row_counts);
        nucleus.short_columns = by_count(&self.column_counts);
    }

    /// The entry that causes least fill, in the shortest row or the shortest column.
    fn choose_pivot(&mut self) -> Option<Pivot> {
        loop {
            let row = shortest(&mut self.nucleus.short_rows, &self.row_counts)?;
            let column = shortest(&mut self.nucleus.short_columns, &self.column_counts)?;
            let Some(mut best) = self.stable_pivots(row).min_by_key(|pivot| self.fill(pivot)) else {
                self.row_counts[row as usize] = DONE;
                continue;
            };
            for &other in &self.nucleus.columns[column as usize] {
                let count = self.row_counts[other as usize];
                if count != DONE && self.fill(&Pivot { row: other, column, value: 0.0 }) < self.fill(&best) {
                    best = self.stable_pivots(other).find(|pivot| pivot.column == column).unwrap_or(best);
                }
            }
            return Some(best);
        }
    }

    fn fill(&self, pivot: &Pivot) -> u64 {
        let others = |count: u32| u64::from(count.saturating_sub(1));
        others(self.row_counts[pivot.row as usize]) * others(self.column_counts[pivot.column as usize])
    }

    fn stable_pivots(&self, row: u32) -> impl Iterator<Item = Pivot> {
        let entries = &self.nucleus.rows[row as usize];
        let least = entries.iter().fold(SMALLEST_PIVOT, |least, entry| least.max(THRESHOLD * entry.1.abs()));
        entries.iter().filter(move |entry| entry.1.abs() >= least).map(move |&(column, value)| Pivot { row, column, value })
    }

    fn eliminate(&mut self, pivot: Pivot) {
        let Pivot { row, column, value } = pivot;
        self.record(pivot);
        let nucleus = &mut self.nucleus;
        self.upper.add_list(open(&nucleus.rows[row as usize], &self.column_counts));
        let rest = self.upper.get(self.pivots.len() - 1);
        for &(other, entry) in rest {
            nucleus.pivot_row[other as usize] = entry;
            self.column_counts[other as usize] -= 1;
        }
        let targets = std::mem::take(&mut nucleus.columns[column as usize]);
        self.lower.add_list(targets.iter().filter_map(|&target| {
            if self.row_counts[target as usize] == DONE {
                return None;
            }
            let entries = &mut nucleus.rows[target as usize];
            self.work += 20 + 2 * (entries.len() + rest.len()) as u64;
            let factor = entries.swap_remove(entries.iter().position(|entry| entry.0 == column)?).1 / value;
            let count = nucleus.subtract(target, factor, rest, &mut self.column_counts);
            if count < std::mem::replace(&mut self.row_counts[target as usize], count) {
                nucleus.short_rows.push(Reverse((count, target)));
            }
            Some((target, factor))
        }));
        nucleus.columns[column as usize] = targets;
        for &(other, _) in rest {
            nucleus.pivot_row[other as usize] = 0.0;
            nucleus.short_columns.push(Reverse((self.column_counts[other as usize], other)));
        }
    }
}

impl Nucleus {
    /// Takes a multiple of the pivot row from another, and returns its new length.
    /// Nested cuts share most of their arcs, so many entries cancel.
    fn subtract(&mut self, target: u32, factor: f64, pivot_row: &[Entry], column_counts: &mut [u32]) -> u32 {
        let entries = &mut self.rows[target as usize];
        if pivot_row.is_empty() {
            return entries.len() as u32;
        }
        entries.retain_mut(|(column, value)| {
            let above = self.pivot_row[*column as usize];
            self.seen[*column as usize] = above != 0.0;
            *value -= factor * above;
            let survives = above == 0.0 || value.abs() > NOISE;
            column_counts[*column as usize] -= u32::from(!survives);
            survives
        });
        for &(column, above) in pivot_row {
            if !std::mem::take(&mut self.seen[column as usize]) {
                entries.push((column, -factor * above));
                column_counts[column as usize] += 1;
                self.columns[column as usize].push(target);
            }
        }
        entries.len() as u32
    }
}

fn open<'a>(entries: &'a [Entry], counts: &'a [u32]) -> impl Iterator<Item = Entry> {
    entries.iter().copied().filter(|entry| counts[entry.0 as usize] != DONE)
}

fn singletons(counts: &[u32]) -> Vec<u32> {
    (0..).zip(counts).filter(|(_, count)| **count == 1).map(|(index, _)| index).collect()
}

fn count_down(entries: &[Entry], counts: &mut [u32], singletons: &mut Vec<u32>) {
    for &(index, _) in entries {
        counts[index as usize] -= 1;
        if counts[index as usize] == 1 {
            singletons.push(index);
        }
    }
}

fn shortest(heap: &mut BinaryHeap<Reverse<(u32, u32)>>, counts: &[u32]) -> Option<u32> {
    loop {
        let &Reverse((listed, index)) = heap.peek()?;
        let count = counts[index as usize];
        if count == listed && count > 0 {
            return Some(index);
        }
        heap.pop();
        if count > listed && count != DONE {
            heap.push(Reverse((count, index)));
        }
    }
}
