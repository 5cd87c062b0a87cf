//! How a record is encoded. Its first byte is the disk's format. A release writes one, and reads all that came before.

use super::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;
use std::ops::RangeInclusive;

/// Raised whenever a record changes after a release.
pub const DISK_FORMAT: u8 = 13;
/// Release 0.2 wrote it. It is never raised: what users have stored opens in every later release.
pub const OLDEST_DISK_FORMAT: u8 = 9;
pub(crate) const READABLE: RangeInclusive<u8> = OLDEST_DISK_FORMAT..=DISK_FORMAT;

thread_local! {
    /// The format that is being read. Serde has no other way to hand it to a field.
    static BEING_READ: Cell<u8> = const { Cell::new(DISK_FORMAT) };
}

pub(crate) fn reading<T>(format: u8, read: impl FnOnce() -> T) -> T {
    let outer = BEING_READ.replace(format);
    let outcome = read();
    BEING_READ.set(outer);
    outcome
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&(DISK_FORMAT, value))
}

/// `None` if the bytes are damaged, or of a format that this release does not know.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (format, value) = bytes.split_first().filter(|(format, _)| READABLE.contains(*format))?;
    reading(*format, || codec::decode(value))
}

/// For `deserialize_with`, on a field that came with format `FIRST_FORMAT`. In an earlier record it takes no bytes.
pub(crate) fn since<'de, const FIRST_FORMAT: u8, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    field: D,
) -> Result<T, D::Error> {
    match BEING_READ.get() >= FIRST_FORMAT {
        true => T::deserialize(field),
        false => <()>::deserialize(field).map(|()| T::default()),
    }
}

/// The same for a record's last fields, before which the first records of that format end.
pub(crate) fn last_since<'de, const FIRST_FORMAT: u8, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    field: D,
) -> Result<T, D::Error> {
    Ok(since::<FIRST_FORMAT, _, _>(field).unwrap_or_default())
}

#[test]
fn an_earlier_record_is_read_without_its_new_fields_and_a_later_one_is_not_read() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record(u8, #[serde(deserialize_with = "since::<DISK_FORMAT, _, _>")] Option<u8>, u8);

    assert_eq!(decode(&encode(&Record(1, Some(2), 3))), Some(Record(1, Some(2), 3)));
    assert_eq!(decode(&[DISK_FORMAT - 1, 1, 3]), Some(Record(1, None, 3)));
    assert_eq!(decode::<Record>(&[DISK_FORMAT + 1, 1, 0, 3]), None);
    assert_eq!(decode::<Record>(&[OLDEST_DISK_FORMAT - 1, 1, 3]), None);
}
