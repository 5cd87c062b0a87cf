//! Steiner-vertex insertion (Minoux 1990; Uchoa and Werneck 2012).
//!
//! What a new vertex saves depends only on the bottleneck costs between its neighbours in the tree. In the
//! order in which Kruskal's algorithm strings the vertices together these are range maxima, so no dynamic
//! tree is needed.

use super::tree::{DisjointSets, Tree};
use crate::graph::{Graph, Vertex};
use search::Cost;

/// A cheaper tree with more vertices, if one more vertex gives one.
pub fn improve(graph: &Graph, tree: &Tree) -> Option<Tree> {
    let mut inside = tree.vertices(graph);
    let bottlenecks = Bottlenecks::new(graph, tree);
    let mut links = Vec::new();
    let mut gains = Vec::new();
    for vertex in (0..inside.len() as Vertex).filter(|&vertex| !inside[vertex as usize]) {
        let useful = graph.neighbours(vertex).iter().filter(|next| inside[next.vertex as usize]);
        links.clear();
        links.extend(useful.map(|next| (bottlenecks.position[next.vertex as usize], next.cost)));
        if links.len() >= 2 {
            links.sort_unstable();
            gains.extend(bottlenecks.gain(&links).map(|gain| (gain, vertex)));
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

struct Bottlenecks {
    position: Vec<u32>,
    /// `maxima[level][i]` is the bottleneck between positions `i` and `i + 2^level`.
    maxima: Vec<Vec<Cost>>,
}

impl Bottlenecks {
    fn new(graph: &Graph, tree: &Tree) -> Self {
        let vertices = graph.vertex_count();
        let mut edges: Vec<_> = tree.edges.iter().map(|&edge| graph.edges()[edge as usize]).collect();
        edges.sort_unstable_by_key(|edge| edge.cost);
        // Each set is a list that starts at its representative.
        let mut sets = DisjointSets::new(vertices);
        let mut last: Vec<Vertex> = (0..vertices as Vertex).collect();
        let mut following = vec![None; vertices];
        for edge in &edges {
            let [a, b] = edge.ends.map(|end| sets.find(end));
            following[last[a as usize] as usize] = Some((b, edge.cost));
            last[a as usize] = last[b as usize];
            sets.join([a, b]);
        }
        let mut position = vec![0; vertices];
        let mut gaps = Vec::with_capacity(edges.len());
        let mut vertex = sets.find(edges[0].ends[0]);
        while let Some((next, cost)) = following[vertex as usize] {
            gaps.push(cost);
            position[next as usize] = gaps.len() as u32;
            vertex = next;
        }
        let mut maxima = vec![gaps];
        for level in 0..edges.len().ilog2() as usize {
            let below = &maxima[level];
            maxima.push(below.iter().zip(&below[1 << level..]).map(|(&a, &b)| a.max(b)).collect());
        }
        Self { position, maxima }
    }

    fn between(&self, from: u32, to: u32) -> Cost {
        if from == to {
            return 0;
        }
        let level = (to - from).ilog2();
        let row = &self.maxima[level as usize];
        row[from as usize].max(row[(to - (1 << level)) as usize])
    }

    /// What is saved by a vertex with these edges into the tree, given by position and cost, in order.
    fn gain(&self, links: &[(u32, Cost)]) -> Option<Cost> {
        let (mut added, mut removed) = (links[0].1, 0);
        // The dearest edge on the path from the new vertex to the last neighbour seen.
        let mut dearest = links[0].1;
        for pair in links.windows(2) {
            let (around, direct) = (dearest.max(self.between(pair[0].0, pair[1].0)), pair[1].1);
            if direct < around {
                added += direct;
                removed += around;
            }
            dearest = around.min(direct);
        }
        removed.checked_sub(added).filter(|&gain| gain > 0)
    }
}
