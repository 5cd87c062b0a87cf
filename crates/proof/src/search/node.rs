//! What is known of the tree in one node: the vertices that it must have, and the arcs that it may.

use super::known::Known;
use super::problem::Problem;
use crate::format::Ends;
use crate::{Cost, Vertex};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A vertex with more edges than this is looked at again after so many losses, and then only when a loss matters.
const FEW_EDGES: usize = 32;

/// What one search for dead ends knows of such a vertex.
#[derive(Default)]
struct Hub {
    losses: usize,
    /// How many arcs into it and out of it are open.
    ways: Option<[usize; 2]>,
}

impl Hub {
    /// Whether it may have become a dead end, now that it has `lost` an arc in, one out, or both.
    fn is_in_doubt(&mut self, lost: [bool; 2], count: impl Fn(usize) -> usize) -> bool {
        self.losses += 1;
        let Some(ways) = &mut self.ways else {
            self.ways = (self.losses > FEW_EDGES).then(|| [0, 1].map(count));
            return true;
        };
        *ways = [0, 1].map(|side| ways[side] - usize::from(lost[side]));
        (0..2).any(|side| lost[side] && ways[side] < 2)
    }
}

#[derive(Clone)]
pub(super) struct Node {
    /// In the problem's order. Arc `2 * e + d` runs along edge `e` from its end `d`.
    edges: Vec<(Ends, Cost)>,
    /// The place of each among the problem's edges.
    places: Vec<u32>,
    /// For each arc, whether the tree may have it when it is directed away from `root`.
    pub is_open: Vec<bool>,
    root: Option<Vertex>,
    pub is_required: Vec<bool>,
    pub edge_counts: Range<u32>,
}

/// A node as bits, since a deep search keeps one for each ancestor.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Packed {
    /// By the problem's own numbers.
    open: Bits,
    root: Option<Vertex>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Bits(Vec<u64>);

impl Bits {
    pub fn new(length: usize, flags: impl Iterator<Item = (usize, bool)>) -> Self {
        let mut words = vec![0; length.div_ceil(64)];
        flags.for_each(|(index, flag)| words[index / 64] |= u64::from(flag) << (index % 64));
        Self(words)
    }

    pub fn has(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }
}

impl Packed {
    pub fn unpack(&self, problem: &Problem) -> Node {
        let mut places = Vec::new();
        for (first, &word) in (0..).step_by(32).zip(&self.open.0) {
            let mut edges = (word | word >> 1) & 0x5555_5555_5555_5555;
            while edges != 0 {
                places.push(first + edges.trailing_zeros() / 2);
                edges &= edges - 1;
            }
        }
        let arcs = |&place: &u32| [0, 1].map(|end| self.open.has(2 * place as usize + end));
        Node {
            edges: places.iter().map(|&place| problem.edges[place as usize]).collect(),
            is_open: places.iter().map(arcs).collect::<Vec<_>>().into_flattened(),
            places,
            root: self.root,
            is_required: Vec::new(),
            edge_counts: 0..u32::MAX,
        }
    }
}

/// The arcs into each vertex, open or not, with their tails. The opposite of an arc is `arc ^ 1`.
pub(super) struct Entries {
    first: Vec<u32>,
    arcs: Vec<(u32, Vertex)>,
}

impl Entries {
    /// Only the arcs that are open.
    pub fn open_in(&self, node: &Node) -> Self {
        let mut open = Self { first: vec![0], arcs: Vec::new() };
        for range in self.first.windows(2) {
            let arcs = &self.arcs[range[0] as usize..range[1] as usize];
            open.arcs.extend(arcs.iter().filter(|&&(arc, _)| node.is_open[arc as usize]));
            open.first.push(open.arcs.len() as u32);
        }
        open
    }

    #[inline]
    pub fn of(&self, head: Vertex) -> impl ExactSizeIterator<Item = (usize, Vertex)> {
        let range = self.first[head as usize] as usize..self.first[head as usize + 1] as usize;
        self.arcs[range].iter().map(|&(arc, tail)| (arc as usize, tail))
    }
}

impl Node {
    pub fn new(problem: &Problem) -> Self {
        Self {
            edges: problem.edges.clone(),
            places: (0..problem.edges.len() as u32).collect(),
            is_open: vec![true; 2 * problem.edges.len()],
            root: None,
            is_required: Vec::new(),
            edge_counts: 0..u32::MAX,
        }
    }

    pub fn pack(&self, problem: &Problem) -> Packed {
        let arcs = self.is_open.iter().enumerate();
        let arcs = arcs.map(|(arc, &is_open)| (self.place_of(arc), is_open));
        Packed { open: Bits::new(2 * problem.edges.len(), arcs), root: self.root }
    }

    pub fn vertices(&self) -> Range<Vertex> {
        0..self.is_required.len() as Vertex
    }

    /// Each arc's tail, head and cost.
    pub fn arcs(&self) -> impl Iterator<Item = (Vertex, Vertex, Cost)> {
        self.edges.iter().flat_map(|&([a, b], cost)| [(a, b, cost), (b, a, cost)])
    }

    /// Among the problem's arcs.
    pub fn place_of(&self, arc: usize) -> usize {
        2 * self.places[arc / 2] as usize + arc % 2
    }

    /// For each of the problem's arcs, its number here if it is open.
    pub fn numbers(&self, problem: &Problem) -> Vec<Option<u32>> {
        let mut numbers = vec![None; 2 * problem.edges.len()];
        for arc in (0..self.is_open.len()).filter(|&arc| self.is_open[arc]) {
            numbers[self.place_of(arc)] = Some(arc as u32);
        }
        numbers
    }

    pub fn open_arc(&self, [tail, head]: Ends) -> Option<usize> {
        let found = self.edges.binary_search_by_key(&[tail.min(head), tail.max(head)], |&(ends, _)| ends);
        Some(2 * found.ok()? + usize::from(tail > head)).filter(|&arc| self.is_open[arc])
    }

    pub fn may_have(&self, [a, b]: Ends) -> bool {
        self.open_arc([a, b]).or(self.open_arc([b, a])).is_some()
    }

    /// The vertices, other than the root, that no open arc enters.
    pub fn out_of_reach(&self) -> impl Iterator<Item = Vertex> {
        let mut is_entered = vec![false; self.is_required.len()];
        self.arcs().zip(&self.is_open).for_each(|((_, head, _), &open)| is_entered[head as usize] |= open);
        self.vertices().filter(move |&vertex| !is_entered[vertex as usize] && Some(vertex) != self.root)
    }

    /// Takes on what is known, and forgets the edges that the tree cannot have. Every node starts with this.
    pub fn restrict(&mut self, known: &Known) {
        self.is_required.clone_from(&known.is_required);
        self.edge_counts = known.edge_counts.clone();
        let mut kept = 0;
        for edge in 0..self.edges.len() {
            let (ends, _) = self.edges[edge];
            let open = [self.is_open[2 * edge], self.is_open[2 * edge + 1]];
            self.edges[kept] = self.edges[edge];
            self.places[kept] = self.places[edge];
            self.is_open[2 * kept..2 * kept + 2].copy_from_slice(&open);
            kept +=
                usize::from(open != [false; 2] && ends.iter().all(|&end| !known.is_excluded[end as usize]));
        }
        self.edges.truncate(kept);
        self.places.truncate(kept);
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

    pub fn close_arcs_out_of(&mut self, is_leaf: &[bool], root: Vertex) {
        let tails = self.edges.iter().flat_map(|&(ends, _)| ends);
        self.is_open
            .iter_mut()
            .zip(tails)
            .for_each(|(open, tail)| *open &= tail == root || !is_leaf[tail as usize]);
    }

    /// Closes each arc that no other edge can come before, or after unless it ends at a terminal.
    pub fn drop_dead_ends(&mut self, problem: &Problem) -> Entries {
        let entries = self.entries();
        self.drop_dead_ends_from(problem, &entries, self.vertices().collect(), drop);
        entries
    }

    /// Keeps only the trees with the vertex, or without it. Returns the arcs that this has closed.
    pub fn assume(
        &mut self,
        problem: &Problem,
        entries: &Entries,
        vertex: Vertex,
        is_inside: bool,
    ) -> Vec<usize> {
        self.is_required[vertex as usize] |= is_inside;
        let arcs = entries.of(vertex).filter(|_| !is_inside).flat_map(|(arc, _)| [arc, arc ^ 1]);
        let mut closed = Vec::from_iter(arcs.filter(|&arc| std::mem::take(&mut self.is_open[arc])));
        let pending = entries.of(vertex).map(|way| way.1).collect();
        self.drop_dead_ends_from(problem, entries, pending, |arc| closed.push(arc));
        closed
    }

    /// Only the `pending` vertices have lost arcs. It tells each arc that it has `closed`.
    fn drop_dead_ends_from(
        &mut self,
        problem: &Problem,
        entries: &Entries,
        mut pending: Vec<Vertex>,
        mut closed: impl FnMut(usize),
    ) {
        let mut hubs = FxHashMap::<Vertex, Hub>::default();
        while let Some(vertex) = pending.pop() {
            let is_terminal = problem.is_terminal[vertex as usize];
            let may_start = self.root.map_or(is_terminal, |root| root == vertex);
            let count =
                |flip| entries.of(vertex).filter(|&(arc, _)| self.is_open[arc ^ flip]).take(2).count();
            let (ways_in, ways_out) = (count(0), count(1));
            if (ways_in > 1 || may_start) && (ways_out > 1 || is_terminal) {
                continue;
            }
            let mut has_closed = false;
            for (arc, next) in entries.of(vertex) {
                let (inward, outward) = (self.is_open[arc], self.is_open[arc ^ 1]);
                self.is_open[arc] &= is_terminal || ways_out > usize::from(outward);
                self.is_open[arc ^ 1] &= may_start || ways_in > usize::from(inward);
                if (inward, outward) != (self.is_open[arc], self.is_open[arc ^ 1]) {
                    has_closed = true;
                    let lost = [outward && !self.is_open[arc ^ 1], inward && !self.is_open[arc]];
                    let count =
                        |flip: usize| entries.of(next).filter(|&(arc, _)| self.is_open[arc ^ flip]).count();
                    if entries.of(next).len() <= FEW_EDGES
                        || hubs.entry(next).or_default().is_in_doubt(lost, count)
                    {
                        pending.push(next);
                    }
                    let both = [(arc, inward), (arc ^ 1, outward)].into_iter();
                    both.filter(|&(arc, was_open)| was_open && !self.is_open[arc])
                        .for_each(|it| closed(it.0));
                }
            }
            if has_closed {
                hubs.remove(&vertex);
                pending.push(vertex);
            }
        }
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
