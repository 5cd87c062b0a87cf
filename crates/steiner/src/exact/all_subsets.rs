//! The plain dynamic program over every set of terminals (Erickson, Monma and Veinott 1987).
//!
//! Where ties defeat all pruning and the terminals are very few, its tight loops beat anything cleverer.

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Two of these add up without overflow.
const FAR: Cost = Cost::MAX / 4;

/// The work that [`solve`] takes, which is known in advance. The memory is less than a byte for each unit.
pub fn work(graph: &Graph) -> u64 {
    let sinks = graph.terminals().len() as i32 - 1;
    let (vertices, edges) = (graph.vertex_count() as f64, graph.edges().len() as f64);
    (3f64.powi(sinks) * vertices / 4.0 + 2f64.powi(sinks) * (40.0 * vertices + 3.0 * edges)) as u64
}

/// An optimal tree, or `None` if the effort runs out.
pub fn solve(graph: &Graph, effort: &mut Effort) -> Option<Tree> {
    let (&root, sinks) = graph.terminals().split_first()?;
    // For each set of sinks and each vertex, the cost of the cheapest tree on them.
    let mut table = vec![vec![]];
    for set in 1..1usize << sinks.len() {
        let mut row = vec![FAR; graph.vertex_count()];
        if set.is_power_of_two() {
            row[sinks[set.ilog2() as usize] as usize] = 0;
        }
        for part in parts(set) {
            for (best, (left, right)) in row.iter_mut().zip(table[part].iter().zip(&table[set ^ part])) {
                *best = Cost::min(*best, left + right);
            }
        }
        spread(graph, &mut row);
        table.push(row);
        effort.spend(work(graph) >> sinks.len()).then_some(())?;
    }
    let mut chosen = vec![false; graph.vertex_count()];
    let mut stack = vec![(table.len() - 1, root)];
    while let Some((set, vertex)) = stack.pop() {
        chosen[vertex as usize] = true;
        let cost = |set: usize, vertex: Vertex| table[set][vertex as usize];
        let here = cost(set, vertex);
        match parts(set).find(|&part| cost(part, vertex) + cost(set ^ part, vertex) == here) {
            Some(part) => stack.extend([(part, vertex), (set ^ part, vertex)]),
            None => {
                let previous =
                    graph.neighbours(vertex).iter().find(|next| cost(set, next.vertex) + next.cost == here);
                stack.extend(previous.map(|next| (set, next.vertex)));
            }
        }
    }
    Tree::spanning(graph, &chosen)
}

/// One half of each way to split a set in two.
fn parts(set: usize) -> impl Iterator<Item = usize> {
    let rest = set & (set - 1);
    std::iter::successors(Some(rest), move |part| Some(part.wrapping_sub(1) & rest))
        .take_while(|&part| part != 0)
}

fn spread(graph: &Graph, row: &mut [Cost]) {
    let mut queue: BinaryHeap<_> =
        row.iter().copied().zip(0..).filter(|seed| seed.0 < FAR).map(Reverse).collect();
    while let Some(Reverse((cost, vertex))) = queue.pop() {
        if cost > row[vertex as usize] {
            continue;
        }
        for next in graph.neighbours(vertex) {
            if cost + next.cost < row[next.vertex as usize] {
                row[next.vertex as usize] = cost + next.cost;
                queue.push(Reverse((cost + next.cost, next.vertex)));
            }
        }
    }
}
