//! The live edges of a digraph, numbered by place, and cut into tiles.

use crate::graph::Vertex;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::places::halve;
use crate::tuning::MESH_TILE_VERTICES;
use std::ops::Range;

/// An arc's number here. Those into one vertex follow each other. One of an edge's two may be dead.
pub(super) type Slot = u32;

pub(super) const NOWHERE: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) struct Way {
    pub tail: Vertex,
    pub twin: Slot,
}

pub(super) struct Mesh {
    /// The last vertex. It is in no tile, since a hub is next to everything.
    pub root: Vertex,
    /// In their order.
    pub sinks: Vec<Vertex>,
    pub is_leaf: Vec<bool>,
    pub ways: Vec<Way>,
    /// Infinite for a dead arc.
    pub costs: Vec<f64>,
    /// The digraph's numbers for the vertices and slots, and the other way round.
    pub vertices: Vec<Vertex>,
    pub arcs: Vec<Arc>,
    pub numbers: Vec<Vertex>,
    pub slots: Vec<Slot>,
    first: Vec<Slot>,
    /// The first vertex of each tile, and the root.
    starts: Vec<Vertex>,
}

impl Mesh {
    pub fn new(digraph: &Digraph) -> Self {
        let mut order = Vec::from_iter(digraph.vertices().filter(|&vertex| vertex != digraph.root));
        let halvings = (order.len() / MESH_TILE_VERTICES).max(2).ilog2();
        halve(digraph, &mut order, halvings, &mut vec![false; digraph.vertex_count()]);
        let start = |tile: usize| (tile * order.len()) >> halvings;
        Self::of_tiles(digraph, (0..1 << halvings).map(|tile| &order[start(tile)..start(tile + 1)]))
    }

    /// With the same tiles, once the digraph has lost arcs.
    pub fn renewed(&self, digraph: &Digraph) -> Self {
        let tiles = self.tiles().map(|tile| &self.vertices[tile.start as usize..tile.end as usize]);
        Self::of_tiles(digraph, tiles)
    }

    fn of_tiles<'a>(digraph: &Digraph, tiles: impl Iterator<Item = &'a [Vertex]>) -> Self {
        let (mut vertices, mut starts) = (vec![], vec![0]);
        let is_left = |&&at: &&Vertex| digraph.required[at as usize] || !digraph.links(at).is_empty();
        for tile in tiles {
            vertices.extend(tile.iter().filter(is_left));
            starts.push(vertices.len() as Vertex);
        }
        vertices.push(digraph.root);
        let (mut numbers, mut slots) =
            (vec![NOWHERE; digraph.vertex_count()], vec![NOWHERE; digraph.alive.len()]);
        let (mut first, mut links) = (vec![0], Vec::with_capacity(2 * digraph.edge_count()));
        for (number, &vertex) in (0..).zip(&vertices) {
            numbers[vertex as usize] = number;
            links.extend_from_slice(digraph.links(vertex));
            first.push(links.len() as Slot);
        }
        (0..).zip(&links).for_each(|(slot, link)| slots[link.1 as usize] = slot);
        let way = |&(tail, arc): &(Vertex, Arc)| Way {
            tail: numbers[tail as usize],
            twin: slots[arc as usize ^ 1],
        };
        let cost =
            |arc: usize| if digraph.alive[arc] { digraph.costs[arc / 2] as f64 } else { f64::INFINITY };
        let mut sinks = Vec::from_iter(digraph.sinks.iter().map(|&sink| numbers[sink as usize]));
        sinks.sort_unstable();
        Self {
            root: numbers[digraph.root as usize],
            sinks,
            is_leaf: vertices.iter().map(|&vertex| digraph.is_leaf(vertex)).collect(),
            ways: links.iter().map(way).collect(),
            costs: links.iter().map(|link| cost(link.1 as usize)).collect(),
            arcs: links.iter().map(|link| link.1).collect(),
            vertices,
            numbers,
            slots,
            first,
            starts,
        }
    }

    pub fn tiles(&self) -> impl Iterator<Item = Range<Vertex>> {
        self.starts.windows(2).map(|ends| ends[0]..ends[1])
    }

    /// The slots into these vertices.
    #[inline]
    pub fn span(&self, heads: Range<Vertex>) -> Range<usize> {
        self.first[heads.start as usize] as usize..self.first[heads.end as usize] as usize
    }

    #[inline]
    pub fn entering(&self, head: Vertex) -> Range<usize> {
        self.span(head..head + 1)
    }

    #[inline]
    pub fn head(&self, slot: Slot) -> Vertex {
        self.ways[self.ways[slot as usize].twin as usize].tail
    }

    #[inline]
    pub fn is_alive(&self, slot: usize) -> bool {
        self.costs[slot] < f64::INFINITY
    }

    pub fn tile_of(&self, vertex: Vertex) -> usize {
        self.starts[1..self.starts.len() - 1].partition_point(|&start| start <= vertex)
    }

    /// Each tile's part of a list that has an item for each slot.
    pub fn split<'a, T>(&self, mut items: &'a mut [T]) -> impl Iterator<Item = &'a mut [T]> {
        self.tiles().map(move |tile| items.split_off_mut(..self.span(tile).len()).unwrap_or_default())
    }
}
