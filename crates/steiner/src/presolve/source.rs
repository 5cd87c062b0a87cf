//! What one presolve starts from.

use super::subproblem::Subproblem;
use crate::evidence::{Derivation, Reading, Trail};
use crate::format::Model;
use crate::graph::Graph;
use crate::reduce::{History, Network, Piece};
use crate::schedule::Scheduled;
use crate::tiles::Shelf;
use crate::tuning::FIRST_TREE_BESIDE_EDGES;
use crate::{Settings, bitmap};
use search::{Failure, Solution};
use std::sync::Arc;

/// What presolve needs of an instance.
#[derive(Clone)]
pub(crate) struct Source {
    pub graph: Arc<Graph>,
    /// Of that graph.
    pub model: Model,
    pub settings: Settings,
    pub start: Option<Solution>,
    pub slice: Option<u64>,
    pub file: Option<Arc<Reading>>,
    pub shelf: Arc<Shelf>,
}

impl Source {
    pub fn derivation(&self) -> Result<Option<Arc<Derivation>>, Failure> {
        self.file.as_ref().map(|file| Derivation::open(file, self.settings.assurance)).transpose()
    }

    /// Whether the checker reads the file, and the first tree grows, while the first reduction is under way.
    pub(super) fn begins_side_by_side(&self, threads: usize) -> bool {
        threads > 1 && self.graph.edges().len() >= FIRST_TREE_BESIDE_EDGES
    }

    /// `None` if the terminals cannot be joined.
    pub(super) fn begin(
        &self,
        history: Arc<History>,
        held: Option<Arc<Solution>>,
        seed: u64,
        threads: usize,
    ) -> Result<Option<Subproblem>, Failure> {
        let (derivation, is_beside) = (self.derivation()?, self.begins_side_by_side(threads));
        self.file.iter().filter(|_| is_beside).for_each(Reading::begin);
        if search::flaws::is_planted(search::flaws::Flaw::FalseInfeasible) {
            return Ok(None);
        } else if !self.graph.is_feasible() {
            return derivation.map_or(Ok(()), |derivation| derivation.confirm_infeasible()).map(|()| None);
        }
        let ((mut network, free), leaves) =
            (Network::without_trail(&self.graph, history), self.model.witnesses.clone());
        let first_steps = move |mut trail: Trail| {
            trail.mark_leaves(&leaves);
            trail.contract_free(free);
            trail
        };
        network.trail = match derivation.clone() {
            Some(own) if is_beside => own.first_trail_beside(first_steps),
            Some(own) => first_steps(own.first_trail()?),
            None => Trail::default(),
        };
        (network.is_the_instance, network.has_lean_tolls) = (true, self.model.has_lean_tolls);
        if let Some(held) = held.and_then(|best| bitmap::tree_of(&self.graph, &best.bytes)) {
            network.remember_first_tree(&held.vertices(&self.graph));
        }
        Ok(Some(Subproblem::whole(Scheduled::new(Piece::new(network, seed)), derivation)))
    }
}
