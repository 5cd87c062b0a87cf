//! What a way of rounding reads, and where it leaves its trees.

use crate::branch::cuts::incumbent::Incumbent;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::nested::NewSolver;
use crate::share::lock;
use search::Cost;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

pub(super) trait Heuristic:
    Copy + Send + serde::Serialize + serde::de::DeserializeOwned + 'static
{
    const KIND: &'static str;
    /// Whether it reads more of the LP than its values.
    const NEEDS_ROWS: bool = false;

    fn is_due(&self, input: Input, cutoff: Cost) -> bool;

    fn run(&mut self, input: Input, held: &mut dyn Incumbent, effort: &mut Effort);

    /// Whether it is better run on another machine, whose tree comes a round late.
    fn can_wait(_: Input) -> bool {
        !Self::NEEDS_ROWS
    }
}

#[derive(Clone, Copy)]
pub(super) struct Input<'a> {
    pub(super) graph: &'a Graph,
    pub(super) relaxation: &'a CutLp,
    pub(super) solver: NewSolver,
    /// The LP's work since the heuristic last began.
    pub(super) earned: u64,
    /// If it has a thread of its own.
    pub(super) stop: Option<&'a AtomicBool>,
}

/// The best tree and the cutoff.
#[derive(Clone)]
pub(super) struct Found(pub Arc<Mutex<(Tree, Cost)>>);

impl Found {
    pub(super) fn exchange(&self, held: &mut dyn Incumbent) {
        let (tree, cutoff) = &mut *lock(&self.0);
        if *cutoff < held.cutoff() {
            held.offer(tree.clone());
        } else if held.cutoff() < *cutoff {
            (*tree, *cutoff) = (held.tree(), held.cutoff());
        }
    }
}

impl Incumbent for Found {
    fn cutoff(&self) -> Cost {
        lock(&self.0).1
    }

    fn tree(&self) -> Tree {
        lock(&self.0).0.clone()
    }

    fn offer(&mut self, tree: Tree) {
        let (best, cutoff) = &mut *lock(&self.0);
        if tree.cost < *cutoff {
            (*cutoff, *best) = (tree.cost, tree);
        }
    }

    fn raise_bound(&mut self, _: Cost) {}
}
