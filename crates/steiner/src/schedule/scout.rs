//! Tries the reductions on a copy of a race's graph.
//!
//! A change ends the race, so once that has done some work no single pass is worth it, though several together may take
//! half of the graph. The copy shows that, and needs no evidence.

use super::forecasts::Forecasts;
use super::race::Race;
use crate::reduce::{History, Network, Piece, Reduction, Run};

pub(super) struct Scout {
    piece: Piece,
    pub forecasts: Forecasts,
    pub work: u64,
    /// The most against which it has chosen a reduction.
    pub patience: f64,
}

impl Scout {
    pub fn new(race: &Race, forecasts: Forecasts) -> Self {
        let graph = race.graph();
        let mut network = Network::new(graph, History::new(graph.edges().len()).into(), Default::default());
        network.remember_first_tree(&race.tree().vertices(graph));
        Self { piece: Piece::new(network, 0), forecasts, work: 0, patience: 0.0 }
    }

    /// Those that are left.
    pub fn edges(&self) -> usize {
        if self.piece.is_solved() { 0 } else { self.piece.network.edge_count() }
    }

    pub fn try_out(&mut self, reduction: Reduction, run: Run) {
        let (edges, before) = (self.edges(), run.work());
        reduction.run(&mut self.piece, run);
        let (work, removed) = (run.work() - before, 1.0 - self.edges() as f64 / edges as f64);
        tracing::trace!(?reduction, work, edges, removed, "scouted");
        self.forecasts.record(reduction, work, edges, removed);
        self.work += work;
        self.patience = self.patience.max(run.patience);
    }
}
