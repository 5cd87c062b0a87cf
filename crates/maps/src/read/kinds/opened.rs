//! A record's members count as columns, since one may be a status. As one value, each record would pass for an id.

use super::census::Census;
use super::roles::{self, Setting};
use crate::read::gis::{Fields, Purpose};
use crate::read::records::{self, OF_TAGS};
use crate::read::schema::Schema;
use crate::read::sheet::renames::STATUS;

/// The headings of the records whose members are looked at.
#[derive(Default)]
pub struct Opened(Vec<String>);

impl Opened {
    /// Those that a publisher has, or that are ours, stay shut unless the user names a member.
    pub fn of(census: &Census, schema: Option<&Schema>, setting: Setting) -> Self {
        let Setting { purpose, hints, .. } = setting;
        let is_open = |heading: &&String| {
            let mut named = setting.answers().map(|own| own.1).chain(hints.columns.all(STATUS));
            let is_named = named.any(|own| own.to_lowercase().starts_with(&format!("{heading}.")));
            // A line's tags are unpacked as it is read.
            let has_tags = purpose == Purpose::Sites && OF_TAGS.contains(&heading.as_str());
            is_named
                || has_tags
                || !(schema.is_some_and(|own| own.lists(heading)) || roles::is_plain(heading))
        };
        let records = census.columns.iter().filter(|own| own.1.has_records).map(|own| own.0);
        Self(records.filter(is_open).cloned().collect())
    }

    pub fn headings(&self) -> &[String] {
        &self.0
    }

    /// Of the feature that has this `value` under each heading.
    pub fn members(&self, value: impl Fn(&str) -> Option<String>) -> Fields {
        let all = self.0.iter().filter_map(|heading| Some(records::members(heading, &value(heading)?)));
        all.flatten().fold(Fields::default(), |all, (name, text)| all.with(&name, text))
    }

    /// With each record's members in its place. A column of its own beats a tag.
    pub fn flat(&self, mut fields: Fields) -> Fields {
        for heading in &self.0 {
            let members = records::members(heading, &fields.text(&[heading]).unwrap_or_default());
            if !members.is_empty() || fields.cell(heading).is_some_and(|own| own == "{}") {
                fields.remove(heading);
            }
            for (name, text) in members {
                if fields.cell(&name).is_none() {
                    fields.set(&name, text);
                }
            }
        }
        fields
    }

    /// `after` is the census with the members. It learns which are tags, and keeps the headings by which a schema is known.
    pub fn mark(&self, before: &Census, after: &mut Census) {
        let is_member =
            |name: &str| name.split_once('.').is_some_and(|own| before.columns.contains_key(own.0));
        for (name, values) in &mut after.columns {
            values.is_tag = !before.columns.contains_key(name) && !is_member(name);
        }
        self.0.iter().for_each(|own| _ = after.columns.entry(own.clone()).or_default());
    }
}
