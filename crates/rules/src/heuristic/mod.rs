//! Plans that keep the rule. Each method follows a *guide*: how much of each link a relaxation uses.

mod anneal;
mod crossover;
mod graft;
mod rounding;
mod windows;

pub use crossover::crossover;
pub use rounding::guide_of_edges;

use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::Network;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;

/// By Prim's algorithm, with no regard to the rule.
pub fn spanning_forest(network: &Network) -> Forest {
    rounding::round(network, &vec![0.0; network.links.len()])
}

/// The guide's own forest, mended.
pub fn repaired(network: &Network, guide: &[f64], stop: &Stop) -> Forest {
    graft::graft(network, rounding::round(network, guide), guide, stop)
}

/// Anneals each start where it differs from the guide, and gives `best` what was gained. Also returns the moves tried.
pub fn improved(
    network: &Network,
    (mut best, starts): (Forest, &[Forest]),
    guide: &[f64],
    moves_per_link: u64,
    seed: u64,
    stop: &Stop,
) -> (Forest, u64) {
    let anneal = |(index, start): (usize, &Forest)| {
        let mut random = Pcg64Mcg::seed_from_u64(search::mix(seed) ^ index as u64);
        let (places, windows) = windows::draw(network, start, guide, &mut random);
        let moves = windows.iter().map(|window| window.focus.len() as u64 * moves_per_link).sum::<u64>();
        let seed: u64 = random.random();
        let run = |window: &windows::Window| {
            let random = Pcg64Mcg::seed_from_u64(seed ^ u64::from(window.name));
            anneal::anneal(network, start, (&places, window), guide, moves_per_link, random, stop)
        };
        let mut forest = start.clone();
        let annealed: Vec<_> = windows.par_iter().with_max_len(1).map(run).collect();
        for (window, chosen) in windows.iter().zip(annealed) {
            window
                .vertices
                .iter()
                .zip(chosen)
                .for_each(|(&vertex, link)| forest.chosen[vertex as usize] = link);
        }
        // Heat spoils the details, which the start had right.
        (crossover(network, forest.pruned(network), start.clone()), moves)
    };
    let (mut all_moves, found) =
        (0, starts.par_iter().with_max_len(1).enumerate().map(anneal).collect::<Vec<_>>());
    for (forest, moves) in found {
        best = crossover(network, best, forest);
        all_moves += moves;
    }
    (best, all_moves)
}
