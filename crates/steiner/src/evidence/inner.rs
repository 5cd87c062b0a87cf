//! The argument of a solver that another method has started.

use super::argument::{nothing, simplified};
use super::{Derivation, Trail};
use crate::Assurance;
use crate::graph::Graph;
use proof::Receipts;
use proof::format::{Argument, Method};
use proof::reduce::Piece;
use search::Cost;
use std::sync::Arc;

/// Follows a solver that some method has started on a graph of its own making.
pub(crate) struct Inner {
    derivation: Arc<Derivation>,
}

impl Inner {
    /// With the trail of the whole graph. `None` if no evidence is wanted.
    pub fn open(graph: &Graph, assurance: Assurance) -> Option<(Self, Trail)> {
        (assurance != Assurance::Plain).then(|| {
            let (piece, derivation) = (Piece::first(simplified(graph)), Derivation::inner(assurance));
            (Self { derivation: derivation.clone() }, Trail::new(piece, derivation))
        })
    }

    /// All trails must have been dropped. If they do not show the bound, whoever uses this is rejected.
    pub fn conclude(self, bound: Cost) -> Argument {
        let method = match self.derivation.conclude_inner() {
            Ok((runs, _)) if self.derivation.keeps_steps => Method::Steps(runs),
            Ok((_, pieces)) => Method::Checked(Receipts { roots: Vec::new(), pieces }),
            Err(why) => {
                tracing::error!("in an inner solver, {why}");
                nothing().method
            }
        };
        Argument { bound, work: 0, method }
    }
}
