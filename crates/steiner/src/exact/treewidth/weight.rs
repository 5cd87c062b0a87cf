//! What an order of elimination would cost, from the scopes of its tables alone.

use crate::graph::{Graph, Vertex};
use crate::partition::MOST_PLACES;

/// By what a vertex in its scope multiplies the representatives of a table. A terminal cannot be left out.
fn states(graph: &Graph, vertex: Vertex) -> f64 {
    if graph.is_terminal(vertex) { 2.0 } else { 3.0 }
}

/// The same for the work of thinning them, which goes by the power 1.5 of their number.
pub fn factor(graph: &Graph, vertex: Vertex) -> f64 {
    states(graph, vertex) * states(graph, vertex).sqrt()
}

/// For each number of eliminations, the sum of their weights. `None` if a bag is too large.
pub fn weights(graph: &Graph, order: &[Vertex]) -> Option<Vec<f64>> {
    let mut turns = vec![0; order.len()];
    (0..).zip(order).for_each(|(turn, &vertex)| turns[vertex as usize] = turn);
    let mut waiting: Vec<Vec<Vec<usize>>> = vec![Vec::new(); order.len()];
    for edge in graph.edges() {
        let [a, b] = edge.ends.map(|end| turns[end as usize]);
        waiting[a.min(b)].push(vec![a.min(b), a.max(b)]);
    }
    let size = |scope: &[usize]| scope.iter().map(|&turn| states(graph, order[turn])).product::<f64>();
    let mut sums = vec![0.0];
    for turn in 0..order.len() {
        let (mut scopes, mut bag, mut weight) = (std::mem::take(&mut waiting[turn]), Vec::new(), 1.0);
        scopes.sort_by_key(|scope| std::cmp::Reverse(scope.len()));
        for scope in scopes {
            // Two entries are a pair only if they agree on the non-terminals that they share.
            let agreeing =
                scope.iter().filter(|&&turn| bag.contains(&turn) && !graph.is_terminal(order[turn]));
            let pairs = size(&bag) * size(&scope) * (5.0f64 / 9.0).powi(agreeing.count() as i32);
            bag.extend(scope);
            bag.sort_unstable();
            bag.dedup();
            (bag.len() <= MOST_PLACES).then_some(())?;
            weight += pairs;
        }
        weight += size(&bag).powf(1.5);
        sums.push(sums[turn] + weight);
        if let Some(&next) = bag.get(1) {
            waiting[next].push(bag.split_off(1));
        }
    }
    Some(sums)
}
