//! Lists the subtrees that a full component of an optimal tree may have, and sees that the kept edges suffice.
//!
//! A *subtree* joins a set of terminals, its leaves, to one more vertex, where the rest of the tree begins. It passes no
//! terminal. A *mark* is twice the least cost of one, plus 1 if each of that cost strays from the kept edges.

mod ground;
mod growth;

use super::crew::{self, Account, share};
use crate::format::{Ends, Listing};
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, Graph, Stop, Vertex};
use ground::{Ground, Seat};
use growth::{Grower, Pair};
use rustc_hash::FxHashMap;

const SETS_PER_TASK: usize = 16;

/// A mark, and a vertex or the number of a set.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Entry(u64, u32);

#[derive(Default)]
struct Set {
    /// Sorted.
    seats: Box<[Seat]>,
    /// Whatever parts a forest leaves them in, those can be joined for this.
    worth: Cost,
    entries: Box<[Entry]>,
}

/// The sets of one size.
struct Size {
    sets: Vec<Set>,
    /// Their seats again, close together.
    seats: Vec<Seat>,
    width: usize,
    /// Their entries by vertex, each with the number of its set, and where each vertex's begin.
    entries: Vec<Entry>,
    begins: Vec<u32>,
}

impl Size {
    fn new(mut sets: Vec<Set>, vertices: usize) -> Option<Self> {
        sets.retain(|set| !set.entries.is_empty());
        let width = sets.first()?.seats.len();
        let seats = sets.iter().flat_map(|set| &set.seats).copied().collect();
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
        Some(Self { sets, seats, width, entries, begins })
    }

    fn seats_of(&self, number: u32) -> &[Seat] {
        &self.seats[self.width * number as usize..][..self.width]
    }

    fn at(&self, vertex: Vertex) -> &[Entry] {
        &self.entries[self.begins[vertex as usize] as usize..self.begins[vertex as usize + 1] as usize]
    }

    /// A component of an optimal tree is a subtree from each of its terminals, at one cost.
    fn confirm(&self, ground: &Ground) -> Checked {
        let mut seen = FxHashMap::<_, (usize, bool)>::default();
        for (seat, &terminal) in (0..).zip(&ground.seated) {
            for &Entry(mark, number) in self.at(terminal).iter().filter(|entry| entry.0 > 0) {
                let mut seats = [self.seats_of(number), &[seat]].concat();
                seats.sort_unstable();
                let (count, is_kept) = seen.entry((seats, mark / 2)).or_default();
                (*count, *is_kept) = (*count + 1, *is_kept || mark % 2 == 0);
            }
        }
        let is_lost = seen.iter().any(|((seats, _), &(count, is_kept))| count == seats.len() && !is_kept);
        ensure!(!is_lost, "a component that may be needed is not kept");
        Ok(())
    }
}

pub(crate) fn check(graph: &Graph, listing: &Listing, stop: Stop) -> Checked {
    // The count of work depends a little on the threads, so a stated one is held against one thread's.
    let threads = if listing.work == u64::MAX { crew::threads() } else { 1 };
    list(graph, listing, threads, &Account::new(Meter::new(listing.work, stop)))
}

/// The least `work` with which the listing can pass. It is too little if the count is stopped.
pub fn measure_listing(listing: &Listing, graph: &Graph, stop: Stop) -> u64 {
    let account = Account::new(Meter::new(u64::MAX, stop));
    _ = list(graph, listing, 1, &account);
    account.meter().spent()
}

fn list(graph: &Graph, listing: &Listing, threads: usize, account: &Account) -> Checked {
    let ground = &Ground::new(graph, &kept_graph(graph, listing)?, listing.shift, &mut account.tally())?;
    let mut growers: Vec<_> = (0..threads).map(|_| Grower::new(ground, account.tally())).collect();
    // By size, from 1. `None` for a size that has no sets.
    let mut sizes: Vec<Option<Size>> = Vec::new();
    let mut largest = 1;
    while sizes.len() < 2 * largest {
        let mut plans = if sizes.is_empty() {
            (0..ground.seated.len() as Seat).map(|seat| (vec![seat], Vec::new())).collect()
        } else {
            plan(&sizes, &mut growers)?
        };
        let mut sets: Vec<_> = plans.iter().map(|_| Set::default()).collect();
        let paths = sizes.first().and_then(Option::as_ref);
        let tasks = plans.chunks_mut(SETS_PER_TASK).zip(sets.chunks_mut(SETS_PER_TASK));
        share(&mut growers, tasks, |grower, (plans, sets)| {
            plans.iter_mut().zip(sets).try_for_each(|((seats, pairs), set)| {
                *set = grower.grow(std::mem::take(seats), pairs, paths)?;
                Ok(())
            })
        })?;
        let size = Size::new(sets, graph.vertex_count());
        if let Some(size) = &size {
            size.confirm(ground)?;
            largest = sizes.len() + 1;
        }
        sizes.push(size);
        growers[0].tally.hold(4 * graph.vertex_count());
        growers[0].tally.spend(graph.vertex_count())?;
    }
    growers.iter_mut().try_for_each(|grower| grower.tally.settle())
}

/// The sets of the next size, each with its pairs.
fn plan<'s>(sizes: &'s [Option<Size>], growers: &mut [Grower]) -> Checked<Vec<(Vec<Seat>, Vec<Pair<'s>>)>> {
    let mut plans = Vec::<(Vec<Seat>, Vec<Pair>)>::new();
    let mut numbers = FxHashMap::default();
    for sides in sizes.iter().rev().zip(sizes).take(sizes.len().div_ceil(2)) {
        let (Some(large), Some(small)) = sides else { continue };
        let mut found = vec![Vec::new(); large.sets.len().div_ceil(SETS_PER_TASK)];
        share(
            growers,
            large.sets.chunks(SETS_PER_TASK).zip(&mut found).enumerate(),
            |grower, (task, (sets, found))| {
                (task * SETS_PER_TASK..).zip(sets).try_for_each(|(number, set)| {
                    let below = if std::ptr::eq(large, small) { number as u32 } else { u32::MAX };
                    grower.pair(set, small, below, found)
                })
            },
        )?;
        for pair in found.into_iter().flatten() {
            let mut seats = pair.sets.map(|set| &set.seats[..]).concat();
            seats.sort_unstable();
            let number = *numbers.entry(seats).or_insert_with_key(|seats| {
                plans.push((seats.clone(), Vec::new()));
                plans.len() - 1
            });
            plans[number].1.push(pair);
        }
    }
    Ok(plans)
}

/// The graph with only the listing's edges, which must be some of its own.
pub(crate) fn kept_graph(graph: &Graph, Listing { kept, .. }: &Listing) -> Checked<Graph> {
    ensure!(kept.is_sorted_by(|a, b| a < b) && kept.iter().all(|[a, b]| a < b), "the edges are out of order");
    let priced = |&ends: &Ends| Ok((ends, graph.existing(ends)?));
    let edges = kept.iter().map(priced).collect::<Checked<Vec<_>>>()?;
    Ok(Graph::new(graph.vertex_count(), edges, graph.terminals()))
}
