//! Lists the subtrees that a full component of an optimal tree may have, and sees that the kept edges suffice.
//!
//! A *subtree* joins a set of terminals, its leaves, to one more vertex, where the rest of the tree begins. It passes no
//! terminal. A *mark* is twice the least cost of one, plus 1 if each of that cost strays from the kept edges.

mod ground;
mod growth;
mod windows;

pub(crate) use windows::kept_graph;

use super::parallel::Account;
use crate::format::{Listing, Window, WindowReceipt};
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, Graph, Stop, Vertex};
use ground::{Ground, Rank};
use growth::{Grower, Pair};
use rustc_hash::FxHashMap;
use windows::View;

/// A mark, and a vertex or the number of a set.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Entry(u64, u32);

#[derive(Default)]
struct Set {
    /// Sorted.
    ranks: Box<[Rank]>,
    /// Whatever parts a forest leaves them in, those can be joined for this.
    worth: Cost,
    entries: Box<[Entry]>,
    /// The windows that have every vertex of its subtrees.
    sharers: u64,
}

/// The sets of one size.
struct Size {
    sets: Vec<Set>,
    /// Their ranks again, close together.
    ranks: Vec<Rank>,
    width: usize,
    /// Their entries by vertex, each with the number of its set, and where each vertex's begin.
    entries: Vec<Entry>,
    begins: Vec<u32>,
}

impl Size {
    fn new(mut sets: Vec<Set>, vertices: usize) -> Option<Self> {
        sets.retain(|set| !set.entries.is_empty());
        let width = sets.first()?.ranks.len();
        let ranks = sets.iter().flat_map(|set| &set.ranks).copied().collect();
        let mut begins = vec![0; vertices + 1];
        sets.iter().flat_map(|set| &set.entries).for_each(|entry| begins[entry.1 as usize] += 1);
        let total = begins.iter_mut().fold(0, |before, end| (*end += before, *end).1);
        let mut entries = vec![Entry::default(); total as usize];
        for (number, set) in sets.iter().enumerate().rev() {
            for &Entry(mark, vertex) in &set.entries {
                begins[vertex as usize] -= 1;
                entries[begins[vertex as usize] as usize] = Entry(mark, number as u32);
            }
        }
        Some(Self { sets, ranks, width, entries, begins })
    }

    fn ranks_of(&self, number: u32) -> &[Rank] {
        &self.ranks[self.width * number as usize..][..self.width]
    }

    fn at(&self, vertex: Vertex) -> &[Entry] {
        &self.entries[self.begins[vertex as usize] as usize..self.begins[vertex as usize + 1] as usize]
    }

    /// A component of an optimal tree is a subtree from each of its terminals, at one cost. The home of the lowest
    /// answers for it.
    fn confirm(&self, ground: &Ground) -> Checked {
        let mut seen = FxHashMap::<_, (usize, bool)>::default();
        for (rank, &terminal) in (0..).zip(&ground.ranked) {
            for &Entry(mark, number) in self.at(terminal).iter().filter(|entry| entry.0 > 0) {
                let mut ranks = [self.ranks_of(number), &[rank]].concat();
                ranks.sort_unstable();
                let (count, is_kept) = seen.entry((ranks, mark / 2)).or_default();
                (*count, *is_kept) = (*count + 1, *is_kept || mark % 2 == 0);
            }
        }
        let View { window, own, .. } = ground.view;
        let is_own = |ranks: &[Rank]| {
            let terminals = ranks.iter().map(|&rank| ground.ranked[rank as usize]);
            let lowest = terminals.min_by_key(|&terminal| window.vertices[terminal as usize]);
            lowest.is_some_and(|lowest| ground.view.home_of(lowest) == *own)
        };
        let is_lost = (seen.iter())
            .any(|((ranks, _), &(count, is_kept))| count == ranks.len() && !is_kept && is_own(ranks));
        ensure!(!is_lost, "a component that may be needed is not kept");
        Ok(())
    }
}

pub(crate) fn check(graph: &Graph, listing: &Listing, stop: Stop) -> Checked {
    windows::check_fit(graph, listing)?;
    for window in &listing.windows {
        let view = &View::new(graph, listing, window)?;
        if window.receipt.is_none_or(|receipt| receipt != view.receipt()) {
            list(view, Meter::new(window.work, stop))?;
        }
    }
    Ok(())
}

/// Checks one window, for which the graph needs only the edges within it, and the listing no windows. Returns its
/// receipt, and the least `work` with which it can pass.
pub fn check_window(
    graph: &Graph,
    listing: &Listing,
    window: &Window,
    stop: Stop,
) -> Checked<(WindowReceipt, u64)> {
    let view = &View::new(graph, listing, window)?;
    Ok((view.receipt(), list(view, Meter::new(u64::MAX, stop))?))
}

/// Returns its work.
fn list(view: &View, meter: Meter) -> Checked<u64> {
    let (account, vertices) = (Account::new(meter), view.window.vertices.len());
    let ground = &Ground::new(view, &mut account.tally())?;
    let mut grower = Grower::new(ground, account.tally());
    // By size, from 1. `None` for a size that has no sets.
    let mut sizes: Vec<Option<Size>> = Vec::new();
    let mut largest = 1;
    while sizes.len() < 2 * largest {
        let plans = if sizes.is_empty() {
            (0..ground.ranked.len() as Rank).map(|rank| (vec![rank], Vec::new())).collect()
        } else {
            plan(&sizes, &mut grower)?
        };
        let paths = sizes.first().and_then(Option::as_ref);
        let sets = plans.into_iter().map(|(ranks, pairs)| grower.grow(ranks, &pairs, paths));
        let size = Size::new(sets.collect::<Checked<_>>()?, vertices);
        if let Some(size) = &size {
            size.confirm(ground)?;
            largest = sizes.len() + 1;
        }
        sizes.push(size);
        grower.tally.hold(4 * vertices);
        grower.tally.spend(vertices)?;
    }
    grower.tally.settle()?;
    Ok(account.meter().spent())
}

/// The sets of the next size, each with its pairs.
fn plan<'s>(sizes: &'s [Option<Size>], grower: &mut Grower) -> Checked<Vec<(Vec<Rank>, Vec<Pair<'s>>)>> {
    let mut pairs = Vec::new();
    for sides in sizes.iter().rev().zip(sizes).take(sizes.len().div_ceil(2)) {
        let (Some(large), Some(small)) = sides else { continue };
        for (number, set) in (0..).zip(&large.sets) {
            grower.pair(
                set,
                small,
                if std::ptr::eq(large, small) { number } else { u32::MAX },
                &mut pairs,
            )?;
        }
    }
    let (mut plans, mut numbers) = (Vec::<(Vec<Rank>, Vec<Pair>)>::new(), FxHashMap::default());
    for pair in pairs {
        let mut ranks = pair.sets.map(|set| &set.ranks[..]).concat();
        ranks.sort_unstable();
        let number = *numbers.entry(ranks).or_insert_with_key(|ranks| {
            plans.push((ranks.clone(), Vec::new()));
            plans.len() - 1
        });
        plans[number].1.push(pair);
    }
    Ok(plans)
}
