//! Rows of tariffs that do not do what they say.

use super::barriers::{self, Barrier};
use super::labels::LABELS;
use super::row::{DROP, EXISTING, Key, Line, Tariff, is_class, is_implied, says};
use super::tariffs::Tariffs;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::gis::Fields;
use crate::read::report::{Kind, Report};
use crate::read::table::yes_or_no;
use crate::read::word::uncommented;
use std::collections::{BTreeMap, BTreeSet};

const MOST_EXAMPLES: usize = 3;
/// No column of remarks is called so.
pub(super) const OF_ROADS: &[&str] = &[
    "access",
    "ford",
    "lanes",
    "layer",
    "lit",
    "maxspeed",
    "oneway",
    "service",
    "sidewalk",
    "smoothness",
    "surface",
    "toll",
    "tracktype",
    "width",
];

impl Tariffs {
    /// Once all roads and cables have their prices. One sheet often serves many maps, so a row that is for nothing here
    /// is only a finding. A column or a barrier that is nowhere may be misspelt, and is also returned as a warning.
    pub fn report_unused(&self, all: &[Barrier], report: &mut Report) -> Result<Vec<String>, String> {
        let (tally, kinds) = (self.tally.read().clone(), self.kinds.as_deref());
        let is_here = |class: &str| Fields::items(class).into_iter().any(|own| tally.classes.contains(own));
        if let Some((_, fault)) = self.titles.iter().find(|own| is_here(&own.0)) {
            return Err(fault.clone());
        }
        let mut barriers: HashSet<_> = all.iter().map(|(kind, _)| &**kind).collect();
        let (mut columns, mut warnings) = (BTreeSet::new(), Vec::new());
        if let Some(kind) = self.dearest_kind().filter(|_| barriers.contains(barriers::UNKNOWN)) {
            warnings.push(format!(
                "A barrier with no `railway`, `waterway` or `class` counts as the dearest kind, which is {}.",
                quote(kind)
            ));
            barriers.insert(kind);
        }
        for (_, row) in self.rows.iter().enumerate().filter(|(place, _)| !tally.priced.contains(place)) {
            let names = row.conditions.iter().map(|(name, _)| &**name);
            columns.extend(
                names.filter(|&name| !is_implied(name) && !tally.attributes.contains(uncommented(name))),
            );
            let is_unused = match row.crosses().filter(|word| yes_or_no(word).is_none()) {
                Some(word) if !barriers.iter().any(|kind| barriers::is_a(kind, word)) => {
                    warnings.push(format!(
                        "No barrier is a {}, so {} prices nothing.",
                        quote(word),
                        row.words()
                    ));
                    true
                }
                // Drops have not been priced yet, and need not be.
                word => {
                    let fits = |crossed| row.fits(Line::Drop(crossed), kinds);
                    let is_for_all_cable = row.names(EXISTING, kinds) && row.conditions.len() == 1;
                    !(fits(None) || fits(word.or(Some(DROP))) || is_for_all_cable)
                }
            };
            if is_unused {
                report.add(Kind::UnusedTariff, "tariffs", format!("{} prices nothing", row.words()), None);
            }
        }
        if !columns.is_empty() {
            let names: Vec<_> = columns.iter().take(MOST_EXAMPLES).map(|name| quote(name)).collect();
            let words =
                format!("No road has the attribute {}, so the rows that ask for it", names.join(" or "));
            // With one price for all, it does not matter which row was meant.
            if tally.priced.is_empty() && self.rows.iter().any(|row| row.price != self.rows[0].price) {
                return Err(format!("{words} fit none, and no other row does"));
            }
            self.refuse_remarks(&columns, "the attribute")?;
            warnings.push(format!("{words} price nothing. A column of remarks is called `comment`."));
        }
        let asks = |row: &Tariff, name: &str| row.conditions.iter().any(|own| own.0 == name);
        let is_idle = |name: &&str| {
            let mut fitting = tally.priced.iter().chain(tally.lost.keys());
            let is_beside_a_class =
                |row: &Tariff| row.conditions.iter().any(|own| own.0 != *name && is_class(&own.0));
            !fitting.any(|&place| asks(&self.rows[place], name))
                && (!is_class(name) || self.rows.iter().any(is_beside_a_class))
        };
        self.refuse_remarks(&LABELS.iter().copied().filter(is_idle).collect(), "that as its")?;
        self.require_one_reading(all).map(|()| warnings)
    }

    /// A column that no road has may hold remarks, and its rows would then be off by mistake. It is surely a condition where it
    /// is all that sets a row apart from another, and it does not matter in a row that would price nothing either way: one
    /// for a class that is not here, or for anything where all has a row.
    fn refuse_remarks(&self, absent: &BTreeSet<&str>, lack: &str) -> Result<(), String> {
        let (tally, kinds) = (self.tally.read().clone(), self.kinds.as_deref());
        let is_kind = |own: &(String, String)| says(own, DROP, kinds) || says(own, EXISTING, kinds);
        let is_condition =
            |name: &str| OF_ROADS.contains(&name) || (LABELS.contains(&name) && self.picks_roads_by(name));
        let absent = BTreeSet::from_iter(absent.iter().copied().filter(|name| !is_condition(name)));
        let is_doubtful = |own: &(String, String)| absent.contains(&*own.0) && !is_kind(own);
        let mut alike = BTreeMap::<Key, Vec<&Tariff>>::new();
        for row in &self.rows {
            let mut rest = row.clone();
            rest.conditions.retain(|own| !is_doubtful(own));
            alike.entry(rest.key()).or_default().push(row);
        }
        let is_here = |own: &(String, String)| {
            !(is_class(&own.0) || is_kind(own)) || own.1 == DROP || tally.classes.contains(&own.1)
        };
        let lacks_rows = tally.has_unlisted || self.row_of(Line::Drop(None)).is_none();
        let matters = |rest: &Key| if rest.is_empty() { lacks_rows } else { rest.iter().all(is_here) };
        let lone = alike.iter().filter(|(rest, rows)| rows.len() == 1 && matters(rest));
        let doubt =
            |row: &Tariff| Some((row.row, row.conditions.iter().find(|own| is_doubtful(own))?.0.clone()));
        match lone.filter_map(|(_, rows)| doubt(rows[0])).min() {
            Some((row, column)) => Err(format!(
                "row {row}: no road has {lack} {}. If that column holds remarks, call it `comment`. If not, add the same \
                 row with that cell empty, for the roads without it",
                quote(&column)
            )),
            None => Ok(()),
        }
    }

    /// Of two rows of one rank the first holds, which is easily overlooked. It is taken as meant only where the first
    /// forbids the road, or is an exception to the price of a whole class.
    pub fn hidden(&self) -> Vec<String> {
        let warning = |(&place, winners): (&usize, &BTreeSet<usize>)| {
            let row = &self.rows[place];
            let hides = |above: &&Tariff| {
                let is_meant = above.price.is_none() || (row.is_for_class() && row.price.is_some());
                above.price != row.price && (!is_meant || above.key() == row.key())
            };
            let above = winners.iter().map(|&above| &self.rows[above]).filter(hides);
            let above: Vec<_> = above.take(MOST_EXAMPLES + 1).map(Tariff::words).collect();
            let more = if above.len() > MOST_EXAMPLES { ", and others" } else { "" };
            let above =
                above.get(..above.len().min(MOST_EXAMPLES)).filter(|above| !above.is_empty())?.join(", ");
            Some(format!(
                "The tariff in {} never applies to a road that also fits {above}{more}. Of rows with as many conditions the \
                 first holds, so move it up, or add a row for both.",
                row.words()
            ))
        };
        self.tally.read().lost.iter().filter_map(warning).collect()
    }
}
