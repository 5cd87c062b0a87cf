//! One more row, for a variant.

use super::barriers::Barrier;
use super::fees::Fees;
use super::role::Role;
use super::row::{DEAREST, DROP, EXISTING, Line, NEVER, Tariff, is_implied, says};
use super::sheet::ANY;
use super::tariffs::Tariffs;
use crate::ImportError;
use crate::error::quote;
use crate::read::gis::Fields;
use crate::read::table::yes_or_no;
use crate::read::tags::CLASS;
use std::collections::BTreeSet;

impl Tariffs {
    /// `CLASS=PRICE`, or `NAME:VALUE=PRICE` for another attribute. It must hold for one of the `known` lines, or for a
    /// drop. `lacks_roads` is whether the tariffs have forbidden any.
    pub fn change(
        &mut self,
        text: &str,
        known: &[(Role, String, Fields)],
        barriers: &[Barrier],
        lacks_roads: bool,
    ) -> Result<String, ImportError> {
        let fault = |fault: &str| ImportError(format!("{}: {fault}", quote(text)));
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
        let (key, kinds) = (new.key(), self.kinds.as_deref());
        if let Some(place) = Fees::place_of(&new, kinds) {
            self.fees.set(place, &new).map_err(|words| fault(&words))?;
            return Ok(format!("{} at {}", roads.trim(), amount.trim()));
        }
        // Its roads would all pass for having a `no` there.
        let is_unknown =
            |name: &&String| !is_implied(name) && known.iter().all(|line| line.2.text(&[name]).is_none());
        if let Some(name) =
            new.conditions.iter().map(|own| &own.0).filter(|own| Some(&***own) != kinds).find(is_unknown)
        {
            return Err(fault(&format!(
                "there is no such road here. If your file has {0}, import it with --keep {name}",
                quote(name)
            )));
        }
        let is_for_roads = new.crosses().is_none() && !new.names(DROP, kinds) && !new.names(EXISTING, kinds);
        let held = self.rows.iter().find(|old| old.key().is_subset(&key));
        if lacks_roads && is_for_roads && price.is_some() && held.is_some_and(|old| old.price.is_none()) {
            return Err(fault("the instance lacks the roads that were forbidden; import it again"));
        }
        self.unlisted = Some(self.dearest());
        self.insert(new.clone());
        if self.forbid_drops() {
            return Err(fault("drops cannot be forbidden"));
        }
        let parts = known.iter().flat_map(|(role, class, fields)| {
            self.readings(class, fields).into_iter().map(|(class, fields)| (*role, class, fields))
        });
        let parts = Vec::from_iter(parts);
        let lines = known.iter().chain(&parts).map(|(role, class, fields)| match role {
            Role::Road => Line::Road(class, fields),
            _ => Line::Existing(fields),
        });
        let crossed = BTreeSet::from_iter(barriers.iter().map(|(kind, _)| Some(&**kind)).chain([None]));
        let mut lines = Vec::from_iter(lines.chain(crossed.into_iter().map(Line::Drop)));
        lines.retain(|&line| !key.is_empty() && new.fits(line, self.kinds.as_deref()));
        let exceptions = self.hold(&new, &lines);
        // With nothing to cross, or no cable, it is still true that the change costs nothing.
        let is_for_any = key.is_empty()
            || (new.fits(Line::Drop(Some(DROP)), self.kinds.as_deref()) && barriers.is_empty())
            || new.names(EXISTING, self.kinds.as_deref());
        let holds = |&line: &Line| self.row_of(line).is_some_and(|own| own.row == row);
        if !(lines.iter().any(holds) || (is_for_any && lines.is_empty())) {
            return Err(fault("there is no such road or barrier here, or other rows hold for all of them"));
        }
        let but = if exceptions.is_empty() { "" } else { ", but for " };
        Ok(format!("{} at {}{but}{}", roads.trim(), amount.trim(), Vec::from_iter(exceptions).join(" and ")))
    }

    /// Makes a new row hold for the lines that it fits, against rows with more conditions. Only a true exception to a price
    /// stays, and is returned in words. A row that merely spells out the usual case, such as `bridge` no, is none.
    fn hold(&mut self, new: &Tariff, lines: &[Line]) -> BTreeSet<String> {
        let (key, mut exceptions) = (new.key(), BTreeSet::new());
        for &line in lines {
            let Some(old) = self.row_of(line).filter(|old| old.row != new.row) else { continue };
            let more = Vec::from_iter(old.key().into_iter().filter(|own| !key.contains(own)));
            let is_usual = |own @ (name, value): &(String, String)| {
                (is_implied(name) && yes_or_no(value) == Some(false))
                    || says(own, DROP, self.kinds.as_deref())
            };
            if new.price.is_none() || more.iter().all(is_usual) {
                // A row ranks by the first thing that it says is crossed.
                self.insert(Tariff { conditions: [more, new.conditions.clone()].concat(), ..new.clone() });
            } else if old.price != new.price {
                exceptions.insert(old.words().replace('`', ""));
            }
        }
        exceptions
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
}
