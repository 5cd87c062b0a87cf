//! A file with a longest route, edge for edge, and what a plan of it costs.

use crate::rejection::{ensure, rejection};
use crate::sites::Sites;
use crate::terms::Terms;
use crate::units::Ends;
use crate::{Checked, Cost, MAX_COST, Vertex};
use rayon::prelude::*;
use receipt::{Place, hash};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

/// Beyond every route, and far from overflow.
pub(crate) const FAR: u64 = 1 << 62;

const NO_ARC: u32 = u32::MAX;

/// Fewer are read on the caller's own thread.
pub(crate) const MANY_EDGES: usize = 1 << 20;

pub(crate) fn both<A: Send, B: Send>(
    at_once: bool,
    a: impl FnOnce() -> A + Send,
    b: impl FnOnce() -> B + Send,
) -> (A, B) {
    if at_once { rayon::join(a, b) } else { (a(), b()) }
}

/// One item for each of `0..count`.
pub(crate) fn each<T: Send>(at_once: bool, count: usize, item: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    if at_once { (0..count).into_par_iter().map(item).collect() } else { (0..count).map(item).collect() }
}

#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub ends: Ends,
    pub cost: Cost,
    pub length: u32,
}

pub(crate) struct Limits {
    pub usual: u32,
    pub own: BTreeMap<Vertex, u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub is_root: bool,
    pub is_group: bool,
    /// From 1, the candidate whose grounds it lies in. Those are entered only through its gate.
    candidate: u32,
    /// `FAR - 1` unless it is a site.
    pub limit: u64,
    /// The cost of leaving it out, if that is allowed.
    pub absence: Option<Cost>,
    /// No plan has a shorter route to it.
    pub shortest: u64,
}

pub struct Network {
    pub(crate) edges: Vec<Edge>,
    pub(crate) points: Vec<Point>,
    /// For each vertex, where the arcs into it begin.
    first: Vec<u32>,
    arcs: Vec<u32>,
    /// For each of those, whether a plan can have it.
    is_choice: Vec<bool>,
    pub(crate) fingerprint: u64,
}

impl Network {
    /// It knows nothing of the sites yet. All ends must be in range.
    pub(crate) fn of_edges(edges: Vec<Edge>, vertex_count: usize) -> Self {
        let list = || {
            let (mut first, mut arcs) = (vec![0; vertex_count + 1], vec![0; 2 * edges.len()]);
            edges.iter().flat_map(|edge| edge.ends).for_each(|end| first[end as usize] += 1);
            (1..first.len()).for_each(|vertex| first[vertex] += first[vertex - 1]);
            for arc in (0..arcs.len()).rev() {
                let begin = &mut first[edges[arc / 2].ends[1 - arc % 2] as usize];
                *begin -= 1;
                arcs[*begin as usize] = arc as u32;
            }
            (first, arcs)
        };
        let words = |&Edge { ends: [a, b], cost, length }: &Edge| {
            [u64::from(a) << 32 | u64::from(b), cost, length.into()]
        };
        let digest = || edges.iter().flat_map(words).fold(edges.len() as u64, hash);
        let ((first, arcs), fingerprint) = both(edges.len() >= MANY_EDGES, list, digest);
        Self { edges, points: Vec::new(), first, arcs, is_choice: Vec::new(), fingerprint }
    }

    pub(crate) fn with_sites(self, sites: &Sites, limits: &Limits, terms: Option<&Terms>) -> Checked<Self> {
        ensure!(!sites.roots.is_empty(), "routes have no root to be measured from");
        let junction = Point {
            is_root: false,
            is_group: false,
            candidate: 0,
            limit: FAR - 1,
            absence: Some(0),
            shortest: FAR,
        };
        let is_large = self.is_large();
        let mut points = each(is_large, sites.vertex_count, |_| junction);
        let prized = sites.prizes.iter().map(|(&site, &prize)| (site, Some(prize)));
        for (site, absence) in prized.chain(sites.required.iter().map(|&site| (site, None))) {
            let limit = limits.own.get(&site).copied().unwrap_or(limits.usual).into();
            points[site as usize] = Point { limit, absence, ..junction };
        }
        sites.groups.iter().for_each(|&group| points[group as usize].is_group = true);
        let grounds = terms.iter().flat_map(|own| &own.grounds);
        grounds.for_each(|(&vertex, &number)| points[vertex as usize].candidate = number as u32 + 1);
        sites.roots.iter().for_each(|&root| points[root as usize].is_root = true);

        let mut network = Self { points, ..self };
        let (distances, (only_ways, fingerprint)) = both(
            is_large,
            || network.distances(|_| true),
            || both(is_large, || network.only_ways(), || network.digest()),
        );
        network.points.iter_mut().zip(distances).for_each(|(point, shortest)| point.shortest = shortest);
        let is_choice = |arc: u32| network.is_proper(arc, &only_ways) && network.fits(arc);
        let is_choice = each(is_large, network.arcs.len(), |place| is_choice(network.arcs[place]));
        Ok(Self { is_choice, fingerprint, ..network })
    }

    fn is_large(&self) -> bool {
        self.edges.len() >= MANY_EDGES
    }

    /// Its points follow its edges.
    fn digest(&self) -> u64 {
        let of_points = self.points.iter().flat_map(|point| {
            [
                point.limit,
                point.absence.unwrap_or(u64::MAX),
                u64::from(point.candidate) << 2 | u64::from(point.is_root) << 1 | u64::from(point.is_group),
            ]
        });
        of_points.fold(self.fingerprint, hash)
    }

    /// In a dead end, the one arc that a vertex can be entered by. It is never left by the reverse.
    /// Any thread may settle any vertex: an arc that is ruled out stays so. The order matters only where no root leads.
    fn only_ways(&self) -> Vec<AtomicU32> {
        let only_ways = each(self.is_large(), self.points.len(), |_| AtomicU32::new(NO_ARC));
        let settle = |&vertex: &Vertex| {
            (!self.point(vertex).is_group).then_some(())?;
            let mut ways = self.all_into(vertex).filter(|&arc| self.is_proper(arc, &only_ways));
            let [Some(only), None] = [ways.next(), ways.next()] else { return None };
            only_ways[vertex as usize]
                .compare_exchange(NO_ARC, only, SeqCst, SeqCst)
                .ok()
                .map(|_| self.tail(only))
        };
        let from = |vertex| std::iter::successors(Some(vertex as Vertex), settle).for_each(drop);
        each(self.is_large(), self.points.len(), from);
        only_ways
    }

    /// Whether a plan could have it, if there were no limits.
    fn is_proper(&self, arc: u32, only_ways: &[AtomicU32]) -> bool {
        let (tail, head) = (self.point(self.tail(arc)), self.point(self.head(arc)));
        let is_way_back = only_ways[self.tail(arc) as usize].load(SeqCst) == arc ^ 1;
        self.tail(arc) != self.head(arc)
            && [0, tail.candidate].contains(&head.candidate)
            && !head.is_root
            && !tail.is_group
            && !is_way_back
    }

    pub(crate) fn tail(&self, arc: u32) -> Vertex {
        self.edges[arc as usize / 2].ends[arc as usize % 2]
    }

    pub(crate) fn head(&self, arc: u32) -> Vertex {
        self.tail(arc ^ 1)
    }

    pub(crate) fn length(&self, arc: u32) -> u64 {
        self.edges[arc as usize / 2].length.into()
    }

    pub(crate) fn point(&self, vertex: Vertex) -> &Point {
        &self.points[vertex as usize]
    }

    fn all_into(&self, vertex: Vertex) -> impl Iterator<Item = u32> {
        self.arcs[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
            .iter()
            .copied()
    }

    /// Those that a plan can enter it by.
    pub(crate) fn arcs_into(&self, vertex: Vertex) -> impl Iterator<Item = u32> {
        let are_choices = &self.is_choice[self.first[vertex as usize] as usize..];
        self.all_into(vertex).zip(are_choices).filter(|own| *own.1).map(|own| own.0)
    }

    fn fits(&self, arc: u32) -> bool {
        self.point(self.tail(arc)).shortest + self.length(arc) <= self.point(self.head(arc)).limit
    }

    /// From the roots, along these edges, through no group and no site that is over its limit. `FAR` for such a site.
    ///
    /// Each root searches by itself, and goes on from every vertex whose route it has shortened. So whoever gave a vertex its last
    /// route has tried all arcs from there, in whatever order they took turns. They advance in steps, which only saves work.
    /// A file can make them undo each other's work again and again, so after some passes' worth one plain search does the rest.
    fn distances(&self, has_edge: impl Fn(usize) -> bool + Sync) -> Vec<u64> {
        let first = |vertex: usize| AtomicU64::new(if self.points[vertex].is_root { 0 } else { FAR });
        let distances = each(self.is_large(), self.points.len(), first);
        let spent = AtomicUsize::new(0);
        let is_wasteful = |work: usize| spent.load(Relaxed) + work > 16 * self.arcs.len();
        let advance = |heap: &mut BinaryHeap<Reverse<(u64, Vertex)>>, reach: u64| {
            // A street with no fork is followed at once, and again if its other end does better.
            let (mut ahead, mut work) = (None, 0);
            while let Some(Reverse((distance, vertex))) =
                ahead.take().or_else(|| (heap.peek()?.0.0 <= reach).then(|| heap.pop())?)
            {
                if distance > distances[vertex as usize].load(Relaxed) {
                    continue;
                }
                let mut streets = 0;
                for arc in
                    self.all_into(vertex).inspect(|_| work += 1).filter(|&arc| has_edge(arc as usize / 2))
                {
                    let (next, further) = (self.tail(arc), distance + self.length(arc));
                    let (point, known) = (self.point(next), &distances[next as usize]);
                    streets += usize::from(!point.is_group);
                    let may_enter = [0, self.point(vertex).candidate].contains(&point.candidate);
                    let is_shorter =
                        || further < known.load(Relaxed) && further < known.fetch_min(further, Relaxed);
                    if may_enter && further <= point.limit && is_shorter() && !point.is_group {
                        heap.extend(ahead.replace(Reverse((further, next))));
                    }
                }
                heap.extend(ahead.take_if(|own| streets > 2 || own.0.0 > reach || is_wasteful(work)));
            }
            spent.fetch_add(work, Relaxed);
        };
        let roots = (0..).zip(&self.points).filter(|(_, point)| point.is_root);
        let mut heaps = Vec::from_iter(roots.map(|(root, _)| BinaryHeap::from([Reverse((0, root))])));
        while let Some(least) = heaps.iter().filter_map(|heap| Some(heap.peek()?.0.0)).min() {
            let step = |heap| {
                if !is_wasteful(0) {
                    advance(heap, least + least / 4);
                }
            };
            match self.is_large() {
                true => heaps.par_iter_mut().with_max_len(1).for_each(step),
                false => heaps.iter_mut().for_each(step),
            }
            if is_wasteful(0) {
                advance(&mut heaps.drain(..).flatten().collect(), FAR);
            }
            heaps.retain(|heap| !heap.is_empty());
        }
        distances.into_iter().map(AtomicU64::into_inner).collect()
    }

    /// The shortest routes are a plan, if any is.
    pub fn is_feasible(&self) -> bool {
        self.points.iter().all(|point| point.absence.is_some() || point.shortest < FAR)
    }

    /// A vertex of these edges that they do not reach within its limit. Of several it is the first along the way.
    pub(crate) fn late_vertex(&self, plan: &[u32]) -> Option<Vertex> {
        let mut has_edge = vec![false; self.edges.len()];
        plan.iter().for_each(|&edge| has_edge[edge as usize] = true);
        let distances = self.distances(|edge| has_edge[edge]);
        let is_late = |vertex: Vertex| distances[vertex as usize] == FAR;
        let arcs =
            plan.iter().flat_map(|edge| [2 * edge, 2 * edge + 1]).filter(|&arc| is_late(self.head(arc)));
        arcs.min_by_key(|&arc| is_late(self.tail(arc))).map(|arc| self.head(arc))
    }

    /// What edges cost with the prizes that they forgo, if they keep the rule. They then hold a plan that costs no more.
    pub fn cost_of(&self, plan: &[u32]) -> Checked<Cost> {
        ensure!(plan.iter().all(|&edge| (edge as usize) < self.edges.len()), "the file has no such edge");
        ensure!(self.late_vertex(plan).is_none(), "a site is not within its limit of a root");
        let mut is_served = Vec::from_iter(self.points.iter().map(|point| point.is_root));
        let edges = || plan.iter().map(|&edge| self.edges[edge as usize]);
        edges().flat_map(|edge| edge.ends).for_each(|end| is_served[end as usize] = true);
        let left_out = self.points.iter().zip(is_served).filter(|(_, is_served)| !is_served);
        let mut costs = left_out.map(|(point, _)| point.absence).chain(edges().map(|edge| Some(edge.cost)));
        let total = costs.try_fold(0, |sum, cost| Some(MAX_COST.min(sum + cost?)));
        let total = total.ok_or_else(|| rejection!("a site that must be served is left out"))?;
        ensure!(total < MAX_COST, "the plan costs too much");
        Ok(total)
    }

    pub fn root(&self) -> Place {
        Place::root(self.fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roots_that_outbid_each_other_do_not_each_search_everything() {
        let (roots, hub) = (3000, 6000);
        let spokes =
            (0..roots).flat_map(|root| [(root, roots + root, 1_000_000), (roots + root, hub, roots - root)]);
        let edges = spokes.chain((hub..hub + roots).map(|vertex| (vertex, vertex + 1, 1)));
        let edges = Vec::from_iter(edges.map(|(a, b, length)| Edge { ends: [a, b], cost: 1, length }));
        let junction = Point {
            is_root: false,
            is_group: false,
            candidate: 0,
            limit: FAR - 1,
            absence: None,
            shortest: FAR,
        };
        let points =
            Vec::from_iter((0..=hub + roots).map(|vertex| Point { is_root: vertex < roots, ..junction }));
        let network = Network::of_edges(edges, points.len());
        let (network, work) = (Network { points, ..network }, AtomicUsize::new(0));
        let distances = network.distances(|_| work.fetch_add(1, Relaxed) < usize::MAX);
        assert_eq!(distances.last(), Some(&(1_000_001 + u64::from(roots))));
        assert!(work.into_inner() < 20 * network.arcs.len());
    }
}
