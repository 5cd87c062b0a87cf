//! A plan as a tree that is fed from its exchanges: what lies beyond each edge, and how far out each vertex is.
//!
//! With no exchange it is fed from its median, where one would make the routes to all premises shortest.

use super::atlas::{Atlas, Laid};
use crate::amounts::float;
use crate::earth;
use crate::hashing::HashMap;
use rayon::prelude::*;
use steiner::format::Amount;

/// A site or a town, as the tree sees it.
pub struct Stop<'a> {
    pub id: &'a str,
    /// `None` unless it is served.
    pub vertex: Option<u32>,
    pub premises: u64,
    pub is_source: bool,
    /// The fixed cost of its connection.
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
}

pub struct Feed<'a> {
    pub laid: &'a [Laid],
    pub stops: &'a [Stop<'a>],
    /// Each comes after its parent. Where forced routes close a ring, the last edge has a node of its own, with nothing beyond.
    pub nodes: Vec<Node>,
    node_of: HashMap<u32, usize>,
}

/// The edges at each vertex.
struct Meetings {
    /// Each vertex with each of its edges, in order.
    ends: Vec<(u32, u32)>,
    /// Where each vertex's begin.
    firsts: HashMap<u32, u32>,
}

impl Meetings {
    fn of(laid: &[Laid]) -> Self {
        let ends = laid.iter().zip(0u32..).flat_map(|(laid, edge)| laid.ends.map(|end| (end, edge)));
        let mut ends = Vec::from_iter(ends);
        ends.par_sort_unstable();
        let mut firsts = HashMap::with_capacity_and_hasher(laid.len() + 1, Default::default());
        ends.iter().zip(0..).for_each(|(&(vertex, _), place)| _ = firsts.entry(vertex).or_insert(place));
        Self { ends, firsts }
    }

    fn edges_at(&self, vertex: u32) -> impl Iterator<Item = usize> {
        let ends = self.firsts.get(&vertex).map_or(&[][..], |&first| &self.ends[first as usize..]);
        ends.iter().take_while(move |end| end.0 == vertex).map(|end| end.1 as usize)
    }
}

impl<'a> Feed<'a> {
    pub fn new(atlas: &Atlas, laid: &'a [Laid], stops: &'a [Stop<'a>]) -> Self {
        let exchanges =
            Vec::from_iter(stops.iter().filter(|stop| stop.is_source).filter_map(|stop| stop.vertex));
        let meetings = &Meetings::of(laid);
        let roots = if exchanges.is_empty() {
            Vec::from_iter(Self::from(&[], meetings, laid, stops).median())
        } else {
            exchanges
        };
        let mut feed = Self::from(&roots, meetings, laid, stops);
        let measure = |Laid { edge, ends, cost }: &Laid| {
            let is_cable = atlas.is_geographic && (!atlas.is_of_roads() || atlas.stretch(*edge).is_some());
            (if is_cable { earth::length(&atlas.polyline(*edge, *ends)) } else { 0.0 }, float(cost))
        };
        let measures = Vec::from_par_iter(laid.par_iter().map(measure));
        for node in 0..feed.nodes.len() {
            let Some((parent, edge)) = feed.nodes[node].parent else { continue };
            let (metres, cost) = measures[edge];
            (feed.nodes[node].metres, feed.nodes[node].cost) = (feed.nodes[parent].metres + metres, cost);
        }
        feed
    }

    fn from(roots: &[u32], meetings: &Meetings, laid: &'a [Laid], stops: &'a [Stop<'a>]) -> Self {
        let count = laid.len() + roots.len().max(1);
        let mut feed = Self {
            laid,
            stops,
            nodes: Vec::with_capacity(count),
            node_of: HashMap::with_capacity_and_hasher(count, Default::default()),
        };
        roots.iter().for_each(|&root| feed.add_root(root));
        let mut others =
            stops.iter().filter_map(|stop| stop.vertex).chain(laid.iter().map(|laid| laid.ends[0]));
        let (mut next, mut is_used) = (0, vec![false; laid.len()]);
        loop {
            let Some(&Node { vertex, root, .. }) = feed.nodes.get(next) else {
                let Some(other) = others.next() else { break };
                feed.add_root(other);
                continue;
            };
            for edge in meetings.edges_at(vertex) {
                if !std::mem::replace(&mut is_used[edge], true) {
                    let vertex = laid[edge].ends[usize::from(laid[edge].ends[0] == vertex)];
                    feed.node_of.entry(vertex).or_insert(feed.nodes.len());
                    feed.nodes.push(Node { vertex, parent: Some((next, edge)), root, ..Node::default() });
                }
            }
            next += 1;
        }
        feed.count();
        feed
    }

    fn add_root(&mut self, vertex: u32) {
        let root = self.nodes.len();
        if *self.node_of.entry(vertex).or_insert(root) == root {
            self.nodes.push(Node { vertex, root, ..Node::default() });
        }
    }

    fn count(&mut self) {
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
        self.node_of.get(&vertex).copied()
    }

    /// Its id.
    pub fn exchange_of(&self, node: usize) -> Option<&'a str> {
        let stop = &self.stops[self.nodes[self.nodes[node].root].stop?];
        stop.is_source.then_some(stop.id)
    }
}
