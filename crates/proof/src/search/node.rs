//! What is known of the tree in one node: the vertices that it must have, and the arcs that it may.

use super::Problem;
use crate::format::{Ends, Literal};
use crate::rejection::ensure;
use crate::{Cost, Verdict, Vertex};

#[derive(Clone)]
pub(super) struct Node {
    /// In the problem's order. Arc `2 * e + d` runs along edge `e` from its end `d`.
    edges: Vec<(Ends, Cost)>,
    /// For each arc, whether the tree may have it when it is directed away from `root`.
    pub is_open: Vec<bool>,
    root: Option<Vertex>,
    pub is_required: Vec<bool>,
    pub is_excluded: Vec<bool>,
}

/// The arcs into each vertex, open or not, with their tails. The opposite of an arc is `arc ^ 1`.
pub(super) struct Entries {
    first: Vec<u32>,
    arcs: Vec<(u32, Vertex)>,
}

impl Entries {
    pub fn of(&self, head: Vertex) -> impl Iterator<Item = (usize, Vertex)> {
        let range = self.first[head as usize] as usize..self.first[head as usize + 1] as usize;
        self.arcs[range].iter().map(|&(arc, tail)| (arc as usize, tail))
    }
}

impl Node {
    pub fn new(problem: &Problem) -> Self {
        Self {
            edges: problem.edges.clone(),
            is_open: vec![true; 2 * problem.edges.len()],
            root: None,
            is_required: problem.is_terminal.clone(),
            is_excluded: vec![false; problem.is_terminal.len()],
        }
    }

    pub fn vertices(&self) -> std::ops::Range<Vertex> {
        0..self.is_required.len() as Vertex
    }

    /// Each arc's tail, head and cost.
    pub fn arcs(&self) -> impl Iterator<Item = (Vertex, Vertex, Cost)> {
        self.edges.iter().flat_map(|&([a, b], cost)| [(a, b, cost), (b, a, cost)])
    }

    pub fn ensure_required(&self, vertex: Vertex) -> Verdict {
        ensure!(
            self.is_required.get(vertex as usize) == Some(&true),
            "the tree need not have vertex {vertex}"
        );
        Ok(())
    }

    pub fn may_have(&self, [a, b]: Ends) -> bool {
        let found = self.edges.binary_search_by_key(&[a.min(b), a.max(b)], |&(ends, _)| ends);
        found.is_ok_and(|edge| self.is_open[2 * edge] || self.is_open[2 * edge + 1])
    }

    /// Applies the facts, and forgets the edges that the tree cannot have.
    pub fn restrict(&mut self, facts: &[Literal]) {
        for fact in facts {
            let flags = if fact.inside { &mut self.is_required } else { &mut self.is_excluded };
            flags[fact.vertex as usize] = true;
        }
        let mut kept = 0;
        for edge in 0..self.edges.len() {
            let (ends, _) = self.edges[edge];
            let open = [self.is_open[2 * edge], self.is_open[2 * edge + 1]];
            self.edges[kept] = self.edges[edge];
            self.is_open[2 * kept..2 * kept + 2].copy_from_slice(&open);
            kept +=
                usize::from(open != [false; 2] && ends.iter().all(|&end| !self.is_excluded[end as usize]));
        }
        self.edges.truncate(kept);
        self.is_open.truncate(2 * kept);
    }

    /// Directions mean nothing under another root, so both arcs of each remaining edge open again.
    /// [`Node::restrict`] must come just before.
    pub fn direct_from(&mut self, root: Vertex) {
        if self.root.replace(root) != Some(root) {
            for (open, &(ends, _)) in self.is_open.chunks_exact_mut(2).zip(&self.edges) {
                open.copy_from_slice(&[ends[1] != root, ends[0] != root]);
            }
        }
    }

    /// Closes each arc that no other edge can come before, or after unless it ends at a terminal.
    pub fn drop_dead_ends(&mut self, problem: &Problem) -> Entries {
        let entries = self.entries();
        let mut pending: Vec<Vertex> = self.vertices().collect();
        while let Some(vertex) = pending.pop() {
            let is_terminal = problem.is_terminal[vertex as usize];
            let may_start = self.root.map_or(is_terminal, |root| root == vertex);
            let count =
                |flip| entries.of(vertex).filter(|&(arc, _)| self.is_open[arc ^ flip]).take(2).count();
            let (ways_in, ways_out) = (count(0), count(1));
            if (ways_in > 1 || may_start) && (ways_out > 1 || is_terminal) {
                continue;
            }
            let waiting = pending.len();
            for (arc, next) in entries.of(vertex) {
                let (inward, outward) = (self.is_open[arc], self.is_open[arc ^ 1]);
                self.is_open[arc] &= is_terminal || ways_out > usize::from(outward);
                self.is_open[arc ^ 1] &= may_start || ways_in > usize::from(inward);
                if (inward, outward) != (self.is_open[arc], self.is_open[arc ^ 1]) {
                    pending.push(next);
                }
            }
            if pending.len() > waiting {
                pending.push(vertex);
            }
        }
        entries
    }

    fn entries(&self) -> Entries {
        let mut first = vec![0u32; self.is_required.len() + 1];
        self.arcs().for_each(|(_, head, _)| first[head as usize] += 1);
        for vertex in 1..first.len() {
            first[vertex] += first[vertex - 1];
        }
        let mut arcs = vec![(0, 0); self.is_open.len()];
        for (arc, (tail, head, _)) in (0..).zip(self.arcs()) {
            first[head as usize] -= 1;
            arcs[first[head as usize] as usize] = (arc, tail);
        }
        Entries { first, arcs }
    }
}
