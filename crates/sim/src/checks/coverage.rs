//! Promise 2, and rules 1 to 6 with it: no ledger, on any peer, ever shuts out what is still needed.

use super::Promise::NoSubtreeLost;
use super::promise::{Checked, require};
use crate::clients::Job;
use crate::workload::WatchedPart;
use crate::world::World;
use search::{Code, Cost, Ledger, Trie};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Coverage {
    /// Each machine's ledger for each job and part, as last checked.
    checked: BTreeMap<(usize, usize, usize), (Cost, Trie)>,
    /// Set when a ledger has just come down to one open subtree.
    pub saw_last_subtree: bool,
    /// Ledgers of thousands of workers are too large to check at every step.
    pub is_off: bool,
}

impl Coverage {
    pub fn ledgers(&mut self, machine: usize, jobs: &[Job], world: &World) -> Checked {
        let Some(peer) = world.peer(machine).filter(|_| !self.is_off) else { return Ok(()) };
        for (subject, job) in jobs.iter().enumerate() {
            let Some((_, ledgers)) = job.id.and_then(|id| peer.ledgers(id)) else { continue };
            for (part, ledger) in ledgers.into_iter().enumerate() {
                let (cost, trie) = self.checked.entry((machine, subject, part)).or_default();
                if *cost != ledger.best().cost || trie != ledger.trie() {
                    (*cost, *trie) = (ledger.best().cost, ledger.trie().clone());
                    let open = trie.frontier(&[]);
                    self.saw_last_subtree |= open.len() == 1 && !open[0].is_empty();
                    let blame = |(promise, how)| {
                        (promise, format!("machine {machine}, job {subject}, part {part}: {how}"))
                    };
                    let truth = world.library.part(subject, ledger.problem());
                    let truth =
                        truth.ok_or_else(|| blame((NoSubtreeLost, "the ledger is another job's".into())))?;
                    check(ledger, &open, &truth, job.intent.options.gap_ppm.is_some()).map_err(blame)?;
                }
            }
        }
        Ok(())
    }
}

fn check(ledger: &Ledger, open: &[Code], truth: &WatchedPart, has_gap: bool) -> Checked {
    let (best, optimum, trie) = (ledger.best(), truth.optimum, ledger.trie());
    let is_real = ledger.problem().cost_of(&best.bytes) == Some(best.cost) && best.cost >= optimum;
    require(is_real, NoSubtreeLost, || format!("it prunes with a false solution of {}", best.cost))?;
    if truth.is_synthetic() {
        only_searched_is_finished(trie, &mut Vec::new(), truth)?;
    }
    let cutoff = ledger.cutoff();
    require(cutoff == best.cost || has_gap, NoSubtreeLost, || format!("it prunes at {cutoff} with no gap"))?;
    if cutoff <= optimum {
        return Ok(());
    }
    let shut_out = || format!("it prunes at {cutoff}, and no optimum of {optimum} is left under {open:?}");
    require(open.iter().any(|code| truth.yields_optimum(code)), NoSubtreeLost, shut_out)?;
    let bound = trie.lower_bound();
    require(bound <= optimum, NoSubtreeLost, || format!("its bound {bound} is above the optimum {optimum}"))
}

fn only_searched_is_finished(trie: &Trie, code: &mut Code, truth: &WatchedPart) -> Checked {
    let Trie::Open { splits, .. } = trie else {
        return require(truth.was_searched(code), NoSubtreeLost, || {
            format!("{code:?} is finished, but was not searched")
        });
    };
    for (decision, child) in splits.iter().flat_map(|split| split.branches()) {
        code.push(decision);
        only_searched_is_finished(child, code, truth)?;
        code.pop();
    }
    Ok(())
}
