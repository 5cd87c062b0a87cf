//! A line may say more than one thing of itself. It may list several values, or have both a `class` and a `highway`.

use super::row::{EXISTING, Line, is_class, is_for, value};
use super::tariffs::Tariffs;
use crate::read::gis::{Fields, is_same_word};
use crate::read::tags::CLASS;
use std::collections::BTreeSet;

/// No road has so many, and each is held against every row.
const MOST_READINGS: usize = 256;

impl Tariffs {
    /// The plain lines that this one is in parts, each with its class. Empty if it is plain itself.
    pub(super) fn readings(&self, class: &str, fields: &Fields) -> Vec<(String, Fields)> {
        let is_list = |text: &str| text.contains([';', '[', '(']);
        let others = || CLASS[..3].chunks(1).filter_map(|name| fields.text(name)).filter(|own| own != class);
        if !fields.unparsed().any(|(_, value)| is_list(value)) && others().next().is_none() {
            return Vec::new();
        }
        let is_named = |class: &str| {
            let is_it = |own: &(String, String)| {
                is_class(&own.0)
                    && fields.text(&[&own.0]).is_none_or(|_| own.0 == CLASS[0])
                    && Fields::items(class).into_iter().chain([class]).any(|item| is_for(own, item))
            };
            self.conditions().any(is_it)
        };
        let class =
            [class.to_owned()].into_iter().chain(others()).find(|own| is_named(own)).unwrap_or(class.into());
        let mut all =
            Vec::from_iter(self.parts(&class, is_class).into_iter().map(|own| (own.into(), fields.clone())));
        let names = BTreeSet::from_iter(self.conditions().map(|own| &own.0).filter(|&name| name != CLASS[0]));
        for name in names {
            let Some(text) = value(fields, name).filter(|text| is_list(text)) else { continue };
            let parts = self.parts(&text, |own| own == name);
            let with = |(class, fields): &(String, Fields), part: &str| {
                let mut fields = fields.clone();
                fields.remove(name);
                (class.clone(), fields.with(name, part))
            };
            all = all
                .iter()
                .flat_map(|own| parts.iter().map(|part| with(own, part)))
                .take(MOST_READINGS)
                .collect();
        }
        all
    }

    /// What a line with parts is priced as. Where they differ, any lower guess might draw the plan to it.
    pub(super) fn dearest_reading(&self, line: Line) -> Option<Vec<usize>> {
        let (Line::Road(_, fields) | Line::Existing(fields)) = line else { return None };
        let class = if let Line::Road(class, _) = line { class } else { EXISTING };
        let rows = |(class, fields): &(String, Fields)| match line {
            Line::Road(..) => self.best_of_plain(Line::Road(class, fields)),
            _ => self.best_of_plain(Line::Existing(fields)),
        };
        let price = |rows: &Vec<usize>| {
            self.amount(line, rows.first().map(|&place| &self.rows[place])).unwrap_or(f64::INFINITY)
        };
        self.readings(class, fields).iter().map(rows).max_by(|one, other| price(one).total_cmp(&price(other)))
    }

    fn conditions(&self) -> impl Iterator<Item = &(String, String)> {
        self.rows.iter().flat_map(|row| &row.conditions)
    }

    /// The items of a list, unless a row is for all of it. One stands for all those that no row is for.
    fn parts<'a>(&self, text: &'a str, is_column: impl Fn(&str) -> bool) -> Vec<&'a str> {
        let asked = Vec::from_iter(self.conditions().filter(|own| is_column(&own.0)));
        if asked.iter().any(|own| is_same_word(&own.1, text)) {
            return vec![text];
        }
        let items = BTreeSet::from_iter(Fields::items(text)).into_iter();
        let (named, others): (Vec<_>, Vec<_>) =
            items.partition(|item| asked.iter().any(|own| is_for(own, item)));
        named.into_iter().chain(others.into_iter().take(1)).take(MOST_READINGS).collect()
    }
}
