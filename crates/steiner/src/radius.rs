//! How long a way round can be.

use crate::frontier::Frontier;
use crate::graph::{Edge, Graph, TOO_DEAR, Vertex};
use search::Cost;

/// The farthest that any vertex lies from the lowest that the edges join it to, and at most [`TOO_DEAR`].
pub(crate) fn radius(vertices: usize, edges: Vec<Edge>) -> Cost {
    let graph = Graph::new(vertices, edges, Vec::new());
    let (mut distances, mut queue) = (vec![Cost::MAX; vertices], Frontier::new([]));
    for start in 0..vertices as Vertex {
        if distances[start as usize] == Cost::MAX {
            distances[start as usize] = 0;
            queue.push(0, start);
        }
        while let Some((reached, vertex)) = queue.pop() {
            for next in if reached == distances[vertex as usize] { graph.neighbours(vertex) } else { &[] } {
                let through = TOO_DEAR.min(reached + next.cost);
                if through < distances[next.vertex as usize] {
                    distances[next.vertex as usize] = through;
                    queue.push(through, next.vertex);
                }
            }
        }
    }
    distances.into_iter().max().unwrap_or(0)
}
