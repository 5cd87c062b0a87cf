//! The blocks of an OpenStreetMap PBF. They are unpacked here, since the library knows only zlib, and would take the memory
//! for a block unasked.

use super::dataset::Fault;
use crate::Budget;
use crate::error::quote;
use flate2::read::ZlibDecoder;
use osmpbf::{BlobDecode, BlobReader, Element, MAX_BLOB_MESSAGE_SIZE};
use std::io::Read;

/// The most that the library takes for each byte of a block. A real one takes a tenth of that.
const BLOCK_GROWTH: usize = 160;
/// It reserves up to this for a damaged length, before it finds that the data is not there.
const MOST_RESERVED: usize = 80_000_000;
/// A file may unpack to this many times its size. Real ones come to about three.
const MOST_GROWTH: usize = 100;
/// The only features that a file may require. With any other, such as history, its elements mean something else.
const KNOWN: &[&str] = &["OsmSchema-V0.6", "DenseNodes", "LocationsOnWays"];
pub const HISTORY: &str = "If it has history, `osmium time-filter` makes today's map of it";
const DAMAGED: &str = "the file is damaged or cut short";
const TOO_MUCH: &str = "the file unpacks to too much";

// The numbers of the fields of a blob's header, and of a blob.
const KIND: u64 = 1;
const SIZE: u64 = 3;
const RAW: u64 = 1;
const RAW_SIZE: u64 = 2;
const ZLIB: u64 = 3;
const LZ4: u64 = 6;
const ZSTD: u64 = 7;

/// Its number, and its value or its content.
type Field<'a> = (u64, u64, &'a [u8]);

pub struct Pbf<'a> {
    bytes: &'a [u8],
    budget: &'a Budget<'a>,
    /// Of the blocks so far, unpacked.
    largest: usize,
}

impl<'a> Pbf<'a> {
    pub fn new(bytes: &'a [u8], budget: &'a Budget) -> Result<Self, Fault> {
        budget.spend(MOST_RESERVED)?;
        Ok(Self { bytes, budget, largest: 0 })
    }

    /// One pass over the file.
    pub fn each(&mut self, mut take: impl FnMut(Element) -> Result<(), Fault>) -> Result<(), Fault> {
        let (mut file, mut left) = (self.bytes, MOST_GROWTH * self.bytes.len());
        while let Some((length, rest)) = file.split_first_chunk() {
            self.budget.go_on()?;
            let (header, rest) =
                rest.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or(DAMAGED)?;
            let header = fields(header).ok_or(DAMAGED)?;
            let (kind, size) = last(&header, KIND).zip(last(&header, SIZE)).ok_or(DAMAGED)?;
            let blob;
            (blob, file) = rest.split_at_checked(size.1 as usize).ok_or(DAMAGED)?;
            let block = unpack(blob, left.min(MAX_BLOB_MESSAGE_SIZE as usize))?;
            left -= block.len();
            self.budget.spend(BLOCK_GROWTH * block.len().saturating_sub(self.largest))?;
            self.largest = self.largest.max(block.len());
            match BlobReader::new(&stored(kind.2, &block)[..]).next().ok_or(DAMAGED)??.decode()? {
                BlobDecode::OsmData(block) => block.elements().try_for_each(&mut take)?,
                BlobDecode::OsmHeader(header) => {
                    let mut features = header.required_features().iter();
                    if let Some(other) = features.find(|own| !KNOWN.contains(&own.as_str())) {
                        Err(format!("it needs {}, which is not read. {HISTORY}", quote(other)))?;
                    }
                }
                BlobDecode::Unknown(_) => {}
            }
        }
        if file.is_empty() { Ok(()) } else { Err(DAMAGED.into()) }
    }
}

fn unpack(blob: &[u8], most: usize) -> Result<Vec<u8>, Fault> {
    let (fields, mut block) = (fields(blob).ok_or(DAMAGED)?, Vec::new());
    let &(packing, _, content) = fields.iter().rfind(|field| field.0 != RAW_SIZE).ok_or(DAMAGED)?;
    match packing {
        RAW => block.extend(content),
        ZLIB => _ = ZlibDecoder::new(content).take(most as u64).read_to_end(&mut block)?,
        ZSTD => _ = zstd::Decoder::with_buffer(content)?.take(most as u64).read_to_end(&mut block)?,
        LZ4 => {
            let size = last(&fields, RAW_SIZE).ok_or(DAMAGED)?.1 as usize;
            block = lz4_flex::block::decompress(content, (size < most).then_some(size).ok_or(TOO_MUCH)?)?;
        }
        _ => Err("its blocks are packed with neither zlib, LZ4 nor zstd")?,
    }
    if block.len() < most { Ok(block) } else { Err(TOO_MUCH.into()) }
}

/// A file of one block that is not packed.
fn stored(kind: &[u8], block: &[u8]) -> Vec<u8> {
    let head = |key: u64, mut value: usize| {
        let mut bytes = vec![key as u8];
        while value >= 0x80 {
            bytes.push(value as u8 | 0x80);
            value >>= 7;
        }
        bytes.push(value as u8);
        bytes
    };
    let raw = head(RAW << 3 | 2, block.len());
    let header = [&head(KIND << 3 | 2, kind.len()), kind, &head(SIZE << 3, raw.len() + block.len())].concat();
    [&(header.len() as u32).to_be_bytes()[..], &header, &raw, block].concat()
}

fn last<'a>(fields: &[Field<'a>], number: u64) -> Option<Field<'a>> {
    fields.iter().rfind(|field| field.0 == number).copied()
}

/// The few fields of a blob, or of its header.
fn fields(mut message: &[u8]) -> Option<Vec<Field<'_>>> {
    let varint = |bytes: &mut &[u8]| {
        let digits = bytes.split_off(..=bytes.iter().take(9).position(|byte| byte & 0x80 == 0)?)?;
        Some(digits.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
    };
    let mut fields = Vec::new();
    while !message.is_empty() && fields.len() < 8 {
        let (key, value) = (varint(&mut message)?, varint(&mut message)?);
        let length = if key & 7 == 2 { value as usize } else { 0 };
        fields.push((key >> 3, value, message.split_off(..length).filter(|_| key & 5 == 0)?));
    }
    message.is_empty().then_some(fields)
}
