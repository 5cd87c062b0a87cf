//! Finds the cut and the path that witness a contraction.

use super::walks::Walker;
use crate::graph::Vertex;
use proof::Graph;
use proof::format::Ends;
use rustc_hash::FxHashSet;
use search::Cost;

/// Returns the side and the path of a [`proof::format::Step::Contract`]. If there are none, the checker says so.
pub(super) fn find(graph: &Graph, walker: &mut Walker, edge: Ends) -> (Vec<Vertex>, Vec<Vertex>) {
    let Some(cost) = graph.cost(edge).filter(|&cost| cost > 0) else { return Default::default() };
    if let Some(&leaf) = edge.iter().find(|&&end| graph.is_terminal(end) && graph.links(end).len() == 1) {
        return (vec![leaf], Vec::new());
    }
    let is_cheapest = |&[end, _]: &Ends| graph.links(end).iter().all(|link| link.1 >= cost);
    let mut ways = [edge, [edge[1], edge[0]]];
    ways.sort_by_key(|way| graph.links(way[0]).len());
    if edge.iter().all(|&end| graph.is_terminal(end)) && is_cheapest(&ways[0]) {
        return (vec![ways[0][0]], ways[0].to_vec());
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

/// Grows from both ends, along the other edges below `limit`, until one can grow no more. Both read about as many
/// edges, so a hub's are read only if the other side has as many.
fn smaller_side(graph: &Graph, edge: Ends, limit: Cost) -> (usize, Vec<Vertex>) {
    let mut sides = edge.map(|end| vec![end]);
    let mut seen = FxHashSet::from_iter(edge);
    let (mut grown, mut read) = ([0; 2], [0; 2]);
    loop {
        let links = [0, 1].map(|end| graph.links(sides[end][grown[end]]));
        let end = usize::from(read[1] + links[1].len() < read[0] + links[0].len());
        let (side, cheap) = (&mut sides[end], links[end].iter().filter(|&&(_, cost)| cost < limit));
        side.extend(cheap.map(|&(next, _)| next).filter(|&next| seen.insert(next)));
        (grown[end], read[end]) = (grown[end] + 1, read[end] + links[end].len());
        if side.len() == grown[end] {
            side.sort_unstable();
            return (end, std::mem::take(side));
        }
    }
}
