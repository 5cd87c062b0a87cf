//! Versions of the protocol. One number covers messages and records, and is the first byte of each.
//!
//! A build speaks its own version and the one before. A peer writes messages in the newest that every live member
//! speaks. That is a hint like any other: a message that is too new for its receiver is only a lost one.

use super::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;

pub type Version = u8;

pub const VERSION: Version = 8;
/// The oldest that this build reads and writes.
pub const PREVIOUS_VERSION: Version = 8;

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

pub(crate) fn encode(version: Version, value: &impl Serialize) -> Vec<u8> {
    using(version, || codec::encode(&(version, value)))
}

/// `None` if the bytes are damaged, too old for this build, or newer than `newest`.
pub(crate) fn decode<T: DeserializeOwned>(newest: Version, bytes: &[u8]) -> Option<T> {
    let (&version, value) = bytes.split_first()?;
    (PREVIOUS_VERSION..=newest).contains(&version).then(|| using(version, || codec::decode(value)))?
}
