//! An LP as other machines see it: one block for its graph, and one for its values of the moment. Rows never travel.

use super::CutLp;
use super::state::Abroad;
use crate::graph::{Edge, Graph, Role, Vertex};
use crate::lp::chains::Chains;
use crate::lp::digraph::Digraph;
use crate::tasks::{self, block, decode};
use crate::tuning::{ABROAD_FEWEST_EDGES, FIRST_FLOW_WORK_PER_EDGE};
use search::tasks::Block;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Values travel in so many steps, which is as fine as the flows are.
const GRAIN: f64 = (1 << 20) as f64;

#[derive(Serialize, Deserialize)]
struct Map {
    vertex_count: usize,
    edges: Vec<Edge>,
    terminals: Vec<(Vertex, Role)>,
    root: Vertex,
    has_leaves: bool,
    feeds: bool,
    /// Tasks name junctions by their numbers, so a helper must not choose its own.
    is_junction: Option<Vec<bool>>,
}

#[derive(Serialize, Deserialize)]
struct Moment {
    /// One more than each arc's value, or 0 if it is dead.
    values: Vec<u32>,
    /// Those that are no terminals.
    sinks: Vec<Vertex>,
    rounds: u32,
    shortfall: f64,
    saddle_value: f64,
}

impl CutLp {
    /// From now on parts of its rounds may go to other machines, if there are any and it is large.
    pub fn open_to_fleet(&mut self, graph: &Graph, has_leaves: bool) {
        if self.abroad.is_some() || tasks::helpers() == 0 || graph.edges().len() < ABROAD_FEWEST_EDGES {
            return;
        }
        let map = block(&self.map(graph, has_leaves));
        let flow_work = (FIRST_FLOW_WORK_PER_EDGE * graph.edges().len() as u64).into();
        self.abroad = Some(Arc::new(Abroad { map, first_sinks: graph.terminals().len() - 1, flow_work }));
    }

    fn map(&self, graph: &Graph, has_leaves: bool) -> Map {
        let marks =
            |chains: &Chains| self.digraph.vertices().map(|it| chains.junction(it).is_some()).collect();
        Map {
            vertex_count: graph.vertex_count(),
            edges: graph.edges().to_vec(),
            terminals: graph.terminals().iter().map(|&terminal| (terminal, graph.role(terminal))).collect(),
            root: self.digraph.root,
            has_leaves,
            feeds: self.feeds,
            is_junction: self.chains.as_deref().map(marks),
        }
    }

    pub fn has_helpers(&self) -> bool {
        self.abroad.is_some() && tasks::helpers() > 0
    }

    /// With these values. `None` unless it is open to the fleet.
    pub fn blocks(&self, values: &[f64]) -> Option<[Block; 2]> {
        let (Self { digraph, rounds, shortfall, saddle_value, .. }, abroad) = (self, self.abroad.as_ref()?);
        let value =
            |(value, &alive): (&f64, &bool)| if alive { 1 + (value * GRAIN + 0.99) as u32 } else { 0 };
        let moment = Moment {
            values: values.iter().zip(&digraph.alive).map(value).collect(),
            sinks: digraph.sinks[abroad.first_sinks..].to_vec(),
            rounds: *rounds,
            shortfall: *shortfall,
            saddle_value: *saddle_value,
        };
        Some([abroad.map.clone(), block(&moment)])
    }

    /// The graph, and what [`CutLp::without_rows`] would give. A block outlives its round, so only the graph stays decoded.
    pub fn in_blocks(blocks: &[Block]) -> Option<(&Graph, Self)> {
        let [map, moment, ..] = blocks else { return None };
        let (graph, first) = map.decoded(|bytes| decode(bytes).ok().map(Self::of_map))?.as_ref()?;
        Some((graph, first.at(decode(moment.bytes()).ok()?)))
    }

    fn of_map(
        Map { vertex_count, edges, terminals, root, has_leaves, feeds, is_junction }: Map,
    ) -> (Graph, Self) {
        let graph = Graph::new(vertex_count, edges, terminals.iter().map(|terminal| terminal.0).collect());
        let graph = graph.with_roles(terminals);
        let digraph = Digraph::new(&graph, root);
        let digraph = if has_leaves { digraph.with_leaves(&graph) } else { digraph };
        let chains = is_junction.map(|marks| Chains::with_junctions(&digraph, marks).into());
        (graph, Self { chains, ..Self::with_rows(digraph, None, feeds, vec![]) })
    }

    fn at(&self, Moment { values, sinks, rounds, shortfall, saddle_value }: Moment) -> Self {
        let mut own = Self { rounds, shortfall, saddle_value, ..self.without_rows() };
        own.values = values.iter().map(|&value| f64::from(value.saturating_sub(1)) / GRAIN).collect();
        own.digraph.alive = values.iter().map(|&value| value > 0).collect();
        own.digraph.compact();
        sinks.iter().for_each(|&sink| own.digraph.required[sink as usize] = true);
        own.digraph.sinks.extend(sinks);
        own
    }
}

#[test]
fn a_helper_numbers_the_junctions_as_the_planner_does_also_once_it_sweeps() {
    // Vertex 2 lies along a street, until the sweeps make it a junction.
    let edges = [([0, 1], 1), ([1, 2], 1), ([2, 3], 1), ([1, 4], 9), ([3, 4], 9), ([2, 5], 9), ([3, 5], 9)];
    let graph = Graph::new(6, edges.map(|(ends, cost)| Edge { ends, cost }).into(), vec![0, 4, 5]);
    let graph = graph.with_roles(vec![(4, Role::Group), (5, Role::Group)]);
    let mut digraph = Digraph::new(&graph, 0).with_leaves(&graph);
    let chains = super::start::chains_of(&mut digraph, true);
    let mut own = CutLp::with_rows(digraph, chains, true, vec![]);
    let number = |relaxation: &CutLp| relaxation.chains.as_ref().unwrap().junction(3);
    for expected in [2, 3] {
        let (_, abroad) = CutLp::of_map(own.map(&graph, true));
        assert_eq!([number(&own), number(&abroad)], [Some(expected); 2]);
        own.begin_sweeping();
    }
}
