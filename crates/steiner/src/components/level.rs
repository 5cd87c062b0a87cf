//! The subtrees that have the same number of terminals.

use super::prices::Terminal;
use crate::graph::Vertex;
use search::Cost;

/// The least that a subtree costs, for one set of terminals and one vertex. It is filed under one, and names the other.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(super) struct Label {
    pub cost: Cost,
    pub key: u32,
}

/// Two smaller sets that meet at a vertex.
#[derive(Clone, Copy)]
pub(super) struct Split {
    /// The size of the first, which is no less than the second's.
    pub size: u32,
    pub places: [u32; 2],
    /// The least price of a pair across the two, by each rule.
    pub between: [Cost; 2],
}

pub(super) struct Set {
    /// Sorted.
    pub members: Box<[Terminal]>,
    /// What joining the members is known to be worth at most, by each rule.
    pub worth: [Cost; 2],
    pub splits: Box<[Split]>,
    /// By vertex. One at a terminal is a full component.
    pub labels: Box<[Label]>,
}

#[derive(Default)]
pub(super) struct Level {
    pub sets: Vec<Set>,
    first: Vec<u32>,
    /// The labels again, vertex after vertex, each with the place of its set.
    labels: Vec<Label>,
}

impl Level {
    pub fn new(sets: Vec<Set>, vertices: usize) -> Self {
        let mut first = vec![0; vertices + 2];
        sets.iter().flat_map(|set| &set.labels).for_each(|label| first[label.key as usize + 2] += 1);
        (2..first.len()).for_each(|vertex| first[vertex] += first[vertex - 1]);
        let mut labels = vec![Label::default(); first[vertices + 1] as usize];
        for (place, set) in (0..).zip(&sets) {
            for &Label { cost, key } in &set.labels {
                labels[first[key as usize + 1] as usize] = Label { cost, key: place };
                first[key as usize + 1] += 1;
            }
        }
        Self { sets, first, labels }
    }

    #[inline]
    pub fn at(&self, vertex: Vertex) -> &[Label] {
        &self.labels[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
    }

    pub fn label_count(&self) -> usize {
        self.labels.len()
    }
}
