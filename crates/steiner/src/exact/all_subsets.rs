//! The plain dynamic program over every set of terminals (Erickson, Monma and Veinott 1987).
//!
//! Where ties defeat all pruning and the terminals are very few, its tight loops beat anything cleverer.

use crate::evidence::argument;
use crate::frontier::Frontier;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::method::{Gap, Method, Turn};
use crate::part::Part;
use crate::part::Size;
use crate::tuning::METHOD_MOST_BYTES;
use search::{Context, Cost};
use std::sync::Arc;

/// Two of these add up without overflow.
const FAR: Cost = Cost::MAX / 4;

/// Its work is known in advance, so it takes just one turn.
pub struct AllSubsets {
    part: Arc<Part>,
    work: u64,
}

impl AllSubsets {
    pub fn new(part: Arc<Part>) -> Self {
        Self { part, work: 0 }
    }

    /// Its table may take half of the memory, since the checker makes another.
    pub fn fits(size: Size) -> bool {
        2f64.powf(size.terminals as f64) * (size.vertices * size_of::<Cost>()) as f64
            <= METHOD_MOST_BYTES as f64
    }

    pub fn work(size: Size) -> f64 {
        let (sinks, vertices, edges) = (size.terminals as f64 - 1.0, size.vertices as f64, size.edges as f64);
        3f64.powf(sinks) * vertices / 4.0 + 2f64.powf(sinks) * (40.0 * vertices + 3.0 * edges)
    }
}

impl Method for AllSubsets {
    fn run(&mut self, _budget: u64, context: &mut dyn Context) -> Turn {
        let graph = self.part.graph();
        self.work += Self::work(Size::of(graph)) as u64;
        let Some(optimum) = solve(graph, &|| context.interrupted()) else { return Turn::GaveUp };
        self.part.offer(&optimum.vertices(graph), context);
        let method = || proof::format::Method::AllSubsets;
        Turn::Proved(argument::program(context.cutoff(), self.part.settings().assurance, method))
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn forecast(&self, _: Gap) -> f64 {
        Self::work(Size::of(self.part.graph()))
    }
}

/// An optimal tree, or `None` if it is stopped.
fn solve(graph: &Graph, stop: &dyn Fn() -> bool) -> Option<Tree> {
    let (&root, sinks) = graph.terminals().split_first()?;
    // For each set of sinks and each vertex, the cost of the cheapest tree on them.
    let (mut table, mut queue) = (vec![vec![]], Frontier::new([]));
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
        spread(graph, &mut row, &mut queue);
        table.push(row);
        (set % 16 != 0 || !stop()).then_some(())?;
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

/// Most vertices are never lowered, so each is first visited in its turn, and queued only if it falls after that.
fn spread(graph: &Graph, row: &mut [Cost], queue: &mut Frontier) {
    let mut unvisited = 0..row.len() as Vertex;
    while let Some((cost, vertex)) = unvisited.next().map(|at| (row[at as usize], at)).or_else(|| queue.pop())
    {
        if cost > row[vertex as usize] || cost >= FAR {
            continue;
        }
        for next in graph.neighbours(vertex) {
            if cost + next.cost < row[next.vertex as usize] {
                row[next.vertex as usize] = cost + next.cost;
                if next.vertex < unvisited.start {
                    queue.push(cost + next.cost, next.vertex);
                }
            }
        }
    }
}
