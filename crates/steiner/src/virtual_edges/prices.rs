//! What it is worth to join terminals, as a tree on them.
//!
//! The LP over full components has an optimal dual that is such a tree: its total is the bound, and no component costs
//! less than the edges that it could replace there (Könemann, Pritchard and Tan 2011). The cut LP's dual is one of that
//! LP too, but its sets cross. Uncrossing them (Chakrabarty, Könemann and Pritchard 2010) gives the tree.

use crate::disjoint_sets::DisjointSets;
use crate::effort::Effort;
use crate::graph::Graph;
use proof::format::Dual;

/// Its ends are places in the graph's list of terminals.
#[derive(Clone, Copy, Debug)]
pub(super) struct Join {
    pub ends: [u32; 2],
    pub price: f64,
}

/// The dual prices only cuts, and rows that each full component obeys by itself.
pub(super) fn of_dual(graph: &Graph, dual: &Dual, effort: &mut Effort) -> Vec<Join> {
    let (terminals, scale) = (graph.terminals(), dual.scale as f64);
    let place = |vertex| terminals.binary_search(&vertex).ok().filter(|_| graph.is_terminal(vertex));
    let mut joins: Vec<_> =
        (1..terminals.len() as u32).map(|end| Join { ends: [0, end], price: 0.0 }).collect();
    // What all the sets around each terminal add up to.
    let mut depths = vec![0.0; terminals.len()];
    for layer in &dual.layers {
        let potentials = layer.levels.iter().flat_map(|&(level, count)| (0..count).map(move |_| level));
        let inside = layer.vertices.iter().zip(potentials).filter(|pair| graph.is_terminal(*pair.0));
        let nest: Vec<_> =
            inside.filter_map(|(&vertex, level)| Some((place(vertex)?, level as f64 / scale))).collect();
        nest.iter().for_each(|&(terminal, potential)| depths[terminal] += potential);
        if nest.len() > 1 && effort.spend(6 * joins.len() as u64) {
            lower(&mut joins, nest);
        }
    }
    for &(vertex, toll) in &dual.tolls {
        place(vertex).into_iter().for_each(|terminal| depths[terminal] += toll as f64 / scale);
    }
    // The sets of the terminals above each depth stand for the root.
    let deepest = depths.iter().copied().fold(0.0, f64::max);
    lower(&mut joins, depths.iter().map(|depth| deepest - depth).enumerate());
    joins.iter_mut().for_each(|join| join.price += deepest);
    joins
}

/// Adds a nest of sets, and uncrosses them with those of the tree, whose joins are cheapest first. The price of each
/// pair, which is the dearest join between the two, falls by the lesser of their discounts.
fn lower(joins: &mut [Join], discounts: impl IntoIterator<Item = (usize, f64)>) {
    // For each cluster, the member with the largest discount.
    let mut leaders = vec![(0.0, 0); joins.len() + 1];
    discounts.into_iter().for_each(|(terminal, discount)| leaders[terminal] = (discount, terminal as u32));
    let mut clusters = DisjointSets::new(leaders.len());
    for join in joins.iter_mut() {
        let ends = join.ends.map(|end| clusters.find(end));
        let [a, b] = ends.map(|end| leaders[end as usize]);
        let (leader, other) = if a.0 < b.0 { (b, a) } else { (a, b) };
        if other.0 > 0.0 {
            *join = Join { ends: [leader.1, other.1], price: join.price - other.0 };
        }
        clusters.join(ends);
        leaders[ends[0] as usize] = leader;
    }
    joins.sort_by(|a, b| a.price.total_cmp(&b.price));
}
