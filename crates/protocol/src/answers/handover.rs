//! Makes a pending epoch fit to be installed.
//!
//! 1. **Seal** a quorum of each earlier epoch: they sync the proposal, and then list the verdicts on their disks.
//!    Whatever is acknowledged later goes to the new keepers too, since some voter will tell of them.
//! 2. **Fill**: wait until each of those verdicts is on the disks of some quorum of the new keepers. Under load no
//!    keeper ever has them all. If that is slow, their marks will do, as `floors`.
//!
//! Any number of peers may do this at once, for the same epoch or for rivals, and any may give up at any moment.

use super::disks::Disks;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::job_set::{Bucket, JobSet};
use crate::base::message::{Buckets, Call, Charge, Flooring, Marks, Page, Question, Span};
use crate::base::tuning::FLOORS_AT_ONCE;
use crate::base::verdict::Mark;
use crate::{JobId, PeerId, Process};
use search::Cost;
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct Handover {
    me: PeerId,
    round: u64,
    target: Epoch,
    earlier: BTreeSet<Epoch>,
    /// Set for an operator's recovery: these are all that is left, and no quorum is needed.
    survivors: Option<Vec<Process>>,
    /// The most that any sealed disk holds of each job, and who has its best solution.
    wanted: JobSet<Mark>,
    holders: BTreeMap<JobId, PeerId>,
    /// Of what was wanted when this phase began.
    digests: BTreeMap<u8, u64>,
    /// For each peer that has answered in this phase, the buckets that are done with.
    done: BTreeMap<Process, Buckets>,
    /// Those in which a sealed peer held just what this one did. Unless more is wanted there, they need no filling.
    alike: BTreeMap<Process, Buckets>,
    /// What each new keeper has shown of the buckets that it is not done with.
    shortfalls: BTreeMap<Process, Shortfall>,
    /// What these peers hold is handed over as floors.
    floored: BTreeSet<PeerId>,
    /// Set once the sealing is over.
    trust: Option<Trust>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Shortfall {
    listed: Buckets,
    /// The jobs in those that it was short of, with what it held of them.
    jobs: BTreeMap<JobId, Option<Mark>>,
}

/// What a handover had to take on trust, for want of a quorum that had run throughout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Trust {
    /// Keepers that had restarted. Nobody can tell whether such a disk is an old one.
    pub restarted: BTreeSet<Process>,
    pub unheard: BTreeSet<Process>,
}

impl Handover {
    /// `round` is random. `own` is what the disk of the peer `me` holds, which spares the others listing the same.
    pub fn new(target: Epoch, epochs: &Epochs, me: PeerId, own: JobSet<Mark>, round: u64) -> Self {
        Self {
            me,
            round,
            earlier: epochs.before(&target),
            target,
            survivors: None,
            holders: own.within(Span::ALL).map(|(job, _)| (job, me)).collect(),
            digests: own.bucket_sums(),
            wanted: own,
            done: BTreeMap::new(),
            alike: BTreeMap::new(),
            shortfalls: BTreeMap::new(),
            floored: BTreeSet::new(),
            trust: None,
        }
    }

    pub fn with_survivors(self, survivors: Vec<Process>) -> Self {
        Self { survivors: Some(survivors), ..self }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn target(&self) -> &Epoch {
        &self.target
    }

    pub fn is_recovery(&self) -> bool {
        self.survivors.is_some()
    }

    pub fn is_sealing(&self) -> bool {
        self.trust.is_none()
    }

    /// Whether it can go on, now that these are the epochs. Otherwise it must begin again, or is not needed.
    pub fn fits(&self, epochs: &Epochs) -> bool {
        // A recovery reads every survivor, so it loses nothing if a rival takes over from some earlier epochs.
        let is_covered = |earlier: BTreeSet<Epoch>| {
            earlier == self.earlier || (self.is_recovery() && earlier.is_subset(&self.earlier))
        };
        epochs.is_pending(&self.target) && (!self.is_sealing() || is_covered(epochs.before(&self.target)))
    }

    /// The keepers that this phase needs to hear from, if those that are `present` answer.
    pub fn subjects(&self, present: &[Process]) -> Vec<Process> {
        match &self.survivors {
            _ if !self.is_sealing() => self.target.keepers().to_vec(),
            Some(survivors) => survivors.clone(),
            None => {
                let mut subjects = Vec::new();
                for epoch in &self.earlier {
                    let is_steady = epoch.is_quorum(|keeper| present.contains(keeper));
                    subjects.extend(epoch.keepers().iter().filter(|one| !is_steady || present.contains(one)));
                }
                subjects
            }
        }
    }

    /// What to ask of whoever is at this address, if anything is left. The `digest` is that of the epochs.
    pub fn question(&self, peer: PeerId, epochs: &Epochs, digest: u64) -> Option<Question> {
        // After a restart the address has two entries, and it is not known which is the later.
        let done = self.done.iter().filter(|(process, _)| process.peer == peer).map(|(_, &done)| done);
        let buckets = !done.reduce(|one, other| one & other).unwrap_or(0);
        let mut digests = self.digests.clone();
        digests.retain(|&index, _| buckets >> index & 1 == 1);
        let shortfalls = self.shortfalls.iter().filter(|(process, _)| process.peer == peer);
        let lacking = shortfalls.flat_map(|(_, shortfall)| shortfall.jobs.keys());
        let lacking = lacking.filter_map(|&job| Some((job, self.wanted.get(job)?, *self.holders.get(&job)?)));
        let floors = lacking.clone().filter(|(.., holder)| self.floored.contains(holder));
        let mut floors: Vec<_> = floors.map(|(job, mark, _)| (job, mark)).collect();
        // In the order in which the next page will list them.
        floors.sort_by_key(|&(job, _)| Bucket::of(job).bit());
        floors.truncate(FLOORS_AT_ONCE);
        let (marks, flooring) = match self.is_recovery() && self.is_sealing() {
            true => (Marks::WithFiles, Some(Flooring::Lift)),
            false => (Marks::All, (!floors.is_empty()).then_some(Flooring::Lay(floors))),
        };
        let fetch = lacking
            .filter(|(_, mark, _)| mark.end.is_none() && (mark.cost < Cost::MAX || mark.bound > Some(0)))
            .collect();
        let call = Call { round: self.round, epochs: digest, is_brief: false };
        let charge = || Some(Box::new(Charge { epochs: epochs.clone(), fetch, flooring }));
        (buckets != 0).then(|| Question { call, buckets, marks, lists: true, digests, charge: charge() })
    }

    /// Stops waiting for what these peers hold to be copied. Only an operator can lift a floor, so they should be
    /// peers that still answer.
    pub fn lay_floors(&mut self, holders: BTreeSet<PeerId>) {
        self.floored = holders;
    }

    /// Returns whether it has come any further.
    pub fn on_page(&mut self, from: PeerId, page: &Page) -> bool {
        if page.echo.round != self.round {
            return false;
        }
        let mut finished = page.same | page.listed;
        let process = Process { peer: from, identity: page.identity, incarnation: page.incarnation };
        if self.is_sealing() {
            *self.alike.entry(process).or_default() |= page.same;
            for &(job, mark) in &page.marks {
                let before = self.wanted.get(job).unwrap_or(mark);
                self.wanted.set(job, Some(before.join(mark)));
                if mark.has_better_tree_than(before) || before.join(mark) == mark {
                    self.holders.insert(job, from);
                }
            }
        } else {
            let held: BTreeMap<JobId, Mark> = page.marks.iter().copied().collect();
            let listed = Bucket::all().filter(|bucket| bucket.is_in(page.listed));
            let lacking = listed.flat_map(|bucket| self.wanted.within(bucket)).filter_map(|(job, wanted)| {
                let held = held.get(&job).copied();
                held.is_none_or(|held| !held.covers(wanted)).then_some((job, held))
            });
            let lacking: BTreeMap<_, _> = lacking.collect();
            lacking.keys().for_each(|&job| finished &= !Bucket::of(job).bit());
            let shortfall = self.shortfalls.entry(process).or_default();
            shortfall.listed = (shortfall.listed | page.listed) & !finished;
            shortfall.jobs.retain(|&job, _| !Bucket::of(job).is_in(page.same | page.listed));
            shortfall.jobs.extend(lacking);
        }
        let done = self.done.entry(process).or_default();
        std::mem::replace(done, *done | finished) != *done
    }

    /// Returns what it took on trust, once the target may be installed. `epochs` must take in what every page has
    /// told.
    pub fn advance(&mut self, epochs: &Epochs, disks: &Disks) -> Option<&Trust> {
        if !self.fits(epochs) {
            return None;
        }
        if self.is_sealing() {
            self.trust = Some(self.seal(disks)?);
            debug_assert!(
                epochs.before(&self.target).is_subset(&self.earlier),
                "every known rival is sealed"
            );
            let raised = self.wanted.differing_buckets(Buckets::MAX, &self.digests);
            self.digests = self.wanted.bucket_sums();
            self.done = std::mem::take(&mut self.alike);
            self.done.values_mut().for_each(|done| *done &= !raised);
            self.round = self.round.wrapping_add(1);
        }
        self.trust.as_ref().filter(|_| self.is_filled() || is_planted(Flaw::InstallsEmpty))
    }

    fn is_filled(&self) -> bool {
        Bucket::all().all(|bucket| {
            let is_done = |keeper: &Process| self.done.get(keeper).is_some_and(|&done| bucket.is_in(done));
            let shortfall =
                |keeper: &Process| self.shortfalls.get(keeper).filter(|it| bucket.is_in(it.listed));
            let is_stored = |(job, wanted): (JobId, Mark)| {
                let has_it = |it: &Shortfall| {
                    it.jobs.get(&job).is_none_or(|held| held.is_some_and(|held| held.covers(wanted)))
                };
                self.target.is_quorum(|keeper| is_done(keeper) || shortfall(keeper).is_some_and(has_it))
            };
            // A quorum must have synced the proposal, even if there is no job.
            self.target.is_quorum(is_done)
                || (self.target.is_quorum(|keeper| is_done(keeper) || shortfall(keeper).is_some())
                    && self.wanted.within(bucket).all(is_stored))
        })
    }

    /// Stops waiting for verdicts that cannot have been acknowledged, since every earlier quorum has a keeper that
    /// lacks them. One job that the keepers cannot copy must not hold up all others. Returns whether there were any.
    pub fn give_up_on_the_unacknowledged(&mut self, is_last_resort: bool, disks: &Disks) -> bool {
        if self.is_sealing() || self.is_recovery() {
            return false;
        }
        let mut any = false;
        for job in self.shortfalls.values().flat_map(|it| it.jobs.keys()).copied().collect::<BTreeSet<_>>() {
            let lackers = self.shortfalls.iter().filter(|(_, shortfall)| shortfall.jobs.contains_key(&job));
            // A floor keeps what two old disks would rule out.
            let has_run_throughout = |one| self.earlier.iter().any(|epoch| epoch.keepers().contains(one));
            let lackers = lackers.map(|(one, _)| one).filter(|one| is_last_resort || has_run_throughout(one));
            let lackers: Vec<Process> = lackers.copied().collect();
            let most = self.shortfalls.values().filter_map(|it| *it.jobs.get(&job)?).reduce(Mark::join);
            if most != self.wanted.get(job)
                && self.earlier.iter().all(|epoch| disks.rule_out(epoch, &lackers, job))
            {
                self.wanted.set(job, most);
                any = true;
            }
        }
        any
    }

    pub fn would_pass_over(&self, disks: &Disks) -> bool {
        let done = self.heard();
        self.is_sealing()
            && !self.is_recovery()
            && self.earlier.iter().any(|epoch| disks.would_pass_over(epoch, &done))
    }

    fn heard(&self) -> Vec<Process> {
        self.done.keys().copied().filter(|process| self.is_done(process)).collect()
    }

    fn seal(&mut self, disks: &Disks) -> Option<Trust> {
        if let Some(survivors) = &self.survivors {
            return survivors.iter().all(|survivor| self.is_done(survivor)).then(Trust::default);
        }
        let done = self.heard();
        let (mut trust, mut lost) = (Trust::default(), BTreeSet::new());
        for epoch in self.earlier.iter().filter(|epoch| !epoch.is_quorum(|keeper| self.is_done(keeper))) {
            let is_heard = |keeper: &Process| done.iter().any(|one| disks.has_disk_of(one, keeper));
            lost.extend(disks.seal(epoch, &done, |job| self.wanted.get(job))?);
            for &keeper in epoch.keepers().iter().filter(|keeper| !self.is_done(keeper)) {
                if is_heard(&keeper) { &mut trust.restarted } else { &mut trust.unheard }.insert(keeper);
            }
        }
        for job in lost {
            self.wanted.set(job, Some(Mark::of_lost_job()));
            self.holders.insert(job, self.me);
        }
        Some(trust)
    }

    fn is_done(&self, process: &Process) -> bool {
        self.done.get(process) == Some(&Buckets::MAX)
    }
}

pub fn has_disk(present: &[Process], keeper: &Process) -> bool {
    present.iter().any(|one| one.identity == keeper.identity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_goes_on_when_a_rival_takes_over_the_founding_that_needed_none() {
        let [live, lost] = [[1, 1, 0], [0, 2, 2]].map(|shape| Epoch::first(Epoch::keepers_for_test(shape)));
        let survivors = live.keepers().to_vec();
        let target = live.next(live.foundings() | lost.foundings(), survivors.clone()).recovered();
        let mut epochs = Epochs::with_installed(live.clone());
        epochs.merge(&Epochs::with_pending(target.clone()));
        let recovery = Handover::new(target.clone(), &epochs, survivors[0].peer, JobSet::default(), 0)
            .with_survivors(survivors.clone());
        epochs.merge(&Epochs::with_installed(target.next(live.foundings().clone(), survivors)));
        assert!(recovery.fits(&epochs));
    }
}
