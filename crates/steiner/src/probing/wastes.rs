//! How much less than all that is at stake the best branch from a vertex gains.
//!
//! While a probe grows only by leaves, that cannot shrink. So most of its frontier need not be tried again.

use super::marks::Marks;
use super::model::Weight;
use crate::graph::Vertex;

#[derive(Default)]
pub(super) struct Wastes {
    known: Marks,
    least: Vec<Weight>,
}

impl Wastes {
    #[inline]
    pub fn clear(&mut self, vertices: usize) {
        self.known.clear(vertices);
        self.least.resize(vertices, 0);
    }

    #[inline]
    pub fn forget(&mut self, root: Vertex) {
        self.known.remove(root);
    }

    #[inline]
    pub fn of(&self, root: Vertex) -> Weight {
        if self.known.has(root) { self.least[root as usize] } else { 0 }
    }

    #[inline]
    pub fn note(&mut self, root: Vertex, waste: Weight) {
        self.least[root as usize] = waste;
        self.known.add(root);
    }
}
