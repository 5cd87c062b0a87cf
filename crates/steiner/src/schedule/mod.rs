//! The scheduler of a piece's methods. [`choice`] picks each task, and this carries it out.
//!
//! The reductions change the piece. The provers run by turns on a snapshot of it, in a [`Race`], until one proves the
//! optimum, a reduction is worth more, or a long search is handed over to all workers.

mod choice;
mod forecasts;
mod held;
mod leader;
mod pace;
mod paused;
mod prover;
mod race;
mod search;
mod showing;
mod solver;
#[cfg(test)]
mod tests;
mod weighting;
mod yields;

pub(crate) use choice::Sharing;
pub(crate) use forecasts::saved_root;
#[cfg(test)]
pub(crate) use held::Held;
pub(crate) use solver::new_solver;

use crate::blueprint::PartBlueprint;
use crate::branch::Engine;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::nested::NewSolver;
use crate::part::Part;
use crate::reduce::{self, Piece, Reduction, Run};
use crate::tuning::{CHECK_BESIDE_EDGES, PRESOLVE_STEP_WORK};
use crate::{Settings, Technique};
use ::search::{Cost, Failure};
use choice::Task;
use forecasts::Forecasts;
use prover::Prover;
use race::Race;
use search::Search;
use std::borrow::Cow;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// What all the pieces of one solver are advanced under.
#[derive(Clone, Copy)]
pub(crate) struct Conditions<'a> {
    pub settings: Settings,
    pub sharing: Sharing,
    pub stop: &'a AtomicBool,
    /// Which of the instance's vertices the first tree has, once it is found.
    pub first_tree: &'a OnceLock<Vec<bool>>,
    pub nested: NewSolver,
}

impl Conditions<'_> {
    pub fn stopped(&self) -> bool {
        self.stop.load(Relaxed)
    }
}

/// A piece, with all that decides its next task.
pub(crate) struct Scheduled {
    pub piece: Piece,
    forecasts: Forecasts,
    /// On the latest snapshot, for as long as the network stays as it was.
    race: Option<Box<Race>>,
    /// The bound that led the last race.
    engine: Option<Engine>,
    /// The cut LP as it was last saved, for the next race or search on the same graph.
    saved_root: std::sync::Arc<[u8]>,
    is_to_pause: bool,
    /// The rest is left to the shared search.
    pub is_handed_over: bool,
    /// Presolve's own books: its name, the index of its subproblem, and the work that has yet to be added to that one's.
    pub name: u32,
    pub subproblem: usize,
    pub work: u64,
    /// The work for each edge since it, or a forebear, first showed a bound. Among sites the whole has none until then.
    pub age: u64,
}

impl Scheduled {
    pub fn new(piece: Piece) -> Self {
        let forecasts = Forecasts::guess();
        Self {
            piece,
            forecasts,
            race: None,
            engine: None,
            saved_root: [].into(),
            is_to_pause: false,
            is_handed_over: false,
            name: 0,
            subproblem: 0,
            work: 0,
            age: 0,
        }
    }

    /// For a piece that is made from this part of a draft.
    pub fn resume(piece: Piece, part: &PartBlueprint) -> Self {
        let forecasts = Forecasts::decode(&part.forecasts);
        let saved_root = saved_root(&part.forecasts).into();
        Self {
            forecasts,
            saved_root,
            engine: part.engine,
            is_handed_over: part.is_handed_over,
            ..Self::new(piece)
        }
    }

    pub fn is_finished(&self) -> bool {
        self.piece.is_solved() || self.is_handed_over
    }

    pub fn open_edges(&self) -> usize {
        if self.is_finished() { 0 } else { self.piece.network.edge_count() }
    }

    /// Whether it should keep its turn, so that the memory of several races does not add up.
    pub fn is_heavy(&self) -> bool {
        self.race.as_ref().is_some_and(|race| race.is_heavy())
    }

    pub fn race_work(&self) -> Option<u64> {
        self.race.as_ref().map(|race| race.work())
    }

    /// Whether it has a root of at least this work, which has gone on since it was last paused.
    pub fn has_unsaved_root(&self, least_work: u64) -> bool {
        let search = self.race.as_deref().and_then(Race::cuts);
        search.is_some_and(|search| {
            search.is_worth_saving(least_work) && search.root_work() > search.saved_work
        })
    }

    /// Has the next blueprint hold its root as it now stands.
    pub fn pause_root(&mut self, stop: &dyn Fn() -> bool) {
        self.keep_root(|search, cutoff| search.pause_root(cutoff, stop));
    }

    /// Has its next step begin that on another thread, if the graph is large enough. Returns whether it is.
    pub fn pause_root_beside(&mut self) -> bool {
        let is_large = self.open_edges() >= CHECK_BESIDE_EDGES;
        self.is_to_pause |= is_large && !self.is_pausing();
        is_large
    }

    pub fn is_pausing(&self) -> bool {
        self.is_to_pause || self.race.as_deref().and_then(Race::cuts).is_some_and(Search::is_pausing)
    }

    /// Returns whether that has just ended.
    pub fn take_paused_root(&mut self) -> bool {
        let was_pausing = self.is_pausing();
        self.keep_root(|search, _| search.take_paused());
        was_pausing && !self.is_pausing()
    }

    fn keep_root(&mut self, pause: impl FnOnce(&mut Search, Cost) -> Option<Vec<u8>>) {
        let paused = self
            .race
            .as_mut()
            .and_then(|race| race.cuts_to_pause())
            .and_then(|(it, cutoff)| pause(it, cutoff));
        paused.into_iter().for_each(|paused| self.saved_root = paused.into());
    }

    /// Takes what it can of a tree of the whole `instance`, which has the vertices that are `inside`.
    pub fn hear_of(&mut self, cost: Cost, instance: &Graph, inside: &[bool]) {
        if !self.is_finished()
            && let Some(tree) = self.piece.hear_of(cost, instance, inside)
        {
            self.race.iter_mut().for_each(|race| race.offer(&tree));
        }
    }

    /// Says whether that has raised its checked bound.
    pub fn show_at_once(&mut self, conditions: Conditions) -> bool {
        let before = self.piece.network.trail.checked_bound();
        self.show_bound(u64::MAX, Run::new(conditions.settings, conditions.stop, &AtomicU64::new(0)));
        self.piece.network.trail.checked_bound() > before
    }

    /// The piece's snapshot, if a race has it already.
    pub fn race_graph(&self) -> Option<&Graph> {
        self.race.as_deref().map(Race::graph)
    }

    /// Sees that the piece has a best tree.
    pub fn snapshot(&mut self) {
        snapshot(&mut self.piece, self.race.as_deref());
    }

    /// What is left to search, if anything.
    pub fn blueprint(&mut self) -> Option<PartBlueprint> {
        let (graph, tree) = snapshot(&mut self.piece, self.race.as_deref())?;
        let last_race = self.race.as_ref().map_or(self.forecasts.last_race, |race| race.summary());
        Some(PartBlueprint {
            piece: self.piece.network.trail.hand_over(&graph),
            first_tree: tree.edges,
            forecasts: Forecasts { last_race, ..self.forecasts }.encode(&self.saved_root),
            ..self.outline_of(&graph)
        })
    }

    /// As much of that as its identity takes.
    pub fn outline(&mut self) -> Option<PartBlueprint> {
        if let Some(graph) = self.race_graph() {
            return Some(self.outline_of(graph));
        }
        let graph = (!self.piece.is_solved()).then(|| self.piece.network.snapshot())?;
        Some(self.outline_of(&graph))
    }

    fn outline_of(&self, graph: &Graph) -> PartBlueprint {
        let network = &self.piece.network;
        PartBlueprint {
            piece: None,
            vertex_count: graph.vertex_count() as u32,
            edges: graph.edges().to_vec(),
            terminals: graph.terminals().to_vec(),
            roles: Some(graph.roles().collect()),
            first_tree: Vec::new(),
            engine: self.engine,
            is_handed_over: self.is_handed_over,
            forecasts: Vec::new(),
            bound: self.piece.lower_bound() - network.fixed_cost,
            origins: network.origins(),
        }
    }

    /// Does one task, and returns its work and what became of the piece.
    pub fn advance(mut self, conditions: Conditions) -> (u64, Vec<Self>) {
        let work = AtomicU64::new(PRESOLVE_STEP_WORK);
        let settings = conditions.settings.without(self.piece.barred.iter().copied());
        let run = Run::new(settings, conditions.stop, &work);
        if std::mem::take(&mut self.is_to_pause)
            && let Some((search, cutoff)) = self.race.as_mut().and_then(|race| race.cuts_to_pause())
        {
            search.begin_pausing(cutoff);
        }
        self.is_handed_over |= !settings.uses(Technique::Presolve);
        let blocks =
            if self.is_finished() || run.stopped() { Vec::new() } else { self.step(conditions, run) };
        let inherit = |block| Self { forecasts: self.forecasts, engine: self.engine, ..Self::new(block) };
        let mut all: Vec<_> = blocks.into_iter().map(inherit).collect();
        all.push(self);
        for one in all.iter_mut().filter(|one| one.race.is_none()) {
            if one.is_finished() || one.forecasts.keeps_a_tree && !run.stopped() {
                one.piece.snapshot();
            }
        }
        (work.into_inner(), all)
    }

    /// Ends the race, and leaves the piece to a search with the bound that led it.
    fn hand_over(&mut self, conditions: Conditions) {
        self.saved_root = [].into();
        // The workers gain more by starting from the root's LP than by losing edges that it soon rules out again.
        match self
            .race
            .as_ref()
            .filter(|race| race.leader() == Some(Engine::Cuts))
            .and_then(|race| race.save_root())
        {
            Some(saved_root) => (self.saved_root, _) = (saved_root.into(), self.leave_race()),
            None => self.end_race(Run::new(conditions.settings, conditions.stop, &AtomicU64::new(0))),
        }
        self.is_handed_over = true;
    }

    /// Returns the blocks that it has split off.
    fn step(&mut self, conditions: Conditions, run: Run) -> Vec<Piece> {
        if let Some(inside) = conditions.first_tree.get().filter(|_| !self.forecasts.knows_first_tree) {
            self.forecasts.knows_first_tree = true;
            // That takes two snapshots, and a region's LP soon has better trees.
            if !self
                .race
                .as_ref()
                .is_some_and(|race| race.size.is_full_of_sites() || race.size.is_left_to_the_lp())
            {
                self.piece.hear_of_first_tree(inside);
            }
        }
        if !self.forecasts.has_begun {
            reduce::probe(&mut self.piece, run);
            // Probing can only come first, so one that is cut short is made again.
            self.forecasts.has_begun = !run.stopped();
            if self.forecasts.has_begun {
                reduce::first_pass(&mut self.piece.network, run);
                self.root_a_reach(run);
            }
            return Vec::new();
        }
        let size = self.race.as_ref().map_or_else(|| self.piece.network.size(), |race| race.size);
        match choice::next(size, &self.forecasts, self.race.as_deref(), conditions.sharing, run.settings) {
            Task::Reduce(reduction, patience) => {
                self.reduce(reduction, Run { patience, ..run });
                if self.piece.network.edge_count() < size.edges || reduction == Reduction::Cheap {
                    self.forecasts.keeps_a_tree |= self.piece.best.is_some();
                    if run.settings.uses(Technique::Split) && !run.stopped() {
                        return self.piece.split();
                    }
                }
            }
            Task::Prove(prover) => self.prove(prover, conditions.nested, run),
            Task::HandOver => {
                self.show_bound(u64::MAX, run);
                self.hand_over(Conditions { settings: run.settings, ..conditions });
            }
        }
        Vec::new()
    }

    /// The LP finds no chains among streets at which the plan may start, so this cannot be left to a forecast.
    fn root_a_reach(&mut self, run: Run) {
        let network = &self.piece.network;
        if Reduction::Prizes.is_allowed(run.settings)
            && reduce::may_start_anywhere(network)
            && network.size().is_left_to_the_lp()
        {
            self.reduce(Reduction::Prizes, run);
        }
    }

    fn reduce(&mut self, reduction: Reduction, run: Run) {
        self.end_race(run);
        if self.piece.is_solved() {
            return;
        }
        let (edges, before) = (self.piece.network.edge_count(), run.work());
        reduction.run(&mut self.piece, run);
        let (work, removed) =
            (run.work() - before, 1.0 - self.piece.network.edge_count() as f64 / edges as f64);
        tracing::trace!(?reduction, patience = run.patience, work, edges, removed);
        self.forecasts.record(reduction, work, edges, removed);
        if self.piece.network.edge_count() != edges {
            self.saved_root = [].into();
        }
    }

    fn prove(&mut self, prover: Prover, nested: NewSolver, run: Run) {
        let Some(mut race) = self.race.take().or_else(|| self.start_race(nested, run)) else { return };
        let piece = &mut self.piece;
        assert_eq!(piece.network.edge_count(), race.graph().edges().len(), "a change ends the race");
        race.lower_cutoff(piece.ceiling.saturating_sub(piece.network.fixed_cost));
        let cutoff = race.gap().cutoff;
        let (work, proof) = race.run(prover, &|| run.stopped());
        run.count(work);
        if race.gap().cutoff < cutoff {
            piece.adopt(race.graph(), &race.tree());
        }
        piece.raise_bound(race.gap().bound);
        let Some(notes) = proof else {
            self.forecasts.notice_lp(race.work_of(Prover::Search(Engine::Cuts)), race.size);
            self.race = Some(race);
            return self.show_bound(work, run);
        };
        #[cfg(test)]
        reduce::flaws::in_proof(&notes, prover.technique(), run);
        if let Err(failure) = piece.settle(&race.tree(), &notes, run) {
            self.bar(prover.technique(), failure, run);
        }
        if race.graph().edges().len() >= CHECK_BESIDE_EDGES {
            crate::share::discard(race);
        }
    }

    /// Has the checker pass the race's bound, if so much more `work` has earned that.
    fn show_bound(&mut self, work: u64, run: Run) {
        if let Some(race) = self.race.as_mut().filter(|_| !run.stopped()) {
            race.show_bound(&mut self.piece.network.trail, work, &|| run.stopped());
        }
    }

    fn bar(&mut self, technique: Technique, failure: Failure, run: Run) {
        if !run.stopped() {
            (self.engine, self.saved_root) = (None, [].into());
        }
        self.piece.bar(technique, failure, run);
    }

    fn start_race(&mut self, nested: NewSolver, run: Run) -> Option<Box<Race>> {
        let (graph, tree) = self.piece.snapshot()?;
        let (part, network) = (Part::new(graph, tree.edges, run.settings, nested), &self.piece.network);
        let (part, bound) = (
            Part { saved_root: self.saved_root.clone(), ..part },
            self.piece.lower_bound() - network.fixed_cost,
        );
        Some(Box::new(Race::new(part, bound, self.forecasts.last_race, network.trail.is_on())))
    }

    /// Keeps what the race has shown of its provers.
    fn leave_race(&mut self) -> Option<Box<Race>> {
        let race = self.race.take()?;
        (self.forecasts.last_race, self.engine) = (race.summary(), race.leader());
        Some(race)
    }

    /// The same, and deletes what it has ruled out.
    fn end_race(&mut self, run: Run) {
        let Some(race) = self.leave_race() else { return };
        let Some(pruning) = race.pruning().filter(|pruning| pruning.share > 0.0) else { return };
        let (network, mut useful) = (&mut self.piece.network, pruning.useful.clone());
        race.tree().edges.iter().for_each(|&edge| useful[edge as usize] = true);
        let edges = network.edge_count();
        let useless: Vec<_> =
            (0..).zip(useful).filter(|&(_, useful)| !useful).map(|(edge, _)| edge).collect();
        if let Err(failure) = network.prune(&useless, race.gap().cutoff, &pruning.notes, run) {
            return self.bar(pruning.technique, failure, run);
        }
        self.saved_root = [].into();
        crate::share::discard(race);
        reduce::tidy(network, run);
        tracing::trace!(edges, left = network.edge_count(), "pruned");
        self.forecasts.notice_change(1.0 - network.edge_count() as f64 / edges as f64);
    }
}

/// As [`Piece::snapshot`], which a race spares.
fn snapshot<'a>(piece: &mut Piece, race: Option<&'a Race>) -> Option<(Cow<'a, Graph>, Tree)> {
    let Some(race) = race else { return piece.snapshot().map(|(graph, tree)| (Cow::Owned(graph), tree)) };
    let tree = race.tree();
    piece.adopt(race.graph(), &tree);
    Some((Cow::Borrowed(race.graph()), tree))
}
