//! The container. Each record is compressed by itself, so joining the work of many machines is concatenation.

use crate::Verdict;
use crate::format::Record;
use crate::rejection::{ensure, rejection};
use std::io::{self, Read};

pub const MAGIC: &[u8; 16] = b"gridwise proof 1";

/// The most that a record may take, compressed or not.
pub const MAX_RECORD_BYTES: u64 = 1 << 30;

const COMPRESSION_LEVEL: i32 = 1;

/// The record as it stands in a certificate: a length, and that many bytes of Zstandard.
pub fn encode(record: &Record) -> io::Result<Vec<u8>> {
    let plain = postcard::to_stdvec(record).map_err(io::Error::other)?;
    if plain.len() as u64 > MAX_RECORD_BYTES {
        return Err(io::Error::other("one record of the proof is over 1 GiB"));
    }
    let packed = zstd::bulk::compress(&plain, COMPRESSION_LEVEL)?;
    Ok([&(packed.len() as u32).to_le_bytes(), &packed[..]].concat())
}

pub fn read_magic(input: &mut dyn Read) -> Verdict {
    ensure!(read_up_to(input, MAGIC.len() as u64)? == MAGIC, "this is not a Gridwise certificate");
    Ok(())
}

/// The next record's compressed bytes, or `None` at the end.
pub fn read(input: &mut dyn Read) -> Verdict<Option<Vec<u8>>> {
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

pub fn decode(packed: &[u8]) -> Verdict<Record> {
    let mut decoder = zstd::Decoder::with_buffer(packed).map_err(|error| rejection!("{error}"))?;
    let plain = read_up_to(&mut decoder, MAX_RECORD_BYTES)?;
    match postcard::take_from_bytes(&plain) {
        Ok((record, [])) => Ok(record),
        _ => Err(rejection!("the record is malformed")),
    }
}

fn read_up_to(input: &mut dyn Read, limit: u64) -> Verdict<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(limit).read_to_end(&mut bytes).map_err(|error| rejection!("cannot read it: {error}"))?;
    Ok(bytes)
}
