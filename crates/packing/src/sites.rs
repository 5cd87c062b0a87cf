//! Lines with one vertex and perhaps a prize, a block at a time.

use crate::column::{BLOCK, Plain};
use crate::error::Result;
use crate::number::{Decimal, Levelled};
use crate::stream::{Sink, Source};

pub struct SiteWriter {
    sink: Sink,
    vertices: Vec<i64>,
    prizes: Levelled,
}

impl SiteWriter {
    pub fn new() -> Result<Self> {
        Ok(Self { sink: Sink::new()?, vertices: Vec::new(), prizes: Levelled::default() })
    }

    pub fn push(&mut self, vertex: i64, prize: Decimal) -> Result<()> {
        self.vertices.push(vertex);
        self.prizes.push(prize);
        if self.vertices.len() == BLOCK { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if !self.vertices.is_empty() {
            self.sink.number(self.vertices.len() as u64);
            self.sink.block(&std::mem::take(&mut self.vertices), &Plain)?;
            self.sink.decimals(&std::mem::take(&mut self.prizes).level(), &Plain)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.flush().map(|()| self.sink.bytes)
    }
}

pub struct SiteReader<'a> {
    source: Source<'a>,
    vertices: Vec<i64>,
    prizes: Levelled,
    read: usize,
}

impl<'a> SiteReader<'a> {
    pub fn new(source: Source<'a>) -> Self {
        Self { source, vertices: Vec::new(), prizes: Levelled::default(), read: 0 }
    }

    pub fn next(&mut self) -> Result<(i64, Decimal)> {
        if self.read == self.vertices.len() {
            let count = self.source.count()?;
            self.vertices = self.source.block(count, &Plain)?;
            (self.prizes, self.read) = (self.source.decimals(count, &Plain)?, 0);
        }
        self.read += 1;
        Ok((self.vertices[self.read - 1], self.prizes.get(self.read - 1)))
    }
}
