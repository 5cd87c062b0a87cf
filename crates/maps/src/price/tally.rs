//! What each row has priced, and what it has lost to another. All that is said of a sheet comes from these counts.

use super::row::{EXISTING, Line};
use crate::hashing::HashSet;
use crate::read::gis::Fields;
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
    /// The attributes that some road or cable has, in lower case.
    pub(super) attributes: HashSet<String>,
    /// And the classes that some line has.
    pub(super) classes: HashSet<String>,
    /// Whether some road fits no row.
    pub(super) has_unlisted: bool,
    /// Those that hold for a line whose price depends on how the sheet is read, by their numbers in the sheet.
    pub(super) disputed: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Shared(RwLock<Tally>);

impl Shared {
    pub fn read(&self) -> RwLockReadGuard<'_, Tally> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn dispute(&self, row: usize) {
        if !self.read().disputed.contains(&row) {
            self.0.write().unwrap_or_else(PoisonError::into_inner).disputed.insert(row);
        }
    }

    /// `rows` are those that fit the line and rank highest. The first holds. Few lines bring any news, so threads seldom wait.
    pub fn count(&self, line: Line, rows: &[usize]) {
        let mut own = Tally::default();
        own.count(line, rows);
        if !self.read().includes(&own) {
            self.0.write().unwrap_or_else(PoisonError::into_inner).count(line, rows);
        }
    }
}

impl Clone for Shared {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.read().clone()))
    }
}

impl Tally {
    fn includes(&self, Self { priced, lost, attributes, classes, has_unlisted, .. }: &Self) -> bool {
        priced.is_subset(&self.priced)
            && lost
                .iter()
                .all(|(row, winners)| self.lost.get(row).is_some_and(|known| winners.is_subset(known)))
            && attributes.is_subset(&self.attributes)
            && classes.is_subset(&self.classes)
            && (self.has_unlisted || !has_unlisted)
    }

    fn count(&mut self, line: Line, rows: &[usize]) {
        if let Line::Road(_, fields) | Line::Existing(fields) = line {
            self.attributes.extend(fields.iter().map(|(name, _)| uncommented(name.trim()).to_lowercase()));
        }
        match line {
            Line::Road(class, fields) => {
                self.has_unlisted |= rows.is_empty();
                let others = CLASS.chunks(1).filter_map(|name| fields.text(name));
                for class in others.chain([class.into()]).map(|class| class.to_lowercase()) {
                    self.classes
                        .extend(Fields::items(&class).into_iter().chain([&*class]).map(str::to_owned));
                }
            }
            Line::Existing(_) => _ = self.classes.insert(EXISTING.into()),
            Line::Drop(_) => {}
        }
        let Some((&first, others)) = rows.split_first() else { return };
        self.priced.insert(first);
        others.iter().for_each(|&other| _ = self.lost.entry(other).or_default().insert(first));
    }
}
