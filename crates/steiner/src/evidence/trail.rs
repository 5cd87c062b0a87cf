//! Follows one piece through presolve, on the checker's own copy of it.
//!
//! The tests by distances bring their own cases. For the other local tests the trail is told only what changes, and
//! finds the witness.

use super::argument::state_work;
use super::rejections::report;
use super::size::numbers_of_step;
use super::walks::Walker;
use super::{Derivation, Notes, crossing, failure, problem_of};
use crate::Technique;
use crate::graph::{Edge, Graph, Vertex};
use crate::share::Later;
use crate::tuning::NUMBERS_PER_RECORD;
use proof::format::{Cases, Ends, Ground, Leaf, Listing, PieceId, Probing, Step, Walk};
use proof::reduce::{Floor, Lemma, Piece, Sequel};
use proof::{NEVER, Rejection, Stop};
use search::{Cost, Failure};
use std::collections::HashSet;
use std::sync::Arc;

/// The default follows nothing and allows everything. So does a clone, and a trail that has been rejected.
#[derive(Default)]
pub(crate) struct Trail(Later<Option<Box<Log>>>);

/// What the checker has passed of a piece. Only its trail can read it.
pub(crate) struct PassedBound(Floor);

struct Log {
    piece: Piece,
    derivation: Arc<Derivation>,
    walker: Walker,
    steps: Vec<Step>,
    numbers: usize,
    /// The one that is taking steps.
    technique: Technique,
    survives_rejections: bool,
}

impl Clone for Trail {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Trail {
    pub(super) fn new(piece: Piece, derivation: Arc<Derivation>) -> Self {
        Self(
            Some(Box::new(Log {
                piece,
                derivation,
                walker: Walker::default(),
                steps: Vec::new(),
                numbers: 0,
                technique: Technique::Presolve,
                survives_rejections: !cfg!(debug_assertions),
            }))
            .into(),
        )
    }

    pub(super) fn later(make: impl FnOnce() -> Self + Send + 'static) -> Self {
        Self(Later::start(|| make().0.take()))
    }

    /// Notes that are taken only if this trail can use them.
    pub fn notes(&self) -> Notes {
        Notes::new(self.0.is_some())
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Names the technique that takes the next steps.
    pub fn follow(&mut self, technique: Technique) {
        self.0.iter_mut().for_each(|log| log.technique = technique);
    }

    /// Goes on without a step that was rejected, and has changed nothing.
    pub fn leave_out(&self, failure: Failure) {
        self.0.iter().for_each(|log| log.leave_out(failure.clone()));
    }

    /// Ends the trail, and fails its derivation.
    pub fn give_up(&mut self, failure: Failure) {
        self.0.take().into_iter().for_each(|log| log.derivation.reject(failure.clone(), log.technique));
    }

    /// For a local reduction, and says whether it may be made. One that is rejected, or has no witness, changes nothing.
    #[must_use]
    pub fn attempt(&mut self, step: impl FnOnce() -> Option<Step>) -> bool {
        self.0.as_mut().is_none_or(|log| step().is_some_and(|step| log.attempt(Ok(step))))
    }

    /// The same for a dead end, or a tie between two terminals.
    #[must_use]
    pub fn delete(&mut self, edge: Ends) -> bool {
        self.0.as_mut().is_none_or(|log| {
            let step = log.find_walk(edge).map(|walk| Step::Delete { edge, cases: Cases::way_round(walk) });
            log.attempt(step)
        })
    }

    /// The same for merging the second end into the first.
    #[must_use]
    pub fn contract(&mut self, edge: Ends) -> bool {
        self.0.as_mut().is_none_or(|log| {
            let (side, path) = crossing::find(log.piece.graph(), &mut log.walker, edge);
            log.attempt(Ok(Step::Contract { edge, side, path }))
        })
    }

    /// Edges that cost nothing need no witness.
    pub fn contract_free(&mut self, edges: Vec<Ends>) {
        edges
            .into_iter()
            .for_each(|edge| self.take(|| Step::Contract { edge, side: Vec::new(), path: Vec::new() }));
    }

    /// A test has planted a bug, so a rejection does not fail it.
    #[cfg(test)]
    pub fn expect_rejections(&mut self) {
        self.0.iter_mut().for_each(|log| log.survives_rejections = true);
    }

    /// For a step that keeps the checker's books, and cannot be left out.
    pub fn take(&mut self, step: impl FnOnce() -> Step) {
        self.with_log(|log| log.take(step()).map(drop));
    }

    /// For a graph that has had none.
    pub fn mark_leaves(&mut self, leaves: &[Leaf]) {
        if !leaves.is_empty() {
            self.take(|| Step::Leaves(leaves.to_vec()));
        }
    }

    /// The old numbers, in their new order.
    pub fn renumber(&mut self, vertices: &[Vertex]) {
        self.with_log(|log| log.take(Step::Renumber { vertices: vertices.to_vec() }).map(drop));
    }

    /// Hands over the edges, which meet the rest only at `gate`, to a new trail.
    /// It numbers the vertices in the order in which they first appear among them.
    pub fn detach(&mut self, gate: Vertex, edges: impl Iterator<Item = Ends>) -> Self {
        self.branch_off(|piece| Step::Detach { piece, gate, vertices: in_order(edges) })
    }

    /// Goes on as a new piece. It must, once others are detached, since a bound on this one would cap those too.
    pub fn go_on_alone(&mut self) {
        *self = self.branch_off(|piece| Step::Continue { piece });
    }

    fn branch_off(&mut self, step: impl FnOnce(PieceId) -> Step) -> Self {
        let mut trail = Self::default();
        self.with_log(|log| {
            let Some(piece) = log.take(step(log.derivation.next_piece()))? else { return Ok(()) };
            if piece.graph().terminal_count() > 1 {
                // The step that makes a piece must be filed before the piece's own.
                log.flush();
                log.derivation.post(&log.piece);
                trail = Self::new(piece, log.derivation.clone());
            }
            Ok(())
        });
        trail
    }

    /// The notes show that no tree below `cap` has any of the edges. If they do not, nothing has changed.
    pub fn prune(
        &mut self,
        edges: impl Iterator<Item = Ends>,
        cap: Cost,
        notes: &Notes,
        stop: Stop,
    ) -> Result<(), Failure> {
        let terminals = Vec::new();
        self.try_step(|_| Step::Prune { cap, moves: notes.take(), edges: edges.collect(), terminals }, stop)
    }

    /// The notes show that no tree costs less than `cap`, which ends the trail. If they do not, nothing has changed.
    pub fn close(&mut self, cap: Cost, notes: &Notes, stop: Stop) -> Result<(), Failure> {
        let step = |log: &mut Log| {
            let mut moves = notes.take();
            if log.derivation.keeps_steps {
                state_work(&mut moves, &log.piece, stop);
            }
            Step::Close { cap, moves }
        };
        self.try_step(step, stop)?;
        *self.0 = None;
        Ok(())
    }

    /// What the checker has passed of the optimum of what is left. `None` if no bound of this piece is shown.
    pub fn checked_bound(&self) -> Option<Cost> {
        let summary = self.0.as_ref().filter(|log| log.derivation.shows_bounds())?.piece.summary();
        Some(summary.floor.saturating_sub(summary.fixed))
    }

    /// Has the checker pass what the notes show of that optimum, up to `cutoff`. If it does not, only the bound is lost.
    pub fn check_bound(&mut self, cutoff: Cost, notes: &Notes, stop: Stop) {
        let floor = self.bound_check(cutoff).and_then(|check| check(notes, stop));
        self.raise_floor(floor);
    }

    /// The same check, for any thread. The trail may go on meanwhile.
    pub fn bound_check(
        &self,
        cutoff: Cost,
    ) -> Option<impl FnOnce(&Notes, Stop) -> Option<PassedBound> + use<>> {
        let log = self.0.as_ref().filter(|log| log.derivation.shows_bounds())?;
        let remainder = log.piece.remainder();
        Some(move |notes: &Notes, stop: Stop| {
            let verdict = remainder.floor(cutoff, &notes.take(), stop);
            if let Some(why) = verdict.as_ref().err().filter(|_| !stop()) {
                debug_assert!(false, "{why}");
                tracing::warn!("a bound is not shown, since the checker rejected it: {why}");
            }
            verdict.ok().map(PassedBound)
        })
    }

    pub fn raise_floor(&mut self, floor: Option<PassedBound>) {
        if let Some((log, PassedBound(floor))) = self.0.as_mut().zip(floor) {
            log.piece.raise_floor(floor);
            tracing::trace!(bound = self.checked_bound(), "checked");
        }
    }

    /// Makes what has been checked so far count in [`super::checked_bound`].
    pub fn post(&self) {
        if self.0.is_ready() {
            self.0.iter().for_each(|log| log.derivation.post(&log.piece));
        }
    }

    /// Only the listing's edges stay. If it is stopped or rejected, nothing has changed.
    pub fn keep(&mut self, mut listing: Listing, stop: Stop) -> Result<(), Failure> {
        let step = |log: &mut Log| {
            if log.derivation.keeps_steps {
                super::windows::state_work(&mut listing, log.piece.graph(), stop);
            }
            Step::Keep(listing)
        };
        self.try_step(step, stop)
    }

    /// Only the kernel stays. If it is stopped or rejected, nothing has changed.
    pub fn probe(&mut self, probing: Probing, stop: Stop) -> Result<(), Failure> {
        self.try_step(|_| Step::Probe(probing.into()), stop)
    }

    /// The same, but the edits are replayed beside the solver. A rejection then costs all that it has done since.
    pub fn probe_beside(&mut self, probing: Probing) {
        self.follow(Technique::Clauses);
        self.with_log(|log| {
            let check = |log: &mut Log, lemma: Lemma| {
                log.derivation.check_beside(log.technique, |stop| lemma.check_unless(stop).map_err(failure));
                Ok(())
            };
            log.take_with(Step::Probe(probing.into()), check).map(drop)
        });
    }

    /// The piece's number, if `graph` is what is left of it.
    pub fn hand_over(&mut self, graph: &Graph) -> Option<PieceId> {
        self.with_log(|log| match log.piece.problem().name() == problem_of(graph).name() {
            true => Ok(()),
            false => Err(Rejection("the part is not what the steps have left".into())),
        });
        self.0.as_ref().map(|log| log.piece.id())
    }

    /// Gives the derivation all that it has so far. It can go on afterwards.
    pub fn file(&mut self) {
        self.0.iter_mut().for_each(|log| log.file());
    }

    /// A step that is rejected changes nothing. Nor does one whose check is stopped, and it fails too.
    fn try_step(&mut self, step: impl FnOnce(&mut Log) -> Step, stop: Stop) -> Result<(), Failure> {
        let Some(log) = &mut *self.0 else { return Ok(()) };
        let step = step(log);
        if stop() {
            return Err(Failure("the check was stopped".into()));
        }
        let before = log.piece.clone();
        log.take_unless(step, stop).map(drop).map_err(|why| {
            log.piece = before;
            log.failure(why)
        })
    }

    fn with_log(&mut self, act: impl FnOnce(&mut Log) -> Result<(), Rejection>) {
        if let Some(log) = &mut *self.0
            && let Err(why) = act(log)
        {
            let failure = log.failure(why);
            self.give_up(failure);
        }
    }
}

impl Log {
    fn attempt(&mut self, step: Result<Step, Rejection>) -> bool {
        let verdict = step.and_then(|step| self.take(step));
        verdict.map_err(|why| self.leave_out(self.failure(why))).is_ok()
    }

    fn leave_out(&self, failure: Failure) {
        let graph = self.piece.graph();
        assert!(self.survives_rejections, "{failure}");
        report(format_args!("{failure}. That step of `{}` is left out", self.technique), || {
            let edges = graph.edges().map(|(ends, cost)| Edge { ends, cost }).collect();
            Graph::new(graph.vertex_count(), edges, graph.terminals().collect())
        });
    }

    /// Checks the step, and returns the piece that it detached, if any.
    fn take(&mut self, step: Step) -> Result<Option<Piece>, Rejection> {
        self.take_unless(step, NEVER)
    }

    fn take_unless(&mut self, step: Step, stop: Stop) -> Result<Option<Piece>, Rejection> {
        self.take_with(step, |log, lemma| log.piece.check_lemma(lemma, stop))
    }

    fn take_with(
        &mut self,
        step: Step,
        check: impl FnOnce(&mut Self, Lemma) -> Result<(), Rejection>,
    ) -> Result<Option<Piece>, Rejection> {
        let copy = self.derivation.keeps_steps.then(|| step.clone());
        let detached = match self.piece.apply(step)? {
            Sequel::Nothing => None,
            Sequel::Detached(piece) => Some(*piece),
            Sequel::Lemma(_) if self.derivation.is_checked_later() => None,
            Sequel::Lemma(lemma) => check(self, lemma).map(|()| None)?,
        };
        if let Some(step) = copy {
            self.numbers += numbers_of_step(&step);
            self.steps.push(step);
            if self.numbers >= NUMBERS_PER_RECORD {
                self.flush();
            }
        }
        Ok(detached)
    }

    fn failure(&self, why: Rejection) -> Failure {
        failure(why.at(format_args!("presolve, piece {}", self.piece.id())))
    }

    /// A dead end needs none.
    fn find_walk(&mut self, edge: Ends) -> Result<Option<Walk>, Rejection> {
        let graph = self.piece.graph();
        if edge.iter().any(|&end| !graph.is_terminal(end) && graph.links(end).len() == 1) {
            return Ok(None);
        }
        let vertices = self.walker.way_round(graph, edge);
        let vertices = vertices.ok_or_else(|| Rejection(format!("no walk makes edge {edge:?} needless")))?;
        Ok(Some(Walk { ground: Ground::Present, vertices }))
    }

    fn file(&mut self) {
        self.flush();
        self.derivation.file_receipts(&self.piece);
        self.derivation.post(&self.piece);
    }

    fn flush(&mut self) {
        self.numbers = 0;
        if !self.steps.is_empty() {
            self.derivation.file_steps(self.piece.id(), std::mem::take(&mut self.steps));
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.file();
    }
}

fn in_order(edges: impl Iterator<Item = Ends>) -> Vec<Vertex> {
    let mut seen = HashSet::new();
    edges.flatten().filter(|&vertex| seen.insert(vertex)).collect()
}
