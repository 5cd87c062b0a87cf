//! One node of the search with the cut LP, and how a root is saved.

use super::convergence::Convergence;
use super::passes::Passes;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::digraph::Digraph;
use crate::lp::{CutLp, Paused};
use search::Cost;
use serde::{Deserialize, Serialize};

pub(super) struct Node {
    pub relaxation: CutLp,
    pub convergence: Convergence,
    /// The rounds that `convergence` has heard of.
    pub recorded: u32,
    /// If it has been judged since its last round, the dearest tree that was wanted then.
    pub paused_at: Option<Cost>,
    /// Whether it has ruled out nearly all the edges that the best tree does without.
    pub is_nearly_decided: bool,
    /// The gap when its last endgame began.
    pub gap_at_endgame: f64,
    /// While it is under way, the LP waits.
    pub endgame: Option<Passes>,
    /// Of the round that is under way.
    pub work: u64,
    /// The vertex that it was split on, and where probing left each side.
    pub probed: Option<(Vertex, [Option<CutLp>; 2])>,
}

impl Node {
    pub fn new(relaxation: CutLp) -> Self {
        Self {
            relaxation,
            convergence: Convergence::default(),
            recorded: 0,
            paused_at: None,
            is_nearly_decided: false,
            gap_at_endgame: f64::INFINITY,
            endgame: None,
            work: 0,
            probed: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct PausedNode {
    pub relaxation: Paused,
    convergence: Convergence,
    recorded: u32,
    paused_at: Option<Cost>,
    is_nearly_decided: bool,
    gap_at_endgame: f64,
}

impl PausedNode {
    pub fn new(node: &Node) -> Self {
        let Node { recorded, paused_at, is_nearly_decided, gap_at_endgame, .. } = *node;
        let relaxation = Paused::new(&node.relaxation, node.endgame.as_ref().map(|passes| &passes.endgame));
        let convergence = node.convergence.clone();
        Self { relaxation, convergence, recorded, paused_at, is_nearly_decided, gap_at_endgame }
    }

    pub fn resume(self, digraph: Digraph, feeds: bool, effort: &mut Effort) -> Node {
        let Self { relaxation, convergence, recorded, paused_at, is_nearly_decided, gap_at_endgame } = self;
        let (relaxation, endgame) = relaxation.resume(digraph, feeds, effort);
        let endgame = endgame.map(Passes::new);
        Node {
            convergence,
            recorded,
            paused_at,
            is_nearly_decided,
            gap_at_endgame,
            endgame,
            ..Node::new(relaxation)
        }
    }
}
