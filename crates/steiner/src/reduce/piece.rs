//! One independent piece of the instance, with its best tree and its bound.

use super::Run;
use super::history::Origin;
use super::network::Network;
use super::schedule::Course;
use crate::Technique;
use crate::branch::Engine;
use crate::evidence::{Notes, Trail, blame};
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::plan::{PartBlueprint, project};
use crate::race::Race;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHashSet;
use search::flaws::{Flaw, is_planted};
use search::{Cost, Failure};
use std::sync::Arc;

/// The best solution seen, fixed edges included. Later reductions may cut it out of the network.
pub(super) struct BestTree {
    pub cost: Cost,
    pub origins: Vec<Origin>,
}

pub(super) struct Piece {
    /// Given by [`super::progress::Progress`].
    pub name: u32,
    /// The index of its [`super::lot::Lot`], and the work that has yet to be added to that one's.
    pub lot: usize,
    pub work: u64,
    pub network: Network,
    pub best: Option<Arc<BestTree>>,
    /// On the fixed cost plus the network's optimum. It steers the solver, and nobody has checked it.
    bound: Cost,
    pub random: Pcg64Mcg,
    pub course: Course,
    /// On the latest snapshot, for as long as the network stays as it was.
    pub race: Option<Box<Race>>,
    /// The fingerprints of sides that have been solved, and would give nothing more.
    pub spent_sides: FxHashSet<u64>,
    /// The bound that led the last race.
    pub engine: Option<Engine>,
    /// The checker has rejected a step of each of these.
    pub barred: Vec<Technique>,
    /// Presolve leaves the rest to the search.
    pub is_handed_over: bool,
    /// Only a solution that costs less, fixed edges included, is wanted. If there is none, the piece's bound and
    /// its claim to be solved mean no more than that.
    pub ceiling: Cost,
    /// The cost of the last whole tree from outside that it has looked at.
    heard: Cost,
}

impl Piece {
    pub fn new(network: Network, seed: u64) -> Self {
        Self {
            name: 0,
            lot: 0,
            work: 0,
            network,
            best: None,
            bound: 0,
            random: Pcg64Mcg::seed_from_u64(seed),
            course: Course::start(),
            race: None,
            spent_sides: FxHashSet::default(),
            engine: None,
            barred: Vec::new(),
            is_handed_over: false,
            ceiling: Cost::MAX,
            heard: Cost::MAX,
        }
    }

    pub fn is_solved(&self) -> bool {
        self.network.terminal_count() <= 1
    }

    pub fn is_finished(&self) -> bool {
        self.is_solved() || self.is_handed_over
    }

    pub fn open_edges(&self) -> usize {
        if self.is_finished() { 0 } else { self.network.edge_count() }
    }

    /// Whether it should keep its turn, so that the memory of several races does not add up.
    pub fn is_heavy(&self) -> bool {
        self.race.as_ref().is_some_and(|race| race.is_heavy())
    }

    pub fn lower_bound(&self) -> Cost {
        self.bound.max(self.network.fixed_cost)
    }

    /// `bound` is on the network's optimum.
    pub fn raise_bound(&mut self, bound: Cost) {
        let error = if is_planted(Flaw::InflatedPresolveBound) { bound / 20 } else { 0 };
        self.bound = self.bound.max(self.network.fixed_cost + bound + error);
    }

    /// Only trees of the network that cost less are wanted, when it has this one.
    pub fn cutoff(&self, tree: &Tree) -> Cost {
        tree.cost.min(self.ceiling.saturating_sub(self.network.fixed_cost))
    }

    /// No less than the network's optimum.
    pub fn upper_bound(&self) -> Cost {
        self.best.as_ref().map_or(Cost::MAX, |best| best.cost) - self.network.fixed_cost
    }

    /// The network as a graph with the same numbers, and a good tree in it. `None` if the piece is solved.
    pub fn snapshot(&mut self) -> Option<(Graph, Tree)> {
        if self.is_solved() {
            self.best = Some(Arc::new(BestTree {
                cost: self.network.fixed_cost,
                origins: self.network.fixed.clone(),
            }));
            return None;
        }
        let graph = self.network.snapshot();
        let tree = self.network.recall_tree(&graph, if self.best.is_some() { self.upper_bound() } else { 0 });
        self.adopt(&graph, &tree);
        Some((graph, tree))
    }

    /// Makes `tree`, a tree in the latest snapshot, the one that later snapshots start from.
    pub fn adopt(&mut self, graph: &Graph, tree: &Tree) {
        self.network.remember_tree(graph, tree);
        if tree.cost < self.upper_bound() {
            let origins = tree.edges.iter().filter_map(|&edge| Some(self.network.edge(edge)?.origin));
            let origins = origins.chain(self.network.fixed.iter().copied()).collect();
            self.best = Some(Arc::new(BestTree { cost: self.network.fixed_cost + tree.cost, origins }));
        }
    }

    /// Takes what it can of a tree of the whole `instance`, which has the vertices that are `inside`.
    pub fn hear_of(&mut self, cost: Cost, instance: &Graph, inside: &[bool]) {
        if self.is_finished() || std::mem::replace(&mut self.heard, cost) == cost {
            return;
        }
        let Some((graph, own)) = self.snapshot() else { return };
        let origins = self.network.edges().map(|(_, wire)| self.network.history.expand([wire.origin]));
        if let Some(tree) = project(instance, inside, &graph, origins).filter(|tree| tree.cost < own.cost) {
            self.adopt(&graph, &tree);
            self.race.iter_mut().for_each(|race| race.offer(&tree));
        }
    }

    /// Leaves what it has fixed to the draft that holds it.
    pub fn start_afresh(&mut self, trail: Trail) {
        self.bound = self.lower_bound() - self.network.fixed_cost;
        (self.network.fixed, self.network.fixed_cost, self.network.trail) = (Vec::new(), 0, trail);
        self.best = None;
    }

    /// The network is about to change. Keeps what the race has shown of its methods.
    pub fn leave_race(&mut self) -> Option<Box<Race>> {
        let race = self.race.take()?;
        (self.course.form, self.engine) = (race.form(), race.leader());
        self.course.promise = None;
        Some(race)
    }

    /// Ends the piece with `tree`, a tree in the latest snapshot. The notes show that it is optimal, or that no tree
    /// is wanted.
    pub fn settle(&mut self, tree: &Tree, notes: &Notes, run: Run) -> Result<(), Failure> {
        let cutoff = self.cutoff(tree);
        self.network.trail.close(cutoff, notes, &|| run.stopped())?;
        self.raise_bound(cutoff);
        self.network.keep_only(&tree.edges);
        self.snapshot();
        Ok(())
    }

    /// Goes on without a technique whose conclusion was rejected before it changed anything.
    pub fn bar(&mut self, technique: Technique, failure: Failure, run: Run) {
        // The checker gives up too when it is stopped.
        if run.stopped() {
            return;
        }
        (self.bound, self.engine, self.course.promise) = (0, None, None);
        match blame(failure, [technique], &self.network.snapshot(), run.settings) {
            Ok(culprit) => self.barred.push(culprit),
            Err(failure) => {
                self.network.trail.follow(technique);
                self.network.trail.give_up(failure);
            }
        }
    }

    /// The piece itself goes on with its fixed edges, and whatever the blocks have left of its network.
    pub fn divide(mut self, blocks: Vec<Network>) -> Vec<Piece> {
        let mut pieces: Vec<_> = blocks
            .into_iter()
            .map(|block| Self {
                course: self.course,
                engine: self.engine,
                barred: self.barred.clone(),
                ..Self::new(block, self.random.random())
            })
            .collect();
        (self.bound, self.best) = (0, None);
        pieces.push(self);
        pieces
    }

    /// What is left to search, if anything.
    pub fn blueprint(&mut self) -> Option<PartBlueprint> {
        let (graph, tree) = self.snapshot()?;
        Some(PartBlueprint {
            piece: self.network.trail.hand_over(&graph),
            vertex_count: graph.vertex_count() as u32,
            edges: graph.edges().to_vec(),
            terminals: graph.terminals().to_vec(),
            first_tree: tree.edges,
            engine: self.engine,
            is_ripe: self.is_handed_over,
            course: self.course.encode(self.race.as_deref()),
            bound: self.lower_bound() - self.network.fixed_cost,
            origins: self
                .network
                .edges()
                .map(|(_, wire)| self.network.history.expand([wire.origin]))
                .collect(),
        })
    }
}
