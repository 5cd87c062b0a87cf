//! Which of the instance's edges an edge of the working graph stands for.

use crate::graph::EdgeId;
use crate::origins::Origins;
use crate::share::lock;
use std::sync::Mutex;

/// An edge's name for life. The instance's edges keep their own numbers, and joined edges count on from there.
pub(crate) type Origin = u32;

/// Of an edge of a kernel's site, which stands for none of the instance's.
pub(crate) const NOTHING: Origin = Origin::MAX;

/// Shared by all the pieces of one instance, so that names never clash.
pub(crate) struct History {
    first_joined: Origin,
    joins: Mutex<Vec<[Origin; 2]>>,
}

impl History {
    pub fn new(edge_count: usize) -> Self {
        Self { first_joined: edge_count as Origin, joins: Mutex::default() }
    }

    /// Names the edge that stands for two others.
    pub fn join(&self, halves: [Origin; 2]) -> Origin {
        let mut joins = lock(&self.joins);
        joins.push(halves);
        self.first_joined + joins.len() as Origin - 1
    }

    /// The same for any number of edges.
    pub fn join_all(&self, edges: &[EdgeId]) -> Origin {
        edges.iter().copied().reduce(|joined, edge| self.join([joined, edge])).unwrap_or(NOTHING)
    }

    /// The instance's edges behind these, perhaps with repeats.
    pub fn expand(&self, origins: impl IntoIterator<Item = Origin>) -> Vec<EdgeId> {
        let mut pending: Vec<Origin> = origins.into_iter().collect();
        let mut edges = Vec::with_capacity(pending.len());
        self.unfold(&lock(&self.joins), &mut pending, &mut edges);
        edges
    }

    /// The same for each by itself.
    pub fn expand_each(&self, origins: impl Iterator<Item = Origin>) -> Origins {
        let (joins, mut pending, mut all) = (lock(&self.joins), Vec::new(), Origins::default());
        for origin in origins {
            pending.push(origin);
            all.push_with(|edges| self.unfold(&joins, &mut pending, edges));
        }
        all
    }

    fn unfold(&self, joins: &[[Origin; 2]], pending: &mut Vec<Origin>, edges: &mut Vec<EdgeId>) {
        while let Some(origin) = pending.pop() {
            match origin.checked_sub(self.first_joined) {
                _ if origin == NOTHING => {}
                Some(index) => pending.extend(joins[index as usize]),
                None => edges.push(origin),
            }
        }
    }
}
