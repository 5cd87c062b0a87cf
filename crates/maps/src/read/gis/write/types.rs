//! The names that a layer's rows have between them, and the type that holds each one's values.

use crate::hashing::Hasher;
use crate::read::gis::attributes::Fields;
use indexmap::IndexMap;
use rayon::prelude::*;

const LEAST_ROWS_EACH: usize = 1024;

/// Each holds all the values of those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    Boolean,
    Integer,
    Real,
    Text,
}

impl Type {
    pub fn of(json: &str) -> Self {
        match json {
            "true" | "false" => Self::Boolean,
            text if text.starts_with('"') => Self::Text,
            text if is_usual(text, 0) => Self::Integer,
            text if is_usual(text, 1) => Self::Real,
            text if text.parse::<i64>().is_ok() => Self::Integer,
            text if text.parse::<f64>().is_ok() => Self::Real,
            _ => Self::Text,
        }
    }

    pub fn name(self) -> &'static str {
        ["BOOLEAN", "INTEGER", "REAL", "TEXT"][self as usize]
    }
}

/// A few digits, with so many points among them.
fn is_usual(json: &str, points: usize) -> bool {
    let count = |is_one: fn(&u8) -> bool| json.bytes().filter(is_one).count();
    (points + 1..=18).contains(&json.len())
        && count(u8::is_ascii_digit) + points == json.len()
        && count(|&byte| byte == b'.') == points
}

/// The key of the first row that has a name, and its place there.
type First = (u32, usize);

#[derive(Clone, Default)]
pub struct Types(IndexMap<String, (First, Type), Hasher>);

impl Types {
    /// Of rows, each with its key.
    pub fn of<'a>(rows: impl IndexedParallelIterator<Item = (u32, &'a Fields)>) -> Self {
        let add = |mut all: Self, (key, fields): (u32, &Fields)| {
            let mut next = 0;
            for (place, (name, json)) in fields.unparsed().enumerate() {
                next = 1 + all.add(next, name, (key, place), Type::of(json));
            }
            all
        };
        let both = |mut one: Self, other| {
            one.merge(&other);
            one
        };
        rows.with_min_len(LEAST_ROWS_EACH).fold(Self::default, add).reduce(Self::default, both)
    }

    /// Returns its place, which is most often the `likely` one.
    fn add(&mut self, likely: usize, name: &str, first: First, kind: Type) -> usize {
        let place = self.0.get_index(likely).filter(|own| own.0 == name).map(|_| likely);
        let place = place.or_else(|| self.0.get_index_of(name));
        let place = place.unwrap_or_else(|| self.0.insert_full(name.into(), (first, kind)).0);
        self.0[place] = (self.0[place].0.min(first), self.0[place].1.max(kind));
        place
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &(first, kind))| _ = self.add(0, name, first, kind));
    }

    pub fn retain(&mut self, keep: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| keep(name));
    }

    pub fn in_order(self) -> impl Iterator<Item = (String, Type)> {
        let mut all = Vec::from_iter(self.0);
        all.sort_unstable_by_key(|(_, (first, _))| *first);
        all.into_iter().map(|(name, (_, kind))| (name, kind))
    }
}
