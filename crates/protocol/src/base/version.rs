//! Versions of the protocol. One number covers messages and records, and is the first byte of each.
//!
//! A build speaks its own version and the one before. A peer writes messages in the newest that every live member
//! speaks. That is a hint like any other: a message that is too new for its receiver is only a lost one.

use super::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;

pub type Version = u8;

pub const VERSION: Version = 10;
/// The oldest that this build reads and writes.
pub const PREVIOUS_VERSION: Version = 9;
/// The first whose verdicts have a lower bound.
pub const SHOWN_BOUNDS: Version = 10;
/// The first in which a keeper may hold a mark without its verdict, or a verdict without its file.
pub const FLOORS: Version = 10;
/// The first that knows a round of tiles from another draft.
pub const ROUNDS: Version = 10;
/// The first in which a running job's ledgers can be asked for as they are stored.
pub const UNOPENED_COPIES: Version = 10;
/// The first in which a canvass has messages of its own.
pub const CANVASSES: Version = 10;
/// The first in which a disk can speak for an identity that it has given up.
pub const FORMERS: Version = 10;
/// The first in which a peer can say that it doubts whether the fleet is new.
pub const AWAITED_SEEDS: Version = 10;
/// The first in which a vote may name a verdict and leave it out.
pub const BRIEF_VOTES: Version = 10;
/// The first in which a peer says whether a job's file has reached two sites.
pub const UPLOADS: Version = 10;

thread_local! {
    /// The version that is being written or read. Serde has no other way to hand it to a field.
    static IN_USE: Cell<Option<Version>> = const { Cell::new(None) };
}

pub(crate) fn using<T>(version: Version, work: impl FnOnce() -> T) -> T {
    let outer = IN_USE.replace(Some(version));
    let outcome = work();
    IN_USE.set(outer);
    outcome
}

pub(crate) fn in_use() -> Option<Version> {
    IN_USE.get()
}

pub(crate) fn encode(version: Version, value: &impl Serialize) -> Vec<u8> {
    using(version, || codec::encode(&(version, value)))
}

/// `None` if the bytes are damaged, too old for this build, or newer than `newest`.
pub(crate) fn decode<T: DeserializeOwned>(newest: Version, bytes: &[u8]) -> Option<T> {
    let (&version, value) = bytes.split_first()?;
    (PREVIOUS_VERSION..=newest).contains(&version).then(|| using(version, || codec::decode(value)))?
}

/// The previous release calls a stranger in the version before its own. Of that, this build can read only who sent it.
pub(crate) fn older_caller(message: &[u8]) -> Option<crate::PeerId> {
    codec::decode_first(message.strip_prefix(&[PREVIOUS_VERSION - 1])?)
}

/// A field that came with version `FIRST`. It is lost on its way through an older peer or disk, so it must be
/// something that the fleet can do without. Outside messages and records, as in a digest, `None` takes no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Since<const FIRST: Version, T>(pub Option<T>);

impl<const FIRST: Version, T> Default for Since<FIRST, T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<const FIRST: Version, T: Serialize> Serialize for Since<FIRST, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match IN_USE.get().map_or(self.0.is_some(), |version| version >= FIRST) {
            true => self.0.serialize(serializer),
            false => serializer.serialize_unit(),
        }
    }
}

impl<'de, const FIRST: Version, T: Deserialize<'de>> Deserialize<'de> for Since<FIRST, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match IN_USE.get().is_some_and(|version| version >= FIRST) {
            true => Deserialize::deserialize(deserializer).map(Self),
            false => Deserialize::deserialize(deserializer).map(|()| Self(None)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Old = (u8, u8);
    type New = (u8, Since<VERSION, u8>, u8);

    #[test]
    fn a_new_field_is_absent_from_the_previous_version_and_from_digests() {
        let (full, bare): (New, New) = ((1, Since(Some(2)), 3), (1, Since(None), 3));
        assert_eq!(decode(VERSION, &encode(VERSION, &full)), Some(full));
        assert_eq!(decode::<Old>(PREVIOUS_VERSION, &encode(PREVIOUS_VERSION, &full)), Some((1, 3)));
        assert_eq!(decode(VERSION, &encode(PREVIOUS_VERSION, &(1u8, 3u8))), Some(bare));
        assert_eq!(codec::encode(&bare), codec::encode(&(1u8, 3u8)));
        assert_eq!(decode::<New>(PREVIOUS_VERSION, &encode(VERSION, &full)), None);
        assert_eq!(decode::<Old>(VERSION, &encode(PREVIOUS_VERSION - 1, &full)), None);
    }
}
