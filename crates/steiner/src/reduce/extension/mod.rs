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
mod stretches;
mod subtree;

pub(super) use dual::ReducedCosts;

use super::Run;
use super::distances::Distances;
use super::network::Network;
use crate::Technique;
use crate::graph::{EdgeId, Neighbour, Vertex};
use crate::share::workers_for;
use prober::{Facts, Prober};
use stretches::{Stretches, Tester};

const MAX_REPLACED_DEGREE: usize = 8;
const FEWEST_SHARED: usize = 128;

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

enum Edit {
    Delete(EdgeId),
    /// Replace the vertex by these pairs of its links. It holds for as long as the vertex gains no edge.
    Replace(Vertex, Vec<[Neighbour; 2]>),
}

type Test = fn(&mut Prober, &Facts, u32) -> Option<Edit>;

pub(super) fn reduce(network: &mut Network, dual: Option<ReducedCosts>, mut reach: Reach, run: Run) {
    let distances = Distances::new(network, reach.width.min(network.vertex_limit()), run);
    if !run.settings.uses(Technique::Extension) {
        reach.depth = 0;
    }
    network.trail.start_attempts(reach.width, reach.depth);
    let mut pass = Pass { edges: network.edge_count(), work: 0, network, distances, dual, reach, run };
    pass.sweep(pass.network.edges().map(|(edge, _)| edge).collect(), test_edge);
    if run.settings.uses(Technique::Replacement) {
        pass.sweep(pass.network.vertices().collect(), test_vertex);
    }
    run.count(pass.work);
    network.trail.finish_attempts();
}

struct Pass<'a> {
    network: &'a mut Network,
    distances: Distances,
    dual: Option<ReducedCosts>,
    reach: Reach,
    run: Run<'a>,
    /// The edges at its start, and the work of the sweeps that are over.
    edges: usize,
    work: u64,
}

impl Pass<'_> {
    /// Tests the edges or vertices. Verdicts are applied as they come, since each helps the tests around it.
    fn sweep(&mut self, mut items: Vec<u32>, test: Test) {
        let workers = workers_for(self.network.vertex_limit());
        while workers > 1 && items.len() > FEWEST_SHARED {
            items = self.sweep_together(workers, &items, test);
        }
        let (mut tester, mut next) = (Tester::new(), 0);
        while next < items.len() && self.still_pays(tester.prober.work) {
            let edit = test(&mut tester.prober, &self.facts(), items[next]);
            next += tester.stride(edit.as_ref());
            self.apply(edit);
        }
        self.work += tester.prober.work;
    }

    /// Returns the items to test again.
    fn sweep_together(&mut self, workers: usize, items: &[u32], test: Test) -> Vec<u32> {
        let (stretches, mut outdated) = (Stretches::new(items.len()), Vec::new());
        while !stretches.is_done() && self.still_pays(stretches.work()) {
            let facts = self.facts();
            let edits = stretches.round(workers, |prober, index| test(prober, &facts, items[index]));
            outdated.extend(self.apply(edits));
        }
        self.work += stretches.work();
        outdated
    }

    fn still_pays(&self, sweep_work: u64) -> bool {
        self.run
            .still_pays(self.work + sweep_work, 1.0 - self.network.edge_count() as f64 / self.edges as f64)
    }

    fn facts(&self) -> Facts<'_> {
        Facts {
            network: self.network,
            distances: &self.distances,
            dual: self.dual.as_ref(),
            reach: self.reach,
        }
    }

    /// The edits are all on the present network. Returns the vertices whose own were overtaken by others.
    fn apply(&mut self, edits: impl IntoIterator<Item = Edit>) -> Vec<Vertex> {
        let (known_edges, mut outdated) = (self.network.edge_limit() as EdgeId, Vec::new());
        for edit in edits {
            match edit {
                Edit::Delete(edge) => self.network.delete_edge(edge),
                Edit::Replace(vertex, pairs) => {
                    if self.network.links(vertex).iter().all(|link| link.edge < known_edges) {
                        self.replace(vertex, pairs);
                    } else {
                        outdated.push(vertex);
                    }
                }
            }
        }
        outdated
    }

    fn replace(&mut self, vertex: Vertex, mut pairs: Vec<[Neighbour; 2]>) {
        pairs.retain(|pair| pair.iter().all(|link| self.network.edge(link.edge).is_some()));
        self.network.replace_vertex(vertex, &pairs);
        if let Some(dual) = &mut self.dual {
            dual.add_bypasses(self.network, vertex, &pairs);
        }
    }
}

fn test_edge(prober: &mut Prober, facts: &Facts, edge: EdgeId) -> Option<Edit> {
    let wire = facts.network.edge(edge)?;
    let link = Neighbour { vertex: wire.ends[1], edge, cost: wire.cost };
    prober.rules_out(facts, wire.ends[0], &[link]).then_some(Edit::Delete(edge))
}

fn test_vertex(prober: &mut Prober, facts: &Facts, vertex: Vertex) -> Option<Edit> {
    let links = facts.network.links(vertex);
    if facts.network.is_terminal(vertex) || !(1..=MAX_REPLACED_DEGREE).contains(&links.len()) {
        return None;
    }
    let mut star = Vec::with_capacity(links.len());
    for choice in (0..1u32 << links.len()).filter(|choice| choice.count_ones() >= 3) {
        star.clear();
        star.extend((0..links.len()).filter(|index| choice >> index & 1 == 1).map(|index| links[index]));
        if !prober.rules_out(facts, vertex, &star) {
            return None;
        }
    }
    let pairs =
        (0..links.len()).flat_map(|second| (0..second).map(move |first| [links[first], links[second]]));
    // More edges than before would only move the difficulty to the neighbours.
    let allowed = links.len();
    let pairs: Vec<_> =
        pairs.filter(|pair| !prober.rules_out(facts, vertex, pair)).take(allowed + 1).collect();
    (pairs.len() <= allowed).then_some(Edit::Replace(vertex, pairs))
}
