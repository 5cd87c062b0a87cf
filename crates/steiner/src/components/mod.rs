//! Lists the full components that an optimal tree may have.
//!
//! Cut a tree at its terminals, and it falls into *full components*. On a map those are small, and few can compete
//! with the bottleneck distances between their terminals. GeoSteiner lists them for points in the plane (Winter and
//! Zachariasen 1997). In a graph, Dreyfus and Wagner's (1971) program does it, if it never passes a terminal and drops
//! each subtree for which bottlenecks offer something cheaper.
//!
//! Every test is strict and depends only on costs, so the result does not depend on the order of the work.
//! `crates/proof/spec/arguments.md` states the tests, and the checker runs them again.

mod filed;
mod footprints;
mod level;
mod pairing;
mod sharing;
mod spreading;
mod survey;
#[cfg(test)]
pub(crate) mod tests;
mod union;

use crate::graph::{Edge, EdgeId, Graph, Vertex};
use crate::heuristic::pass_work;
use crate::tuning::{
    LISTING_MOST_RISE, LISTING_SIZES_AHEAD, LISTING_WORK_PER_SPLIT, METHOD_MOST_BYTES, UNFINISHED_ROOT_FACTOR,
};
use crate::{Technique, ladder};
use filed::Filed;
use footprints::Cells;
use level::{Label, Level, Levels, Sets, Split};
use pairing::Pairer;
use proof::format::Window;
use rustc_hash::FxHashMap;
use spreading::Spreader;
use survey::{Place, Survey};

/// It grows by one size of subtree at a time.
pub(crate) struct Listing {
    survey: Survey,
    levels: Levels,
    cells: Cells,
    pairer: Pairer,
    spreader: Spreader,
    work: u64,
}

impl Listing {
    /// Of the graph with the `added` edges between its terminals. The costs are positive. `None` if they add up to too much.
    pub fn new(graph: &Graph, added: &[Edge]) -> Option<Self> {
        Self::within(graph, added, (0..graph.vertex_count() as Vertex).collect())
    }

    /// It lists only the subtrees that lie on these vertices.
    pub fn within(graph: &Graph, added: &[Edge], vertices: Vec<Vertex>) -> Option<Self> {
        let survey = Survey::new(graph, added, vertices)?;
        let (pairer, spreader, work) =
            (Pairer::new(&survey), Spreader::new(&survey), 2 * pass_work(&survey.graph));
        let cells = Cells::new(&survey);
        Some(Self { survey, levels: Levels::default(), cells, pairer, spreader, work })
    }

    /// The work that a technique is guessed to take on what it lists.
    pub fn guess_of(&self, technique: Technique) -> f64 {
        ladder::work_per_edge(technique) * self.survey.graph.edges().len() as f64
    }

    /// Grows it to its end, unless it shows that it has none, as on roads. Returns whether it is complete.
    pub fn complete_if_shrinking(&mut self, stop: &dyn Fn() -> bool) -> bool {
        let most_work = self.guess_of(Technique::Components) as u64;
        // In a listing that ends, the rise from one size to the next falls fast.
        let rise = |sizes: usize| LISTING_MOST_RISE / (1.0 + sizes as f64).powi(3);
        while !self.is_complete() && self.grow(rise(self.levels.len()), &|work| work < most_work && !stop()) {
        }
        tracing::trace!(labels = ?Vec::from_iter(self.label_counts()), work = self.work(), "listed");
        self.is_complete()
    }

    pub fn work(&self) -> u64 {
        self.work
    }

    /// How many labels each size of subtree has, from the smallest.
    pub fn label_counts(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.levels.iter().map(Level::label_count)
    }

    /// Whether no two subtrees are left to join.
    pub fn is_complete(&self) -> bool {
        let largest = self.levels.iter().rposition(|level| level.label_count() > 0);
        largest.map_or(!self.levels.is_empty(), |place| self.levels.len() >= 2 * (place + 1))
    }

    /// Its work, if it goes on growing for a while as it did with the last size.
    pub fn forecast(&self) -> f64 {
        self.work() as f64 * self.growth().powi(LISTING_SIZES_AHEAD).max(UNFINISHED_ROOT_FACTOR)
    }

    /// The last size's labels against the widest size's before it, since the last few may well go from one label to five.
    /// Size 0 has a label at each vertex.
    pub fn growth(&self) -> f64 {
        let mut counts = self.label_counts().rev().chain([self.survey.graph.vertex_count()]);
        counts.next().zip(counts.max()).map_or(1.0, |(last, before)| last as f64 / before.max(1) as f64)
    }

    /// Adds the next size. If it may not go on, would outgrow its memory, or that size has more labels than all before it
    /// by over the share `rise`, it adds nothing and returns false. `goes_on` is told its work so far.
    pub fn grow(&mut self, rise: f64, goes_on: &dyn Fn(u64) -> bool) -> bool {
        let widest = self.label_counts().max().unwrap_or(self.survey.graph.vertex_count());
        // A label may be copied while its size is made, and its set's splits and footprints take as much again.
        let room = (METHOD_MOST_BYTES / (3 * size_of::<Label>())).saturating_sub(self.label_counts().sum());
        let most = ((1.0 + rise) * widest as f64).min(room as f64) as usize;
        let level = self.next_level(&|work, found| found <= most && goes_on(work));
        level.map(|level| self.levels.push(level)).is_some()
    }

    /// `goes_on` is also told how many splits or labels the size has so far.
    fn next_level(&mut self, goes_on: &dyn Fn(u64, usize) -> bool) -> Option<Level> {
        let Self { survey, levels, cells, pairer, spreader, work } = self;
        let (size, mut splits) = (levels.len() + 1, Vec::new());
        let halves = (size.div_ceil(2)..size).map(|larger| [&levels[larger - 1], &levels[size - larger - 1]]);
        for halves in halves.filter(|[_, smaller]| smaller.label_count() > 0) {
            for index in 0..halves[0].sets.count() as u32 {
                let before = splits.len();
                *work += pairer.pair(survey, halves, index, &mut splits);
                *work += LISTING_WORK_PER_SPLIT * (splits.len() - before) as u64;
                goes_on(*work, splits.len()).then_some(())?;
            }
        }
        let unions = if size == 1 { Unions::of_terminals(survey) } else { Unions::new(levels, &splits) };
        let mut sets = Sets::new(size);
        for (index, members) in (0..).zip(unions.members.chunks(size)) {
            *work += spreader.spread(survey, levels, members, unions.splits.at(index), &mut sets);
            goes_on(*work, sets.label_count()).then_some(())?;
        }
        Some(Level::new(sets, survey.graph.vertex_count(), cells))
    }

    /// The edges of a cheapest tree for each component so far that is wanted, by its sorted terminals. If all are, they join
    /// the terminals from the first size on, with the added edges, and hold an optimal tree once it is complete.
    pub fn union(&self, is_wanted: &dyn Fn(&[Vertex]) -> bool) -> Vec<EdgeId> {
        union::edges(&self.survey, &self.levels, is_wanted)
    }

    /// See [`sharing::sharers`].
    pub fn sharers(&self, homes: &[u64], own: u64) -> Vec<u64> {
        sharing::sharers(&self.levels, homes, own)
    }
}

/// How many bits of noise a listing has, and the added edges with theirs, cheapest first.
pub(crate) fn noisy_edges(graph: &Graph, added: &[Edge]) -> (u32, Vec<Edge>) {
    let shift = survey::shift_for(graph, added).unwrap_or_default();
    let noisy = survey::with_noise(graph, shift);
    let mut edges =
        Vec::from_iter(added.iter().map(|&edge| Edge { cost: noisy(edge.ends, edge.cost), ..edge }));
    edges.sort_unstable_by_key(|edge| (edge.cost, edge.ends));
    (shift, edges)
}

/// What the checker needs to repeat the listings of these windows.
pub(crate) fn witness(graph: &Graph, added: &[Edge], windows: Vec<Window>) -> proof::format::Listing {
    let shift = survey::shift_for(graph, added).unwrap_or_default();
    let added = added.iter().map(|edge| (edge.ends, edge.cost)).collect();
    proof::format::Listing { shift, added, homes: Vec::new(), windows }
}

/// The same for a listing of the whole graph, which has `kept` these edges.
pub(crate) fn whole_witness(graph: &Graph, added: &[Edge], kept: &[EdgeId]) -> proof::format::Listing {
    witness(graph, added, vec![window(graph, (0..graph.vertex_count() as Vertex).collect(), kept)])
}

pub(crate) fn window(graph: &Graph, vertices: Vec<Vertex>, kept: &[EdgeId]) -> Window {
    let kept = kept.iter().map(|&edge| graph.edges()[edge as usize].ends).map(|[a, b]| [a.min(b), a.max(b)]);
    Window { vertices, kept: kept.collect(), work: u64::MAX, ..Window::default() }
}

/// The sets of the next size, each with the ways to make it.
struct Unions {
    members: Vec<Place>,
    splits: Filed<Split>,
}

impl Unions {
    /// Each one's index is its place.
    fn of_terminals(survey: &Survey) -> Self {
        let count = survey.terminals.len();
        Self { members: (0..count as Place).collect(), splits: Filed::new(count, std::iter::empty()) }
    }

    fn new(levels: &Levels, splits: &[Split]) -> Self {
        let size = levels.len() + 1;
        let mut all = Vec::with_capacity(size * splits.len());
        for split in splits {
            let [larger, smaller] = split.members(levels);
            let first = all.len();
            all.extend_from_slice(larger);
            all.extend_from_slice(smaller);
            all[first..].sort_unstable();
        }
        let mut members = Vec::new();
        let mut known = FxHashMap::with_capacity_and_hasher(splits.len(), Default::default());
        let index = |own| {
            *known.entry(own).or_insert_with(|| {
                members.extend_from_slice(own);
                (members.len() / size - 1) as u32
            })
        };
        let indices = Vec::from_iter(all.chunks(size).map(index));
        let splits = Filed::new(members.len() / size, indices.iter().copied().zip(splits.iter().copied()));
        Self { members, splits }
    }
}
