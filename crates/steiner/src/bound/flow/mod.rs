//! The multi-commodity flow relaxation (Wong 1984), which is as strong as the directed-cut LP.
//!
//! The root sends one unit of a commodity of its own to each other terminal. An arc's capacity is paid for
//! once, and shared by all commodities. The relaxation is solved by an augmented Lagrangian method that
//! makes one sweep over the edges, in random order, for each dual step (Sun, Luo and Ye 2020). Commodities
//! lie side by side in memory, so an edge is a few vector operations.
//!
//! Floating point only suggests potentials. [`pricing`] rounds them, and bounds the node in integers.

mod count;
mod pricing;
mod sweep;

use super::lanes::{LANES, Lanes, WholeLanes, vectorise};
use super::prices::Prices;
use super::relaxation::{BARRED, Hint, Reading, Relaxation, shuffle};
use super::subgraph::{Status, Subgraph};
use crate::graph::{EdgeId, Graph, Vertex};
use crate::tuning::{FLOW_SWEEPS_PER_RECOUNT, FLOW_SWEEPS_PER_ROUND};
use count::Count;
use proof::format::Move;
use search::Cost;
use std::ops::Range;

/// The commodities that press on a pipe's two arcs are counted as two digits of one number, to this base.
const COUNT_BASE: f32 = 4096.0;

/// An edge that the method works on. The others carry nothing.
#[derive(Clone, Copy)]
struct Pipe {
    ends: [Vertex; 2],
    edge: EdgeId,
    /// Of the arcs into each end.
    capacity: [f32; 2],
    cost: [f32; 2],
}

/// The constraint that a vertex is entered at most once, or exactly once if it is `In`.
#[derive(Clone, Copy, Default)]
struct Entry {
    capacity: f32,
    toll: f32,
    least_toll: f32,
}

/// Prices are in units of the penalty.
#[derive(Default)]
pub struct State {
    penalty: f32,
    stride: f32,
    /// An edge becomes a pipe once its reduced cost is below this.
    margin: f32,
    /// Sweeps since the pressures were last worked out afresh, if they ever were.
    age: Option<usize>,
    pipes: Vec<Pipe>,
    /// A row for each pipe: the net flow of each commodity towards `ends[0]`.
    flows: Vec<Lanes>,
    /// A row for each vertex: the multipliers of flow conservation.
    potentials: Vec<Lanes>,
    /// The potentials plus half of the flow that is missing at the vertex.
    pressures: Vec<Lanes>,
    entries: Vec<Entry>,
    count: Count,
}

impl Hint for State {
    fn bytes(&self) -> usize {
        size_of::<Lanes>() * (self.flows.len() + 2 * self.potentials.len())
            + size_of::<Pipe>() * self.pipes.len()
    }

    fn copy_from(&mut self, other: &Self) {
        (self.penalty, self.stride, self.margin, self.age) =
            (other.penalty, other.stride, other.margin, other.age);
        self.pipes.clone_from(&other.pipes);
        self.flows.clone_from(&other.flows);
        self.potentials.clone_from(&other.potentials);
        self.pressures.clone_from(&other.pressures);
        self.entries.clone_from(&other.entries);
        self.count = other.count;
    }
}

pub struct Flow {
    state: State,
    /// The terminal of each commodity.
    sinks: Vec<Vertex>,
    /// The length of a row.
    width: usize,
    /// The vertices that are not `Out`.
    live: Vec<Vertex>,
    order: Vec<u32>,
    sweeps: u64,
    /// A running mean of the pressures, in units of cost. It is a far better dual than any one of them.
    average: Vec<Lanes>,
    /// The share of the next pressures in that mean.
    freshness: f32,
    rounded: Vec<WholeLanes>,
    row_sums: Vec<i32>,
    ceilings: Vec<WholeLanes>,
    /// What the last pricing took off every arc.
    rebate: i64,
    prices: Prices,
    /// For each vertex, the reduced cost below which an arc into it is worth working on, and the links with one.
    thresholds: Vec<i64>,
    near_links: Vec<u32>,
    wanted: Vec<bool>,
    outflow: Vec<f32>,
    work: u64,
}

impl Flow {
    /// The most commodities that [`sweep`] can count.
    pub const MOST_TERMINALS: usize = COUNT_BASE as usize - 1;

    fn of(graph: &Graph, sinks: Vec<Vertex>) -> Self {
        let (vertices, width) = (graph.vertex_count(), sinks.len().div_ceil(LANES));
        let table = vec![Lanes::default(); vertices * width];
        let entries = vec![Entry::default(); vertices];
        Self {
            state: State {
                penalty: 1.0,
                stride: 1.0,
                potentials: table.clone(),
                pressures: table.clone(),
                entries,
                ..State::default()
            },
            sinks,
            width,
            live: Vec::new(),
            order: Vec::new(),
            sweeps: 0,
            average: table,
            freshness: 1.0,
            rounded: vec![WholeLanes::default(); vertices * width],
            row_sums: vec![0; vertices],
            ceilings: vec![WholeLanes::default(); width],
            wanted: vec![false; graph.edges().len()],
            rebate: 0,
            prices: Prices::default(),
            outflow: vec![0.0; vertices],
            thresholds: vec![0; vertices],
            near_links: Vec::new(),
            work: 0,
        }
    }

    /// Works the pressures out afresh. Sweeps only ever adjust them, so their rounding errors pile up.
    fn recount(&mut self, root: Vertex) {
        let state = &mut self.state;
        state.age = Some(0);
        state.pressures.copy_from_slice(&state.potentials);
        for (commodity, &sink) in self.sinks.iter().enumerate() {
            for (vertex, missing) in [(sink, 1.0), (root, -1.0)] {
                state.pressures[row(vertex, self.width)][commodity / LANES].0[commodity % LANES] +=
                    missing / 2.0;
            }
        }
        state.entries.iter_mut().for_each(|entry| entry.capacity = 0.0);
        for pipe in &state.pipes {
            (0..2).for_each(|arc| state.entries[pipe.ends[arc] as usize].capacity += pipe.capacity[arc]);
        }
        vectorise!(self.add_up_flows());
    }

    fn iterate(&mut self, sweeps: usize, penalty: f32) {
        if penalty != self.state.penalty {
            vectorise!(self.rescale(penalty));
        }
        self.state.age = self.state.age.map(|age| age + sweeps);
        self.order.clear();
        self.order.extend(0..self.state.pipes.len() as u32);
        for _ in 0..sweeps {
            self.sweeps += 1;
            shuffle(&mut self.order, self.sweeps);
            vectorise!(self.sweep());
            vectorise!(self.step_duals());
        }
        self.work +=
            (sweeps * (self.order.len() * (self.width + 3) * 3 + self.live.len() * self.width)) as u64;
    }
}

impl Relaxation for Flow {
    type State = State;

    const UNIT: u64 = 4;
    const DIVES: bool = true;

    fn new(graph: &Graph, root: Vertex) -> Self {
        let sinks = || graph.terminals().iter().copied().filter(|&terminal| terminal != root);
        let table = graph.vertex_count() * sinks().count().div_ceil(LANES) * size_of::<Lanes>();
        // Fewer commodities give a weaker bound, but a valid one.
        search::with_room(4 * table, || Self::of(graph, sinks().collect()))
            .unwrap_or_else(|| Self::of(graph, sinks().take(LANES).collect()))
    }

    fn state(&self) -> &State {
        &self.state
    }

    fn restore(&mut self, state: &State) {
        self.state.copy_from(state);
    }

    fn enter(&mut self, graph: &Graph, node: &mut Subgraph, penalty: f32) {
        node.tidy();
        // Low penalties make large potentials, and so large rounding errors.
        if penalty != self.state.penalty || self.state.age.is_none_or(|age| age > FLOW_SWEEPS_PER_RECOUNT) {
            vectorise!(self.rescale(penalty));
            self.recount(node.root);
        }
        for pipe in &mut self.state.pipes {
            let cost = graph.edges()[pipe.edge as usize].cost as f32;
            let open = node.open_arcs(pipe.edge);
            pipe.cost = [if open[0] { cost } else { BARRED }, if open[1] { cost } else { BARRED }];
        }
        self.live.clear();
        for (vertex, (entry, &status)) in (0..).zip(self.state.entries.iter_mut().zip(node.statuses())) {
            entry.least_toll = if status == Status::In && vertex != node.root { -BARRED } else { 0.0 };
            self.live.extend((status != Status::Out).then_some(vertex));
        }
        self.state
            .count
            .enter(node.edge_counts(), self.state.entries.iter().map(|entry| entry.capacity).sum());
        self.freshness = 1.0;
    }

    fn round(&mut self, node: &Subgraph, penalty: f32) -> Reading {
        self.iterate(FLOW_SWEEPS_PER_ROUND, penalty);
        let estimate = vectorise!(self.estimate(node.root));
        self.price(node, 0);
        let bound = self.prices.settle(node);
        self.choose_pipes(node);
        Reading { estimate, lag: estimate - self.prices.value(), bound }
    }

    fn stride(&mut self) -> &mut f32 {
        &mut self.state.stride
    }

    fn eliminate(&mut self, node: &mut Subgraph, closing: Cost) -> bool {
        self.prices.eliminate(node, closing)
    }

    fn coarsen(&mut self, node: &Subgraph, closing: Cost) {
        let mut closes_without = |bits| {
            self.price(node, bits);
            self.prices.settle(node) >= closing
        };
        // A binary search, which must end on prices that close.
        let tried = |bits, step| bits + step * u32::from(closes_without(bits + step));
        let bits = [4, 2, 1].into_iter().fold(0, tried);
        if bits % 2 == 0 {
            closes_without(bits);
        }
    }

    fn witness(&self, node: &Subgraph) -> Move {
        Move::Bound(self.as_dual(node.root).into())
    }

    fn free_vertices(&mut self, node: &Subgraph, mut visit: impl FnMut(Vertex, f32, f32)) {
        self.outflow.fill(0.0);
        for pipe in &self.state.pipes {
            (0..2).for_each(|arc| self.outflow[pipe.ends[1 - arc] as usize] += pipe.capacity[arc]);
        }
        for vertex in node.vertices(Status::Free) {
            visit(vertex, self.state.entries[vertex as usize].capacity, self.outflow[vertex as usize]);
        }
    }

    fn edge_count(&self) -> Option<f32> {
        Some(self.state.count.capacity)
    }

    fn take_new_count(&mut self) -> bool {
        std::mem::take(&mut self.state.count.is_new)
    }

    fn usage(&self) -> Vec<(EdgeId, f32)> {
        let usage = self.state.pipes.iter().map(|pipe| (pipe.edge, pipe.capacity[0] + pipe.capacity[1]));
        usage.filter(|&(_, used)| used > 0.0).collect()
    }

    fn work(&self) -> u64 {
        self.work
    }
}

#[inline(always)]
fn row(index: u32, width: usize) -> Range<usize> {
    index as usize * width..index as usize * width + width
}
