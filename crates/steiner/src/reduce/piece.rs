//! One independent piece of the instance, and the order in which techniques are tried on it.

use super::extension::{self, Reach};
use super::history::Origin;
use super::network::Network;
use super::{Run, bottleneck, degree, knob, root_bounds, short_links, small_parts, split};
use crate::Technique;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::plan::PartBlueprint;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;

/// Presolve gives up on a piece after this many steps in a row that hardly shrink it.
const PATIENCE: u32 = 2;

type Test = fn(&mut Network);

/// The best solution seen, fixed edges included. Later reductions may cut it out of the network.
pub(super) struct Record {
    pub cost: Cost,
    pub origins: Vec<Origin>,
}

pub(super) struct Piece {
    pub network: Network,
    pub best: Record,
    /// On the fixed cost plus the network's optimum.
    bound: Cost,
    pub random: Pcg64Mcg,
    idle_steps: u32,
    level: u32,
}

impl Piece {
    pub fn new(network: Network, seed: u64) -> Self {
        let best = Record { cost: Cost::MAX, origins: Vec::new() };
        let mut piece =
            Self { network, best, bound: 0, random: Pcg64Mcg::seed_from_u64(seed), idle_steps: 0, level: 0 };
        piece.snapshot();
        piece
    }

    pub fn is_solved(&self) -> bool {
        self.network.terminal_count() <= 1
    }

    pub fn is_finished(&self) -> bool {
        self.is_solved() || self.idle_steps >= PATIENCE
    }

    pub fn lower_bound(&self) -> Cost {
        self.bound.max(self.network.fixed_cost)
    }

    /// `bound` is on the network's optimum.
    pub fn raise_bound(&mut self, bound: Cost) {
        self.bound = self.bound.max(self.network.fixed_cost + bound);
    }

    /// No less than the network's optimum.
    pub fn upper_bound(&self) -> Cost {
        self.best.cost - self.network.fixed_cost
    }

    /// The network as a graph with the same numbers, and a good tree in it. `None` if the piece is solved.
    pub fn snapshot(&mut self) -> Option<(Graph, Tree)> {
        if self.is_solved() {
            self.best = Record { cost: self.network.fixed_cost, origins: self.network.fixed.clone() };
            return None;
        }
        let graph = self.network.snapshot();
        let tree = self.network.recall_tree(&graph);
        self.adopt(&graph, &tree);
        Some((graph, tree))
    }

    /// Makes `tree`, a tree in the latest snapshot, the one that later snapshots start from.
    pub fn adopt(&mut self, graph: &Graph, tree: &Tree) {
        self.network.remember_tree(graph, tree);
        let cost = self.network.fixed_cost + tree.cost;
        if cost < self.best.cost {
            let origins = tree.edges.iter().filter_map(|&edge| Some(self.network.edge(edge)?.origin));
            self.best = Record { cost, origins: origins.chain(self.network.fixed.iter().copied()).collect() };
        }
    }

    /// Ends the piece with `tree`, an optimal tree in the latest snapshot.
    pub fn settle(&mut self, tree: &Tree) {
        self.network.keep_only(&tree.edges);
        self.snapshot();
    }

    /// Takes one step, and returns what became of the piece.
    pub fn advance(mut self, run: Run) -> Vec<Piece> {
        if !run.settings.uses(Technique::Presolve) {
            self.idle_steps = PATIENCE;
        }
        if self.is_finished() || run.stopped() {
            return vec![self];
        }
        let before = self.network.edge_count();
        self.reduce_locally(run);
        if run.settings.uses(Technique::Split)
            && let Some(blocks) = split::split(&mut self.network)
        {
            return self.divide(blocks);
        }
        let t0 = std::time::Instant::now();
        let mid = self.network.edge_count();
        let mut duals = Vec::new();
        if run.settings.uses(Technique::RootBounds) && knob(3) == 1 && self.level > 0 {
            duals = root_bounds::reduce(&mut self, run);
        } else if !self.is_solved() {
            self.network.compact();
        }
        let t1 = t0.elapsed().as_secs_f64();
        let mid2 = self.network.edge_count();
        if !self.is_solved() {
            let reach = if self.level == 0 {
                Reach { width: knob(1), depth: knob(2) as u32 }
            } else {
                Reach { width: knob(1).max(knob(11)), depth: knob(2).max(knob(12)) as u32 }
            };
            self.network.tracks_conflicts = run.settings.uses(Technique::Conflicts);
            if run.settings.uses(Technique::TieBreaking) {
                self.network.with_ties_broken(&mut self.random, |network| {
                    extension::reduce(network, duals, reach, run)
                });
            } else {
                extension::reduce(&mut self.network, duals, reach, run);
            }
            if run.settings.uses(Technique::Degree) {
                degree::reduce(&mut self.network);
            }
        }
        if knob(0) == 1 && before > 300 {
            eprintln!(
                "L{} edges {before} local {mid} dual {mid2} ({t1:.3}) ext {} ({:.3}) terms {} gap {}",
                self.level,
                self.network.edge_count(),
                t0.elapsed().as_secs_f64() - t1,
                self.network.terminal_count(),
                self.best.cost - self.lower_bound()
            );
        }
        if self.level == 0 && self.network.edge_count() * 100 > before * 93 {
            self.level = 1;
            self.snapshot();
            return vec![self];
        }
        if run.settings.uses(Technique::SmallParts) {
            small_parts::finish(&mut self, run);
        }
        self.snapshot();
        self.idle_steps = if shrank(before, &self.network) { 0 } else { self.idle_steps + 1 };
        vec![self]
    }

    /// Repeats the cheap tests for as long as they pay.
    fn reduce_locally(&mut self, run: Run) {
        let tests: [(Technique, Test); 2] =
            [(Technique::Bottleneck, bottleneck::reduce), (Technique::ShortLinks, short_links::reduce)];
        let network = &mut self.network;
        let tidy = |network: &mut Network| {
            if run.settings.uses(Technique::Degree) {
                degree::reduce(network);
            }
        };
        tidy(network);
        while network.terminal_count() > 1 && !run.stopped() {
            let before = network.edge_count();
            network.compact();
            for (_, test) in tests.iter().filter(|&&(technique, _)| run.settings.uses(technique)) {
                test(network);
                tidy(network);
            }
            if !shrank(before, network) {
                break;
            }
        }
    }

    /// The piece itself stays behind, solved, to hold its fixed edges.
    fn divide(mut self, blocks: Vec<Network>) -> Vec<Piece> {
        let mut pieces: Vec<_> = blocks
            .into_iter()
            .map(|block| Self { level: self.level, ..Self::new(block, self.random.random()) })
            .collect();
        self.network.keep_only(&[]);
        self.bound = 0;
        self.snapshot();
        pieces.push(self);
        pieces
    }

    /// What is left to search, if anything.
    pub fn blueprint(&mut self) -> Option<PartBlueprint> {
        let (graph, tree) = self.snapshot()?;
        Some(PartBlueprint {
            vertex_count: graph.vertex_count() as u32,
            edges: graph.edges().to_vec(),
            terminals: graph.terminals().to_vec(),
            first_tree: tree.edges,
            origins: self
                .network
                .edges()
                .map(|(_, wire)| self.network.history.expand([wire.origin]))
                .collect(),
        })
    }
}

fn shrank(edges_before: usize, network: &Network) -> bool {
    network.edge_count() < edges_before - edges_before / 50
}
