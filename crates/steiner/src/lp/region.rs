//! Some rows, copied out with their arcs numbered afresh.
//!
//! A shard takes several passes to build. Only the first reads the LP's own rows, which lie all over the heap, and no pass
//! makes an array of all the map's arcs (journal/a-million-premises.md).

use super::digraph::Arc;
use super::row::{Kind, Row};
use super::working_set::WorkingSet;
use crate::share::lock;
use std::sync::Mutex;

/// Numbers arcs in the order in which it meets them.
pub(super) struct Numbers {
    /// For each arc of the map, one more than its number.
    slots: Vec<u32>,
    pub arcs: Vec<Arc>,
}

/// Lends each thread its [`Numbers`].
pub(super) struct Lender {
    arc_count: usize,
    spare: Mutex<Vec<Vec<u32>>>,
}

/// What some rows add up to on an arc.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
pub(super) struct Column {
    pub paid: f64,
    /// Their weight.
    pub load: f64,
}

pub(super) struct Region {
    pub rows: Vec<Head>,
    entries: Vec<u32>,
}

pub(super) struct Head {
    /// Where its entries start, where the negative ones do, and where they end.
    span: [u32; 3],
    pub least: i32,
    pub is_cut: bool,
    pub dual: f64,
}

impl Numbers {
    #[inline]
    pub fn of(&mut self, arc: Arc) -> u32 {
        let slot = &mut self.slots[arc as usize];
        if *slot == 0 {
            self.arcs.push(arc);
            *slot = self.arcs.len() as u32;
        }
        *slot - 1
    }
}

impl Lender {
    pub fn new(arc_count: usize) -> Self {
        Self { arc_count, spare: Mutex::default() }
    }

    /// Also returns the arcs that the task has met.
    pub fn lend<T>(&self, task: impl FnOnce(&mut Numbers) -> T) -> (T, Vec<Arc>) {
        let slots = lock(&self.spare).pop();
        let mut numbers = Numbers { slots: slots.unwrap_or_else(|| vec![0; self.arc_count]), arcs: vec![] };
        let result = task(&mut numbers);
        let Numbers { mut slots, arcs } = numbers;
        arcs.iter().for_each(|&arc| slots[arc as usize] = 0);
        lock(&self.spare).push(slots);
        (result, arcs)
    }
}

impl std::ops::AddAssign for Column {
    #[inline]
    fn add_assign(&mut self, Self { paid, load }: Self) {
        *self = Self { paid: self.paid + paid, load: self.load + load };
    }
}

impl Region {
    pub fn new<'a>(rows: impl Iterator<Item = &'a Row>, numbers: &mut Numbers) -> Self {
        // In a loop of its own, many rows are fetched at once.
        let mut entries = Vec::new();
        let head = |row: &Row| {
            let span = [0, row.plus().len(), row.arcs().len()].map(|place| (entries.len() + place) as u32);
            entries.extend_from_slice(row.arcs());
            Head { span, least: row.least(), is_cut: matches!(row.kind, Kind::Cut(_)), dual: row.dual }
        };
        let rows = rows.map(head).collect();
        entries.iter_mut().for_each(|entry| *entry = numbers.of(*entry));
        Self { rows, entries }
    }

    /// The same, with each arc replaced by its proxy. Those that then cancel are left out.
    pub fn within<'a>(set: &WorkingSet, rows: impl Iterator<Item = &'a Row>, numbers: &mut Numbers) -> Self {
        let (mut entries, mut own, mut counts) = (Vec::new(), Vec::new(), Vec::<i32>::new());
        let head = |row: &Row| {
            own.clear();
            for (arcs, sign) in [(row.plus(), 1), (row.minus(), -1)] {
                for arc in arcs.iter().filter_map(|&arc| set.proxy(arc)) {
                    let number = numbers.of(arc);
                    counts.resize(numbers.arcs.len(), 0);
                    counts[number as usize] += sign;
                    own.push(number);
                }
            }
            let (mut span, mut is_cut) = ([entries.len() as u32; 3], matches!(row.kind, Kind::Cut(_)));
            for (end, sign) in [(1, 1), (2, -1)] {
                for &number in &own {
                    let count = &mut counts[number as usize];
                    if *count * sign > 0 {
                        // Differences take a cut for a set.
                        is_cut &= *count == 1;
                        *count -= sign;
                        entries.push(number);
                    }
                }
                span[end] = entries.len() as u32;
            }
            Head { span, least: row.least(), is_cut, dual: row.dual }
        };
        Self { rows: rows.map(head).collect(), entries }
    }

    /// Its nonzeros.
    pub fn size(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn arcs(&self, row: &Head) -> &[u32] {
        &self.entries[row.span[0] as usize..row.span[2] as usize]
    }

    /// The positive ones, and the negative.
    #[inline]
    pub fn sides(&self, row: &Head) -> (&[u32], &[u32]) {
        self.arcs(row).split_at((row.span[1] - row.span[0]) as usize)
    }

    /// `weight` is that of a row with a given dual.
    pub fn columns(&self, arc_count: usize, weight: impl Fn(f64) -> f64) -> Vec<Column> {
        let mut columns = vec![Column::default(); arc_count];
        for row in &self.rows {
            let ((plus, minus), load) = (self.sides(row), weight(row.dual));
            plus.iter().for_each(|&arc| columns[arc as usize] += Column { paid: row.dual, load });
            minus.iter().for_each(|&arc| columns[arc as usize] += Column { paid: -row.dual, load });
        }
        columns
    }
}
