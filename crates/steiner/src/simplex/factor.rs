//! The basis as two triangular matrices, kept up to date by the method of Forrest and Tomlin (1972).
//!
//! Each pivot has a *slot*. An update retires one slot and opens a new one at the end, so both factors stay
//! triangular in slot order, and every solve is a sweep that touches only nonzeros.

use super::eliminate::Elimination;
use super::lists::{Accumulator, Entry, Lists};

/// A triangular matrix without its diagonal, stored both ways.
#[derive(Default)]
struct Triangle {
    to_higher: Lists,
    to_lower: Lists,
}

impl Triangle {
    fn load(&mut self, to_higher: &mut Lists, slots: &[u32]) {
        std::mem::swap(&mut self.to_higher, to_higher);
        self.to_higher.rename(slots);
        self.to_lower.transpose(&self.to_higher, slots.len());
    }

    fn add_slot(&mut self, entries: impl Iterator<Item = Entry>) {
        let slot = self.to_lower.count();
        self.to_lower.add_list(entries);
        self.to_higher.add_list([]);
        for &(lower, value) in self.to_lower.get(slot) {
            self.to_higher.push(lower as usize, (slot as u32, value));
        }
    }
}

#[derive(Default)]
pub struct Factor {
    pub elimination: Elimination,
    lower: Triangle,
    upper: Triangle,
    /// The inverse of the upper factor's diagonal, and zero at a retired slot.
    scales: Vec<f64>,
    slot_of_row: Vec<u32>,
    vector: Accumulator,
    /// The last solves, stopped between the two factors.
    half_column: Vec<Entry>,
    half_row: Vec<Entry>,
}

impl Factor {
    /// Factors a basis, or returns false if it is singular. Slots follow `elimination.pivots`.
    pub fn load(&mut self, columns: &Lists) -> bool {
        let (elimination, size) = (&mut self.elimination, columns.count());
        elimination.run(columns);
        self.vector.work += elimination.work;
        if elimination.pivots.len() < size {
            return false;
        }
        let mut slot_of_column = vec![0; size];
        self.slot_of_row.resize(size, 0);
        for (slot, pivot) in (0..).zip(&elimination.pivots) {
            self.slot_of_row[pivot.row as usize] = slot;
            slot_of_column[pivot.column as usize] = slot;
        }
        self.scales = elimination.pivots.iter().map(|pivot| pivot.value.recip()).collect();
        self.lower.load(&mut elimination.lower, &self.slot_of_row);
        self.upper.load(&mut elimination.upper, &slot_of_column);
        self.vector.resize(size);
        true
    }

    pub fn take_work(&mut self) -> u64 {
        std::mem::take(&mut self.vector.work)
    }

    pub fn size(&self) -> usize {
        self.lower.to_lower.size() + self.upper.to_lower.size() + self.scales.len()
    }

    pub fn updates(&self) -> usize {
        self.scales.len() - self.slot_of_row.len()
    }

    /// Multiplies the inverse by a column. The input is by row, and the result by slot.
    pub fn solve(&mut self, column: &[Entry], result: &mut Vec<Entry>) {
        for &(row, value) in column {
            self.vector.add(self.slot_of_row[row as usize], value);
        }
        self.half_column.clear();
        self.vector.sweep_up(|vector, slot, value| {
            vector.add_all(self.lower.to_higher.get(slot as usize), -value);
            self.half_column.push((slot, value));
        });
        self.vector.add_all(&self.half_column, 1.0);
        result.clear();
        self.vector.sweep_down(|vector, slot, value| {
            let value = value * self.scales[slot as usize];
            if value != 0.0 {
                vector.add_all(self.upper.to_lower.get(slot as usize), -value);
                result.push((slot, value));
            }
        });
    }

    /// Multiplies a row by the inverse. The input is by slot, and the result by row.
    pub fn solve_transposed(&mut self, row: &[Entry], result: &mut Vec<Entry>) {
        self.vector.add_all(row, 1.0);
        self.half_row.clear();
        self.vector.sweep_up(|vector, slot, value| {
            let value = value * self.scales[slot as usize];
            if value != 0.0 {
                vector.add_all(self.upper.to_higher.get(slot as usize), -value);
                self.half_row.push((slot, value));
            }
        });
        self.vector.add_all(&self.half_row, 1.0);
        result.clear();
        self.vector.sweep_down(|vector, slot, value| {
            vector.add_all(self.lower.to_lower.get(slot as usize), -value);
            result.extend(self.elimination.pivots.get(slot as usize).map(|pivot| (pivot.row, value)));
        });
    }

    /// Retires `slot`, whose unit row was the last given to `solve_transposed`, and opens a slot for the
    /// column last given to `solve`. `pivot` is that solve's result at `slot`.
    pub fn replace(&mut self, slot: u32, pivot: f64) {
        let scale = std::mem::take(&mut self.scales[slot as usize]);
        self.lower.add_slot(self.half_row.iter().map(|&(other, value)| (other, -value / scale)));
        self.upper.add_slot(self.half_column.iter().copied().filter(|entry| self.scales[entry.0 as usize] != 0.0));
        self.scales.push(scale / pivot);
        self.vector.resize(self.scales.len());
    }
}
