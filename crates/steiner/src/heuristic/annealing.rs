//! Simulated annealing (Kirkpatrick, Gelatt and Vecchi 1983) on the set of vertices in the tree, with the
//! swap moves of Fu and Hao (2017). It suits dense graphs, where local optima are many and far apart.

use super::Tree;
use super::dynamic_tree::DynamicTree;
use crate::effort::Effort;
use crate::graph::{Graph, TOO_DEAR, Vertex, capped_sum};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;

/// Uphill moves wanted in the first and in the last sweep, for each movable vertex in the tree.
const HOT: f32 = 0.5;
const COLD: f32 = 0.08;

/// The best tree seen in `sweeps` tries at each vertex, starting from `start`.
pub(crate) fn anneal(graph: &Graph, start: Tree, sweeps: usize, seed: u64, effort: &mut Effort) -> Tree {
    let dearest = start.edges.iter().map(|&edge| graph.edges()[edge as usize].cost).max();
    let Some(dearest) = dearest.filter(|_| start.cost < TOO_DEAR) else { return start };
    let is_movable = |&vertex: &Vertex| !graph.is_terminal(vertex) && graph.neighbours(vertex).len() > 1;
    let movable: Vec<Vertex> = (0..graph.vertex_count() as Vertex).filter(is_movable).collect();
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let mut tree = DynamicTree::new(graph, &start, graph.terminals()[0]);
    let (mut best_cost, mut best) = (tree.cost, tree.inside.clone());
    let mut temperature = start.cost as f32 / start.edges.len() as f32 / 20.0;
    let forks = (start.edges.len() + 2).saturating_sub(graph.terminals().len()) as f32;
    for sweep in 0..sweeps {
        let mut climbs = 0;
        for &vertex in &movable {
            if !effort.spend(2 * std::mem::take(&mut tree.steps) + 10) {
                return Tree::spanning(graph, &best).unwrap_or(start);
            }
            let before = tree.cost;
            let limit = capped_sum([before, (-temperature * (1.0 - random.random::<f32>()).ln()) as Cost]);
            try_move(graph, &mut tree, vertex, limit, dearest);
            tree.commit();
            climbs += usize::from(tree.cost > before);
            if tree.cost < best_cost {
                best_cost = tree.cost;
                best.clone_from(&tree.inside);
            }
        }
        // Costs differ too much between graphs for a fixed schedule, so steer by how often the cost goes up.
        let wanted = forks * HOT * (COLD / HOT).powf(sweep as f32 / sweeps as f32);
        temperature *= 1.0
            + (6.0 / sweeps as f32).clamp(0.03, 0.2) * ((wanted - climbs as f32) / wanted.max(1.0)).max(-4.0);
    }
    Tree::spanning(graph, &best).unwrap_or(start)
}

/// Removes or inserts `vertex`, or swaps it for another, if the tree then costs at most `limit`.
fn try_move(graph: &Graph, tree: &mut DynamicTree, vertex: Vertex, limit: Cost, dearest: Cost) {
    let done = if tree.inside[vertex as usize] {
        tree.remove(vertex, limit)
    } else {
        tree.insert(vertex, dearest) && (tree.cost <= limit || remove_relieved(graph, tree, limit))
    };
    if !done {
        tree.undo(vertex, 0);
    }
}

/// Removes one of the vertices that the last insertion took an edge from.
fn remove_relieved(graph: &Graph, tree: &mut DynamicTree, limit: Cost) -> bool {
    let checkpoint = tree.checkpoint();
    for index in 0..tree.relieved.len() {
        let vertex = tree.relieved[index];
        if !graph.is_terminal(vertex) && !tree.relieved[..index].contains(&vertex) {
            if tree.remove(vertex, limit) {
                return true;
            }
            tree.undo(vertex, checkpoint);
        }
    }
    false
}
