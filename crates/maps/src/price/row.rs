//! One row of tariffs, and what it fits.

use super::barriers;
use crate::error::quote;
use crate::read::gis::{Fields, OWN_TRENCH, is_same_word};
pub use crate::read::sheet::columns::NEVER;
use crate::read::table::yes_or_no;
use crate::read::tags::{CLASS, level};
use crate::read::word::uncommented;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeSet;

pub const DROP: &str = "drop";
/// The class of new cable across a gap.
pub const LINK: &str = "link";
/// What a drop crosses, if anything.
pub const CROSSES: &str = "crosses";
pub const EXISTING: &str = "existing";

pub const DEAREST: f64 = 1e9;
/// A Shapefile cuts an attribute's name to so many.
pub const SHAPEFILE_LETTERS: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Tariff {
    /// In the sheet.
    pub row: usize,
    /// An attribute, and the value that it must have.
    pub conditions: Vec<(String, String)>,
    /// `None` forbids the road.
    pub price: Option<f64>,
}

/// What needs a price.
#[derive(Clone, Copy)]
pub enum Line<'a> {
    /// With its class.
    Road(&'a str, &'a Fields),
    Existing(&'a Fields),
    /// Or a link, with one thing that it crosses.
    Drop(Option<&'a str>),
}

/// A row's conditions, in a form that can be compared.
pub type Key = BTreeSet<(String, String)>;

/// The column that may say `drop` or `existing`, in a sheet that has none for the class.
pub type Kinds<'a> = Option<&'a str>;

pub fn is_class(name: &str) -> bool {
    CLASS.contains(&name)
}

/// Whether a line that lacks this attribute still has a value for it.
pub fn is_implied(name: &str) -> bool {
    is_class(name) || [CROSSES, OWN_TRENCH, level::BRIDGE, level::TUNNEL].contains(&name)
}

impl Tariff {
    pub fn key(&self) -> Key {
        let name = |name: &String| if is_class(name) { CLASS[0].into() } else { name.clone() };
        self.conditions.iter().map(|(own, value)| (name(own), value.to_lowercase())).collect()
    }

    pub fn is_for_class(&self) -> bool {
        matches!(&self.conditions[..], [(name, _)] if is_class(name))
    }

    pub fn names(&self, class: &str, kinds: Kinds) -> bool {
        self.conditions.iter().any(|condition| says(condition, class, kinds))
    }

    pub fn crosses(&self) -> Option<&str> {
        self.conditions.iter().find(|(name, _)| name == CROSSES).map(|(_, value)| &**value)
    }

    /// Of the rows that fit, the highest holds. For a drop, what it crosses counts before all else.
    pub fn rank(&self, line: Line) -> (Option<bool>, usize) {
        let crosses = matches!(line, Line::Drop(_)).then(|| self.crosses()).flatten();
        (crosses.map(|value| yes_or_no(value).is_none()), self.conditions.len())
    }

    pub fn fits(&self, line: Line, kinds: Kinds) -> bool {
        let mut conditions = self.conditions.iter();
        match line {
            Line::Road(class, fields) => conditions.all(|condition| self.holds(condition, class, fields)),
            Line::Existing(fields) => {
                let is_for_own = || self.conditions.iter().any(|(name, _)| name == OWN_TRENCH);
                self.names(EXISTING, kinds)
                    && (fields.flag(OWN_TRENCH) != Some(true) || is_for_own())
                    && conditions.all(|own| says(own, EXISTING, kinds) || self.holds(own, EXISTING, fields))
            }
            Line::Drop(crossed) => conditions.all(|own @ (name, value)| match (&**name, yes_or_no(value)) {
                (CROSSES, Some(flag)) => flag == crossed.is_some(),
                (CROSSES, None) => crossed.is_some_and(|kind| barriers::is_a(kind, value)),
                (level::BRIDGE | level::TUNNEL, Some(false)) => self.names(DROP, kinds),
                _ => says(own, DROP, kinds),
            }),
        }
    }

    fn holds(&self, condition @ (name, value): &(String, String), class: &str, fields: &Fields) -> bool {
        if let level::BRIDGE | level::TUNNEL = &**name
            && let Some(flag) = yes_or_no(value)
        {
            return flag == level::is(fields, name);
        }
        match (name != CLASS[0]).then(|| cell(fields, name)).flatten() {
            Some(own) => is_for(condition, &own),
            None if is_class(name) => is_for(condition, class),
            // Some sheets have every cell filled in.
            None => {
                name == CROSSES
                    && yes_or_no(value) == Some(false)
                    && self.conditions.iter().any(|(name, _)| is_class(name))
            }
        }
    }

    /// Of a row that fits: each value of the line that it has only as the same number, as 1.1 is 1.10.
    pub fn respelt(&self, line: Line) -> impl Iterator<Item = (&str, String)> {
        self.conditions.iter().filter(|(_, wanted)| is_numeral(wanted)).filter_map(move |(name, _)| {
            let (Line::Road(_, fields) | Line::Existing(fields)) = line else { return None };
            let class = if let Line::Road(class, _) = line { class } else { EXISTING };
            let own = value(fields, name).filter(|_| name != CLASS[0]);
            let own = own.or_else(|| is_class(name).then(|| class.into()))?;
            (is_numeral(&own) && !self.spells(name, &own)).then_some((&**name, own))
        })
    }

    /// The `.0` that a program adds makes no other code.
    pub fn spells(&self, name: &str, value: &str) -> bool {
        let value = value.trim_end_matches(".0");
        self.conditions.iter().any(|own| own.0 == name && is_same_word(own.1.trim_end_matches(".0"), value))
    }

    pub fn words(&self) -> String {
        let conditions: Vec<_> =
            self.conditions.iter().map(|(name, value)| format!("{name}={value}")).collect();
        format!("row {} ({})", self.row, quote(&conditions.join(" ")))
    }
}

/// Of the attribute that a column is for. A sheet's first heading has lost any `#`, so that makes no other name.
pub fn value(fields: &Fields, name: &str) -> Option<String> {
    cell(fields, name).map(Cow::into_owned)
}

fn cell<'a>(fields: &'a Fields, name: &str) -> Option<Cow<'a, str>> {
    let cut = name.get(..SHAPEFILE_LETTERS).filter(|own| own.len() < name.len());
    fields.cell(name).or_else(|| fields.cell(cut?)).or_else(|| {
        let (own, _) =
            fields.unparsed().find(|(own, _)| is_same_word(uncommented(own), uncommented(name)))?;
        fields.cell(own)
    })
}

pub fn is_for((name, value): &(String, String), own: &str) -> bool {
    is_same(own, value) || (!is_class(name) && is_same_flag(own, value))
}

pub fn says((name, value): &(String, String), class: &str, kinds: Kinds) -> bool {
    (is_class(name) || kinds == Some(name)) && value.eq_ignore_ascii_case(class)
}

fn is_numeral(text: &str) -> bool {
    text.starts_with(|first: char| !first.is_alphabetic())
}

/// `2` is `2.0`, and `2,5` is `2.5`.
fn is_same(one: &str, other: &str) -> bool {
    let number = |text: &str| text.parse::<f64>().or_else(|_| text.replace(',', ".").parse());
    is_same_word(one, other) || (is_numeral(one) && number(one).is_ok_and(|one| Ok(one) == number(other)))
}

/// `yes` is `T`, and `1`. But `F` is not `N`, since letters may be zones or grades.
fn is_same_flag(one: &str, other: &str) -> bool {
    let is_word = |text: &str| text.len() > 1 && text.chars().all(char::is_alphabetic);
    (is_word(one) || is_word(other)) && yes_or_no(one).is_some_and(|one| Some(one) == yes_or_no(other))
}
