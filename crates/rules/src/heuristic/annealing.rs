//! A turn of annealing, in steps of bounded work. It can be saved between any two.

use super::crossover::crossover;
use super::{anneal, windows};
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{LinkId, Network};
use crate::tuning::RUNS;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Anneals each start where it differs from a guide.
#[derive(Serialize, Deserialize)]
pub struct Annealing {
    starts: Vec<Start>,
    moves_per_link: u64,
    seed: u64,
    /// Moves, of all the starts.
    pub tried: u64,
}

#[derive(Serialize, Deserialize)]
struct Start {
    forest: Forest,
    /// Those that have ended, and the first link that the present one has yet to take.
    runs: u64,
    next: LinkId,
}

impl Annealing {
    pub fn new(starts: Vec<Forest>, moves_per_link: u64, seed: u64) -> Self {
        let starts = starts.into_iter().map(|forest| Start { forest, runs: 0, next: 0 }).collect();
        Self { starts, moves_per_link, seed, tried: 0 }
    }

    pub fn fits(&self, network: &Network) -> bool {
        self.starts.iter().all(|own| own.forest.fits(network))
    }

    pub fn has_ended(&self) -> bool {
        self.starts.iter().all(|own| own.runs >= RUNS)
    }

    /// At most about `most_moves` on each thread.
    pub fn step(
        &mut self,
        network: &Network,
        (best, guide): (&Forest, &[f64]),
        most_moves: u64,
        stop: &Stop,
    ) {
        let threads = (rayon::current_num_threads() / self.starts.len().max(1)).max(1);
        let moves = self.moves_per_link.div_ceil(RUNS).max(1);
        let step = |(index, own): (usize, &mut Start)| {
            let place = search::mix(own.runs << 32 | u64::from(own.next));
            let random = &mut Pcg64Mcg::seed_from_u64(search::mix(self.seed) ^ place ^ index as u64);
            // The last run takes in what the best plan knows.
            if (own.runs + 1, own.next) == (RUNS, 0) {
                own.forest = crossover(network, own.forest.clone(), best.clone());
            }
            let most_links = (most_moves * threads as u64).div_ceil(moves) as usize;
            own.step(network, guide, (moves, most_links, threads), random, stop)
        };
        let open = self.starts.par_iter_mut().with_max_len(1).enumerate().filter(|own| own.1.runs < RUNS);
        self.tried += open.map(step).sum::<u64>();
    }

    /// All that the starts have gained so far, if that beats `best`.
    pub fn outcome(&self, network: &Network, best: Forest) -> Forest {
        let forests = self.starts.par_iter().map(|own| own.forest.clone());
        let found = forests.reduce_with(|one, other| crossover(network, one, other));
        found.filter(|own| own.cost(network) <= best.cost(network)).unwrap_or(best)
    }
}

impl Start {
    /// The next so many links in focus. Returns the moves tried.
    fn step(
        &mut self,
        network: &Network,
        guide: &[f64],
        (moves_per_link, most_links, threads): (u64, usize, usize),
        random: &mut Pcg64Mcg,
        stop: &Stop,
    ) -> u64 {
        let (start, first) = (&self.forest, self.next);
        let (places, mut windows) = windows::draw(network, start, guide, random);
        let mut left =
            Vec::from_iter(windows.iter().flat_map(|own| &own.focus).copied().filter(|&own| own >= first));
        let end = (left.len() > most_links).then(|| *left.select_nth_unstable(most_links).1);
        let stretch = first..end.unwrap_or(LinkId::MAX);
        windows.iter_mut().for_each(|own| own.focus.retain(|link| stretch.contains(link)));
        windows.retain(|own| !own.focus.is_empty());
        // A window with several threads' share of the moves is annealed in copies, each with a stretch of its focus.
        let links = left.len().min(most_links);
        let (seed, share) = (random.random::<u64>(), links / threads + 1);
        let copies = windows.iter().flat_map(|window| {
            let size = window.focus.len().div_ceil((window.focus.len() + share / 2).div_euclid(share).max(1));
            window.focus.chunks(size).enumerate().map(move |(copy, focus)| (copy, window, focus))
        });
        let run = |(copy, window, focus): (usize, &'_ windows::Window, &[LinkId])| {
            let random = Pcg64Mcg::seed_from_u64(seed ^ u64::from(window.name) ^ (copy as u64) << 32);
            anneal::anneal(network, start, (&places, window, focus), guide, moves_per_link, random, stop)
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
        let crossed =
            forests.into_par_iter().map(|own| crossover(network, own.pruned(network), start.clone()));
        if let Some(forest) = crossed.reduce_with(|one, other| crossover(network, one, other)) {
            self.forest = forest;
        }
        (self.runs, self.next) = (self.runs + u64::from(end.is_none()), end.unwrap_or(0));
        links as u64 * moves_per_link
    }
}
