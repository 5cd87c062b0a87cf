//! A tree decomposition, as an order in which to eliminate the vertices (Bodlaender and Koster 2010).

use super::border::{farthest, sweep};
use super::weight::weights;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::partition::MOST_PLACES;
use crate::tuning::BORDER_WORK_PER_WEIGHT;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The lightest of the order by least fill and a sweep from either end, with its [`weights`]. A terminal comes last.
/// `None` if the graph is too wide.
pub fn lightest(graph: &Graph, effort: &mut Effort) -> Option<(Vec<Vertex>, Vec<f64>)> {
    let weighed = |mut order: Vec<Vertex>, effort: &mut Effort| {
        let last = order.remove(order.iter().rposition(|&vertex| graph.is_terminal(vertex))?);
        order.push(last);
        effort.spend(200 * graph.edges().len() as u64);
        weights(graph, &order).map(|weights| (order, weights))
    };
    let total = |order: &Option<(_, Vec<f64>)>| {
        order.as_ref().map_or(f64::INFINITY, |(_, sums)| sums[sums.len() - 1])
    };
    let (mut best, mut end) = (least_fill(graph, effort).and_then(|order| weighed(order, effort)), 0);
    for _ in 0..2 {
        end = farthest(graph, end);
        let stop = || effort.interrupted();
        let looking = &mut Effort::new((BORDER_WORK_PER_WEIGHT * total(&best)) as u64, &stop);
        let (order, work) = (sweep(graph, end, looking), looking.spent());
        effort.spend(work + 10 * graph.edges().len() as u64);
        let rival = order.and_then(|order| weighed(order, effort));
        best = if total(&rival) < total(&best) { rival } else { best };
    }
    best
}

/// Takes the vertex whose elimination adds the fewest edges, again and again, but leaves a terminal for last.
fn least_fill(graph: &Graph, effort: &mut Effort) -> Option<Vec<Vertex>> {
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
        order.push(vertex);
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
    order.push(last?);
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
