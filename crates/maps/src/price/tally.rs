//! What each row has priced, and what it has lost to another. All that is said of a sheet comes from these counts.

use super::row::{EXISTING, Line};
use crate::read::gis::Fields;
use crate::read::tags::CLASS;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Rows are told by their places among the tariffs.
#[derive(Clone, Default)]
pub struct Tally {
    /// How many lines each has priced or forbidden.
    pub(super) priced: BTreeMap<usize, usize>,
    /// For each, the rows of its own rank that took a line from it.
    pub(super) lost: BTreeMap<usize, BTreeSet<usize>>,
    /// The attributes that some road or cable has, in lower case.
    pub(super) attributes: HashSet<String>,
    /// And the classes that some line has.
    pub(super) classes: HashSet<String>,
    /// Whether some road fits no row.
    pub(super) has_unlisted: bool,
}

#[derive(Default)]
pub struct Shared(Mutex<Tally>);

impl Shared {
    pub fn lock(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Clone for Shared {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}

impl Tally {
    /// `rows` are those that fit the line and rank highest. The first holds.
    pub fn count(&mut self, line: Line, rows: &[usize]) {
        if let Line::Road(_, fields) | Line::Existing(fields) = line {
            self.attributes.extend(fields.iter().map(|(name, _)| name.trim().to_lowercase()));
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
        *self.priced.entry(first).or_default() += 1;
        others.iter().for_each(|&other| _ = self.lost.entry(other).or_default().insert(first));
    }
}
