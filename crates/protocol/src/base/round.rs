//! A round of tiles as it travels: a draft, behind a few bytes from which any peer knows its tree without opening it.

use crate::base::tuning::MOST_TILES;
use crate::{BlobId, Bytes};
use search::{Round, Tiles};

const ROUND_FORMAT: &[u8] = b"gridwise round\0";

/// A tile's number, and its result.
pub type TileResult = (u32, serde_bytes::ByteBuf);

pub fn pack(round: &dyn Round) -> (BlobId, Bytes) {
    let bytes = [ROUND_FORMAT, &round.tiles().to_le_bytes(), &round.draft()].concat();
    (BlobId::of(&bytes), bytes.into())
}

/// The tiles, if they are to be shared, and the draft as its presolver made it.
pub fn unpack(bytes: &[u8]) -> (Option<Tiles>, &[u8]) {
    let Some((count, draft)) = bytes.strip_prefix(ROUND_FORMAT).and_then(<[u8]>::split_first_chunk) else {
        return (None, bytes);
    };
    (Some(u32::from_le_bytes(*count)).filter(|count| (1..=MOST_TILES).contains(count)).map(Tiles), draft)
}
