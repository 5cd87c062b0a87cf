//! The network as a [`Graph`] for bounds and heuristics, and the best tree's survival from one to the next.

use super::Network;
use crate::graph::{Edge, Graph};
use crate::heuristic::{Tree, mended};

impl Network {
    /// Compacts the network, and returns a graph with the same numbers.
    pub fn snapshot(&mut self) -> Graph {
        if self.edge_count < self.wires.len() || self.nodes.iter().any(|node| node.links.is_empty()) {
            self.compact();
        }
        let edges = self.edges().map(|(_, wire)| Edge { ends: wire.ends, cost: wire.cost }).collect();
        Graph::new(self.nodes.len(), edges, self.terminals().collect())
    }

    /// `graph` is the latest snapshot, here and in [`Network::recall_tree`].
    pub fn remember_tree(&mut self, graph: &Graph, tree: &Tree) {
        for (node, inside) in self.nodes.iter_mut().zip(tree.vertices(graph)) {
            node.in_tree = inside;
        }
    }

    /// Remembers a tree of the instance, given by its vertices there.
    pub fn remember_first_tree(&mut self, inside: &[bool]) {
        for node in &mut self.nodes {
            node.in_tree = node.is_terminal || inside.get(node.source as usize) == Some(&true);
        }
    }

    /// The remembered tree, mended where reductions have cut it.
    pub fn recall_tree(&self, graph: &Graph) -> Tree {
        let inside: Vec<bool> = self.nodes.iter().map(|node| node.in_tree).collect();
        mended(graph, &inside).expect("reductions keep the terminals connected")
    }
}
