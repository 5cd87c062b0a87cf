//! A simple graph with terminals, which the steps change. No vertex number, however wrong, makes a read panic.

use crate::rejection::{ensure, rejection};
use crate::units::Ends;
use crate::{Checked, Cost, Fingerprint, MAX_COST, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// So many are read as quickly as it can be seen whether another vertex has fewer.
const FEW_LINKS: usize = 8;
/// The most links that there is room for, for each edge and vertex. Growing alone leaves up to eight an edge.
const ROOM_PER_ITEM: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Graph {
    /// Where each vertex's links are. A vertex that outgrows its room moves to the end.
    spans: Vec<Span>,
    links: Vec<(Vertex, Cost)>,
    edge_count: usize,
    /// For each link, the slot of the same edge among its far end's links. So no edge is sought at a hub.
    twins: Vec<u32>,
    /// Scratch space for [`Graph::extract`] and [`Graph::remove_all`].
    numbers: Vec<Vertex>,
    is_terminal: Vec<bool>,
    terminal_count: usize,
    /// Terminals whose edges all cost something, and that no optimal tree has two edges at.
    is_leaf: Vec<bool>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: usize,
    length: u32,
    room: u32,
}

impl Graph {
    /// The edges must be distinct, and not loops. All vertices must be in range. Links are in the edges' order.
    pub(crate) fn new(
        vertex_count: usize,
        edges: impl IntoIterator<Item = (Ends, Cost)>,
        terminals: impl IntoIterator<Item = Vertex>,
    ) -> Self {
        let edges: Vec<_> = edges.into_iter().collect();
        let (mut spans, mut size) = (vec![Span::default(); vertex_count], 0);
        edges.iter().flat_map(|&(ends, _)| ends).for_each(|end| spans[end as usize].room += 1);
        for span in &mut spans {
            (span.start, size) = (size, size + span.room as usize);
        }
        let (links, twins, is_terminal) = (vec![(0, 0); size], vec![0; size], vec![false; vertex_count]);
        let mut graph =
            Self { spans, links, twins, is_leaf: is_terminal.clone(), is_terminal, ..Self::default() };
        edges.into_iter().for_each(|(ends, cost)| graph.attach(ends, cost));
        terminals.into_iter().for_each(|terminal| graph.set_terminal(terminal, true));
        graph
    }

    /// Drops loops, and all but the cheapest of parallel edges. All vertices must be in range.
    pub fn simplified(
        vertex_count: usize,
        edges: impl Iterator<Item = (Ends, Cost)>,
        terminals: impl Iterator<Item = Vertex>,
    ) -> Self {
        let mut edges = sorted(edges.filter(|([a, b], _)| a != b).collect());
        edges.dedup_by_key(|&mut (ends, _)| ends);
        Self::new(vertex_count, edges, terminals)
    }

    /// Whatever is shown of it then holds only if these are leaves, so its [name](Graph::name) says which they are.
    #[must_use]
    pub fn with_leaves(mut self, leaves: impl IntoIterator<Item = Vertex>) -> Self {
        self.is_leaf.fill(false);
        for leaf in leaves {
            if self.is_terminal(leaf) && self.links(leaf).iter().all(|&(_, cost)| cost > 0) {
                self.is_leaf[leaf as usize] = true;
            }
        }
        self
    }

    pub(crate) fn name(&self) -> Fingerprint {
        Fingerprint::of(self.edges(), self.terminals()).with_leaves(self.leaves())
    }

    pub fn is_leaf(&self, vertex: Vertex) -> bool {
        self.is_leaf.get(vertex as usize) == Some(&true)
    }

    pub fn leaves(&self) -> impl Iterator<Item = Vertex> {
        self.terminals().filter(|&terminal| self.is_leaf(terminal))
    }

    pub fn vertex_count(&self) -> usize {
        self.spans.len()
    }

    pub fn links(&self, vertex: Vertex) -> &[(Vertex, Cost)] {
        self.spans.get(vertex as usize).map_or(&[], |span| &self.links[span.start..][..span.length as usize])
    }

    /// Each edge once, lower end first.
    pub fn edges(&self) -> impl Iterator<Item = (Ends, Cost)> {
        (0..self.vertex_count() as Vertex).flat_map(|a| {
            self.links(a).iter().filter(move |&&(b, _)| a < b).map(move |&(b, cost)| ([a, b], cost))
        })
    }

    pub fn is_terminal(&self, vertex: Vertex) -> bool {
        self.is_terminal.get(vertex as usize) == Some(&true)
    }

    pub fn terminals(&self) -> impl Iterator<Item = Vertex> {
        (0..self.vertex_count() as Vertex).filter(|&vertex| self.is_terminal(vertex))
    }

    pub fn terminal_count(&self) -> usize {
        self.terminal_count
    }

    pub fn cost(&self, edge: Ends) -> Option<Cost> {
        self.find(edge).map(|(end, slot)| self.links(end)[slot as usize].1)
    }

    /// The farthest that any vertex lies from the lowest that it is joined to, and at most [`MAX_COST`].
    pub(crate) fn radius(&self) -> Cost {
        let (mut is_reached, mut queue, mut radius) =
            (vec![false; self.vertex_count()], BinaryHeap::new(), 0);
        for start in 0..self.vertex_count() as Vertex {
            queue.push(Reverse((0, start)));
            while let Some(Reverse((distance, vertex))) = queue.pop() {
                if !std::mem::replace(&mut is_reached[vertex as usize], true) {
                    radius = radius.max(distance);
                    let onward = self.links(vertex).iter().filter(|link| !is_reached[link.0 as usize]);
                    queue.extend(onward.map(|&(next, cost)| Reverse((MAX_COST.min(distance + cost), next))));
                }
            }
        }
        radius
    }

    pub(crate) fn existing(&self, edge: Ends) -> Checked<Cost> {
        self.cost(edge).ok_or_else(|| rejection!("there is no edge {edge:?}"))
    }

    /// It is no leaf afterwards.
    pub(crate) fn set_terminal(&mut self, vertex: Vertex, wanted: bool) {
        if let Some(flag) = self.is_terminal.get_mut(vertex as usize) {
            self.terminal_count = self.terminal_count + usize::from(wanted) - usize::from(*flag);
            (*flag, self.is_leaf[vertex as usize]) = (wanted, false);
        }
    }

    pub(crate) fn remove(&mut self, edge: Ends) -> Checked<Cost> {
        let (end, slot) = self.find(edge).ok_or_else(|| rejection!("there is no edge {edge:?}"))?;
        Ok(self.detach(end, slot).1)
    }

    /// Removes whichever edges it has to these `others`, in their order, and seeks none.
    pub(crate) fn remove_all(&mut self, vertex: Vertex, others: &[Vertex]) {
        let mut slots = std::mem::take(&mut self.numbers);
        slots.resize(self.vertex_count(), 0);
        (0..).zip(self.links(vertex)).for_each(|(slot, &(next, _))| slots[next as usize] = slot);
        for &other in others {
            let end_at = |graph: &Self, slot: u32| graph.links(vertex).get(slot as usize).map(|link| link.0);
            if let Some(&slot) = slots.get(other as usize).filter(|&&slot| end_at(self, slot) == Some(other))
            {
                self.detach(vertex, slot);
                end_at(self, slot).into_iter().for_each(|moved| slots[moved as usize] = slot);
            }
        }
        self.numbers = slots;
    }

    /// Removes all the vertex's edges, and returns them.
    pub(crate) fn isolate(&mut self, vertex: Vertex) -> Vec<(Vertex, Cost)> {
        (0..self.links(vertex).len() as u32).rev().map(|slot| self.detach(vertex, slot)).collect()
    }

    /// Adds an edge between two distinct vertices, unless they have one as cheap. Says whether it did.
    pub(crate) fn offer(&mut self, ends: Ends, cost: Cost) -> Checked<bool> {
        let Some((end, slot)) = self.find(ends) else {
            ensure!(cost <= MAX_COST, "a new edge costs too much");
            self.attach(ends, cost);
            return Ok(true);
        };
        // Two hubs with many neighbours in common are asked for their edge again and again.
        let slot = if slot as usize >= FEW_LINKS { self.move_to_front(end, slot) } else { slot };
        let rival = self.links(end)[slot as usize].1;
        if cost < rival {
            self.detach(end, slot);
            self.attach(ends, cost);
        }
        Ok(cost < rival)
    }

    /// A copy of the listed vertices, numbered in their order. Only the gate may have other neighbours.
    pub(crate) fn extract(&mut self, vertices: &[Vertex], gate: Option<Vertex>) -> Checked<Self> {
        self.numbers.resize(self.vertex_count(), 0);
        for (number, &vertex) in (0..).zip(vertices) {
            *self.numbers.get_mut(vertex as usize).ok_or_else(|| rejection!("no such vertex"))? = number;
        }
        let mut edges = Vec::new();
        for (number, &vertex) in (0..).zip(vertices) {
            ensure!(self.numbers[vertex as usize] == number, "a vertex is listed twice");
            for &(next, cost) in if gate == Some(vertex) { &[] } else { self.links(vertex) } {
                let other = self.numbers[next as usize];
                ensure!(
                    vertices.get(other as usize) == Some(&next),
                    "edge {:?} leaves the set",
                    [vertex, next]
                );
                if number < other || gate == Some(next) {
                    edges.push(([number, other], cost));
                }
            }
        }
        let those = |has: fn(&Self, Vertex) -> bool| {
            Vec::from_iter((0..).zip(vertices).filter(|pair| has(self, *pair.1)).map(|(number, _)| number))
        };
        Ok(Self::new(vertices.len(), edges, those(Self::is_terminal)).with_leaves(those(Self::is_leaf)))
    }

    /// `change` is given each edge with its lower end first.
    pub(crate) fn change_costs(&mut self, change: impl Fn(Ends, Cost) -> Cost) {
        for (a, span) in (0..).zip(&self.spans) {
            let links = &mut self.links[span.start..][..span.length as usize];
            links.iter_mut().for_each(|(b, cost)| *cost = change([a.min(*b), a.max(*b)], *cost));
        }
    }

    /// An end with few edges, and the edge's slot among its links. Each look at another vertex may miss the cache.
    fn find(&self, [a, b]: Ends) -> Option<(Vertex, u32)> {
        let own = self.links(a);
        let (from, links, to) = if own.len() <= FEW_LINKS || own.len() <= self.links(b).len() {
            (a, own, b)
        } else {
            (b, self.links(b), a)
        };
        Some((from, links.iter().position(|&(next, _)| next == to)? as u32))
    }

    fn place(&self, vertex: Vertex, slot: u32) -> usize {
        self.spans[vertex as usize].start + slot as usize
    }

    fn attach(&mut self, [a, b]: Ends, cost: Cost) {
        let is_full = |end: Vertex| self.spans[end as usize].length == self.spans[end as usize].room;
        if (is_full(a) || is_full(b))
            && self.links.len() > ROOM_PER_ITEM * (self.edge_count + self.spans.len())
        {
            self.compact();
        }
        self.edge_count += 1;
        let slots = [a, b].map(|end| self.spans[end as usize].length);
        for (from, to, twin) in [(a, b, slots[1]), (b, a, slots[0])] {
            let span = &mut self.spans[from as usize];
            if span.length == span.room {
                let old = span.start..span.start + span.length as usize;
                (span.start, span.room) = (self.links.len(), 2 * span.room + 1);
                self.links.extend_from_within(old.clone());
                self.twins.extend_from_within(old);
                self.links.resize(span.start + span.room as usize, (0, 0));
                self.twins.resize(self.links.len(), 0);
            }
            let place = span.start + span.length as usize;
            (self.links[place], self.twins[place], span.length) = ((to, cost), twin, span.length + 1);
        }
    }

    /// Frees the room of edges that have moved to another graph, if that is most of it.
    pub(crate) fn shrink(&mut self) {
        if self.links.len() > 4 * self.edge_count + self.spans.len() {
            self.compact();
        }
    }

    /// Frees the room that vertices have left behind. Each link keeps its slot.
    fn compact(&mut self) {
        let (links, twins) = (std::mem::take(&mut self.links), std::mem::take(&mut self.twins));
        for span in &mut self.spans {
            let old = span.start..span.start + span.length as usize;
            (span.start, span.room) = (self.links.len(), span.length);
            self.links.extend_from_slice(&links[old.clone()]);
            self.twins.extend_from_slice(&twins[old]);
        }
    }

    fn detach(&mut self, vertex: Vertex, slot: u32) -> (Vertex, Cost) {
        self.edge_count -= 1;
        let (link, twin) = (self.links[self.place(vertex, slot)], self.twins[self.place(vertex, slot)]);
        for (end, slot) in [(vertex, slot), (link.0, twin)] {
            self.spans[end as usize].length -= 1;
            let [gap, last] = [slot, self.spans[end as usize].length].map(|slot| self.place(end, slot));
            if gap != last {
                (self.links[gap], self.twins[gap]) = (self.links[last], self.twins[last]);
                let far = self.place(self.links[gap].0, self.twins[gap]);
                self.twins[far] = slot;
            }
        }
        link
    }

    /// Returns the link's new slot.
    fn move_to_front(&mut self, vertex: Vertex, slot: u32) -> u32 {
        let [a, b] = [0, slot].map(|slot| self.place(vertex, slot));
        self.links.swap(a, b);
        self.twins.swap(a, b);
        for (place, slot) in [(a, 0), (b, slot)] {
            let far = self.place(self.links[place].0, self.twins[place]);
            self.twins[far] = slot;
        }
        0
    }
}

/// Each with its lower end first. They are dealt out by that end, which leaves only a few to compare.
pub(crate) fn sorted(mut edges: Vec<(Ends, Cost)>) -> Vec<(Ends, Cost)> {
    edges.iter_mut().for_each(|(ends, _)| *ends = [ends[0].min(ends[1]), ends[0].max(ends[1])]);
    if !edges.is_sorted_by_key(|(ends, _)| ends[0]) {
        let mut next = vec![0; edges.iter().map(|(ends, _)| ends[0] as usize + 1).max().unwrap_or(0)];
        edges.iter().for_each(|(ends, _)| next[ends[0] as usize] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for edge in edges.clone() {
            let place = &mut next[edge.0[0] as usize];
            (edges[*place], *place) = (edge, *place + 1);
        }
    }
    edges.chunk_by_mut(|a, b| a.0[0] == b.0[0]).for_each(<[_]>::sort_unstable);
    edges
}

#[test]
fn edges_are_sorted_as_comparisons_would_sort_them() {
    use rand::{Rng, SeedableRng};
    let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    for count in 0..200 {
        let edge = |_| ([0; 2].map(|_| random.random_range(0..20)), random.random_range(0..3));
        let edges = Vec::from_iter((0..count).map(edge));
        let mut expected = Vec::from_iter(edges.iter().map(|&([a, b], cost)| ([a.min(b), a.max(b)], cost)));
        expected.sort_unstable();
        assert_eq!(sorted(edges), expected);
    }
}

#[test]
fn a_hub_that_moves_from_vertex_to_vertex_leaves_no_more_room_behind_than_the_graph_takes() {
    let mut graph = Graph::new(1000, (500..1000).map(|leaf| ([0, leaf], leaf.into())), []);
    for hub in 1..500 {
        for (leaf, cost) in graph.isolate(hub - 1) {
            graph.offer([hub, leaf], cost).unwrap();
        }
    }
    assert!(graph.links.len() < 30_000, "{}", graph.links.len());
    assert!((500..1000).all(|leaf| graph.remove([leaf, 499]) == Ok(leaf.into())));
}
