//! A search in place of the moves that made it, for a solver that would otherwise have to keep them all.

use super::Search;
use crate::Checked;
use crate::rejection::ensure;
use std::fmt;
use std::sync::Arc;

/// A [`Search`] changes only by moves that pass, so any one can be believed.
#[derive(Clone)]
pub struct Played(pub Arc<Search>);

impl Played {
    pub(super) fn resume(&self, search: &mut Search) -> Checked {
        ensure!(self.0.problem == search.problem, "the earlier moves were about another graph");
        ensure!(self.0.target >= search.target, "the earlier moves had a lower target");
        *search = Search { target: search.target, ..Search::clone(&self.0) };
        Ok(())
    }
}

impl Eq for Played {}

impl PartialEq for Played {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl fmt::Debug for Played {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a search below {}", self.0.target)
    }
}
