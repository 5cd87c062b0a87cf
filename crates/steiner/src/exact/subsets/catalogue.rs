//! The sets of sinks that survived, indexed so that those disjoint from a new one are found quickly.

use super::remainder::Set;
use crate::bits::ones;
use search::Cost;
use std::ops::Range;

#[derive(Clone)]
pub struct Entry {
    pub sinks: Set,
    /// One bit for each region in which it has a label.
    pub regions: Set,
    pub labels: Range<u32>,
    pub ceiling: Ceiling,
}

/// A set of sinks can be joined to the rest of any tree at this cost, so no dearer subtree on it is optimal.
#[derive(Clone, Copy)]
pub struct Ceiling {
    pub cost: Cost,
    /// The sinks that must be in the rest for this to hold.
    pub anchors: Set,
}

impl Ceiling {
    pub const NONE: Self = Self { cost: Cost::MAX, anchors: 0 };

    pub fn lower_to(&mut self, other: Self) {
        if other.cost < self.cost {
            *self = other;
        }
    }
}

pub struct Catalogue {
    pub entries: Vec<Entry>,
    /// For each 64 entries and each sink, which of them hold it.
    holders: Vec<u64>,
    sink_count: usize,
}

impl Entry {
    /// A ceiling for the union: one of the two may hang from the other, as long as that hangs from the rest.
    pub fn joint_ceiling(&self, other: &Self) -> Ceiling {
        let (mine, theirs) = (self.ceiling, other.ceiling);
        if mine.anchors & other.sinks != 0 && theirs.anchors & self.sinks != 0 {
            return Ceiling::NONE;
        }
        let anchors = (mine.anchors | theirs.anchors) & !(self.sinks | other.sinks);
        Ceiling { cost: mine.cost.saturating_add(theirs.cost), anchors }
    }
}

impl Catalogue {
    pub fn new(sink_count: usize) -> Self {
        Self { entries: vec![], holders: vec![], sink_count }
    }

    pub fn add(&mut self, entry: Entry) {
        let (block, bit) = (self.entries.len() / 64, self.entries.len() % 64);
        self.holders.resize((block + 1) * self.sink_count, 0);
        ones(entry.sinks).for_each(|sink| self.holders[block * self.sink_count + sink] |= 1 << bit);
        self.entries.push(entry);
    }

    /// The entries that come before this one, share no sink with it and may share a vertex, and the work that finding
    /// them took.
    pub fn partners(&self, index: usize) -> (Vec<Entry>, u64) {
        let entry = &self.entries[index];
        let sinks: Vec<usize> = ones(entry.sinks).collect();
        let (mut partners, mut work) = (vec![], 0);
        for (holders, entries) in self.holders.chunks(self.sink_count).zip(self.entries[..index].chunks(64)) {
            let free = !sinks.iter().fold(0, |clashes, &sink| clashes | holders[sink]);
            let disjoint = ones(free).filter_map(|bit| entries.get(bit));
            partners.extend(disjoint.filter(|other| other.regions & entry.regions != 0).cloned());
            work += sinks.len() as u64 / 2 + 2 * u64::from(free.count_ones());
        }
        (partners, work)
    }
}
