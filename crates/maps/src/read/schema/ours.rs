//! Our own documented columns, and their English words.

use crate::read::gis::Purpose;
use crate::read::word::{bare, is_bare};
use serde::Deserialize;
use std::sync::LazyLock;

/// The longest status has so many.
const MOST_WORDS: usize = 3;
/// Of a text that is searched for one.
const SEARCHED_WORDS: usize = 100;

pub static OURS: LazyLock<Ours> = LazyLock::new(|| {
    toml::from_str(include_str!("../../../schemas/gridwise.toml")).expect("every import's test reads it")
});

/// `schemas/gridwise.toml` explains each list.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ours {
    pub headings: Headings,
    statuses: Statuses,
    pub classes: Classes,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Headings {
    pub plain: Vec<String>,
    roads: Vec<String>,
    cable: Vec<String>,
    sites: Vec<String>,
    pub measures: Vec<String>,
    pub status: Vec<String>,
    pub cable_status: Vec<String>,
    pub done: Vec<String>,
    pub ended: Vec<String>,
    pub end_levels: Vec<[String; 2]>,
    pub end_nodes: Vec<[String; 2]>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Statuses {
    built: Vec<String>,
    unusable: Vec<String>,
    to_come: Vec<String>,
    gone: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Classes {
    pub roads: Vec<String>,
    pub cable: Vec<String>,
    pub other: Vec<String>,
    pub surfaces: Vec<String>,
}

/// What a status says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Built,
    Unusable,
    ToCome,
    Gone,
}

impl Headings {
    pub fn of(&self, purpose: Purpose) -> &[String] {
        match purpose {
            Purpose::Cables => &self.cable,
            Purpose::Sites => &self.sites,
            _ => &self.roads,
        }
    }
}

impl Classes {
    fn have(list: &[String], text: &str) -> bool {
        let word = bare(text);
        list.iter().any(|own| is_bare(own, &word))
    }

    pub fn is_road(&self, text: &str) -> bool {
        Self::have(&self.roads, text)
    }

    pub fn is_cable(&self, text: &str) -> bool {
        Self::have(&self.cable, text)
    }

    pub fn is_other(&self, text: &str) -> bool {
        Self::have(&self.other, text)
    }

    pub fn is_surface(&self, text: &str) -> bool {
        Self::have(&self.surfaces, text)
    }
}

impl Ours {
    /// Of a text that is a status and nothing else, but perhaps a year.
    pub fn state(&self, text: &str) -> Option<State> {
        let word = bare(text).replace(|letter: char| letter.is_ascii_digit(), "");
        let Statuses { built, unusable, to_come, gone } = &self.statuses;
        let lists = [
            (built, State::Built),
            (unusable, State::Unusable),
            (to_come, State::ToCome),
            (gone, State::Gone),
        ];
        lists.into_iter().find(|(list, _)| list.contains(&word)).map(|(_, state)| state)
    }

    pub fn is_gone(&self, text: &str) -> bool {
        self.state(text) == Some(State::Gone)
    }

    pub fn is_unbuilt(&self, text: &str) -> bool {
        self.state(text).is_some_and(|state| state != State::Built)
    }

    /// As `Planned route` does. `Design Centre` and `Construction Ltd` do not.
    pub fn mentions_unbuilt(&self, text: &str) -> bool {
        let words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words.take(SEARCHED_WORDS).map(str::to_lowercase));
        let mut phrases = (1..=MOST_WORDS).flat_map(|count| words.windows(count)).map(<[String]>::concat);
        let is_noun = |word: &str| ["design", "planning", "construction"].contains(&word);
        self.is_unbuilt(text) || phrases.any(|word| !is_noun(&word) && self.is_unbuilt(&word))
    }
}
