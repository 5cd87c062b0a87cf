//! Runs pieces side by side on a pool of threads, until they are finished or a pause is due.

use super::first_tree;
use super::progress::{News, Progress};
use super::source::Source;
use super::turns::Turns;
use crate::format::Model;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::schedule::{Conditions, Scheduled, Sharing, new_solver};
use crate::share::{self, lock};
use crate::tuning::{PIECE_TURN_WORK, POOL_POLL_INTERVAL};
use crate::{Settings, Technique, bitmap};
use search::{Context, Cost, Failure};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, OnceLock};

/// What is known of trees of the whole instance.
pub(super) struct Trees {
    /// Which of the instance's vertices the first has, once it is found.
    first: OnceLock<Vec<bool>>,
    /// The vertices of the last that came from outside, with its cost.
    foreign: Mutex<Option<(Cost, Arc<[bool]>)>>,
    /// Only a cheaper one is news.
    known: AtomicU64,
    /// The first before its local search. `Some(None)` if there is no tree.
    grown: Option<Option<Tree>>,
}

impl Trees {
    pub fn new() -> Self {
        Self { first: OnceLock::new(), foreign: Mutex::default(), known: Cost::MAX.into(), grown: None }
    }

    /// For pieces that have seen none of them. They are past the need for a first tree.
    pub fn forget(&mut self) {
        *self = Self { first: OnceLock::from(Vec::new()), ..Self::new() };
    }

    /// Offers a tree, once. A draft's pieces need none, but the draft may have come without any.
    pub fn grow_first(&mut self, source: &Source, context: &mut dyn Context) {
        let is_needed = self.first.get().is_none() || context.best().is_none();
        if self.grown.is_none() && is_needed && source.settings.uses(Technique::Presolve) {
            let tree = self.grown.insert(first_tree::grow(source)).as_ref();
            tree.and_then(|tree| bitmap::solution(&source.graph, tree))
                .into_iter()
                .for_each(|it| context.offer(it));
        }
    }

    fn listen(&self, graph: &Graph, context: &dyn Context) {
        if context.cutoff() < self.known.fetch_min(context.cutoff(), Relaxed)
            && let Some(tree) = context.best().and_then(|best| bitmap::tree_of(graph, &best.bytes))
        {
            *lock(&self.foreign) = Some((tree.cost, tree.vertices(graph).into()));
        }
    }
}

pub(super) struct Workers<'a> {
    pub graph: &'a Graph,
    pub model: &'a Model,
    pub settings: Settings,
    /// The first tree, if it has yet to be grown.
    pub grow: &'a (dyn Fn() -> Option<Tree> + Sync),
    pub trees: &'a Trees,
    /// Asked after each step, with the work so far and the edges that are still open.
    pub is_enough: &'a (dyn Fn(u64, usize) -> bool + Sync),
    pub has_failed: &'a (dyn Fn() -> bool + Sync),
}

/// What the threads of one run share.
struct Batch<'a> {
    workers: &'a Workers<'a>,
    conditions: Conditions<'a>,
    progress: Progress<'a>,
    pause: &'a AtomicBool,
    /// The cost of the job's best tree, and the cutoff that its gap makes of that.
    aim: &'a Mutex<[Cost; 2]>,
    work: AtomicU64,
    turns: Mutex<Turns>,
}

impl Workers<'_> {
    /// It takes at least one step. Returns the `active` pieces, with those that `progress` held already,
    /// and whether they were interrupted. Only this thread may use the context, so it does none of the work.
    pub fn run(
        &self,
        active: Vec<Scheduled>,
        (progress, news): (Progress, Receiver<News>),
        threads: usize,
        context: &mut dyn Context,
    ) -> Result<(Vec<Scheduled>, bool), Failure> {
        let fleet = share::Fleet {
            board: context.board(),
            helpers: context.helpers(),
            runner: crate::kinds::run_task,
        };
        let (pool, mut reserve) =
            share::growing_pool(threads.max(*context.threads().start()), *context.threads().end(), fleet)
                .map_err(Failure::of_thread)?;
        let (stop, pause) =
            (&AtomicBool::new(context.interrupted()), &AtomicBool::new(context.wants_pause()));
        let conditions = Conditions {
            nested: new_solver,
            settings: self.settings,
            sharing: Sharing::Offered,
            stop,
            first_tree: &self.trees.first,
        };
        let seeks_first_tree = self.trees.first.get().is_none() && self.settings.uses(Technique::Presolve);
        // The user's start, or what an earlier run has left.
        let held = context.best().filter(|_| seeks_first_tree);
        let held = held.and_then(|best| bitmap::tree_of(self.graph, &best.bytes));
        self.trees.known.fetch_min(held.as_ref().map_or(Cost::MAX, |tree| tree.cost), Relaxed);
        self.trees.listen(self.graph, context);
        let (mut pieces, aim) = (Vec::new(), &Mutex::new([Cost::MAX; 2]));
        pool.in_place_scope(|scope| {
            scope.spawn(|_| {
                let batch = Batch {
                    workers: self,
                    conditions,
                    progress,
                    pause,
                    aim,
                    work: 0.into(),
                    turns: Mutex::default(),
                };
                rayon::scope_fifo(|scope| {
                    batch.queue(active, scope);
                    if seeks_first_tree {
                        let grow = || (self.grow)().inspect(|tree| batch.progress.offer(tree));
                        let trees = held.into_iter().chain(self.trees.grown.clone().unwrap_or_else(grow));
                        let best = trees.min_by_key(|tree| tree.cost);
                        let is_slow = first_tree::has_long_rounds(self.graph);
                        let is_late = || is_slow && (pause.load(Relaxed) || batch.progress.has_offered());
                        let stop = || conditions.stopped() || is_late() || batch.progress.is_finished();
                        let improve = |tree| {
                            let offer = &mut |tree: &Tree| batch.progress.offer(tree);
                            first_tree::improve(self.graph, tree, (self.settings, threads), &stop, offer)
                                .vertices(self.graph)
                        };
                        self.trees.first.get_or_init(|| best.map(improve).unwrap_or_default());
                    }
                });
                pieces = batch.progress.into_pieces();
            });
            loop {
                match news.recv_timeout(POOL_POLL_INTERVAL) {
                    Ok(News::Solution(solution)) if self.model.is_shortcut(&solution.bytes) => {}
                    Ok(News::Solution(solution)) => {
                        self.trees.known.fetch_min(solution.cost, Relaxed);
                        context.offer(solution);
                    }
                    Ok(News::Bound(bound)) => context.raise_bound(bound),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
                self.trees.listen(self.graph, context);
                let cutoff = context.cutoff();
                *lock(aim) = [context.best().map_or(cutoff, |best| best.cost), cutoff];
                stop.fetch_or(context.interrupted(), Relaxed);
                reserve.grow_to(*context.threads().start());
                pause.fetch_or((self.has_failed)() || context.wants_pause(), Relaxed);
            }
        });
        Ok((pieces, conditions.stopped()))
    }
}

impl<'a> Batch<'a> {
    fn queue<'s>(&'s self, pieces: Vec<Scheduled>, scope: &rayon::ScopeFifo<'s>) {
        let mut turns = lock(&self.turns);
        turns.extend(pieces);
        if turns.call() {
            scope.spawn_fifo(|scope| self.work_on(scope));
        }
    }

    /// Takes a turn, and queues what is left. No piece waits for another, and on one thread they take turns.
    ///
    /// A small piece takes many steps in its turn. It would otherwise wait for as many of a large one's, and there is
    /// no bound to show until it has its own.
    fn work_on<'s>(&'s self, scope: &rayon::ScopeFifo<'s>) {
        let (mut next, mut turn) = (lock(&self.turns).next(), 0);
        self.queue(Vec::new(), scope);
        while let Some(scheduled) = next.take() {
            let (work, mut pieces) = self.step(scheduled, scope);
            turn += work;
            next = pieces.pop_if(|last| last.is_heavy() || turn < PIECE_TURN_WORK);
            self.queue(pieces, scope);
        }
    }

    /// Returns its work, and the pieces that go on.
    fn step<'s>(&'s self, mut scheduled: Scheduled, scope: &rayon::ScopeFifo<'s>) -> (u64, Vec<Scheduled>) {
        let (name, subproblem) = (scheduled.name, scheduled.subproblem);
        if self.pause.load(Relaxed) && self.work.load(Relaxed) > 0 {
            self.progress.rest(scheduled);
            return (0, Vec::new());
        }
        let foreign = lock(&self.workers.trees.foreign).clone();
        if let Some((cost, inside)) = foreign.filter(|_| !self.conditions.stopped()) {
            scheduled.hear_of(cost, self.workers.graph, &inside);
        }
        let (age, edges) = (scheduled.age, scheduled.open_edges().max(1) as u64);
        let unbooked = std::mem::take(&mut scheduled.work);
        let [held, cutoff] = *lock(self.aim);
        self.progress.allow(held.saturating_sub(cutoff), held);
        let (work, mut pieces) =
            match self.progress.is_close_enough() && scheduled.show_at_once(self.conditions) {
                true => (PIECE_TURN_WORK, vec![scheduled]),
                false => scheduled.advance(self.conditions),
            };
        for scheduled in &mut pieces {
            let is_ageing = age > 0 || scheduled.piece.shows_bound();
            (scheduled.subproblem, scheduled.age) =
                (subproblem, if is_ageing { age + work.div_ceil(edges) } else { 0 });
        }
        pieces.iter_mut().take(1).for_each(|scheduled| scheduled.work = unbooked + work);
        let (pieces, open_edges, trees) = self.progress.update(name, work, pieces, self.conditions.stopped());
        match trees {
            Some(trees) if share::threads() > 1 => scope.spawn_fifo(move |_| self.progress.offer_all(&trees)),
            trees => trees.iter().for_each(|trees| self.progress.offer_all(trees)),
        }
        let all = self.work.fetch_add(work, Relaxed) + work;
        self.pause.fetch_or((self.workers.is_enough)(all, open_edges), Relaxed);
        (work, pieces)
    }
}
