//! The star relaxation: the flow relaxation without its commodities.
//!
//! It asks only that each vertex of the tree is entered once, that the root is left, and that no edge is used
//! more than either of its ends (the formulation of Goemans and Myung 1993, less its subtour rows). So it
//! allows cycles of three or more edges. Where those gain little, as in covering and facility location
//! problems, its nodes are so much cheaper that it wins although it needs more of them.
//!
//! A *hub* is a vertex that is no terminal. A *ray* is an edge with a terminal at one end, and belongs to the
//! star of its other end, which is optimised as a whole. A *bridge* joins two hubs, and is held to their
//! shares by two multipliers. As for flows, floats only suggest prices, and [`pricing`] bounds in integers.

mod pricing;
mod sweep;
mod witness;
mod working_set;

use super::relaxation::{Reading, Relaxation};
use super::subgraph::{Status, Subgraph};
use crate::graph::{EdgeId, Graph, Vertex};
use pricing::Pricing;
use proof::format::Dual;
use search::Cost;
use working_set::{State, WorkingSet};

/// Sweeps between two pricings.
const ROUND: usize = 6;

pub struct Stars {
    set: WorkingSet,
    pricing: Pricing,
    outflow: Vec<f32>,
    work: u64,
}

impl Stars {
    fn reprice(&mut self, node: &Subgraph) {
        self.work += self.pricing.price(node, &mut self.set);
        self.set.renew(node, &self.pricing.candidates);
    }
}

impl Relaxation for Stars {
    type State = State;

    fn new(graph: &Graph, root: Vertex) -> Self {
        Self {
            set: WorkingSet::new(graph, root),
            pricing: Pricing::new(graph),
            outflow: vec![0.0; graph.vertex_count()],
            work: 0,
        }
    }

    fn save(&self, state: &mut State) {
        self.set.save(state);
    }

    fn restore(&mut self, state: &State) {
        self.set.restore(state);
    }

    fn enter(&mut self, _graph: &Graph, node: &mut Subgraph, penalty: f32) {
        self.set.rescale(penalty);
        self.set.adopt(node);
        if self.work == 0 {
            self.reprice(node);
        }
    }

    fn round(&mut self, node: &Subgraph, penalty: f32) -> Reading {
        let sweeps = ROUND;
        self.set.rescale(penalty);
        let estimate = self.set.iterate(node, sweeps, self.work);
        self.work += sweeps as u64 * self.set.size();
        self.reprice(node);
        let (bound, value) = self.pricing.bound();
        Reading { estimate: estimate.max(value), lag: (estimate - value).max(0.0), bound }
    }

    fn stride(&mut self) -> &mut f32 {
        &mut self.set.stride
    }

    fn eliminate(&mut self, node: &mut Subgraph, closing: Cost) -> bool {
        self.pricing.fix_hubs(node, closing)
    }

    fn witness(&self, node: &Subgraph) -> Dual {
        self.pricing.witness(node)
    }

    fn free_vertices(&mut self, node: &Subgraph, mut visit: impl FnMut(Vertex, f32, f32)) {
        self.outflow.fill(0.0);
        for bridge in &self.set.bridges {
            (0..2).for_each(|arc| self.outflow[bridge.ends[1 - arc] as usize] += bridge.capacity[arc]);
        }
        for hub in node.vertices(Status::Free) {
            let by_rays: f32 = self.set.rays(hub).iter().map(|ray| ray.capacity[1]).sum();
            visit(hub, self.set.centres[hub as usize].share, by_rays + self.outflow[hub as usize]);
        }
    }

    fn usage(&self) -> Vec<(EdgeId, f32)> {
        let rays = self.set.all_rays().map(|ray| (ray.edge, ray.capacity));
        let all = rays.chain(self.set.bridges.iter().map(|bridge| (bridge.edge, bridge.capacity)));
        all.map(|(edge, [one, other])| (edge, one + other)).filter(|&(_, used)| used > 0.0).collect()
    }

    fn promising_edges(&self, node: &Subgraph) -> Vec<EdgeId> {
        self.pricing.most_promising(node, 10 * node.statuses().len())
    }

    fn work(&self) -> u64 {
        self.work
    }
}
