//! The subtrees that have the same number of terminals, by their sets and by their vertices.

use super::survey::Place;
use crate::graph::Vertex;
use search::Cost;

/// By size, from 1.
pub(super) type Levels = Vec<Level>;

/// The least cost of a subtree that joins a set of terminals to a vertex. It is filed under one, and names the other.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(super) struct Label {
    pub cost: Cost,
    pub key: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Set<'a> {
    /// Sorted.
    pub members: &'a [Place],
    /// The members can be joined again for this, whatever else a tree holds.
    pub worth: Cost,
    /// One at another terminal is a full component.
    pub labels: &'a [Label],
    pub splits: &'a [Split],
}

/// Two sets whose subtrees may meet at a vertex.
#[derive(Clone, Copy)]
pub(super) struct Split {
    pub sizes: [u16; 2],
    pub indices: [u32; 2],
    /// The least bottleneck from one to the other.
    pub between: Cost,
}

impl Split {
    pub fn halves<'a>(&self, levels: &'a Levels) -> [Set<'a>; 2] {
        [0, 1].map(|half| levels[usize::from(self.sizes[half]) - 1].sets.get(self.indices[half]))
    }
}

pub(super) struct Sets {
    pub size: usize,
    members: Vec<Place>,
    worths: Vec<Cost>,
    labels: Vec<Label>,
    splits: Vec<Split>,
    /// Where each set's labels and splits start.
    starts: Vec<[usize; 2]>,
}

impl Sets {
    pub fn new(size: usize) -> Self {
        Self { size, members: vec![], worths: vec![], labels: vec![], splits: vec![], starts: vec![[0; 2]] }
    }

    pub fn count(&self) -> usize {
        self.worths.len()
    }

    pub fn label_count(&self) -> usize {
        self.labels.len()
    }

    pub fn push(&mut self, set: Set) {
        self.members.extend_from_slice(set.members);
        self.worths.push(set.worth);
        self.labels.extend_from_slice(set.labels);
        self.splits.extend_from_slice(set.splits);
        self.starts.push([self.labels.len(), self.splits.len()]);
    }

    #[inline]
    pub fn members(&self, index: u32) -> &[Place] {
        &self.members[self.size * index as usize..][..self.size]
    }

    #[inline]
    pub fn worth(&self, index: u32) -> Cost {
        self.worths[index as usize]
    }

    pub fn get(&self, index: u32) -> Set<'_> {
        let (from, to) = (self.starts[index as usize], self.starts[index as usize + 1]);
        let (labels, splits) = (&self.labels[from[0]..to[0]], &self.splits[from[1]..to[1]]);
        Set { members: self.members(index), worth: self.worth(index), labels, splits }
    }

    pub fn iter(&self) -> impl Iterator<Item = Set<'_>> {
        (0..self.count() as u32).map(|index| self.get(index))
    }
}

pub(super) struct Level {
    pub sets: Sets,
    /// The labels again, vertex after vertex, each with the index of its set. Those are in order.
    labels: Vec<Label>,
    /// Empty if there are no labels.
    starts: Vec<u32>,
}

impl Level {
    pub fn new(mut sets: Sets, vertices: usize) -> Self {
        sets.labels.shrink_to_fit();
        let mut starts = vec![0; if sets.labels.is_empty() { 0 } else { vertices + 2 }];
        sets.labels.iter().for_each(|label| starts[label.key as usize + 2] += 1);
        (2..starts.len()).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        let mut labels = vec![Label::default(); sets.labels.len()];
        for (index, set) in (0..).zip(sets.iter()) {
            for &Label { cost, key } in set.labels {
                labels[starts[key as usize + 1] as usize] = Label { cost, key: index };
                starts[key as usize + 1] += 1;
            }
        }
        Self { sets, labels, starts }
    }

    /// There must be some labels.
    #[inline]
    pub fn at(&self, vertex: Vertex) -> &[Label] {
        &self.labels[self.starts[vertex as usize] as usize..self.starts[vertex as usize + 1] as usize]
    }

    pub fn cost_at(&self, vertex: Vertex, index: u32) -> Option<Cost> {
        self.at(vertex).iter().find(|label| label.key == index).map(|label| label.cost)
    }

    pub fn label_count(&self) -> usize {
        self.labels.len()
    }
}
