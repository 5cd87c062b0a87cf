//! Implied profits (Rehfeldt and Koch 2023).
//!
//! Let an edge join a vertex to a terminal, and let every other way between the two have an edge that costs `p` more.
//! A tree that gains the vertex can then trade one of those for it, so a walk through the vertex earns `p`. Such edges
//! are bridges among all that are cheaper than their rivals, so the gains of several add up.

use crate::Graph;
use crate::format::Ends;
use crate::sets::Sets;
use crate::{Cost, Vertex};

#[derive(Clone)]
pub(super) struct Profits {
    /// Each vertex's parent in a minimum spanning forest, and the profit of the edge to it. No other edge has any.
    up: Vec<(Vertex, Cost)>,
    /// The survey's bottlenecks, with the shortcuts that earn.
    pub joins: Sets,
}

impl Profits {
    /// It has no joins yet.
    pub fn new(graph: &Graph) -> Self {
        let (count, mut edges) = (graph.vertex_count(), graph.edges().collect::<Vec<_>>());
        edges.sort_unstable_by_key(|&(_, cost)| cost);
        let mut sets = Sets::new(count);
        let (tree, chords): (Vec<_>, Vec<_>) = edges.into_iter().partition(|&([a, b], _)| sets.join(a, b, 0));
        let (parents, depths) = hang(&Graph::new(count, tree, []));
        // An edge that no chord goes round is in every tree that has its ends, so no walk can come to earn by it.
        let mut up: Vec<_> = parents.iter().map(|&(parent, _)| (parent, Cost::MAX)).collect();
        // From each vertex, towards the nearest above it whose edge has no chord yet.
        let mut skips: Vec<Vertex> = (0..count as Vertex).collect();
        for ([mut a, mut b], chord) in chords {
            while a != b {
                if depths[a as usize] < depths[b as usize] {
                    (a, b) = (b, a);
                }
                let (lower, (parent, cost)) = (a as usize, parents[a as usize]);
                if skips[lower] == a {
                    (skips[lower], up[lower].1) = (parent, chord - cost);
                }
                skips[lower] = skips[skips[lower] as usize];
                a = skips[lower];
            }
        }
        Self { up, joins: Sets::new(count) }
    }

    /// What a walk earns at `vertex` between these two neighbours. An edge of the walk itself earns nothing.
    pub fn passing(&self, graph: &Graph, vertex: Vertex, neighbours: Ends) -> Cost {
        let sources = graph.links(vertex).iter().map(|&(source, _)| source);
        let sources = sources.filter(|source| graph.is_terminal(*source) && !neighbours.contains(source));
        let profit = |child: Vertex, parent| Some(self.up[child as usize]).filter(|up| up.0 == parent);
        sources
            .filter_map(|source| Some(profit(vertex, source).or(profit(source, vertex))?.1))
            .max()
            .unwrap_or(0)
    }
}

/// Each vertex's parent with the cost of the edge to it, and its depth. A root is its own parent.
fn hang(forest: &Graph) -> (Vec<(Vertex, Cost)>, Vec<u32>) {
    let vertices = 0..forest.vertex_count() as Vertex;
    let mut parents: Vec<_> = vertices.clone().map(|vertex| (vertex, 0)).collect();
    let (mut depths, mut pending) = (vec![0; parents.len()], Vec::new());
    for root in vertices {
        pending.extend((depths[root as usize] == 0).then_some(root));
        while let Some(vertex) = pending.pop() {
            for &(child, cost) in forest.links(vertex) {
                if child != parents[vertex as usize].0 {
                    (parents[child as usize], depths[child as usize]) =
                        ((vertex, cost), depths[vertex as usize] + 1);
                    pending.push(child);
                }
            }
        }
    }
    (parents, depths)
}
