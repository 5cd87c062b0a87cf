//! Which vertex to branch on: strong branching, with its results remembered (Achterberg, Koch and Martin 2005).
//!
//! A sparse graph's LP is fractional in many places, and most of them are mere ties. Branching on one of
//! those doubles the search for nothing. Places hardly affect each other, so what a vertex gained at one node
//! is a good guess at the next.

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::tuning::{MOST_NEW_PROBES, PROBE_GOOD_ENOUGH, PROBE_SETTLED_INFLOW};
use search::Cost;

#[derive(Clone, Copy)]
pub struct Candidate {
    pub vertex: Vertex,
    pub inflow: f64,
    /// The cost of the edges around it that are in doubt, and their zero-half duals.
    score: f64,
}

pub struct Probe {
    pub candidate: Candidate,
    /// Without the vertex and with it. Nothing has been ruled out in them, so they are the children's start.
    pub sides: [CutLp; 2],
    score: f64,
}

pub struct Prober {
    /// For each vertex, the geometric mean of what its two sides gained when it was last tried.
    scores: Vec<Option<f64>>,
}

impl Candidate {
    pub fn is_fractional(&self) -> bool {
        (PROBE_SETTLED_INFLOW..1.0 - PROBE_SETTLED_INFLOW).contains(&self.inflow)
    }
}

/// A vertex that has lost its edges is decided.
pub fn is_undecided(digraph: &Digraph, vertex: Vertex) -> bool {
    !digraph.required[vertex as usize] && !digraph.links(vertex).is_empty()
}

/// The undecided vertex with the highest score.
pub fn first_candidate(relaxation: &CutLp) -> Option<Candidate> {
    candidates(relaxation).into_iter().max_by(|a, b| a.score.total_cmp(&b.score))
}

fn candidates(relaxation: &CutLp) -> Vec<Candidate> {
    let digraph = &relaxation.digraph;
    let undecided = |&vertex: &Vertex| is_undecided(digraph, vertex);
    let duals = relaxation.zero_half_duals();
    let candidate = |vertex| Candidate {
        vertex,
        inflow: relaxation.inflow(vertex),
        score: relaxation.stake(vertex, &duals),
    };
    digraph.vertices().filter(undecided).map(candidate).collect()
}

impl Prober {
    pub fn new(graph: &Graph) -> Self {
        Self { scores: vec![None; graph.vertex_count()] }
    }

    /// `None` if no vertex is fractional.
    pub fn choose(&mut self, relaxation: &CutLp, cutoff: Cost, effort: &mut Effort) -> Option<Probe> {
        let bound = relaxation.saddle_value.min(cutoff as f64 - 1.0);
        let mut fractional: Vec<_> =
            candidates(relaxation).into_iter().filter(Candidate::is_fractional).collect();
        fractional.sort_unstable_by(|a, b| b.score.total_cmp(&a.score));
        let (mut known, new): (Vec<_>, Vec<_>) =
            fractional.into_iter().partition(|candidate| self.scores[candidate.vertex as usize].is_some());
        let score = |candidate: &Candidate| self.scores[candidate.vertex as usize].unwrap_or(f64::INFINITY);
        known.sort_by(|a, b| score(b).total_cmp(&score(a)));
        let queue: Vec<_> = known
            .iter()
            .take(MOST_NEW_PROBES)
            .chain(new.iter().take(MOST_NEW_PROBES))
            .map(|candidate| (*candidate, score(candidate)))
            .collect();
        let gap = (cutoff as f64 - bound).max(f64::MIN_POSITIVE);
        let mut best: Option<Probe> = None;
        // Probes are independent, so as many are tried at once as there are threads for their sides.
        let (threads, mut queue) = (effort.threads(), queue.into_iter());
        loop {
            let is_worth_it = |&(_, expected): &(Candidate, f64)| {
                best.as_ref()
                    .is_none_or(|best| best.score < expected.min(PROBE_GOOD_ENOUGH * gap) && effort.remains())
            };
            let batch: Vec<_> = queue.by_ref().filter(is_worth_it).take((threads / 2).max(1)).collect();
            if batch.is_empty() {
                break;
            }
            for probe in effort.share(batch, |(candidate, _), effort| {
                try_both_sides(relaxation, candidate, bound, cutoff, effort)
            }) {
                self.scores[probe.candidate.vertex as usize] = Some(probe.score);
                best = best.into_iter().chain([probe]).max_by(|a, b| a.score.total_cmp(&b.score));
            }
        }
        best
    }
}

fn try_both_sides(
    relaxation: &CutLp,
    candidate: Candidate,
    bound: f64,
    cutoff: Cost,
    effort: &mut Effort,
) -> Probe {
    let gap = cutoff as f64 - bound;
    let side = |included, effort: &mut Effort| {
        effort.on_at_most(effort.threads().div_ceil(2), |effort| {
            let mut side = relaxation.clone();
            side.decide(candidate.vertex, included);
            side.improve(effort);
            side
        })
    };
    let sides: [CutLp; 2] = effort
        .on_at_most(2 * relaxation.threads(effort), |effort| {
            effort.beside(|effort| side(false, effort), |effort| side(true, effort))
        })
        .into();
    let gains = sides.iter().map(|side| (side.saddle_value - bound).min(gap).max(gap / 100.0));
    Probe { candidate, score: gains.product::<f64>().sqrt(), sides }
}
