//! Chooses the link that a node is split on.

use crate::lp::Lp;
use crate::network::{LinkId, NONE, Network};
use crate::tuning::{DUAL_STAKE, FRACTIONAL, VERTEX_STAKE};
use linear::{Candidate, Pseudocosts};

fn doubt(value: f64) -> f64 {
    value.min(1.0 - value).max(0.0)
}

pub fn is_whole(lp: &Lp) -> bool {
    lp.values.iter().all(|&value| doubt(value) < FRACTIONAL)
}

/// `None` only if no vertex has a choice.
pub fn choose(network: &Network, lp: &Lp, pseudocosts: &Pseudocosts) -> Option<Candidate> {
    let options = network.vertices().map(|vertex| lp.options(network, vertex));
    let (links, duals) = (options.filter(|own| own.clone().nth(1).is_some()).flatten(), lp.stakes(network));
    let candidate = |link: LinkId| {
        let (value, own) = (lp.values[link as usize], network.link(link));
        // To bar a street's vertex bars both its directions, so it counts for more than the link that it is entered by.
        let paid = |way: LinkId| network.link(way).cost as f64 * lp.values[way as usize];
        let entry = || network.ways_in(own.head).map(paid).sum::<f64>() / (1.0 - value).max(FRACTIONAL);
        let of_vertex = if own.tail == NONE { VERTEX_STAKE * entry() } else { 0.0 };
        let stake = 1.0 + own.cost as f64 + of_vertex + DUAL_STAKE * duals[link as usize];
        Candidate { column: link, value, guess: (stake * doubt(value)).sqrt() }
    };
    let fractional = links.clone().filter(|&link| doubt(lp.values[link as usize]) >= FRACTIONAL);
    let urgency = |own: &Candidate| ((doubt(own.value) * own.guess).to_bits(), network.link(own.column).cost);
    pseudocosts.choose(fractional.map(candidate)).or_else(|| links.map(candidate).max_by_key(urgency))
}
