//! Pairs sets, and grows the subtrees of their union.
//!
//! Each limit here is a cost for which a forest can be mended once it has lost the subtree. So a subtree that costs more
//! is in no optimal tree.

use super::ground::{Entry, Ground, Rank};
use super::marks::{Set, Size};
use crate::argument::parallel::Tally;
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Copy)]
pub(super) struct Pair<'s> {
    pub sets: [&'s Set; 2],
    /// The least bottleneck between the two.
    gap: Cost,
}

/// Values that are forgotten all at once.
struct Notes<T> {
    round: u32,
    values: Vec<(u32, T)>,
}

impl<T: Copy + Default> Notes<T> {
    fn new() -> Self {
        Self { round: 0, values: Vec::new() }
    }

    fn start(&mut self, count: usize) {
        self.round = self.round.checked_add(1).unwrap_or_else(|| (self.values.clear(), 1).1);
        self.values.resize(self.values.len().max(count), Default::default());
    }

    #[inline]
    fn entry(&mut self, place: u32, first: impl FnOnce() -> T) -> &mut T {
        let (round, value) = &mut self.values[place as usize];
        if *round != self.round {
            (*round, *value) = (self.round, first());
        }
        value
    }
}

pub(super) struct Grower<'g, 'm> {
    ground: &'g Ground<'g>,
    pub tally: Tally<'g, 'm>,
    /// By rank, the bottleneck to the set in hand.
    bottlenecks: Notes<Cost>,
    /// By smaller set, the gap and the greatest mark that it may have. A gap of 0 rules it out.
    partners: Notes<(Cost, u64)>,
    /// By vertex, the least mark that is not wanted, and whether the terminals nearby have had their say in that.
    limits: Notes<(u64, bool)>,
    halves: Vec<u64>,
    queue: BinaryHeap<Reverse<(u64, Vertex)>>,
    entries: Vec<Entry>,
}

const OPEN: (u64, bool) = (u64::MAX, false);

/// The least mark of anything that costs more.
fn beyond(cost: Cost) -> u64 {
    2 * cost + 2
}

fn sum(a: u64, b: u64) -> u64 {
    (a + (b & !1)) | b & 1
}

impl<'g, 'm> Grower<'g, 'm> {
    pub fn new(ground: &'g Ground, tally: Tally<'g, 'm>) -> Self {
        let (bottlenecks, partners, limits) = (Notes::new(), Notes::new(), Notes::new());
        let halves = vec![0; ground.nearest.len()];
        Self {
            ground,
            tally,
            bottlenecks,
            partners,
            limits,
            halves,
            queue: BinaryHeap::new(),
            entries: vec![],
        }
    }

    /// Finds the sets of `small`, with numbers `below` this, that meet `set` at a non-terminal. Neither subtree may cost
    /// more than its set's worth and the gap, since that would join its terminals to the other's.
    pub fn pair<'s>(
        &mut self,
        set: &'s Set,
        small: &'s Size,
        below: u32,
        found: &mut Vec<Pair<'s>>,
    ) -> Checked {
        let Self { ground, bottlenecks, partners, .. } = self;
        bottlenecks.start(ground.ranked.len());
        partners.start(small.sets.len());
        let (before, mut work) = (found.len(), 0);
        for &Entry(own, vertex) in &set.entries {
            let there = small.at(vertex);
            work += 4 * (1 + there.len());
            for &Entry(other, number) in there.iter().take_while(|entry| entry.1 < below) {
                let (gap, limit) = partners.entry(number, || {
                    let mut gap = Cost::MAX;
                    for &rank in small.ranks_of(number) {
                        work += 8;
                        gap = gap.min(*bottlenecks.entry(rank, || ground.bottleneck_to(&set.ranks, rank)));
                        if gap == 0 {
                            return (0, 0);
                        }
                    }
                    (gap, beyond(small.sets[number as usize].worth + gap))
                });
                if other < *limit && own < beyond(set.worth + *gap) && ground.rank_of(vertex).is_none() {
                    found.push(Pair { sets: [set, &small.sets[number as usize]], gap: *gap });
                    *limit = 0;
                }
            }
        }
        self.tally.hold((found.len() - before) * (128 + 16 * set.ranks.len()));
        self.tally.spend(work)
    }

    /// `paths` are the sets of one terminal, unless this is one of them.
    pub fn grow(&mut self, ranks: Vec<Rank>, pairs: &[Pair], paths: Option<&Size>) -> Checked<Set> {
        let ground = self.ground;
        self.bottlenecks.start(ground.ranked.len());
        self.limits.start(ground.nearest.len());
        let mut starts = std::mem::take(&mut self.entries);
        starts.extend(paths.is_none().then(|| Entry(0, ground.ranked[ranks[0] as usize])));
        let mut worth = ranks.iter().zip(&ranks[1..]).map(|(&a, &b)| ground.bottleneck(a, b)).sum::<Cost>();
        for pair in pairs {
            worth = worth.min(pair.sets[0].worth + pair.sets[1].worth + pair.gap);
            self.unite(pair, &mut starts)?;
        }
        worth = starts.iter().fold(worth, |worth, start| worth.min(start.0 / 2));
        starts.drain(..).for_each(|Entry(mark, vertex)| self.reach(vertex, mark, (&ranks, worth), paths));
        let (mut entries, mut work) = (starts, 0);
        while let Some(Reverse((mark, vertex))) = self.queue.pop() {
            if self.limits.entry(vertex, || OPEN).0 == mark {
                entries.push(Entry(mark, vertex));
                for &Entry(length, next) in
                    ground.links(vertex).iter().take_while(|_| mark == 0 || ground.rank_of(vertex).is_none())
                {
                    self.reach(next, sum(mark, length), (&ranks, worth), paths);
                }
                work +=
                    64 + 8 * (ground.links(vertex).len() + paths.map_or(0, |paths| paths.at(vertex).len()));
            }
        }
        self.tally.hold(2 * size_of_val(&entries[..]));
        self.tally.spend(work)?;
        let halves = pairs.iter().flat_map(|pair| pair.sets).fold(u64::MAX, |all, half| all & half.sharers);
        let (homes, sharers) = entries.iter().fold((0, halves), |(homes, sharers), entry| {
            (homes | ground.view.home_of(entry.1), sharers & ground.view.sharers_of(entry.1))
        });
        ensure!(
            homes & ground.view.own == 0 || homes & !sharers == 0,
            "a subtree leaves for a window that may lack it"
        );
        let set = Set { ranks: ranks.into(), worth, entries: entries.drain(..).collect(), sharers };
        self.entries = entries;
        Ok(set)
    }

    /// A subtree starts where both sets have one. Where either has one, the other's terminals can be joined to that.
    fn unite(&mut self, Pair { sets, gap }: &Pair, starts: &mut Vec<Entry>) -> Checked {
        for (own, other) in [(sets[0], sets[1]), (sets[1], sets[0])] {
            for &Entry(mark, vertex) in &own.entries {
                let limit = &mut self.limits.entry(vertex, || OPEN).0;
                *limit = beyond(mark / 2 + other.worth + gap).min(*limit);
            }
        }
        sets[1].entries.iter().for_each(|entry| self.halves[entry.1 as usize] = entry.0);
        for &Entry(mark, vertex) in &sets[0].entries {
            let half = self.halves[vertex as usize];
            starts.extend(
                (half > 0 && self.ground.rank_of(vertex).is_none()).then(|| Entry(sum(mark, half), vertex)),
            );
        }
        sets[1].entries.iter().for_each(|entry| self.halves[entry.1 as usize] = 0);
        self.tally.spend(8 * (sets[0].entries.len() + sets[1].entries.len()))
    }

    /// The set's terminals can be joined for its worth. The vertex can then be joined to them by its way to any terminal,
    /// or by a stretch between that one and theirs.
    #[inline]
    fn reach(&mut self, vertex: Vertex, mark: u64, (ranks, worth): (&[Rank], Cost), paths: Option<&Size>) {
        let Self { ground, bottlenecks, limits, .. } = self;
        let (limit, is_settled) = limits.entry(vertex, || OPEN);
        if mark < *limit && !*is_settled {
            let mut through = |rank, distance: Cost| {
                distance.max(*bottlenecks.entry(rank, || ground.bottleneck_to(ranks, rank)))
            };
            let stretch = if let Some(rank) = ground.rank_of(vertex) {
                Some(through(rank, 0))
            } else if let Some(paths) = paths {
                paths
                    .at(vertex)
                    .iter()
                    .map(|&Entry(mark, number)| through(paths.ranks_of(number)[0], mark / 2))
                    .min()
            } else {
                let (distance, terminal) = ground.nearest[vertex as usize];
                ground.rank_of(terminal).map(|rank| through(rank, distance))
            };
            // No subtree comes back to a terminal of its own.
            let most = stretch.map(|stretch| if stretch == 0 { 0 } else { worth + stretch });
            (*limit, *is_settled) = (most.map_or(*limit, |most| beyond(most).min(*limit)), true);
        }
        if mark < *limit {
            *limit = mark;
            self.queue.push(Reverse((mark, vertex)));
        }
    }
}
