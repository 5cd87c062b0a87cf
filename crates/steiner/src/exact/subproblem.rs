//! Presolve as a solver for a subgraph.
//!
//! It serves twice. Deep in a search, what is left of a sparse graph falls into pieces, and branching would
//! pay for the product of their searches. And the LP's support nearly always holds an optimum, which is far
//! easier to find there (as in Danna, Rothberg and Le Pape 2005).

use crate::effort::Effort;
use crate::graph::{EdgeId, Graph, Vertex};
use crate::heuristic::Tree;
use crate::{Assurance, Settings, Technique, bitmap, reduce};
use search::{Context, Cost, Solution};
use std::sync::Arc;

/// Presolve counts no work, so this is charged for each edge.
const WORK_PER_EDGE: u64 = 30_000;

pub struct Solved {
    /// A tree of the whole graph.
    pub tree: Tree,
    /// Whether no tree of the subgraph is cheaper.
    pub proved: bool,
}

/// The `terminals` include the graph's own, and the edges that are `kept` join them.
pub fn solve(
    graph: &Graph,
    kept: impl Fn(usize) -> bool,
    terminals: Vec<Vertex>,
    settings: Settings,
    effort: &mut Effort,
) -> Option<Solved> {
    let edges = (0..graph.edges().len()).filter(|&edge| kept(edge)).map(|edge| graph.edges()[edge]);
    let subgraph = Graph::new(graph.vertex_count(), edges.collect(), terminals);
    let settings =
        settings.without([Technique::Subproblems, Technique::LpSupport]).with_assurance(Assurance::Plain);
    let seed = effort.spent();
    effort.spend(WORK_PER_EDGE * subgraph.edges().len() as u64);
    let plan = reduce::presolve(&subgraph, settings, None, 1, seed, &mut Deaf(effort)).ok()?;
    let edges: Vec<EdgeId> = plan.first_tree();
    Some(Solved {
        tree: Tree::spanning(graph, &bitmap::reached(&subgraph, &edges))?,
        proved: plan.is_solved(),
    })
}

/// Only the plan is wanted.
struct Deaf<'a, 'b>(&'a Effort<'b>);

impl Context for Deaf<'_, '_> {
    fn cutoff(&self) -> Cost {
        Cost::MAX
    }

    fn best(&self) -> Option<Arc<Solution>> {
        None
    }

    fn offer(&mut self, _: Solution) {}

    fn raise_bound(&mut self, _: Cost) {}

    fn interrupted(&self) -> bool {
        self.0.interrupted()
    }
}
