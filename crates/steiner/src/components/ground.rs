//! What every listing on a graph starts from: the bottlenecks between its terminals, and the paths out of each.

use super::level::Level;
use super::prices::{Prices, Terminal};
use crate::frontier::Frontier;
use crate::graph::{Edge, Graph, Vertex};
use search::Cost;

const NO_TERMINAL: Terminal = Terminal::MAX;

pub(super) struct Ground {
    pub graph: Graph,
    ranks: Vec<Terminal>,
    pub bottlenecks: Prices,
    /// Each vertex's distance from its nearest terminal, and the first such terminal.
    pub nearest: Vec<(Cost, Terminal)>,
    /// The subtrees with one terminal. They also say which terminals are near a vertex.
    pub paths: Level,
}

impl Ground {
    /// The graph is connected, and its costs are positive.
    pub fn new(graph: Graph) -> Self {
        let mut ranks = vec![NO_TERMINAL; graph.vertex_count()];
        (0..).zip(graph.terminals()).for_each(|(rank, &vertex)| ranks[vertex as usize] = rank);
        let nearest = nearest_terminals(&graph);
        let crossings = graph.edges().iter().filter_map(|&Edge { ends, cost }| {
            let [(near, from), (far, to)] = ends.map(|end| nearest[end as usize]);
            (from != to).then(|| Edge { ends: [from, to], cost: near + cost + far })
        });
        let bottlenecks = Prices::spanning(graph.terminals().len(), crossings.collect());
        Self { graph, ranks, bottlenecks, nearest, paths: Level::default() }
    }

    #[inline]
    pub fn terminal_at(&self, vertex: Vertex) -> Option<Terminal> {
        Some(self.ranks[vertex as usize]).filter(|&rank| rank != NO_TERMINAL)
    }
}

fn nearest_terminals(graph: &Graph) -> Vec<(Cost, Terminal)> {
    let mut nearest = vec![(Cost::MAX, NO_TERMINAL); graph.vertex_count()];
    (0..).zip(graph.terminals()).for_each(|(rank, &vertex)| nearest[vertex as usize] = (0, rank));
    let mut queue = Frontier::new(graph.terminals().iter().copied());
    while let Some((reached, vertex)) = queue.pop() {
        let (distance, terminal) = nearest[vertex as usize];
        for next in graph.neighbours(vertex).iter().take_while(|_| distance == reached) {
            if (reached + next.cost, terminal) < nearest[next.vertex as usize] {
                nearest[next.vertex as usize] = (reached + next.cost, terminal);
                queue.push(reached + next.cost, next.vertex);
            }
        }
    }
    nearest
}
