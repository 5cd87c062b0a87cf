//! The graph that all tiles are about: what the first pass leaves of the file's. Every peer makes the same for itself,
//! so no round has to carry one.

use super::cells::Cells;
use crate::graph::{EdgeId, Graph};
use crate::heuristic::Tree;
use crate::part::Part;
use crate::reduce::{self, History, Network, Run};
use crate::schedule::new_solver;
use crate::{Settings, bitmap};
use search::Solution;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

/// One instance's atlas, which is made when it is first needed.
pub(crate) struct Shelf {
    graph: Arc<Graph>,
    pub(super) settings: Settings,
    atlas: OnceLock<Option<Atlas>>,
}

pub(super) struct Atlas {
    pub part: Arc<Part>,
    pub cells: Cells,
    /// A peer whose first pass had left anything else would not be understood.
    pub name: u64,
    instance: Arc<Graph>,
    history: Arc<History>,
    /// The origins of the part's edges, and of those that were fixed.
    origins: Vec<EdgeId>,
    fixed: Vec<EdgeId>,
}

impl Shelf {
    pub fn new(graph: Arc<Graph>, settings: Settings) -> Self {
        Self { graph, settings, atlas: OnceLock::new() }
    }

    /// `None` if there is nothing to join, or no way to.
    pub(super) fn atlas(&self) -> Option<&Atlas> {
        self.atlas.get_or_init(|| Atlas::new(self.graph.clone(), self.settings)).as_ref()
    }
}

/// The part of an atlas, with the network's own numbers.
pub(crate) fn after_first_pass(network: &mut Network, settings: Settings) -> Option<Graph> {
    reduce::first_pass(network, Run::new(settings, &AtomicBool::new(false), &AtomicU64::new(0)));
    (network.terminal_count() > 1).then(|| {
        network.compact();
        network.snapshot()
    })
}

pub(super) fn name_of(graph: &Graph) -> u64 {
    rustc_hash::FxBuildHasher.hash_one((graph.edges(), graph.terminals()))
}

impl Atlas {
    fn new(instance: Arc<Graph>, settings: Settings) -> Option<Self> {
        let history = Arc::new(History::new(instance.edges().len()));
        let mut network =
            instance.is_feasible().then(|| Network::new(&instance, history.clone(), Default::default()))?;
        let graph = after_first_pass(&mut network, settings)?;
        let (origins, fixed) =
            (network.edges().map(|(_, wire)| wire.origin).collect(), network.fixed.clone());
        drop(network);
        let ((cells, tree), name) = (Cells::new(&graph), name_of(&graph));
        let part = Part::new(graph, tree.edges, settings, new_solver).into();
        Some(Self { part, cells, name, instance, history, origins, fixed })
    }

    pub fn graph(&self) -> &Graph {
        self.part.graph()
    }

    /// Of the whole instance, from the part's vertices that are `inside`.
    pub fn solution(&self, inside: &[bool]) -> Option<Solution> {
        let tree = Tree::spanning(self.graph(), inside)?;
        let origins = tree.edges.iter().map(|&edge| self.origins[edge as usize]);
        let edges = self.history.expand(origins.chain(self.fixed.iter().copied()));
        let tree = Tree::spanning(&self.instance, &bitmap::reached(&self.instance, &edges))?;
        let bytes = bitmap::pack(&tree.vertices(&self.instance));
        (tree.cost < crate::graph::TOO_DEAR).then_some(Solution { cost: tree.cost, bytes })
    }
}
