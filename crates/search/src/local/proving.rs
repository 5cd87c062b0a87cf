//! Solving with a certificate, and mending one that has gaps.

use super::pool::Pool;
use super::{Options, Outcome, Progress, Run, panicked, spawn, supervise};
use crate::{Archive, Cost, Failure, Instance, Ledger, Plan, Trie};
use std::sync::atomic::AtomicBool;
use std::thread;

/// Like [`super::solve`], but fills the archive too. If the outcome is a proof and the archive has no trouble, the
/// bytes that come with it are a certificate's preamble.
pub fn certify(
    instance: &dyn Instance,
    options: &Options,
    archive: &Archive,
    watch: impl FnMut(Progress) -> bool,
) -> Result<(Outcome, Option<Vec<u8>>), Failure> {
    let run = Run::new(instance, Some(archive));
    let outcome = supervise(&run, options, watch)?;
    let preamble = match (&outcome, run.searching.get()) {
        (Outcome::Infeasible, _) => Some(instance.certify_infeasible()?),
        (Outcome::Optimal { .. }, Some((plan, pool))) => {
            fill_gaps(instance, &**plan, pool.ledgers(), archive, options.threads)?
        }
        _ => None,
    };
    Ok((outcome, preamble))
}

/// Searches again whatever the archive does not cover. Returns the certificate's preamble, unless the archive
/// has trouble. Of the ledgers only the solutions count, which must be as good as those of the fragments' authors.
pub fn fill_gaps(
    instance: &dyn Instance,
    plan: &dyn Plan,
    mut ledgers: Vec<Ledger>,
    archive: &Archive,
    threads: usize,
) -> Result<Option<Vec<u8>>, Failure> {
    let covered = || (0..plan.parts().len()).map(|part| archive.covered(part)).collect::<Vec<Trie>>();
    while archive.trouble().is_none() {
        let before = covered();
        ledgers = search_gaps(plan, &ledgers, archive, threads, &AtomicBool::new(false))?;
        if before.iter().all(Trie::is_finished) {
            let optima: Vec<Cost> = ledgers.iter().map(|ledger| ledger.best().cost).collect();
            return plan.preamble(&optima, &crate::assemble(instance, plan, &ledgers)?.bytes).map(Some);
        }
        if covered() == before && archive.trouble().is_none() {
            return Err(Failure("the search gives no proof".into()));
        }
    }
    Ok(None)
}

/// One round of [`fill_gaps`], which `stop` can cut short, and sets when it ends.
pub fn search_gaps(
    plan: &dyn Plan,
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
    let pool = Pool::new(plan.fixed_cost(), ledgers.iter().enumerate().map(reopen).collect(), Some(archive));
    let search = || pool.search(threads.max(1), 0, stop);
    thread::scope(|scope| spawn(scope, search)?.join().unwrap_or_else(|_| Err(panicked())))?;
    Ok(pool.ledgers())
}
