//! A plan as a tree that is fed from its exchanges: what lies beyond each edge, and how far out each vertex is.
//!
//! With no exchange it is fed from its median, where one would make the routes to all premises shortest.

use super::atlas::{Atlas, Laid};
use crate::amounts::float;
use crate::earth::{self, Plane};
use rayon::prelude::*;
use steiner::Instance;
use steiner::format::Amount;

/// A site or a town, as the tree sees it.
#[derive(Clone, Copy)]
pub struct Stop<'a> {
    /// Its place among all.
    pub row: usize,
    pub id: &'a str,
    /// `None` unless it is served.
    pub vertex: Option<u32>,
    pub premises: u64,
    pub is_source: bool,
    /// By an earlier plan.
    pub was_served: bool,
    /// The id of the exchange that fed it then, where there are capacities.
    pub fed_by: Option<&'a str>,
    /// The fixed cost of its connection, or of opening it.
    pub fee: Option<&'a Amount>,
}

/// A vertex, with the edge that feeds it.
#[derive(Default)]
pub struct Node {
    pub vertex: u32,
    /// The node above it, and the edge between the two.
    pub parent: Option<(usize, usize)>,
    pub root: usize,
    pub cost: f64,
    /// From its root.
    pub metres: f64,
    /// At it and beyond it. An exchange is neither.
    pub premises: u64,
    pub sites: u64,
    /// The stop that it is named for, which is an exchange if one is here.
    pub stop: Option<usize>,
    /// In a plan with protected sites: whether the edge that feeds it lies on a ring.
    pub is_on_a_ring: Option<bool>,
}

pub struct Feed<'a> {
    pub laid: &'a [Laid],
    pub stops: &'a [Stop<'a>],
    /// Each comes after its parent. Where forced routes close a ring, the last edge has a node of its own, with nothing beyond.
    pub nodes: Vec<Node>,
    /// Of each edge that is laid, if it was measured.
    pub metres: Vec<f64>,
    instance: &'a Instance,
    /// If it is only a [part](super::parts) of a plan.
    slots: Option<&'a [u32]>,
    /// For each vertex of the instance's graph, or for each slot.
    node_of: Vec<u32>,
}

const NONE: u32 = u32::MAX;

/// Some edges at each vertex of the instance's graph, as linked lists. Edge `i` has the ends `2 i` and `2 i + 1`.
pub struct Incidence {
    firsts: Vec<u32>,
    /// Each end's vertex, and the next end there.
    ends: Vec<(u32, u32)>,
}

impl Incidence {
    pub fn of(instance: &Instance, edges: impl Iterator<Item = usize>) -> Self {
        let graph = instance.graph();
        Self::by_slots(edges.flat_map(|edge| graph.edges()[edge - 1].ends), graph.vertex_count(), |own| own)
    }

    /// It is asked for a vertex's edges by its `slot`, of which there are so many.
    fn by_slots(vertices: impl Iterator<Item = u32>, count: usize, slot: impl Fn(u32) -> u32) -> Self {
        let (mut firsts, mut ends) = (vec![NONE; count], Vec::from_iter(vertices.map(|at| (at, NONE))));
        for (end, (vertex, next)) in ends.iter_mut().enumerate().rev() {
            *next = std::mem::replace(&mut firsts[slot(*vertex) as usize], end as u32);
        }
        Self { firsts, ends }
    }

    /// In order, each with the vertex that it leads to.
    pub fn edges_at(&self, vertex: u32) -> impl Iterator<Item = (usize, u32)> {
        let end = |end: u32| (end != NONE).then_some(end as usize);
        let ends =
            std::iter::successors(end(self.firsts[vertex as usize]), move |&own| end(self.ends[own].1));
        ends.map(|end| (end / 2, self.ends[end ^ 1].0))
    }
}

impl<'a> Feed<'a> {
    pub fn new(atlas: &'a Atlas, laid: &'a [Laid], stops: &'a [Stop<'a>]) -> Self {
        Self::of_part(atlas, laid, stops, None)
    }

    /// `slots` are those of all parts, and how many are this one's. It can be asked only about its own vertices.
    pub fn of_part(
        atlas: &'a Atlas,
        laid: &'a [Laid],
        stops: &'a [Stop<'a>],
        slots: Option<(&'a [u32], usize)>,
    ) -> Self {
        let mut feed = Self::grown(&atlas.instance, laid, stops, slots);
        if let Some(spot) = on_the_cable(atlas, &feed) {
            feed.grow(vec![spot]);
        }
        serve_within_reach(atlas, &mut feed);
        let measure = |&Laid { edge, ends, .. }: &Laid| {
            let is_cable = atlas.is_geographic && atlas.is_cable(edge);
            if is_cable { earth::length_about(&atlas.polyline(edge, ends)) } else { 0.0 }
        };
        let metres = Vec::from_par_iter(laid.par_iter().map(measure));
        for node in 0..feed.nodes.len() {
            let Some((parent, edge)) = feed.nodes[node].parent else { continue };
            feed.nodes[node].metres = feed.nodes[parent].metres + metres[edge];
        }
        Self { metres, ..feed }
    }

    pub fn without_metres(instance: &'a Instance, laid: &'a [Laid], stops: &'a [Stop<'a>]) -> Self {
        Self::grown(instance, laid, stops, None)
    }

    fn grown(
        instance: &'a Instance,
        laid: &'a [Laid],
        stops: &'a [Stop<'a>],
        slots: Option<(&'a [u32], usize)>,
    ) -> Self {
        let roots = Vec::from_iter(stops.iter().filter(|stop| stop.is_source).filter_map(|stop| stop.vertex));
        let nodes = Vec::with_capacity(laid.len() + roots.len().max(1));
        let node_of = vec![NONE; slots.map_or(instance.graph().vertex_count(), |own| own.1)];
        let mut feed =
            Self { laid, stops, nodes, metres: Vec::new(), instance, slots: slots.map(|own| own.0), node_of };
        feed.grow(roots);
        feed
    }

    /// Of a vertex of the instance's graph.
    fn slot(&self, vertex: u32) -> u32 {
        self.slots.map_or(vertex, |slots| slots[vertex as usize])
    }

    /// The same, by its number in the file.
    fn slot_at(&self, vertex: u32) -> Option<u32> {
        Some(self.slot(self.instance.vertex_of(vertex)?))
    }

    fn grow(&mut self, mut roots: Vec<u32>) {
        let laid = self.laid;
        let vertices = laid.iter().flat_map(|laid| self.instance.graph().edges()[laid.edge - 1].ends);
        let incidence = Incidence::by_slots(vertices, self.node_of.len(), |own| self.slot(own));
        if roots.is_empty() {
            self.walk(&[], &incidence);
            roots.extend(self.median());
        }
        self.walk(&roots, &incidence);
        self.nodes
            .par_iter_mut()
            .for_each(|node| node.cost = node.parent.map_or(0.0, |(_, edge)| float(&laid[edge].cost)));
    }

    /// Breadth first. Whatever the roots do not lead to gets a root of its own.
    fn walk(&mut self, roots: &[u32], incidence: &Incidence) {
        let Self { laid, stops, instance, .. } = *self;
        self.nodes.clear();
        self.node_of.fill(NONE);
        roots.iter().for_each(|&root| self.add_root(root));
        let mut others =
            stops.iter().filter_map(|stop| stop.vertex).chain(laid.iter().map(|laid| laid.ends[0]));
        let (mut next, mut is_used) = (0, Vec::from_iter(laid.iter().map(|laid| laid.closes_a_ring)));
        loop {
            let Some(&Node { vertex, root, .. }) = self.nodes.get(next) else {
                let Some(other) = others.next() else { break };
                self.add_root(other);
                continue;
            };
            for (edge, beyond) in self.slot_at(vertex).into_iter().flat_map(|own| incidence.edges_at(own)) {
                if !std::mem::replace(&mut is_used[edge], true) {
                    let slot = self.slot(beyond);
                    let first = &mut self.node_of[slot as usize];
                    *first = (*first).min(self.nodes.len() as u32);
                    let vertex = instance.number_of(beyond);
                    self.nodes.push(Node { vertex, parent: Some((next, edge)), root, ..Node::default() });
                }
            }
            next += 1;
        }
        for (edge, Laid { ends, .. }) in laid.iter().enumerate().filter(|(_, laid)| laid.closes_a_ring) {
            let Some(above) = self.node_at(ends[0]) else { continue };
            let (parent, root) = (Some((above, edge)), self.nodes[above].root);
            self.nodes.push(Node { vertex: ends[1], parent, root, ..Node::default() });
        }
        self.count();
    }

    fn add_root(&mut self, vertex: u32) {
        if let Some(own) = self.slot_at(vertex).filter(|&own| self.node_of[own as usize] == NONE) {
            self.node_of[own as usize] = self.nodes.len() as u32;
            self.nodes.push(Node { vertex, root: self.nodes.len(), ..Node::default() });
        }
    }

    pub(super) fn count(&mut self) {
        self.nodes.iter_mut().for_each(|node| (node.premises, node.sites) = (0, 0));
        for (number, stop) in self.stops.iter().enumerate() {
            let Some(node) = self.node_of(stop) else { continue };
            let node = &mut self.nodes[node];
            (node.premises, node.sites) =
                (node.premises + stop.premises, node.sites + u64::from(!stop.is_source));
            if node.stop.is_none_or(|first| stop.is_source && !self.stops[first].is_source) {
                node.stop = Some(number);
            }
        }
        for node in (0..self.nodes.len()).rev() {
            let Node { parent: Some((parent, _)), premises, sites, .. } = self.nodes[node] else { continue };
            self.nodes[parent].premises += premises;
            self.nodes[parent].sites += sites;
        }
    }

    /// The last node that has more than half of the premises at it or beyond it.
    fn median(&self) -> Option<u32> {
        let first = self.nodes.first()?;
        let has_most = |node: &&Node| node.root == 0 && 2 * node.premises > first.premises;
        Some(self.nodes.iter().rfind(has_most).unwrap_or(first).vertex)
    }

    pub fn node_of(&self, stop: &Stop) -> Option<usize> {
        self.node_at(stop.vertex?)
    }

    pub fn node_at(&self, vertex: u32) -> Option<usize> {
        let node = self.node_of[self.slot_at(vertex)? as usize];
        (node != NONE).then_some(node as usize)
    }

    /// Its id.
    pub fn exchange_of(&self, node: usize) -> Option<&'a str> {
        let stop = &self.stops[self.nodes[self.nodes[node].root].stop?];
        stop.is_source.then_some(stop.id)
    }
}

/// A rim's vertex may have been moved so far, onto another.
const RIM_METRES: f64 = 0.5;

/// Whether the edge that feeds a node says only that a site is within reach.
fn is_by_reach(atlas: &Atlas, feed: &Feed, node: usize) -> bool {
    feed.nodes[node].parent.is_some_and(|(_, edge)| {
        let (edge, ends @ [site, spot]) = (feed.laid[edge].edge, feed.laid[edge].ends);
        !atlas.is_cable(edge)
            && !atlas.has_tip(site, spot)
            && earth::length(&atlas.polyline(edge, ends)) > RIM_METRES
    })
}

/// The vertex that serves the median, if that is a site with most of the premises, and no cable leads up to it.
fn on_the_cable(atlas: &Atlas, feed: &Feed) -> Option<u32> {
    let [root, next, ..] = &feed.nodes[..] else { return None };
    let is_site = feed.exchange_of(0).is_none() && feed.laid[next.parent?.1].ends[0] == root.vertex;
    (is_site && is_by_reach(atlas, feed, 1)).then_some(next.vertex)
}

/// The instance cannot know where a plan's middle will be, so the sites about there have edges only to the rims of their reach.
/// This serves from the middle each site that it is within reach of. A plan that would then have no cable keeps it for the next.
fn serve_within_reach(atlas: &Atlas, feed: &mut Feed) {
    let reach = atlas.recipe.as_ref().and_then(|recipe| recipe.rules.reach);
    let root = feed.nodes.first().filter(|_| feed.exchange_of(0).is_none());
    let Some((reach, middle)) = reach.zip(root.and_then(|root| atlas.places.coordinates(root.vertex))) else {
        return;
    };
    let is_near = |&number: &usize| {
        let node = &feed.nodes[number];
        let at = node.stop.and_then(|_| atlas.places.coordinates(node.vertex));
        node.root == 0
            && at.is_some_and(|at| Plane::at(at).metres(middle) <= reach)
            && is_by_reach(atlas, feed, number)
    };
    let near = Vec::from_iter((1..feed.nodes.len()).filter(is_near));
    let needs_cable = |number: usize| {
        let mut way =
            std::iter::successors(feed.nodes[number].parent, |&(above, _)| feed.nodes[above].parent);
        feed.nodes[number].stop.is_some()
            && near.binary_search(&number).is_err()
            && way.any(|(_, edge)| {
                let laid = &feed.laid[edge];
                atlas.is_cable(laid.edge) && earth::length(&atlas.polyline(laid.edge, laid.ends)) > RIM_METRES
            })
    };
    if (1..feed.nodes.len()).any(needs_cable) {
        near.into_iter().for_each(|number| feed.nodes[number].parent.iter_mut().for_each(|up| up.0 = 0));
        feed.count();
    }
}
