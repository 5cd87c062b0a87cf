//! What each row has priced, and what it has lost to another. All that is said of a sheet comes from these counts.

use super::row::{Line, Tariff, is_implied};
use super::{DROP, EXISTING, Tariffs};
use crate::error::quote;
use crate::roads::barriers::{self, Barrier};
use crate::roads::report::{Kind, Report};
use crate::table::yes_or_no;
use std::collections::{BTreeMap, BTreeSet, HashSet};

const MOST_EXAMPLES: usize = 3;

/// Rows are told by their places among the tariffs.
#[derive(Clone, Default)]
pub struct Tally {
    /// How many lines each has priced or forbidden.
    priced: BTreeMap<usize, usize>,
    /// For each, the rows of its own rank that took a line from it.
    lost: BTreeMap<usize, BTreeSet<usize>>,
    /// The attributes that some road or cable has, in lower case.
    attributes: HashSet<String>,
}

impl Tally {
    /// `rows` are those that fit the line and rank highest. The first holds.
    pub fn count(&mut self, line: Line, rows: &[usize]) {
        if let Line::Road(_, fields) | Line::Existing(fields) = line {
            self.attributes.extend(fields.iter().map(|(name, _)| name.trim().to_lowercase()));
        }
        let Some((&first, others)) = rows.split_first() else { return };
        *self.priced.entry(first).or_default() += 1;
        others.iter().for_each(|&other| _ = self.lost.entry(other).or_default().insert(first));
    }
}

impl Tariffs {
    /// Once all roads and cables have their prices. One sheet often serves many maps, so a row that is for nothing here
    /// is only a finding. A column or a barrier that is nowhere may be misspelt, and is also returned as a warning.
    pub fn report_unused(&self, barriers: &[Barrier], report: &mut Report) -> Result<Vec<String>, String> {
        let (tally, kinds) = (self.tally.borrow(), self.kinds.as_deref());
        let barriers: HashSet<_> = barriers.iter().map(|(kind, _)| kind).collect();
        let (mut columns, mut warnings) = (BTreeSet::new(), Vec::new());
        for (_, row) in self.rows.iter().enumerate().filter(|(place, _)| !tally.priced.contains_key(place)) {
            let names = row.conditions.iter().map(|(name, _)| &**name);
            columns.extend(names.filter(|&name| !is_implied(name) && !tally.attributes.contains(name)));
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
            if tally.priced.is_empty() {
                return Err(format!("{words} fit none, and no other row does"));
            }
            warnings.push(format!("{words} price nothing. A column of remarks is called `comment`."));
        }
        Ok(warnings)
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
        self.tally.borrow().lost.iter().filter_map(warning).collect()
    }
}
