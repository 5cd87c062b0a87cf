//! Rounds the LP's values in all places at once, a little at a time, and lets the LP make good what that upsets.
//!
//! Each step is a whole round. So it runs only within the far smaller windows of [`super::patches`].

use super::Incumbent;
use super::heuristic::{Heuristic, Input};
use super::paths::follow_values;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::CutLp;
use crate::tuning::{
    DIVE_DOUBTS, DIVE_FORKS_PER_PLACE, DIVE_LEAST_INFLOW, DIVE_LEAST_VALUE, DIVE_MOST_STEPS, DIVE_SHORTFALL,
};
use crate::{Settings, Technique};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHashSet;
use search::Cost;
use std::collections::VecDeque;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Dive {
    settings: Settings,
    /// The LP's work until the next one. Each failure doubles it.
    pause: u64,
    /// An early dive follows a guess, and one from a solved LP can save a split.
    has_followed_cuts: bool,
}

impl Dive {
    pub fn new(settings: Settings) -> Self {
        Self { settings, pause: 0, has_followed_cuts: false }
    }
}

impl Heuristic for Dive {
    const KIND: &'static str = "dive";
    const NEEDS_ROWS: bool = true;

    fn is_due(&self, Input { relaxation, earned, .. }: Input, cutoff: Cost) -> bool {
        self.settings.uses(Technique::Heuristics)
            && self.settings.uses(Technique::Diving)
            && !self.settings.uses(Technique::LpSupport)
            && relaxation.has_long_chains()
            && (earned >= self.pause || relaxation.has_its_cuts() && !self.has_followed_cuts)
            && relaxation.shortfall < DIVE_SHORTFALL
            && relaxation.saddle_value + 0.5 < cutoff as f64
    }

    fn run(&mut self, input: Input, held: &mut dyn Incumbent, effort: &mut Effort) {
        let (mut relaxation, before, cutoff) = (input.relaxation.clone(), effort.spent(), held.cutoff());
        self.has_followed_cuts |= relaxation.has_its_cuts();
        if relaxation.has_its_cuts() {
            relaxation.keep_support(DIVE_LEAST_VALUE, effort);
        }
        let random = &mut Pcg64Mcg::seed_from_u64(relaxation.rounds.into());
        for step in 0..DIVE_MOST_STEPS {
            let chosen = choose(&relaxation, random);
            chosen.iter().for_each(|&vertex| relaxation.decide(vertex, true));
            relaxation.improve(effort);
            let is_last =
                chosen.len() <= 1 || relaxation.saddle_value > held.cutoff() as f64 || effort.interrupted();
            if is_last || step % 3 == 2 {
                follow_values(input.graph, &relaxation, step, effort)
                    .into_iter()
                    .for_each(|tree| held.offer(tree));
            }
            if is_last {
                tracing::trace!(
                    edges = input.graph.edges().len(),
                    step,
                    value = relaxation.saddle_value - cutoff as f64,
                    gain = cutoff - held.cutoff(),
                    "dive"
                );
                break;
            }
        }
        let work = effort.spent() - before;
        self.pause = if held.cutoff() < cutoff { work } else { 2 * self.pause.max(work) };
    }
}

/// In each place that is in doubt, the fork that is most in use. The less that is, the larger its place.
fn choose(relaxation: &CutLp, random: &mut impl Rng) -> Vec<Vertex> {
    let CutLp { digraph, values, .. } = relaxation;
    let ways = |vertex| digraph.links(vertex).iter().filter(|link| !digraph.is_leaf(link.0));
    let is_fork = |vertex: Vertex| !digraph.is_leaf(vertex) && ways(vertex).count() > 2;
    let forks = digraph.vertices().filter(|&vertex| !digraph.required[vertex as usize] && is_fork(vertex));
    let doubts =
        forks.map(|fork| (relaxation.inflow(fork), fork)).filter(|pair| DIVE_DOUBTS.contains(&pair.0));
    let mut doubts: Vec<_> =
        doubts.map(|(inflow, fork)| (inflow + random.random_range(0.0..0.02), fork)).collect();
    doubts.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    let least = doubts.first().map_or(0.0, |first| (first.0 - 0.1).min(DIVE_LEAST_INFLOW));
    let (mut is_near, mut chosen) = (vec![false; digraph.vertex_count()], vec![]);
    for (inflow, fork) in doubts.into_iter().take_while(|pair| pair.0 >= least) {
        if is_near[fork as usize] {
            continue;
        }
        chosen.push(fork);
        let (mut queue, mut seen) = (VecDeque::from([fork]), FxHashSet::from_iter([fork]));
        let mut forks_left = DIVE_FORKS_PER_PLACE * (1.0 - inflow);
        while let Some(vertex) = queue.pop_front().filter(|_| forks_left > 0.0) {
            is_near[vertex as usize] = true;
            forks_left -= f64::from(is_fork(vertex));
            let used =
                ways(vertex).filter(|&&(_, arc)| values[arc as usize] + values[arc as usize ^ 1] > 0.05);
            queue.extend(used.map(|link| link.0).filter(|&next| seen.insert(next)));
        }
    }
    chosen
}
