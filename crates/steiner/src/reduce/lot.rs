//! One part of a draft, and what has become of it since. Lots are independent, so the progress of several peers on
//! different lots adds up.

use super::history::History;
use super::network::Network;
use super::piece::Piece;
use super::schedule::Course;
use crate::evidence::{Derivation, Evidence, Trail};
use crate::graph::EdgeId;
use crate::heuristic::Tree;
use crate::plan::PartBlueprint;
use crate::{Assurance, Technique};
use search::Failure;
use std::sync::Arc;

pub(super) struct Lot {
    /// `None` for the whole instance.
    pub part: Option<PartBlueprint>,
    pub derivation: Option<Arc<Derivation>>,
    pub pieces: Vec<Piece>,
    pub work: u64,
    /// It has been started again for a rejected step of each of these.
    pub barred: Vec<Technique>,
}

impl Lot {
    pub fn whole(piece: Piece, derivation: Option<Arc<Derivation>>) -> Self {
        Self { part: None, derivation, pieces: vec![piece], work: 0, barred: Vec::new() }
    }

    pub fn cold(part: PartBlueprint, history: &Arc<History>, assurance: Assurance, seed: u64) -> Self {
        let graph = part.graph();
        let mut network = Network::new(&graph, history.clone(), Trail::default());
        network.rename_edges(|edge| history.join_all(&part.origins[edge as usize]));
        network.remember_tree(&graph, &Tree::new(&graph, part.first_tree.clone()));
        let mut piece = Piece::new(network, seed);
        (piece.course, piece.engine) = (Course::decode(&part.course), part.engine);
        piece.is_handed_over = part.is_ripe;
        Self::warm(part, piece, assurance)
    }

    /// The piece's network must be the part's graph.
    pub fn warm(part: PartBlueprint, mut piece: Piece, assurance: Assurance) -> Self {
        let (derivation, trail) = Derivation::of_part(&part.graph(), assurance).unzip();
        piece.start_afresh(trail.unwrap_or_default());
        piece.raise_bound(part.bound);
        piece.snapshot();
        Self { part: Some(part), derivation, pieces: vec![piece], work: 0, barred: Vec::new() }
    }

    /// The edges of the pieces that presolve has yet to finish.
    pub fn open_edges(&self) -> usize {
        self.pieces.iter().map(Piece::open_edges).sum()
    }

    /// Adds what it has fixed and what it has left to a plan.
    pub fn write(
        &mut self,
        fixed: &mut Vec<EdgeId>,
        parts: &mut Vec<PartBlueprint>,
        evidence: &mut Option<Evidence>,
    ) -> Result<(), Failure> {
        let first = parts.len();
        for piece in &mut self.pieces {
            parts.extend(piece.blueprint());
            fixed.extend(piece.network.history.expand(piece.network.fixed.iter().copied()));
            piece.network.trail.file();
        }
        let Some(own) = self.derivation.as_ref().map(|derivation| derivation.conclude()).transpose()? else {
            return Ok(());
        };
        match evidence.as_mut().zip(self.part.as_ref().and_then(|part| part.piece)) {
            Some((evidence, piece)) => {
                let renamed = evidence.graft(piece, own)?;
                parts[first..].iter_mut().for_each(|part| part.piece = part.piece.map(&renamed));
            }
            None => *evidence = Some(own),
        }
        Ok(())
    }
}
