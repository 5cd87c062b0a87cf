//! The part of a map that a ring can still use, from junction to junction.

use crate::hashing::HashSet;
use crate::model::draft::Draft;
use crate::read::site::Demand;
use proof::rings::{Trenches, parted};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Streets {
    /// The draft's edges, and then the necks.
    pub ends: Vec<[usize; 2]>,
    /// For each vertex that is added after the draft's, the one that it stands for.
    pub stand_ins: Vec<usize>,
    metres: Vec<f64>,
    /// For each vertex, its edges that are open to rings.
    edges: Vec<Vec<usize>>,
    is_open: Vec<bool>,
    is_root: Vec<bool>,
    /// Whether a protected site is at it, or hangs on it.
    is_tap: Vec<bool>,
}

/// It has one vertex more than it has edges.
pub struct Street {
    pub vertices: Vec<usize>,
    pub edges: Vec<usize>,
    pub metres: f64,
}

impl Street {
    pub fn ends(&self) -> [usize; 2] {
        [self.vertices[0], self.vertices[self.edges.len()]]
    }

    /// As it is walked from its first end, or from its second.
    pub fn from(&self, side: usize) -> Self {
        let turned =
            |all: &[usize]| if side == 0 { all.to_vec() } else { all.iter().rev().copied().collect() };
        Self { vertices: turned(&self.vertices), edges: turned(&self.edges), metres: self.metres }
    }
}

impl Streets {
    /// `metres` are those of each edge.
    pub fn new(draft: &Draft, map: &Trenches, metres: Vec<f64>) -> Self {
        let (size, ends) = (draft.positions.len(), Vec::from_iter(draft.edges.iter().map(|edge| edge.ends)));
        let (mut edges, mut is_root, mut is_tap) =
            (vec![Vec::new(); size], vec![false; size], vec![false; size]);
        let is_open =
            Vec::from_iter((0..ends.len()).map(|edge| !map.is_drop(edge) && ends[edge][0] != ends[edge][1]));
        for (edge, own) in ends.iter().enumerate() {
            for (end, other) in [(own[0], own[1]), (own[1], own[0])] {
                edges[end].extend(is_open[edge].then_some(edge));
                is_tap[end] |= draft.groups.contains(&other) && draft.protected.contains(&other);
            }
        }
        draft.protected.iter().for_each(|&site| is_tap[site] = true);
        let roots = draft.those(&Demand::Root).chain([map.root() as usize]);
        roots.for_each(|root| is_root[root] = true);
        let mut all = Self { ends, stand_ins: Vec::new(), metres, edges, is_open, is_root, is_tap };
        (0..size).for_each(|vertex| all.prune(vertex));
        all
    }

    pub fn is_open(&self, edge: usize) -> bool {
        self.is_open[edge]
    }

    pub fn is_tap(&self, vertex: usize) -> bool {
        self.is_tap[vertex]
    }

    /// Whether an exchange is there, or stands on it.
    pub fn has_exchange(&self, vertex: usize) -> bool {
        let vertex = self.place(vertex);
        let is_seat = |&edge: &usize| self.metres[edge] == 0.0 && self.is_root[self.beyond(edge, vertex)];
        self.is_root[vertex] || self.edges[vertex].iter().any(is_seat)
    }

    pub fn edges_at(&self, vertex: usize) -> &[usize] {
        &self.edges[vertex]
    }

    /// If they end at it, or have four edges to pass by.
    pub fn may_carry_two_routes(&self, vertex: usize) -> bool {
        self.is_root[vertex] || self.is_tap[vertex] || self.edges[vertex].len() > 3
    }

    fn beyond(&self, edge: usize, vertex: usize) -> usize {
        self.ends[edge][usize::from(self.ends[edge][0] == vertex)]
    }

    /// The vertex of the draft that it is, or stands for.
    fn place(&self, vertex: usize) -> usize {
        let first = self.edges.len() - self.stand_ins.len();
        vertex.checked_sub(first).map_or(vertex, |own| self.stand_ins[own])
    }

    fn remove(&mut self, edge: usize) {
        self.is_open[edge] = false;
        self.ends[edge].into_iter().for_each(|end| self.edges[end].retain(|&own| own != edge));
    }

    fn prune(&mut self, mut vertex: usize) {
        while let [edge] = self.edges[vertex][..]
            && !self.is_root[vertex]
        {
            self.remove(edge);
            let next = self.beyond(edge, vertex);
            self.is_tap[next] |= self.is_tap[vertex];
            vertex = next;
        }
    }

    /// With the dead ends that this leaves.
    pub fn close(&mut self, edges: &[usize]) {
        edges.iter().for_each(|&edge| self.remove(edge));
        edges.iter().for_each(|&edge| self.ends[edge].into_iter().for_each(|end| self.prune(end)));
    }

    /// Of an open edge.
    pub fn street(&self, edge: usize) -> Street {
        let mut street = Street { vertices: self.ends[edge].to_vec(), edges: vec![edge], metres: 0.0 };
        for _ in 0..2 {
            while let ([first, last], &came) = (street.ends(), &street.edges[street.edges.len() - 1])
                && let [one, other] = self.edges[last][..]
                && !self.is_root[last]
                && first != last
            {
                let next = if one == came { other } else { one };
                street.edges.push(next);
                street.vertices.push(self.beyond(next, last));
            }
            street = street.from(1);
        }
        Street { metres: street.edges.iter().map(|&edge| self.metres[edge]).sum(), ..street }
    }

    /// Whether other open edges that are `fit` join its ends, by a way that is at most so many metres longer.
    pub fn has_bypass(&self, street: &Street, slack: f64, is_fit: impl Fn(usize) -> bool) -> bool {
        let ([from, to], own) = (street.ends(), HashSet::from_iter(street.edges.iter().copied()));
        let (mut open, mut reached) =
            (BinaryHeap::from([Reverse((0f64.to_bits(), from))]), HashSet::default());
        while let Some(Reverse((metres, vertex))) = open.pop() {
            if vertex == to {
                return true;
            }
            if reached.insert(vertex) {
                for &edge in self.edges[vertex].iter().filter(|&&edge| !own.contains(&edge) && is_fit(edge)) {
                    let further = f64::from_bits(metres) + self.metres[edge];
                    let next = Reverse((further.to_bits(), self.beyond(edge, vertex)));
                    open.extend((further <= street.metres + slack).then_some(next));
                }
            }
        }
        false
    }

    /// Whether a protected site would lose all exchanges with these open edges.
    pub fn is_the_only_way(&self, edges: &[usize]) -> bool {
        let next = |vertex: u32| {
            let others = self.edges[vertex as usize].iter().filter(|edge| !edges.contains(edge));
            others.map(move |&edge| self.beyond(edge, vertex as usize) as u32)
        };
        let ends = edges.iter().flat_map(|&edge| self.ends[edge]).map(|end| end as u32);
        parted(ends, next, |own| self.is_root[own as usize]).into_iter().any(|own| self.is_tap[own as usize])
    }

    /// Ends the edge at a stand-in, which a free edge joins to its old end. Returns the stand-in. It is for when all is settled.
    pub fn add_mark(&mut self, edge: usize) -> usize {
        let (old, new) = (self.ends[edge][1], self.stand_in(self.ends[edge][1]));
        self.ends[edge][1] = new;
        self.ends.push([old, new]);
        new
    }

    /// A new vertex that stands for this one.
    fn stand_in(&mut self, vertex: usize) -> usize {
        self.stand_ins.push(self.place(vertex));
        self.edges.push(Vec::new());
        self.is_root.push(false);
        self.is_tap.push(false);
        self.edges.len() - 1
    }

    /// Moves these edges from a vertex to a stand-in, which one free edge joins to it. So they carry one route between them.
    pub fn add_neck(&mut self, vertex: usize, edges: [usize; 2]) {
        let (neck, stand_in) = (self.ends.len(), self.stand_in(vertex));
        self.edges[vertex].retain(|own| !edges.contains(own));
        for edge in edges {
            self.ends[edge].iter_mut().filter(|end| **end == vertex).for_each(|end| *end = stand_in);
        }
        self.ends.push([vertex, stand_in]);
        self.metres.push(0.0);
        self.is_open.push(true);
        self.edges[stand_in].extend([edges[0], edges[1], neck]);
        self.edges[vertex].push(neck);
        // What is now behind a bridge is known to be exposed, and asks for no more care.
        if self.edges[vertex].len() == 1 && !self.is_root[vertex] {
            self.remove(neck);
        }
    }
}
