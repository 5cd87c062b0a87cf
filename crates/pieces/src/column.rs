//! A column of numbers. Each is a LEB128, and its first byte, its second and its others go into three streams, so that zstd
//! counts each kind of byte by itself.

use crate::error::{Error, Result, ensure};

const LEVEL: i32 = 3;
const MORE: u8 = 0x80;

#[derive(Default)]
pub struct Column([Vec<u8>; 3]);

impl Column {
    #[inline]
    pub fn push(&mut self, mut number: u64) {
        let mut stream = 0;
        while number >= MORE.into() {
            self.0[stream].push(number as u8 | MORE);
            (number, stream) = (number >> 7, 2.min(stream + 1));
        }
        self.0[stream].push(number as u8);
    }

    /// Numbers that rise, as runs: how many were skipped, and how many follow the run's first.
    pub fn runs(numbers: impl IntoIterator<Item = u32>) -> [Self; 2] {
        let ([mut gaps, mut lengths], mut next) = (<[Self; 2]>::default(), 0);
        for run in Vec::from_iter(numbers).chunk_by(|&one, &other| one + 1 == other) {
            gaps.push(u64::from(run[0]) - next);
            lengths.push(run.len() as u64 - 1);
            next = u64::from(run[0]) + run.len() as u64;
        }
        [gaps, lengths]
    }

    /// Each stream follows its length.
    pub fn pack(columns: impl IntoIterator<Item = Self>) -> Result<Vec<u8>> {
        let (mut block, mut zstd) =
            (Vec::new(), zstd::bulk::Compressor::new(LEVEL).or(Err(Error::NoMemory))?);
        for stream in columns.into_iter().flat_map(|column| column.0) {
            let packed = zstd.compress(&stream).or(Err(Error::NoMemory))?;
            block.extend((packed.len() as u32).to_le_bytes());
            block.extend(packed);
        }
        Ok(block)
    }
}

pub fn zigzag(difference: i64) -> u64 {
    (difference << 1 ^ difference >> 63) as u64
}

pub fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// The columns of a block, in turn.
pub struct Columns<'a> {
    pub unread: &'a [u8],
    zstd: zstd::bulk::Decompressor<'static>,
}

impl<'a> Columns<'a> {
    pub fn of(block: &'a [u8]) -> Result<Self> {
        Ok(Self { unread: block, zstd: zstd::bulk::Decompressor::new().or(Err(Error::NoMemory))? })
    }

    fn packed_stream(&mut self) -> Result<&'a [u8]> {
        let (length, rest) = self.unread.split_first_chunk().ok_or(Error::Damaged)?;
        let packed;
        (packed, self.unread) =
            rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Error::Damaged)?;
        Ok(packed)
    }

    pub fn skip(&mut self, columns: usize) -> Result<()> {
        (0..3 * columns).try_for_each(|_| self.packed_stream().map(drop))
    }

    fn stream(&mut self, most_bytes: usize) -> Result<Vec<u8>> {
        let packed = self.packed_stream()?;
        let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
        let bytes = bytes.filter(|&bytes| bytes <= most_bytes as u64).ok_or(Error::Damaged)?;
        self.zstd.decompress(packed, bytes as usize).or(Err(Error::Damaged))
    }

    pub fn at_most(&mut self, count: usize) -> Result<Vec<u64>> {
        let firsts = self.stream(count)?;
        let (seconds, mut others) = (self.stream(firsts.len())?, self.stream(8 * firsts.len())?.into_iter());
        // Whether a second byte follows is a toss-up, and so must not be a branch.
        let (mut numbers, mut taken) = (vec![0; firsts.len()], 0);
        for (number, first) in numbers.iter_mut().zip(firsts) {
            let has_more = first >> 7;
            let (mut byte, mut shift) = (seconds.get(taken).copied().unwrap_or(0) * has_more, 14);
            taken += usize::from(has_more);
            *number = u64::from(first & !MORE) | u64::from(byte & !MORE) << 7;
            while byte >= MORE {
                byte = others.next().filter(|_| shift < u64::BITS).ok_or(Error::Damaged)?;
                (*number, shift) = (*number | u64::from(byte & !MORE) << shift, shift + 7);
            }
        }
        ensure(taken <= seconds.len()).map(|()| numbers)
    }

    pub fn exactly(&mut self, count: usize) -> Result<Vec<u64>> {
        self.at_most(count).and_then(|numbers| ensure(numbers.len() == count).map(|()| numbers))
    }

    /// At most `count` numbers, all below `end`.
    pub fn runs(&mut self, count: usize, end: u64) -> Result<Vec<u32>> {
        let gaps = self.at_most(count)?;
        let (mut numbers, mut next) = (Vec::new(), 0u64);
        for (length, gap) in self.exactly(gaps.len())?.into_iter().zip(gaps) {
            let first = next.saturating_add(gap);
            next = first.saturating_add(length).saturating_add(1);
            ensure(next <= end.min(u32::MAX.into()) && numbers.len() as u64 + length < count as u64)?;
            numbers.extend(first as u32..next as u32);
        }
        Ok(numbers)
    }
}
