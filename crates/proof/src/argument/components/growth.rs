//! Pairs sets, and grows the subtrees of their union.
//!
//! Each limit here is a cost for which a forest can be mended once it has lost the subtree. So a subtree that costs more
//! is in no optimal tree.

use super::ground::{Entry, Ground, Rank};
use super::marks::{Set, Size};
use super::traces::Regions;
use crate::argument::parallel::Tally;
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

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

    /// The same without a branch.
    #[inline]
    fn entry_or(&mut self, place: u32, first: T) -> &mut T {
        let (round, value) = &mut self.values[place as usize];
        (*round, *value) = (self.round, std::hint::select_unpredictable(*round == self.round, *value, first));
        value
    }
}

pub(super) struct Grower<'g, 'm> {
    ground: &'g Ground<'g>,
    pub tally: Tally<'g, 'm>,
    /// By rank, the bottleneck to the set in hand.
    bottlenecks: Notes<Cost>,
    regions: Regions,
    /// The smaller sets that may meet the set in hand, and whether each is among those.
    partners: Vec<u32>,
    are_tried: Notes<bool>,
    limits: Notes<Limit>,
    /// By vertex, the marks of one set of a pair, or `u64::MAX`.
    halves: Vec<u64>,
    queue: VecDeque<(u64, Vertex)>,
    heap: BinaryHeap<Reverse<(u64, Vertex)>>,
    reached: Vec<Vertex>,
    entries: Vec<Entry>,
}

/// The least mark that is not wanted at a vertex.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Limit {
    mark: u64,
    /// Whether the terminals nearby have had their say in it.
    is_settled: bool,
    /// Whether it is the set's own mark there.
    is_reached: bool,
}

const OPEN: Limit = Limit { mark: u64::MAX, is_settled: false, is_reached: false };

/// The least mark of anything that costs more.
fn beyond(cost: Cost) -> u64 {
    2 * cost + 2
}

fn sum(a: u64, b: u64) -> u64 {
    (a + (b & !1)) | b & 1
}

impl<'g, 'm> Grower<'g, 'm> {
    pub fn new(ground: &'g Ground, tally: Tally<'g, 'm>) -> Self {
        let (bottlenecks, are_tried, limits) = (Notes::new(), Notes::new(), Notes::new());
        let halves = vec![u64::MAX; ground.nearest.len()];
        Self {
            ground,
            tally,
            bottlenecks,
            regions: Regions::new(ground),
            partners: Vec::new(),
            are_tried,
            limits,
            halves,
            queue: VecDeque::new(),
            heap: BinaryHeap::new(),
            reached: Vec::new(),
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
        let Self { ground, bottlenecks, partners, are_tried, halves, .. } = self;
        let (before, mut work) = (found.len(), 0);
        for &(region, own) in &set.traces {
            own.find_partners(&small.traces[region as usize], partners);
            work += 4 + small.traces[region as usize].len() / 2;
        }
        work += partners.len();
        are_tried.start(small.sets.len());
        partners
            .retain(|&number| number < below && !std::mem::replace(are_tried.entry(number, || false), true));
        if partners.is_empty() {
            return self.tally.spend(1 + work);
        }
        bottlenecks.start(ground.ranked.len());
        let inner = set.entries.iter().filter(|entry| ground.rank_of(entry.1).is_none());
        inner.for_each(|entry| halves[entry.1 as usize] = entry.0);
        work += 4 * set.entries.len();
        for number in partners.drain(..) {
            let (other, mut gap) = (&small.sets[number as usize], Cost::MAX);
            for &rank in &other.ranks {
                gap = gap.min(*bottlenecks.entry(rank, || ground.bottleneck_to(&set.ranks, rank)));
            }
            let (limits, mut entries) =
                ([beyond(set.worth + gap), beyond(other.worth + gap)], other.entries.iter());
            if gap > 0 && entries.any(|entry| halves[entry.1 as usize] < limits[0] && entry.0 < limits[1]) {
                found.push(Pair { sets: [set, other], gap });
            }
            work += 8 * other.ranks.len() + other.entries.len() - entries.len();
        }
        set.entries.iter().for_each(|entry| halves[entry.1 as usize] = u64::MAX);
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
            self.unite(pair, paths, &mut starts)?;
        }
        worth = starts.iter().fold(worth, |worth, start| worth.min(start.0 / 2));
        starts.drain(..).for_each(|Entry(mark, vertex)| self.reach(vertex, mark, (&ranks, worth), paths));
        let (mut entries, mut work, mut taken) = (starts, 0, 0);
        while let Some((mark, vertex)) = self.take(&mut taken) {
            if self.limits.entry(vertex, || OPEN).mark == mark
                && (mark == 0 || ground.rank_of(vertex).is_none())
            {
                for &Entry(length, next) in ground.links(vertex) {
                    self.reach(next, sum(mark, length), (&ranks, worth), paths);
                }
                work +=
                    40 + 5 * (ground.links(vertex).len() + paths.map_or(0, |paths| paths.at(vertex).len()));
            }
        }
        entries.extend(
            self.reached.drain(..).map(|vertex| Entry(self.limits.entry(vertex, || OPEN).mark, vertex)),
        );
        self.tally.spend(work)?;
        let halves = pairs.iter().flat_map(|pair| pair.sets).fold(u64::MAX, |all, half| all & half.sharers);
        let (homes, sharers) = entries.iter().fold((0, halves), |(homes, sharers), entry| {
            let [home, holders] = ground.holders[entry.1 as usize];
            (homes | home, sharers & holders)
        });
        ensure!(
            homes & ground.view.own == 0 || homes & !sharers == 0,
            "a subtree leaves for a window that may lack it"
        );
        let traces = self.regions.traces(&ranks, entries.iter().map(|entry| entry.1));
        self.tally
            .hold(size_of_val(&entries[..]) * (1 + usize::from(paths.is_none())) + size_of_val(&*traces));
        let set = Set { ranks: ranks.into(), worth, entries: entries.drain(..).collect(), traces, sharers };
        self.entries = entries;
        Ok(set)
    }

    /// A vertex is queued again whenever its mark falls, so any order gives the same marks. Sorting pays only once
    /// that has happened often.
    #[inline]
    fn take(&mut self, taken: &mut usize) -> Option<(u64, Vertex)> {
        if *taken <= 2 * self.reached.len() {
            *taken += 1;
            return self.queue.pop_front();
        }
        *taken = usize::MAX;
        self.queue.drain(..).for_each(|next| self.heap.push(Reverse(next)));
        self.heap.pop().map(|next| next.0)
    }

    /// A subtree starts where both sets have one. Where either has one, the other's terminals can be joined to that.
    fn unite(&mut self, Pair { sets, gap }: &Pair, paths: Option<&Size>, starts: &mut Vec<Entry>) -> Checked {
        let mut lower = |own: &Set, other: &Set| {
            for &Entry(mark, vertex) in &own.entries {
                let limit = self.limits.entry_or(vertex, OPEN);
                *limit = Limit { mark: beyond(mark / 2 + other.worth + gap).min(limit.mark), ..OPEN };
            }
        };
        lower(sets[0], sets[1]);
        // One terminal has the most entries of all, and `reach` sets a limit that is no higher than theirs.
        if let (&[rank], Some(paths)) = (&sets[1].ranks[..], paths) {
            let mut work = 0;
            for &Entry(mark, vertex) in &sets[0].entries {
                if let Some(path) = paths.at(vertex).iter().find(|path| path.1 == rank)
                    && self.ground.rank_of(vertex).is_none()
                {
                    starts.push(Entry(sum(mark, path.0), vertex));
                }
                work += 8 + paths.at(vertex).len() / 2;
            }
            return self.tally.spend(work);
        }
        lower(sets[1], sets[0]);
        sets[1].entries.iter().for_each(|entry| self.halves[entry.1 as usize] = entry.0);
        for &Entry(mark, vertex) in &sets[0].entries {
            let half = self.halves[vertex as usize];
            starts.extend(
                (half < u64::MAX && self.ground.rank_of(vertex).is_none())
                    .then(|| Entry(sum(mark, half), vertex)),
            );
        }
        sets[1].entries.iter().for_each(|entry| self.halves[entry.1 as usize] = u64::MAX);
        self.tally.spend(8 * (sets[0].entries.len() + sets[1].entries.len()))
    }

    /// The set's terminals can be joined for its worth. The vertex can then be joined to them by its way to any terminal,
    /// or by a stretch between that one and theirs.
    #[inline(always)]
    fn reach(&mut self, vertex: Vertex, mark: u64, (ranks, worth): (&[Rank], Cost), paths: Option<&Size>) {
        let Self { ground, bottlenecks, limits, .. } = self;
        let limit = limits.entry(vertex, || OPEN);
        if mark < limit.mark && !limit.is_settled {
            let mut through = |rank, distance: Cost| {
                distance.max(*bottlenecks.entry(rank, || ground.bottleneck_to(ranks, rank)))
            };
            let stretch = if let Some(rank) = ground.rank_of(vertex) {
                Some(through(rank, 0))
            } else if let Some(paths) = paths {
                paths.at(vertex).iter().map(|&Entry(mark, rank)| through(rank, mark / 2)).min()
            } else {
                let (distance, terminal) = ground.nearest[vertex as usize];
                ground.rank_of(terminal).map(|rank| through(rank, distance))
            };
            // No subtree comes back to a terminal of its own.
            let most = stretch.map(|stretch| if stretch == 0 { 0 } else { worth + stretch });
            (limit.mark, limit.is_settled) = (most.map_or(u64::MAX, beyond).min(limit.mark), true);
        }
        if mark < limit.mark {
            if !limit.is_reached {
                self.reached.push(vertex);
            }
            (limit.mark, limit.is_reached) = (mark, true);
            self.queue.push_back((mark, vertex));
        }
    }
}
