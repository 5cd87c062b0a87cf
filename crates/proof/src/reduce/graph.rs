//! A simple graph with terminals, which the steps change. No vertex number, however wrong, makes a read panic.

use crate::format::Ends;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST, Vertex};

#[derive(Clone, Debug, Default)]
pub struct Graph {
    links: Vec<Vec<(Vertex, Cost)>>,
    is_terminal: Vec<bool>,
    terminal_count: usize,
}

impl Graph {
    /// The edges must be distinct, and not loops. All vertices must be in range.
    pub(crate) fn new(
        vertex_count: usize,
        edges: impl IntoIterator<Item = (Ends, Cost)>,
        terminals: impl IntoIterator<Item = Vertex>,
    ) -> Self {
        let is_terminal = vec![false; vertex_count];
        let mut graph = Self { links: vec![Vec::new(); vertex_count], is_terminal, terminal_count: 0 };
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
        let edges = edges.filter(|([a, b], _)| a != b).map(|([a, b], cost)| ([a.min(b), a.max(b)], cost));
        let mut edges: Vec<_> = edges.collect();
        edges.sort_unstable();
        edges.dedup_by_key(|&mut (ends, _)| ends);
        Self::new(vertex_count, edges, terminals)
    }

    pub fn vertex_count(&self) -> usize {
        self.links.len()
    }

    pub fn links(&self, vertex: Vertex) -> &[(Vertex, Cost)] {
        self.links.get(vertex as usize).map_or(&[], Vec::as_slice)
    }

    pub(super) fn all_links(&self) -> &[Vec<(Vertex, Cost)>] {
        &self.links
    }

    /// Each edge once, lower end first.
    pub fn edges(&self) -> impl Iterator<Item = (Ends, Cost)> {
        (0..).zip(&self.links).flat_map(|(a, links)| {
            links.iter().filter(move |&&(b, _)| a < b).map(move |&(b, cost)| ([a, b], cost))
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

    pub fn cost(&self, [a, b]: Ends) -> Option<Cost> {
        let (from, to) = if self.links(a).len() <= self.links(b).len() { (a, b) } else { (b, a) };
        self.links(from).iter().find(|&&(next, _)| next == to).map(|&(_, cost)| cost)
    }

    pub(crate) fn existing(&self, edge: Ends) -> Checked<Cost> {
        self.cost(edge).ok_or_else(|| rejection!("there is no edge {edge:?}"))
    }

    pub(super) fn set_terminal(&mut self, vertex: Vertex, wanted: bool) {
        if let Some(flag) = self.is_terminal.get_mut(vertex as usize) {
            self.terminal_count = self.terminal_count + usize::from(wanted) - usize::from(*flag);
            *flag = wanted;
        }
    }

    pub(super) fn remove(&mut self, [a, b]: Ends) -> Checked<Cost> {
        let cost = self.existing([a, b])?;
        self.unlink(a, b);
        self.unlink(b, a);
        Ok(cost)
    }

    /// Removes all the vertex's edges, and returns them.
    pub(super) fn isolate(&mut self, vertex: Vertex) -> Vec<(Vertex, Cost)> {
        let links = self.links.get_mut(vertex as usize).map(std::mem::take).unwrap_or_default();
        links.iter().for_each(|&(next, _)| self.unlink(next, vertex));
        links
    }

    /// Adds an edge between two distinct vertices, unless they have one as cheap.
    pub(super) fn offer(&mut self, ends: Ends, cost: Cost) -> Checked {
        match self.cost(ends) {
            Some(rival) if rival <= cost => return Ok(()),
            Some(_) => drop(self.remove(ends)?),
            None => ensure!(cost <= MAX_COST, "a new edge costs too much"),
        }
        self.attach(ends, cost);
        Ok(())
    }

    /// A copy of the listed vertices, numbered in their order. Only the gate may have other neighbours.
    pub(super) fn extract(&self, vertices: &[Vertex], gate: Option<Vertex>) -> Checked<Self> {
        let mut numbers: Vec<(Vertex, Vertex)> = vertices.iter().copied().zip(0..).collect();
        numbers.sort_unstable();
        ensure!(numbers.windows(2).all(|pair| pair[0].0 != pair[1].0), "a vertex is listed twice");
        ensure!(vertices.iter().all(|&vertex| (vertex as usize) < self.vertex_count()), "no such vertex");
        let mut copy = Self::new(vertices.len(), [], []);
        for (number, &vertex) in (0..).zip(vertices) {
            copy.set_terminal(number, self.is_terminal(vertex));
            for &(next, cost) in self.links(vertex) {
                match numbers.binary_search_by_key(&next, |&(old, _)| old) {
                    Ok(index) => copy.links[number as usize].push((numbers[index].1, cost)),
                    Err(_) => ensure!(gate == Some(vertex), "edge {:?} leaves the set", [vertex, next]),
                }
            }
        }
        Ok(copy)
    }

    /// `change` is given each edge with its lower end first.
    pub(super) fn change_costs(&mut self, change: impl Fn(Ends, Cost) -> Cost) {
        for (a, links) in (0..).zip(&mut self.links) {
            links.iter_mut().for_each(|(b, cost)| *cost = change([a.min(*b), a.max(*b)], *cost));
        }
    }

    fn attach(&mut self, [a, b]: Ends, cost: Cost) {
        self.links[a as usize].push((b, cost));
        self.links[b as usize].push((a, cost));
    }

    fn unlink(&mut self, from: Vertex, to: Vertex) {
        let links = &mut self.links[from as usize];
        if let Some(index) = links.iter().position(|&(next, _)| next == to) {
            links.swap_remove(index);
        }
    }
}
