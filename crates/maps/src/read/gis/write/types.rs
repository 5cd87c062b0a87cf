//! The names that a layer's rows have between them, and the type that holds each one's values.

use crate::hashing::HashMap;
use crate::read::gis::attributes::Fields;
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
            text if text.parse::<i64>().is_ok() => Self::Integer,
            text if text.parse::<f64>().is_ok() => Self::Real,
            _ => Self::Text,
        }
    }

    pub fn name(self) -> &'static str {
        ["BOOLEAN", "INTEGER", "REAL", "TEXT"][self as usize]
    }
}

/// The key of the first row that has a name, and its place there.
type First = (u32, usize);

#[derive(Clone, Default)]
pub struct Types(HashMap<String, (First, Type)>);

impl Types {
    /// Of rows, each with its key.
    pub fn of<'a>(rows: impl IndexedParallelIterator<Item = (u32, &'a Fields)>) -> Self {
        let add = |mut all: Self, (key, fields): (u32, &Fields)| {
            for (place, (name, json)) in fields.unparsed().enumerate() {
                all.add(name, (key, place), Type::of(json));
            }
            all
        };
        let both = |mut one: Self, other| {
            one.merge(&other);
            one
        };
        rows.with_min_len(LEAST_ROWS_EACH).fold(Self::default, add).reduce(Self::default, both)
    }

    fn add(&mut self, name: &str, first: First, kind: Type) {
        match self.0.get_mut(name) {
            Some(own) => *own = (own.0.min(first), own.1.max(kind)),
            None => _ = self.0.insert(name.into(), (first, kind)),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &(first, kind))| self.add(name, first, kind));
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
