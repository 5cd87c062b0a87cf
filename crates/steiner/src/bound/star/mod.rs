//! A relaxation for quasi-bipartite graphs, in which every edge has a terminal at one end.
//!
//! There a tree is a set of stars. The relaxation asks only that each terminal is entered once, that the root
//! is left, and that a star is entered by one edge and left by others (the formulation of Goemans and Myung
//! 1993, without its long cycles). With a toll on each terminal the stars are independent. Where cycles
//! hardly matter, as in covering problems, this is as strong as the flow relaxation at a tenth of the work.

mod pricing;
mod sweep;

use super::prices::Scale;
use super::relaxation::{Hint, Reading, Relaxation};
use super::subgraph::{Status, Subgraph};
use crate::graph::{EdgeId, Graph, Vertex};
use crate::tuning::{REMOTE_TERMINAL_FACTOR, STAR_SWEEPS_PER_ROUND};
use proof::format::Move;
use search::Cost;
use std::ops::Range;

/// A vertex that is no terminal, with its edges. An edge between terminals is a star of two rays, one free.
struct Star {
    centre: Option<Vertex>,
    rays: Range<usize>,
}

#[derive(Clone, Copy)]
struct Ray {
    /// The place of its terminal among the graph's terminals.
    terminal: u32,
    cost: f32,
}

#[derive(Clone, Copy, Default)]
struct Centre {
    share: f32,
    /// The capacity that enters it, and the price of that differing from its share.
    entering: f32,
    toll: f32,
    /// The last pricing found it nearly worth using.
    is_near: bool,
}

/// Prices are in units of the penalty.
#[derive(Default)]
pub struct State {
    penalty: f32,
    stride: f32,
    /// For each ray, the capacities towards its centre and towards its terminal.
    capacities: Vec<[f32; 2]>,
    centres: Vec<Centre>,
    /// The multiplier of each terminal's being entered once, or of the root's being left.
    tolls: Vec<f32>,
}

impl Hint for State {
    fn copy_from(&mut self, other: &Self) {
        (self.penalty, self.stride) = (other.penalty, other.stride);
        self.capacities.clone_from(&other.capacities);
        self.centres.clone_from(&other.centres);
        self.tolls.clone_from(&other.tolls);
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.capacities[..]) + size_of_val(&self.centres[..]) + size_of_val(&self.tolls[..])
    }
}

pub struct Stars {
    stars: Vec<Star>,
    rays: Vec<Ray>,
    /// Each ray's edge, and its exact cost.
    edges: Vec<(EdgeId, Cost)>,
    terminals: Vec<Vertex>,
    root: u32,
    state: State,
    /// Each toll plus the excess of what enters the terminal, or leaves the root.
    pressures: Vec<f32>,
    /// The stars that are not `Out`, and those of them that the sweeps visit.
    live: Vec<u32>,
    busy: Vec<u32>,
    statuses: Vec<Status>,
    wishes: Vec<[f32; 2]>,
    /// The last pricing: the rays' costs, the tolls, what each live star costs at best, and the bound.
    scale: Scale,
    scaled_costs: Vec<i64>,
    whole_tolls: Vec<i64>,
    values: Vec<i64>,
    bound: i64,
    work: u64,
}

impl Stars {
    pub fn suit(graph: &Graph) -> bool {
        graph.edges().iter().all(|edge| edge.ends.iter().any(|&end| graph.is_terminal(end)))
    }

    fn choose_busy(&mut self) {
        let is_busy = |&&star: &&u32| {
            let centre = &self.state.centres[star as usize];
            centre.is_near | (centre.share > 0.0) | (self.statuses[star as usize] == Status::In)
        };
        self.busy.clear();
        self.busy.extend(self.live.iter().filter(is_busy));
    }

    fn add_star(&mut self, centre: Option<Vertex>, rays: impl Iterator<Item = (Vertex, EdgeId, Cost)>) {
        let start = self.rays.len();
        for (terminal, edge, cost) in rays {
            let terminal = self.terminals.partition_point(|&other| other < terminal) as u32;
            self.rays.push(Ray { terminal, cost: cost as f32 });
            self.edges.push((edge, cost));
        }
        self.stars.push(Star { centre, rays: start..self.rays.len() });
    }
}

impl Relaxation for Stars {
    type State = State;

    const UNIT: u64 = 3;

    /// The graph must [`Stars::suit`].
    fn new(graph: &Graph, root: Vertex) -> Self {
        let terminals = graph.terminals().to_vec();
        let mut this = Self {
            stars: Vec::new(),
            rays: Vec::new(),
            edges: Vec::new(),
            root: terminals.partition_point(|&other| other < root) as u32,
            state: State { penalty: 1.0, stride: 1.0, tolls: first_tolls(graph), ..State::default() },
            pressures: vec![0.0; terminals.len()],
            live: Vec::new(),
            busy: Vec::new(),
            statuses: Vec::new(),
            wishes: vec![[0.0; 2]; terminals.len()],
            scale: Scale::default(),
            whole_tolls: vec![0; terminals.len()],
            scaled_costs: Vec::new(),
            values: Vec::new(),
            bound: 0,
            work: 0,
            terminals,
        };
        for centre in (0..graph.vertex_count() as Vertex).filter(|&vertex| !graph.is_terminal(vertex)) {
            let rays = graph.neighbours(centre).iter().map(|next| (next.vertex, next.edge, next.cost));
            this.add_star(Some(centre), rays);
        }
        for (id, edge) in
            (0..).zip(graph.edges()).filter(|(_, edge)| edge.ends.iter().all(|&end| graph.is_terminal(end)))
        {
            // The root must not be left for free.
            let paying = usize::from(edge.ends[1] == root);
            this.add_star(
                None,
                [(edge.ends[paying], id, edge.cost), (edge.ends[1 - paying], id, 0)].into_iter(),
            );
        }
        this.state.capacities.resize(this.rays.len(), [0.0; 2]);
        this.state.centres.resize(this.stars.len(), Centre::default());
        this.values.resize(this.stars.len(), 0);
        this
    }

    fn state(&self) -> &State {
        &self.state
    }

    fn restore(&mut self, state: &State) {
        self.state.copy_from(state);
    }

    fn enter(&mut self, _graph: &Graph, node: &mut Subgraph, penalty: f32) {
        self.statuses.clear();
        self.statuses.extend(
            self.stars.iter().map(|star| star.centre.map_or(Status::Free, |centre| node.status(centre))),
        );
        self.live.clear();
        self.live
            .extend((0..self.stars.len() as u32).filter(|&star| self.statuses[star as usize] != Status::Out));
        self.rescale(penalty);
        self.recount();
        self.choose_busy();
    }

    fn round(&mut self, _node: &Subgraph, penalty: f32) -> Reading {
        self.rescale(penalty);
        let estimate = self.iterate(STAR_SWEEPS_PER_ROUND);
        self.price();
        self.choose_busy();
        let bound = self.bound as f64 / f64::from(self.scale.factor());
        let estimate = estimate.max(bound);
        let lag = estimate - bound;
        Reading { estimate, lag, bound: self.scale.undo(self.bound) }
    }

    fn stride(&mut self) -> &mut f32 {
        &mut self.state.stride
    }

    fn eliminate(&mut self, node: &mut Subgraph, closing: Cost) -> bool {
        self.fix_centres(node, closing)
    }

    fn witness(&self, node: &Subgraph) -> Move {
        self.as_offers(node).map_or_else(|| Move::Bound(self.as_dual(node).into()), Move::Parents)
    }

    fn free_vertices(&mut self, node: &Subgraph, mut visit: impl FnMut(Vertex, f32, f32)) {
        for &index in &self.live {
            let star = &self.stars[index as usize];
            if let Some(centre) = star.centre.filter(|&centre| node.status(centre) == Status::Free) {
                let share = self.state.centres[index as usize].share;
                let rays = if share > 0.0 { star.rays.clone() } else { 0..0 };
                visit(centre, share, self.state.capacities[rays].iter().map(|capacity| capacity[1]).sum());
            }
        }
    }

    fn usage(&self) -> Vec<(EdgeId, f32)> {
        let rays = self.edges.iter().zip(&self.state.capacities).filter(|((_, cost), _)| *cost > 0);
        rays.map(|(&(edge, _), capacity)| (edge, capacity[0] + capacity[1]))
            .filter(|&(_, used)| used > 0.0)
            .collect()
    }

    fn work(&self) -> u64 {
        self.work
    }
}

/// A toll moves by about one penalty a sweep, so a remote terminal's would never get there from zero.
fn first_tolls(graph: &Graph) -> Vec<f32> {
    let cheapest =
        |&terminal: &Vertex| graph.neighbours(terminal).iter().map(|next| next.cost).min().unwrap_or(0);
    let costs: Vec<Cost> = graph.terminals().iter().map(cheapest).collect();
    let median = *costs.clone().select_nth_unstable(costs.len() / 2).1;
    costs
        .into_iter()
        .map(|cost| if cost / REMOTE_TERMINAL_FACTOR >= median { -(cost as f32) } else { 0.0 })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Edge;

    #[test]
    fn a_remote_terminal_is_paid_for_within_a_few_rounds() {
        let edges = [(0, 1), (1, 1), (2, 1), (3, 10_000)].map(|(end, cost)| Edge { ends: [end, 4], cost });
        let graph = Graph::new(5, edges.into(), vec![0, 1, 2, 3]);
        let (mut stars, mut node) = (Stars::new(&graph, 0), Subgraph::new(&graph, 0));
        stars.enter(&graph, &mut node, 0.4);
        assert_eq!((0..30).map(|_| stars.round(&node, 0.4).bound).max(), Some(10_003));
    }
}
