//! One more row, for a variant.

use super::row::{Line, Tariff};
use super::sheet::ANY;
use super::{CLASS, DEAREST, DROP, EXISTING, NEVER, Tariffs};
use crate::ImportError;
use crate::error::quote;
use crate::gis::Fields;
use crate::roads::barriers::{self, Barrier};
use crate::table::yes_or_no;

impl Tariffs {
    /// `CLASS=PRICE`, or `NAME:VALUE=PRICE` for another attribute. It must hold for one of the `known` roads, or name one
    /// of the barriers. `lacks_roads` is whether the tariffs have forbidden any.
    pub fn change<'a>(
        &mut self,
        text: &str,
        mut known: impl Iterator<Item = (&'a str, Fields)>,
        barriers: &[Barrier],
        lacks_roads: bool,
    ) -> Result<String, ImportError> {
        let fault = |fault| ImportError(format!("{}: {fault}", quote(text)));
        let (roads, amount) = text.rsplit_once('=').ok_or_else(|| fault("expected CLASS=PRICE"))?;
        let price = amount.trim().parse().ok().filter(|price| (0.0..=DEAREST).contains(price));
        if price.is_none() && !NEVER.contains(&amount.trim()) {
            return Err(fault("expected a price for a metre, of zero or more, or `never`"));
        }
        let conditions = roads.split(',').map(|one| one.rsplit_once(':').unwrap_or((CLASS[0], one)));
        let conditions = conditions.filter(|(_, value)| !ANY.contains(&value.trim()));
        let conditions =
            conditions.map(|(name, value)| (name.trim().to_lowercase(), value.trim().to_owned()));
        let row = self.rows.iter().map(|row| row.row).max().unwrap_or(0) + 1;
        let new = Tariff { row, conditions: conditions.collect(), price };
        let (key, kinds, crosses) = (new.key(), self.kinds.as_deref(), new.crosses().map(str::to_owned));
        let is_for_roads = crosses.is_none() && !new.names(DROP, kinds) && !new.names(EXISTING, kinds);
        let held = self.rows.iter().find(|old| old.key().is_subset(&key));
        if lacks_roads && is_for_roads && price.is_some() && held.is_some_and(|old| old.price.is_none()) {
            return Err(fault("the instance lacks the roads that were forbidden; import it again"));
        }
        self.unlisted = Some(self.dearest());
        self.insert(new);
        if self.forbid_drops() {
            return Err(fault("drops cannot be forbidden"));
        }
        let holds = |line: Line| self.row_of(line).is_some_and(|row| row.key() == key);
        let is_used = match crosses {
            Some(word) if yes_or_no(&word).is_some() => self.fits_a_drop(&key),
            Some(word) => self.fits_a_drop(&key) && barriers.iter().any(|own| barriers::is_a(&own.0, &word)),
            None if is_for_roads => {
                key.is_empty() || known.any(|(class, fields)| holds(Line::Road(class, &fields)))
            }
            None => self.fits_a_drop(&key) || key.iter().any(|(_, value)| value == EXISTING),
        };
        if !is_used {
            return Err(fault("there is no such road or barrier here, or other rows hold for all of them"));
        }
        Ok(format!("{} at {}", roads.trim(), amount.trim()))
    }

    /// A class keeps its exceptions, such as its bridges. Any other row is one, and goes before its equals. What is
    /// forbidden stays so.
    fn insert(&mut self, new: Tariff) {
        let (key, count) = (new.key(), new.conditions.len());
        let old = self.rows.iter().position(|old| old.key() == key);
        self.rows.retain(|old| old.key() != key);
        let is_passed =
            |old: &Tariff| old.conditions.len() <= count && (old.price.is_some() || new.price.is_none());
        let place = match new.is_for_class() && new.price.is_some() {
            true => old,
            false => self.rows.iter().position(is_passed),
        };
        self.rows.insert(place.unwrap_or(self.rows.len()), new);
        self.sort();
    }

    fn fits_a_drop(&self, key: &super::row::Key) -> bool {
        let fits = |row: &Tariff| {
            let crossed = row.crosses().filter(|word| yes_or_no(word) != Some(false));
            row.fits(Line::Drop(crossed), self.kinds.as_deref())
        };
        self.rows.iter().any(|row| row.key() == *key && fits(row))
    }
}
