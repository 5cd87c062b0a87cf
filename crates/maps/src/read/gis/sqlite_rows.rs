//! Rows on their way out of SQLite. It serves one thread, and all threads can work on these.

use super::dataset::Fault;
use crate::Budget;
use crate::parallel::batch_size;
use rusqlite::Rows;
use rusqlite::types::ValueRef;
use std::ops::Range;

/// A batch ends at the row that passes this.
const ENOUGH_BYTES: usize = 4 << 20;

pub enum Stored {
    Plain(ValueRef<'static>),
    Text(Range<usize>),
    Blob(Range<usize>),
}

#[derive(Default)]
pub struct Batch {
    /// Row by row.
    pub cells: Vec<Stored>,
    bytes: Vec<u8>,
}

impl Batch {
    /// It is empty after the last row.
    pub fn take(rows: &mut Rows, columns: usize, budget: &Budget) -> Result<Self, Fault> {
        let (mut batch, most) = (Self::default(), columns * batch_size());
        while batch.cells.len() < most
            && batch.size() < ENOUGH_BYTES
            && let Some(row) = rows.next()?
        {
            for column in 0..columns {
                let value = row.get_ref(column)?;
                if let ValueRef::Text(bytes) | ValueRef::Blob(bytes) = value {
                    // A vector that grows is there twice for a moment.
                    budget.borrow(3 * (batch.size() + bytes.len()))?;
                }
                batch.push(value);
            }
        }
        Ok(batch)
    }

    fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.cells[..])
    }

    #[inline]
    fn push(&mut self, value: ValueRef) {
        let mut store = |bytes: &[u8]| {
            self.bytes.extend_from_slice(bytes);
            self.bytes.len() - bytes.len()..self.bytes.len()
        };
        self.cells.push(match value {
            ValueRef::Null => Stored::Plain(ValueRef::Null),
            ValueRef::Integer(value) => Stored::Plain(ValueRef::Integer(value)),
            ValueRef::Real(value) => Stored::Plain(ValueRef::Real(value)),
            ValueRef::Text(text) => Stored::Text(store(text)),
            ValueRef::Blob(blob) => Stored::Blob(store(blob)),
        });
    }

    pub fn value(&self, cell: &Stored) -> ValueRef<'_> {
        match cell {
            Stored::Plain(value) => *value,
            Stored::Text(range) => ValueRef::Text(&self.bytes[range.clone()]),
            Stored::Blob(range) => ValueRef::Blob(&self.bytes[range.clone()]),
        }
    }
}
