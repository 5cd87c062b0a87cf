//! A solution's bytes: a bitmap of vertices, which stands for their minimum spanning tree, pruned.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{EdgeId, Graph, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
use search::Solution;

pub(crate) fn pack(chosen: &[bool]) -> Vec<u8> {
    let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
    chosen.chunks(8).map(byte).collect()
}

/// Of a tree as [`Tree::spanning`] makes them. `None` if it is too dear to be counted.
pub(crate) fn solution(graph: &Graph, tree: &Tree) -> Option<Solution> {
    (tree.cost < TOO_DEAR).then(|| Solution { cost: tree.cost, bytes: pack(&tree.vertices(graph)) })
}

/// `None` if the bytes, which may be anything, are not a solution.
pub(crate) fn tree_of(graph: &Graph, bytes: &[u8]) -> Option<Tree> {
    Tree::spanning(graph, &unpack(graph, bytes)?)
}

pub(crate) fn unpack(graph: &Graph, bytes: &[u8]) -> Option<Vec<bool>> {
    let vertices = graph.vertex_count();
    let is_chosen = |vertex: usize| bytes[vertex / 8] >> (vertex % 8) & 1 == 1;
    (bytes.len() == vertices.div_ceil(8)).then(|| (0..vertices).map(is_chosen).collect())
}

/// The vertices that `edges` join to the terminals. Their tree costs no more than the edges do.
pub(crate) fn reached(graph: &Graph, edges: &[EdgeId]) -> Vec<bool> {
    let mut sets = DisjointSets::new(graph.vertex_count());
    for &edge in edges {
        sets.join(graph.edges()[edge as usize].ends);
    }
    let home = graph.terminals().first().map(|&terminal| sets.find(terminal));
    (0..graph.vertex_count() as Vertex).map(|vertex| Some(sets.find(vertex)) == home).collect()
}
