//! The graph that all tiles are about: what the first pass leaves of the file's. It travels as one block, since the
//! checker holds each window against the whole.

use super::cells::Cells;
use crate::graph::{Edge, EdgeId, Graph, Role, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
use crate::part::Part;
use crate::reduce::{self, History, Network, Run};
use crate::schedule::new_solver;
use crate::{Settings, bitmap, tasks};
use search::Solution;
use search::tasks::Block;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

/// One instance's atlas, which is made when it is first needed.
pub(crate) struct Shelf {
    graph: Arc<Graph>,
    settings: Settings,
    original: OnceLock<Option<Original>>,
}

pub(super) struct Atlas {
    pub part: Arc<Part>,
    pub cells: Cells,
    /// A successor whose first pass had left anything else would not be understood.
    pub name: u64,
}

/// An atlas as it travels: the settings, the number of vertices, the edges, the terminals and their roles.
type Packed = (Settings, usize, Vec<Edge>, Vec<Vertex>, Vec<(Vertex, Role)>);

/// The planner's own atlas, with the way back to the instance.
pub(super) struct Original {
    pub atlas: Arc<Atlas>,
    pub block: Block,
    instance: Arc<Graph>,
    history: Arc<History>,
    /// The origins of the part's edges, and of those that were fixed.
    origins: Vec<EdgeId>,
    fixed: Vec<EdgeId>,
}

impl Shelf {
    pub fn new(graph: Arc<Graph>, settings: Settings) -> Self {
        Self { graph, settings, original: OnceLock::new() }
    }

    /// `None` if there is nothing to join, or no way to.
    pub(super) fn original(&self) -> Option<&Original> {
        self.original.get_or_init(|| Original::new(self.graph.clone(), self.settings)).as_ref()
    }

    pub(super) fn atlas(&self) -> Option<&Atlas> {
        self.original().map(|original| &*original.atlas)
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
    pub fn new(graph: Graph, settings: Settings) -> Arc<Self> {
        let ((cells, tree), name) = (Cells::new(&graph), name_of(&graph));
        Arc::new(Self { part: Part::new(graph, tree.edges, settings, new_solver).into(), cells, name })
    }

    /// `None` if the block is no atlas.
    pub fn in_block(block: &Block) -> Option<&Self> {
        let unpack = |bytes: &[u8]| {
            let (settings, count, edges, terminals, roles): Packed = tasks::decode(bytes).ok()?;
            let ends = edges.iter().flat_map(|edge| edge.ends).chain(roles.iter().map(|&(vertex, _)| vertex));
            let is_proper = (2..=count).contains(&terminals.len())
                && count <= edges.len() + 1
                && ends.chain(terminals.iter().copied()).all(|vertex| (vertex as usize) < count)
                && edges.iter().all(|edge| edge.cost <= TOO_DEAR);
            is_proper.then(|| Self::new(Graph::new(count, edges, terminals).with_roles(roles), settings))
        };
        block.decoded(unpack)?.as_deref()
    }

    pub fn graph(&self) -> &Graph {
        self.part.graph()
    }
}

impl Original {
    fn new(instance: Arc<Graph>, settings: Settings) -> Option<Self> {
        let history = Arc::new(History::new(instance.edges().len()));
        let mut network =
            instance.is_feasible().then(|| Network::new(&instance, history.clone(), Default::default()))?;
        let graph = after_first_pass(&mut network, settings)?;
        let (origins, fixed) =
            (network.edges().map(|(_, wire)| wire.origin).collect(), network.fixed.clone());
        drop(network);
        let roles = Vec::from_iter(graph.roles());
        let block = tasks::block(&(settings, graph.vertex_count(), graph.edges(), graph.terminals(), roles));
        let atlas = Atlas::new(graph, settings);
        // This machine's threads need not decode it.
        block.decoded(|_| Some(atlas.clone()));
        Some(Self { atlas, block, instance, history, origins, fixed })
    }

    /// Of the whole instance, from the part's vertices that are `inside`.
    pub fn solution(&self, inside: &[bool]) -> Option<Solution> {
        let tree = Tree::spanning(self.atlas.graph(), inside)?;
        let origins = tree.edges.iter().map(|&edge| self.origins[edge as usize]);
        let edges = self.history.expand(origins.chain(self.fixed.iter().copied()));
        let tree = Tree::spanning(&self.instance, &bitmap::reached(&self.instance, &edges))?;
        let bytes = bitmap::pack(&tree.vertices(&self.instance));
        (tree.cost < crate::graph::TOO_DEAR).then_some(Solution { cost: tree.cost, bytes })
    }
}
