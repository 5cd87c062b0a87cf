//! An instance file as it is sent, copied and stored: packed in columns, or else under zstd, as a client may send it,
//! as an export holds it, and as releases before 0.4 stored it. A file in [pieces] is packed already, and stays as it is.
//! Any starting tree is packed, and follows it.

use crate::{Error, ErrorKind};
use bytes::Bytes;
use packing::{Census, Size};
use std::io::Read;

/// The largest instance file, before or after compression.
pub const MAX_FILE_BYTES: usize = 4 << 30;

/// A file that is not small may be this many times its packed size, so that a tiny upload cannot cost a fleet much.
/// What packs to less is padded.
const MOST_GROWTH: usize = 1000;
const SMALL_FILE_BYTES: usize = 4 << 20;
/// Beyond this, each beginning of a zstd stream is held to that growth. So a bomb is refused long before the limit.
const LARGE_FILE_BYTES: usize = 256 << 20;
/// 8 MiB, as for any zstd in HTTP (RFC 9659).
const LARGEST_WINDOW_LOG: u32 = 23;
const SHORTEST_LINE: u64 = "T 1\n".len() as u64;
const SKIPPABLE_FRAME: [u8; 4] = [0x50, 0x2a, 0x4d, 0x18];

/// Headers of an upload that can be carried on: the whole body's BLAKE3 hash, and where in it this request begins.
pub const UPLOAD_HASH: &str = "gridwise-upload";
pub const UPLOAD_OFFSET: &str = "gridwise-upload-offset";

/// Of such an upload, at one peer.
#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct Received {
    pub bytes: usize,
}

#[derive(Clone)]
pub struct Upload(pub Bytes);

impl Upload {
    /// Its `Content-Encoding`.
    pub const ENCODING: &str = "gridwise";

    pub fn new(file: &[u8]) -> Result<Self, Error> {
        if file.len() > MAX_FILE_BYTES {
            return Err(Self::too_large());
        }
        if let Some((start, rest)) = around_pieces(file) {
            let start = (!start.is_empty()).then(|| packing::pack(start)).transpose().map_err(refusal)?;
            return Ok(Self([rest, &start.unwrap_or_default()].concat().into()));
        }
        let mut packed = packing::pack(file).map_err(refusal)?;
        packed.resize(packed.len().max(least_packed_bytes(file.len())), 0);
        Ok(Self(packed.into()))
    }

    /// The file as an export holds it.
    pub fn zstd(file: &[u8]) -> Result<Vec<u8>, Error> {
        let packed = zstd::bulk::compress(file, 3).map_err(|error| ErrorKind::Unavailable.because(error))?;
        match least_packed_bytes(file.len()) {
            least if packed.len() >= least && file.len() <= LARGE_FILE_BYTES => Ok(packed),
            least => Self::with_preface(&vec![0; least], &packed).ok_or_else(Self::too_large),
        }
    }

    pub fn is_zstd(packed: &[u8]) -> bool {
        columns(packed).is_none() && in_pieces(packed).is_none()
    }

    /// The same file, behind bytes that unpacking skips.
    pub fn with_preface(preface: &[u8], packed: &[u8]) -> Option<Vec<u8>> {
        Some(
            [&SKIPPABLE_FRAME[..], &u32::try_from(preface.len()).ok()?.to_le_bytes(), preface, packed]
                .concat(),
        )
    }

    pub fn split_preface(packed: &[u8]) -> Option<(&[u8], &[u8])> {
        let (length, rest) = packed.strip_prefix(&SKIPPABLE_FRAME)?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    }

    pub fn too_large() -> Error {
        ErrorKind::TooLarge.because(format!("a file may be {} GiB at most", MAX_FILE_BYTES >> 30))
    }

    /// The file inside bytes that may be anything.
    pub fn unpack(packed: &[u8]) -> Result<Vec<u8>, Error> {
        if let Some((_, file, start)) = in_pieces(packed) {
            Self::measure(packed)?;
            let start = (!start.is_empty()).then(|| packing::unpack(start)).transpose().map_err(refusal)?;
            return Ok([&start.unwrap_or_default(), file].concat());
        } else if let Some(columns) = columns(packed) {
            return Self::measure(packed).and_then(|_| packing::unpack(columns).map_err(refusal));
        }
        let mut file = Vec::new();
        read_zstd(packed, |piece| file.extend_from_slice(piece)).map(|()| file)
    }

    /// The size of that file, which is never held.
    pub fn measure(packed: &[u8]) -> Result<Size, Error> {
        if let Some((mut size, _, start)) = in_pieces(packed) {
            if !start.is_empty() {
                let Size { bytes, lines, .. } = packing::size(start).map_err(refusal)?;
                (size.bytes, size.lines) =
                    (size.bytes.saturating_add(bytes), size.lines.saturating_add(lines));
            }
            return check_size(usize::try_from(size.bytes).unwrap_or(usize::MAX), packed.len())
                .map(|()| size);
        }
        let Some(columns) = columns(packed) else {
            let mut census = Census::default();
            return read_zstd(packed, |piece| census.count(piece)).map(|()| census.size());
        };
        let size = packing::size(columns).map_err(refusal)?;
        check_size(usize::try_from(size.bytes).unwrap_or(usize::MAX), packed.len()).map(|()| size)
    }

    /// Of a file in pieces that was packed as if it were a text, whose lines say nothing of it.
    pub fn measure_unpacked(file: &[u8]) -> Option<Size> {
        in_pieces(around_pieces(file)?.1).map(|(size, ..)| size)
    }

    /// A file in pieces as it is stored, if that is what the zstd holds.
    pub fn unwrap_pieces(zstd: &[u8]) -> Result<Option<Self>, Error> {
        let file = Self::unpack(zstd)?;
        around_pieces(&file).map(|_| Self::new(&file)).transpose()
    }

    /// Of a body that is a file or holds one, as far as can be told at once.
    pub fn apparent_bytes(body: &[u8]) -> u64 {
        packing::size(body).map_or(0, |size| size.bytes).max(body.len() as u64)
    }
}

/// Any starting tree, and the file, if that is in pieces and is as long as it says.
fn around_pieces(file: &[u8]) -> Option<(&[u8], &[u8])> {
    let has_start = file.starts_with(b"SECTION Start");
    let (start, rest) = file.split_at(if has_start { memchr::memmem::find(file, pieces::MAGIC)? } else { 0 });
    (pieces::File::open(rest).ok()?.bytes() == rest.len()).then_some((start, rest))
}

/// The size of the shortest text that would take as much memory to read, the file, and its packed starting tree.
fn in_pieces(packed: &[u8]) -> Option<(Size, &[u8], &[u8])> {
    let packed = Upload::split_preface(packed).map_or(packed, |(_, rest)| rest);
    let own = pieces::File::open(packed).ok()?;
    let (file, start) = packed.split_at(own.bytes().min(packed.len()));
    let lines = own.manifest.total(|piece| piece.edges) + u64::from(own.manifest.facts.vertices);
    let bytes = (file.len() as u64).max(SHORTEST_LINE * lines);
    Some((Size { bytes, lines, prizes: own.manifest.total(|piece| piece.prizes) }, file, start))
}

fn columns(packed: &[u8]) -> Option<&[u8]> {
    Some(Upload::split_preface(packed).map_or(packed, |(_, rest)| rest)).filter(|it| packing::is_packed(it))
}

fn least_packed_bytes(file_bytes: usize) -> usize {
    if file_bytes > SMALL_FILE_BYTES { file_bytes.div_ceil(MOST_GROWTH) } else { 0 }
}

fn check_size(file_bytes: usize, packed_bytes: usize) -> Result<(), Error> {
    if file_bytes > MAX_FILE_BYTES {
        return Err(Upload::too_large());
    } else if packed_bytes < least_packed_bytes(file_bytes) {
        let fault = format!("the file packs to under 1/{MOST_GROWTH} of its size: remove its repeated lines");
        return Err(ErrorKind::TooLarge.because(fault));
    }
    Ok(())
}

fn refusal(error: packing::Error) -> Error {
    let is_this_peers = matches!(error, packing::Error::NoMemory);
    if is_this_peers { ErrorKind::Unavailable } else { ErrorKind::BadInput }.because(error)
}

fn read_zstd(packed: &[u8], mut take: impl FnMut(&[u8])) -> Result<(), Error> {
    let not_zstd = |error: std::io::Error| match error.to_string() {
        // The library gives only its message, and another peer may have the memory.
        text if text.contains("memory") && !text.contains("too much") => ErrorKind::Unavailable.because(text),
        text if text.contains("too much memory") => ErrorKind::BadInput
            .because("the body's zstd window is over 8 MiB: compress it without --long or --ultra"),
        text => ErrorKind::BadInput.because(format!("the body is not zstd: {text}")),
    };
    let mut decoder = zstd::Decoder::with_buffer(packed).map_err(not_zstd)?;
    decoder.window_log_max(LARGEST_WINDOW_LOG).map_err(not_zstd)?;
    let (mut piece, mut length) = (vec![0; 64 << 10], 0);
    while let read @ 1.. = decoder.read(&mut piece).map_err(not_zstd)? {
        length += read;
        let unread = if length > LARGE_FILE_BYTES { decoder.get_ref().len() } else { 0 };
        check_size(length, packed.len() - unread)?;
        take(&piece[..read]);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job's id hashes the stored file, so a retry across an upgrade finds its job only by these bytes.
    #[test]
    fn zstd_is_as_release_0_2_packed_it() {
        let lines = (1..20_000).map(|edge| format!("E {edge} {} {}\n", edge * 7 % 1000, edge * edge % 977));
        let packed = Upload::zstd(lines.collect::<String>().as_bytes()).unwrap();
        assert_eq!(&blake3::hash(&packed).to_hex()[..16], "2c4da6ffb67c3dfc");
    }

    #[test]
    fn a_bomb_is_refused_early_though_what_follows_would_excuse_it() {
        let bomb = zstd::bulk::compress(&[b'x'; 1 << 20], 1).unwrap().repeat(1000);
        let (packed, mut bytes) = ([bomb, Upload::with_preface(&[0; 2 << 20], &[]).unwrap()].concat(), 0);
        assert_eq!(read_zstd(&packed, |piece| bytes += piece.len()).unwrap_err().kind, ErrorKind::TooLarge);
        assert_eq!(bytes, LARGE_FILE_BYTES);
    }

    #[test]
    fn a_file_that_packs_to_nothing_is_padded_in_either_form_and_refused_without() {
        let file = b"E 1 2 1\n".repeat(1 << 20);
        for packed in [Upload::new(&file).unwrap().0.to_vec(), Upload::zstd(&file).unwrap()] {
            assert_eq!(Upload::measure(&packed).unwrap(), Size::of(&file));
            assert!(Upload::unpack(&packed).unwrap() == file);
            assert!(Upload::unpack(&Upload::with_preface(b"gaps", &packed).unwrap()).unwrap() == file);
        }
        for bomb in [packing::pack(&file).unwrap(), zstd::bulk::compress(&file, 3).unwrap()] {
            assert_eq!(Upload::measure(&bomb).unwrap_err().kind, ErrorKind::TooLarge);
            assert_eq!(Upload::unpack(&bomb).unwrap_err().kind, ErrorKind::TooLarge);
        }
    }
}
