//! Heuristics that follow the relaxation, on a fixed share of a thread's work.

use super::Part;
use crate::bound::flow::{Flow, Pipe};
use crate::graph::Graph;
use crate::heuristic::{Tree, local_search, shortest_paths};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use search::Context;

/// The relaxation works this many times as much as the heuristics.
const BOUND_TO_SCOUT: u64 = 7;
/// A tree within one part in this many of the cutoff is worth a local search on the whole graph.
const PROMISING: u64 = 500;

pub struct Scout {
    random: Pcg64Mcg,
    /// In the units of [`Flow::work`].
    work: u64,
}

impl Scout {
    pub fn new() -> Self {
        Self { random: Pcg64Mcg::seed_from_u64(0), work: 0 }
    }

    /// Looks for a good tree among the edges that the relaxation uses, unless the share is spent.
    pub fn visit(&mut self, part: &Part, flow: &Flow, context: &mut dyn Context) -> Option<()> {
        if self.work * BOUND_TO_SCOUT > flow.work() {
            return None;
        }
        let graph = &part.graph;
        let usage = |pipe: &Pipe| (pipe.capacity[0] + pipe.capacity[1]).min(1.0);
        let used: Vec<&Pipe> = flow.pipes().iter().filter(|pipe| usage(pipe) > 0.0).collect();
        let edges = used.iter().map(|pipe| graph.edges()[pipe.edge as usize]).collect();
        let support = Graph::new(graph.vertex_count(), edges, graph.terminals().to_vec());
        self.work += 600 * used.len() as u64;
        let stop = || context.interrupted();
        let start = *graph.terminals().choose(&mut self.random)?;
        let tree = shortest_paths::construct(&support, start, |_, next| {
            (64.0 * next.cost as f32 * (1.02 - usage(used[next.edge as usize]))) as u64
        })?;
        let tree = local_search(&support, tree, &stop);
        if tree.cost - tree.cost / PROMISING < context.cutoff() {
            self.work += 100 * graph.edges().len() as u64;
            let tree = local_search(graph, Tree::spanning(graph, &tree.vertices(&support))?, &stop);
            part.offer(&tree.vertices(graph), context);
        }
        Some(())
    }
}
