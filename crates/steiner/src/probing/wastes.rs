//! How much less than all that is at stake the best branch from a vertex gains.
//!
//! While a probe grows only by leaves, that cannot shrink. So most of its frontier need not be tried again.

use super::marks::Marks;
use super::model::Weight;
use crate::graph::Vertex;

#[derive(Default)]
pub(super) struct Wastes {
    known: Marks,
    /// Of any branch, and of one that must reach the clause on trial.
    least: Vec<[Weight; 2]>,
}

impl Wastes {
    #[inline]
    pub fn clear(&mut self, vertices: usize) {
        self.known.clear(vertices);
        self.least.resize(vertices, [0; 2]);
    }

    #[inline]
    pub fn forget(&mut self, root: Vertex) {
        self.known.remove(root);
    }

    #[inline]
    pub fn of(&self, root: Vertex, reaches_trial: bool) -> Weight {
        if self.known.has(root) { self.least[root as usize][usize::from(reaches_trial)] } else { 0 }
    }

    #[inline]
    pub fn note(&mut self, root: Vertex, reaches_trial: bool, waste: Weight) {
        let any = if reaches_trial { self.of(root, false) } else { waste };
        self.least[root as usize] = [any, waste.max(self.of(root, true))];
        self.known.add(root);
    }
}
