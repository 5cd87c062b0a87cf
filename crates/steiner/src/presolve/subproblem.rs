//! One part of a draft, and what has become of it since. Subproblems are independent, so the progress of several peers on
//! different subproblems adds up.

use crate::blueprint::PartBlueprint;
use crate::evidence::{Derivation, Evidence};
use crate::graph::capped_sum;
use crate::heuristic::Tree;
use crate::lift::Settled;
use crate::reduce::History;
use crate::reduce::Network;
use crate::reduce::Piece;
use crate::schedule::Scheduled;
use crate::{Assurance, Technique};
use search::Failure;
use std::borrow::Cow;
use std::sync::Arc;

pub(super) struct Subproblem {
    /// `None` for the whole instance.
    pub part: Option<PartBlueprint>,
    pub derivation: Option<Arc<Derivation>>,
    pub pieces: Vec<Scheduled>,
    pub work: u64,
    /// It has been started again for a rejected step of each of these.
    pub barred: Vec<Technique>,
}

impl Subproblem {
    pub fn whole(scheduled: Scheduled, derivation: Option<Arc<Derivation>>) -> Self {
        Self { part: None, derivation, pieces: vec![scheduled], work: 0, barred: Vec::new() }
    }

    pub fn cold(part: PartBlueprint, history: &Arc<History>, assurance: Assurance, seed: u64) -> Self {
        let graph = part.graph();
        let mut network =
            Network::of_snapshot(&graph, history.clone(), |edge| history.join_all(part.origins.of(edge)));
        network.remember_tree(&graph, &Tree::new(&graph, part.first_tree.clone()));
        let scheduled = Scheduled::resume(Piece::new(network, seed), &part);
        let has_roles = part.roles.is_some();
        let mut subproblem = Self::warm(part, scheduled, assurance);
        if !has_roles {
            subproblem.pieces[0].piece.network.recognise();
        }
        subproblem
    }

    /// The piece's network must be the part's graph.
    pub fn warm(part: PartBlueprint, mut scheduled: Scheduled, assurance: Assurance) -> Self {
        let (derivation, trail) = Derivation::of_part(
            &scheduled.race_graph().map_or_else(|| Cow::Owned(part.graph()), Cow::Borrowed),
            assurance,
        )
        .unzip();
        scheduled.piece.start_afresh(trail.unwrap_or_default());
        scheduled.piece.raise_bound(part.bound);
        scheduled.snapshot();
        Self { part: Some(part), derivation, pieces: vec![scheduled], work: 0, barred: Vec::new() }
    }

    /// The edges of the pieces that presolve has yet to finish.
    pub fn open_edges(&self) -> usize {
        self.pieces.iter().map(Scheduled::open_edges).sum()
    }

    /// Adds what it has fixed and what it has left to a plan.
    pub fn write(
        &mut self,
        fixed: &mut Settled,
        parts: &mut Vec<PartBlueprint>,
        evidence: &mut Option<Evidence>,
    ) -> Result<(), Failure> {
        let first = parts.len();
        for scheduled in &mut self.pieces {
            parts.extend(scheduled.blueprint());
            let network = &mut scheduled.piece.network;
            fixed.cost = capped_sum([fixed.cost, network.fixed_cost]);
            fixed.edges.extend(network.history.expand(network.fixed.iter().copied()));
            fixed.folds.extend_from_slice(&network.folds);
            network.trail.file();
        }
        let Some(own) = self.derivation.as_ref().map(|derivation| derivation.conclude()).transpose()? else {
            return Ok(());
        };
        match evidence.as_mut().zip(self.part.as_ref().and_then(|part| part.piece)) {
            Some((evidence, scheduled)) => {
                let renamed = evidence.graft(scheduled, own)?;
                parts[first..].iter_mut().for_each(|part| part.piece = part.piece.map(&renamed));
            }
            None => *evidence = Some(own),
        }
        Ok(())
    }
}
