//! The `E` lines, a block at a time.

use crate::column::{BLOCK, Guess, Plain};
use crate::error::Result;
use crate::line::Line;
use crate::number::{Decimal, Levelled};
use crate::places::Places;
use crate::stream::{Sink, Source};

/// An edge's second end is near its first, or near the second end before.
struct SecondEnd<'a>(&'a [i64]);

impl Guess for SecondEnd<'_> {
    const WAYS: usize = 2;

    #[inline(always)]
    fn after(&self, way: usize, before: &[i64]) -> i64 {
        if way == 0 { self.0[before.len()] } else { Plain.after(way, before) }
    }
}

/// An edge may cost as much for its length as the one before.
struct ByLength(Vec<f32>);

impl ByLength {
    fn new([from, to]: &[Vec<i64>; 2], places: &Places) -> Self {
        Self(from.iter().zip(to).map(|(&from, &to)| places.distance(from, to)).collect())
    }
}

impl Guess for ByLength {
    const WAYS: usize = Plain::WAYS + 1;

    #[inline(always)]
    fn after(&self, way: usize, before: &[i64]) -> i64 {
        match (way, before) {
            (Plain::WAYS, [.., last]) => {
                (*last as f32 * (self.0[before.len()] / self.0[before.len() - 1]) + 0.5) as i64
            }
            _ => Plain.after(way, before),
        }
    }
}

pub struct EdgeWriter<'a> {
    places: &'a Places,
    sink: Sink,
    ends: [Vec<i64>; 2],
    costs: Levelled,
}

impl<'a> EdgeWriter<'a> {
    pub fn new(places: &'a Places) -> Result<Self> {
        Ok(Self { places, sink: Sink::new()?, ends: Default::default(), costs: Levelled::default() })
    }

    #[inline(always)]
    pub fn push(&mut self, [from, to]: [i64; 2], cost: Decimal) -> Result<()> {
        self.ends[0].push(from);
        self.ends[1].push(to);
        self.costs.push(cost);
        if self.costs.values.len() == BLOCK { self.flush() } else { Ok(()) }
    }

    /// The second ends are ranked by place if the file's own numbers say less of where they are.
    fn pack_ends(&mut self) -> Result<()> {
        let ([from, to], far) = (&mut self.ends, self.places.count() as u64 / 16);
        self.sink.block(from, &Plain)?;
        let start = self.sink.bytes.len();
        self.sink.number(false.into());
        self.sink.block(to, &SecondEnd(from))?;
        let (middle, leaps) =
            (self.sink.bytes.len(), from.iter().zip(&*to).filter(|it| it.0.abs_diff(*it.1) > far));
        if far > 0 && 2 * leaps.count() > from.len() {
            self.places.rank(from);
            self.places.rank(to);
            self.sink.number(true.into());
            self.sink.block(to, &SecondEnd(from))?;
            let end = self.sink.bytes.len();
            self.sink.bytes.drain(if end - middle < middle - start { start..middle } else { middle..end });
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if self.costs.values.is_empty() {
            return Ok(());
        }
        let costs = std::mem::take(&mut self.costs).level();
        let guess = ByLength::new(&self.ends, self.places);
        self.sink.number(costs.values.len() as u64);
        self.pack_ends()?;
        self.sink.decimals(&costs, &guess)?;
        self.ends.iter_mut().for_each(Vec::clear);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.flush().map(|()| self.sink.bytes)
    }
}

pub struct EdgeReader<'a> {
    places: &'a Places,
    source: Source<'a>,
    ends: [Vec<i64>; 2],
    costs: Levelled,
    read: usize,
}

impl<'a> EdgeReader<'a> {
    pub fn new(source: Source<'a>, places: &'a Places) -> Self {
        Self { places, source, ends: Default::default(), costs: Levelled::default(), read: 0 }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Line<'static>> {
        if self.read == self.costs.values.len() {
            self.fill()?;
        }
        let at = self.read;
        self.read += 1;
        Ok(Line::Edge([self.ends[0][at], self.ends[1][at]], self.costs.get(at)))
    }

    fn fill(&mut self) -> Result<()> {
        let count = self.source.count()?;
        let from = self.source.block(count, &Plain)?;
        let (is_ranked, mut guides) = (self.source.at_most(1)? == 1, from.clone());
        if is_ranked {
            self.places.rank(&mut guides);
        }
        let mut to = self.source.block(count, &SecondEnd(&guides))?;
        if is_ranked {
            self.places.unrank(&mut to);
        }
        self.ends = [from, to];
        let guess = ByLength::new(&self.ends, self.places);
        (self.costs, self.read) = (self.source.decimals(count, &guess)?, 0);
        Ok(())
    }
}
