//! The nearest tree vertex of every vertex, with a quick repair for when some tree vertices are taken away.

use crate::frontier::Frontier;
use crate::graph::{Graph, Vertex, capped_sum};
use search::Cost;

pub const NONE: Vertex = Vertex::MAX;

#[derive(Clone, Copy)]
pub struct Label {
    pub distance: Cost,
    pub base: Vertex,
    /// The next vertex on the way to the base.
    previous: Vertex,
}

const UNREACHED: Label = Label { distance: Cost::MAX, base: NONE, previous: NONE };

pub struct Voronoi<'a> {
    graph: &'a Graph,
    pub labels: Vec<Label>,
    /// Each base starts a list of its region.
    next_in_region: Vec<Vertex>,
    queue: Frontier,
    /// The vertices that lost their base, with their former labels.
    pub orphans: Vec<(Vertex, Label)>,
}

impl<'a> Voronoi<'a> {
    pub fn new(graph: &'a Graph, bases: &[Vertex]) -> Self {
        let vertices = graph.vertex_count();
        let mut voronoi = Self {
            graph,
            labels: vec![UNREACHED; vertices],
            next_in_region: vec![NONE; vertices],
            queue: Frontier::new(bases.iter().copied()),
            orphans: Vec::new(),
        };
        for &base in bases {
            voronoi.labels[base as usize] = Label { distance: 0, base, previous: NONE };
        }
        voronoi.spread(Cost::MAX);
        for (vertex, label) in (0..).zip(&voronoi.labels) {
            if label.base != NONE && label.base != vertex {
                voronoi.next_in_region[vertex as usize] =
                    std::mem::replace(&mut voronoi.next_in_region[label.base as usize], vertex);
            }
        }
        voronoi
    }

    /// Shares the regions of `bases` among the other bases within `radius`, until [`Self::restore`].
    /// Vertices that were beyond it already keep their old labels.
    pub fn remove(&mut self, bases: &[Vertex], radius: Cost) {
        for &base in bases {
            let mut vertex = base;
            while vertex != NONE {
                let label = &mut self.labels[vertex as usize];
                if label.distance < radius {
                    self.orphans.push((vertex, std::mem::replace(label, UNREACHED)));
                }
                vertex = self.next_in_region[vertex as usize];
            }
        }
        for &(vertex, _) in &self.orphans {
            let mut best = Label { distance: radius, ..UNREACHED };
            for next in self.graph.neighbours(vertex) {
                let Label { distance, base, .. } = self.labels[next.vertex as usize];
                if distance.saturating_add(next.cost) < best.distance {
                    best = Label { distance: distance + next.cost, base, previous: next.vertex };
                }
            }
            if best.base != NONE {
                self.labels[vertex as usize] = best;
                self.queue.push(best.distance, vertex);
            }
        }
        self.spread(radius);
    }

    pub fn restore(&mut self) {
        for (vertex, label) in self.orphans.drain(..) {
            self.labels[vertex as usize] = label;
        }
    }

    /// The vertices that were nearest to `base` at the start.
    pub fn region(&self, base: Vertex) -> impl Iterator<Item = Vertex> {
        std::iter::successors(Some(base), |&at| Some(self.next_in_region[at as usize]).filter(|&v| v != NONE))
    }

    /// From `vertex` to its base, both included.
    pub fn path(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        std::iter::successors(Some(vertex), |&at| {
            Some(self.labels[at as usize].previous).filter(|&v| v != NONE)
        })
    }

    fn spread(&mut self, radius: Cost) {
        while let Some((reached, vertex)) = self.queue.pop() {
            let Label { distance, base, .. } = self.labels[vertex as usize];
            if reached > distance {
                continue;
            }
            for next in self.graph.neighbours(vertex) {
                let distance = capped_sum([reached, next.cost]);
                if distance < self.labels[next.vertex as usize].distance.min(radius) {
                    self.labels[next.vertex as usize] = Label { distance, base, previous: vertex };
                    self.queue.push(distance, next.vertex);
                }
            }
        }
    }
}
