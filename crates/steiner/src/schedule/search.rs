//! A depth-first search with one bound, as a method of the race.
//!
//! At the root it can only be judged by how its bound compares with the others'. Below the root, the share of the
//! tree that is finished gives an estimate of the rest.

use super::leader::Estimate;
use super::paused::PausedRoot;
use crate::aside::Aside;
use crate::branch::{DepthFirst, Engine, Searcher};
use crate::evidence::{Condensing, Notes, SavedNotes, checks_beside};
use crate::method::{Gap, Method, Pruning, Turn, Witness, ready};
use crate::part::{Part, Size};
use crate::share::Background;
use crate::tuning::{
    ESTIMATE_BELIEVED_FACTOR, FIRST_DIVE_FACTOR, LEAST_SAVED_ROOT_WORK, LONG_SEARCH_FACTOR,
    UNFINISHED_ROOT_FACTOR, WORK_PER_LOOKUP,
};
use crate::{Assurance, Technique};
use search::{Context, Cost, Expansion};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub(super) struct Search {
    engine: Engine,
    part: Arc<Part>,
    /// Whether its root is sure to pass the best bound, however far below it its first runs are.
    pub will_catch_up: bool,
    /// Its root's work when that was last paused.
    pub saved_work: u64,
    pausing: Option<Background<Option<Vec<u8>>>>,
    searcher: Box<dyn Searcher>,
    notes: Notes,
    condensing: Condensing,
    /// The root's bound.
    bound: Cost,
    pruning: Option<Pruning>,
    /// Once the root is split: the search below it, and the cutoff at that time.
    tree: Option<(DepthFirst, Cost)>,
    /// Those before the last rewind.
    earlier_nodes: u64,
    earlier_growth: f64,
}

impl Search {
    pub fn new(engine: Engine, part: Arc<Part>, notes: Notes) -> Self {
        let mut searcher = engine.searcher(part.clone(), notes.clone());
        searcher.jump(&[]);
        let paused = (engine == Engine::Cuts).then(|| PausedRoot::of(&part)).flatten();
        let bound = paused.and_then(|paused| {
            paused.notes.restore(&notes, part.graph(), part.first.cost)?;
            searcher.resume_root(paused.searcher);
            Some(paused.bound)
        });
        Self {
            engine,
            will_catch_up: engine == Engine::Cuts && Size::of(part.graph()).is_swept(),
            part,
            saved_work: 0,
            pausing: None,
            searcher,
            notes,
            condensing: Condensing::default(),
            bound: bound.unwrap_or(0),
            pruning: None,
            tree: None,
            earlier_nodes: 0,
            earlier_growth: 0.0,
        }
    }

    pub fn is_at_root(&self) -> bool {
        self.tree.is_none()
    }

    /// Whether its root has taken at least this work, or goes on from one that had.
    pub fn is_worth_saving(&self, least_work: u64) -> bool {
        self.root_work() >= least_work || !self.part.saved_root.is_empty()
    }

    /// For the workers of a shared search. There a root that is swept starts afresh.
    pub fn save_root(&self) -> Option<Vec<u8>> {
        let is_swept = self.will_catch_up && self.part.settings().uses(Technique::Sweeps);
        (!is_swept && self.is_worth_saving(LEAST_SAVED_ROOT_WORK)).then(|| self.searcher.save_root())?
    }

    /// For the presolve that takes over from this one.
    pub fn pause_root(&mut self, cutoff: Cost, stop: &dyn Fn() -> bool) -> Option<Vec<u8>> {
        let (root, mut fresh) = (self.root_notes().clone(), Condensing::default());
        let condensing = if self.is_at_root() { &mut self.condensing } else { &mut fresh };
        let notes = saved_notes(&self.part, &root, condensing, cutoff, stop)?;
        (self.saved_work, self.pausing) = (self.root_work(), None);
        PausedRoot { cutoff, bound: self.bound, notes, searcher: self.searcher.pause_root()?()? }
            .encode(&self.part)
    }

    /// The same from a copy, on one of the pool's threads, while the root goes on with the others.
    pub fn begin_pausing(&mut self, cutoff: Cost) {
        let Some(encoding) = self.searcher.pause_root() else {
            return;
        };
        let (part, root, bound) = (self.part.clone(), self.root_notes().copy(), self.bound);
        self.saved_work = self.root_work();
        self.pausing = Some(Background::start(move |stop| {
            let notes =
                saved_notes(&part, &root, &mut Condensing::default(), cutoff, &|| stop.load(Relaxed))?;
            PausedRoot { cutoff, bound, notes, searcher: encoding()? }.encode(&part)
        }));
    }

    pub fn is_pausing(&self) -> bool {
        self.pausing.is_some()
    }

    /// Once that has ended.
    pub fn take_paused(&mut self) -> Option<Vec<u8>> {
        let mut paused = None;
        Background::is_over(&mut self.pausing, &mut paused);
        paused
    }

    fn root_notes(&self) -> &Notes {
        // A root that is taken up again rules out more than its pruning has noted.
        let split = self.pruning.as_ref().filter(|_| !self.is_at_root());
        split.map_or(&self.notes, |pruning| &pruning.notes)
    }

    pub fn estimate(&self, gap: Gap) -> Estimate {
        let has_dived = self.tree.as_ref().is_some_and(|(tree, _)| tree.leaves > 0);
        Estimate {
            engine: self.engine,
            gap: self.gap(gap.cutoff),
            node_work: self.node_work(),
            nodes: self.tree.as_ref().map_or(0, |(tree, _)| tree.nodes),
            tree_size: self.tree_size(gap.cutoff),
            work: self.work_left(gap.cutoff),
            has_dived,
            earlier_growth: self.earlier_growth,
            is_diving: !has_dived && self.work() < FIRST_DIVE_FACTOR * self.root_work(),
            // A weak bound must have ended a dive, for its estimate may yet grow beyond what a stronger one needs.
            is_long: (has_dived || self.bound >= gap.bound) && self.is_long(gap.cutoff),
        }
    }

    /// The part of its work that it would need to do again on a changed graph.
    pub fn root_work(&self) -> u64 {
        self.pruning.as_ref().map_or(self.work(), |pruning| pruning.work)
    }

    /// Whether that closed it.
    fn expand_root(&mut self, context: &mut dyn Context, until: u64) -> bool {
        let bound = &mut self.bound;
        let expansion =
            self.searcher.expand(&mut Aside(context, |raised: Cost| *bound = raised.max(*bound)), until);
        context.raise_bound(self.bound);
        let is_decisive = expansion.is_none() && self.searcher.is_nearly_decided();
        if is_decisive || matches!(expansion, Some(Expansion::Split(_))) {
            if is_decisive {
                self.condensing.finish(&self.notes, &|| context.interrupted());
            }
            let useful = self.searcher.useful_edges();
            let share = useful.iter().filter(|&&useful| !useful).count() as f64 / useful.len() as f64;
            let (work, notes, technique) = (self.root_work(), self.notes.copy(), self.engine.technique());
            self.pruning = Some(Pruning { useful, share, work, is_decisive, notes, technique });
        }
        if let Some(split @ Expansion::Split(_)) = expansion {
            let (tree, _) = self.tree.insert((DepthFirst::default(), context.cutoff()));
            tree.advance(split, &mut *self.searcher, &self.notes);
        }
        expansion == Some(Expansion::Closed)
    }

    /// A better tree lets the root rule out more, and spoils the estimate.
    fn rewind_if_outdated(&mut self, cutoff: Cost) {
        if let Some(((tree, then), pruning)) = self.tree.as_ref().zip(self.pruning.as_ref())
            && cutoff < *then
            && self.is_long(*then)
        {
            self.earlier_nodes += tree.nodes;
            self.earlier_growth = self.estimate(Gap { bound: self.bound, cutoff }).growth();
            self.tree = None;
            self.condensing = Condensing::default();
            self.notes.go_back_to(&pruning.notes);
            self.searcher.rewind();
        }
    }

    fn is_long(&self, cutoff: Cost) -> bool {
        self.work_left(cutoff) > LONG_SEARCH_FACTOR * self.work() as f64
    }

    /// The work that is left. At the root, that is a guess from the work so far.
    fn work_left(&self, cutoff: Cost) -> f64 {
        let below = self.tree.as_ref().map_or(0.0, |(tree, _)| self.tree_size(cutoff) - tree.nodes as f64);
        (self.node_work() * below).max(UNFINISHED_ROOT_FACTOR * self.root_work() as f64)
    }

    /// The logarithm of a tree's size goes by its gap.
    fn tree_size(&self, cutoff: Cost) -> f64 {
        self.tree.as_ref().map_or(1.0, |(tree, then)| tree.size().powf(self.gap(cutoff) / self.gap(*then)))
    }

    /// A node starts from its parent, so until some are measured it is taken to cost a fraction of the root.
    fn node_work(&self) -> f64 {
        let nodes = self.earlier_nodes + self.tree.as_ref().map_or(0, |(tree, _)| tree.nodes);
        (self.work() - self.root_work() + self.root_work() / 4) as f64 / nodes.max(1) as f64
    }

    fn gap(&self, cutoff: Cost) -> f64 {
        cutoff.saturating_sub(self.bound).max(1) as f64
    }
}

fn saved_notes(
    part: &Part,
    root: &Notes,
    condensing: &mut Condensing,
    cutoff: Cost,
    stop: &dyn Fn() -> bool,
) -> Option<SavedNotes> {
    match part.settings().assurance {
        Assurance::Verify => condensing.save(root, part.graph(), cutoff, stop),
        _ => Some(SavedNotes::Whole(root.copy().take())),
    }
}

impl Method for Search {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        self.rewind_if_outdated(context.cutoff());
        let until = self.work().saturating_add(budget);
        let is_finished = match &mut self.tree {
            // The turn ends with the root, since what that rules out may be worth more than the search.
            None => self.expand_root(context, until),
            Some((tree, _)) => tree.run(&mut *self.searcher, &self.notes, &mut Aside(context, drop), until),
        };
        let stop = || context.interrupted();
        if is_finished {
            self.condensing.finish(&self.notes, &stop);
        } else if self.part.settings().assurance == Assurance::Verify
            && self.pruning.as_ref().is_none_or(|it| !it.is_decisive)
        {
            self.condensing.keep_up(&self.notes, self.part.graph(), context.cutoff(), &stop);
        }
        if is_finished { Turn::Proved(self.notes.clone()) } else { Turn::Paused }
    }

    fn work(&self) -> u64 {
        self.searcher.work()
    }

    fn forecast(&self, gap: Gap) -> f64 {
        self.work_left(gap.cutoff).min(ESTIMATE_BELIEVED_FACTOR * self.work() as f64)
    }

    fn witness(&self) -> Option<Witness<'_>> {
        let root = self.root_notes();
        let notes = Box::new(move |stop: &dyn Fn() -> bool| {
            let notes = root.copy();
            let is_beside = checks_beside(self.part.graph().edges().len());
            is_beside.then(|| self.searcher.note_root_bound_later(&notes)).flatten().unwrap_or_else(|| {
                self.searcher.note_root_bound(&notes, stop);
                ready(notes)
            })
        });
        let work = WORK_PER_LOOKUP * root.size_from(0).1 as u64 + self.searcher.root_bound_work();
        Some(Witness { bound: self.bound, work, notes })
    }

    fn pruning(&self) -> Option<&Pruning> {
        self.pruning.as_ref()
    }
}
