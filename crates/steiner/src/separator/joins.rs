//! Puts the regions' costs together, up the tree of cuts that made them: the cheapest choice of one crossing for
//! each region, such that all make one tree.
//!
//! Each node keeps only a representative set of its crossings, so a join takes 4^k steps and not Bell(k) squared.

use super::region::Region;
use crate::effort::Effort;
use crate::graph::{TOO_DEAR, Vertex};
use crate::partition::{Basis, Partition};
use crate::tuning::WORK_PER_LOOKUP;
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
    /// The vertices of its halves' boundaries that are not on its own.
    separator: Vec<Vertex>,
    /// For each of [`Costs`], cheapest first.
    entries: [Vec<Entry>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    cost: Cost,
    /// How many of the costs in it are mere bounds. Of two equal choices, the one with more forests wins.
    unknowns: u32,
    crossing: Partition,
    /// The entries of its halves.
    sources: [u32; 2],
}

/// How a leaf and all the others cross its boundary.
pub(super) struct Choice {
    pub region: RegionId,
    pub inside: Partition,
    pub outside: Partition,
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
        self.0[id].separator =
            bag.iter().copied().filter(|vertex| !region.boundary().contains(vertex)).collect();
        let node = |half| Node { parent: Some(id), places_above: places(half), ..Node::default() };
        self.0.extend(halves.iter().map(node));
        ids
    }

    /// The vertices of all boundaries, in an order in which the joins are done with them.
    pub fn order(&self) -> Vec<Vertex> {
        self.0.iter().rev().flat_map(|node| node.separator.iter().copied()).collect()
    }

    /// Gives a leaf's crossings their costs, each with whether a forest is known for it.
    /// After an interruption no total or choice may be read.
    pub fn set(
        &mut self,
        mut id: RegionId,
        which: Costs,
        costs: impl Iterator<Item = (Partition, Cost, bool)>,
        effort: &mut Effort,
    ) {
        let entry = |(crossing, cost, is_known): (_, _, bool)| Entry {
            cost,
            unknowns: (!is_known).into(),
            crossing,
            sources: [0; 2],
        };
        let mut entries: Vec<_> = costs.map(entry).collect();
        while !effort.interrupted() {
            effort.spend(keep_representatives(&mut entries));
            let node = &mut self.0[id];
            let is_unchanged = node.entries[which as usize] == entries && !entries.is_empty();
            node.entries[which as usize] = entries;
            let Some(parent) = node.parent.filter(|_| !is_unchanged) else { return };
            (id, entries) = (parent, self.join(parent, which, effort));
        }
    }

    fn join(&self, id: RegionId, which: Costs, effort: &mut Effort) -> Vec<Entry> {
        let [first, second] = self.0[id].halves.unwrap_or_default().map(|half| -> Vec<_> {
            (0..)
                .zip(&self.0[half].entries[which as usize])
                .map(|(index, &entry)| (index, self.raised(half, entry)))
                .collect()
        });
        effort.spend(WORK_PER_LOOKUP * (first.len() * second.len()) as u64);
        let rows = first.iter().take_while(|_| !effort.interrupted());
        let mut cheapest = FxHashMap::<Partition, Entry>::default();
        for (&(a, left), &(b, right)) in rows.flat_map(|a| second.iter().map(move |b| (a, b))) {
            let united = left.crossing.united(right.crossing);
            // Every region has terminals outside it, so no block may end within one.
            let crossing = match id {
                _ if united.link_count() < left.crossing.link_count() + right.crossing.link_count() => None,
                0 => united.is_one_block().then(Partition::default),
                _ => united.narrowed(&self.0[id].places_below),
            };
            if let Some(crossing) = crossing {
                let (cost, unknowns) = (left.cost + right.cost, left.unknowns + right.unknowns);
                let entry = Entry { cost, unknowns, crossing, sources: [a, b] };
                cheapest.entry(crossing).and_modify(|known| *known = entry.min(*known)).or_insert(entry);
            }
        }
        cheapest.into_values().collect()
    }

    /// A half's entry, in the places that it shares with its sibling.
    fn raised(&self, half: RegionId, entry: Entry) -> Entry {
        Entry {
            crossing: entry.crossing.moved(|place| self.0[half].places_above[usize::from(place)]),
            ..entry
        }
    }

    pub fn total(&self, which: Costs) -> Cost {
        self.0[0].entries[which as usize].first().map_or(TOO_DEAR, |entry| entry.cost)
    }

    /// The cheapest choice for all the leaves. There must be one.
    pub fn cheapest(&self, which: Costs) -> Vec<Choice> {
        let entry = |id: RegionId, index: u32| self.0[id].entries[which as usize][index as usize];
        let (mut open, mut choices) = (vec![(0, entry(0, 0), Partition::default())], Vec::new());
        while let Some((region, Entry { crossing, sources, .. }, outside)) = open.pop() {
            let Node { halves: Some(halves), places_below, .. } = &self.0[region] else {
                choices.push(Choice { region, inside: crossing, outside });
                continue;
            };
            let outside = outside.moved(|place| places_below[usize::from(place)]);
            for (own, other) in [(0, 1), (1, 0)] {
                let sibling = self.raised(halves[other], entry(halves[other], sources[other])).crossing;
                let outside = outside.united(sibling).narrowed(&self.0[halves[own]].places_above);
                open.push((
                    halves[own],
                    entry(halves[own], sources[own]),
                    outside.expect("a choice is connected"),
                ));
            }
        }
        choices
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
