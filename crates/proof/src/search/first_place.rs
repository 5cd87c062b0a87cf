//! Bounds the trees that enter the graph at one vertex of a list, and have none of the earlier ones.

use super::dual::Prices;
use super::known::Known;
use super::node::Node;
use super::problem::{Problem, Scaled};
use crate::format::{Dual, Layer};
use crate::stop::NEVER;
use crate::{Checked, MAX_COST, Vertex};

/// For each of the `places`, which are distinct neighbours of the root and no leaves. Such a tree has the arc from the
/// root to that place, and for each leaf an arc from a vertex that is not earlier.
pub(crate) fn bounds_by_first_place(
    problem: &Problem,
    root: Vertex,
    layers: Vec<Layer>,
    places: &[Vertex],
) -> Checked<Vec<Scaled>> {
    let (known, mut node) = (Known::new(&problem.is_terminal), Node::new(problem));
    known.ensure_required(root)?;
    node.restrict(&known);
    node.direct_from(root);
    node.close_arcs_out_of(&problem.is_leaf, root);
    let entries = node.drop_dead_ends(problem);
    let dual = Dual { root, scale: 1, layers, ..Dual::default() };
    let prices = Prices::new(problem, &node, &entries, Default::default(), &dual, &mut Vec::new(), NEVER)?;
    let open = |head| entries.of(head).filter(|&(arc, _)| node.is_open[arc]);
    let impossible = 4 * Scaled::from(MAX_COST) - prices.bound.min(0);

    let mut ranks = vec![places.len(); problem.is_terminal.len()];
    places.iter().enumerate().for_each(|(rank, &place)| ranks[place as usize] = rank);
    // What the leaves add to the bound from each rank on.
    let mut rises = vec![0; places.len() + 2];
    for leaf in node.vertices().filter(|&vertex| problem.is_leaf[vertex as usize]) {
        let mut ways =
            Vec::from_iter(open(leaf).map(|(arc, tail)| (prices.reduced[arc], ranks[tail as usize])));
        ways.sort_unstable();
        let (mut paid, mut from) = (0, 0);
        for (cost, rank) in
            ways.into_iter().chain([(impossible, places.len())]).map(|way| (way.0.min(impossible), way.1))
        {
            rises[from] += cost - std::mem::replace(&mut paid, cost);
            from = from.max(rank + 1);
        }
    }
    let mut bound = prices.bound;
    let start_at = |(&place, rise): (&Vertex, Scaled)| {
        bound += rise;
        bound + open(place).find(|&(_, tail)| tail == root).map_or(impossible, |(arc, _)| prices.reduced[arc])
    };
    Ok(places.iter().zip(rises).map(start_at).collect())
}
