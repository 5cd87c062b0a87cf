//! Some of a legend's entries, as the lines that a text would have.

use crate::column::{Column, Columns};
use crate::error::{Result, ensure};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Legend {
    /// Each line's place in the whole legend. They rise.
    pub numbers: Vec<u32>,
    /// Each line has its end.
    pub text: Vec<u8>,
}

impl Legend {
    pub fn lines(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let mut rest = &self.text[..];
        let next = move || rest.split_off(..memchr::memchr(b'\n', rest).map_or(rest.len(), |end| end + 1));
        self.numbers.iter().copied().zip(std::iter::from_fn(next).take_while(|line| !line.is_empty()))
    }

    pub(crate) fn pack(&self) -> Result<Vec<u8>> {
        Ok([Column::pack(Column::runs(self.numbers.iter().copied()))?, packing::pack(&self.text)?].concat())
    }

    /// The whole legend has so many `entries`.
    pub(crate) fn unpack(block: &[u8], entries: u32, most_bytes: u64) -> Result<Self> {
        let mut columns = Columns::of(block)?;
        let numbers = columns.runs(most_bytes.min(entries.into()) as usize, entries.into())?;
        let size = packing::size(columns.unread)?;
        ensure(size.bytes <= most_bytes && size.lines == numbers.len() as u64 + 1)?;
        Ok(Self { numbers, text: packing::unpack(columns.unread)? })
    }
}
