//! A block of a column of numbers. Each is stored as its difference from a guess, and those byte by byte: first all the
//! lowest bytes, and so on. Each block takes whichever way of guessing packs a sample of it best.

use crate::error::{Error, Result};
use crate::number::{Levelled, MOST_PLACES};
use crate::stream::{Sink, Source};
use std::ops::Range;

/// Enough to pay for a plane's Huffman table, and few enough to stay in the processor's cache.
pub const BLOCK: usize = 1 << 14;
const SAMPLE: usize = 1 << 10;

pub trait Guess {
    const WAYS: usize;

    /// The number that follows those `before` it in its block.
    fn after(&self, way: usize, before: &[i64]) -> i64;
}

/// Zero, or the number before.
pub struct Plain;

impl Guess for Plain {
    const WAYS: usize = 2;

    #[inline(always)]
    fn after(&self, way: usize, before: &[i64]) -> i64 {
        if way == 0 { 0 } else { before.last().copied().unwrap_or(0) }
    }
}

impl Sink {
    pub fn block<G: Guess>(&mut self, numbers: &[i64], guess: &G) -> Result<()> {
        let (start, mut best) = (self.bytes.len(), (usize::MAX, 0));
        let first = numbers.len().saturating_sub(SAMPLE) / 2;
        for way in 0..G::WAYS {
            self.planes(numbers, first..numbers.len().min(first + SAMPLE), way, guess)?;
            best = best.min((self.bytes.len(), way));
            self.bytes.truncate(start);
        }
        self.planes(numbers, 0..numbers.len(), best.1, guess)
    }

    fn planes(&mut self, numbers: &[i64], range: Range<usize>, way: usize, guess: &impl Guess) -> Result<()> {
        let mut misses =
            Vec::from_iter(range.map(|at| numbers[at].wrapping_sub(guess.after(way, &numbers[..at]))));
        let all_bits = |misses: &[i64]| misses.iter().fold(0, |all, miss| all | miss);
        let is_signed = all_bits(&misses) < 0;
        if is_signed {
            misses.iter_mut().for_each(|miss| *miss = *miss << 1 ^ *miss >> 63);
        }
        let planes = (i64::BITS - all_bits(&misses).leading_zeros()).div_ceil(8);
        [way as u64, is_signed.into(), planes.into()].into_iter().for_each(|number| self.number(number));
        (0..planes).try_for_each(|plane| {
            self.run(&Vec::from_iter(misses.iter().map(|miss| (miss >> (8 * plane)) as u8)))
        })
    }

    /// Their `places` must be known to the reader.
    pub fn levelled(&mut self, numbers: &Levelled, range: Range<usize>, guess: &impl Guess) -> Result<()> {
        self.run(&numbers.padded[range.clone()])?;
        self.block(&numbers.values[range], guess)
    }

    pub fn decimals(&mut self, numbers: &Levelled, guess: &impl Guess) -> Result<()> {
        self.number(numbers.places.into());
        self.levelled(numbers, 0..numbers.values.len(), guess)
    }
}

impl Source<'_> {
    /// Of the next block.
    pub fn count(&mut self) -> Result<usize> {
        Some(self.at_most(BLOCK)?).filter(|&count| count > 0).ok_or(Error::Damaged)
    }

    pub fn block<G: Guess>(&mut self, count: usize, guess: &G) -> Result<Vec<i64>> {
        let (way, is_signed, planes) = (self.at_most(G::WAYS - 1)?, self.at_most(1)? == 1, self.at_most(8)?);
        let (mut numbers, mut bytes) = (vec![0; count], vec![0; count]);
        for plane in 0..planes {
            self.run(&mut bytes)?;
            numbers
                .iter_mut()
                .zip(&bytes)
                .for_each(|(number, &byte)| *number |= i64::from(byte) << (8 * plane));
        }
        if is_signed {
            numbers.iter_mut().for_each(|miss| *miss = (*miss as u64 >> 1) as i64 ^ -(*miss & 1));
        }
        for at in 0..count {
            numbers[at] = numbers[at].wrapping_add(guess.after(way, &numbers[..at]));
        }
        Ok(numbers)
    }

    /// An empty column, for [`Self::levelled`] to fill.
    pub fn level(&mut self) -> Result<Levelled> {
        Ok(Levelled { places: self.at_most(MOST_PLACES.into())? as u8, ..Levelled::default() })
    }

    pub fn levelled(&mut self, count: usize, guess: &impl Guess, numbers: &mut Levelled) -> Result<()> {
        let start = numbers.padded.len();
        numbers.padded.resize(start + count, 0);
        self.run(&mut numbers.padded[start..])?;
        numbers.values.extend(self.block(count, guess)?);
        Ok(())
    }

    pub fn decimals(&mut self, count: usize, guess: &impl Guess) -> Result<Levelled> {
        let mut numbers = self.level()?;
        self.levelled(count, guess, &mut numbers).map(|()| numbers)
    }
}
