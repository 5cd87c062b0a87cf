//! Adds up the pieces' trees and bounds into the whole instance's, and collects the pieces that are at rest.

use crate::bitmap;
use crate::graph::{Graph, capped_sum};
use crate::heuristic::Tree;
use crate::lift::{self, Settled};
use crate::reduce::BestTree;
use crate::reduce::History;
use crate::schedule::Scheduled;
use crate::share::lock;
use crate::tuning::{UNPAID_RATIO, WORK_PER_VISIT};
use search::{Cost, Solution};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub(super) enum News {
    Solution(Solution),
    Bound(Cost),
}

/// One for each piece.
type Trees = Vec<Arc<BestTree>>;

pub(super) type CheckedBound<'a> = &'a (dyn Fn() -> Cost + Sync);

pub(super) struct Progress<'a> {
    graph: &'a Graph,
    history: Arc<History>,
    /// What the draft had fixed.
    fixed: &'a Settled,
    /// Under verification it gives the bound, and the pieces' own are not believed (rule 13).
    checked: Option<CheckedBound<'a>>,
    news: Sender<News>,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    /// Each piece's best tree, bound and open edges, by its name.
    standings: BTreeMap<u32, (Option<Arc<BestTree>>, Cost, usize)>,
    names_given: u32,
    /// What the draft had fixed. The bound includes it, and the pieces' trees do not.
    fixed: Cost,
    bound: Cost,
    open_edges: usize,
    offered: Option<Cost>,
    /// The job ends once a bound is so close to a tree. Also the best tree that the job holds.
    slack: Cost,
    held: Cost,
    /// Since each was last added up.
    work_since_tree: u64,
    work_since_bound: u64,
    resting: Vec<Scheduled>,
}

impl<'a> Progress<'a> {
    pub fn new(
        graph: &'a Graph,
        history: Arc<History>,
        fixed: &'a Settled,
        checked: Option<CheckedBound<'a>>,
    ) -> (Self, Receiver<News>) {
        let (news, listener) = channel();
        let bound = fixed.cost;
        (
            Self {
                graph,
                history,
                fixed,
                checked,
                news,
                tally: Tally { bound, fixed: fixed.cost, held: Cost::MAX, ..Tally::default() }.into(),
            },
            listener,
        )
    }

    /// Returns the piece, unless it is finished.
    pub fn enter(&self, scheduled: Scheduled) -> Option<Scheduled> {
        lock(&self.tally).enter(scheduled, false)
    }

    pub fn rest(&self, scheduled: Scheduled) {
        lock(&self.tally).resting.push(scheduled);
    }

    /// A step of so much `work` has turned the named piece into `pieces`. Returns those that should go on, the
    /// open edges of all, and their trees if those are due to be [offered](Self::offer_all).
    pub fn update(
        &self,
        name: u32,
        work: u64,
        pieces: Vec<Scheduled>,
        is_stopped: bool,
    ) -> (Vec<Scheduled>, usize, Option<Trees>) {
        let mut tally = lock(&self.tally);
        tally.forget(name);
        let unfinished =
            pieces.into_iter().filter_map(|scheduled| tally.enter(scheduled, is_stopped)).collect();
        let open_edges = tally.open_edges;
        (unfinished, open_edges, self.add_up(tally, work))
    }

    /// A tree of the whole instance takes passes over it. The more of the gap it would close, the less it waits.
    fn add_up(&self, mut tally: MutexGuard<Tally>, work: u64) -> Option<Trees> {
        (tally.work_since_tree, tally.work_since_bound) =
            (tally.work_since_tree + work, tally.work_since_bound + work);
        let (is_over, bound, pieces) = (tally.all_finished(), tally.bound, tally.standings.len() as u64);
        if !is_over
            && !tally.is_close_enough()
            && tally.work_since_bound < pieces * WORK_PER_VISIT * UNPAID_RATIO
        {
            return None;
        }
        tally.work_since_bound = 0;
        let passes = (self.graph.edges().len() as u64 * WORK_PER_VISIT) as f64;
        let earned = if is_over || tally.is_close_enough() {
            f64::INFINITY
        } else {
            tally.work_since_tree as f64 / passes
        };
        let trees = tally.better_trees(earned);
        drop(tally);
        self.tell(News::Bound(self.checked.map_or(bound, |checked| checked())));
        trees
    }

    pub fn offer_all(&self, trees: &Trees) {
        self.whole_tree(trees).iter().for_each(|tree| self.offer(tree));
    }

    /// `tree` is a tree of the whole instance, as [`Tree::spanning`] makes them.
    pub fn offer(&self, tree: &Tree) {
        bitmap::solution(self.graph, tree).into_iter().for_each(|found| self.tell(News::Solution(found)));
    }

    fn tell(&self, news: News) {
        // Nobody listens once presolve has failed.
        let _ = self.news.send(news);
    }

    pub fn allow(&self, slack: Cost, held: Cost) {
        let mut tally = lock(&self.tally);
        (tally.slack, tally.held) = (slack, held);
    }

    /// Whether the job would end at its gap, if the pieces showed their trees and bounds.
    pub fn is_close_enough(&self) -> bool {
        lock(&self.tally).is_close_enough()
    }

    /// Whether the pieces have had trees of their own.
    pub fn has_offered(&self) -> bool {
        lock(&self.tally).offered.is_some()
    }

    pub fn is_finished(&self) -> bool {
        lock(&self.tally).all_finished()
    }

    pub fn into_pieces(self) -> Vec<Scheduled> {
        self.tally.into_inner().unwrap_or_else(PoisonError::into_inner).resting
    }

    fn whole_tree(&self, trees: &[Arc<BestTree>]) -> Option<Tree> {
        let origins = trees.iter().flat_map(|best| &best.origins).chain(&self.fixed.edges);
        let edges = self.history.expand(origins.copied());
        let folds = self.fixed.folds.iter().chain(trees.iter().flat_map(|best| best.folds.iter()));
        Tree::spanning(self.graph, &lift::vertices(self.graph, edges, folds))
    }
}

impl Tally {
    fn forget(&mut self, name: u32) {
        if let Some((_, bound, open_edges)) = self.standings.remove(&name) {
            (self.bound, self.open_edges) = (self.bound - bound, self.open_edges - open_edges);
        }
    }

    fn enter(&mut self, mut scheduled: Scheduled, rests: bool) -> Option<Scheduled> {
        scheduled.piece.network.trail.post();
        self.names_given += 1;
        scheduled.name = self.names_given;
        self.standings.insert(
            scheduled.name,
            (scheduled.piece.best.clone(), scheduled.piece.lower_bound(), scheduled.open_edges()),
        );
        self.bound += scheduled.piece.lower_bound();
        self.open_edges += scheduled.open_edges();
        if !rests && !scheduled.is_finished() {
            return Some(scheduled);
        }
        self.resting.push(scheduled);
        None
    }

    fn is_close_enough(&self) -> bool {
        let costs =
            self.standings.values().map(|(best, ..)| best.as_ref().map_or(Cost::MAX, |best| best.cost));
        self.slack > 0 && self.held.min(capped_sum(costs.chain([self.fixed]))) <= self.bound + self.slack
    }

    fn all_finished(&self) -> bool {
        self.resting.len() == self.standings.len()
    }

    /// A tree for every piece, if they all have one, and together gain enough for so many `earned` passes.
    fn better_trees(&mut self, earned: f64) -> Option<Trees> {
        let trees: Vec<_> = self.standings.values().map(|(best, ..)| best.clone()).collect::<Option<_>>()?;
        let cost = capped_sum(trees.iter().map(|best| best.cost));
        let gap = |cost: Cost| (cost + self.fixed).saturating_sub(self.bound).max(1) as f64;
        let left = self.offered.map_or(0.5, |offered| gap(cost) / gap(offered));
        let is_due = earned >= (UNPAID_RATIO as f64).powf(left);
        (is_due && self.offered.is_none_or(|offered| cost < offered)).then(|| {
            self.work_since_tree = 0;
            self.offered = Some(cost);
            trees
        })
    }
}
