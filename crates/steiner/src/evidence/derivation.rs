//! What the trails of one presolve add up to, and what of that travels with the plan.

use super::{Reading, failure};
use crate::share::{Later, lock};
use crate::{Assurance, Technique};
use proof::format::{Claim, Ends, PieceId, Record, Run, Step};
use proof::reduce::Piece;
use proof::{Fingerprint, Outline, PieceReceipt, Receipts, Rejection, Stop, frame};
use search::{Cost, Failure, Receipt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

/// Stands for steps that were left out. It is an empty record, which no certificate may have.
const LEFT_OUT: [u8; 4] = [0; 4];

/// Presolve cannot be repeated, so its proof is part of the plan, and is as safe from crashes as the plan.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Evidence {
    file_hash: [u8; 32],
    /// Each comes after those that it counts on.
    pub(super) pieces: Vec<PieceReceipt>,
    pub(super) last_piece: PieceId,
    /// Encoded records. Empty unless a certificate is wanted.
    #[serde(with = "serde_bytes")]
    pub(super) reductions: Vec<u8>,
}

pub(crate) struct Derivation {
    pub(super) keeps_steps: bool,
    /// `None` if it starts from another graph.
    file: Option<Arc<Reading>>,
    /// The steps, if they are about some other graph than the file's, and go into an argument.
    inner: Option<Mutex<Vec<Run>>>,
    last_piece: AtomicU32,
    receipts: Mutex<BTreeMap<PieceId, Vec<PieceReceipt>>>,
    /// The graph of its first piece, and what has been shown of each piece so far.
    whole: OnceLock<Fingerprint>,
    outline: Mutex<Outline>,
    reductions: Mutex<Vec<u8>>,
    rejection: OnceLock<(Failure, Technique)>,
    /// A lemma that is checked beside the solver. Until that has ended, no bound and no receipt leaves here (rule 13).
    lemma: OnceLock<Later<()>>,
}

impl Derivation {
    /// The chain starts from the checker's own reading of the file.
    pub fn open(file: &Arc<Reading>, assurance: Assurance) -> Result<Arc<Self>, Failure> {
        file.ensure_not_refused()?;
        Ok(Self::new(Some(file.clone()), None, assurance))
    }

    pub(super) fn inner(assurance: Assurance) -> Arc<Self> {
        Self::new(None, Some(Mutex::default()), assurance)
    }

    pub(super) fn new(
        file: Option<Arc<Reading>>,
        inner: Option<Mutex<Vec<Run>>>,
        assurance: Assurance,
    ) -> Arc<Self> {
        Arc::new(Self {
            keeps_steps: assurance == Assurance::Certify,
            file,
            inner,
            last_piece: 0.into(),
            receipts: Mutex::default(),
            whole: OnceLock::new(),
            outline: Mutex::default(),
            reductions: Mutex::default(),
            rejection: OnceLock::new(),
            lemma: OnceLock::new(),
        })
    }

    pub(super) fn file(&self) -> Result<Arc<proof::Instance>, Failure> {
        self.file.as_ref().map_or_else(|| Ok(Arc::default()), |file| file.instance())
    }

    /// Runs a check on another thread, unless one has been. If it fails, so does the whole derivation.
    pub(super) fn check_beside(
        self: &Arc<Self>,
        technique: Technique,
        check: impl FnOnce(Stop) -> Result<(), Failure> + Send + 'static,
    ) {
        let own = Arc::downgrade(self);
        let run = move || {
            if let (Err(failure), Some(own)) = (check(&|| own.strong_count() == 0), own.upgrade()) {
                own.reject(failure, technique);
            }
        };
        let mut run = Some(run);
        self.lemma.get_or_init(|| run.take().map(Later::start).unwrap_or_default());
        run.into_iter().for_each(|run| run());
    }

    /// Whether a conclusion would have to wait.
    pub fn is_checking(&self) -> bool {
        self.lemma.get().is_some_and(|lemma| !lemma.is_ready())
    }

    fn verdict(&self) -> Result<(), Failure> {
        self.lemma.get().into_iter().for_each(|lemma| **lemma);
        self.rejection().map_or(Ok(()), |(failure, _)| Err(failure.clone()))
    }

    pub fn confirm_infeasible(&self) -> Result<(), Failure> {
        if self.file()?.is_feasible() {
            Err(failure(Rejection("the terminals can be joined".into())))
        } else {
            Ok(())
        }
    }

    /// The first step that was rejected, and the technique that took it.
    pub fn rejection(&self) -> Option<&(Failure, Technique)> {
        self.rejection.get()
    }

    /// All trails must have been filed or dropped.
    pub fn conclude(&self) -> Result<Evidence, Failure> {
        self.verdict()?;
        Ok(Evidence {
            file_hash: self.file()?.hash(),
            pieces: self.receipts(),
            last_piece: self.last_piece.load(Ordering::Relaxed),
            reductions: lock(&self.reductions).clone(),
        })
    }

    pub(super) fn conclude_inner(&self) -> Result<(Vec<Run>, Vec<PieceReceipt>), Failure> {
        self.verdict()?;
        let runs = self.inner.as_ref().map(|runs| std::mem::take(&mut *lock(runs)));
        Ok((runs.unwrap_or_default(), self.receipts()))
    }

    fn receipts(&self) -> Vec<PieceReceipt> {
        lock(&self.receipts).values().rev().flatten().cloned().collect()
    }

    /// Whether its steps will be checked once they are part of another's.
    pub(super) fn is_checked_later(&self) -> bool {
        self.keeps_steps && self.inner.is_some()
    }

    pub(super) fn next_piece(&self) -> PieceId {
        self.last_piece.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub(super) fn reject(&self, failure: Failure, technique: Technique) {
        self.rejection.get_or_init(|| (failure, technique));
    }

    pub(super) fn file_steps(&self, piece: PieceId, steps: Vec<Step>) {
        if let Some(runs) = &self.inner {
            return lock(runs).push(Run { piece, steps });
        }
        match frame::encode(&Record::Reductions { piece, steps }) {
            Ok(bytes) => lock(&self.reductions).extend(bytes),
            Err(error) => self.reject(Failure(error.to_string()), Technique::Presolve),
        }
    }

    pub(super) fn file_receipts(&self, piece: &Piece) {
        lock(&self.receipts).insert(piece.id(), piece.receipts());
    }

    /// The piece's lemmas must have been checked. A piece's summary must be posted before those of its children.
    pub(super) fn post(&self, piece: &Piece) {
        if self.shows_bounds() {
            self.whole.get_or_init(|| piece.fingerprint());
            lock(&self.outline).0.insert(piece.id(), piece.summary());
        }
    }

    /// Nobody sees those of an inner solver.
    pub(super) fn shows_bounds(&self) -> bool {
        self.inner.is_none()
    }

    /// Its graph, and the bound on that which the checker has passed so far.
    pub fn bound(&self) -> Option<(Fingerprint, Cost)> {
        // A rejected step is noted before its piece is posted.
        let bound = lock(&self.outline).lower_bound(&[]);
        self.whole
            .get()
            .filter(|_| !self.is_checking() && self.verdict().is_ok())
            .map(|&whole| (whole, bound))
    }
}

/// What the checker has passed of the file's optimum, in a `draft` and in the derivations that go on from it.
pub(crate) fn checked_bound(
    file: &Reading,
    draft: Option<&Evidence>,
    derivations: &[Arc<Derivation>],
) -> Cost {
    let given: Vec<_> = derivations.iter().filter_map(|derivation| derivation.bound()).collect();
    bound_on_file(draft.map_or(&[], |draft| &draft.pieces), file, &given)
}

fn bound_on_file(pieces: &[PieceReceipt], file: &Reading, given: &[(Fingerprint, Cost)]) -> Cost {
    file.instance().map_or(0, |file| Receipts::bound_on_file(pieces, &file, given))
}

impl Evidence {
    /// Checks that it leads from this file to these parts.
    pub fn check(&self, file: &Reading, parts: &[Fingerprint]) -> Result<(), Failure> {
        Receipts::check_plan(&self.pieces, &*file.instance()?, parts).map_err(failure)
    }

    /// On the file's optimum, given bounds that the checker has passed on the parts.
    pub fn lower_bound(&self, file: &Reading, parts: &[(Fingerprint, Cost)]) -> Cost {
        bound_on_file(&self.pieces, file, parts)
    }

    /// Has the checker say that the tree is optimal, given a receipt for each part's root.
    pub fn confirm(
        &self,
        file: &Reading,
        roots: Vec<(Fingerprint, Receipt)>,
        tree: &[Ends],
        cost: Cost,
    ) -> Result<(), Failure> {
        Receipts { roots, pieces: self.pieces.clone() }
            .confirm(&*file.instance()?, tree, cost)
            .map_err(failure)
    }

    /// Its receipts stay, and so does all that `verify` rests on. So does the steps' hash, by which the plan's name vouches for them.
    pub fn leave_out_steps(&mut self) {
        self.reductions = [&LEFT_OUT[..], blake3::hash(&self.reductions).as_bytes()].concat();
    }

    pub fn lacks_steps(&self) -> bool {
        self.reductions.starts_with(&LEFT_OUT)
    }

    /// A certificate, up to its fragments. No tree means that there is none.
    pub fn preamble(
        &self,
        tree: Option<Vec<Ends>>,
        targets: Vec<(PieceId, Cost)>,
    ) -> Result<Vec<u8>, Failure> {
        if self.lacks_steps() {
            return Err(Failure("the plan has come without the proof of its presolve".into()));
        }
        let claim = frame::encode(&Record::Claim(Claim { file_hash: self.file_hash, tree, targets }));
        let claim = claim.map_err(|error| Failure(format!("cannot write the certificate: {error}")))?;
        Ok([&frame::MAGIC[..], &claim, &self.reductions].concat())
    }
}
