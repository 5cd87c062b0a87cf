//! Rows of tariffs that do not do what they say.

use super::barriers::{self, Barrier};
use super::row::{DROP, EXISTING, Line, Tariff, is_class, is_implied};
use super::tariffs::Tariffs;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::gis::Fields;
use crate::read::report::{Kind, Report};
use crate::read::table::yes_or_no;
use std::collections::BTreeSet;

const MOST_EXAMPLES: usize = 3;

impl Tariffs {
    /// Once all roads and cables have their prices. One sheet often serves many maps, so a row that is for nothing here
    /// is only a finding. A column or a barrier that is nowhere may be misspelt, and is also returned as a warning.
    pub fn report_unused(&self, all: &[Barrier], report: &mut Report) -> Result<Vec<String>, String> {
        let (tally, kinds) = (self.tally.read().clone(), self.kinds.as_deref());
        let classes = tally.classes();
        let is_here = |class: &str| Fields::items(class).into_iter().any(|own| classes.contains(own));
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
            columns.extend(names.filter(|&name| !is_implied(name) && !tally.has_attribute(name)));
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
            warnings.push(format!("{words} price nothing. A column of remarks is called `comment`."));
        }
        Ok(warnings)
    }

    /// Of two rows of one rank the first holds, which is easily overlooked. It is taken as meant only where the first
    /// forbids the road, or is an exception to the price of a whole class.
    pub fn hidden(&self) -> Vec<String> {
        self.hidden_rows().into_iter().map(|own| own.1).collect()
    }

    /// Each with its number in the sheet.
    pub(super) fn hidden_rows(&self) -> Vec<(usize, String)> {
        let warning = |(&place, winners): (&usize, &BTreeSet<usize>)| {
            let row = &self.rows[place];
            // As `primary,town` is, below a row for the bridges in town.
            let is_of_class = |above: &Tariff| row.key().difference(&above.key()).all(|own| is_class(&own.0));
            let hides = |above: &&Tariff| {
                let is_meant = above.price.is_none() || (is_of_class(above) && row.price.is_some());
                above.price != row.price && (!is_meant || above.key() == row.key())
            };
            let above = winners.iter().map(|&above| &self.rows[above]).filter(hides);
            let above: Vec<_> = above.take(MOST_EXAMPLES + 1).map(Tariff::words).collect();
            let more = if above.len() > MOST_EXAMPLES { ", and others" } else { "" };
            let above =
                above.get(..above.len().min(MOST_EXAMPLES)).filter(|above| !above.is_empty())?.join(", ");
            Some((
                row.row,
                format!(
                    "The tariff in {} never applies to a road that also fits {above}{more}. Of rows with as many conditions the \
                 first holds, so move it up, or add a row for both.",
                    row.words()
                ),
            ))
        };
        self.tally.read().lost.iter().filter_map(warning).collect()
    }
}
