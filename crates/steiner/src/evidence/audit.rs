//! A cursor whose word is not taken: its nodes close, and their bounds rise, only as far as the checker agrees.

use super::notes::{Notes, literal};
use super::size::numbers;
use super::{Rejection, failure, problem_of};
use crate::aside::Aside;
use crate::graph::Graph;
use crate::tuning::{FRAGMENT_NEW_PER_REPEATED, NUMBERS_PER_RECORD};
use crate::{Assurance, Settings};
use proof::format::{Move, PieceId, Record};
use proof::search::{Problem, Search};
use proof::{Fingerprint, NEVER, Poll};
use search::{
    Code, Context, Cost, Cursor, Decision, Expansion, Failure, Fragment, MAX_DEPTH, Place, Receipt, Trie,
};
use std::cell::Cell;
use std::sync::Arc;

/// What the audits of one part share.
#[derive(Clone)]
pub(crate) struct Auditor {
    problem: Arc<Problem>,
    piece: PieceId,
    keeps_fragments: bool,
}

pub(crate) struct Audit {
    solver: Box<dyn Cursor>,
    notes: Notes,
    problem: Arc<Problem>,
    search: Search,
    code: Code,
    /// Moves cannot fail, so a rejected one waits for the next `expand`.
    rejection: Option<Rejection>,
    draft: Option<Draft>,
}

/// The fragment that is being written.
#[derive(Default)]
struct Draft {
    piece: PieceId,
    moves: Vec<Move>,
    numbers: usize,
    finished: Trie,
    /// The moves that lead straight to the current node, and where each node's own begin.
    path: Vec<Move>,
    starts: Vec<usize>,
}

impl Auditor {
    pub fn new(graph: &Graph, piece: PieceId, settings: &Settings) -> Self {
        Self {
            problem: Arc::new(problem_of(graph)),
            piece,
            keeps_fragments: settings.assurance == Assurance::Certify,
        }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.problem.fingerprint()
    }

    /// With the leaves that its searches rely on.
    pub fn name(&self) -> Fingerprint {
        self.problem.name()
    }

    pub fn watch(self, solver: impl FnOnce(Notes) -> Box<dyn Cursor>) -> Audit {
        let Self { problem, piece, keeps_fragments } = self;
        let (notes, search) = (Notes::new(true), proof::start_search(problem.clone(), Cost::MAX));
        let draft = keeps_fragments.then(|| Draft { piece, ..Draft::default() });
        Audit {
            solver: solver(notes.clone()),
            notes,
            problem,
            search,
            code: Code::new(),
            rejection: None,
            draft,
        }
    }
}

impl Audit {
    pub fn depth(&self) -> usize {
        self.code.len()
    }

    /// Another takes up the current node. All that the checker has passed stays.
    pub fn replace_solver(&mut self, solver: impl FnOnce(Notes) -> Box<dyn Cursor>) {
        self.notes.take();
        self.solver = solver(self.notes.clone());
        self.solver.jump(&self.code);
    }

    fn make(&mut self, next: Move, stop: Poll) {
        if let Err(why) = self.search.make_unless(&next, stop) {
            self.rejection.get_or_insert(why);
        } else if let Some(draft) = &mut self.draft {
            draft.numbers += numbers(&next);
            draft.path.push(next.clone());
            draft.moves.push(next);
        }
    }

    fn enter(&mut self, decision: Decision) {
        self.code.push(decision);
        if let Some(draft) = &mut self.draft {
            draft.starts.push(draft.path.len());
        }
        self.make(Move::Assume(literal(decision)), NEVER);
    }

    fn leave(&mut self) {
        self.make(Move::Retract, NEVER);
        if let Some(draft) = &mut self.draft {
            draft.path.truncate(draft.starts.pop().unwrap_or(0));
        }
        self.code.pop();
    }

    /// Notes that stop short, at a rejection, may leave an assumption behind.
    fn follow_notes(&mut self, stop: Poll) {
        for next in self.notes.take() {
            if self.rejection.is_none() {
                self.make(next, stop);
            }
        }
        (self.code.len()..self.search.depth()).for_each(|_| self.make(Move::Retract, NEVER));
    }

    fn judge(&mut self, claim: Expansion) -> Result<Expansion, Rejection> {
        self.rejection.take().map_or(Ok(()), Err)?;
        // An interrupted solver can only jump, so its node stays open whatever the checker knows.
        if let Some(depth) = self.search.refuted_depth().filter(|_| claim != Expansion::Interrupted) {
            if let Some(draft) = self.draft.as_mut().filter(|_| depth <= MAX_DEPTH) {
                let finished = Trie::Finished { nodes: 1, receipt: self.search.receipt(depth) };
                draft.finished.merge(&Trie::at(&self.code[..depth], finished));
            }
            return Ok(Expansion::Closed);
        }
        match claim {
            Expansion::Closed => Err(Rejection(format!("closed with a bound of {}", self.search.bound()))),
            open => Ok(open),
        }
    }
}

impl Cursor for Audit {
    fn jump(&mut self, code: &[Decision]) {
        self.notes.take();
        self.solver.jump(code);
        (self.search, self.rejection) = (proof::start_search(self.problem.clone(), Cost::MAX), None);
        self.code.clear();
        if let Some(draft) = &mut self.draft {
            *draft = Draft { piece: draft.piece, ..Draft::default() };
        }
        code.iter().for_each(|&decision| self.enter(decision));
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        // The solver's own bounds are dropped, since a node's bound can finish its children unseen.
        let claim = self.solver.expand(&mut Aside(context, drop))?;
        let cutoff = context.cutoff();
        self.search.lower_target(cutoff);
        let was_stopped = Cell::new(false);
        self.follow_notes(&|| {
            was_stopped.set(context.interrupted());
            was_stopped.get()
        });
        // That is no rejection. The node stays open, and the jump that must follow starts the checker afresh.
        if was_stopped.get() {
            return Ok(Expansion::Interrupted);
        }
        let verdict = self.judge(claim);
        let expansion =
            verdict.map_err(|why| failure(why.at(format_args!("node {:?} below {cutoff}", self.code))))?;
        context.raise_bound(self.search.bound());
        Ok(expansion)
    }

    fn last_work(&self) -> u64 {
        self.solver.last_work()
    }

    fn work_unit(&self) -> u8 {
        self.solver.work_unit()
    }

    fn descend(&mut self, decision: Decision) {
        self.solver.descend(decision);
        self.enter(decision);
    }

    fn ascend(&mut self) {
        self.solver.ascend();
        self.leave();
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        Some((self.problem.fingerprint().root(), self.search.receipt(self.code.len())))
    }

    fn take_fragment(&mut self, however_small: bool) -> Option<Fragment> {
        let draft =
            self.draft.as_mut().filter(|draft| however_small || draft.numbers >= NUMBERS_PER_RECORD)?;
        let repeated: usize = draft.path.iter().map(numbers).sum();
        if draft.finished.is_blank() || !however_small && draft.numbers < FRAGMENT_NEW_PER_REPEATED * repeated
        {
            return None;
        }
        let moves = std::mem::replace(&mut draft.moves, draft.path.clone());
        draft.numbers = repeated;
        let finished = std::mem::take(&mut draft.finished);
        // A fragment that cannot be written is a gap like any other.
        let bytes = proof::frame::encode(&Record::Fragment { piece: draft.piece, moves }).ok()?;
        Some(Fragment { finished, bytes })
    }
}
