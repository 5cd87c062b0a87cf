//! Notes that have grown long are checked as the search goes, and only what they show is kept.
//!
//! That is no use to a certificate. Moves that are rejected stay, to be rejected again if they are relied on.

use super::{Notes, problem_of};
use crate::graph::Graph;
use crate::share::{self, Background};
use crate::tuning::{CHECK_BESIDE_EDGES, NUMBERS_BEFORE_CONDENSING};
use proof::format::Move;
use proof::search::{Problem, Root, Search};
use search::Cost;
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::Relaxed;

/// Whether a check is worth a thread of its own, and there is one.
pub(crate) fn checks_beside(edges: usize) -> bool {
    share::threads() > 1 && edges >= CHECK_BESIDE_EDGES
}

/// A root's notes, for another process.
#[derive(Serialize, Deserialize)]
pub(crate) enum SavedNotes {
    Whole(Vec<Move>),
    Checked(Root),
}

impl SavedNotes {
    /// Adds them to empty notes, unless the checker does not take them for this graph and cutoff.
    pub fn restore(self, notes: &Notes, graph: &Graph, cutoff: Cost) -> Option<()> {
        let moves = match self {
            Self::Whole(moves) => moves,
            Self::Checked(root) => {
                vec![proof::start_search(problem_of(graph).into(), cutoff).go_on_from(root).ok()?.into_move()]
            }
        };
        moves.into_iter().for_each(|next| notes.push(|| next));
        Some(())
    }
}

fn play(problem: Problem, cutoff: Cost, moves: &[Move], stop: &dyn Fn() -> bool) -> Option<Search> {
    let mut search = proof::start_search(problem.into(), cutoff);
    moves.iter().all(|next| !stop() && search.make_unless(next, stop).is_ok()).then_some(search)
}

/// It must be dropped if its notes lose a move.
#[derive(Default)]
pub(crate) struct Condensing {
    /// So many moves are being checked on another thread.
    beside: Option<(usize, Background<Option<Move>>)>,
}

impl Condensing {
    /// Only trees below `cutoff` are wanted from now on.
    pub fn keep_up(&mut self, notes: &Notes, graph: &Graph, cutoff: Cost, stop: &dyn Fn() -> bool) {
        // A checker that falls behind must not let the notes fill the memory.
        let is_behind = self.beside.as_ref().is_some_and(|&(count, _)| notes.are_too_long(count));
        self.collect(notes, |check| if is_behind { check.wait(stop) } else { check.take() });
        // Beside the search it costs nothing to check each dual as it comes, and then the last is all that is left.
        let most = if checks_beside(graph.edges().len()) { graph.edges().len() } else { usize::MAX }
            .min(NUMBERS_BEFORE_CONDENSING);
        let Some(moves) = self.beside.is_none().then(|| notes.copy_if_over(most)).flatten() else { return };
        let (count, problem) = (moves.len(), problem_of(graph));
        let check = move |stop: &dyn Fn() -> bool| play(problem, cutoff, &moves, stop).map(Search::into_move);
        if checks_beside(graph.edges().len()) {
            self.beside = Some((count, Background::start(|stop| check(&|| stop.load(Relaxed)))));
        } else if let Some(all) = check(stop) {
            notes.replace_first(count, all);
        }
    }

    /// So that no move is checked twice.
    pub fn finish(&mut self, notes: &Notes, stop: &dyn Fn() -> bool) {
        self.collect(notes, |check| check.wait(stop));
    }

    /// Has all the notes of a root checked now. `None` if that is stopped, or they are rejected.
    pub fn save(
        &mut self,
        notes: &Notes,
        graph: &Graph,
        cutoff: Cost,
        stop: &dyn Fn() -> bool,
    ) -> Option<SavedNotes> {
        self.finish(notes, stop);
        let moves = self.beside.is_none().then(|| notes.copy().take())?;
        let search = play(problem_of(graph), cutoff, &moves, stop)?;
        let root = search.root();
        notes.replace_first(moves.len(), search.into_move());
        root.map(SavedNotes::Checked)
    }

    fn collect(&mut self, notes: &Notes, take: impl Fn(&Background<Option<Move>>) -> Option<Option<Move>>) {
        if let Some((count, verdict)) =
            self.beside.as_ref().and_then(|(count, check)| Some((*count, take(check)?)))
        {
            self.beside = None;
            verdict.into_iter().for_each(|all| notes.replace_first(count, all));
        }
    }
}
