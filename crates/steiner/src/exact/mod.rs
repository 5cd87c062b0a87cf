//! The dynamic programs, for a part with few terminals or narrow separators.

mod all_subsets;
mod subsets;
mod treewidth;

pub(crate) use all_subsets::AllSubsets;
pub(crate) use subsets::Subsets;
pub(crate) use treewidth::Treewidth;

use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::lp::digraph::Digraph;
use crate::share::workers_for;
use search::Cost;

/// The terminal from which the farthest other is nearest.
fn most_central(graph: &Graph, effort: &mut Effort) -> Vertex {
    let terminals = graph.terminals();
    let lengths: Vec<_> = graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
    let digraph = Digraph::new(graph, terminals[0]).with_arcs_into_root();
    let measure = |&terminal: &Vertex, effort: &mut Effort| {
        effort.spend(50 * graph.edges().len() as u64);
        let sources = if effort.interrupted() { &[][..] } else { &[terminal] };
        let distances = digraph.distances(sources, Direction::Along, &lengths, Cost::MAX);
        (terminals.iter().map(|&other| distances[other as usize]).max(), terminal)
    };
    let radii =
        effort.on_at_most(workers_for(graph.vertex_count()), |effort| effort.share(terminals, measure));
    radii.into_iter().min().expect("a part has terminals").1
}
