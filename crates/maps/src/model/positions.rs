//! Where a draft's vertices are. A file may use few of its numbers, and those that it skips take no memory.

use crate::earth::Position;
use std::collections::BTreeMap;

/// A table by vertex may have so many idle entries, beside one for each that is used.
pub(super) const SPARE_ENTRIES: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Positions {
    vertices: usize,
    placed: usize,
    first: Vec<Option<Position>>,
    /// From the first wide gap on.
    rest: BTreeMap<usize, Option<Position>>,
}

impl Positions {
    /// Of all vertices, with a place or without.
    pub fn len(&self) -> usize {
        self.vertices
    }

    pub fn is_empty(&self) -> bool {
        self.vertices == 0
    }

    #[inline]
    pub fn push(&mut self, position: Option<Position>) {
        if position.is_some() {
            self.placed += 1;
            if self.rest.is_empty() && self.vertices <= 2 * self.placed + SPARE_ENTRIES {
                self.first.resize(self.vertices, None);
                self.first.push(position);
            } else {
                self.rest.insert(self.vertices, position);
            }
        }
        self.vertices += 1;
    }

    /// Keeps the first so many vertices.
    pub fn truncate(&mut self, vertices: usize) {
        self.vertices = self.vertices.min(vertices);
        let gone = self.first.drain(vertices.min(self.first.len())..);
        self.placed -= gone.chain(self.rest.split_off(&vertices).into_values()).flatten().count();
    }

    /// The vertices that have one, in order.
    pub fn placed(&self) -> impl Iterator<Item = (usize, Position)> {
        let rest = self.rest.iter().map(|(&vertex, at)| (vertex, at));
        self.first.iter().enumerate().chain(rest).filter_map(|(vertex, &at)| Some((vertex, at?)))
    }

    /// The vertices stay.
    pub fn forget(&mut self) {
        *self = Self { vertices: self.vertices, ..Self::default() };
    }
}

impl std::ops::Index<usize> for Positions {
    type Output = Option<Position>;

    fn index(&self, vertex: usize) -> &Option<Position> {
        self.first.get(vertex).or_else(|| self.rest.get(&vertex)).unwrap_or(&None)
    }
}

impl FromIterator<Option<Position>> for Positions {
    fn from_iter<I: IntoIterator<Item = Option<Position>>>(all: I) -> Self {
        let mut positions = Self::default();
        all.into_iter().for_each(|position| positions.push(position));
        positions.first.shrink_to_fit();
        positions
    }
}
