//! The container. Each record is compressed by itself, so joining the work of many machines is concatenation.

use crate::Checked;
use crate::allowance::{self, ITEMS_PER_BYTE, PLAIN_PER_BYTE};
use crate::format::{Record, items};
use crate::rejection::{ensure, rejection};
use std::io::{self, Read};

pub const MAGIC: &[u8; 16] = b"gridwise proof 6";
/// Each version has only added to the one before.
const EARLIER_MAGICS: [&[u8]; 4] =
    [b"gridwise proof 2", b"gridwise proof 3", b"gridwise proof 4", b"gridwise proof 5"];

/// The most that a record may take, compressed or not.
pub const MAX_RECORD_BYTES: u64 = 1 << 30;

const COMPRESSION_LEVEL: i32 = 1;
/// A frame states its window, which the decoder reserves. RFC 8878 asks decoders to go up to 8 MiB.
const MAX_WINDOW_LOG: u32 = 23;
const SKIPPABLE_FRAME: u32 = 0x184d_2a50;

/// The record as it stands in a certificate: a length, and that many bytes of Zstandard.
pub fn encode(record: &Record) -> io::Result<Vec<u8>> {
    encode_at_least(record, 0)
}

/// For one that must be so long for what it asks of its file.
pub fn encode_at_least(record: &Record, bytes: u64) -> io::Result<Vec<u8>> {
    let (plain, items) = items::counting(u64::MAX, || postcard::to_stdvec(record));
    let plain = plain.map_err(io::Error::other)?;
    let for_bytes = (plain.len() as u64).div_ceil(PLAIN_PER_BYTE);
    let least = for_bytes.max(items.div_ceil(ITEMS_PER_BYTE)).max(allowance::for_passes(record)).max(bytes);
    if least.max(plain.len() as u64) > MAX_RECORD_BYTES {
        return Err(io::Error::other("one record of the proof is over 1 GiB"));
    }
    let mut packed = zstd::bulk::compress(&plain, COMPRESSION_LEVEL)?;
    pad(&mut packed, least as usize);
    Ok([&(packed.len() as u32).to_le_bytes(), &packed[..]].concat())
}

/// Makes compressed bytes at least `least` long, by a frame that Zstandard skips.
pub fn pad(packed: &mut Vec<u8>, least: usize) {
    if packed.len() < least {
        let zeros = least.saturating_sub(packed.len() + 8);
        packed.extend([SKIPPABLE_FRAME, zeros as u32].map(u32::to_le_bytes).as_flattened());
        packed.resize(packed.len() + zeros, 0);
    }
}

pub fn read_magic(input: &mut dyn Read) -> Checked {
    let magic = read_up_to(input, MAGIC.len() as u64)?;
    ensure!(
        magic == MAGIC || EARLIER_MAGICS.contains(&&magic[..]),
        "this is not a Gridwise certificate of this version"
    );
    Ok(())
}

/// The next record's compressed bytes, or `None` at the end.
pub fn read(input: &mut dyn Read) -> Checked<Option<Vec<u8>>> {
    let length = match read_up_to(input, 4)?[..] {
        [] => return Ok(None),
        [a, b, c, d] => u64::from(u32::from_le_bytes([a, b, c, d])),
        _ => return Err(rejection!("the certificate is cut short")),
    };
    ensure!(length <= MAX_RECORD_BYTES, "the record is too long");
    let packed = read_up_to(input, length)?;
    ensure!(packed.len() as u64 == length, "the certificate is cut short");
    Ok(Some(packed))
}

/// Refuses a record that holds more than its length allows, before it has taken the memory.
pub fn decode(packed: &[u8]) -> Checked<Record> {
    let length = packed.len() as u64;
    let too_much = |what: &str| rejection!("it holds more {what} than a record of {length} bytes may");
    let mut decoder = zstd::Decoder::with_buffer(packed).map_err(|error| rejection!("{error}"))?;
    decoder.window_log_max(MAX_WINDOW_LOG).map_err(|error| rejection!("{error}"))?;
    let most_bytes = MAX_RECORD_BYTES.min(length * PLAIN_PER_BYTE);
    let plain = read_up_to(&mut decoder, most_bytes + 1)?;
    if plain.len() as u64 > most_bytes {
        return Err(too_much("unpacked bytes"));
    }
    let most_items = length * ITEMS_PER_BYTE;
    match items::counting(most_items, || postcard::take_from_bytes(&plain)) {
        (Ok((record, [])), _) => Ok(record),
        (_, items) if items == most_items => Err(too_much("items")),
        _ => Err(rejection!("the record is malformed")),
    }
}

fn read_up_to(input: &mut dyn Read, limit: u64) -> Checked<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(limit).read_to_end(&mut bytes).map_err(|error| rejection!("cannot read it: {error}"))?;
    Ok(bytes)
}
