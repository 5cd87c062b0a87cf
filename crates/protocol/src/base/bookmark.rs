//! A **bookmark** is a draft that only says where a planner stands between two batches of tasks.

use crate::{BlobId, Bytes};

const BOOKMARK_FORMAT: &[u8] = b"gridwise bookmark\0";
/// Release 0.3's rounds, which came before all other work. One that is found on a disk stands for the beginning.
const ROUND_FORMAT: &[u8] = b"gridwise round\0";

/// An empty one is at the beginning. It gives the first outputs a draft to be stored with.
pub fn pack(place: &[u8]) -> (BlobId, Bytes) {
    let bytes = [BOOKMARK_FORMAT, place].concat();
    (BlobId::of(&bytes), bytes.into())
}

pub fn is_bookmark(draft: &[u8]) -> bool {
    draft.starts_with(BOOKMARK_FORMAT) || draft.starts_with(ROUND_FORMAT)
}

/// Any draft, as its presolver made it. `None` at the beginning.
pub fn unpack(draft: &[u8]) -> Option<&[u8]> {
    (draft != BOOKMARK_FORMAT && !draft.starts_with(ROUND_FORMAT))
        .then(|| draft.strip_prefix(BOOKMARK_FORMAT).unwrap_or(draft))
}
