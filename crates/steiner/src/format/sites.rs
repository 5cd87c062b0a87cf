//! What a file asks beyond joining its terminals: roots, prizes and groups. `docs/reference/format.md` has their meaning.

use super::Amount;
use crate::graph::{Graph, Vertex};
use search::Cost;

/// A site that may be left out, at this cost.
#[derive(Clone, Debug)]
pub struct Prize {
    pub site: Vertex,
    /// In the graph's units.
    pub cost: Cost,
    /// As the file has it.
    pub stated: Amount,
}

/// Each list is sorted by vertex, without repeats. The graph's terminals are the roots and the sites that must be served.
#[derive(Clone, Debug, Default)]
pub struct Sites {
    pub roots: Vec<Vertex>,
    /// None is a terminal's.
    pub prizes: Vec<Prize>,
    /// Sites that a plan reaches by one edge, and never passes through. None is a root, or next to another.
    pub groups: Vec<Vertex>,
}

impl Sites {
    pub fn are_plain(&self) -> bool {
        self.roots.len() <= 1 && self.prizes.is_empty() && self.groups.is_empty()
    }

    pub fn is_group(&self, vertex: Vertex) -> bool {
        self.groups.binary_search(&vertex).is_ok()
    }

    /// The prizes that a plan forgoes, given the ends of its edges.
    pub fn forgone(&self, graph: &Graph, ends: impl Iterator<Item = Vertex>) -> Vec<&Prize> {
        let mut is_served = vec![false; graph.vertex_count()];
        ends.for_each(|end| is_served[end as usize] = true);
        if graph.terminals().is_empty() && !is_served.contains(&true) {
            self.best_alone().into_iter().for_each(|site| is_served[site as usize] = true);
        }
        self.prizes.iter().filter(|prize| !is_served[prize.site as usize]).collect()
    }

    /// The site that a tree with no edge serves, if it may lie anywhere.
    pub(crate) fn best_alone(&self) -> Option<Vertex> {
        let candidates = self.prizes.iter().rev().filter(|prize| !self.is_group(prize.site));
        candidates.max_by_key(|prize| &prize.stated).map(|prize| prize.site)
    }
}
