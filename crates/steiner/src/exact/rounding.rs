//! Good trees from the LP's values.
//!
//! A shortest-path tree that follows them is close, but with many terminals it is wrong somewhere. The edges
//! that the LP uses nearly always hold an optimum, and presolve finds it far more easily there than in the
//! whole graph (as in Danna, Rothberg and Le Pape 2005).

use super::Incumbent;
use crate::effort::Effort;
use crate::graph::{Graph, TOO_DEAR};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::lp::CutLp;
use crate::reduce::Solver;
use crate::{Settings, Technique, bitmap};
use search::Cost;

/// The least value of an edge in the LP's support.
const IN_SUPPORT: f64 = 0.1;
/// A vertex of the best tree that the LP uses this much is taken for a terminal there.
const SURE: f64 = 0.9;
/// The support is searched after this much other work for each terminal. Each failure doubles the pause.
const FIRST_PAUSE: u64 = 300_000;
/// These count no work themselves, so they are charged for each edge.
const PATHS_WORK: u64 = 100;
const LOCAL_SEARCH_WORK: u64 = 600;

pub struct Rounding {
    settings: Settings,
    calls: usize,
    pause: u64,
    work_since_search: u64,
}

impl Rounding {
    pub fn new(settings: Settings) -> Self {
        Self { settings, calls: 0, pause: FIRST_PAUSE, work_since_search: 0 }
    }

    /// To be called after each round of the LP, with the work that it took.
    pub fn run(
        &mut self,
        graph: &Graph,
        relaxation: &CutLp,
        work: u64,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        self.calls += 1;
        self.work_since_search += work;
        let Some(mut tree) = follow_values(graph, relaxation, self.calls) else { return };
        effort.spend(PATHS_WORK * graph.edges().len() as u64);
        let uses_heuristics = self.settings.uses(Technique::Heuristics);
        if uses_heuristics && self.calls.is_multiple_of(2) {
            effort.spend(LOCAL_SEARCH_WORK * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| effort.interrupted());
        }
        held.offer(tree);
        let is_due = self.work_since_search / graph.terminals().len() as u64 > self.pause;
        let may_gain =
            relaxation.is_nearly_feasible() && relaxation.saddle_value + 0.5 < held.cutoff() as f64;
        if uses_heuristics && self.settings.uses(Technique::LpSupport) && is_due && may_gain {
            let best = held.tree();
            let better =
                self.search_support(graph, relaxation, &best, effort).filter(|tree| tree.cost < best.cost);
            self.pause = if better.is_some() { FIRST_PAUSE } else { 2 * self.pause };
            self.work_since_search = 0;
            better.into_iter().for_each(|tree| held.offer(tree));
        }
    }

    /// The best tree's edges are kept too, so the terminals stay connected.
    fn search_support(
        &self,
        graph: &Graph,
        relaxation: &CutLp,
        best: &Tree,
        effort: &mut Effort,
    ) -> Option<Tree> {
        // Presolve needs a graph whose optimum fits.
        (best.cost < TOO_DEAR).then_some(())?;
        let mut kept: Vec<bool> =
            relaxation.values.chunks(2).map(|arcs| arcs[0] + arcs[1] > IN_SUPPORT).collect();
        best.edges.iter().for_each(|&edge| kept[edge as usize] = true);
        let edges = graph.edges().iter().zip(kept).filter_map(|(&edge, kept)| kept.then_some(edge));
        let agreed = (0..).zip(best.vertices(graph)).filter_map(|(vertex, inside)| {
            (graph.is_terminal(vertex) || inside && relaxation.inflow(vertex) > SURE).then_some(vertex)
        });
        let support = Graph::new(graph.vertex_count(), edges.collect(), agreed.collect());
        let settings = self.settings.without([Technique::LpSupport]);
        let mut solver = Solver::new(&support, Cost::MAX, settings, self.calls as u64);
        solver.run(self.work_since_search, &|| effort.interrupted());
        effort.spend(solver.work());
        Tree::spanning(graph, &bitmap::reached(&support, &solver.best_edges()))
    }
}

/// A shortest-path tree in which an edge is the cheaper the more the LP uses it.
fn follow_values(graph: &Graph, relaxation: &CutLp, turn: usize) -> Option<Tree> {
    let CutLp { values, digraph, .. } = relaxation;
    let start = graph.terminals()[turn.wrapping_mul(0x9e37_79b1) % graph.terminals().len()];
    shortest_paths::construct(graph, start, |tail, next| {
        if digraph.is_leaf(tail) {
            return next.cost.saturating_mul(1024);
        }
        let used = values[2 * next.edge as usize] + values[2 * next.edge as usize + 1];
        (digraph.costs[next.edge as usize] as f64 * 1024.0 * (1.01 - used.min(1.0))) as u64
    })
}
