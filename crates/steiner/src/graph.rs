//! The immutable graph that bounds, heuristics and the search all read.

use crate::disjoint_sets::DisjointSets;
use rayon::prelude::*;
use search::Cost;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

pub type Vertex = u32;
pub type EdgeId = u32;

/// More than the optimum of any file that is accepted, so nothing that costs this much is optimal.
///
/// An edge or a tree that costs more is counted as costing this. All the edges together have no limit, so any sum
/// over a path or a tree that may not be optimal must use [`capped_sum`], or otherwise stop short of overflow.
pub const TOO_DEAR: Cost = 1 << 60;

pub fn capped_sum(costs: impl IntoIterator<Item = Cost>) -> Cost {
    costs.into_iter().fold(0, Cost::saturating_add).min(TOO_DEAR)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Edge {
    pub ends: [Vertex; 2],
    pub cost: Cost,
}

/// An edge seen from one of its ends.
#[derive(Clone, Copy, Debug)]
pub struct Neighbour {
    pub vertex: Vertex,
    pub edge: EdgeId,
    pub cost: Cost,
}

/// What a vertex stands for. It is settled as the file is read, and lasts until the vertex is merged with another.
///
/// All but a junction are terminals. The edges of a site carry a *toll*, so whatever ignores roles is sound as it stands.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Role {
    #[default]
    Junction,
    Terminal,
    /// A site that any of its neighbours serves. Every optimum has it as a leaf.
    Group,
    /// The same, or it is left out: its edge to the hub costs its prize.
    Prize,
    /// A site with a prize, in a plain file whose toll is so low that a tree may pass through it.
    Relay,
    /// The hub of a plan that has no root. It hangs from that by one edge, which carries a toll too.
    HangingHub,
    /// The root of a plan with prizes.
    Hub,
}

impl Role {
    pub fn is_leaf(self) -> bool {
        matches!(self, Self::Group | Self::Prize)
    }

    pub fn is_site(self) -> bool {
        self.is_leaf() || self == Self::Relay
    }

    pub fn is_hub(self) -> bool {
        self >= Self::HangingHub
    }

    /// Of a vertex that has taken over the edges of another. Only a site leaves a hanging hub as it was.
    pub fn merged(self, other: Self) -> Self {
        match (self.max(other), self.min(other)) {
            (Self::Junction, _) => Self::Junction,
            (Self::HangingHub, Self::Prize | Self::Relay) => Self::HangingHub,
            (Self::HangingHub | Self::Hub, _) => Self::Hub,
            _ => Self::Terminal,
        }
    }
}

/// An undirected graph with terminals, in adjacency arrays. Vertices count from 0.
#[derive(Clone, Debug)]
pub struct Graph {
    edges: Vec<Edge>,
    terminals: Vec<Vertex>,
    roles: Vec<Role>,
    first: Vec<u32>,
    neighbours: Vec<Neighbour>,
    cheapest_first: OnceLock<Arc<[Span]>>,
}

/// An edge with its ends, for passes in which looking those up would miss the cache.
pub(crate) type Span = (EdgeId, [Vertex; 2]);

impl Graph {
    /// Edges keep their order, so an [`EdgeId`] indexes `edges`. All ends and terminals must be in range.
    pub fn new(vertices: usize, edges: Vec<Edge>, terminals: Vec<Vertex>) -> Self {
        Self::on_threads(vertices, edges, terminals, 1)
    }

    /// Whether a file's graph is read and priced on all threads. That is from about 400,000 premises on.
    pub(crate) fn is_large(edges: &[Edge]) -> bool {
        edges.len() >= 1 << 21
    }

    /// The same as [`Self::new`], for a file's own.
    pub(crate) fn of_file(vertices: usize, edges: Vec<Edge>, terminals: Vec<Vertex>) -> Self {
        /// Each reads all the edges, so the memory's speed is the limit beyond that.
        const MOST_THREADS: usize = 12;
        let threads = if Self::is_large(&edges) { rayon::current_num_threads().min(MOST_THREADS) } else { 1 };
        Self::on_threads(vertices, edges, terminals, threads)
    }

    /// Each thread lists the neighbours of one range of vertices.
    pub(crate) fn on_threads(
        vertices: usize,
        edges: Vec<Edge>,
        mut terminals: Vec<Vertex>,
        threads: usize,
    ) -> Self {
        terminals.sort_unstable();
        terminals.dedup();
        let mut roles = vec![Role::Junction; vertices];
        for &terminal in &terminals {
            roles[terminal as usize] = Role::Terminal;
        }
        let mut first = vec![0u32; vertices + 1];
        if threads == 1 {
            edges.iter().flat_map(|edge| edge.ends).for_each(|end| first[end as usize + 1] += 1);
        } else {
            let counts = crate::lists::mapped(true, vertices + 1, |_| AtomicU32::new(0));
            let ends = edges.par_iter().flat_map_iter(|edge| edge.ends);
            ends.for_each(|end| _ = counts[end as usize + 1].fetch_add(1, Relaxed));
            first = counts.into_iter().map(AtomicU32::into_inner).collect();
        }
        for vertex in 0..vertices {
            first[vertex + 1] += first[vertex];
        }
        let list = |(range, own): (std::ops::Range<usize>, &mut [Neighbour])| {
            let mut next =
                Vec::from_iter(first[range.clone()].iter().map(|place| place - first[range.start]));
            for (edge, &Edge { ends: [a, b], cost }) in (0..).zip(&edges) {
                for (from, vertex) in [(a, b), (b, a)] {
                    if let Some(next) = next.get_mut((from as usize).wrapping_sub(range.start)) {
                        own[*next as usize] = Neighbour { vertex, edge, cost };
                        *next += 1;
                    }
                }
            }
        };
        let (blank, mut neighbours) = (Neighbour { vertex: 0, edge: 0, cost: 0 }, Vec::new());
        if threads == 1 {
            neighbours = vec![blank; 2 * edges.len()];
            list((0..vertices, &mut neighbours));
        } else {
            neighbours.par_extend(rayon::iter::repeat_n(blank, 2 * edges.len()));
            let start = |part: usize| {
                first.partition_point(|&place| (place as usize) < 2 * edges.len() * part / threads)
            };
            let (ranges, mut rest) =
                ((0..threads).map(|part| start(part)..start(part + 1)), &mut neighbours[..]);
            let parts = ranges.filter_map(|own| {
                Some((own.clone(), rest.split_off_mut(..(first[own.end] - first[own.start]) as usize)?))
            });
            Vec::from_iter(parts).into_par_iter().for_each(list);
        }
        Self { edges, terminals, roles, first, neighbours, cheapest_first: OnceLock::new() }
    }

    /// Gives these terminals their roles. Any other vertex, or role, is passed over.
    #[must_use]
    pub fn with_roles(mut self, roles: impl IntoIterator<Item = (Vertex, Role)>) -> Self {
        for (vertex, role) in roles.into_iter().filter(|&(_, role)| role != Role::Junction) {
            if let Some(own) = self.roles.get_mut(vertex as usize).filter(|own| **own != Role::Junction) {
                *own = role;
            }
        }
        self
    }

    /// The terminals that are not plain ones.
    pub fn roles(&self) -> impl Iterator<Item = (Vertex, Role)> {
        self.terminals.iter().map(|&at| (at, self.role(at))).filter(|&(_, role)| role != Role::Terminal)
    }

    /// A case of the same problem: the same vertices and roles, with some of the edges, and perhaps more terminals.
    pub fn restricted(&self, edges: Vec<Edge>, terminals: Vec<Vertex>) -> Self {
        Self::new(self.vertex_count(), edges, terminals).with_roles(self.roles())
    }

    /// The same vertices and terminals, with only these edges, which are numbered afresh.
    pub fn with_edges(&self, edges: impl IntoIterator<Item = EdgeId>) -> Self {
        let edges = edges.into_iter().map(|edge| self.edges[edge as usize]).collect();
        self.restricted(edges, self.terminals.clone())
    }

    /// Just these vertices, numbered in their order, and the edges among them. Also returns the numbers that those have here.
    pub(crate) fn induced(&self, vertices: &[Vertex]) -> (Self, Vec<EdgeId>) {
        let (edges, origins) = self.edges_among(vertices).unzip();
        let terminals =
            (0..).zip(vertices).filter_map(|(number, &vertex)| self.is_terminal(vertex).then_some(number));
        (Self::new(vertices.len(), edges, terminals.collect()), origins)
    }

    /// Each with its ends' places among the vertices, and its number.
    pub(crate) fn edges_among(&self, vertices: &[Vertex]) -> impl Iterator<Item = (Edge, EdgeId)> {
        // One that is not among them comes after none.
        let mut numbers = vec![0; self.vertex_count()];
        (0..).zip(vertices).for_each(|(number, &vertex)| numbers[vertex as usize] = number);
        let links = (0..)
            .zip(vertices)
            .flat_map(|(from, &vertex)| self.neighbours(vertex).iter().map(move |next| (from, next)));
        links.filter_map(move |(from, next)| {
            let to = numbers[next.vertex as usize];
            (from < to).then_some((Edge { ends: [from, to], cost: next.cost }, next.edge))
        })
    }

    /// The same, but each vertex lists only these of its neighbours, in their order.
    pub(crate) fn with_links(&self, is_kept: impl Fn(Vertex, &Neighbour) -> bool) -> Self {
        let (mut first, mut neighbours) = (vec![0], Vec::new());
        for vertex in 0..self.vertex_count() as Vertex {
            neighbours.extend(self.neighbours(vertex).iter().filter(|link| is_kept(vertex, link)));
            first.push(neighbours.len() as u32);
        }
        let (terminals, roles) = (self.terminals.clone(), self.roles.clone());
        Self {
            edges: self.edges.clone(),
            terminals,
            roles,
            first,
            neighbours,
            cheapest_first: OnceLock::new(),
        }
    }

    /// The edges among the chosen vertices, but for loops, by their costs and then their numbers.
    pub(crate) fn sorted_edges(&self, is_chosen: impl Fn(Vertex) -> bool) -> impl Iterator<Item = Span> {
        let mut ranks = Vec::new();
        for vertex in (0..self.vertex_count() as Vertex).filter(|&vertex| is_chosen(vertex)) {
            let inside =
                self.neighbours(vertex).iter().filter(|next| next.vertex > vertex && is_chosen(next.vertex));
            ranks.extend(inside.map(|next| u128::from(next.cost) << 64 | u128::from(next.edge)));
        }
        ranks.sort_unstable();
        ranks.into_iter().map(|rank| (rank as EdgeId, self.edges[rank as EdgeId as usize].ends))
    }

    /// The same for all vertices. They are sorted only once.
    pub(crate) fn cheapest_first(&self) -> &[Span] {
        self.cheapest_first.get_or_init(|| self.sorted_edges(|_| true).collect())
    }

    pub fn vertex_count(&self) -> usize {
        self.roles.len()
    }

    pub fn edges(&self) -> &[Edge] {
        &self.edges
    }

    /// Every tree costs a multiple of this.
    pub fn cost_divisor(&self) -> Cost {
        self.edges.iter().fold(0, |divisor, edge| gcd(divisor, edge.cost)).max(1)
    }

    /// Whether any tree joins the terminals.
    pub fn is_feasible(&self) -> bool {
        let mut sets = DisjointSets::new(self.vertex_count());
        for edge in &self.edges {
            sets.join(edge.ends);
        }
        self.terminals.windows(2).all(|pair| sets.find(pair[0]) == sets.find(pair[1]))
    }

    /// Sorted, without repeats.
    pub fn terminals(&self) -> &[Vertex] {
        &self.terminals
    }

    pub fn non_terminals(&self) -> impl Iterator<Item = Vertex> {
        (0..self.vertex_count() as Vertex).filter(|&vertex| !self.is_terminal(vertex))
    }

    #[inline]
    pub fn is_terminal(&self, vertex: Vertex) -> bool {
        self.role(vertex) != Role::Junction
    }

    #[inline]
    pub fn role(&self, vertex: Vertex) -> Role {
        self.roles[vertex as usize]
    }

    pub fn is_leaf(&self, vertex: Vertex) -> bool {
        self.role(vertex).is_leaf()
    }

    pub fn leaves(&self) -> impl Iterator<Item = Vertex> {
        self.terminals.iter().copied().filter(|&terminal| self.is_leaf(terminal))
    }

    /// The cost of a vertex's cheapest edge. Every tree pays that for a terminal.
    pub fn toll(&self, vertex: Vertex) -> Cost {
        self.neighbours(vertex).iter().map(|link| link.cost).min().unwrap_or(0)
    }

    #[inline]
    pub fn neighbours(&self, vertex: Vertex) -> &[Neighbour] {
        &self.neighbours[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
    }
}

fn gcd(a: Cost, b: Cost) -> Cost {
    if b == 0 { a } else { gcd(b, a % b) }
}
