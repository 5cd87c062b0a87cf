//! For `#[serde(with)]`: a list of moves, followed by the bits of its tables' potentials and its multipliers.
//!
//! Those are nearly all of a long proof, and each is close to the one before it, so only differences are written.
//! Any numbers give a valid bound, so no verdict rests on this file.

use super::{Dual, Move, items};
use crate::Vertex;
use bitstream_io::{BitRead, BitReader, BitWrite, BitWriter, LittleEndian};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::io::{ErrorKind, Result};
use std::iter::repeat;
use std::ops::Range;
use std::sync::Arc;

/// So many numbers take about as much memory as an item of any other list.
const NUMBERS_PER_ITEM: u64 = 8;

#[derive(Serialize)]
struct Written<'a>(#[serde(with = "items")] &'a [Move], Vec<u8>);

#[derive(Deserialize)]
struct Read<'a>(#[serde(with = "items")] Vec<Move>, &'a [u8]);

pub fn serialize<S: Serializer>(moves: &[Move], output: S) -> std::result::Result<S::Ok, S::Error> {
    Written(moves, write(moves).map_err(ser::Error::custom)?).serialize(output)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Vec<Move>, D::Error> {
    let Read(mut moves, bytes) = Read::deserialize(input)?;
    read(&mut moves, bytes).map_err(de::Error::custom)?;
    Ok(moves)
}

fn write(moves: &[Move]) -> Result<Vec<u8>> {
    let (bits, past) = (&mut BitWriter::endian(Vec::new(), LittleEndian), &mut Past::default());
    for next in moves {
        match next {
            Move::Bound(dual) => {
                write_count(bits, past, dual.table.potentials.len())?;
                for (&potential, guess) in dual.table.potentials.iter().zip(past.last.guesses(dual)) {
                    past.potentials.write(bits, difference(potential.into(), guess))?;
                }
                past.last.remember(dual);
            }
            Move::Multipliers(given) => {
                let (mut rows, mut last) = (given.rows.clone(), 0);
                rows.sort_by_key(|&(row, _)| row);
                write_count(bits, past, rows.len())?;
                for (row, amount) in rows {
                    past.steps.write(bits, (row - std::mem::replace(&mut last, row)).into())?;
                    let guess = past.multipliers.insert(row, amount).unwrap_or(0);
                    past.amounts.write(bits, difference(amount, guess))?;
                }
            }
            _ => {}
        }
    }
    bits.byte_align()?;
    Ok(bits.writer().map(std::mem::take).unwrap_or_default())
}

fn read(moves: &mut [Move], bytes: &[u8]) -> Result<()> {
    let (bits, past) = (&mut BitReader::endian(bytes, LittleEndian), &mut Past::default());
    for next in moves {
        match next {
            Move::Bound(dual) => {
                let count = read_count(bits, past)?;
                let guesses = past.last.guesses(dual).take(count);
                let potentials = guesses.map(|guess| Ok(sum(past.potentials.read(bits)?, guess) as u32));
                Arc::make_mut(dual).table.potentials = potentials.collect::<Result<_>>()?;
                past.last.remember(dual);
            }
            Move::Multipliers(given) => {
                let mut row = 0u32;
                for _ in 0..read_count(bits, past)? {
                    row = row.wrapping_add(past.steps.read(bits)? as u32);
                    let amount = past.multipliers.entry(row).or_default();
                    *amount = sum(past.amounts.read(bits)?, *amount);
                    given.rows.push((row, *amount));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn write_count(bits: &mut impl BitWrite, past: &mut Past, count: usize) -> Result<()> {
    items::spend(count as u64 / NUMBERS_PER_ITEM);
    past.counts.write(bits, count as u64)
}

fn read_count(bits: &mut impl BitRead, past: &mut Past) -> Result<usize> {
    let count = past.counts.read(bits)?;
    if items::spend(count / NUMBERS_PER_ITEM) {
        Ok(count as usize)
    } else {
        Err(ErrorKind::InvalidData.into())
    }
}

#[derive(Default)]
struct Past {
    last: LastTable,
    /// The last of each row.
    multipliers: FxHashMap<u32, u64>,
    counts: Code,
    potentials: Code,
    steps: Code,
    amounts: Code,
}

#[derive(Default)]
struct LastTable {
    dual: Arc<Dual>,
    /// Where each vertex's potentials are. It is made once, since any number of small duals may follow.
    rows: FxHashMap<Vertex, Range<usize>>,
}

impl LastTable {
    fn remember(&mut self, dual: &Arc<Dual>) {
        let (table, width) = (&dual.table, dual.table.sinks.len().max(1));
        if !table.potentials.is_empty() {
            let rows = (0..table.potentials.len() / width).map(|row| row * width..(row + 1) * width);
            *self = Self { dual: dual.clone(), rows: table.vertices.iter().copied().zip(rows).collect() };
        }
    }

    /// For each potential of the dual, that of the same vertex and column in the last, at the new scale. Then zeros.
    fn guesses<'a>(&'a self, dual: &Dual) -> impl Iterator<Item = u64> + use<'a> {
        let (last, width) = (&*self.dual, dual.table.sinks.len());
        let row = |vertex| &last.table.potentials[self.rows.get(vertex).cloned().unwrap_or_default()];
        let rows = dual.table.vertices.iter().map(row);
        let fineness =
            |dual: &Dual| dual.table.unit.leading_zeros() as i32 - dual.scale.leading_zeros() as i32;
        let shift = (32 + fineness(last) - fineness(dual)).clamp(0, 63);
        let padded = move |row: &'a [u32]| row.iter().copied().chain(repeat(0)).take(width);
        let known = rows.collect::<Vec<_>>().into_iter().flat_map(padded);
        known.map(move |potential| u64::from(potential) << 32 >> shift).chain(repeat(0))
    }
}

/// Small either way is small.
fn difference(value: u64, guess: u64) -> u64 {
    let difference = value.wrapping_sub(guess);
    difference << 1 ^ (difference >> 63).wrapping_neg()
}

fn sum(difference: u64, guess: u64) -> u64 {
    guess.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg())
}

/// An exponential Golomb code, which expects a number about as long as the last few.
#[derive(Default)]
struct Code {
    /// Four times their mean number of bits.
    lengths: u32,
}

impl Code {
    fn write(&mut self, bits: &mut impl BitWrite, number: u64) -> Result<()> {
        let (expected, length) = (self.expected(), self.learn(number));
        bits.write_unary::<1>(length.saturating_sub(expected))?;
        if length > expected {
            bits.write_var(length - 1, number ^ 1 << (length - 1))
        } else {
            bits.write_var(expected, number)
        }
    }

    fn read(&mut self, bits: &mut impl BitRead) -> Result<u64> {
        let number = match (bits.read_unary::<1>()?, self.expected()) {
            (0, expected) => bits.read_var(expected)?,
            (more, expected) if more <= u64::BITS - expected => {
                1 << (expected + more - 1) | bits.read_var::<u64>(expected + more - 1)?
            }
            _ => return Err(ErrorKind::InvalidData.into()),
        };
        self.learn(number);
        Ok(number)
    }

    fn expected(&self) -> u32 {
        (self.lengths / 4).saturating_sub(1)
    }

    /// Returns its length.
    fn learn(&mut self, number: u64) -> u32 {
        let length = u64::BITS - number.leading_zeros();
        self.lengths = self.lengths - self.lengths / 4 + length;
        length
    }
}
