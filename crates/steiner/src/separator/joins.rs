//! Puts the regions' costs together, up the tree of cuts that made them: the cheapest choice of one crossing for
//! each region, such that all make one tree.

use super::crossings::{Crossing, Crossings};
use super::region::Region;
use crate::graph::{TOO_DEAR, Vertex};
use crate::partition::Partition;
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
    /// The crossings of its halves that fit together, and its own crossing then.
    joins: Vec<([Crossing; 2], Crossing)>,
    /// For each of [`Costs`] and each crossing.
    costs: [Vec<Cost>; 2],
}

impl Joins {
    pub fn new() -> Self {
        Self(vec![Node { costs: [vec![0], vec![TOO_DEAR]], ..Node::default() }])
    }

    /// Names the halves, whose costs must be set next.
    pub fn split(&mut self, id: RegionId, region: &Region, halves: &[Region; 2]) -> [RegionId; 2] {
        let mut bag: Vec<Vertex> = halves.iter().flat_map(Region::boundary).copied().collect();
        bag.sort_unstable();
        bag.dedup();
        let places = |region: &Region| -> Vec<u8> {
            region.boundary().iter().map(|vertex| bag.partition_point(|other| other < vertex) as u8).collect()
        };
        let crossings = |region: &Region| Crossings::new(region.width, region.boundary_terminals());
        let [first, second] = halves.each_ref().map(|half| -> Vec<Partition> {
            let places = places(half);
            crossings(half).list().iter().map(|way| way.moved(|place| places[usize::from(place)])).collect()
        });
        let (own, kept) = (crossings(region), places(region));
        let join = |a: Partition, b| match a.united(b)? {
            united if id == 0 => united.is_one_block().then_some(0),
            united => own.number(united.narrowed(&kept)?),
        };
        let pairs = (0..).zip(&first).flat_map(|a| (0..).zip(&second).map(move |b| (a, b)));
        self.0[id].joins = pairs.filter_map(|(a, b)| Some(([a.0, b.0], join(*a.1, *b.1)?))).collect();
        let ids = [self.0.len(), self.0.len() + 1];
        self.0[id].halves = Some(ids);
        self.0.extend([first.len(), second.len()].map(|count| Node {
            parent: Some(id),
            costs: [vec![0; count], vec![TOO_DEAR; count]],
            ..Node::default()
        }));
        ids
    }

    /// Returns the work.
    pub fn set(&mut self, mut id: RegionId, which: Costs, mut costs: Vec<Cost>) -> u64 {
        let mut work = 0;
        while self.0[id].costs[which as usize] != costs {
            self.0[id].costs[which as usize] = costs;
            let Some(parent) = self.0[id].parent else { break };
            id = parent;
            costs = vec![TOO_DEAR; self.0[id].costs[which as usize].len()];
            for (_, own, cost) in self.sums(id, which) {
                costs[usize::from(own)] = costs[usize::from(own)].min(cost);
            }
            work += 3 * self.0[id].joins.len() as u64;
        }
        work
    }

    pub fn total(&self, which: Costs) -> Cost {
        self.0[0].costs[which as usize][0]
    }

    /// Each undivided region's crossing in the cheapest choice.
    pub fn cheapest(&self, which: Costs) -> Vec<(RegionId, Crossing)> {
        let (mut open, mut choice) = (vec![(0, 0)], Vec::new());
        while let Some((id, crossing)) = open.pop() {
            let Some(halves) = self.0[id].halves else {
                choice.push((id, crossing));
                continue;
            };
            let best = self.sums(id, which).filter(|sum| sum.1 == crossing).min_by_key(|sum| sum.2);
            open.extend(best.into_iter().flat_map(|sum| halves.into_iter().zip(sum.0)));
        }
        choice
    }

    fn sums(&self, id: RegionId, which: Costs) -> impl Iterator<Item = ([Crossing; 2], Crossing, Cost)> {
        let node = &self.0[id];
        let [first, second] = node.halves.unwrap_or_default().map(|half| &self.0[half].costs[which as usize]);
        let sum = |[a, b]: [Crossing; 2]| first[usize::from(a)] + second[usize::from(b)];
        node.joins.iter().map(move |&(ways, own)| (ways, own, sum(ways)))
    }
}
