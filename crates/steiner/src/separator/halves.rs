//! Finds ways to cut a region in two, and estimates what solving the halves would take.

use super::crossings::{self, MOST_WIDTH};
use super::cuts::{Flow, Seed};
use super::region::Region;
use crate::frontier::Frontier;
use crate::graph::{EdgeId, Graph, Vertex};
use crate::heuristic::pass_work;
use crate::partition::MOST_PLACES;
use crate::tuning::{WORK_PER_CROSSING, WORK_PER_LOOKUP};
use crate::{Technique, ladder};
use rand::Rng;

/// What decides the work of solving a region.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    pub edges: usize,
    pub cases: usize,
    representatives: usize,
}

impl Extent {
    /// Its boundary has so many terminals and other vertices, at most [`MOST_WIDTH`] in all.
    fn new(edges: usize, terminals: usize, others: usize) -> Self {
        let representatives = crossings::representatives(terminals, others);
        Self { edges, cases: crossings::count(terminals, others), representatives }
    }

    pub fn of(region: &Region) -> Self {
        let terminals = region.boundary_terminals().count_ones() as usize;
        Self::new(region.edges.len(), terminals, region.width - terminals)
    }

    /// About how many of its cases will need a search.
    pub fn searches(self) -> f64 {
        (2.5 * (self.cases as f64).powf(0.25)).min(self.cases as f64)
    }

    /// The work of a search that the shallow reductions can finish.
    pub fn easy_work(self) -> f64 {
        ladder::work_per_edge(Technique::Extension) * self.edges as f64
    }

    /// For each search.
    pub fn table_work(self) -> f64 {
        WORK_PER_CROSSING * self.cases as f64 + (WORK_PER_LOOKUP * self.representatives.pow(2) as u64) as f64
    }

    /// `growth` is the logarithm of the factor by which each edge makes a search longer.
    pub fn work(self, growth: f64) -> f64 {
        self.searches() * (self.easy_work() * (growth * self.edges as f64).exp() + self.table_work())
    }
}

pub(super) struct Halves {
    /// For each of the region's edges, the half that has it.
    sides: Vec<bool>,
    pub extents: [Extent; 2],
}

impl Halves {
    pub fn work(&self, growth: f64) -> f64 {
        self.extents.iter().map(|extent| extent.work(growth)).sum()
    }

    pub fn regions(&self, region: &Region, whole: &Graph) -> [Region; 2] {
        let edges = |side| region.edges.iter().zip(&self.sides).filter(move |edge| *edge.1 == side);
        [false, true]
            .map(|side| Region::new(whole, edges(side).map(|(&edge, _)| edge).collect::<Vec<EdgeId>>()))
    }

    /// `None` if a half is too wide, or has no terminal off its boundary.
    fn at(behind: &[Vertex], region: &Region) -> Option<Self> {
        let graph = &region.graph;
        let mut sides = vec![false; graph.edges().len()];
        for next in behind.iter().flat_map(|&vertex| graph.neighbours(vertex)) {
            sides[next.edge as usize] = true;
        }
        let mut on_boundary = vec![false; graph.vertex_count()];
        let mut extent = |side: bool| {
            let (mut boundary, mut has_terminal) = ([0, 0], false);
            for vertex in 0..graph.vertex_count() as Vertex {
                let around = graph.neighbours(vertex);
                let own = around.iter().filter(|next| sides[next.edge as usize] == side).count();
                if own == around.len() && vertex as usize >= region.width {
                    has_terminal |= graph.is_terminal(vertex);
                } else if own > 0 {
                    on_boundary[vertex as usize] = true;
                    boundary[usize::from(graph.is_terminal(vertex))] += 1;
                }
            }
            let edges = sides.iter().filter(|&&other| other == side).count();
            let fits = has_terminal && boundary[0] + boundary[1] <= MOST_WIDTH;
            let extent = fits.then(|| Extent::new(edges, boundary[1], boundary[0]));
            extent.filter(|extent| extent.cases <= crossings::count(MOST_WIDTH, 0))
        };
        let extents = [extent(false)?, extent(true)?];
        (on_boundary.iter().filter(|&&is_on| is_on).count() <= MOST_PLACES).then_some(Self { sides, extents })
    }
}

/// The cheapest of `best` and of what one more try finds.
pub(super) fn better(
    best: Option<Halves>,
    region: &Region,
    growth: f64,
    random: &mut impl Rng,
    work: &mut u64,
) -> Option<Halves> {
    best.into_iter()
        .chain(halves(region, random, work))
        .min_by(|a, b| a.work(growth).total_cmp(&b.work(growth)))
}

/// The cuts between a random vertex and one far from it.
pub(super) fn halves(region: &Region, random: &mut impl Rng, work: &mut u64) -> Vec<Halves> {
    let graph = &region.graph;
    let near = distances(graph, random.random_range(0..graph.vertex_count() as Vertex));
    let mut order: Vec<Vertex> = (0..graph.vertex_count() as Vertex).collect();
    order.sort_by_key(|&vertex| near[vertex as usize]);
    // The very farthest is often the end of some thin tail.
    let far = distances(graph, order[random.random_range(order.len() * 3 / 4..order.len())]);
    order.sort_by_key(|&vertex| near[vertex as usize] - far[vertex as usize]);
    *work += 3 * pass_work(graph);
    let (mut flow, mut found) = (Flow::new(graph), Vec::new());
    for _ in 0..2 {
        let pairs = order.iter().zip(order.iter().rev()).take(order.len() / 2);
        let seeds = pairs.flat_map(|(&source, &sink)| [Seed::Source(source), Seed::Sink(sink)]);
        for cut in flow.cuts(seeds, MOST_WIDTH) {
            *work += 10 * graph.edges().len() as u64;
            found.extend(Halves::at(&cut, region));
        }
        order.reverse();
    }
    *work += flow.work;
    found
}

/// A step costs the degrees of its ends, or a hub that touches everything would bring it all equally near.
fn distances(graph: &Graph, start: Vertex) -> Vec<i64> {
    let mut distances = vec![i64::MAX / 2; graph.vertex_count()];
    distances[start as usize] = 0;
    let mut queue = Frontier::new([start]);
    while let Some((reached, vertex)) = queue.pop() {
        let (around, is_current) = (graph.neighbours(vertex), distances[vertex as usize] == reached as i64);
        for next in around.iter().filter(|_| is_current) {
            let through = reached + (around.len() + graph.neighbours(next.vertex).len()) as u64;
            if (through as i64) < distances[next.vertex as usize] {
                distances[next.vertex as usize] = through as i64;
                queue.push(through, next.vertex);
            }
        }
    }
    distances
}
