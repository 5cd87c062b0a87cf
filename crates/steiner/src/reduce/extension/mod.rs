//! Extended reductions (Polzin and Vahdati Daneshmand 2002; Rehfeldt and Koch 2023).
//!
//! An optimum has no leaf but terminals, so it goes on from each end of an edge in one of a few ways. If every
//! way leads to a subtree that can be improved, the edge is deleted. If a vertex can have no three edges, it
//! is replaced by edges between its neighbours, which is called pseudo-elimination.
//!
//! Every test here is strict and so keeps all optima, which lets threads test side by side.

mod prober;
mod rejoin;
mod script;
mod stretches;
mod subtree;

pub(super) use prober::Reach;

use super::Run;
use super::distances::Distances;
use super::network::Network;
use crate::Technique;
use crate::graph::{EdgeId, Neighbour, Vertex};
use crate::share::workers_for;
use crate::tuning::{ITEMS_PER_TASK, MOST_ARMS};
use prober::{Edit, Facts, Prober};
use proof::format::{Case, Cases, Step};
use stretches::Stretches;

type Test = fn(&mut Prober, &Facts, u32) -> Option<Edit>;

pub(super) fn reduce(network: &mut Network, mut reach: Reach, run: Run) {
    let distances = Distances::new(network, reach.width.min(network.vertex_limit()), run);
    if !run.settings.uses(Technique::Extension) {
        reach.depth = 0;
    }
    let mut pass =
        Pass { edges: network.edge_count(), work: 0, has_surveyed: false, network, distances, reach, run };
    pass.sweep(pass.network.edges().map(|(edge, _)| edge).collect(), test_edge);
    if run.settings.uses(Technique::Replacement) {
        pass.sweep(pass.network.vertices().collect(), test_vertex);
    }
    run.count(pass.work);
}

struct Pass<'a> {
    network: &'a mut Network,
    distances: Distances,
    reach: Reach,
    run: Run<'a>,
    /// The edges at its start, and the work of the sweeps that are over.
    edges: usize,
    work: u64,
    has_surveyed: bool,
}

impl Pass<'_> {
    /// Tests the edges or vertices. Verdicts are applied as they come, since each helps the tests around it.
    fn sweep(&mut self, mut items: Vec<u32>, test: Test) {
        let workers = workers_for(self.network.vertex_limit());
        while workers > 1 && items.len() > ITEMS_PER_TASK {
            items = self.sweep_together(workers, &items, test);
        }
        let mut prober = Prober::new();
        for item in items {
            if !self.still_pays(prober.work) {
                break;
            }
            let edit = test(&mut prober, &self.facts(), item);
            self.apply(edit);
        }
        self.work += prober.work;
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
        Facts { network: self.network, distances: &self.distances, reach: self.reach }
    }

    /// The edits are all on the present network. Returns the vertices whose own were overtaken by others.
    fn apply(&mut self, edits: impl IntoIterator<Item = Edit>) -> Vec<Vertex> {
        let (known_edges, mut outdated) = (self.network.edge_limit() as EdgeId, Vec::new());
        for edit in edits {
            self.survey();
            match edit {
                Edit::Delete(edge, cases) => self.network.delete_edge_by(edge, || cases),
                Edit::Replace(vertex, pairs, cases) => {
                    let splits = cases.iter().flat_map(|cases| &cases.list).filter_map(|case| match *case {
                        Case::Split([from, _]) => Some(from),
                        _ => None,
                    });
                    let is_known =
                        |vertex| self.network.links(vertex).iter().all(|link| link.edge < known_edges);
                    if self.network.edge_limit() == known_edges as usize
                        || splits.chain([vertex]).all(is_known)
                    {
                        self.replace(vertex, pairs, cases);
                    } else {
                        outdated.push(vertex);
                    }
                }
            }
        }
        outdated
    }

    /// Gives the checker what the pass knows, just before its first edit. Many passes make none.
    fn survey(&mut self) {
        if !std::mem::replace(&mut self.has_surveyed, true) {
            let trail = &mut self.network.trail;
            trail.take(|| Step::Survey);
            if self.run.settings.uses(Technique::Profits) {
                trail.take(|| Step::Profits(self.distances.shortcuts()));
            }
        }
    }

    fn replace(&mut self, vertex: Vertex, mut pairs: Vec<[Neighbour; 2]>, cases: Option<Cases>) {
        pairs.retain(|pair| pair.iter().all(|link| self.network.edge(link.edge).is_some()));
        self.network.replace_vertex(vertex, &pairs, || cases);
    }
}

fn test_edge(prober: &mut Prober, facts: &Facts, edge: EdgeId) -> Option<Edit> {
    let wire = facts.network.edge(edge)?;
    let link = Neighbour { vertex: wire.ends[1], edge, cost: wire.cost };
    let test = |prober: &mut Prober| prober.rules_out(facts, wire.ends[0], &[link]);
    test(prober).then(|| Edit::Delete(edge, prober.explain(facts, |prober| _ = test(prober))))
}

fn test_vertex(prober: &mut Prober, facts: &Facts, vertex: Vertex) -> Option<Edit> {
    let links = facts.network.links(vertex);
    if facts.network.is_terminal(vertex) || !(1..=MOST_ARMS).contains(&links.len()) {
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
    if pairs.len() > allowed {
        return None;
    }
    star.clear();
    let cases =
        prober.explain(facts, |prober| explain_stars(prober, facts, (vertex, &pairs), links, &mut star));
    Some(Edit::Replace(vertex, pairs, cases))
}

/// Goes over every star that has the links chosen so far, and some of those that are `left`.
fn explain_stars(
    prober: &mut Prober,
    facts: &Facts,
    edit: (Vertex, &[[Neighbour; 2]]),
    left: &[Neighbour],
    star: &mut Vec<Neighbour>,
) {
    let (vertex, pairs) = edit;
    let is_kept =
        |pair: &[Neighbour; 2]| pair.iter().map(|link| link.edge).eq(star.iter().map(|link| link.edge));
    if let [link, left @ ..] = left {
        prober.note(Case::Split([vertex, link.vertex]));
        star.push(*link);
        explain_stars(prober, facts, edit, left, star);
        star.pop();
        explain_stars(prober, facts, edit, left, star);
    } else if star.len() < 2 || pairs.iter().any(is_kept) {
        prober.note(Case::Passes);
    } else {
        prober.rules_out(facts, vertex, star);
    }
}
