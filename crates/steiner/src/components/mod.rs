//! Lists the full components that an optimal tree may have.
//!
//! Cut a tree at its terminals, and it falls into *full components*. On a map those are small, and few can compete
//! with the bottleneck distances between their terminals. GeoSteiner lists them for points in the plane (Winter and
//! Zachariasen 1997). In a graph, Dreyfus and Wagner's (1971) program does it, if it never passes a terminal and drops
//! each subtree for which bottlenecks offer something cheaper.
//!
//! Every test is strict and depends only on costs, so the result does not depend on the order of the work.
//! `docs/arguments.md` states the tests, and the checker runs them again.

mod level;
mod pairing;
mod spreading;
mod survey;
#[cfg(test)]
pub(crate) mod tests;
mod union;

use crate::graph::{EdgeId, Graph};
use crate::share::{self, share_out};
use crate::tuning::{
    LISTING_LEAST_LABELS_PER_SPLIT, LISTING_MOST_PATHS_PER_VERTEX, LISTING_SETS_PER_TASK,
    LISTING_WORK_PER_SPLIT,
};
use level::{Level, Levels, Sets, Split};
use pairing::Pairer;
use rustc_hash::FxHashMap;
use spreading::Spreader;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use survey::{Place, Survey};

/// It is told the listing's work so far, and says whether to go on.
pub(crate) type GoesOn<'a> = &'a (dyn Fn(u64) -> bool + Sync);

/// It grows by one size of subtree at a time.
pub(crate) struct Listing {
    survey: Survey,
    levels: Levels,
    workers: Vec<(Pairer, Spreader)>,
    work: AtomicU64,
}

impl Listing {
    /// The terminals are connected, and the costs positive. `None` if they add up to too much.
    pub fn new(graph: &Graph) -> Option<Self> {
        let work = AtomicU64::new(2 * crate::heuristic::pass_work(graph));
        Some(Self { survey: Survey::new(graph)?, levels: Levels::default(), workers: Vec::new(), work })
    }

    pub fn work(&self) -> u64 {
        self.work.load(Relaxed)
    }

    /// How many labels each size of subtree has, from the smallest.
    pub fn label_counts(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.levels.iter().map(Level::label_count)
    }

    /// Whether no two subtrees are left to join.
    pub fn is_complete(&self) -> bool {
        let largest = self.levels.iter().rposition(|level| level.label_count() > 0);
        largest.is_some_and(|place| self.levels.len() >= 2 * (place + 1))
    }

    /// Adds the next size. If it may not go on, or that has over `growth` times the labels of every size before it,
    /// it adds nothing and returns false.
    pub fn grow(&mut self, growth: f64, goes_on: GoesOn) -> bool {
        let paths = LISTING_MOST_PATHS_PER_VERTEX * self.survey.graph.vertex_count() as f64;
        let most = self.label_counts().max().map_or(paths, |most| growth * most as f64) as u64;
        let Self { survey, levels, workers, work } = self;
        let new_worker = || (Pairer::new(survey), Spreader::new(survey));
        workers.resize_with(share::workers_for(survey.graph.vertex_count()), new_worker);
        let add = |sum: &AtomicU64, more: u64| sum.fetch_add(more, Relaxed) + more;
        let (splits, labels) = (AtomicU64::new(0), AtomicU64::new(0));
        let spend = |more, count, found: usize| goes_on(add(work, more)) && add(count, found as u64) <= most;
        let size = levels.len() + 1;
        let unions = if size == 1 {
            Some(Unions::of_terminals(survey))
        } else {
            let found = find_splits(survey, levels, workers, &|work, found| {
                spend(work, &splits, LISTING_LEAST_LABELS_PER_SPLIT * found)
            });
            found.map(|splits| Unions::new(levels, &splits))
        };
        let Some(unions) = unions else { return false };
        let parts = share_out(workers, tasks(unions.splits.len()), |(_, spreader), places| {
            let mut sets = Sets::new(size);
            for place in places {
                let members = &unions.members[size * place..][..size];
                let before = sets.label_count();
                let work = spreader.spread(survey, levels, members, &unions.splits[place], &mut sets);
                spend(work, &labels, sets.label_count() - before).then_some(())?;
            }
            Some(sets)
        });
        let Some(parts) = parts.into_iter().collect::<Option<Vec<_>>>() else { return false };
        levels.push(Level::new(size, parts, survey.graph.vertex_count()));
        true
    }

    /// The edges of a cheapest tree for each component so far. From the first size on they join all the terminals,
    /// and once it is complete they hold an optimal tree.
    pub fn union(&self) -> Vec<EdgeId> {
        union::edges(&self.survey, &self.levels)
    }

    /// What the checker needs to repeat it. `graph` is the one that it was made from.
    pub fn witness(&self, graph: &Graph, union: &[EdgeId]) -> proof::format::Listing {
        let mut kept: Vec<_> = union.iter().map(|&edge| graph.edges()[edge as usize].ends).collect();
        kept.iter_mut().for_each(|ends| ends.sort_unstable());
        kept.sort_unstable();
        kept.dedup();
        proof::format::Listing { shift: self.survey.shift, kept, work: u64::MAX }
    }
}

fn tasks(count: usize) -> impl Iterator<Item = std::ops::Range<usize>> + Send {
    (0..count)
        .step_by(LISTING_SETS_PER_TASK)
        .map(move |first| first..count.min(first + LISTING_SETS_PER_TASK))
}

/// All the pairs of sets that make up the next size. `None` if it may not go on.
fn find_splits(
    survey: &Survey,
    levels: &Levels,
    workers: &mut [(Pairer, Spreader)],
    spend: &(impl Fn(u64, usize) -> bool + Sync),
) -> Option<Vec<Split>> {
    let size = levels.len() + 1;
    let halves = (size.div_ceil(2)..size).map(|larger| [&levels[larger - 1], &levels[size - larger - 1]]);
    let halves = halves.filter(|[_, smaller]| smaller.label_count() > 0);
    let tasks = halves.flat_map(|halves| tasks(halves[0].sets.count()).map(move |places| (halves, places)));
    let parts = share_out(workers, tasks, |(pairer, _), (halves, places)| {
        let mut splits = Vec::new();
        for place in places {
            let before = splits.len();
            let work = pairer.pair(survey, halves, place as u32, &mut splits);
            let found = splits.len() - before;
            spend(work + LISTING_WORK_PER_SPLIT * found as u64, found).then_some(())?;
        }
        Some(splits)
    });
    Some(parts.into_iter().collect::<Option<Vec<_>>>()?.concat())
}

/// The sets of the next size, each with the ways to make it.
struct Unions {
    members: Vec<Place>,
    splits: Vec<Vec<Split>>,
}

impl Unions {
    fn of_terminals(survey: &Survey) -> Self {
        let terminals = survey.graph.terminals();
        let members = terminals.iter().filter_map(|&vertex| survey.place_of(vertex)).collect();
        Self { members, splits: vec![Vec::new(); terminals.len()] }
    }

    fn new(levels: &Levels, splits: &[Split]) -> Self {
        let size = levels.len() + 1;
        let mut members = Vec::with_capacity(size * splits.len());
        for split in splits {
            let first = members.len();
            split.halves(levels).iter().for_each(|half| members.extend_from_slice(half.members));
            members[first..].sort_unstable();
        }
        let mut unions = Self { members: Vec::new(), splits: Vec::new() };
        let mut places = FxHashMap::with_capacity_and_hasher(splits.len(), Default::default());
        for (members, &split) in members.chunks(size).zip(splits) {
            let place = *places.entry(members).or_insert_with(|| {
                unions.members.extend_from_slice(members);
                unions.splits.push(Vec::new());
                unions.splits.len() - 1
            });
            unions.splits[place].push(split);
        }
        unions
    }
}
