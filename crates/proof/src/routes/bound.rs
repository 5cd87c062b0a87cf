//! The bound that prices give a node: with the priced rows moved into the cost, each vertex takes its cheapest choice.

use super::PassedCut;
use crate::format::RouteNode;
use crate::network::Network;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST, Vertex};
use receipt::Receipt;

/// With 64 bits for a price and 60 for a cost, no sum of fewer than 2^32 terms overflows.
const MOST_SHIFT: u8 = 32;

/// No plan that agrees with the node's code costs less. Its cuts are among `cuts`.
pub fn bound(network: &Network, node: &RouteNode, cuts: &[&PassedCut]) -> Checked<Cost> {
    ensure!(node.shift <= MOST_SHIFT, "the prices are too fine");
    let arcs = 2 * network.edges.len();
    let absence = |vertex: Vertex| arcs + vertex as usize;
    let of_arcs = network.edges.iter().flat_map(|edge| [edge.cost; 2]);
    let costs = of_arcs.chain(network.points.iter().map(|point| point.absence.unwrap_or(0)));
    let mut costs = Vec::from_iter(costs.map(|cost| i128::from(cost) << node.shift));

    let mut total = 0i128;
    for &(arc, price) in &node.feeds {
        ensure!((arc as usize) < arcs, "a priced arc is out of range");
        total -= i128::from(price);
        for choice in [arc as usize, arc as usize ^ 1, absence(network.tail(arc))] {
            costs[choice] += i128::from(price);
        }
    }
    ensure!(node.cuts.is_sorted_by(|a, b| a.0 < b.0), "the priced cuts are out of order");
    for &(index, price) in &node.cuts {
        let passed = cuts.get(index as usize).filter(|passed| passed.network == network.fingerprint);
        let cut = &passed.ok_or_else(|| rejection!("a priced cut has not been passed"))?.cut;
        total += i128::from(price);
        costs[absence(cut.site)] -= i128::from(price);
        for &(arc, weight) in &cut.weights {
            costs[arc as usize] -= match weight == cut.margin {
                true => i128::from(price),
                false => (u128::from(price) * u128::from(weight)).div_ceil(cut.margin.into()) as i128,
            };
        }
    }

    let mut is_barred = vec![false; costs.len()];
    let choices = |vertex: Vertex| {
        let left_out = network.point(vertex).absence.map(|_| absence(vertex));
        network.arcs_into(vertex).map(|arc| arc as usize).chain(left_out)
    };
    for &(own, is_made) in &node.code {
        let choice = own as usize;
        ensure!(choice < costs.len(), "a code's choice is out of range");
        let vertex = choice.checked_sub(arcs).map_or_else(|| network.head(own), |index| index as Vertex);
        match is_made {
            true => {
                choices(vertex).filter(|&other| other != choice).for_each(|other| is_barred[other] = true)
            }
            false => is_barred[choice] = true,
        }
    }
    for vertex in (0..network.points.len() as Vertex).filter(|&vertex| !network.point(vertex).is_root) {
        let cheapest = choices(vertex).filter(|&choice| !is_barred[choice]).map(|choice| costs[choice]).min();
        let Some(cheapest) = cheapest else { return Ok(MAX_COST) };
        total += cheapest;
    }
    Ok((total.max(0) as u128).div_ceil(1 << node.shift).min(MAX_COST.into()) as Cost)
}

/// For that bound, at that node.
pub fn receipt(network: &Network, node: &RouteNode, cuts: &[&PassedCut]) -> Checked<Receipt> {
    let place =
        node.code.iter().fold(network.root(), |place, &(choice, is_made)| place.child(choice, is_made));
    Ok(Receipt::issue(place, bound(network, node, cuts)?))
}
