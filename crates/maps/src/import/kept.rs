//! Which of the user's columns go into the instance. Every peer stores that, any reader may fetch it, and plans go to contractors.
//! So a column stays behind unless it is read, or asked for (journal/bugs/unread-columns-travelled-with-the-job.md).

use crate::ImportError;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::price::tariffs::Tariffs;
use crate::read::gis::{Attributes, ROAD_PREFIX, is_same_word};
use crate::read::sites::Sites;
use crate::read::table::Hints;
use crate::read::tags;
use crate::roads::ways::Way;
use rayon::prelude::*;
use std::collections::BTreeSet;

const ALL: &str = "all";
/// OpenStreetMap's words for what a road or a duct is like. A variant may price by them.
const OF_LINES: &[&str] = &[
    "access",
    "ford",
    "junction",
    "lanes",
    "lit",
    "maxspeed",
    "oneway",
    "operator",
    "owner",
    "service",
    "setting",
    "sidewalk",
    "smoothness",
    "surface",
    "toll",
    "tracktype",
    "width",
];

pub struct Kept<'a> {
    /// By `--keep`.
    asked: &'a [String],
    hints: &'a Hints,
    /// In any file.
    headings: BTreeSet<String>,
}

impl<'a> Kept<'a> {
    pub fn new(asked: &'a [String], hints: &'a Hints) -> Self {
        Self { asked, hints, headings: BTreeSet::new() }
    }

    pub fn of_sites(&mut self, Sites { all, table, .. }: &mut Sites) {
        // One that is blank throughout is in no site's attributes.
        self.headings.extend(table.headings.iter().cloned());
        let is_read = |name: &str| name == "osm_id" || table.binds(&name.trim().to_lowercase());
        self.sift(all, |site| &mut site.attributes, is_read);
    }

    /// Those of an extract of OpenStreetMap are public, and are not handed to this.
    pub fn of_lines(&mut self, ways: &mut [Way], tariffs: &Tariffs) {
        let hints = self.hints;
        let is_read = |name: &str| {
            let name = name.trim().to_lowercase();
            let is_one =
                |own: &str| OF_LINES.contains(&own) || tags::is_read(own) || hints.columns.names(own);
            tariffs.is_essential(&name) || is_one(&name) || is_one(name.trim_start_matches(ROAD_PREFIX))
        };
        self.sift(ways, |way| &mut way.attributes, is_read);
    }

    /// A heading that no file has is likely to be misspelt.
    pub fn check(&self) -> Result<(), ImportError> {
        let is_there =
            |own: &String| own == ALL || self.headings.iter().any(|heading| is_same_word(heading, own));
        match self.asked.iter().find(|own| !is_there(own)) {
            Some(name) => {
                Err(ImportError(format!("--keep: no site, road or cable has a column {}", quote(name))))
            }
            None => Ok(()),
        }
    }

    fn sift<T: Send>(
        &mut self,
        items: &mut [T],
        attributes: impl Fn(&mut T) -> &mut Attributes + Sync,
        is_read: impl Fn(&str) -> bool,
    ) {
        let add = |mut all: HashSet<String>, item: &mut T| {
            let own = attributes(item);
            for (name, _) in (!own.is_empty()).then(|| own.fields()).iter().flat_map(|own| own.unparsed()) {
                if !all.contains(name) {
                    all.insert(name.into());
                }
            }
            all
        };
        let names: HashSet<_> = items.par_iter_mut().fold(HashSet::default, add).flatten_iter().collect();
        let is_asked = |name: &str| self.asked.iter().any(|own| own == ALL || is_same_word(own, name));
        let left =
            HashSet::from_iter(names.iter().map(|own| &**own).filter(|own| !is_read(own) && !is_asked(own)));
        if !left.is_empty() {
            items.par_iter_mut().map(&attributes).for_each(|own| {
                let mut fields = own.fields();
                fields.retain(|name| !left.contains(name));
                *own = fields.into();
            });
        }
        self.headings.extend(names);
    }
}
