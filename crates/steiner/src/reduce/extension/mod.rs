//! Extended reductions (Polzin and Vahdati Daneshmand 2002; Rehfeldt and Koch 2023).
//!
//! An optimum has no leaf but terminals, so it goes on from each end of an edge in one of a few ways. If every
//! way leads to a subtree that can be improved, the edge is deleted. If a vertex can have no three edges, it
//! is replaced by edges between its neighbours, which is called pseudo-elimination.
//!
//! Every test here is strict and so keeps all optima, which lets threads test side by side.

mod dual;
mod prober;
mod rejoin;
mod subtree;

pub(super) use dual::ReducedCosts;

use super::Run;
use super::distances::Distances;
use super::network::Network;
use crate::Technique;
use crate::graph::{EdgeId, Neighbour, Vertex};
use prober::{Evidence, Prober};
use rayon::prelude::*;

const MAX_REPLACED_DEGREE: usize = 6;
const BATCH_PER_THREAD: usize = 128;

/// How hard one pass tries.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// How many vertices near each one have known distances.
    pub width: usize,
    /// How many times a subtree may be extended.
    pub depth: u32,
    /// Beyond this depth, only the newest leaves are extended.
    pub all_leaves_depth: u32,
}

enum Verdict {
    Delete(EdgeId),
    /// Replace the vertex by these pairs of its links. It holds for as long as the vertex gains no edge.
    Replace(Vertex, Vec<[Neighbour; 2]>),
}

pub(super) fn reduce(network: &mut Network, dual: Option<ReducedCosts>, mut reach: Reach, run: Run) {
    let distances = Distances::new(network, reach.width.min(network.vertex_limit()), run);
    let threads = rayon::current_num_threads().min(1 + network.vertex_limit() / (2 * BATCH_PER_THREAD));
    let probers = (0..threads).map(|_| Prober::new()).collect();
    if !run.settings.uses(Technique::Extension) {
        reach.depth = 0;
    }
    network.trail.start_attempts(reach.width, reach.depth);
    let mut pass = Pass { network, distances, dual, reach, probers, run };
    pass.sweep(pass.network.edge_limit(), test_edge);
    if run.settings.uses(Technique::Replacement) {
        pass.sweep(pass.network.vertex_limit(), test_vertex);
    }
    network.trail.finish_attempts();
}

struct Pass<'a> {
    network: &'a mut Network,
    distances: Distances,
    dual: Option<ReducedCosts>,
    reach: Reach,
    probers: Vec<Prober>,
    run: Run<'a>,
}

impl Pass<'_> {
    /// Tests everything below `limit`. Each thread has a range of its own, and verdicts are applied in between
    /// short batches, since each helps the tests around it.
    fn sweep(&mut self, limit: usize, test: fn(&mut Prober, &Evidence, u32) -> Option<Verdict>) {
        let share = limit.div_ceil(self.probers.len());
        let batch = if self.probers.len() == 1 { 1 } else { BATCH_PER_THREAD };
        for start in (0..share).step_by(batch) {
            if self.run.stopped() {
                return;
            }
            let evidence = Evidence {
                network: self.network,
                distances: &self.distances,
                dual: self.dual.as_ref(),
                reach: self.reach,
            };
            let test_batch = |(thread, prober): (usize, &mut Prober)| -> Vec<Verdict> {
                let items = thread * share + start..limit.min(thread * share + share.min(start + batch));
                items.filter_map(|item| test(prober, &evidence, item as u32)).collect()
            };
            let verdicts = match &mut self.probers[..] {
                [only] => test_batch((0, only)),
                probers => probers.par_iter_mut().enumerate().flat_map_iter(test_batch).collect(),
            };
            let known_edges = self.network.edge_limit();
            for verdict in verdicts {
                self.apply(verdict, known_edges);
            }
        }
    }

    fn apply(&mut self, verdict: Verdict, known_edges: usize) {
        match verdict {
            Verdict::Delete(edge) => self.network.delete_edge(edge),
            Verdict::Replace(vertex, mut pairs) => {
                if self.network.links(vertex).iter().all(|link| (link.edge as usize) < known_edges) {
                    pairs.retain(|pair| pair.iter().all(|link| self.network.edge(link.edge).is_some()));
                    self.network.replace_vertex(vertex, &pairs);
                    if let Some(dual) = &mut self.dual {
                        dual.add_bypasses(self.network, vertex, &pairs);
                    }
                }
            }
        }
    }
}

fn test_edge(prober: &mut Prober, evidence: &Evidence, edge: EdgeId) -> Option<Verdict> {
    let wire = evidence.network.edge(edge)?;
    let link = Neighbour { vertex: wire.ends[1], edge, cost: wire.cost };
    prober.rules_out(evidence, wire.ends[0], &[link]).then_some(Verdict::Delete(edge))
}

fn test_vertex(prober: &mut Prober, evidence: &Evidence, vertex: Vertex) -> Option<Verdict> {
    let links = evidence.network.links(vertex);
    if evidence.network.is_terminal(vertex) || !(1..=MAX_REPLACED_DEGREE).contains(&links.len()) {
        return None;
    }
    let mut star = Vec::with_capacity(links.len());
    for choice in (0..1u32 << links.len()).filter(|choice| choice.count_ones() >= 3) {
        star.clear();
        star.extend((0..links.len()).filter(|index| choice >> index & 1 == 1).map(|index| links[index]));
        if !prober.rules_out(evidence, vertex, &star) {
            return None;
        }
    }
    let pairs =
        (0..links.len()).flat_map(|second| (0..second).map(move |first| [links[first], links[second]]));
    // More edges than before would only move the difficulty to the neighbours.
    let allowed = links.len();
    let pairs: Vec<_> =
        pairs.filter(|pair| !prober.rules_out(evidence, vertex, pair)).take(allowed + 1).collect();
    (pairs.len() <= allowed).then_some(Verdict::Replace(vertex, pairs))
}
