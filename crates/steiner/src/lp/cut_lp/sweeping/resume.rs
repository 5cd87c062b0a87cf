//! A mesh's root is saved only until it rules out arcs. Later duals take no heed of those, and a new LP has them again.

use crate::effort::Effort;
use crate::graph::Graph;
use crate::lp::cut_lp::CutLp;
use crate::lp::cut_lp::start::chains_of;
use crate::lp::cut_lp::state::{Round, Sweeping};
use crate::lp::digraph::Digraph;
use crate::lp::mesh::MeshLp;
use crate::lp::saved::Saved;
use crate::tuning::{MESH_BYTES_PER_EDGE, SWEEP_FIRST_CREEP, SWEEP_RESUMED_CREEP};

impl CutLp {
    /// Whether [`CutLp::resume_sweeping`] would take what it saved now.
    pub fn can_resume_sweeping(&self) -> bool {
        self.rounds > 0 && !self.digraph.has_lost_arcs
    }

    /// The digraph must have the saved root. `None` if a cold start would do better.
    pub fn resume_sweeping(
        graph: &Graph,
        mut digraph: Digraph,
        feeds: bool,
        saved: &Saved,
        effort: &mut Effort,
    ) -> Option<Self> {
        digraph.is_swept = true;
        let chains = chains_of(&mut digraph, feeds).filter(|chains| !chains.are_long())?;
        let mut own = Self::with_rows(digraph, Some(chains), feeds, vec![]);
        own.begin_sweeping();
        let mesh = search::with_room(MESH_BYTES_PER_EDGE * own.digraph.edge_count(), || {
            let (rows, values) = saved.read(graph, &own.digraph);
            MeshLp::restore(&own.digraph, feeds, &rows, &values, effort)
        })??;
        (own.rows, own.values) = (mesh.rows(&own.digraph, effort), mesh.widths(1.0, 0.0));
        own.sweeping =
            Some(Sweeping { known: own.rows.len(), mesh: Some(mesh.into()), ..Sweeping::default() });
        own.creep = saved.pace.creep.clamp(SWEEP_RESUMED_CREEP, SWEEP_FIRST_CREEP);
        (own.rounds, own.round, own.saddle_value) = (1, Round::Separated(0), own.lagrangian(effort));
        own.steps.typical_dual = saved.pace.typical_dual;
        own.assert_invariants();
        Some(own)
    }
}
