//! A tree decomposition, as an order in which to eliminate the vertices (Bodlaender and Koster 2010).

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::partition::MOST_PLACES;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Takes the vertex whose elimination adds the fewest edges, again and again. A terminal comes last.
/// Each comes with its number of neighbours at the time. Returns `None` if the graph is too wide.
pub fn eliminate(graph: &Graph, effort: &mut Effort) -> Option<Vec<(Vertex, usize)>> {
    let vertices = 0..graph.vertex_count() as Vertex;
    let neighbours = |vertex| {
        let mut around: Vec<Vertex> = graph.neighbours(vertex).iter().map(|next| next.vertex).collect();
        around.sort_unstable();
        around
    };
    let mut around: Vec<Vec<Vertex>> = vertices.clone().map(neighbours).collect();
    effort.spend(60 * graph.edges().len() as u64);
    let mut keys: Vec<_> = vertices.clone().map(|vertex| fill(&around, vertex)).collect();
    let mut queue: BinaryHeap<_> = keys.iter().copied().zip(vertices).map(Reverse).collect();
    let (mut order, mut terminals_left, mut last) = (vec![], graph.terminals().len(), None);
    let mut done = vec![false; around.len()];
    while let Some(Reverse((key, vertex))) = queue.pop() {
        if key != keys[vertex as usize] || std::mem::replace(&mut done[vertex as usize], true) {
            continue;
        }
        terminals_left -= usize::from(graph.is_terminal(vertex));
        if graph.is_terminal(vertex) && terminals_left == 0 {
            last = Some(vertex);
            continue;
        }
        let clique = std::mem::take(&mut around[vertex as usize]);
        if clique.len() >= MOST_PLACES || !effort.spend(250 + 8 * clique.len().pow(3) as u64) {
            return None;
        }
        order.push((vertex, clique.len()));
        for &member in &clique {
            let list = &mut around[member as usize];
            list.retain(|&other| other != vertex);
            for &other in clique.iter().filter(|&&other| other != member) {
                _ = list.binary_search(&other).map_err(|place| list.insert(place, other));
            }
        }
        for &member in &clique {
            keys[member as usize] = fill(&around, member);
            queue.push(Reverse((keys[member as usize], member)));
        }
    }
    order.push((last?, 0));
    Some(order)
}

/// The edges that are missing among a vertex's neighbours, and the number of those.
fn fill(around: &[Vec<Vertex>], vertex: Vertex) -> (usize, usize) {
    let clique = &around[vertex as usize];
    if clique.len() >= MOST_PLACES {
        return (usize::MAX, clique.len());
    }
    let missing = |(index, &member): (usize, &Vertex)| {
        clique[..index].iter().filter(|other| around[member as usize].binary_search(other).is_err()).count()
    };
    (clique.iter().enumerate().map(missing).sum(), clique.len())
}
