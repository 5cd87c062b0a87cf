//! Steiner-vertex insertion (Minoux 1990; Uchoa and Werneck 2012).
//!
//! What a new vertex saves depends only on the bottleneck costs between its neighbours in the tree, so no
//! dynamic tree is needed.

use super::Tree;
use crate::bottlenecks::Bottlenecks;
use crate::graph::{Graph, Vertex};
use search::Cost;

/// A cheaper tree with more vertices, if one more vertex gives one.
pub fn improve(graph: &Graph, tree: &Tree) -> Option<Tree> {
    let mut inside = tree.vertices(graph);
    let mut edges: Vec<_> = tree.edges.iter().map(|&edge| graph.edges()[edge as usize]).collect();
    edges.sort_unstable_by_key(|edge| edge.cost);
    let members = (0..inside.len() as Vertex).filter(|&vertex| inside[vertex as usize]);
    let bottlenecks = Bottlenecks::new(inside.len(), members, edges.into_iter());
    let mut links = Vec::new();
    let mut gains = Vec::new();
    for vertex in (0..inside.len() as Vertex).filter(|&vertex| !inside[vertex as usize]) {
        let useful = graph.neighbours(vertex).iter().filter(|next| inside[next.vertex as usize]);
        links.clear();
        links.extend(useful.map(|next| (bottlenecks.place(next.vertex), next.cost)));
        if links.len() >= 2 {
            links.sort_unstable();
            gains.extend(gain(&bottlenecks, &links).map(|gain| (gain, vertex)));
        }
    }
    gains.sort_unstable_by(|a, b| b.cmp(a));
    // Insertions may get in each other's way, so take fewer until they do at least as well as the best one.
    let target = tree.cost - gains.first()?.0;
    gains.iter().for_each(|&(_, vertex)| inside[vertex as usize] = true);
    loop {
        let better = Tree::spanning(graph, &inside)?;
        if better.cost <= target || gains.len() == 1 {
            return Some(better);
        }
        let kept = gains.len().div_ceil(4);
        gains.drain(kept..).for_each(|(_, vertex)| inside[vertex as usize] = false);
    }
}

/// What is saved by a vertex with these edges into the tree, given by place and cost, in order.
fn gain(bottlenecks: &Bottlenecks, links: &[(u32, Cost)]) -> Option<Cost> {
    let (mut added, mut removed) = (u128::from(links[0].1), 0);
    // The dearest edge on the path from the new vertex to the last neighbour seen.
    let mut dearest = links[0].1;
    for pair in links.windows(2) {
        let (around, direct) = (dearest.max(bottlenecks.between_places(pair[0].0, pair[1].0)), pair[1].1);
        if direct < around {
            added += u128::from(direct);
            removed += u128::from(around);
        }
        dearest = around.min(direct);
    }
    Cost::try_from(removed.checked_sub(added)?).ok().filter(|&gain| gain > 0)
}
