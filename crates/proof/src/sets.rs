//! Disjoint sets that remember when they were joined.

use crate::{Cost, Vertex};

/// Union by size and no path compression, so each way to a root is short and keeps its history.
#[derive(Clone)]
pub(crate) struct Sets {
    parent: Vec<Vertex>,
    size: Vec<u32>,
    joined_at: Vec<Cost>,
}

impl Sets {
    pub fn new(count: usize) -> Self {
        Self {
            parent: (0..count as Vertex).collect(),
            size: vec![1; count],
            joined_at: vec![Cost::MAX; count],
        }
    }

    pub fn root(&self, mut member: Vertex) -> Vertex {
        while self.parent[member as usize] != member {
            member = self.parent[member as usize];
        }
        member
    }

    /// Levels must never fall from one call to the next. Returns false if the two were together already.
    pub fn join(&mut self, a: Vertex, b: Vertex, level: Cost) -> bool {
        let mut roots = [self.root(a) as usize, self.root(b) as usize];
        roots.sort_by_key(|&root| self.size[root]);
        let [small, large] = roots;
        if small != large {
            self.parent[small] = large as Vertex;
            self.size[large] += self.size[small];
            self.joined_at[small] = level;
        }
        small != large
    }

    pub fn holds_together(&self, members: &[Vertex]) -> bool {
        members.windows(2).all(|pair| self.root(pair[0]) == self.root(pair[1]))
    }

    /// The level at which the two came together, if they did.
    pub fn meeting_level(&self, mut a: Vertex, mut b: Vertex) -> Option<Cost> {
        let mut level = 0;
        while a != b {
            // Sizes grow towards the root, so the smaller is not the other's ancestor.
            if self.size[a as usize] > self.size[b as usize] {
                (a, b) = (b, a);
            }
            if self.parent[a as usize] == a {
                return None;
            }
            level = level.max(self.joined_at[a as usize]);
            a = self.parent[a as usize];
        }
        Some(level)
    }
}
