//! What a listing starts from: costs with their ties broken, and the bottlenecks between terminals.

use crate::bottlenecks::{Bottlenecks, among};
use crate::frontier::Frontier;
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR, Vertex, capped_sum};
use rustc_hash::FxHashMap;
use search::Cost;

/// Where a terminal is in the line of [`Bottlenecks`].
pub(super) type Place = u32;

const NOWHERE: Place = Place::MAX;

pub(super) struct Survey {
    /// A window of the whole. Each cost has more bits, with noise in them that no tree has a whole unit of.
    pub graph: Graph,
    /// The numbers that its vertices and edges have in the whole.
    pub vertices: Vec<Vertex>,
    pub origins: Vec<EdgeId>,
    bottlenecks: Bottlenecks,
    places: Vec<Place>,
    /// By place.
    pub terminals: Vec<Vertex>,
    /// Each vertex's distance from its nearest terminal, and the lowest such terminal.
    pub nearest: Vec<(Cost, Vertex)>,
}

impl Survey {
    pub fn new(whole: &Graph, added: &[Edge], vertices: Vec<Vertex>) -> Option<Self> {
        let noisy = with_noise(whole, shift_for(whole, added)?);
        let noisy_here = |(Edge { ends, cost }, origin)| {
            (Edge { ends, cost: noisy(ends.map(|end| vertices[end as usize]), cost) }, origin)
        };
        let (edges, origins) = whole.edges_among(&vertices).map(noisy_here).unzip();
        let terminals = (0..).zip(&vertices).filter(|&(_, &vertex)| whole.is_terminal(vertex));
        let numbers: FxHashMap<Vertex, Vertex> =
            terminals.map(|(number, &vertex)| (vertex, number)).collect();
        let graph = Graph::new(vertices.len(), edges, numbers.values().copied().collect());
        let nearest = nearest_terminals(&graph);
        let added = added.iter().map(|&Edge { ends, cost }| Edge { ends, cost: noisy(ends, cost) }).collect();
        let added = among(added, whole.vertex_count(), |vertex| numbers.contains_key(&vertex)).into_iter();
        let added = added.map(|edge| Edge { ends: edge.ends.map(|end| numbers[&end]), ..edge });
        let joins = among(paths(&graph, &nearest).chain(added).collect(), vertices.len(), |_| true);
        let members = || graph.terminals().iter().copied();
        let bottlenecks = Bottlenecks::new(graph.vertex_count(), members(), joins.into_iter());
        let (mut places, mut terminals) = (vec![NOWHERE; graph.vertex_count()], Vec::from_iter(members()));
        for terminal in members() {
            places[terminal as usize] = bottlenecks.place(terminal);
            terminals[bottlenecks.place(terminal) as usize] = terminal;
        }
        Some(Self { graph, vertices, origins, bottlenecks, places, terminals, nearest })
    }

    #[inline]
    pub fn place_of(&self, vertex: Vertex) -> Option<Place> {
        Some(self.places[vertex as usize]).filter(|&place| place != NOWHERE)
    }

    /// The least bottleneck from a terminal to one of the sorted members. It is 0 only for a member.
    #[inline]
    pub fn bottleneck_to(&self, members: &[Place], terminal: Place) -> Cost {
        let after = members.iter().filter(|&&member| member < terminal).count();
        let beside = &members[after.saturating_sub(1)..members.len().min(after + 1)];
        beside
            .iter()
            .map(|&member| self.bottlenecks.between_places(member, terminal))
            .fold(Cost::MAX, Cost::min)
    }

    /// The minimum spanning tree of the sorted members, by bottlenecks.
    pub fn spanning_cost(&self, members: &[Place]) -> Cost {
        members.windows(2).map(|pair| self.bottlenecks.between_places(pair[0], pair[1])).sum()
    }
}

/// The bottlenecks from terminals to one set at a time, each worked out once.
pub(super) struct ToSet {
    turn: u64,
    known: Vec<(u64, Cost)>,
}

impl ToSet {
    pub fn new(terminals: usize) -> Self {
        Self { turn: 1, known: vec![(0, 0); terminals] }
    }

    pub fn forget(&mut self) {
        self.turn += 1;
    }

    #[inline]
    pub fn get(&mut self, survey: &Survey, members: &[Place], terminal: Place) -> Cost {
        let known = &mut self.known[terminal as usize];
        if known.0 != self.turn {
            *known = (self.turn, survey.bottleneck_to(members, terminal));
        }
        known.1
    }
}

/// How many bits of noise the costs have room for. `None` if they add up to too much.
pub(super) fn shift_for(whole: &Graph, added: &[Edge]) -> Option<u32> {
    (TOO_DEAR / 4)
        .checked_div(capped_sum(whole.edges().iter().chain(added).map(|edge| edge.cost + 1)))?
        .checked_ilog2()
}

/// From an edge's ends and its cost.
pub(super) fn with_noise(whole: &Graph, shift: u32) -> impl Fn([Vertex; 2], Cost) -> Cost {
    let choices = ((1 << shift) / whole.vertex_count() as Cost).max(1);
    move |ends, cost| (cost << shift) + noise(ends, choices)
}

/// One of so many choices, as `crates/proof/spec/arguments.md` defines it.
fn noise([a, b]: [Vertex; 2], choices: Cost) -> Cost {
    let name = u64::from(a.min(b)) << 32 | u64::from(a.max(b));
    let bits = (0..2).fold(name, |bits, _| (bits ^ bits >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93));
    ((u128::from(bits) * u128::from(choices)) >> 64) as Cost
}

fn nearest_terminals(graph: &Graph) -> Vec<(Cost, Vertex)> {
    let mut nearest = vec![(Cost::MAX, NOWHERE); graph.vertex_count()];
    graph.terminals().iter().for_each(|&terminal| nearest[terminal as usize] = (0, terminal));
    let mut queue = Frontier::new(graph.terminals().iter().copied());
    while let Some((reached, vertex)) = queue.pop() {
        let (distance, terminal) = nearest[vertex as usize];
        for next in graph.neighbours(vertex).iter().take_while(|_| distance == reached) {
            if (reached + next.cost, terminal) < nearest[next.vertex as usize] {
                nearest[next.vertex as usize] = (reached + next.cost, terminal);
                queue.push(reached + next.cost, next.vertex);
            }
        }
    }
    nearest
}

/// Paths between terminals, among which is a minimum spanning tree of their distances (Mehlhorn 1988).
fn paths(graph: &Graph, nearest: &[(Cost, Vertex)]) -> impl Iterator<Item = Edge> {
    graph.edges().iter().filter_map(|edge| {
        let [(near, from), (far, to)] = edge.ends.map(|end| nearest[end as usize]);
        (from != to).then(|| Edge { ends: [from, to], cost: near + edge.cost + far })
    })
}
