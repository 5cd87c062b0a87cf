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
use crate::share::{share_out, workers_for};
use prober::{Evidence, Prober};

const MAX_REPLACED_DEGREE: usize = 8;
const BATCH_PER_THREAD: usize = 128;
const ITEMS_PER_TASK: usize = 16;
/// For every so many tests in a row that fail, one more batch is skipped between two that are tried.
const PATIENCE: usize = 200;
const MOST_SKIPPED: usize = 15;

/// How hard one pass tries.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// How many vertices near each one have known distances.
    pub width: usize,
    /// How many times a subtree may be extended.
    pub depth: u32,
    /// Beyond this depth, only the newest leaves are extended.
    pub all_leaves_depth: u32,
    /// A leaf with more ways on than this is not extended.
    pub ways_on: usize,
}

enum Verdict {
    Delete(EdgeId),
    /// Replace the vertex by these pairs of its links. It holds for as long as the vertex gains no edge.
    Replace(Vertex, Vec<[Neighbour; 2]>),
}

pub(super) fn reduce(network: &mut Network, dual: Option<ReducedCosts>, mut reach: Reach, run: Run) {
    let distances = Distances::new(network, reach.width.min(network.vertex_limit()), run);
    let probers = (0..workers_for(network.vertex_limit())).map(|_| Prober::new()).collect();
    if !run.settings.uses(Technique::Extension) {
        reach.depth = 0;
    }
    network.trail.start_attempts(reach.width, reach.depth);
    let mut pass = Pass { network, distances, dual, reach, probers, run };
    pass.sweep(pass.network.edges().map(|(edge, _)| edge).collect(), test_edge);
    if run.settings.uses(Technique::Replacement) {
        pass.sweep(pass.network.vertices().collect(), test_vertex);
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
    /// Tests the edges or vertices in short batches, since each verdict helps the tests around it.
    fn sweep(&mut self, mut items: Vec<u32>, test: fn(&mut Prober, &Evidence, u32) -> Option<Verdict>) {
        let share = if self.probers.len() == 1 { 1 } else { BATCH_PER_THREAD };
        let (mut done, mut barren) = (0, 0);
        while done < items.len() && !self.run.stopped() {
            let batch = &items[done..items.len().min(done + share * self.probers.len())];
            done += batch.len();
            let (network, distances, dual) = (&*self.network, &self.distances, self.dual.as_ref());
            let evidence = Evidence { network, distances, dual, reach: self.reach };
            let test_all = |prober: &mut Prober, items: &[u32]| -> Vec<Verdict> {
                items.iter().filter_map(|&item| test(prober, &evidence, item)).collect()
            };
            let verdicts = match &mut self.probers[..] {
                [only] => test_all(only, batch),
                probers => {
                    share_out(probers, batch.chunks(ITEMS_PER_TASK), test_all).into_iter().flatten().collect()
                }
            };
            barren = if verdicts.is_empty() { barren + batch.len() } else { 0 };
            done = items.len().min(done + batch.len() * (barren / PATIENCE).min(MOST_SKIPPED));
            let known_edges = self.network.edge_limit() as EdgeId;
            for verdict in verdicts {
                match verdict {
                    Verdict::Delete(edge) => self.network.delete_edge(edge),
                    Verdict::Replace(vertex, pairs) => {
                        if self.network.links(vertex).iter().all(|link| link.edge < known_edges) {
                            self.replace(vertex, pairs);
                        } else {
                            items.push(vertex);
                        }
                    }
                }
            }
        }
    }

    fn replace(&mut self, vertex: Vertex, mut pairs: Vec<[Neighbour; 2]>) {
        pairs.retain(|pair| pair.iter().all(|link| self.network.edge(link.edge).is_some()));
        self.network.replace_vertex(vertex, &pairs);
        if let Some(dual) = &mut self.dual {
            dual.add_bypasses(self.network, vertex, &pairs);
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
