//! The ways in which a forest can cross a boundary: which of its vertices it uses, and which of those it joins.
//!
//! One list serves for both sides. How the outside crosses is a *case* for the region.

use crate::partition::{Partition, Places, members, places};
use rustc_hash::FxHashMap;

/// The widest boundary. Nine terminals could be crossed in 21,147 ways.
pub(super) const MOST_WIDTH: usize = 8;
/// The lists of partners grow with the square of this, to some 10 MB.
pub(super) const MOST_CROSSINGS: usize = 4_140;

pub(super) type Crossing = u16;

pub(super) struct Crossings {
    /// Those that join most come first, and of those the ones that use least.
    list: Vec<Partition>,
    numbers: FxHashMap<Partition, Crossing>,
    width: u8,
}

impl Crossings {
    /// The length of the list, or one more, without making it.
    pub fn count(terminals: usize, others: usize) -> usize {
        const BELL: [usize; MOST_WIDTH + 1] = [1, 1, 2, 5, 15, 52, 203, 877, 4_140];
        match others.checked_sub(1) {
            _ if terminals + others > MOST_WIDTH => usize::MAX,
            Some(fewer) => Self::count(terminals, fewer) + Self::count(terminals + 1, fewer),
            None => BELL[terminals],
        }
    }

    /// Each uses all the `terminals`, and some place if there is any.
    pub fn new(width: usize, terminals: Places) -> Self {
        let mut list = vec![Partition::default()];
        for place in 0..width as u8 {
            let ways = |&before: &Partition| {
                let alone = before.with(places([place]));
                let joined = leaders(before).map(move |leader| alone.joined(leader, place));
                joined.chain([alone]).chain((terminals & places([place]) == 0).then_some(before))
            };
            list = list.iter().flat_map(ways).collect();
        }
        list.retain(|crossing| crossing.used() != 0 || width == 0);
        list.sort_by_cached_key(|crossing| (width - crossing.links().count(), crossing.used().count_ones()));
        Self { numbers: list.iter().copied().zip(0..).collect(), list, width: width as u8 }
    }

    pub fn list(&self) -> &[Partition] {
        &self.list
    }

    pub fn number(&self, crossing: Partition) -> Option<Crossing> {
        self.numbers.get(&crossing).copied()
    }

    /// For each, those on the other side that make one tree with it.
    pub fn partners(&self) -> Vec<Vec<Crossing>> {
        let shapes: Vec<_> = self.list.iter().map(|way| (way.used(), way.links().count() as u32)).collect();
        let mut partners = vec![Vec::new(); self.list.len()];
        for (a, &(used, links)) in shapes.iter().enumerate() {
            for (b, other) in shapes[..=a].iter().enumerate() {
                if links + other.1 + 1 == (used | other.0).count_ones()
                    && self.list[a].united(self.list[b]).is_one_block()
                {
                    partners[a].push(b as Crossing);
                    partners[b].extend((a != b).then_some(a as Crossing));
                }
            }
        }
        partners
    }

    /// The cases that ask a little less of a region, and are earlier in the list. One that joins two blocks names them.
    pub fn easier(&self, case: Partition) -> Vec<(Crossing, Option<[u8; 2]>)> {
        let mut easier = Vec::new();
        for leader in leaders(case) {
            let later = leaders(case).filter(|&other| other > leader);
            easier.extend(later.map(|other| (case.joined(leader, other), Some([leader, other]))));
            let unused = members(places(0..self.width) & !case.used());
            easier.extend(unused.map(|place| (case.with(places([place])).joined(leader, place), None)));
            if case.block(leader) == places([leader]) {
                let rest = Partition::default().with(case.used() & !places([leader]));
                easier.push((case.links().fold(rest, |rest, [a, b]| rest.joined(a, b)), None));
            }
        }
        easier.into_iter().filter_map(|(case, joined)| Some((self.number(case)?, joined))).collect()
    }

    /// The pairs of places of which any one, if joined, makes a forest that crosses as `from` serve for the easier `to`.
    pub fn step(from: Partition, to: Partition) -> impl Iterator<Item = [u8; 2]> {
        let all = from.used() | to.used();
        let (dropped, from, to) = (all & !to.used(), from.with(all), to.with(all));
        let is_new = move |&[a, b]: &[u8; 2]| {
            from.leader(a) != from.leader(b) && (to.leader(a) == to.leader(b) || dropped == places([a]))
        };
        members(all).flat_map(move |a| members(all).map(move |b| [a, b])).filter(is_new)
    }
}

fn leaders(partition: Partition) -> impl Iterator<Item = u8> {
    members(partition.used()).filter(move |&place| partition.leader(place) == place)
}
