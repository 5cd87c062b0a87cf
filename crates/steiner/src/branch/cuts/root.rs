//! Which terminal the cut LP's arcs point away from.
//!
//! Any plain terminal gives the same bound. A group does not: the LP may start a little of the tree at each of its
//! places, and in the middle of a map it then has no direction to keep to. At the map's edge those parts soon meet.
//! See `journal/chosen-root.md`.

use crate::bound::Direction;
use crate::bound::dual_ascent::best_dual;
use crate::disjoint_sets::DisjointSets;
use crate::effort::Effort;
use crate::graph::{Edge, Graph, Role, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
use crate::lp::digraph::Digraph;
use crate::part::Size;
use std::cmp::Reverse;

pub(super) fn choose(graph: &Graph, tree: &Tree, uses_leaves: bool, effort: &mut Effort) -> Vertex {
    let (leaves, inner): (Vec<_>, Vec<_>) =
        graph.terminals().iter().partition(|&&terminal| uses_leaves && graph.is_leaf(terminal));
    if inner.is_empty() {
        outermost(graph, &leaves, effort)
    } else if leaves.len() > inner.len() || Size::of(graph).is_swept() {
        // An ascent is slow among many leaves or on a mesh, and says little of the LP there. And the LP knows
        // the toll of a hanging hub only as the root's: as a sink's, its steps would never climb that high.
        let hanging = inner.iter().copied().find(|&terminal| graph.role(terminal) == Role::HangingHub);
        hanging.or_else(|| in_the_core(graph, tree)).unwrap_or_else(|| outermost(graph, &inner, effort))
    } else {
        best_dual(graph, &inner, effort).root
    }
}

/// A plain terminal of the district that the tree's cheapest edges join first. Cuts hold what is joined cheaply and
/// lacks the root, so from anywhere else the longest ones go round that district.
fn in_the_core(graph: &Graph, tree: &Tree) -> Option<Vertex> {
    let edges = tree.edges.iter().map(|&edge| graph.edges()[edge as usize]);
    let mut streets =
        Vec::from_iter(edges.filter(|edge| !edge.ends.into_iter().any(|end| graph.is_leaf(end))));
    streets.sort_by_key(|edge| edge.cost);
    let alone = |vertex| (1, Some(vertex).filter(|&vertex| graph.role(vertex) == Role::Terminal));
    let mut districts = Vec::from_iter((0..graph.vertex_count() as Vertex).map(alone));
    let mut sets = DisjointSets::new(districts.len());
    streets.iter().find_map(|edge| {
        let [a, b] = edge.ends.map(|end| districts[sets.find(end) as usize]);
        let (size, terminal) = (a.0 + b.0, a.max(b).1.or(a.min(b).1));
        sets.join(edge.ends);
        districts[sets.find(edge.ends[0]) as usize] = (size, terminal);
        terminal.filter(|_| 2 * size > streets.len())
    })
}

/// Of two terminals that are farthest from each other, the one with fewer edges.
fn outermost(graph: &Graph, terminals: &[Vertex], effort: &mut Effort) -> Vertex {
    let digraph = Digraph::new(graph, terminals[0]).with_arcs_into_root();
    // A leaf would wait in the queue once for each of its edges.
    let length =
        |edge: &Edge| if edge.ends.into_iter().any(|end| graph.is_leaf(end)) { u64::MAX } else { edge.cost };
    let lengths = Vec::from_iter(graph.edges().iter().flat_map(|edge| [length(edge); 2]));
    let places = |end: Vertex| match graph.is_leaf(end) {
        true => graph.neighbours(end).iter().map(|link| link.vertex).collect(),
        false => vec![end],
    };
    let mut farthest_from = |start: Vertex| {
        effort.spend(20 * graph.edges().len() as u64);
        let distances = digraph.distances(&places(start), Direction::Along, &lengths, TOO_DEAR);
        let rank = |&end: &Vertex| {
            (
                places(end).iter().map(|&place| distances[place as usize]).min(),
                Reverse(graph.neighbours(end).len()),
            )
        };
        terminals.iter().copied().max_by_key(rank).unwrap_or(start)
    };
    let far = farthest_from(terminals[0]);
    let one = farthest_from(far);
    std::cmp::min_by_key(one, farthest_from(one), |&end| graph.neighbours(end).len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five groups lie along a street. The one at its far end has the fewer places.
    #[test]
    fn the_root_is_the_same_group_at_the_edge_however_they_are_numbered() {
        for first in 0..5 {
            let group = |place: Vertex| 11 + (first + place) % 5;
            let street = (0..10).map(|at| Edge { ends: [at, at + 1], cost: 3 });
            let ways = (0..5).flat_map(|place| [2 * place + 1, 2 * place + 2].map(|at| [group(place), at]));
            let ways = ways.chain([[group(0), 0]]).map(|ends| Edge { ends, cost: 1000 });
            let graph = Graph::new(16, street.chain(ways).collect(), (11..16).collect())
                .with_roles((11..16).map(|at| (at, Role::Group)));
            assert_eq!(
                choose(&graph, &Tree::default(), true, &mut Effort::new(u64::MAX, &|| false)),
                group(4)
            );
        }
    }

    #[test]
    fn a_hanging_hub_is_the_root_even_where_other_terminals_lie_farther_out() {
        let street = (0..4).map(|at| Edge { ends: [at, at + 1], cost: 3000 });
        let ways = (5..10).flat_map(|end| [1, 2].map(|at| Edge { ends: [end, at], cost: 1000 }));
        let graph = Graph::new(10, street.chain(ways).collect(), vec![0, 4, 5, 6, 7, 8, 9])
            .with_roles((6..10).map(|at| (at, Role::Group)).chain([(5, Role::HangingHub)]));
        assert_eq!(choose(&graph, &Tree::default(), true, &mut Effort::new(u64::MAX, &|| false)), 5);
    }

    #[test]
    fn among_sites_the_root_is_a_terminal_where_the_streets_are_shortest() {
        let street =
            (0..9).map(|at| Edge { ends: [at, at + 1], cost: if (2..7).contains(&at) { 1 } else { 9 } });
        let ways = (10..15).map(|end| Edge { ends: [end, 1], cost: 1000 });
        let graph =
            Graph::new(15, street.chain(ways).collect(), [0, 4, 9].into_iter().chain(10..15).collect())
                .with_roles((10..15).map(|at| (at, Role::Group)));
        let tree = Tree::new(&graph, (0..14).collect());
        assert_eq!(choose(&graph, &tree, true, &mut Effort::new(u64::MAX, &|| false)), 4);
    }
}
