//! The network as a [`Graph`] for bounds and heuristics, and the best tree's survival from one to the next.

use super::Network;
use crate::format::disguise;
use crate::graph::{Edge, Graph, Role};
use crate::heuristic::{Tree, follow_vertices};
use crate::origins::Origins;
use search::Cost;

impl Network {
    /// Compacts the network, and returns a graph with the same numbers.
    pub fn snapshot(&mut self) -> Graph {
        if self.edge_count < self.wires.len() || self.nodes.iter().any(|node| node.links.is_empty()) {
            self.compact();
        }
        let edges = self.edges().map(|(_, wire)| Edge { ends: wire.ends, cost: wire.cost }).collect();
        let roles = self.terminals().map(|terminal| (terminal, self.role(terminal)));
        Graph::new(self.nodes.len(), edges, self.terminals().collect()).with_roles(roles)
    }

    /// Those of the latest snapshot's edges.
    pub fn origins(&self) -> Origins {
        self.history.expand_each(self.edges().map(|(_, wire)| wire.origin))
    }

    /// For a graph that has come with no roles, and not from a file.
    pub fn recognise(&mut self) {
        if self.terminal_count > 1 && self.nodes.iter().all(|node| node.role <= Role::Terminal) {
            let (roles, leaves) = disguise::recognise(&self.snapshot());
            self.trail.mark_leaves(&leaves);
            roles.into_iter().for_each(|(terminal, role)| self.set_role(terminal, role));
        }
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
            node.in_tree = node.role != Role::Junction || inside.get(node.source as usize) == Some(&true);
        }
    }

    /// The remembered tree, mended where reductions have cut it. Dear edges may hold it together even so, which shows
    /// in a cost above the `expected` one.
    pub fn recall_tree(&self, graph: &Graph, expected: Cost) -> Tree {
        let inside: Vec<bool> =
            self.nodes.iter().map(|node| node.in_tree || node.role != Role::Junction).collect();
        let kept = Tree::spanning(graph, &inside);
        let is_cut = kept.as_ref().is_none_or(|kept| kept.cost > expected);
        let mended = is_cut.then(|| follow_vertices(graph, &inside)).flatten();
        kept.into_iter()
            .chain(mended)
            .min_by_key(|tree| tree.cost)
            .expect("reductions keep the terminals connected")
    }
}
