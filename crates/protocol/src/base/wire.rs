//! How a message is encoded. Its first byte is the wire's version, and a release speaks only its own.

use super::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Raised once in each release. Peers of two releases refuse each other when they connect.
pub const WIRE_VERSION: u8 = 14;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&(WIRE_VERSION, value))
}

/// `None` if the bytes are damaged, or of another version.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode(bytes.strip_prefix(&[WIRE_VERSION])?)
}

#[test]
fn a_message_of_another_version_is_not_read() {
    assert_eq!(decode(&encode(&7u8)), Some(7u8));
    assert_eq!([WIRE_VERSION - 1, WIRE_VERSION + 1].map(|other| decode::<u8>(&[other, 7])), [None; 2]);
}
