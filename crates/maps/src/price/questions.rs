//! Rows of tariffs that the user is asked about, since a price depends on whether they mean what they say.
//!
//! A cell that no line here has may be meant for another map. It may as well be misspelt, a list, a remark, or a word for
//! anything in any language. That matters only if some line gets a price that does not ask about that column.

use super::barriers::Barrier;
use super::blanks::{REST, is_any, looks_blank};
use super::fees;
use super::row::{CROSSES, DROP, EXISTING, Line, Tariff, is_class, is_for, is_implied, says, value};
use super::tally::{Met, Tally};
use super::tariffs::Tariffs;
use crate::error::quote;
use crate::read::gis::{Fields, RAILS, WATERS};
use crate::read::schema::OURS;
use crate::read::table::yes_or_no;
use api::AskedRow;
use std::collections::{BTreeMap, BTreeSet};

const ALL: &str = "all";
const SURFACE: &str = "surface";

type Cell = (String, String);

/// A line that has been priced, and the row that did it.
struct Priced<'a> {
    met: &'a Met,
    fields: Fields,
    by: Option<&'a Tariff>,
}

impl Priced<'_> {
    fn line(&self) -> Line<'_> {
        if self.met.is_existing {
            Line::Existing(&self.fields)
        } else {
            Line::Road(&self.met.class, &self.fields)
        }
    }
}

impl Tariffs {
    /// Once all roads and cables have their prices. `as_written` are the numbers of the rows that the user vouches for, or `all`.
    pub fn questions(&self, barriers: &[Barrier], as_written: &[String]) -> Vec<AskedRow> {
        if as_written.iter().any(|own| own == ALL) {
            return Vec::new();
        }
        // Drops are counted when they are made.
        let trial = self.clone();
        let kinds = BTreeSet::from_iter(barriers.iter().map(|(kind, _)| Some(&**kind)).chain([None]));
        kinds.into_iter().for_each(|kind| _ = trial.of_drops(kind));
        let (tally, mut doubts) = (trial.tally.read().clone(), BTreeMap::from_iter(trial.hidden_rows()));
        let priced =
            |met| Priced { met, fields: Met::fields(met), by: met.row.map(|place| &self.rows[place]) };
        let lines = Vec::from_iter(tally.lines.iter().map(priced));
        let classes = tally.classes();
        for (place, row) in self.rows.iter().enumerate() {
            let of_class =
                || self.doubt_of_class(row, &classes, &lines).filter(|_| !tally.priced.contains(&place));
            if let Some(doubt) = self.doubt_of_value(place, &tally, &classes, &lines).or_else(of_class) {
                doubts.entry(row.row).or_insert(doubt);
            }
        }
        doubts.retain(|row, _| !as_written.contains(&row.to_string()));
        doubts.into_iter().map(|(row, doubt)| AskedRow { row, doubt }).collect()
    }

    fn doubt_of_value(
        &self,
        place: usize,
        tally: &Tally,
        classes: &BTreeSet<String>,
        lines: &[Priced],
    ) -> Option<String> {
        let (row, kinds) = (&self.rows[place], self.kinds.as_deref());
        // Beside a class that is here, a `type` may be a label.
        let is_here = |cell: &Cell| is_class(&cell.0) && classes.contains(&cell.1.to_lowercase());
        let is_free = |cell @ (name, text): &Cell| {
            let is_ours = match is_class(name) {
                true => is_here(cell) || !row.conditions.iter().any(is_here),
                false => name == CROSSES || (is_implied(name) && yes_or_no(text).is_some()),
            };
            !(is_ours || says(cell, DROP, kinds) || says(cell, EXISTING, kinds))
        };
        let has = |line: &Priced, cell: &Cell| {
            value(&line.fields, &cell.0).is_some_and(|own| {
                Fields::items(&own).into_iter().chain([&*own]).any(|own| is_for(cell, own))
            })
        };
        // The program that wrote `NA` for a blank may have written the roads' too.
        let is_absent = |cell: &Cell| {
            is_free(cell)
                && (looks_blank(&cell.1)
                    || (!tally.priced.contains(&place) && !lines.iter().any(|own| has(own, cell))))
        };
        let (absent, conditions): (Vec<_>, _) = row.conditions.iter().cloned().partition(is_absent);
        let ((name, text), rest) = (absent.first()?, Tariff { conditions, ..*row });
        let is_unsettled = |line: Line, by: Option<&Tariff>| {
            let outranks = |by: &Tariff| (by.conditions.len(), rest.row) > (rest.conditions.len(), by.row);
            let asks = |by: &Tariff| {
                absent.iter().all(|cell| {
                    by.conditions.iter().any(|own| own.0 == cell.0) && (!looks_blank(&cell.1) || outranks(by))
                })
            };
            rest.fits(line, kinds) && !by.is_some_and(asks) && self.amount(line, by) != row.price
        };
        // Both are OpenStreetMap's words, so neither is the other misspelt.
        let is_published = |line: &Priced| {
            let own = value(&line.fields, SURFACE);
            absent.iter().all(|(name, text)| name == SURFACE && OURS.classes.is_surface(text))
                && own.is_none_or(|own| own.starts_with(char::is_lowercase) || OURS.classes.is_surface(&own))
        };
        let roads = lines.iter().filter(|own| !is_published(own) && is_unsettled(own.line(), own.by));
        let is_for_drops =
            rest.names(DROP, kinds) && is_unsettled(Line::Drop(None), self.row_of(Line::Drop(None)));
        let theirs = BTreeSet::from_iter(roads.map(|own| value(&own.fields, name)));
        let found = match crate::error::quote_all(theirs.iter().flatten()) {
            _ if theirs.is_empty() && !is_for_drops => return None,
            none if none.is_empty() => "have nothing there".into(),
            some => format!("have {some}"),
        };
        Some(format!(
            "{} asks for {} under {}, but the lines that it may be meant for {found}, and get another price. Spell it as the map \
             does, with one value in a cell, or write `*` for anything. A column of remarks is called `comment`.",
            row.words(),
            quote(text),
            quote(name)
        ))
    }

    /// A class that the map lacks is mostly meant for another map. Not so `Tracks` or `track;path` where there are tracks, nor
    /// `all others`, nor any if the map's classes are its own and the sheet has none of them.
    fn doubt_of_class(&self, row: &Tariff, classes: &BTreeSet<String>, lines: &[Priced]) -> Option<String> {
        let names_class = |row: &Tariff| row.conditions.iter().any(|own| is_class(&own.0));
        let text = row.conditions.iter().find(|own| is_class(&own.0))?.1.to_lowercase();
        if classes.contains(&text) || [DROP, EXISTING].iter().chain(REST).any(|own| *own == text) {
            return None;
        }
        let roads = || lines.iter().filter(|own| !own.met.is_existing);
        let unnamed = roads()
            .filter(|own| !own.by.is_some_and(names_class) && self.amount(own.line(), own.by) != row.price);
        let unnamed = BTreeSet::from_iter(unnamed.map(|own| own.met.class.to_lowercase()));
        let words = || {
            text.split(|letter: char| !letter.is_alphanumeric() && letter != '_')
                .filter(|own| !own.is_empty())
        };
        let is_here = |word: &str| {
            unnamed.contains(word)
                || fees::CLASSES.contains(&word)
                || (word == DROP && self.row_of(Line::Drop(None)).is_none_or(|own| !names_class(own)))
        };
        let is_reworded = !OURS.classes.is_road(&text)
            && (words().any(|word| is_here(word) || word.strip_suffix('s').is_some_and(is_here))
                || (words().any(is_any) && !unnamed.is_empty())
                || unnamed.contains(&text.replace(' ', "_")));
        let is_foreign = !unnamed.is_empty()
            && !classes.iter().any(|own| OURS.classes.is_road(own))
            && !roads().any(|own| own.by.is_some_and(names_class));
        if !is_reworded && !is_foreign {
            // Where a map has classes of its own, another map may have any.
            let are_published = classes.iter().all(|own| OURS.classes.is_road(own) || own == EXISTING);
            return self.doubt_of_special_class(row, &text, lines).filter(|_| are_published);
        }
        Some(format!(
            "{} is for a class that no road has. Those with no row of their own have {}. Give each class a row, spelt as the \
                 map has it, and write `*` for all the rest.",
            row.words(),
            crate::error::quote_all(&unnamed)
        ))
    }

    /// A class that is no road's anywhere may be another word for drops or for rent, if those have no row.
    fn doubt_of_special_class(&self, row: &Tariff, class: &str, lines: &[Priced]) -> Option<String> {
        let kinds = self.kinds.as_deref();
        let is_known = OURS.classes.is_road(class)
            || OURS.classes.is_other(class)
            || OURS.is_unbuilt(class)
            || [RAILS, WATERS, &fees::CLASSES].iter().any(|all| all.contains(&class));
        let is_open = |(class, line): &(&str, Line)| {
            !self.rows.iter().any(|own| own.names(class, kinds))
                && self.amount(*line, self.row_of(*line)) != row.price
        };
        let rented = lines.iter().filter(|own| own.met.is_existing).map(|own| (EXISTING, own.line()));
        let (meant, _) = [(DROP, Line::Drop(None))].into_iter().chain(rented).find(is_open)?;
        (!is_known && row.price.is_some() && row.is_for_class()).then(|| {
            format!(
                "{} is for a class that no road has, and no row is for `{meant}`. If that is what it means, call it so.",
                row.words()
            )
        })
    }
}
