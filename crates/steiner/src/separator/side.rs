//! Small sides behind a few vertices, and the forests that an optimum can need in one.

use super::crossings::{self, MOST_WIDTH};
use super::cuts::{Flow, Seed};
use super::needs::Needs;
use super::outskirts::outskirts;
use super::region::Region;
use super::table::Table;
use crate::Settings;
use crate::effort::Effort;
use crate::graph::{EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use crate::nested::NewSolver;
use crate::partition::Partition;
use crate::tuning::SIDE_CENTRES_SKIPPED;
use rand::Rng;
use rand::seq::SliceRandom;
use search::Cost;
use std::sync::atomic::{AtomicBool, Ordering};

/// Which sides are looked for.
#[derive(Clone, Copy)]
pub(crate) struct SideSize {
    /// A side with few edges for its cases needs nearly all of them.
    pub least_edges: usize,
    /// About the most.
    pub edges: usize,
    pub cases: usize,
}

impl SideSize {
    /// For a graph with this many edges. A larger share of it is better solved as a region, which needs fewer cases.
    pub fn within(self, edges: usize) -> Self {
        Self { edges: self.edges.min(edges / 4), ..self }
    }
}

/// There are terminals both in it and out of it, apart from its boundary.
pub(crate) struct Side(Region);

pub(crate) struct SolvedSide {
    table: Table,
    /// The crossings of the forests that are kept.
    needed: Vec<Partition>,
}

/// Sides that share no edge, with each other or with those that are `taken`. Each is cut off from the rim of a ball around some terminal.
pub(crate) fn sides(
    graph: &Graph,
    size: SideSize,
    taken: &[Side],
    random: &mut impl Rng,
    effort: &mut Effort,
) -> Vec<Side> {
    let width = (0..=MOST_WIDTH).rfind(|&width| crossings::count(width, 0) <= size.cases).unwrap_or(0);
    let (mut flow, mut is_met) = (Flow::new(graph), vec![false; graph.vertex_count()]);
    let (mut is_tried, mut is_taken) = (is_met.clone(), vec![false; graph.edges().len()]);
    let (mut centres, mut sides) = (graph.terminals().to_vec(), Vec::new());
    taken.iter().flat_map(Side::edges).for_each(|&edge| is_taken[edge as usize] = true);
    centres.shuffle(random);
    for centre in centres {
        if is_tried[centre as usize] || !effort.spend(20 * size.edges as u64 + std::mem::take(&mut flow.work))
        {
            continue;
        }
        let (inner, rim) = ball(graph, centre, size.edges, &mut is_met);
        let seeds = rim.into_iter().map(Seed::Sink).chain(inner.iter().copied().map(Seed::Source));
        let side = flow.cuts(seeds, width).into_iter().rev().find_map(|behind| {
            let around = behind.iter().flat_map(|&vertex| graph.neighbours(vertex));
            let mut edges: Vec<_> = around.map(|next| next.edge).collect();
            edges.sort_unstable();
            edges.dedup();
            effort.spend(60 * edges.len() as u64);
            let is_free = edges.iter().all(|&edge| !is_taken[edge as usize]);
            is_free.then(|| Side::new(graph, edges, size))?
        });
        let near =
            side.as_ref().map_or(&inner[..inner.len() / SIDE_CENTRES_SKIPPED], |side| &side.0.vertices);
        near.iter().for_each(|&vertex| is_tried[vertex as usize] = true);
        side.iter().flat_map(Side::edges).for_each(|&edge| is_taken[edge as usize] = true);
        sides.extend(side);
    }
    sides
}

/// The parts of the [`outskirts`] that have few enough cases. They share no edge.
pub(crate) fn sides_around_core(graph: &Graph, size: SideSize) -> Vec<Side> {
    let size = SideSize { least_edges: 0, ..size };
    outskirts(graph, size.edges).into_iter().filter_map(|edges| Side::new(graph, edges, size)).collect()
}

/// Breadth first, the vertices that have about `edges` edges in all, and their other neighbours.
fn ball(graph: &Graph, centre: Vertex, edges: usize, is_met: &mut [bool]) -> (Vec<Vertex>, Vec<Vertex>) {
    let (mut met, mut inner, mut rim, mut ends) = (vec![centre], Vec::new(), Vec::new(), 2 * edges);
    is_met[centre as usize] = true;
    while let Some(&vertex) = met.get(inner.len() + rim.len()) {
        let around = graph.neighbours(vertex);
        // A hub would use them all up.
        if 2 * around.len() > ends {
            rim.push(vertex);
            continue;
        }
        ends -= around.len();
        inner.push(vertex);
        let neighbours = around.iter().map(|next| next.vertex);
        met.extend(neighbours.filter(|&next| !std::mem::replace(&mut is_met[next as usize], true)));
    }
    met.into_iter().for_each(|vertex| is_met[vertex as usize] = false);
    (inner, rim)
}

impl Side {
    fn new(graph: &Graph, edges: Vec<EdgeId>, size: SideSize) -> Option<Self> {
        let region = Region::new(graph, edges);
        let terminals = region.graph.terminals();
        let shared = terminals.partition_point(|&terminal| (terminal as usize) < region.width);
        let cases = crossings::count(shared, region.width - shared);
        let is_worth_it = cases <= size.cases && region.edges.len() >= size.least_edges;
        let fits = capped_sum(region.graph.edges().iter().map(|edge| edge.cost)) < TOO_DEAR;
        (is_worth_it && fits && (shared + 1..graph.terminals().len()).contains(&terminals.len()))
            .then_some(Self(region))
    }

    pub fn edges(&self) -> &[EdgeId] {
        &self.0.edges
    }

    /// `None` if the effort runs out.
    /// `distance` bounds the bottleneck Steiner distance of two vertices, and `tree` marks those of a good tree.
    pub fn solve(
        self,
        distance: impl Fn(Vertex, Vertex) -> Cost,
        tree: &[bool],
        (new_solver, settings): (NewSolver, Settings),
        effort: &mut Effort,
        stop: &AtomicBool,
    ) -> Option<SolvedSide> {
        let mut table = Table::new(self.0, tree, effort);
        let mut needs = Needs::new(&table, distance, effort);
        while !stop.load(Ordering::Relaxed) && effort.remains() {
            needs.update(&table, effort);
            let Some((inside, outside, wanted)) = needs.open_crossing(&table) else {
                return Some(SolvedSide { needed: needs.crossings().collect(), table });
            };
            if let Some(case) = table.deciding_case(inside, outside, wanted, effort) {
                let cutoff = table.upper(case);
                let mut solver = new_solver(&table.region.case(case), cutoff, settings, cutoff);
                solver.run_in_pool(effort.left(), stop);
                effort.spend(solver.work());
                (solver.is_finished() && !stop.load(Ordering::Relaxed)).then_some(())?;
                table.settle(case, cutoff, solver, effort);
            }
        }
        None
    }
}

impl SolvedSide {
    /// Any optimum can be given one of these, with no change elsewhere.
    pub fn forests(&self) -> Vec<Vec<EdgeId>> {
        self.needed.iter().map(|&crossing| self.table.whole_edges(crossing).collect()).collect()
    }

    pub fn boundary(&self) -> &[Vertex] {
        self.table.region.boundary()
    }

    /// It lacks the paths behind the distances.
    pub fn witness(&self) -> proof::format::Side {
        let forests = |are_needed| {
            let chosen =
                self.table.forests().filter(|(crossing, _)| self.needed.contains(crossing) == are_needed);
            let mut forests: Vec<_> = chosen.map(|(_, forest)| forest.edges.clone()).collect();
            forests.iter_mut().for_each(|edges| edges.sort_unstable());
            forests
        };
        proof::format::Side {
            region: self.table.witness(),
            kept: forests(true),
            others: forests(false),
            paths: Vec::new(),
        }
    }
}
