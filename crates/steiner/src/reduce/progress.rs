//! Adds up the pieces' trees and bounds into the whole instance's, and collects the pieces that are finished.

use super::history::History;
use super::piece::{BestTree, Piece};
use crate::bitmap;
use crate::graph::{Graph, TOO_DEAR, capped_sum};
use crate::heuristic::Tree;
use crate::share::lock;
use search::{Cost, Solution};
use std::collections::BTreeMap;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A whole solution takes a pass over the instance, so one is made only after this many times less work.
const CHEAPER_THAN_A_STEP: usize = 16;

pub(super) enum News {
    Solution(Solution),
    Bound(Cost),
}

pub(super) struct Progress<'a> {
    graph: &'a Graph,
    history: Arc<History>,
    news: Sender<News>,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    /// Each piece's best tree and bound, by its name.
    standings: BTreeMap<u32, (Option<Arc<BestTree>>, Cost)>,
    names_given: u32,
    bound: Cost,
    offered: Option<Cost>,
    /// Edges in the steps taken since the trees were last added up.
    work: usize,
    finished: Vec<Piece>,
}

impl<'a> Progress<'a> {
    pub fn new(graph: &'a Graph, history: Arc<History>, news: Sender<News>) -> Self {
        Self { graph, history, news, tally: Mutex::default() }
    }

    /// A step on `work` edges has turned the named piece into `pieces`. Returns those that should go on.
    pub fn update(&self, name: u32, work: usize, pieces: Vec<Piece>, is_stopped: bool) -> Vec<Piece> {
        let mut tally = lock(&self.tally);
        tally.forget(name);
        let mut unfinished = Vec::new();
        for mut piece in pieces {
            tally.names_given += 1;
            piece.name = tally.names_given;
            tally.enter(&piece);
            if is_stopped || piece.is_finished() { &mut tally.finished } else { &mut unfinished }.push(piece);
        }
        self.add_up(tally, work);
        unfinished
    }

    fn add_up(&self, mut tally: MutexGuard<Tally>, work: usize) {
        tally.work += work;
        if tally.all_finished() || tally.work >= self.graph.edges().len() / CHEAPER_THAN_A_STEP {
            tally.work = 0;
            let (bound, trees) = (tally.bound, tally.better_trees());
            drop(tally);
            if let Some(tree) = trees.and_then(|trees| self.whole_tree(&trees)) {
                self.offer(&tree);
            }
            self.tell(News::Bound(bound));
        }
    }

    /// `tree` is a tree of the whole instance, as [`Tree::spanning`] makes them.
    pub fn offer(&self, tree: &Tree) {
        if tree.cost < TOO_DEAR {
            let bytes = bitmap::pack(&tree.vertices(self.graph));
            self.tell(News::Solution(Solution { cost: tree.cost, bytes }));
        }
    }

    fn tell(&self, news: News) {
        // Nobody listens once presolve has failed.
        let _ = self.news.send(news);
    }

    pub fn is_finished(&self) -> bool {
        lock(&self.tally).all_finished()
    }

    pub fn into_pieces(self) -> Vec<Piece> {
        self.tally.into_inner().unwrap_or_else(PoisonError::into_inner).finished
    }

    fn whole_tree(&self, trees: &[Arc<BestTree>]) -> Option<Tree> {
        let edges = self.history.expand(trees.iter().flat_map(|best| best.origins.iter().copied()));
        Tree::spanning(self.graph, &bitmap::reached(self.graph, &edges))
    }
}

impl Tally {
    fn forget(&mut self, name: u32) {
        self.bound -= self.standings.remove(&name).map_or(0, |(_, bound)| bound);
    }

    fn enter(&mut self, piece: &Piece) {
        self.standings.insert(piece.name, (piece.best.clone(), piece.lower_bound()));
        self.bound += piece.lower_bound();
    }

    fn all_finished(&self) -> bool {
        !self.finished.is_empty() && self.finished.len() == self.standings.len()
    }

    /// A tree for every piece, if they all have one and together beat what was offered before.
    fn better_trees(&mut self) -> Option<Vec<Arc<BestTree>>> {
        let trees: Vec<_> = self.standings.values().map(|(best, _)| best.clone()).collect::<Option<_>>()?;
        let cost = capped_sum(trees.iter().map(|best| best.cost));
        self.offered.is_none_or(|offered| cost < offered).then(|| {
            self.offered = Some(cost);
            trees
        })
    }
}
