//! What each row has priced, and what it has lost to another. All that is said of a sheet comes from these counts.

use super::row::{EXISTING, Line, SHAPEFILE_LETTERS, Tariff};
use crate::read::gis::{Fields, OWN_TRENCH, is_same_word};
use crate::read::tags::CLASS;
use crate::read::word::uncommented;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

/// Rows are told by their places among the tariffs.
#[derive(Clone, Default)]
pub struct Tally {
    /// Those that have priced or forbidden some line.
    pub(super) priced: BTreeSet<usize>,
    /// For each, the rows of its own rank that took a line from it.
    pub(super) lost: BTreeMap<usize, BTreeSet<usize>>,
    /// Only of a sheet that was just read.
    pub(super) lines: BTreeSet<Met>,
}

/// All the roads, or cables, that the sheet cannot tell apart.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Met {
    pub is_existing: bool,
    pub class: String,
    values: Vec<(String, String)>,
    /// The one that holds for them.
    pub row: Option<usize>,
}

#[derive(Default)]
pub struct Shared {
    tally: RwLock<Tally>,
    /// The attributes that may decide a price.
    asked: Vec<String>,
}

impl Shared {
    pub fn of(rows: &[Tariff]) -> Self {
        let names = rows.iter().flat_map(|row| &row.conditions).map(|own| uncommented(&own.0));
        let names = names.flat_map(|name| [name, name.get(..SHAPEFILE_LETTERS).unwrap_or(name)]);
        let names = BTreeSet::from_iter(names.chain(CLASS.iter().copied()).chain([OWN_TRENCH]));
        Self { tally: RwLock::default(), asked: names.into_iter().map(str::to_owned).collect() }
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Tally> {
        self.tally.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// `rows` are those that fit the line and rank highest. The first holds. Few lines bring any news, so threads seldom wait.
    pub fn count(&self, line: Line, rows: &[usize]) {
        let met = self.met(line, rows.first().copied());
        let is_known = |tally: &Tally| {
            let has_lost = |other| tally.lost.get(other).is_some_and(|winners| winners.contains(&rows[0]));
            met.as_ref().is_none_or(|met| tally.lines.contains(met))
                && rows
                    .split_first()
                    .is_none_or(|(first, others)| tally.priced.contains(first) && others.iter().all(has_lost))
        };
        if !is_known(&self.read()) {
            let mut tally = self.tally.write().unwrap_or_else(PoisonError::into_inner);
            tally.lines.extend(met);
            tally.priced.extend(rows.first());
            rows.iter().skip(1).for_each(|&other| _ = tally.lost.entry(other).or_default().insert(rows[0]));
        }
    }

    fn met(&self, line: Line, row: Option<usize>) -> Option<Met> {
        let (is_existing, class, fields) = match line {
            Line::Road(class, fields) if !self.asked.is_empty() => (false, class, fields),
            Line::Existing(fields) if !self.asked.is_empty() => (true, EXISTING, fields),
            _ => return None,
        };
        let asked =
            fields.texts().filter(|own| self.asked.iter().any(|name| is_same_word(name, uncommented(own.0))));
        let values = asked.map(|(name, text)| (name.into(), text.into())).collect();
        Some(Met { is_existing, class: class.into(), values, row })
    }
}

impl Clone for Shared {
    fn clone(&self) -> Self {
        Self { tally: RwLock::new(self.read().clone()), asked: self.asked.clone() }
    }
}

impl Met {
    pub fn fields(&self) -> Fields {
        self.values.iter().fold(Fields::default(), |all, (name, text)| all.with(name, text))
    }
}

impl Tally {
    /// Whether some road or cable has this one, which a row asks for.
    pub fn has_attribute(&self, name: &str) -> bool {
        self.lines
            .iter()
            .flat_map(|own| &own.values)
            .any(|own| is_same_word(uncommented(&own.0), uncommented(name)))
    }

    /// Those that some line has, in lower case.
    pub fn classes(&self) -> BTreeSet<String> {
        let mut all = BTreeSet::new();
        for Met { is_existing, class, values, .. } in &self.lines {
            let others = values
                .iter()
                .filter(|own| !is_existing && CLASS.iter().any(|name| is_same_word(name, &own.0)));
            for class in others.map(|own| &own.1).chain([class]).map(|class| class.to_lowercase()) {
                all.extend(Fields::items(&class).into_iter().chain([&*class]).map(str::to_owned));
            }
        }
        all
    }
}
