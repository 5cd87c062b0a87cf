//! Cuts back the tips of a tree whose leaves can all hang elsewhere for no more.

use super::Tree;
use crate::graph::{Graph, Vertex};
use std::collections::VecDeque;

/// Each tip gives way a vertex at a time, in turn with the others.
pub fn trim(graph: &Graph, tree: Tree) -> Tree {
    let links = tree.as_graph(graph);
    let is_leaf = |vertex: Vertex| links.neighbours(vertex).len() == 1;
    let mut is_trunk: Vec<bool> =
        (0..graph.vertex_count() as Vertex).map(|vertex| links.neighbours(vertex).len() > 1).collect();
    let cost = |leaf: Vertex| links.neighbours(leaf)[0].cost;
    let mut offers = vec![0u32; is_trunk.len()];
    for &leaf in graph.terminals().iter().filter(|&&terminal| is_leaf(terminal)) {
        let ways = graph.neighbours(leaf).iter();
        offers[leaf as usize] =
            ways.filter(|way| is_trunk[way.vertex as usize] && way.cost <= cost(leaf)).count() as u32;
    }
    let served = |vertex: Vertex| {
        graph.neighbours(vertex).iter().filter(move |way| is_leaf(way.vertex) && way.cost <= cost(way.vertex))
    };
    let mut tips: VecDeque<Vertex> =
        graph.non_terminals().filter(|&vertex| is_trunk[vertex as usize]).collect();
    while let Some(tip) = tips.pop_front() {
        let mut ways = links.neighbours(tip).iter().filter(|way| is_trunk[way.vertex as usize]);
        let (Some(stem), None) = (ways.next(), ways.next()) else { continue };
        if is_trunk[tip as usize]
            && !graph.is_terminal(tip)
            && served(tip).all(|way| offers[way.vertex as usize] > 1)
        {
            served(tip).for_each(|way| offers[way.vertex as usize] -= 1);
            is_trunk[tip as usize] = false;
            tips.push_back(stem.vertex);
        }
    }
    graph.terminals().iter().for_each(|&terminal| is_trunk[terminal as usize] = true);
    Tree::spanning(graph, &is_trunk).filter(|trimmed| trimmed.cost < tree.cost).unwrap_or(tree)
}
