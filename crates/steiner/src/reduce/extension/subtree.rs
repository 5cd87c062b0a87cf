//! A small tree that is supposed to lie inside an optimum, which has no further edges at its inner vertices.

use crate::graph::{Neighbour, Vertex};
use crate::reduce::distances::Distance;
use crate::tuning::MOST_SUBTREE_SIZE;
use search::Cost;

/// One entry for each member of a subtree.
pub(super) type Table<T> = [T; MOST_SUBTREE_SIZE];

#[derive(Clone, Copy, Default)]
pub(super) struct Member {
    pub vertex: Vertex,
    /// An earlier member. The first member is its own parent, by an edge that costs nothing.
    pub parent: usize,
    pub cost: Cost,
    pub degree: u8,
}

/// The way from one member to another, cut into stretches at the members that branch. A whole stretch can be
/// taken out of the optimum, and leaves two components.
#[derive(Clone, Copy, Default)]
pub(super) struct Way {
    pub first_stretch: Cost,
    pub longest_later_stretch: Cost,
    last_stretch: Cost,
    /// How many branching members it passes.
    pub branchings: u8,
    /// The member that follows the start.
    pub heading: u8,
}

pub(super) struct Subtree {
    pub members: Vec<Member>,
    /// From each member to the earlier ones.
    distances: Box<Table<Table<Distance>>>,
}

impl Subtree {
    pub fn new() -> Self {
        Self { members: Vec::with_capacity(MOST_SUBTREE_SIZE), distances: Box::default() }
    }

    pub fn restart(&mut self, vertex: Vertex) {
        self.members.clear();
        self.members.push(Member { vertex, ..Member::default() });
    }

    /// `distances` has an entry for each earlier member.
    pub fn push(&mut self, parent: usize, link: &Neighbour, distances: &Table<Distance>) {
        let size = self.members.len();
        self.distances[size][..size].copy_from_slice(&distances[..size]);
        self.members[parent].degree += 1;
        self.members.push(Member { vertex: link.vertex, parent, cost: link.cost, degree: 1 });
    }

    pub fn truncate(&mut self, size: usize) {
        while self.members.len() > size
            && let Some(member) = self.members.pop()
        {
            self.members[member.parent].degree -= 1;
        }
    }

    pub fn distance(&self, a: usize, b: usize) -> Distance {
        self.distances[a.max(b)][a.min(b)]
    }

    pub fn leaves(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.members.len()).filter(|&index| self.members[index].degree == 1)
    }

    pub fn cost(&self) -> Cost {
        self.members.iter().map(|member| member.cost).sum()
    }

    /// A bit for the member, and for each above it.
    pub fn ancestors(&self, member: usize) -> u32 {
        let above = |&index: &usize| (index > 0).then(|| self.members[index].parent);
        std::iter::successors(Some(member), above).map(|index| 1 << index).sum()
    }

    /// Calls `step(from, to, cost)` along every edge, away from `start`.
    fn spread(&self, start: usize, mut step: impl FnMut(usize, usize, Cost)) {
        let (mut index, mut ancestors) = (start, 1u32);
        while index != 0 {
            let Member { parent, cost, .. } = self.members[index];
            step(index, parent, cost);
            ancestors |= 1 << index;
            index = parent;
        }
        for (index, member) in self.members.iter().enumerate() {
            if ancestors >> index & 1 == 0 {
                step(member.parent, index, member.cost);
            }
        }
    }

    pub fn ways_from(&self, start: usize) -> Table<Way> {
        let mut ways = Table::<Way>::default();
        self.spread(start, |from, to, cost| {
            let mut way = ways[from];
            if from == start {
                way.heading = to as u8;
            } else if self.members[from].degree > 2 {
                way.branchings += 1;
                way.last_stretch = 0;
            }
            way.last_stretch += cost;
            if way.branchings == 0 {
                way.first_stretch = way.last_stretch;
            } else {
                way.longest_later_stretch = way.longest_later_stretch.max(way.last_stretch);
            }
            ways[to] = way;
        });
        ways
    }
}
