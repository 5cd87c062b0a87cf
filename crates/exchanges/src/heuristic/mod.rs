//! Plans that keep the terms, from trees that need not.
//!
//! A forest's `skeleton` has its streets and the gaps between them. Its `clusters` are few enough to `anneal`, which moves
//! whole branches between exchanges. An exchange that is still overloaded can `trim` optional sites, and the plain solver then
//! gives each changed tree a `polish` within its own territory.

mod anneal;
mod clusters;
mod polish;
mod skeleton;
mod trim;

use crate::forest::Forest;
use crate::map::{Map, NONE};
use crate::tuning::{MOVES, POLISH_MARGIN};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use rules::Stop;
use skeleton::Skeleton;
use steiner::DisjointSets;

#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// Mends the guide.
    Quick,
    Thorough,
}

#[derive(Clone)]
pub struct Pool {
    pub best: Option<Forest>,
    /// The relaxation's last tree.
    pub guide: Option<Forest>,
    /// Of the forests that break a capacity, the one that does so least.
    pub nearest: Option<Forest>,
    seed: u64,
}

/// A plan near this forest, or else the nearest that was found to one.
pub fn mended(map: &Map, forest: &Forest, seed: u64, stop: &Stop) -> Result<Forest, Forest> {
    if forest.is_plan(map) {
        return Ok(Some(trim::trimmed(map, forest))
            .filter(|own| own.is_plan(map))
            .unwrap_or_else(|| forest.clone()));
    }
    let (skeleton, random) = (Skeleton::new(map, forest), &mut Pcg64Mcg::seed_from_u64(seed));
    balanced(map, &skeleton, &vec![true; map.exchanges.len()], MOVES[0], random, stop)
}

fn balanced(
    map: &Map,
    skeleton: &Skeleton,
    window: &[bool],
    moves: u64,
    random: &mut Pcg64Mcg,
    stop: &Stop,
) -> Result<Forest, Forest> {
    let clusters = clusters::Clusters::new(skeleton, window, random);
    let chosen = anneal::anneal(map, &clusters, moves, random, stop);
    let forest = trim::trimmed(map, &skeleton.forest(map, clusters.fixed.iter().copied().chain(chosen)));
    if forest.is_plan(map) { Ok(forest) } else { Err(forest) }
}

impl Pool {
    pub fn new(best: Option<Forest>, seed: u64) -> Self {
        Self { best, guide: None, nearest: None, seed }
    }

    pub fn overload(&self, map: &Map) -> u64 {
        self.nearest.as_ref().map_or(u64::MAX, |own| own.overload(map)) * u64::from(self.best.is_none())
    }

    pub fn reseed(&mut self, salt: u64) {
        self.seed ^= salt;
    }

    /// Takes over what a copy has found, and the better trees of both plans.
    pub fn merge(&mut self, map: &Map, other: Self) {
        let best = match (self.best.take(), other.best) {
            (Some(own), Some(other)) => Some(crossover(map, &other, &own)),
            (own, other) => own.or(other),
        };
        *self = Self { best, ..other };
    }

    /// A few runs on each thread of the current pool.
    pub fn turn(&mut self, map: &Map, effort: Effort, stop: &Stop) {
        self.seed = search::mix(self.seed ^ 1);
        let (seed, threads) = (self.seed, rayon::current_num_threads() as u64);
        let found: Vec<_> = match (&self.guide, effort) {
            (Some(guide), Effort::Quick) => {
                let runs = if guide.overload(map) > 0 { threads } else { 1 };
                (0..runs).into_par_iter().map(|run| mended(map, guide, seed ^ run, stop)).collect()
            }
            (None, Effort::Quick) => Vec::new(),
            (_, Effort::Thorough) => self.anneal(map, 2 * threads, stop),
        };
        for forest in found {
            match forest {
                Ok(plan) => {
                    self.best =
                        Some(self.best.take().map_or(plan.clone(), |best| crossover(map, &best, &plan)))
                }
                Err(near) if (1..self.overload(map)).contains(&near.overload(map)) => {
                    self.nearest = Some(near)
                }
                Err(_) => {}
            }
        }
        tracing::debug!(
            best = self.best.as_ref().map(|own| own.cost(map)),
            over = self.overload(map),
            "a turn"
        );
    }

    /// Most runs take a few exchanges of the best plan. The others begin afresh from the guide.
    fn anneal(&self, map: &Map, runs: u64, stop: &Stop) -> Vec<Result<Forest, Forest>> {
        let bases = [self.best.as_ref().or(self.nearest.as_ref()), self.guide.as_ref()];
        let bases: Vec<_> = bases.par_iter().flatten().map(|&own| (own, Skeleton::new(map, own))).collect();
        let run = |run: u64| {
            let random = &mut Pcg64Mcg::seed_from_u64(self.seed ^ run);
            let (base, skeleton) = bases.get(usize::from(random.random_ratio(1, 5))).or(bases.first())?;
            let window = match base.is_plan(map) {
                true => skeleton.window(map, random),
                false => vec![true; map.exchanges.len()],
            };
            Some(balanced(map, skeleton, &window, MOVES[1], random, stop).map(|plan| {
                let cost = self.best.as_ref().map_or(f64::INFINITY, |best| best.cost(map) as f64);
                match (plan.cost(map) as f64) < cost * (1.0 + POLISH_MARGIN) {
                    true => polish::polished(map, plan, base, random, stop),
                    false => plan,
                }
            }))
        };
        (0..runs as u32).into_par_iter().with_max_len(1).map(u64::from).filter_map(run).collect()
    }
}

/// Exchanges that have a vertex in common in the two plans go together. Each such set takes the cheaper plan's trees.
fn crossover(map: &Map, one: &Forest, other: &Forest) -> Forest {
    let (count, mut sets) = (map.exchanges.len(), DisjointSets::new(map.exchanges.len()));
    let both =
        one.owners.iter().zip(&other.owners).filter(|own| own.0 != own.1 && *own.0 != NONE && *own.1 != NONE);
    both.for_each(|(&a, &b)| _ = sets.join([a, b]));
    let (names, mut gains) =
        (Vec::from_iter((0..count as u32).map(|own| sets.find(own) as usize)), vec![0; count]);
    (0..count).for_each(|own| gains[names[own]] += one.net_cost(map, own) - other.net_cost(map, own));
    let edges = (0..count).flat_map(|own| if gains[names[own]] > 0 { other } else { one }.edges_of(own));
    // One exchange's cable may use the yard of another.
    let cheaper = || std::cmp::min_by_key(one, other, |own| own.cost(map)).clone();
    Forest::of_plan(map, &Vec::from_iter(edges)).unwrap_or_else(cheaper)
}
