//! Finds the cut and the path that witness a contraction.

use super::walks::Walker;
use crate::graph::Vertex;
use proof::format::Ends;
use proof::reduce::Graph;
use search::Cost;
use std::collections::HashSet;

/// Returns the side and the path of a [`proof::format::Step::Contract`]. If there are none, the checker says so.
pub(super) fn find(graph: &Graph, walker: &mut Walker, edge: Ends) -> (Vec<Vertex>, Vec<Vertex>) {
    let Some(cost) = graph.cost(edge).filter(|&cost| cost > 0) else { return Default::default() };
    if let Some(&leaf) = edge.iter().find(|&&end| graph.is_terminal(end) && graph.links(end).len() == 1) {
        return (vec![leaf], Vec::new());
    }
    let mut nearest_terminal = |end| {
        let ball =
            walker.ball(graph, end, Some(edge), Cost::MAX, |reached| !graph.is_terminal(reached.vertex));
        let (place, reached) = ball.terminals(graph).min_by_key(|(_, reached)| reached.distance)?;
        Some((reached.distance, ball.way_back(place)))
    };
    let [Some((near, mut path)), Some((far, onward))] = edge.map(&mut nearest_terminal) else {
        return Default::default();
    };
    path.extend(onward.into_iter().rev());
    let (end, side) = smaller_side(graph, edge, near + cost + far);
    if end == 1 {
        path.reverse();
    }
    (side, path)
}

/// Grows from both ends in turn, along the other edges below `limit`, until one can grow no more.
fn smaller_side(graph: &Graph, edge: Ends, limit: Cost) -> (usize, Vec<Vertex>) {
    let mut sides = edge.map(|end| vec![end]);
    let mut seen = HashSet::from(edge);
    let mut grown = 0;
    loop {
        for (end, side) in sides.iter_mut().enumerate() {
            let cheap = graph.links(side[grown]).iter().filter(|&&(_, cost)| cost < limit);
            side.extend(cheap.map(|&(next, _)| next).filter(|&next| seen.insert(next)));
            if side.len() == grown + 1 {
                side.sort_unstable();
                return (end, std::mem::take(side));
            }
        }
        grown += 1;
    }
}
