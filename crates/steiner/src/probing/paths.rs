//! The classical tests by distance, on the streets alone. They only add vertices to a tree, so they lose no clause.

use super::marks::Marks;
use super::model::{Model, Weight};
use crate::graph::Vertex;
use crate::tuning::PROBE_MOST_ARCS;
use proof::format::Edit;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub(super) struct Walker {
    settled: Marks,
    before: Vec<Vertex>,
    queue: BinaryHeap<Reverse<(Weight, Vertex, Vertex)>>,
    pub work: u64,
}

impl Walker {
    /// An edge of the vertex that a path can stand in for. Each edge is tried from one end.
    pub fn long_edge(&mut self, model: &Model, vertex: Vertex) -> Option<Edit> {
        let rank = |vertex: Vertex| (model[vertex].ways.len(), vertex);
        // Another window may have made a cheaper edge between two giants.
        let may_be_giant = |end: Vertex| model[end].is_frozen && model[end].is_terminal;
        let is_own = |to: Vertex| rank(vertex) < rank(to) && !(may_be_giant(vertex) && may_be_giant(to));
        model[vertex].ways.iter().filter(|way| is_own(way.to)).find_map(|way| {
            let is_target = |next| next == way.to;
            Some(Edit::Cut { path: self.path(model, vertex, way.cost, |next| !is_target(next), is_target)? })
        })
    }

    /// The cheapest edge of a terminal, if it leads to another for no more than any other edge costs.
    pub fn short_edge(&mut self, model: &Model, terminal: Vertex) -> Option<Edit> {
        let ways = &model[terminal].ways;
        self.work += 2 * ways.len() as u64;
        let nearest = ways.iter().min_by_key(|way| (way.cost, !model[way.to].is_terminal))?.to;
        let path = match ways.iter().filter(|way| way.to != nearest).map(|way| way.cost).min() {
            _ if model.terminal_count < 2 => return None,
            None => vec![terminal, nearest],
            Some(second) => {
                self.path(model, terminal, second, |it| it == nearest, |it| model[it].is_terminal)?
            }
        };
        Some(Edit::Link { path, kept: model.survivor(terminal, nearest) })
    }

    /// By an edge that it `starts` with, to where it `arrives`. No part costs over `limit`, net of the prizes inside it.
    fn path(
        &mut self,
        model: &Model,
        from: Vertex,
        limit: Weight,
        starts: impl Fn(Vertex) -> bool,
        arrives: impl Fn(Vertex) -> bool,
    ) -> Option<Vec<Vertex>> {
        self.settled.clear(model.vertices().len());
        self.before.resize(model.vertices().len(), 0);
        self.queue.clear();
        self.queue.push(Reverse((0, from, from)));
        let mut arcs = 0;
        while let Some(Reverse((debt, vertex, before))) = self.queue.pop().filter(|_| arcs < PROBE_MOST_ARCS)
        {
            if !self.settled.add(vertex) {
                continue;
            }
            self.before[vertex as usize] = before;
            self.work += 40;
            for way in model[vertex].ways.iter().take(PROBE_MOST_ARCS) {
                if debt + way.cost > limit || self.settled.has(way.to) || vertex == from && !starts(way.to) {
                    continue;
                }
                if arrives(way.to) {
                    let back = |&at: &Vertex| (at != from).then(|| self.before[at as usize]);
                    let mut path =
                        Vec::from_iter([way.to].into_iter().chain(std::iter::successors(Some(vertex), back)));
                    path.reverse();
                    return Some(path);
                }
                let next = &model[way.to];
                let debt = if next.is_terminal { 0 } else { (debt + way.cost - next.prize).max(0) };
                self.queue.push(Reverse((debt, way.to, vertex)));
                arcs += 1;
            }
        }
        None
    }
}
