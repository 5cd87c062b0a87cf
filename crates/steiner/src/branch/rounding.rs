//! Turns a fractional solution of a relaxation into a tree: shortest paths that prefer the edges
//! which it uses most, and then local search among those that it uses at all.

use crate::allowance::Allowance;
use crate::bound::relaxation::Relaxation;
use crate::heuristic::{Tree, local_search, shortest_paths};
use crate::part::Part;
use crate::tuning::PROMISING_TREE_MARGIN;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxBuildHasher;
use search::{Context, Decision};
use std::hash::BuildHasher;

pub struct Rounding {
    pub random: Pcg64Mcg,
    /// In the units of [`Relaxation::work`].
    pub allowance: Allowance,
}

impl Rounding {
    pub fn new() -> Self {
        Self { random: Pcg64Mcg::seed_from_u64(0), allowance: Allowance::default() }
    }

    /// So that workers differ.
    pub fn reseed(&mut self, code: &[Decision]) {
        self.random = Pcg64Mcg::seed_from_u64(FxBuildHasher.hash_one((self.random.random::<u64>(), code)));
    }

    /// Rounds a node's solution, if that is due.
    pub fn visit(&mut self, part: &Part, relaxation: &impl Relaxation, context: &mut dyn Context) {
        if self.allowance.due(0.0, relaxation.work()) > 0 {
            let (cutoff, mut work) = (context.cutoff(), 0);
            round(part, relaxation, &mut self.random, &mut work, context);
            self.allowance.spend(work, context.cutoff() < cutoff);
        }
    }
}

/// Offers the tree if it is the best yet. It adds to `work`, in the units of [`Relaxation::work`].
pub(super) fn round(
    part: &Part,
    relaxation: &impl Relaxation,
    random: &mut Pcg64Mcg,
    work: &mut u64,
    context: &mut dyn Context,
) {
    let used = relaxation.usage();
    *work += 300 * used.len() as u64 + 1;
    let support = part.graph.with_edges(used.iter().map(|&(edge, _)| edge));
    let Some(&start) = support.terminals().choose(random) else { return };
    let tree = shortest_paths::construct(&support, start, |_, next| {
        (64.0 * next.cost as f32 * (1.02 - used[next.edge as usize].1.min(1.0))) as u64
    });
    let stop = || context.interrupted();
    let Some(tree) = tree.map(|tree| local_search(&support, tree, &stop)) else { return };
    // A promising tree gets a local search on the whole graph.
    if tree.cost - tree.cost / PROMISING_TREE_MARGIN < context.cutoff()
        && let Some(tree) = Tree::spanning(&part.graph, &tree.vertices(&support))
    {
        *work += 100 * part.graph.edges().len() as u64;
        part.offer(&local_search(&part.graph, tree, &stop).vertices(&part.graph), context);
    }
}
