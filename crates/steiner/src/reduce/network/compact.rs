//! Numbers the network afresh, breadth first, so that neighbours lie close together in memory.

use super::{NOWHERE, Network, Node, Wire};
use crate::graph::Vertex;
use crate::tuning::ITEMS_PER_TASK;
use rayon::prelude::*;

/// The old numbers in their new order, and the new number of each old one.
struct Numbering {
    order: Vec<u32>,
    new: Vec<u32>,
}

impl Numbering {
    fn new(limit: usize) -> Self {
        Self { order: Vec::with_capacity(limit), new: vec![NOWHERE; limit] }
    }

    fn meet(&mut self, old: u32) {
        if self.new[old as usize] == NOWHERE {
            self.new[old as usize] = self.order.len() as u32;
            self.order.push(old);
        }
    }
}

impl Network {
    /// Drops what is gone or out of the terminals' reach. There must be several terminals.
    pub fn compact(&mut self) {
        let (vertices, edges) = self.breadth_first();
        // Only a wrong reduction could cut one off. The piece would then never finish, so it fails here.
        let reached = vertices.order.iter().filter(|&&vertex| self.is_terminal(vertex)).count();
        assert_eq!(reached, self.terminal_count, "reductions keep the terminals connected");
        let wires = edges.order.iter().filter_map(|&edge| self.wires[edge as usize].take());
        let mut wires: Vec<_> = wires.map(Some).collect();
        self.trail.renumber(&vertices.order);
        for Wire { ends: [a, b], .. } in wires.iter_mut().flatten() {
            (*a, *b) = (vertices.new[*a as usize], vertices.new[*b as usize]);
        }
        let nodes = vertices.order.iter().map(|&vertex| std::mem::take(&mut self.nodes[vertex as usize]));
        self.nodes = nodes.map(|node| Node { is_touched: true, ..node }).collect();
        self.nodes.par_iter_mut().with_min_len(ITEMS_PER_TASK).for_each(|node| {
            for link in &mut node.links {
                (link.vertex, link.edge) =
                    (vertices.new[link.vertex as usize], edges.new[link.edge as usize]);
            }
        });
        self.touched = (0..self.nodes.len() as Vertex).collect();
        (self.edge_count, self.wires) = (wires.len(), wires);
    }

    fn breadth_first(&self) -> (Numbering, Numbering) {
        let (mut vertices, mut edges) = (Numbering::new(self.nodes.len()), Numbering::new(self.wires.len()));
        self.terminals().take(1).for_each(|root| vertices.meet(root));
        let mut visited = 0;
        while let Some(&vertex) = vertices.order.get(visited) {
            visited += 1;
            for link in self.links(vertex) {
                vertices.meet(link.vertex);
                edges.meet(link.edge);
            }
        }
        (vertices, edges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::Trail;
    use crate::graph::{Edge, Graph};
    use crate::reduce::history::History;

    #[test]
    #[should_panic(expected = "keep the terminals connected")]
    fn a_reduction_that_cuts_off_a_terminal_is_caught() {
        let graph = Graph::new(2, vec![Edge { ends: [0, 1], cost: 1 }], vec![0, 1]);
        let mut network = Network::new(&graph, History::new(1).into(), Trail::default());
        network.delete_edge(0);
        network.compact();
    }
}
