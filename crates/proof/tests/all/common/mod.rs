//! Graphs that brute force can solve.

use gridwise_proof::{Cost, Graph, MAX_COST};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_pcg::Pcg64Mcg as Random;

/// With many ties. At times it has free edges, or falls apart.
pub fn tiny_graph(random: &mut Random, most_vertices: u32) -> Graph {
    let vertices = random.random_range(4..=most_vertices);
    let (least, spread) = (*[0, 1, 1, 1, 1, 5].choose(random).unwrap(), random.random_range(0..9));
    let first = if random.random_ratio(1, 20) { 2 } else { 1 };
    let edges = (first..random.random_range(vertices..2 * vertices + 2)).map(|index| {
        let from = if index < vertices { index } else { random.random_range(1..vertices) };
        ([from, random.random_range(from.saturating_sub(4)..from)], least + random.random_range(0..=spread))
    });
    let edges: Vec<_> = edges.collect();
    let count = random.random_range(2..=vertices.min(7));
    let terminals = (0..vertices).choose_multiple(random, count as usize);
    Graph::simplified(vertices as usize, edges.into_iter(), terminals.into_iter())
}

/// [`MAX_COST`] if there is no tree.
pub fn optimum(graph: &Graph) -> Cost {
    let edges = graph.edges().map(|([a, b], cost)| (a, b, cost)).collect();
    let terminals: Vec<_> = graph.terminals().collect();
    let case = oracle::Case { vertices: graph.vertex_count(), edges, terminals, decimals: 0 };
    if case.terminals.is_empty() { 0 } else { case.optimum().unwrap_or(MAX_COST) }
}
