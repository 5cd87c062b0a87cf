//! Plans that keep the rule. Each method follows a *guide*: how much of each link a relaxation uses.

mod anneal;
mod crossover;
mod graft;
mod pinning;
mod rounding;
mod windows;

pub use crossover::crossover;
pub use rounding::guide_of_edges;

use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{LinkId, Network};
use crate::tuning::RUNS;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;

/// The guide's own forest, mended.
pub fn repaired(network: &Network, guide: &[f64], stop: &Stop) -> Forest {
    graft::graft(network, rounding::round(network, guide, Forest::empty(network)), guide, stop)
}

/// The same of an LP's values, which have routes in time to offer.
pub fn rounded(network: &Network, values: &[f64], seed: u64, stop: &Stop) -> Forest {
    graft::graft(network, pinning::round_in_time(network, values, seed, stop), values, stop)
}

/// Anneals each start where it differs from the guide, and gives `best` what was gained. Also returns the moves tried.
pub fn improved(
    network: &Network,
    (best, starts): (Forest, &[Forest]),
    guide: &[f64],
    moves_per_link: u64,
    seed: u64,
    stop: &Stop,
) -> (Forest, u64) {
    let threads = (rayon::current_num_threads() / starts.len().max(1)).max(1);
    let improve = |(index, start): (usize, &Forest)| {
        let mut random = Pcg64Mcg::seed_from_u64(search::mix(seed) ^ index as u64);
        (0..RUNS).take_while(|_| !stop.is_set()).fold((start.clone(), 0), |(own, before), run| {
            // The last run takes in what the best plan knows.
            let own = if run + 1 == RUNS { crossover(network, own, best.clone()) } else { own };
            let (forest, moves) =
                annealed(network, own, guide, (moves_per_link.div_ceil(RUNS), threads), &mut random, stop);
            (forest, before + moves)
        })
    };
    let join =
        |one: (Forest, u64), other: (Forest, u64)| (crossover(network, one.0, other.0), one.1 + other.1);
    let found = starts.par_iter().with_max_len(1).enumerate().map(improve).reduce_with(join);
    found.filter(|own| own.0.cost(network) <= best.cost(network)).unwrap_or((best, 0))
}

fn annealed(
    network: &Network,
    start: Forest,
    guide: &[f64],
    (moves_per_link, threads): (u64, usize),
    random: &mut Pcg64Mcg,
    stop: &Stop,
) -> (Forest, u64) {
    let (places, windows) = windows::draw(network, &start, guide, random);
    let moves = windows.iter().map(|window| window.focus.len() as u64 * moves_per_link).sum::<u64>();
    // A window with several threads' share of the moves is annealed in copies, each with a stretch of its focus.
    let (seed, share) =
        (random.random::<u64>(), windows.iter().map(|own| own.focus.len()).sum::<usize>() / threads + 1);
    let copies = windows.iter().flat_map(|window| {
        let size = window.focus.len().div_ceil((window.focus.len() + share / 2).div_euclid(share).max(1));
        window.focus.chunks(size).enumerate().map(move |(copy, focus)| (copy, window, focus))
    });
    let run = |(copy, window, focus): (usize, &'_ windows::Window, &[LinkId])| {
        let random = Pcg64Mcg::seed_from_u64(seed ^ u64::from(window.name) ^ (copy as u64) << 32);
        anneal::anneal(network, &start, (&places, window, focus), guide, moves_per_link, random, stop)
    };
    let (copies, mut forests) = (Vec::from_iter(copies), Vec::new());
    let annealed: Vec<_> = copies.par_iter().copied().with_max_len(1).map(run).collect();
    for (&(copy, window, _), chosen) in copies.iter().zip(annealed) {
        forests.resize_with(forests.len().max(copy + 1), || start.clone());
        window
            .vertices
            .iter()
            .zip(chosen)
            .for_each(|(&vertex, link)| forests[copy].chosen[vertex as usize] = link);
    }
    // Heat spoils the details, which the start had right.
    let crossed = forests.into_par_iter().map(|own| crossover(network, own.pruned(network), start.clone()));
    (crossed.reduce_with(|one, other| crossover(network, one, other)).unwrap_or(start), moves)
}
