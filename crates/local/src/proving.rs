//! Solving with a certificate, and mending one that has gaps.

use crate::options::Options;
use crate::{Outcome, Run, outcome};
use protocol::Status;
use search::{Archive, Cost, Failure, Gaps, Instance, Ledger, Plan, Trie, on_deep_stack};
use std::sync::Arc;

/// Like [`solve`](crate::solve), but fills the archive too, and gives the [preamble](Run::preamble).
pub fn certify(
    instance: Arc<dyn Instance>,
    options: &Options,
    archive: &Archive,
) -> Result<(Outcome, Option<Vec<u8>>), Failure> {
    on_deep_stack(|| {
        let run = Run::new(instance, options, None, Some(archive.clone()), None)?;
        Ok((outcome(&run, options)?, run.preamble(&|| true)?))
    })
}

/// The same for the preamble alone, so it stops when that is no longer wanted, even with no solution.
pub fn certify_afresh(
    instance: Arc<dyn Instance>,
    threads: usize,
    archive: &Archive,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Option<Vec<u8>>, Failure> {
    archive.begin_again();
    let run =
        Run::new(instance, &Options { threads, ..Options::default() }, None, Some(archive.clone()), None)?;
    run.finish_or_stop(is_wanted)?;
    run.preamble(is_wanted)
}

impl Run {
    /// What comes before the archive in a certificate, if the job is proved and the archive has no trouble. A restored
    /// run's ledgers are ahead of its archive, so it may have gaps to search, for as long as that `is_wanted`.
    pub fn preamble(&self, is_wanted: &dyn Fn() -> bool) -> Result<Option<Vec<u8>>, Failure> {
        match (self.view().status, self.archive(), self.ledgers()) {
            (Status::Infeasible, Some(_), _) => self.instance.certify_infeasible().map(Some),
            // It was restored without the proof of presolve, which cannot be repeated exactly.
            (Status::Optimal, Some(archive), Some((plan, _))) if plan.lacks_proof() => {
                certify_afresh(self.instance.clone(), self.threads, &archive, is_wanted)
            }
            (Status::Optimal, Some(archive), Some((plan, mut ledgers))) => {
                fill_gaps(&self.instance, &plan, &mut ledgers, &archive, self.threads, is_wanted)
            }
            _ => Ok(None),
        }
    }
}

/// Searches again whatever the archive does not cover. Returns the certificate's preamble, unless the archive
/// has trouble. Of the ledgers only the solutions count, which must be as good as those of the fragments' authors.
pub fn fill_gaps(
    instance: &Arc<dyn Instance>,
    plan: &Arc<dyn Plan>,
    ledgers: &mut [Ledger],
    archive: &Archive,
    threads: usize,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Option<Vec<u8>>, Failure> {
    let covered = || (0..plan.parts().len()).map(|part| archive.covered(part)).collect::<Vec<Trie>>();
    let mut last = None;
    while archive.trouble().is_none() {
        let now = covered();
        // That nothing costs less than 0 needs no proof, and gets none.
        let is_whole =
            now.iter().zip(&*ledgers).all(|(own, ledger)| own.is_finished() || ledger.best().cost == 0);
        if !is_whole && !is_wanted() {
            break;
        } else if last.as_ref() == Some(&now) {
            return Err(Failure("the search gives no proof".into()));
        }
        let run = search_gaps(instance, plan, ledgers, archive, threads, &|| is_whole || is_wanted())?;
        if let Some(best) = run.view().best.filter(|_| is_whole) {
            let optima: Vec<Cost> = ledgers.iter().map(|ledger| ledger.best().cost).collect();
            return plan.preamble(&optima, &best.bytes).map(Some);
        }
        last = Some(now);
    }
    Ok(None)
}

/// One round of [`fill_gaps`]. The ledgers get the solutions that it finds.
pub fn search_gaps(
    instance: &Arc<dyn Instance>,
    plan: &Arc<dyn Plan>,
    ledgers: &mut [Ledger],
    archive: &Archive,
    threads: usize,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Run, Failure> {
    let gaps = Gaps::of(&[], archive, ledgers).in_open_plan(instance.clone(), plan.clone());
    let run = Run::new(gaps, &Options { threads, ..Options::default() }, None, Some(archive.clone()), None)?;
    run.finish_or_stop(is_wanted)?;
    let found = run.ledgers().into_iter().flat_map(|(_, found)| found);
    ledgers.iter_mut().zip(found).for_each(|(ledger, found)| _ = ledger.offer(found.best()));
    Ok(run)
}
