//! Lines of text. The numbers of a comment's JSON go into columns by their keys, and what they leave packs to little.
//!
//! In place of a number stand a mark and its column, so a reader knows nothing of how columns are chosen.

use crate::column::{BLOCK, Plain};
use crate::error::{Error, Result};
use crate::number::Decimal;
use crate::stream::{ByteReader, ByteWriter, Sink, Source};

const MARK: u8 = 1;
/// Odd columns count in this decimal place, as a map's degrees do, and even ones are whole.
const PLACES: u8 = 7;
const COLUMNS: usize = 64;
/// These may follow a mark too: the last number once more, the mark itself, and the end of a line with no line feed.
const AGAIN: u8 = 0xfd;
const ITSELF: u8 = 0xfe;
const END: u8 = 0xff;
/// A shorter number inside a string is more likely a class than a name, and is best left there.
const DIGITS_OF_A_NAME: usize = 6;

fn places_of(column: usize) -> u8 {
    if column % 2 == 1 { PLACES } else { 0 }
}

/// The last letters of a key, and which of the numbers behind it: the first, or an odd or an even one of the rest.
type Slot = (u64, u8);

struct Column {
    slot: Option<Slot>,
    numbers: Vec<i64>,
    packed: Vec<u8>,
}

pub struct TextWriter {
    frame: ByteWriter,
    sink: Sink,
    columns: [Column; COLUMNS],
    last: Decimal,
}

impl TextWriter {
    pub fn new() -> Result<Self> {
        let columns = std::array::from_fn(|_| Column { slot: None, numbers: Vec::new(), packed: Vec::new() });
        Ok(Self { frame: ByteWriter::new()?, sink: Sink::new()?, columns, last: Decimal::default() })
    }

    /// The end of a line, or all of it.
    pub fn push(&mut self, line: &[u8]) -> Result<()> {
        self.push_text(line)?;
        if line.ends_with(b"\n") { Ok(()) } else { self.frame.extend(&[MARK, END]) }
    }

    fn push_text(&mut self, mut text: &[u8]) -> Result<()> {
        while let Some(marked) = memchr::memchr(MARK, text).and_then(|at| text.split_off(..=at)) {
            self.frame.extend(marked)?;
            self.frame.extend(&[ITSELF])?;
        }
        self.frame.extend(text)
    }

    pub fn push_with_numbers(&mut self, line: &[u8]) -> Result<()> {
        let (mut pushed, mut at, mut slot) = (0, 1, Slot::default());
        while let Some(skipped) = line[at..].iter().position(|byte| matches!(byte, b'-' | b'0'..=b':')) {
            at += skipped;
            if line[at] == b':' {
                let key = line[..at - 1].iter().rev().take_while(|byte| byte.is_ascii_alphabetic()).take(8);
                slot = (key.fold(0, |letters, &letter| letters << 8 | u64::from(letter)), 0);
                at += 1;
                continue;
            }
            let mut rest = &line[at..];
            let number = Decimal::take(&mut rest).filter(|it| it.places <= PLACES && !it.is_padded());
            let end = (line.len() - rest.len()).max(at + 1);
            let is_worth_it = matches!(line[at - 1], b'[' | b',' | b':') || end - at >= DIGITS_OF_A_NAME;
            if let Some(number) = number.filter(|_| is_worth_it)
                && let Some(column) = self.store(number, slot, end - at)?
            {
                self.push_text(&line[pushed..at])?;
                self.frame.extend(&[MARK, column])?;
                (pushed, slot.1) = (end, 1 + slot.1 % 2);
            }
            at = end;
        }
        self.push(&line[pushed..])
    }

    /// Returns what follows its mark, unless there is no column left for it.
    fn store(&mut self, number: Decimal, slot: Slot, length: usize) -> Result<Option<u8>> {
        if length >= DIGITS_OF_A_NAME && number == self.last {
            return Ok(Some(AGAIN));
        }
        let mut fitting = (usize::from(number.places > 0)..COLUMNS).step_by(2);
        let Some(index) = fitting.find(|&index| *self.columns[index].slot.get_or_insert(slot) == slot) else {
            return Ok(None);
        };
        self.last = number;
        self.columns[index].numbers.push(number.counted_in(places_of(index)));
        if self.columns[index].numbers.len() == BLOCK {
            self.columns[index].flush(&mut self.sink)?;
        }
        Ok(Some(index as u8))
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.columns.iter_mut().try_for_each(|column| column.flush(&mut self.sink))?;
        self.sink.section(self.frame.finish()?);
        self.columns.into_iter().for_each(|column| self.sink.section(column.packed));
        Ok(self.sink.bytes)
    }
}

impl Column {
    /// The sink is empty before and after.
    fn flush(&mut self, sink: &mut Sink) -> Result<()> {
        if !self.numbers.is_empty() {
            sink.number(self.numbers.len() as u64);
            sink.block(&self.numbers, &Plain)?;
            self.numbers.clear();
            self.packed.append(&mut sink.bytes);
        }
        Ok(())
    }
}

pub struct TextReader<'a> {
    frame: ByteReader<'a>,
    columns: Vec<(Source<'a>, std::vec::IntoIter<i64>)>,
    last: Decimal,
}

impl<'a> TextReader<'a> {
    pub fn new(mut source: Source<'a>) -> Result<Self> {
        let frame = ByteReader::new(source.section()?);
        let columns = (0..COLUMNS).map(|_| Ok((source.section()?, Default::default())));
        Ok(Self { frame, columns: columns.collect::<Result<_>>()?, last: Decimal::default() })
    }

    /// Adds the next line to a text that will have this `length`.
    pub fn write_next(&mut self, text: &mut Vec<u8>, length: usize) -> Result<()> {
        loop {
            let frame = self.frame.peek()?;
            let plain = frame.iter().position(|&byte| byte == MARK || byte == b'\n').unwrap_or(frame.len());
            if text.len() + plain > length {
                return Err(Error::Damaged);
            }
            let stop = frame.get(plain).copied();
            text.extend_from_slice(&frame[..plain]);
            self.frame.skip(plain + usize::from(stop.is_some()));
            match stop {
                None => {}
                Some(MARK) => match self.frame.byte()? {
                    END if text.len() == length => return Ok(()),
                    ITSELF => text.push(MARK),
                    AGAIN => self.last.write(text),
                    column => self.number(column.into())?.write(text),
                },
                Some(line_feed) => {
                    text.push(line_feed);
                    return Ok(());
                }
            }
        }
    }

    fn number(&mut self, column: usize) -> Result<Decimal> {
        let (source, numbers) = self.columns.get_mut(column).ok_or(Error::Damaged)?;
        if numbers.len() == 0 {
            let count = source.count()?;
            *numbers = source.block(count, &Plain)?.into_iter();
        }
        self.last = Decimal::from_count(numbers.next().ok_or(Error::Damaged)?, places_of(column), 0);
        Ok(self.last)
    }
}
