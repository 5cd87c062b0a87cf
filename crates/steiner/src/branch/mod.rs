//! The search below the root: branch and bound on which vertices are in the tree.
//!
//! `engine` chooses a bound for the part. `relaxed_cursor` searches with an LP relaxation, which `relaxed` steers,
//! while `heuristic_budget` runs the heuristics that follow it. `cover` searches covering problems with lookahead,
//! `parent_cursor` dense parts, `cut_cursor` sparse ones, and `ascent_cursor` those that suit none of these.
//!
//! No node loses an optimum that beats the cutoff, so different runs of one node can be merged.

mod ascent_cursor;
mod counting;
mod cover;
mod cursor;
mod cut_cursor;
mod depth_first;
mod elite;
mod engine;
mod explorer;
mod heuristic_budget;
mod hints;
mod improver;
mod parent_cursor;
mod position;
mod redo;
mod relaxed;
mod relaxed_cursor;
mod restart;
mod rounding;
mod side_cursor;
mod trial;

pub(crate) use depth_first::DepthFirst;
pub(crate) use engine::{Engine, Searcher};
pub(crate) use improver::Improver;
pub(crate) use redo::Redoing;

use crate::aside::held_cost;
use crate::bitmap;
use crate::bound::dual_ascent::{dual_ascent, noted_dual_ascent};
use crate::bound::subgraph::Status;
use crate::bound::{flow::Flow, star::Stars};
use crate::evidence::{Auditor, Notes};
use crate::graph::{Edge, EdgeId, Graph, Vertex};
use crate::heuristic::{self, Tree};
use crate::race::Size;
use crate::settings::{Settings, Technique};
use crate::share::lock;
use cursor::PartCursor;
use explorer::Explorer;
use search::{Context, Cost, Cursor, Place, Problem, Solution};
use side_cursor::SideCursor;
use std::sync::{Arc, Mutex};

/// A connected graph with positive costs and no parallel edges, to be searched.
///
/// A solution is a bitmap of vertices. It stands for their minimum spanning tree, pruned.
pub struct Part {
    graph: Graph,
    first: Solution,
    first_bound: Cost,
    settings: Settings,
    /// Every tree costs a multiple of this.
    divisor: Cost,
    auditor: Option<Auditor>,
    /// The bound that a new cursor begins with: the last to win on this machine.
    leader: Mutex<Engine>,
}

impl Part {
    /// If `first_tree` does not join the terminals, a tree that spans the whole graph is taken.
    pub fn new(graph: Graph, first_tree: Vec<EdgeId>, settings: &Settings) -> Self {
        let first = solution(&graph, &Tree::new(&graph, first_tree).vertices(&graph))
            .or_else(|| solution(&graph, &vec![true; graph.vertex_count()]))
            .expect("a part is connected");
        let divisor = graph.cost_divisor();
        let leader = Engine::fallback(&graph, &first, *settings).into();
        Self { graph, first, first_bound: 0, settings: *settings, divisor, auditor: None, leader }
    }

    /// Has searches begin with this engine, if it can serve. No tree costs less than `first_bound`.
    pub(crate) fn after_race(self, engine: Option<Engine>, first_bound: Cost) -> Self {
        engine.into_iter().filter(|&engine| self.allows(engine)).for_each(|engine| self.set_leader(engine));
        Self { first_bound, ..self }
    }

    fn allows(&self, engine: Engine) -> bool {
        engine.is_allowed(Size::of(&self.graph), self.settings) && engine.suits(&self.graph)
    }

    fn leader(&self) -> Engine {
        *lock(&self.leader)
    }

    fn set_leader(&self, engine: Engine) {
        *lock(&self.leader) = engine;
    }

    /// Has every node checked from now on.
    pub(crate) fn audited_by(self, auditor: Option<Auditor>) -> Self {
        Self { auditor, ..self }
    }

    /// A cursor that nobody checks, and that leaves its witnesses in `notes`.
    pub(crate) fn noting_cursor(self: Arc<Self>, notes: Notes) -> Box<dyn Cursor> {
        Box::new(PartCursor::new(self, notes))
    }

    /// Offers a tree that follows a dual ascent, and returns the work.
    fn follow_ascent(&self, seed: u64, context: &mut dyn Context) -> u64 {
        let (graph, terminals) = (&self.graph, self.graph.terminals());
        let stop = || context.interrupted();
        let dual = dual_ascent(graph, terminals[seed as usize % terminals.len()], &stop);
        let Some(guided) = dual.and_then(|dual| heuristic::follow_dual(graph, &dual)) else { return 0 };
        self.offer(&heuristic::local_search(graph, guided, &stop).vertices(graph), context);
        2 * heuristic::local_search_work(graph)
    }

    /// The bound of dual ascent on a node, which is exact once all is decided, and its work.
    fn ascend(
        &self,
        statuses: &[Status],
        root: Vertex,
        stop: &dyn Fn() -> bool,
        notes: &Notes,
    ) -> (Cost, u64) {
        let is_left = |edge: &Edge| edge.ends.iter().all(|&end| statuses[end as usize] != Status::Out);
        let required =
            (0..).zip(statuses).filter(|&(_, &status)| status == Status::In).map(|(vertex, _)| vertex);
        let edges = self.graph.edges().iter().copied().filter(is_left).collect();
        let dual =
            noted_dual_ascent(&Graph::new(statuses.len(), edges, required.collect()), root, stop, notes);
        let (bound, work) = dual.map_or((Cost::MAX, 0), |dual| (dual.bound, dual.work));
        (bound, work + 30 * self.graph.edges().len() as u64)
    }

    pub(crate) fn settings(&self) -> Settings {
        self.settings
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// The edges of a solution. Empty if the bytes are not one.
    pub fn edges_of(&self, solution: &[u8]) -> Vec<EdgeId> {
        self.tree_of(solution).unwrap_or_default().edges
    }

    fn first_tree(&self) -> Tree {
        self.tree_of(&self.first.bytes).unwrap_or_default()
    }

    pub(crate) fn tree_of(&self, solution: &[u8]) -> Option<Tree> {
        bitmap::tree_of(&self.graph, solution)
    }

    /// Offers the best tree on the `chosen` vertices, if it beats the held one.
    pub(crate) fn offer(&self, chosen: &[bool], context: &mut dyn Context) {
        if let Some(found) = solution(&self.graph, chosen).filter(|found| found.cost < held_cost(context)) {
            context.offer(found);
        }
    }

    /// The least bound that shows that nothing beats `cutoff`.
    fn closing_bound(&self, cutoff: Cost) -> Cost {
        cutoff.checked_sub(1).map_or(0, |below| below - below % self.divisor + 1)
    }
}

impl Problem for Part {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.tree_of(solution).map(|tree| tree.cost)
    }

    fn first_solution(&self) -> Solution {
        self.first.clone()
    }

    fn first_bound(&self) -> Cost {
        self.first_bound
    }

    fn root(&self) -> Option<Place> {
        self.auditor.as_ref().map(|auditor| auditor.fingerprint().root())
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        match self.auditor.clone() {
            Some(auditor) => {
                Box::new(Redoing::new(auditor.watch(|notes| self.clone().noting_cursor(notes)), self))
            }
            None => self.noting_cursor(Notes::default()),
        }
    }

    fn side_cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        let plain = |notes| Box::new(SideCursor(self.leader().searcher(self.clone(), notes))) as _;
        match &self.auditor {
            Some(auditor) => Box::new(Redoing::new(auditor.clone().watch(plain), self.clone())),
            None => plain(Notes::default()),
        }
    }

    fn method(&self) -> u64 {
        self.leader() as u64
    }

    fn improve(&self, seed: u64, context: &mut dyn Context) {
        if !self.settings.uses(Technique::Heuristics) || self.graph.terminals().len() < 2 {
            return;
        }
        Improver::new(seed).keep_up(self, 0, u64::MAX, context);
        match self.settings.uses(Technique::Exploring).then(|| self.leader()) {
            Some(Engine::Stars) => Explorer::<Stars>::improve(self, seed, context),
            Some(Engine::Flow) => Explorer::<Flow>::improve(self, seed, context),
            _ => _ = self.follow_ascent(seed, context),
        }
    }
}

fn solution(graph: &Graph, chosen: &[bool]) -> Option<Solution> {
    let cost = Tree::spanning(graph, chosen)?.cost;
    Some(Solution { cost, bytes: bitmap::pack(chosen) })
}
