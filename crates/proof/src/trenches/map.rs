//! A file with protected sites, edge for edge, and what a plan of it costs. All roots are one vertex here.
//!
//! Arc `2e` is edge `e` from its first end to its second, and `2e + 1` is the way back.

use crate::rejection::{ensure, rejection};
use crate::sites::Sites;
use crate::units::Ends;
use crate::{Checked, Cost, MAX_COST, Vertex};
use receipt::hash;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy)]
pub struct Point {
    /// The cost of leaving it out, if that is allowed.
    pub absence: Option<Cost>,
    pub is_group: bool,
    pub is_protected: bool,
    /// Of a junction: the number of a [shared trench](super::shared) that it lies in.
    pub trench: Option<u32>,
}

impl Point {
    pub const JUNCTION: Self = Self { absence: Some(0), is_group: false, is_protected: false, trench: None };

    /// Whether a plan gains nothing by serving it.
    pub fn is_idle(&self) -> bool {
        self.absence == Some(0) && !self.is_group && !self.is_protected
    }
}

pub struct Trenches {
    edges: Vec<(Ends, Cost)>,
    points: Vec<Point>,
    root: Vertex,
    /// For each vertex, where the arcs out of it begin.
    first: Vec<u32>,
    arcs: Vec<u32>,
    /// For each arc, how many routes it counts as: 1, but 2 across a bridge of the whole map, and 0 back over it.
    strengths: Vec<u8>,
    /// The junctions of each shared trench that the root leads to, in the order of their numbers.
    shared: Vec<Vec<Vertex>>,
    fingerprint: u64,
}

/// A depth-first search along some edges, which passes through no group.
pub struct Walk {
    /// Each vertex comes after its parent, and its descendants follow it.
    pub order: Vec<Vertex>,
    /// Its place in that order, counted from 1. It is 0 if it was not reached.
    pub entered: Vec<u32>,
    /// The arc that it was reached by.
    pub by: Vec<Option<u32>>,
    low: Vec<u32>,
}

impl Walk {
    /// Whether the edge that it was reached by is a bridge.
    pub fn is_bridged(&self, vertex: Vertex) -> bool {
        self.by[vertex as usize].is_some() && self.low[vertex as usize] == self.entered[vertex as usize]
    }

    pub fn has_reached(&self, vertex: Vertex) -> bool {
        self.entered[vertex as usize] > 0
    }
}

impl Trenches {
    pub(crate) fn of_file(
        edges: Vec<(Ends, Cost)>,
        sites: &Sites,
        protected: &BTreeSet<Vertex>,
        shared: &[(Vertex, u32)],
    ) -> Checked<Self> {
        let mut points = vec![Point::JUNCTION; sites.vertex_count];
        sites.prizes.iter().for_each(|(&site, &prize)| points[site as usize].absence = Some(prize));
        sites.required.iter().for_each(|&site| points[site as usize].absence = None);
        sites.groups.iter().for_each(|&site| points[site as usize].is_group = true);
        protected.iter().for_each(|&site| points[site as usize].is_protected = true);
        for &(junction, trench) in shared {
            let is_site = sites.required.contains(&junction) || sites.prizes.contains_key(&junction);
            let point = &mut points[junction as usize];
            let is_new = point.trench.replace(trench).is_none();
            ensure!(is_new && !is_site && !point.is_group, "a vertex is no junction of one shared trench");
        }
        Self::new(edges, points, &Vec::from_iter(sites.roots.iter().copied()))
    }

    /// The roots are sorted. With none, the first protected site that every plan passes through stands for one.
    pub fn new(mut edges: Vec<(Ends, Cost)>, mut points: Vec<Point>, roots: &[Vertex]) -> Checked<Self> {
        let is_fixed = |point: &Point| point.is_protected && point.absence.is_none() && !point.is_group;
        let root =
            roots.first().copied().or_else(|| points.iter().position(is_fixed).map(|own| own as Vertex));
        let root = root.ok_or_else(|| rejection!("protected sites have no root to be joined to"))?;
        let ends = edges.iter_mut().flat_map(|(ends, _)| ends);
        ends.filter(|end| roots.binary_search(end).is_ok()).for_each(|end| *end = root);
        roots.iter().for_each(|&other| points[other as usize] = Point::JUNCTION);
        points[root as usize] = Point { absence: None, is_protected: true, ..Point::JUNCTION };
        let of_edges = edges.iter().flat_map(|&([a, b], cost)| [u64::from(a) << 32 | u64::from(b), cost]);
        let of_points = points.iter().flat_map(|own| {
            let trench = own.trench.map_or(0, |number| u64::from(number) + 1);
            let role = trench << 2 | u64::from(own.is_group) << 1 | u64::from(own.is_protected);
            [own.absence.unwrap_or(u64::MAX), role]
        });
        let fingerprint = of_edges.chain(of_points).fold(hash(edges.len() as u64, root.into()), hash);
        let tail = |arc: u32| edges[arc as usize / 2].0[arc as usize % 2];
        let mut arcs = Vec::from_iter((0..2 * edges.len() as u32).filter(|&arc| tail(arc) != tail(arc ^ 1)));
        arcs.sort_by_key(|&arc| tail(arc));
        let begin = |vertex| arcs.partition_point(|&arc| tail(arc) < vertex) as u32;
        let (first, strengths) =
            ((0..=points.len() as Vertex).map(begin).collect(), vec![1; 2 * edges.len()]);
        let mut map = Self { edges, points, root, first, arcs, strengths, shared: Vec::new(), fingerprint };
        let walk = map.walk([root], |edge| !map.is_drop(edge));
        for arc in
            walk.order.iter().filter(|&&own| walk.is_bridged(own)).flat_map(|&own| walk.by[own as usize])
        {
            (map.strengths[arc as usize], map.strengths[arc as usize ^ 1]) = (2, 0);
        }
        let mut shared = BTreeMap::<_, Vec<_>>::new();
        for (vertex, point) in (0..).zip(&map.points).filter(|own| walk.has_reached(own.0)) {
            point.trench.into_iter().for_each(|trench| shared.entry(trench).or_default().push(vertex));
        }
        Ok(Self { shared: shared.into_values().collect(), ..map })
    }

    pub fn edges(&self) -> &[(Ends, Cost)] {
        &self.edges
    }

    pub fn points(&self) -> &[Point] {
        &self.points
    }

    pub fn point(&self, vertex: Vertex) -> &Point {
        &self.points[vertex as usize]
    }

    /// Whether any site that is worth serving needs only one route.
    pub fn has_trees(&self) -> bool {
        self.points.iter().any(|point| !point.is_protected && point.absence != Some(0))
    }

    /// The junctions of each shared trench, in rising order.
    pub fn shared(&self) -> &[Vec<Vertex>] {
        &self.shared
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub fn root(&self) -> Vertex {
        self.root
    }

    pub fn tail(&self, arc: u32) -> Vertex {
        self.edges[arc as usize / 2].0[arc as usize % 2]
    }

    pub fn head(&self, arc: u32) -> Vertex {
        self.tail(arc ^ 1)
    }

    /// Without loops.
    pub fn arcs_from(&self, vertex: Vertex) -> &[u32] {
        &self.arcs[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
    }

    pub fn strength(&self, arc: u32) -> u8 {
        self.strengths[arc as usize]
    }

    /// Whether it is an edge of a group.
    pub fn is_drop(&self, edge: usize) -> bool {
        self.edges[edge].0.iter().any(|&end| self.point(end).is_group)
    }

    /// Whether a protected site may hang on it alone.
    pub fn is_exempt(&self, edge: usize) -> bool {
        self.strengths[2 * edge] != 1 || self.is_drop(edge)
    }

    /// From each of the starts that no earlier one has led to.
    pub fn walk(&self, starts: impl IntoIterator<Item = Vertex>, has_edge: impl Fn(usize) -> bool) -> Walk {
        let size = self.points.len();
        let mut walk =
            Walk { order: Vec::new(), entered: vec![0; size], by: vec![None; size], low: vec![0; size] };
        let mut path: Vec<(Vertex, std::slice::Iter<u32>)> = Vec::new();
        for start in starts {
            let mut next = (!walk.has_reached(start)).then_some((start, None));
            loop {
                if let Some((vertex, by)) = next.take() {
                    walk.order.push(vertex);
                    let (own, place) = (vertex as usize, walk.order.len() as u32);
                    (walk.entered[own], walk.low[own], walk.by[own]) = (place, place, by);
                    let onward = if self.point(vertex).is_group { &[] } else { self.arcs_from(vertex) };
                    path.push((vertex, onward.iter()));
                }
                let Some((vertex, arcs)) = path.last_mut() else { break };
                let own = *vertex as usize;
                match arcs.find(|&&arc| has_edge(arc as usize / 2) && Some(arc ^ 1) != walk.by[own]) {
                    Some(&arc) if !walk.has_reached(self.head(arc)) => {
                        next = Some((self.head(arc), Some(arc)))
                    }
                    Some(&arc) => walk.low[own] = walk.low[own].min(walk.entered[self.head(arc) as usize]),
                    None => {
                        path.pop();
                        if let Some(&(parent, _)) = path.last() {
                            walk.low[parent as usize] = walk.low[parent as usize].min(walk.low[own]);
                        }
                    }
                }
            }
        }
        walk
    }

    /// A protected site that one cut of the walked edges parts from the root, though that edge is not exempt.
    /// No group may have two of those edges.
    pub fn exposed_site(&self, walk: &Walk) -> Option<Vertex> {
        let mut is_exposed = vec![false; self.points.len()];
        walk.order.iter().copied().find(|&vertex| {
            let Some(arc) = walk.by[vertex as usize] else { return false };
            is_exposed[vertex as usize] = is_exposed[self.tail(arc) as usize]
                || walk.is_bridged(vertex) && !self.is_exempt(arc as usize / 2);
            is_exposed[vertex as usize] && self.point(vertex).is_protected
        })
    }

    /// The walk along these edges, in rising order, if they are a plan. `number` names a vertex.
    pub(crate) fn ensure_plan(&self, plan: &[u32], number: &dyn Fn(Vertex) -> u32) -> Checked<Walk> {
        ensure!(plan.is_sorted_by(|a, b| a < b), "an edge is laid twice, or out of order");
        ensure!(plan.iter().all(|&edge| (edge as usize) < self.edges.len()), "the file has no such edge");
        let (mut has_edge, mut is_served) = (vec![false; self.edges.len()], vec![false; self.points.len()]);
        plan.iter().for_each(|&edge| has_edge[edge as usize] = true);
        let walk = self.walk([self.root], |edge| has_edge[edge]);
        for end in plan.iter().flat_map(|&edge| self.edges[edge as usize].0) {
            let is_again = std::mem::replace(&mut is_served[end as usize], true);
            ensure!(
                !(is_again && self.point(end).is_group),
                "vertex {} is a group, so it has one edge",
                number(end)
            );
            ensure!(walk.has_reached(end), "vertex {} is not connected to the rest of the plan", number(end));
        }
        if let Some(site) = self.exposed_site(&walk) {
            return Err(rejection!(
                "vertex {} is protected, but one cut would part it from the rest",
                number(site)
            ));
        }
        if let Some(own) =
            (0..self.shared.len()).find_map(|own| self.darkened(own, |edge| has_edge[edge]).pop())
        {
            return Err(rejection!(
                "one shared trench would part a protected site at vertex {} from the rest",
                number(own)
            ));
        }
        for (vertex, point) in (0..).zip(&self.points) {
            ensure!(
                point.absence.is_some() || walk.has_reached(vertex),
                "vertex {} is not served",
                number(vertex)
            );
        }
        Ok(walk)
    }

    /// With the prizes that they forgo.
    pub fn cost_of(&self, plan: &[u32]) -> Checked<Cost> {
        let walk = self.ensure_plan(plan, &|vertex| vertex + 1)?;
        let left_out = (0..).zip(&self.points).filter(|&(vertex, _)| !walk.has_reached(vertex));
        let cable = plan.iter().map(|&edge| self.edges[edge as usize].1);
        let costs = cable.chain(left_out.flat_map(|(_, point)| point.absence));
        let total = costs.fold(0, |sum, cost| MAX_COST.min(sum + cost));
        ensure!(total < MAX_COST, "the plan costs too much");
        Ok(total)
    }

    /// All of the map's edges that the root leads to are a plan, with one edge for each group, if any plan is.
    pub fn is_feasible(&self) -> bool {
        let walk = self.walk([self.root], |_| true);
        (0..).zip(&self.points).all(|(vertex, point)| point.absence.is_some() || walk.has_reached(vertex))
    }
}
