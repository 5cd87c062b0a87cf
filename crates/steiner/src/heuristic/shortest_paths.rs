//! The shortest-path heuristic (Takahashi and Matsuyama 1980), as one run of Dijkstra's algorithm that
//! goes on after each new path (Poggi de Aragão and Werneck 2002).

use super::Tree;
use crate::frontier::Frontier;
use crate::graph::{Graph, Neighbour, Vertex};
use search::Cost;

/// For each terminal the cost of its cheapest edge, and 0 for other vertices. Every tree pays that much, so it is no
/// reason to put the terminal off. Left in, a large one would drown the differences between paths.
pub fn tolls(graph: &Graph) -> Vec<Cost> {
    let mut tolls = vec![0; graph.vertex_count()];
    for &terminal in graph.terminals() {
        tolls[terminal as usize] = graph.toll(terminal);
    }
    tolls
}

/// Grows a tree from `start` by joining the nearest terminal again and again, then spans and prunes it.
/// `length` gives the length of the arc from a vertex to its neighbour, and need not be its cost.
/// Returns `None` if a terminal is out of reach.
pub fn construct(graph: &Graph, start: Vertex, length: impl Fn(Vertex, &Neighbour) -> Cost) -> Option<Tree> {
    Tree::spanning(graph, &paths(graph, start, length)?.vertices(graph))
}

/// The same tree as it was grown.
pub fn paths(graph: &Graph, start: Vertex, length: impl Fn(Vertex, &Neighbour) -> Cost) -> Option<Tree> {
    let mut edges = Vec::new();
    let mut distance = vec![Cost::MAX; graph.vertex_count()];
    let mut previous = vec![(start, 0); graph.vertex_count()];
    let mut inside = vec![false; graph.vertex_count()];
    let mut missing = graph.terminals().len() - usize::from(graph.is_terminal(start));
    let mut queue = Frontier::new([start]);
    distance[start as usize] = 0;
    inside[start as usize] = true;
    while missing > 0 {
        let (reached, mut vertex) = queue.pop()?;
        if reached > distance[vertex as usize] {
            continue;
        }
        if graph.is_terminal(vertex) && !inside[vertex as usize] {
            missing -= 1;
            while !inside[vertex as usize] {
                inside[vertex as usize] = true;
                distance[vertex as usize] = 0;
                queue.push(0, vertex);
                edges.push(previous[vertex as usize].1);
                vertex = previous[vertex as usize].0;
            }
            continue;
        }
        for next in graph.neighbours(vertex) {
            let through = reached.saturating_add(length(vertex, next)).min(Cost::MAX - 1);
            if through < distance[next.vertex as usize] {
                distance[next.vertex as usize] = through;
                previous[next.vertex as usize] = (vertex, next.edge);
                queue.push(through, next.vertex);
            }
        }
    }
    Some(Tree::new(graph, edges))
}
