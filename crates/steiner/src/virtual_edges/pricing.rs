//! The cut LP on a few of a graph's edges, run only for its prices.

use super::prices::{self, Join};
use crate::bound::dual_ascent::best_dual;
use crate::effort::Effort;
use crate::graph::{Edge, EdgeId, Graph, Vertex};
use crate::heuristic::{self, Tree};
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::tuning::{VIRTUAL_LP_ERROR, VIRTUAL_LP_MOST_ROUNDS};

pub(super) struct Pricing {
    skeleton: Graph,
    tree: Tree,
    relaxation: CutLp,
}

impl Pricing {
    /// The edges join the terminals, and have no other leaves.
    pub fn new(graph: &Graph, edges: &[EdgeId], effort: &mut Effort) -> Self {
        let skeleton = skeleton(&graph.with_edges(edges.iter().copied()));
        let tree = heuristic::quick_tree(&skeleton).expect("the edges join the terminals");
        let tree = heuristic::one_round(&skeleton, tree, &|| effort.interrupted());
        effort.spend(heuristic::pass_work(graph) / 4 + heuristic::local_search_work(&skeleton) / 2);
        let root = best_dual(&skeleton, skeleton.terminals(), effort).root;
        let mut relaxation = CutLp::new(Digraph::new(&skeleton, root).with_overlaps(), false, effort);
        relaxation.start_from(&skeleton, &tree);
        Self { skeleton, tree, relaxation }
    }

    /// Makes one round, and returns the prices once they are good enough.
    pub fn advance(&mut self, effort: &mut Effort) -> Option<Vec<Join>> {
        let Self { skeleton, tree, relaxation } = self;
        let before = relaxation.saddle_value;
        relaxation.improve(effort);
        let (now, (bound, dual)) = (relaxation.saddle_value, relaxation.peek(skeleton, tree.cost));
        tracing::trace!(saddle = now, bound, "priced");
        let error = (now - before).abs().max(now - bound);
        (error <= VIRTUAL_LP_ERROR * now || relaxation.rounds >= VIRTUAL_LP_MOST_ROUNDS)
            .then(|| prices::of_dual(skeleton, &dual(effort), effort))
    }
}

/// Each chain of edges becomes one. The terminals all stay, in their order.
fn skeleton(graph: &Graph) -> Graph {
    let is_kept = |&vertex: &Vertex| graph.is_terminal(vertex) || graph.neighbours(vertex).len() > 2;
    let kept: Vec<Vertex> = (0..graph.vertex_count() as Vertex).filter(is_kept).collect();
    let mut numbers = vec![None; graph.vertex_count()];
    (0..).zip(&kept).for_each(|(number, &vertex)| numbers[vertex as usize] = Some(number));
    let mut edges = Vec::new();
    for (from, &vertex) in (0..).zip(&kept) {
        for mut link in graph.neighbours(vertex) {
            let mut cost = link.cost;
            while numbers[link.vertex as usize].is_none()
                && let Some(next) = graph.neighbours(link.vertex).iter().find(|next| next.edge != link.edge)
            {
                (link, cost) = (next, cost + next.cost);
            }
            let to = numbers[link.vertex as usize].filter(|&to| from < to);
            edges.extend(to.map(|to| Edge { ends: [from, to], cost }));
        }
    }
    edges.sort_unstable_by_key(|edge| (edge.ends, edge.cost));
    edges.dedup_by_key(|edge| edge.ends);
    let terminals = graph.terminals().iter().filter_map(|&vertex| numbers[vertex as usize]);
    Graph::new(kept.len(), edges, terminals.collect())
}
