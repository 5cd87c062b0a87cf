//! One independent piece of the instance, with its best tree and its bound.

use super::history::Origin;
use super::network::Network;
use super::{Run, split};
use crate::Technique;
use crate::blueprint::project;
use crate::evidence::{Notes, Trail, blame};
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lift::Fold;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::flaws::{Flaw, is_planted};
use search::{Cost, Failure};
use std::sync::Arc;

/// The best solution seen, fixed edges included. Later reductions may cut it out of the network.
pub(crate) struct BestTree {
    pub cost: Cost,
    pub origins: Vec<Origin>,
    pub folds: Arc<[Fold]>,
}

pub(crate) struct Piece {
    pub network: Network,
    pub best: Option<Arc<BestTree>>,
    /// What the remembered tree cost when it was last seen, fixed edges included. It may be dearer than the best.
    remembered: Option<Cost>,
    /// On the fixed cost plus the network's optimum. It steers the solver, and nobody has checked it.
    bound: Cost,
    pub random: Pcg64Mcg,
    /// The checker has rejected a step of each of these.
    pub barred: Vec<Technique>,
    /// Only a solution that costs less, fixed edges included, is wanted. If there is none, the piece's bound and
    /// its claim to be solved mean no more than that.
    pub ceiling: Cost,
    /// The cost of the last whole tree from outside that it has looked at.
    heard: Cost,
}

impl Piece {
    pub fn new(network: Network, seed: u64) -> Self {
        Self {
            network,
            best: None,
            remembered: None,
            bound: 0,
            random: Pcg64Mcg::seed_from_u64(seed),
            barred: Vec::new(),
            ceiling: Cost::MAX,
            heard: Cost::MAX,
        }
    }

    pub fn is_solved(&self) -> bool {
        self.network.terminal_count() <= 1
    }

    pub fn lower_bound(&self) -> Cost {
        self.bound.max(self.network.fixed_cost)
    }

    /// Whether users see a bound on what is left of it.
    pub fn shows_bound(&self) -> bool {
        self.bound > self.network.fixed_cost && self.network.trail.checked_bound() != Some(0)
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
                folds: self.network.folds.clone(),
            }));
            return None;
        }
        let graph = self.network.snapshot();
        let expected = self.remembered.map_or(0, |cost| cost.saturating_sub(self.network.fixed_cost));
        let tree = self.network.recall_tree(&graph, expected);
        self.adopt(&graph, &tree);
        Some((graph, tree))
    }

    /// Makes `tree`, a tree in the latest snapshot, the one that later snapshots start from.
    pub fn adopt(&mut self, graph: &Graph, tree: &Tree) {
        self.network.remember_tree(graph, tree);
        self.remembered = Some(self.network.fixed_cost + tree.cost);
        if tree.cost < self.upper_bound() {
            let origins = tree.edges.iter().filter_map(|&edge| Some(self.network.edge(edge)?.origin));
            let origins = origins.chain(self.network.fixed.iter().copied()).collect();
            let (cost, folds) = (self.network.fixed_cost + tree.cost, self.network.folds.clone());
            self.best = Some(Arc::new(BestTree { cost, origins, folds }));
        }
    }

    /// The first tree of the instance has these vertices. It may come after the piece has found a better.
    pub fn hear_of_first_tree(&mut self, inside: &[bool]) {
        let own = self.best.is_some().then(|| self.snapshot()).flatten();
        self.network.remember_first_tree(inside);
        if let Some((graph, own)) = own
            && self.snapshot().is_some_and(|(_, first)| own.cost < first.cost)
        {
            self.adopt(&graph, &own);
        }
    }

    /// Takes what it can of a tree of the whole `instance`, which has the vertices that are `inside`.
    /// Returns that, if it is better than its own.
    pub fn hear_of(&mut self, cost: Cost, instance: &Graph, inside: &[bool]) -> Option<Tree> {
        if std::mem::replace(&mut self.heard, cost) == cost {
            return None;
        }
        let (graph, own) = self.snapshot()?;
        let tree =
            project(instance, inside, &graph, &self.network.origins()).filter(|tree| tree.cost < own.cost)?;
        self.adopt(&graph, &tree);
        Some(tree)
    }

    /// Takes out the blocks between its cut vertices. It goes on with its fixed edges, and whatever they have left.
    pub fn split(&mut self) -> Vec<Self> {
        self.network.trail.follow(Technique::Split);
        let Some(blocks) = split::split(&mut self.network) else { return Vec::new() };
        (self.bound, self.best, self.remembered) = (0, None, None);
        let piece = |block| Self { barred: self.barred.clone(), ..Self::new(block, self.random.random()) };
        blocks.into_iter().map(piece).collect()
    }

    /// Leaves what it has fixed to the draft that holds it.
    pub fn start_afresh(&mut self, trail: Trail) {
        self.bound = self.lower_bound() - self.network.fixed_cost;
        self.remembered = self.remembered.map(|cost| cost.saturating_sub(self.network.fixed_cost));
        (self.network.fixed, self.network.fixed_cost, self.network.trail) = (Vec::new(), 0, trail);
        (self.network.folds, self.best) = ([].into(), None);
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
        self.bound = 0;
        match blame(failure, [technique], &self.network.snapshot(), run.settings) {
            Ok(culprit) => self.barred.push(culprit),
            Err(failure) => {
                self.network.trail.follow(technique);
                self.network.trail.give_up(failure);
            }
        }
    }
}
