use super::*;
use crate::graph::Edge;
use crate::heuristic::{local_search, quick_tree};

/// Connected by a path, with a third of its vertices for terminals.
fn random_graph(random: &mut Pcg64Mcg) -> Graph {
    let vertices = random.random_range(6..14u32);
    let pairs = (0..vertices).flat_map(|to| (0..to).map(move |from| [from, to]));
    let edge = |ends: [Vertex; 2]| {
        (ends[0] + 1 == ends[1] || random.random_bool(0.3))
            .then(|| Edge { ends, cost: random.random_range(1..20) })
    };
    Graph::new(vertices as usize, pairs.filter_map(edge).collect(), (0..vertices).step_by(3).collect())
}

/// The even corners are terminals.
fn hypercube(dimensions: u32) -> Graph {
    let corners = 0..1u32 << dimensions;
    let ends = corners.clone().flat_map(|from| (0..dimensions).map(move |bit| [from, from | 1 << bit]));
    let edges = ends.filter(|ends| ends[0] != ends[1]).map(|ends| Edge { ends, cost: 1 }).collect();
    Graph::new(corners.len(), edges, corners.filter(|corner| corner.count_ones() % 2 == 0).collect())
}

fn edges_and_fees(forest: &Forest) -> f64 {
    forest.cost + forest.roots().map(|root| forest.fee(root)).sum::<f64>()
}

/// By Kruskal's algorithm, with the fees as edges.
fn least_edges_and_fees(graph: &Graph, forest: &Forest) -> f64 {
    let fees =
        graph.terminals().iter().map(|&end| Edge { ends: [end, forest.top], cost: forest.fee(end) as Cost });
    let inside = |vertex: Vertex| vertex == forest.top || forest.inside[vertex as usize];
    let members = (0..=forest.top).filter(|&vertex| inside(vertex)).collect();
    let whole = Graph::new(forest.nodes.len(), graph.edges().iter().copied().chain(fees).collect(), members);
    Tree::spanning(&whole, &(0..=forest.top).map(inside).collect::<Vec<_>>()).unwrap().cost as f64
}

#[test]
fn moves_keep_the_forest_cheapest_and_do_what_they_were_priced_at() {
    let (mut random, mut removals, mut gains) = (Pcg64Mcg::seed_from_u64(0), 0, 0);
    for _ in 0..300 {
        let graph = random_graph(&mut random);
        let tree = quick_tree(&graph).unwrap();
        let mut forest = Forest::new(&graph, &tree, 100.0);
        // The cheapest forest pays the least fee.
        graph.terminals().iter().for_each(|&terminal| forest.set_fee(terminal, 1000.0));
        for _ in 0..40 {
            let (vertex, before) = (random.random_range(0..forest.top), edges_and_fees(&forest));
            if graph.is_terminal(vertex) {
                continue;
            } else if forest.inside[vertex as usize] {
                let (least, is_removed) = (forest.least_loss(vertex), forest.remove(vertex));
                let loss = edges_and_fees(&forest) - before;
                assert!(if is_removed { least <= loss && loss < 0.0 } else { loss == 0.0 });
                removals += usize::from(is_removed);
            } else if forest.edges(vertex, NEVER).any(|(_, end)| forest.inside[end as usize]) {
                let gain = Gains::new(&forest).of(&mut forest, &[vertex], NEVER);
                forest.insert(vertex, NEVER);
                assert_eq!(before - gain, edges_and_fees(&forest));
                gains += usize::from(gain > 0.0);
            }
            assert_eq!(edges_and_fees(&forest), least_edges_and_fees(&graph, &forest));
        }
    }
    assert!(removals > 100 && gains > 10, "{removals} {gains}");
}

#[test]
fn it_finds_the_optimum_of_a_cover_where_local_search_is_stuck() {
    let graph = hypercube(8);
    let mut best = local_search(&graph, quick_tree(&graph).unwrap(), &|| false);
    assert!(best.cost > 148);
    let (mut search, mut effort) = (Weighting::new(&graph, &best, 0), Effort::new(10_000_000, &|| false));
    while let Some(tree) = search.find(&graph, best.cost, &mut effort) {
        assert!(tree.cost < best.cost);
        best = tree;
    }
    assert_eq!(best.cost, 148);
}

#[test]
fn it_stops_when_interrupted() {
    let graph = hypercube(4);
    let mut search = Weighting::new(&graph, &quick_tree(&graph).unwrap(), 0);
    assert_eq!(search.find(&graph, 0, &mut Effort::new(u64::MAX, &|| true)), None);
}
