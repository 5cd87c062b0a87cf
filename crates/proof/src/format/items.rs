//! For `#[serde(with)]`: counts a list's items as it is written or read, so that reading can stop in time.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::marker::PhantomData;

/// Lists within lists. Each takes some of the stack, to read and to check.
const MOST_DEPTH: u32 = 128;

thread_local! {
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    /// How many more may be read. Serde has no other way to carry state into a derived reader.
    static LEFT: Cell<u64> = const { Cell::new(u64::MAX) };
}

/// Also returns how many items `work` wrote or read, which is `limit` if that stopped it.
pub fn counting<T>(limit: u64, work: impl FnOnce() -> T) -> (T, u64) {
    LEFT.set(limit);
    (work(), limit - LEFT.replace(u64::MAX))
}

/// Counts items that are in no list, and says whether there was room.
pub fn spend(count: u64) -> bool {
    LEFT.replace(LEFT.get().saturating_sub(count)) >= count
}

pub fn serialize<T: Serialize, S: Serializer>(list: &[T], output: S) -> Result<S::Ok, S::Error> {
    spend(list.len() as u64);
    list.serialize(output)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(input: D) -> Result<Vec<T>, D::Error> {
    if DEPTH.get() == MOST_DEPTH {
        return Err(D::Error::custom("too deep"));
    }
    DEPTH.set(DEPTH.get() + 1);
    let list = input.deserialize_seq(List(PhantomData));
    DEPTH.set(DEPTH.get() - 1);
    list
}

struct List<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for List<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Vec<T>, A::Error> {
        // Room is counted as it is reserved, or each list within a list could reserve all that is left.
        let reserved = input.size_hint().unwrap_or(0).min(LEFT.get() as usize);
        LEFT.set(LEFT.get() - reserved as u64);
        let mut list = Vec::with_capacity(reserved);
        while let Some(item) = input.next_element()? {
            let left = LEFT.get().checked_sub(u64::from(list.len() >= reserved));
            LEFT.set(left.ok_or_else(|| A::Error::custom("too many items"))?);
            list.push(item);
        }
        Ok(list)
    }
}
