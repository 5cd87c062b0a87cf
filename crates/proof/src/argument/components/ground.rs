//! A window's graph with noise on its costs, and the bottlenecks between its terminals.

use super::windows::{View, Way};
use crate::argument::parallel::Tally;
use crate::format::Ends;
use crate::rejection::ensure;
use crate::sets::Sets;
use crate::{Checked, Cost, MAX_COST, Vertex};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The terminals sit in a row, such that the bottleneck of two is the widest gap between them.
pub(super) type Rank = u32;

/// A mark, and a vertex or a rank.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(super) struct Entry(pub u64, pub u32);

pub(super) struct Ground<'v> {
    pub view: &'v View<'v>,
    /// Each edge twice, with its far end and its mark, and where each vertex's begin.
    links: Vec<Entry>,
    begins: Vec<usize>,
    /// For each vertex, the distance to its nearest terminal, and the lowest of those.
    pub nearest: Vec<(Cost, Vertex)>,
    pub ranked: Vec<Vertex>,
    ranks: Vec<Option<Rank>>,
    /// For each vertex, its home and the windows that are known to have it.
    pub holders: Vec<[u64; 2]>,
    /// `widest[k][rank]` is the widest of the 2^k gaps that follow the rank.
    widest: Vec<Vec<Cost>>,
}

impl<'v> Ground<'v> {
    pub fn new(view: &'v View, tally: &mut Tally) -> Checked<Self> {
        let View { graph, listing, window, .. } = view;
        let (shift, count) = (listing.shift, window.vertices.len());
        tally.spend(8 * graph.vertex_count() + 64 * listing.added.len())?;
        let mut room = (MAX_COST / 4) >> shift;
        // An edge is met from both ends, and takes room once.
        let mut noisy = |ends: Ends, cost: Cost, is_paid: bool| {
            ensure!(is_paid || cost < room, "the costs are too large");
            room -= if is_paid { 0 } else { cost + 1 };
            view.noise.on(ends, cost)
        };
        listing.added.iter().try_for_each(|&(ends, cost)| noisy(ends, cost, false).map(drop))?;
        let kept: FxHashSet<_> = window.kept.iter().collect();
        let mut has_kept = vec![false; count];
        window
            .kept
            .iter()
            .flatten()
            .filter_map(|&end| view.number_of(end))
            .for_each(|end| has_kept[end as usize] = true);
        let (mut links, mut begins) = (Vec::new(), vec![0]);
        for (&vertex, has_kept) in window.vertices.iter().zip(has_kept) {
            tally.spend(8 * graph.links(vertex).len())?;
            for &(next, cost) in graph.links(vertex) {
                let Some(number) = view.number_of(next) else { continue };
                let strays = !has_kept || !kept.contains(&[vertex.min(next), vertex.max(next)]);
                links
                    .push(Entry(2 * noisy([vertex, next], cost, next < vertex)? + u64::from(strays), number));
            }
            begins.push(links.len());
        }
        let (nearest, ranks) = (vec![(Cost::MAX, Vertex::MAX); count], vec![None; count]);
        let holders =
            (0..count as Vertex).map(|number| [view.home_of(number), view.sharers_of(number)]).collect();
        let mut ground =
            Self { view, holders, links, begins, nearest, ranked: Vec::new(), ranks, widest: Vec::new() };
        let terminals = (0..).zip(&window.vertices).filter(|&(_, &vertex)| graph.is_terminal(vertex));
        let terminals: Vec<_> = terminals.map(|(number, _)| number).collect();
        ground.find_nearest(&terminals, tally)?;
        ground.rank_terminals(&terminals, view.added_ways.clone());
        Ok(ground)
    }

    #[inline]
    pub fn links(&self, vertex: Vertex) -> &[Entry] {
        &self.links[self.begins[vertex as usize]..self.begins[vertex as usize + 1]]
    }

    #[inline]
    pub fn rank_of(&self, vertex: Vertex) -> Option<Rank> {
        self.ranks[vertex as usize]
    }

    #[inline]
    pub fn bottleneck(&self, a: Rank, b: Rank) -> Cost {
        let (left, right) = (a.min(b) as usize, a.max(b) as usize);
        let Some(k) = (right - left).checked_ilog2() else { return 0 };
        self.widest[k as usize][left].max(self.widest[k as usize][right - (1 << k)])
    }

    /// The least from a terminal to any of these sorted ones.
    #[inline]
    pub fn bottleneck_to(&self, ranks: &[Rank], rank: Rank) -> Cost {
        let (before, after) = ranks.split_at(ranks.iter().filter(|&&other| other < rank).count());
        let to = |other: Option<&Rank>| other.map_or(Cost::MAX, |&other| self.bottleneck(rank, other));
        to(before.last()).min(to(after.first()))
    }

    fn find_nearest(&mut self, terminals: &[Vertex], tally: &mut Tally) -> Checked {
        terminals.iter().for_each(|&terminal| self.nearest[terminal as usize] = (0, terminal));
        let mut queue: BinaryHeap<_> = terminals.iter().map(|&terminal| Reverse((0, terminal))).collect();
        while let Some(Reverse((reached, vertex))) = queue.pop() {
            let (distance, terminal) = self.nearest[vertex as usize];
            for slot in (self.begins[vertex as usize]..self.begins[vertex as usize + 1])
                .take_while(|_| reached == distance)
            {
                let Entry(mark, next) = self.links[slot];
                let (way, known) = ((distance + mark / 2, terminal), &mut self.nearest[next as usize]);
                if way.0 < known.0 {
                    queue.push(Reverse((way.0, next)));
                }
                *known = way.min(*known);
            }
            tally.spend(64)?;
        }
        Ok(())
    }

    /// Kruskal's algorithm on the ways from one terminal's region to another's puts rows end to end.
    fn rank_terminals(&mut self, terminals: &[Vertex], mut ways: Vec<Way>) {
        for (vertex, &(near, from)) in (0..).zip(&self.nearest) {
            for &Entry(mark, next) in self.links(vertex) {
                let (far, to) = self.nearest[next as usize];
                ways.extend((from < to).then(|| (near + mark / 2 + far, from, to)));
            }
        }
        ways.sort_unstable_by_key(|way| way.0);
        // Each terminal with the gap before it. No subtree spans one that stays endless.
        let mut rows: FxHashMap<_, _> = terminals.iter().map(|&end| (end, vec![(end, Cost::MAX)])).collect();
        let mut sets = Sets::new(self.nearest.len());
        for (length, from, to) in ways {
            let roots = [sets.root(from), sets.root(to)];
            if sets.join(from, to, length) {
                let mut both = roots.map(|root| rows.remove(&root).unwrap_or_default());
                both.sort_by_key(Vec::len);
                let [mut short, mut long] = both;
                short[0].1 = length;
                long.append(&mut short);
                rows.insert(sets.root(from), long);
            }
        }
        let (ranked, gaps): (Vec<_>, Vec<_>) = rows.into_values().flatten().unzip();
        (0..).zip(&ranked).for_each(|(rank, &terminal)| self.ranks[terminal as usize] = Some(rank));
        let double = |(span, gaps): &(usize, Vec<Cost>)| {
            let wider = gaps.iter().zip(gaps.get(*span..)?).map(|(&a, &b)| a.max(b));
            Some((2 * span, wider.collect()))
        };
        self.widest = std::iter::successors(Some((1, gaps.into_iter().skip(1).collect())), double)
            .map(|pair| pair.1)
            .collect();
        self.ranked = ranked;
    }
}
