//! Solving with a certificate, and mending one that has gaps.

use super::pool::Pool;
use super::{Options, Outcome, Progress, Run, panicked, spawn, supervise};
use crate::{Archive, Cost, Failure, Instance, Ledger, Plan, Solution};
use std::sync::Arc;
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
            let optima: Vec<_> = pool.ledgers().iter().map(|ledger| ledger.best().clone()).collect();
            fill_gaps(instance, &**plan, &optima, archive, options.threads)?
        }
        _ => None,
    };
    Ok((outcome, preamble))
}

/// Searches again whatever the archive does not cover, given each part's optimum. Returns the certificate's
/// preamble, unless the archive has trouble.
pub fn fill_gaps(
    instance: &dyn Instance,
    plan: &dyn Plan,
    optima: &[Arc<Solution>],
    archive: &Archive,
    threads: usize,
) -> Result<Option<Vec<u8>>, Failure> {
    let mut ledgers: Vec<Ledger> = plan.parts().iter().cloned().map(Ledger::new).collect();
    while archive.trouble().is_none() {
        for (part, (ledger, optimum)) in ledgers.iter_mut().zip(optima).enumerate() {
            *ledger = Ledger::new(ledger.problem().clone());
            ledger.offer(optimum);
            let _ = ledger.merge(&archive.covered(part), optimum.cost);
        }
        if ledgers.iter().all(|ledger| ledger.trie().is_finished()) {
            let costs: Vec<Cost> = ledgers.iter().map(|ledger| ledger.best().cost).collect();
            return plan.preamble(&costs, &crate::assemble(instance, plan, &ledgers)?.bytes).map(Some);
        }
        let pool = Pool::new(plan.fixed_cost(), ledgers.clone(), Some(archive));
        let search = || pool.search(threads.max(1), 0, &AtomicBool::new(false));
        thread::scope(|scope| spawn(scope, search)?.join().unwrap_or_else(|_| Err(panicked())))?;
        if !pool.ledgers().iter().zip(optima).all(|(ledger, optimum)| ledger.best().cost == optimum.cost) {
            return Err(Failure("the solutions to be certified are not the parts' optima".into()));
        }
        if ledgers.iter().enumerate().all(|(part, ledger)| *ledger.trie() == archive.covered(part)) {
            return archive.trouble().map(|_| None).ok_or(Failure("the search gives no proof".into()));
        }
    }
    Ok(None)
}
