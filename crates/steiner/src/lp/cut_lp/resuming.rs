//! A root's LP and its endgame just as they stand, for the presolve that takes over after a death.
//!
//! Unlike a [hint](crate::lp::Saved) it keeps what was ruled out. So it holds only for the very same graph, under a cutoff
//! that is no higher, and after the notes that ruled that out.

use super::endgame::PausedEndgame;
use super::paused::PausedLp;
use super::start::chains_of;
use super::{CutLp, Endgame};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::digraph::Digraph;
use crate::lp::row_table::RowTable;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Paused {
    pub root: Vertex,
    alive: Vec<bool>,
    table: RowTable,
    relaxation: PausedLp,
    endgame: Option<PausedEndgame>,
}

impl Paused {
    pub fn new(relaxation: &CutLp, endgame: Option<&Endgame>) -> Self {
        let (Digraph { root, alive, .. }, mut table) = (&relaxation.digraph, RowTable::default());
        let relaxation = PausedLp::new(relaxation, &mut table);
        let endgame = endgame.map(|endgame| PausedEndgame::new(endgame, &mut table));
        Self { root: *root, alive: alive.clone(), table, relaxation, endgame }
    }

    /// The digraph is as it was when the LP began.
    pub fn resume(self, mut digraph: Digraph, feeds: bool, effort: &mut Effort) -> (CutLp, Option<Endgame>) {
        let (chains, table) = (chains_of(&mut digraph, feeds), self.table.into_rows());
        let mut own = CutLp::with_rows(digraph, chains, feeds, vec![]);
        if own.digraph.is_swept {
            own.begin_sweeping();
        }
        let mut own = self.relaxation.resume(own, &table);
        own.kill((0..).zip(self.alive).filter(|arc| !arc.1).map(|arc| arc.0).collect(), effort);
        own.assert_invariants();
        let endgame = self.endgame.map(|endgame| endgame.resume(&own, &table));
        own.is_resumed = !own.is_sweeping() && endgame.is_none();
        (own, endgame)
    }
}
