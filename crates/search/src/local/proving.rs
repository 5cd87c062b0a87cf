//! Solving with a certificate, and mending one that has gaps.

use super::pool::Pool;
use super::{Options, Outcome, Progress, Run, Searching, panicked, spawn};
use crate::{Archive, Cost, Failure, Instance, Ledger, Plan, Trie};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

/// Like [`super::solve`], but fills the archive too. If the outcome is a proof and the archive has no trouble, the
/// bytes that come with it are a certificate's preamble.
pub fn certify(
    instance: &dyn Instance,
    options: &Options,
    archive: &Archive,
    watch: impl FnMut(Progress) -> bool,
) -> Result<(Outcome, Option<Vec<u8>>), Failure> {
    Run::new(instance, Some(archive)).finish(options, watch)
}

impl Run<'_> {
    /// A restored run's ledgers are ahead of its archive, so there may be gaps to fill.
    pub(super) fn preamble(&self, outcome: &Outcome, threads: usize) -> Result<Option<Vec<u8>>, Failure> {
        match (outcome, self.archive, self.searching().as_deref()) {
            (Outcome::Infeasible, Some(_), _) => self.instance.certify_infeasible().map(Some),
            (Outcome::Optimal { .. }, Some(archive), Some(Searching { plan, pool, .. })) => fill_gaps_until(
                self.instance,
                &**plan,
                pool.ledgers(),
                archive,
                threads,
                &self.halted,
                &self.stop,
            ),
            _ => Ok(None),
        }
    }
}

/// Searches again whatever the archive does not cover. Returns the certificate's preamble, unless the archive
/// has trouble. Of the ledgers only the solutions count, which must be as good as those of the fragments' authors.
pub fn fill_gaps(
    instance: &dyn Instance,
    plan: &dyn Plan,
    ledgers: Vec<Ledger>,
    archive: &Archive,
    threads: usize,
) -> Result<Option<Vec<u8>>, Failure> {
    fill_gaps_until(
        instance,
        plan,
        ledgers,
        archive,
        threads,
        &AtomicBool::new(false),
        &AtomicBool::new(false),
    )
}

/// Gives up once `halted` is set. Setting `stop` as well cuts the current round short.
fn fill_gaps_until(
    instance: &dyn Instance,
    plan: &dyn Plan,
    mut ledgers: Vec<Ledger>,
    archive: &Archive,
    threads: usize,
    halted: &AtomicBool,
    stop: &AtomicBool,
) -> Result<Option<Vec<u8>>, Failure> {
    let covered = || (0..plan.parts().len()).map(|part| archive.covered(part)).collect::<Vec<Trie>>();
    let mut last = None;
    while archive.trouble().is_none() {
        let now = covered();
        let is_whole = now.iter().all(Trie::is_finished);
        if !is_whole && halted.load(Relaxed) {
            break;
        }
        if last.as_ref() == Some(&now) {
            return Err(Failure("the search gives no proof".into()));
        }
        stop.store(false, Relaxed);
        ledgers = search_gaps(&ledgers, archive, threads, stop)?;
        if is_whole {
            let optima: Vec<Cost> = ledgers.iter().map(|ledger| ledger.best().cost).collect();
            return plan.preamble(&optima, &crate::assemble(instance, plan, &ledgers)?.bytes).map(Some);
        }
        last = Some(now);
    }
    Ok(None)
}

/// One round of [`fill_gaps`], which `stop` can cut short, and sets when it ends.
pub fn search_gaps(
    ledgers: &[Ledger],
    archive: &Archive,
    threads: usize,
    stop: &AtomicBool,
) -> Result<Vec<Ledger>, Failure> {
    let reopen = |(part, old): (usize, &Ledger)| {
        let mut ledger = Ledger::new(old.problem().clone());
        ledger.offer(old.best());
        let _ = ledger.merge(&archive.covered(part), old.best().cost);
        ledger
    };
    let pool = Pool::new(ledgers.iter().enumerate().map(reopen).collect(), Some(archive));
    let search = || pool.search(threads.max(1), 0, None, stop);
    thread::scope(|scope| spawn(scope, search)?.join().unwrap_or_else(|_| Err(panicked())))?;
    Ok(pool.ledgers())
}
