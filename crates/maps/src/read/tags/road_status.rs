//! Whether a road is there on the ground. Most statuses of roads are about something else, such as who keeps them.

use super::status::{CHOOSE, Saying, USUAL};
use super::status_words::{Heading, Word, unbuilt_folder};
use super::words::{HIGHWAY, said};
use crate::error::{quote, quote_all};
use crate::hashing::HashSet;
use crate::read::gis::{Feature, Fields, is_asked, is_of_plan};
use crate::read::ledger::Account;
use crate::read::sheet::renames::STATUS;
use crate::read::table::{Hints, yes_or_no};
use indexmap::IndexMap;
use rayon::prelude::*;
use std::hash::BuildHasher;

/// A `class` of `planned` is a route that the planner has drawn.
const OF_CLASSES: [&str; 2] = [HIGHWAY, "fclass"];
const FEATURES_AT_ONCE: usize = 4096;

pub struct RoadStatuses<'a> {
    headings: Vec<&'a str>,
}

impl<'a> RoadStatuses<'a> {
    /// Of a layer. In an `.osm.pbf`, any other tag is about something else that is or was there. `is_priced` are the columns of the tariffs.
    pub fn read(
        features: &[Feature],
        is_osm: bool,
        hints: &'a Hints,
        asked: Option<&str>,
        is_priced: impl Fn(&str) -> bool,
        account: Account,
    ) -> Result<Self, String> {
        let has =
            |heading: &str| features.par_iter().any(|own| own.attributes.fields().text(&[heading]).is_some());
        if let Some(named) = hints.columns.choice(STATUS, has) {
            named.into_iter().for_each(|heading| account.has_named(heading));
            // `none` may be meant for a file of cable, and a word in the usual columns leaves no doubt.
            let headings = named.map_or(USUAL.into(), |heading| vec![heading]);
            return Ok(Self { headings });
        }
        let is_kept = |name: &str| {
            asked.is_some_and(|asked| is_asked(name, asked)) || hints.says_built("", name, account)
        };
        let folders = features.chunk_by(|one, other| one.folders() == other.folders());
        let folders =
            Vec::from_iter(folders.map(|own| unbuilt_folder(own[0].folders(), Word::Absent, is_kept)));
        // If all are, they are the routes that the planner proposes to dig.
        if let Some(folder) = folders.iter().flatten().next().filter(|_| folders.contains(&None)) {
            return Err(format!(
                "the roads in {} may not be there; choose a folder, as FILE:FOLDER or FILE:ONE,OTHER",
                quote(folder)
            ));
        }
        let mut others = if is_osm { IndexMap::new() } else { absent_words(features) };
        others.retain(|name, text| {
            !(Heading::of(name) == Heading::Class || is_priced(name) || hints.says_built(name, text, account))
        });
        let is_status = |name: &String| {
            matches!(Heading::of(name), Heading::Status | Heading::Perhaps) && !name.contains(':')
        };
        let other =
            || others.iter().find(|(name, _)| is_status(name)).filter(|_| !has(STATUS) && !has(HIGHWAY));
        if let Some((name, text)) =
            others.iter().find(|(name, _)| USUAL.contains(&name.as_str())).or_else(other)
        {
            return Err(format!(
                "a road whose {} is {} may not be there. {CHOOSE}",
                quote(name),
                quote(text)
            ));
        } else if !others.is_empty() {
            let others = quote_all(others.iter().map(|(name, text)| format!("{name}={text}")));
            account.say(format!(
                "roads are used whatever these say, unless --column status=HEADING names one: {others}"
            ));
        }
        Ok(Self { headings: USUAL.into() })
    }

    /// Each word that says that a road is not there.
    pub fn of(&self, fields: &Fields) -> Vec<Saying> {
        let mut sayings = Vec::new();
        for &name in OF_CLASSES.iter().chain(&self.headings) {
            let Some(text) = said(fields, &[name]) else { continue };
            let is_absent = |word: &&str| {
                Word::of(word) == Word::Absent || (name == HIGHWAY && *word == "no") || denies(name, word)
            };
            let words = Fields::items(&text).into_iter().filter(is_absent);
            sayings.extend(words.map(|word| (name.to_owned(), word.to_owned())));
        }
        sayings
    }
}

/// As `built=no` and `proposed=yes` do.
fn denies(name: &str, text: &str) -> bool {
    yes_or_no(text).is_some_and(|flag| {
        Heading::of(name) == Heading::Flag { means_built: !flag, is_prefix: false }
            && (!flag || Word::alone(name) == Word::Absent)
    })
}

/// Each column in which some value may say that a line is not there, and is not heeded, with one of those. Few values differ, and each is judged once.
fn absent_words(features: &[Feature]) -> IndexMap<String, String> {
    let of_some = |features: &[Feature]| {
        let (mut found, mut seen) = (Vec::new(), HashSet::<u64>::default());
        for fields in features.iter().map(|own| own.attributes.fields()).filter(|own| !is_of_plan(own)) {
            for pair in fields.unparsed().filter(|(_, json)| {
                json.len() == 1 || !json.starts_with(|first: char| first.is_ascii_digit())
            }) {
                if seen.insert(seen.hasher().hash_one(pair)) {
                    let (name, text) = (pair.0.trim().to_lowercase(), pair.1.trim_matches('"'));
                    let is_unheeded = match USUAL.contains(&&*name) {
                        true => Word::of(text) != Word::Absent && Word::within(text) == Word::Absent,
                        false => Word::alone(text) == Word::Absent || denies(&name, text),
                    };
                    if is_unheeded {
                        found.push((name, text.to_owned()));
                    }
                }
            }
        }
        found
    };
    Vec::from_par_iter(features.par_chunks(FEATURES_AT_ONCE).flat_map_iter(of_some)).into_iter().collect()
}
