//! Reduced-cost elimination (Duin 1993; Polzin and Vahdati Daneshmand 2001).
//!
//! A tree whose leaves are terminals reaches each of its arcs from the root, and goes on from there to a
//! terminal. The reduced costs of both paths add to the bound.

use super::dual_ascent::Dual;
use super::{Direction, arc};
use crate::frontier::Frontier;
use crate::graph::{EdgeId, Graph, Vertex};
use search::Cost;

/// Lower bounds on the trees that use a given vertex or edge. They are capped at the cutoff.
pub struct Detours<'a> {
    graph: &'a Graph,
    dual: &'a Dual,
    /// Distances in reduced costs, capped at the gap between the bound and the cutoff.
    pub from_root: Vec<Cost>,
    pub to_terminal: Vec<Cost>,
}

impl<'a> Detours<'a> {
    pub fn new(graph: &'a Graph, dual: &'a Dual, cutoff: Cost) -> Self {
        let gap = cutoff.saturating_sub(dual.bound);
        let leaves = graph.terminals().iter().copied().filter(|&terminal| terminal != dual.root);
        let from_root = distances(graph, dual, [dual.root].into_iter(), gap, Direction::Along);
        let to_terminal = distances(graph, dual, leaves, gap, Direction::Against);
        Self { graph, dual, from_root, to_terminal }
    }

    pub fn through_edge(&self, edge: EdgeId) -> Cost {
        let [a, b] = self.graph.edges()[edge as usize].ends;
        self.through_arc(edge, a, b).min(self.through_arc(edge, b, a))
    }

    fn through_arc(&self, edge: EdgeId, tail: Vertex, head: Vertex) -> Cost {
        if head == self.dual.root {
            return Cost::MAX;
        }
        (self.dual.bound + self.dual.reduced[arc(edge, tail, head)])
            .saturating_add(self.from_root[tail as usize])
            .saturating_add(self.to_terminal[head as usize])
    }
}

/// Dijkstra's algorithm on the reduced costs. No path passes through the root.
fn distances(
    graph: &Graph,
    dual: &Dual,
    sources: impl Iterator<Item = Vertex>,
    cap: Cost,
    direction: Direction,
) -> Vec<Cost> {
    let mut distance = vec![cap; graph.vertex_count()];
    let mut queue = Frontier::new([]);
    for source in sources {
        distance[source as usize] = 0;
        queue.push(0, source);
    }
    while let Some((reached, vertex)) = queue.pop() {
        if reached > distance[vertex as usize] {
            continue;
        }
        for next in graph.neighbours(vertex) {
            let through = reached + dual.reduced[direction.of(arc(next.edge, vertex, next.vertex))];
            if through < distance[next.vertex as usize] && next.vertex != dual.root {
                distance[next.vertex as usize] = through;
                queue.push(through, next.vertex);
            }
        }
    }
    distance
}
