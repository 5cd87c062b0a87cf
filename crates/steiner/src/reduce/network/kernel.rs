//! Replaces the instance's network by what probing leaves of it.

use super::{Network, Node};
use crate::evidence::checks_beside;
use crate::format::disguise::at_most_one_of;
use crate::graph::{Edge, EdgeId, Graph, Neighbour, Role, Vertex};
use crate::lift::Fold;
use crate::probing::{self, Kernel, Map, Scale};
use crate::reduce::Run;
use crate::reduce::history::{NOTHING, Origin};
use crate::share;
use search::Failure;

impl Map for Network {
    fn vertex_count(&self) -> usize {
        self.vertex_limit()
    }

    fn edge_limit(&self) -> EdgeId {
        self.wires.len() as EdgeId
    }

    fn role(&self, vertex: Vertex) -> Role {
        self.role(vertex)
    }

    fn links(&self, vertex: Vertex) -> &[Neighbour] {
        self.links(vertex)
    }

    fn has_lean_tolls(&self) -> bool {
        self.has_lean_tolls
    }
}

impl Network {
    /// Each of its sites' edges must be one of the instance's, and its vertices must know theirs. So it comes before all
    /// other reductions. Says whether anything has changed.
    pub fn probe(&mut self, scale: Scale, run: Run) -> Result<bool, Failure> {
        // The kernel's sites take their numbers. If all terminals are leaves, the last stays as it is.
        let mut leaves = Vec::from_iter(self.terminals().filter(|&terminal| self.is_leaf(terminal)));
        leaves.truncate(self.terminal_count - 1);
        let (kernel, work) = probing::kernel(self, scale, run.settings, run.stop);
        run.count(work);
        let Some(Kernel { step, names, roles, hanger, notes }) = kernel else { return Ok(false) };
        let edges = step.streets.len() + step.sites.iter().map(Vec::len).sum::<usize>();
        tracing::trace!(edges = self.edge_count, left = edges, sites = step.sites.len(), "probed");
        if edges >= self.edge_count || step.sites.len() > leaves.len() {
            return Ok(false);
        }
        let mut origins =
            Vec::from_iter(self.wires.iter().map(|wire| wire.as_ref().map_or(NOTHING, |it| it.origin)));
        for halves in &notes.joins {
            origins.push(self.history.join(halves.map(|half| origins[half as usize])));
        }
        let mut kernel = Self::empty(self.history.clone());
        for node in &self.nodes {
            kernel.add_node(Node { source: node.source, in_tree: node.in_tree, ..Node::default() });
        }
        for (&(ends, cost), name) in step.streets.iter().zip(names) {
            kernel.add_edge(ends, cost, origins[name as usize]);
        }
        for (&site, links) in leaves.iter().zip(&step.sites) {
            links.iter().for_each(|&(place, cost)| kernel.add_edge([place, site], step.toll + cost, NOTHING));
        }
        let terminals = step.terminals.iter().copied().chain(leaves);
        terminals.zip(roles).for_each(|(terminal, role)| kernel.set_role(terminal, role));
        kernel.fixed_cost = self.fixed_cost + step.fixed;
        if checks_beside(self.edge_count) {
            self.trail.probe_beside(step);
        } else {
            self.trail.probe(step, &|| run.stopped())?;
        }

        let (sure, folds): (Vec<_>, Vec<_>) =
            notes.folds.into_iter().partition(|(_, rivals)| rivals.is_empty());
        let origin = |name: u32| -> Origin { origins[name as usize] };
        let fold = |(name, rivals): (u32, Vec<Vertex>)| Fold {
            rivals: rivals.into_iter().map(|rival| self.nodes[rival as usize].source).collect(),
            edges: self.history.expand([origin(name)]),
        };
        kernel.folds = folds.into_iter().map(fold).collect();
        kernel.fixed =
            self.fixed.iter().copied().chain(sure.into_iter().map(|(name, _)| origin(name))).collect();
        kernel.trail = std::mem::take(&mut self.trail);
        share::discard(std::mem::replace(self, kernel));
        hanger.into_iter().for_each(|hanger| self.mark_if_leaf(hanger));
        if self.terminal_count > 1 {
            self.compact();
        }
        Ok(true)
    }

    /// The LP would take the toll of a plain terminal for a cost like any other.
    fn mark_if_leaf(&mut self, terminal: Vertex) {
        let edges = self.edges().map(|(_, wire)| Edge { ends: wire.ends, cost: wire.cost }).collect();
        let graph = Graph::new(self.nodes.len(), edges, self.terminals().collect());
        if let Some(witness) = at_most_one_of(&graph, terminal, graph.neighbours(terminal)) {
            self.trail.mark_leaves(&[witness]);
            self.set_role(terminal, Role::Group);
        }
    }
}
