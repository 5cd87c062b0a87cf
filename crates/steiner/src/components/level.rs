//! The subtrees that have the same number of terminals, by their sets and by place.

use super::filed::Filed;
use super::footprints::{Cells, Footprints};
use super::survey::Place;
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

/// Two sets whose subtrees may meet at a vertex. The first is no smaller.
#[derive(Clone, Copy, Default)]
pub(super) struct Split {
    pub sizes: [u16; 2],
    pub indices: [u32; 2],
    /// The least bottleneck from one to the other.
    pub between: Cost,
}

impl Split {
    #[inline]
    pub fn halves<'a>(&self, levels: &'a Levels) -> [Set<'a>; 2] {
        [self.sets(0, levels).get(self.indices[0]), self.sets(1, levels).get(self.indices[1])]
    }

    #[inline]
    pub fn members<'a>(&self, levels: &'a Levels) -> [&'a [Place]; 2] {
        [self.sets(0, levels).members(self.indices[0]), self.sets(1, levels).members(self.indices[1])]
    }

    #[inline]
    fn sets<'a>(&self, half: usize, levels: &'a Levels) -> &'a Sets {
        &levels[usize::from(self.sizes[half]) - 1].sets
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

    #[inline]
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
    pub footprints: Footprints,
    /// Only for sets of one terminal: the labels again by vertex, each with that terminal's place.
    pub paths: Filed<Label>,
}

impl Level {
    pub fn new(mut sets: Sets, vertices: usize, cells: &mut Cells) -> Self {
        sets.labels.shrink_to_fit();
        let footprints =
            cells.footprints(sets.iter().map(|set| (set.members, set.labels.iter().map(|label| label.key))));
        let mut paths = Filed::default();
        if sets.size == 1 {
            let by_vertex = |index| {
                sets.get(index).labels.iter().map(move |&label| (label.key, Label { key: index, ..label }))
            };
            paths = Filed::new(vertices, (0..sets.count() as u32).flat_map(by_vertex));
        }
        Self { sets, footprints, paths }
    }

    pub fn label_count(&self) -> usize {
        self.sets.label_count()
    }
}
