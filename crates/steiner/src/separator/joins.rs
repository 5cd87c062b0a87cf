//! Puts the regions' costs together, up the tree of cuts that made them: the cheapest choice of one crossing for
//! each region, such that all are connected.
//!
//! Each node keeps only a representative set of its crossings, so a join takes 4^k steps and not Bell(k) squared.

use super::crossings::Crossing;
use super::region::Region;
use crate::graph::{TOO_DEAR, Vertex};
use crate::partition::{Basis, Partition};
use rustc_hash::FxHashMap;
use search::Cost;

/// A node of the tree. The whole graph is 0.
pub(super) type RegionId = usize;

/// Which costs are meant.
#[derive(Clone, Copy)]
pub(super) enum Costs {
    Least,
    Known,
}

pub(super) struct Joins(Vec<Node>);

#[derive(Default)]
struct Node {
    parent: Option<RegionId>,
    halves: Option<[RegionId; 2]>,
    /// Where its boundary lies in the union of its halves' boundaries, and in that of its own and its sibling's.
    places_below: Vec<u8>,
    places_above: Vec<u8>,
    /// For each of [`Costs`], cheapest first.
    entries: [Vec<Entry>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    cost: Cost,
    crossing: Partition,
    /// The entries of its halves, or in a leaf the number of its crossing.
    sources: [usize; 2],
}

impl Joins {
    pub fn new() -> Self {
        Self(vec![Node::default()])
    }

    /// Names the halves. Both of their costs must be set before a total is read.
    pub fn split(&mut self, id: RegionId, region: &Region, halves: &[Region; 2]) -> [RegionId; 2] {
        let mut bag: Vec<Vertex> = halves.iter().flat_map(Region::boundary).copied().collect();
        bag.sort_unstable();
        bag.dedup();
        let places = |region: &Region| -> Vec<u8> {
            region.boundary().iter().map(|vertex| bag.partition_point(|other| other < vertex) as u8).collect()
        };
        let ids = [self.0.len(), self.0.len() + 1];
        (self.0[id].halves, self.0[id].places_below) = (Some(ids), places(region));
        let node = |half| Node { parent: Some(id), places_above: places(half), ..Node::default() };
        self.0.extend(halves.iter().map(node));
        ids
    }

    /// Gives a leaf a cost for each of its crossings, and returns the work.
    pub fn set(&mut self, mut id: RegionId, which: Costs, crossings: &[Partition], costs: Vec<Cost>) -> u64 {
        let entry = |(number, cost)| Entry { cost, crossing: crossings[number], sources: [number; 2] };
        let (mut entries, mut work): (Vec<_>, _) = (costs.into_iter().enumerate().map(entry).collect(), 0);
        loop {
            work += keep_representatives(&mut entries);
            let node = &mut self.0[id];
            let is_unchanged = node.entries[which as usize] == entries && !entries.is_empty();
            node.entries[which as usize] = entries;
            let Some(parent) = node.parent.filter(|_| !is_unchanged) else { return work };
            (id, entries) = (parent, self.join(parent, which, &mut work));
        }
    }

    fn join(&self, id: RegionId, which: Costs, work: &mut u64) -> Vec<Entry> {
        let [first, second] = self.0[id].halves.unwrap_or_default().map(|half| -> Vec<_> {
            let Node { places_above, entries, .. } = &self.0[half];
            let moved = |entry: &Entry| entry.crossing.moved(|place| places_above[usize::from(place)]);
            entries[which as usize].iter().map(|entry| (moved(entry), entry.cost)).enumerate().collect()
        });
        *work += 60 * (first.len() * second.len()) as u64;
        let mut cheapest = FxHashMap::<Partition, Entry>::default();
        for (&(a, left), &(b, right)) in first.iter().flat_map(|a| second.iter().map(move |b| (a, b))) {
            let united = left.0.united(right.0);
            // Every region has terminals outside it, so no block may end within one.
            let crossing = match id {
                0 => united.is_one_block().then(Partition::default),
                _ => united.narrowed(&self.0[id].places_below),
            };
            if let Some(crossing) = crossing {
                let entry = Entry { cost: left.1 + right.1, crossing, sources: [a, b] };
                cheapest.entry(crossing).and_modify(|known| *known = entry.min(*known)).or_insert(entry);
            }
        }
        cheapest.into_values().collect()
    }

    pub fn total(&self, which: Costs) -> Cost {
        self.0[0].entries[which as usize].first().map_or(TOO_DEAR, |entry| entry.cost)
    }

    /// Each leaf's crossing in the cheapest choice. There must be one.
    pub fn cheapest(&self, which: Costs) -> Vec<(RegionId, Crossing)> {
        let (mut open, mut choice) = (vec![(0, 0)], Vec::new());
        while let Some((id, entry)) = open.pop() {
            let sources = self.0[id].entries[which as usize][entry].sources;
            match self.0[id].halves {
                Some(halves) => open.extend(halves.into_iter().zip(sources)),
                None => choice.push((id, sources[0] as Crossing)),
            }
        }
        choice
    }
}

/// Returns the work.
fn keep_representatives(entries: &mut Vec<Entry>) -> u64 {
    let sorting = 40 * entries.len() as u64;
    entries.retain(|entry| entry.cost < TOO_DEAR);
    entries.sort_unstable();
    let mut bases = FxHashMap::default();
    entries.retain(|Entry { crossing, .. }| {
        bases.entry(crossing.used()).or_insert_with(|| Basis::new(crossing.used())).admits(*crossing)
    });
    sorting + bases.values().map(|basis| basis.work).sum::<u64>()
}
