//! The trail with which a derivation begins.

use super::argument::simplified;
use super::{Derivation, Trail};
use crate::graph::Graph;
use crate::{Assurance, Technique};
use proof::reduce::Piece;
use search::Failure;
use std::sync::Arc;

impl Derivation {
    /// For what a draft has left of a piece, with that piece's trail. `None` if no evidence is wanted.
    pub fn of_part(graph: &Graph, assurance: Assurance) -> Option<(Arc<Self>, Trail)> {
        (assurance != Assurance::Plain).then(|| {
            let derivation = Self::new(None, None, assurance);
            (
                derivation.clone(),
                Trail::new(Piece::first(simplified(graph).with_leaves(graph.leaves())), derivation),
            )
        })
    }

    pub fn first_trail(self: &Arc<Self>) -> Result<Trail, Failure> {
        Ok(Trail::new(Piece::whole(&*self.file()?), self.clone()))
    }

    /// The same once it has taken its `first_steps`, all on another thread. Its next step waits for that.
    pub fn first_trail_beside(
        self: Arc<Self>,
        first_steps: impl FnOnce(Trail) -> Trail + Send + 'static,
    ) -> Trail {
        Trail::later(move || {
            let trail = self.first_trail().map_err(|failure| self.reject(failure, Technique::Presolve));
            first_steps(trail.unwrap_or_default())
        })
    }
}
