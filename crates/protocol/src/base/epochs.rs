//! The epochs that a peer knows to matter. This merges in any order, and always travels whole.
//!
//! An epoch is **pending** from its proposal, and **installed** once a quorum of its keepers holds all that was
//! acknowledged before. A job's **chain** is the last installed epoch that answers for it and every pending one above.
//! This is reconfigurable lattice agreement (Kuznetsov, Rieutord and Tucci-Piergiovanni 2019), with epochs in a total
//! order, so that rival proposals join to one of themselves.
//!
//! Peers that start apart, or that have lost their disks, may each found a fleet. Neither answers for the other's
//! jobs until one epoch has taken over from a quorum of both.

use super::epoch::Epoch;
use crate::base::codec;
use crate::base::config::Config;
use crate::base::tuning::MOST_EPOCHS;
use crate::{Digest, Founding};
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs {
    installed: BTreeSet<Epoch>,
    pending: BTreeSet<Epoch>,
}

impl Epochs {
    pub fn with_installed(epoch: Epoch) -> Self {
        Self { installed: [epoch].into(), pending: [].into() }
    }

    pub fn with_pending(epoch: Epoch) -> Self {
        Self { installed: [].into(), pending: [epoch].into() }
    }

    /// Returns whether it has learnt anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut both = self.clone();
        both.installed.extend(other.installed.iter().cloned());
        both.pending.extend(other.pending.iter().cloned());
        let stands = |epoch: &&Epoch| epoch.foundings().iter().any(|&one| both.base(one) == Some(epoch));
        let waits = |epoch: &&Epoch| epoch.foundings().iter().any(|&one| both.base(one) < Some(epoch));
        let installed = both.installed.iter().filter(stands).cloned().collect();
        let merged = Self { installed, pending: both.pending.iter().filter(waits).cloned().collect() };
        debug_assert!(self.foundings().iter().all(|&one| merged.base(one) >= self.base(one)));
        std::mem::replace(self, merged) != *self
    }

    pub fn is_valid(&self, config: &Config) -> bool {
        self.all().count() <= MOST_EPOCHS && self.all().all(|epoch| epoch.is_valid(config))
    }

    pub fn digest(&self) -> u64 {
        Digest::of(&codec::encode(self)).short()
    }

    pub fn all(&self) -> impl Iterator<Item = &Epoch> {
        self.installed.iter().chain(&self.pending)
    }

    pub fn installed(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.installed.iter()
    }

    pub fn is_pending(&self, epoch: &Epoch) -> bool {
        self.pending.contains(epoch)
    }

    pub fn foundings(&self) -> BTreeSet<Founding> {
        self.all().flat_map(Epoch::foundings).copied().collect()
    }

    fn base(&self, founding: Founding) -> Option<&Epoch> {
        self.installed().rfind(|epoch| epoch.foundings().contains(&founding))
    }

    /// The epochs that a poll needs a quorum of, in order. There are none if the founding is unknown here.
    pub fn chain(&self, founding: Founding) -> Vec<&Epoch> {
        let Some(base) = self.base(founding) else { return Vec::new() };
        let is_above = |epoch: &&Epoch| *epoch > base && epoch.foundings().contains(&founding);
        [base].into_iter().chain(self.pending.iter().filter(is_above)).collect()
    }

    /// Whether the founding is known, and these keepers are a quorum of each epoch of its chain.
    pub fn has_quorums(&self, founding: Founding, among: impl Fn(&crate::Process) -> bool) -> bool {
        let chain = self.chain(founding);
        !chain.is_empty() && chain.iter().all(|epoch| epoch.is_quorum(&among))
    }

    /// The epochs that `target` takes over from. Any pending one may have been installed, unknown to this peer.
    pub fn before(&self, target: &Epoch) -> BTreeSet<Epoch> {
        let chains = target.foundings().iter().flat_map(|&founding| self.chain(founding));
        let counts = |epoch: &&Epoch| !(is_planted(Flaw::IgnoresRivalEpochs) && self.is_pending(epoch));
        chains.filter(|&epoch| epoch < target).filter(counts).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founding(epoch: &Epoch) -> Founding {
        *epoch.foundings().first().unwrap()
    }

    #[test]
    fn fleets_that_were_founded_apart_keep_their_jobs_until_one_epoch_takes_over_both() {
        let [ours, theirs] = [[1, 1, 0], [0, 2, 2]].map(|shape| Epoch::first(Epoch::keepers_for_test(shape)));
        let mut epochs = Epochs::with_installed(ours.clone());
        assert!(epochs.chain(founding(&theirs)).is_empty());
        assert!(epochs.merge(&Epochs::with_installed(theirs.clone())));
        assert_eq!(
            (epochs.chain(founding(&ours)), epochs.chain(founding(&theirs))),
            (vec![&ours], vec![&theirs])
        );

        let joint = ours.next(epochs.foundings(), Epoch::keepers_for_test([2, 2, 2]));
        epochs.merge(&Epochs::with_pending(joint.clone()));
        assert_eq!(epochs.chain(founding(&theirs)), [&theirs, &joint]);
        assert_eq!(epochs.before(&joint), [ours, theirs].into());
        epochs.merge(&Epochs::with_installed(joint.clone()));
        assert_eq!(epochs, Epochs::with_installed(joint));
    }

    #[test]
    fn keepers_that_were_given_up_on_stay_behind_however_far_they_have_counted() {
        let first = Epoch::first(Epoch::keepers_for_test([1, 1, 1]));
        let next =
            |epoch: Epoch, shape| epoch.next(epoch.foundings().clone(), Epoch::keepers_for_test(shape));
        let recovered = Epochs::with_installed(next(first.clone(), [2, 2, 0]).recovered());
        let given_up = (0..9).fold(first, |epoch, _| next(epoch, [1, 1, 1]));
        assert!(!recovered.clone().merge(&Epochs::with_installed(given_up)));
    }
}
