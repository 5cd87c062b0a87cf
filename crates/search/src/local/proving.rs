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
    let mut covered_before = None;
    while archive.trouble().is_none() {
        let covered: Vec<Trie> = (0..ledgers.len()).map(|part| archive.covered(part)).collect();
        for (ledger, trie) in ledgers.iter_mut().zip(&covered) {
            let best = ledger.best().clone();
            *ledger = Ledger::new(ledger.problem().clone());
            ledger.offer(&best);
            let _ = ledger.merge(trie, best.cost);
        }
        if covered.iter().all(Trie::is_finished) {
            let optima: Vec<Cost> = ledgers.iter().map(|ledger| ledger.best().cost).collect();
            return plan.preamble(&optima, &crate::assemble(instance, plan, &ledgers)?.bytes).map(Some);
        }
        if covered_before.replace(covered.clone()) == Some(covered) {
            return Err(Failure("the search gives no proof".into()));
        }
        let pool = Pool::new(plan.fixed_cost(), ledgers, Some(archive));
        let search = || pool.search(threads.max(1), 0, &AtomicBool::new(false));
        thread::scope(|scope| spawn(scope, search)?.join().unwrap_or_else(|_| Err(panicked())))?;
        ledgers = pool.ledgers();
    }
    Ok(None)
}
