//! A published schema is known by its distinctive headings. Its file says which values mean that a feature is there, and what
//! they are in OpenStreetMap's tags.

use super::pattern::{has_heading, is_heading, is_value};
use crate::read::gis::{Fields, Purpose};
use indexmap::IndexMap;
use serde::Deserialize;
use std::sync::LazyLock;

/// Of two schemas that fit a layer, the first holds.
const FILES: [&str; 10] = [
    include_str!("../../../schemas/openstreetmap.toml"),
    include_str!("../../../schemas/overture.toml"),
    include_str!("../../../schemas/ofds.toml"),
    include_str!("../../../schemas/australia.toml"),
    include_str!("../../../schemas/france.toml"),
    include_str!("../../../schemas/great-britain.toml"),
    include_str!("../../../schemas/netherlands.toml"),
    include_str!("../../../schemas/united-states.toml"),
    include_str!("../../../schemas/open-buildings.toml"),
    include_str!("../../../schemas/registers.toml"),
];

static ALL: LazyLock<Vec<Schema>> = LazyLock::new(|| {
    #[derive(Deserialize)]
    struct File {
        schema: Vec<Schema>,
    }
    let read = |text: &&str| toml::from_str::<File>(text).expect("every import's test reads it").schema;
    FILES.iter().flat_map(read).collect()
});

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schema {
    pub name: String,
    /// `roads`, `cable` or `sites`.
    of: Vec<String>,
    /// A layer has all the headings of one of these sets. `HEADING=VALUE` asks for some feature with that value, and
    /// `A|B` for either heading.
    known_by: Vec<Vec<String>>,
    /// The publisher's other headings, which say nothing of what is there. Schemas of one name share them.
    others: Vec<String>,
    /// Whether its headings are anybody's words, so that a `status` may be about anything.
    pub has_free_tags: bool,
    /// Whether it is only known not to be a planner's own list.
    pub is_asked_about: bool,
    /// Whether a sheet's shapes count, though it has coordinates too.
    pub goes_by_shape: bool,
    #[serde(rename = "column")]
    pub columns: Vec<Column>,
}

/// Values may have `*` at either end, and an empty one is a blank.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Column {
    /// The names that it goes by.
    heading: Vec<String>,
    /// If there are any, a value that is in no list is asked about.
    keep: Vec<String>,
    leave: Vec<String>,
    ask: Vec<String>,
    /// For a note of the sites that are left out.
    pub left_are: Option<String>,
    /// The tag that takes its value.
    copy_to: Option<String>,
    /// For a value, the tag that it stands for, as `KEY=VALUE`.
    tags: IndexMap<String, String>,
}

impl Schema {
    /// `has_value` is asked whether the column with this heading has a value that passes a test.
    pub fn of(
        purpose: Purpose,
        headings: &[&str],
        has_value: impl Fn(&str, &dyn Fn(&str) -> bool) -> bool,
    ) -> Option<&'static Self> {
        let topic = match purpose {
            Purpose::Cables => "cable",
            Purpose::Sites => "sites",
            _ => "roads",
        };
        let has = |sign: &String| {
            let (name, value) = sign.split_once('=').map_or((&**sign, None), |(name, own)| (name, Some(own)));
            let mut fitting = headings.iter().filter(|own| name.split('|').any(|name| is_heading(name, own)));
            fitting.any(|own| value.is_none_or(|value| has_value(own, &|text| is_value(value, text))))
        };
        let mut all = ALL.iter().filter(|own| own.of.iter().any(|own| own == topic));
        all.find(|own| own.known_by.iter().any(|signs| signs.iter().all(has)))
    }

    /// Whether the publisher has this heading, so that it is no column that somebody has added.
    pub fn lists(&self, heading: &str) -> bool {
        let mut namesakes = ALL.iter().filter(|own| own.name == self.name);
        self.column(heading).is_some() || namesakes.any(|own| has_heading(&own.others, heading))
    }

    pub fn column(&self, heading: &str) -> Option<&Column> {
        self.columns.iter().find(|own| has_heading(&own.heading, heading))
    }
}

impl Column {
    /// Whether a feature with this value is there. `None` if the user must say.
    pub fn keeps(&self, value: &str) -> Option<bool> {
        let is_in = |list: &[String]| list.iter().any(|pattern| is_value(pattern, value));
        match () {
            () if is_in(&self.leave) => Some(false),
            () if is_in(&self.ask) => None,
            () => (value.is_empty() || self.keep.is_empty() || is_in(&self.keep)).then_some(true),
        }
    }

    pub fn has_tags(&self) -> bool {
        self.copy_to.is_some() || !self.tags.is_empty()
    }

    /// What a line says for itself stays.
    pub fn add_tags(&self, value: &str, fields: &mut Fields) {
        let meant = self.tags.iter().filter(|(pattern, _)| is_value(pattern, value));
        let copy = self.copy_to.as_deref().map(|key| (key, value));
        for (key, value) in copy.into_iter().chain(meant.filter_map(|(_, tag)| tag.split_once('='))) {
            if fields.text(&[key]).is_none() {
                fields.set(key, value);
            }
        }
    }
}
