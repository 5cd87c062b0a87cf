//! What sections are made of: numbers of any length, and runs of bytes under zstd.

use crate::error::{Error, Result};
use std::cell::RefCell;
use zstd::zstd_safe::{CCtx, DCtx, compress_bound};

/// No run is longer, so that a reader holds little beside the text.
const RUN_BYTES: usize = 1 << 20;
/// Higher levels find matches in numbers that cost more than they save.
const LEVEL: i32 = 1;

pub struct Sink {
    pub bytes: Vec<u8>,
    zstd: CCtx<'static>,
    scratch: Vec<u8>,
}

impl Sink {
    pub fn new() -> Result<Self> {
        Ok(Self { bytes: Vec::new(), zstd: CCtx::try_create().ok_or(Error::NoMemory)?, scratch: Vec::new() })
    }

    /// Seven bits at a time, from the lowest.
    pub fn number(&mut self, mut number: u64) {
        while number > 0x7f {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    /// The shorter joins the longer, so that a file that does not pack is not held once more.
    pub fn section(&mut self, mut bytes: Vec<u8>) {
        self.number(bytes.len() as u64);
        if bytes.len() > self.bytes.len() {
            bytes.splice(..0, self.bytes.iter().copied());
            self.bytes = bytes;
        } else {
            self.bytes.append(&mut bytes);
        }
    }

    pub fn run(&mut self, bytes: &[u8]) -> Result<()> {
        let mut packed = std::mem::take(&mut self.scratch);
        packed.clear();
        packed.reserve(compress_bound(bytes.len()));
        self.zstd.compress(&mut packed, bytes, LEVEL).map_err(|_| Error::NoMemory)?;
        self.number(packed.len() as u64);
        self.bytes.extend_from_slice(&packed);
        self.scratch = packed;
        Ok(())
    }
}

pub struct Source<'a>(pub &'a [u8]);

thread_local! {
    /// Each takes 100 kB, and a file may have hundreds of columns.
    static ZSTD: RefCell<Option<DCtx<'static>>> = const { RefCell::new(None) };
}

impl<'a> Source<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(Error::Damaged)
    }

    pub fn number(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.take(1)?[0];
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Error::Damaged)
    }

    pub fn at_most(&mut self, most: usize) -> Result<usize> {
        usize::try_from(self.number()?).ok().filter(|&number| number <= most).ok_or(Error::Damaged)
    }

    pub fn section(&mut self) -> Result<Self> {
        let length = self.at_most(usize::MAX)?;
        self.take(length).map(Self)
    }

    /// Fills all of `bytes`.
    pub fn run(&mut self, bytes: &mut [u8]) -> Result<()> {
        let (packed, length) = (self.section()?.0, bytes.len());
        ZSTD.with_borrow_mut(|zstd| {
            *zstd = zstd.take().or_else(DCtx::try_create);
            let read = zstd.as_mut().ok_or(Error::NoMemory)?.decompress(bytes, packed);
            if read == Ok(length) { Ok(()) } else { Err(Error::Damaged) }
        })
    }
}

/// Any number of bytes, as runs.
pub struct ByteWriter {
    sink: Sink,
    run: Vec<u8>,
}

impl ByteWriter {
    pub fn new() -> Result<Self> {
        Ok(Self { sink: Sink::new()?, run: Vec::new() })
    }

    #[inline]
    pub fn extend(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(fitting) = bytes.split_off(..RUN_BYTES - self.run.len()) {
            self.run.extend_from_slice(fitting);
            self.flush()?;
        }
        self.run.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if !self.run.is_empty() {
            self.sink.number(self.run.len() as u64);
            self.sink.run(&self.run)?;
            self.run.clear();
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.flush().map(|()| self.sink.bytes)
    }
}

pub struct ByteReader<'a> {
    source: Source<'a>,
    run: Vec<u8>,
    read: usize,
}

impl<'a> ByteReader<'a> {
    pub fn new(source: Source<'a>) -> Self {
        Self { source, run: Vec::new(), read: 0 }
    }

    /// At least one byte.
    #[inline]
    pub fn peek(&mut self) -> Result<&[u8]> {
        while self.read == self.run.len() {
            self.run.resize(self.source.at_most(RUN_BYTES)?, 0);
            self.source.run(&mut self.run)?;
            self.read = 0;
        }
        Ok(&self.run[self.read..])
    }

    pub fn skip(&mut self, length: usize) {
        self.read += length;
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8> {
        let byte = self.peek()?[0];
        self.skip(1);
        Ok(byte)
    }
}
