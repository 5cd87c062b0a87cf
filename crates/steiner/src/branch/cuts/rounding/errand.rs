//! A heuristic's turn on another machine, for an LP whose own has no thread to spare.

use super::Incumbent;
use super::heuristic::{Found, Heuristic, Input};
use crate::bitmap;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::nested::NewSolver;
use crate::tasks::{Posted, Reader};
use crate::tuning::ERRAND_PATIENCE;
use search::Cost;
use search::tasks::Block;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

#[derive(Serialize, Deserialize)]
pub(super) struct Errand<H> {
    heuristic: H,
    earned: u64,
    /// One bit for each edge.
    tree: Vec<u8>,
    cutoff: Cost,
}

/// One that is under way.
pub(super) struct Sent<H> {
    posted: Posted<Errand<H>>,
    earned: u64,
}

impl<H: Heuristic> Reader for Errand<H> {
    const KIND: &'static str = H::KIND;
    /// With a tree that beats the cutoff.
    type Output = (H, Option<Vec<u8>>);
}

impl<H: Heuristic> Errand<H> {
    pub fn run(
        self,
        solver: NewSolver,
        blocks: &[Block],
        stop: &AtomicBool,
    ) -> Option<<Self as Reader>::Output> {
        let (Self { mut heuristic, earned, tree, cutoff }, (graph, relaxation)) =
            (self, CutLp::in_blocks(blocks)?);
        let mut found = Found(Arc::new(Mutex::new((unpack(graph, &tree), cutoff))));
        // Its tree is heard only at the end, so it takes no longer than it would in the LP's own thread.
        let (input, stopped) =
            (Input { graph, relaxation: &relaxation, solver, earned, stop: None }, || stop.load(Relaxed));
        heuristic.run(input, &mut found, &mut Effort::new(u64::MAX, &stopped));
        Some((heuristic, (found.cutoff() < cutoff).then(|| pack(graph, &found.tree()))))
    }
}

impl<H: Heuristic> Sent<H> {
    pub fn new(
        heuristic: H,
        Input { graph, relaxation, earned, .. }: Input,
        held: &dyn Incumbent,
    ) -> Option<Self> {
        let errand = Errand { heuristic, earned, tree: pack(graph, &held.tree()), cutoff: held.cutoff() };
        Some(Self { posted: Posted::new(&relaxation.blocks(&relaxation.values)?, [errand])?, earned })
    }

    /// Whether the LP has worked so long since that probably no helper is free.
    pub fn is_overdue(&self, work: u64) -> bool {
        work / ERRAND_PATIENCE > self.earned
    }

    /// Once it has ended, offers its tree and gives the heuristic back. Until any `stop`, this thread runs it too.
    pub fn take(
        &mut self,
        graph: &Graph,
        held: &mut dyn Incumbent,
        stop: Option<&dyn Fn() -> bool>,
    ) -> Option<H> {
        let outputs = match stop {
            Some(stop) => self.posted.finish(stop),
            None => self.posted.outputs(),
        };
        let (heuristic, tree) = outputs?.pop()?;
        tree.into_iter().for_each(|tree| held.offer(unpack(graph, &tree)));
        Some(heuristic)
    }
}

fn pack(graph: &Graph, tree: &Tree) -> Vec<u8> {
    let mut is_used = vec![false; graph.edges().len()];
    tree.edges.iter().for_each(|&edge| is_used[edge as usize] = true);
    bitmap::pack(&is_used)
}

fn unpack(graph: &Graph, bytes: &[u8]) -> Tree {
    let is_used = |&edge: &u32| bytes.get(edge as usize / 8).is_some_and(|byte| byte >> (edge % 8) & 1 == 1);
    Tree::new(graph, (0..graph.edges().len() as u32).filter(is_used).collect())
}
