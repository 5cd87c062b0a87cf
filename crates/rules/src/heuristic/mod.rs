//! Plans that keep the rule. Each method follows a *guide*: how much of each link a relaxation uses.

mod anneal;
mod annealing;
mod crossover;
mod graft;
mod pinning;
mod rounding;
mod windows;

pub use annealing::Annealing;
pub use crossover::crossover;
pub use rounding::guide_of_edges;

use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::Network;
use crate::tuning::{GRAFT_ROUNDS, LINKS_GRAFTED_AT_ONCE, STEP_MOVES};

/// The guide's own forest, mended.
pub fn repaired(network: &Network, guide: &[f64], stop: &Stop) -> Forest {
    graft::graft(network, rounding::round(network, guide, Forest::empty(network)), guide, GRAFT_ROUNDS, stop)
}

/// The same in a few seconds, so a large map gets fewer rounds.
pub fn repaired_at_once(network: &Network, guide: &[f64]) -> Forest {
    let rounds = (LINKS_GRAFTED_AT_ONCE / network.links.len()).min(GRAFT_ROUNDS as usize) as u32;
    graft::graft(
        network,
        rounding::round(network, guide, Forest::empty(network)),
        guide,
        rounds,
        &Stop::default(),
    )
}

/// The same of an LP's values, which have routes in time to offer.
pub fn rounded(network: &Network, values: &[f64], seed: u64, stop: &Stop) -> Forest {
    graft::graft(network, pinning::round_in_time(network, values, seed, stop), values, GRAFT_ROUNDS, stop)
}

/// A whole turn of annealing from one start. Gives `best` what was gained, and also returns the moves tried.
pub fn improved(
    network: &Network,
    (best, start): (Forest, Forest),
    guide: &[f64],
    moves_per_link: u64,
    seed: u64,
    stop: &Stop,
) -> (Forest, u64) {
    let mut annealing = Annealing::new(vec![start], moves_per_link, seed);
    while !annealing.has_ended() && !stop.is_set() {
        annealing.step(network, (&best, guide), STEP_MOVES, stop);
    }
    (annealing.outcome(network, best), annealing.tried)
}
