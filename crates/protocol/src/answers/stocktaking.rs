//! Takes an [`Inventory`]: one canvass says which jobs there are, and the next whose disks have their files and searches.
//!
//! A busy fleet always has a file on its way. So if any is missing somewhere, the disks are asked once more, a beat
//! later, about the same jobs.

use super::canvass::Canvass;
use super::canvasses::{Canvasses, Share};
use crate::base::inventory::{FileCopy, Holding, Inventory, SearchCopy};
use crate::base::message::{Buckets, Marks};
use crate::base::outbox::Outbox;
use crate::base::read_backs::Occasion;
use crate::base::verdict::Mark;
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{JobId, PeerId, Process, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Stocktaking {
    /// Whom it asks beside the keepers and gateways.
    guests: Vec<PeerId>,
    /// Set if the disks are to be read back.
    occasion: Option<Occasion>,
    /// The canvass that is under way, and when it was asked for.
    asked: Option<(Share, Time)>,
    jobs: Option<Vec<JobId>>,
    /// What the first look at the disks found, and when to look again.
    first: Option<(Inventory, Time)>,
}

impl Stocktaking {
    pub fn with(guests: Vec<PeerId>, occasion: Option<Occasion>) -> Self {
        Self { guests, occasion, ..Self::default() }
    }

    /// From the `deadline` on, it makes do with any quorum's word.
    pub fn advance(
        &mut self,
        deadline: Time,
        canvasses: &mut Canvasses,
        known: &Jobs,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Option<Inventory> {
        let is_late = out.is_due(deadline);
        if let Some((_, again)) = self.first.as_ref() {
            if is_late {
                return self.first.take().map(|(first, _)| first);
            } else if !out.is_due(*again) {
                return None;
            }
        }
        let marks = if self.jobs.is_some() { Marks::Files(self.occasion) } else { Marks::All };
        let (share, asked) = self.asked.get_or_insert((Share::default(), out.now()));
        if share.is_new() && self.jobs.is_some() {
            canvasses.ask_for(share, Buckets::MAX, marks, true);
            canvasses.invite(share, &self.guests);
        }
        let canvass =
            canvasses.ask_for(share, Buckets::MAX, marks, true).filter(|it| it.has_all_quorums())?;
        let Some(jobs) = &self.jobs else {
            overlay.probes.ask(canvass.witnesses(overlay, out), out);
            (self.jobs, self.asked) = (Some(listed(canvass)), None);
            return self.advance(deadline, canvasses, known, overlay, out);
        };
        let is_done = |&peer: &PeerId| {
            !overlay.detector(out).is_well(peer)
                || (canvass.left_for(peer).is_none() && overlay.probes.unanswered_since(peer).is_none())
        };
        let has_all = canvass.witnesses(overlay, out).iter().all(is_done)
            && self.guests.iter().all(|&guest| canvass.left_for(guest).is_none());
        if !has_all && !is_late && !out.is_due(*asked + out.timing.probe()) {
            return None;
        }
        let inventory = count(jobs, canvass, known, overlay, out);
        let is_even = inventory.jobs.keys().all(|holders| {
            holders.iter().filter(|(_, it)| it.file == FileCopy::Sound).count() == inventory.heard.len()
        });
        if is_even || is_late || self.first.is_some() {
            return Some(inventory);
        }
        (self.first, self.asked) = (Some((inventory, out.timer(out.timing.beat))), None);
        None
    }
}

/// But for those that a quorum lacks, which nobody can have been shown.
fn listed(canvass: &Canvass) -> Vec<JobId> {
    let is_listed = |&job: &JobId| {
        let lacks = |keeper: &Process| canvass.marks(job).any(|(one, mark)| one == keeper && mark.is_none());
        canvass.mark(job).is_some_and(|mark| !mark.is_forgotten())
            && (canvass.marks(job).all(|(_, mark)| mark.is_some())
                || !canvass.epochs().all().all(|epoch| epoch.is_quorum(lacks)))
    };
    canvass.jobs().into_iter().filter(is_listed).collect()
}

fn count(listed: &[JobId], canvass: &Canvass, known: &Jobs, overlay: &Overlay, out: &Outbox) -> Inventory {
    let (mut jobs, mut legacies) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for job in canvass.jobs().into_iter().chain(listed.iter().copied()).collect::<BTreeSet<_>>() {
        let is_forgotten = canvass.mark(job).is_some_and(Mark::is_forgotten);
        let holding = |mark: Option<Mark>| mark.filter(|mark| !mark.is_forgotten()).map(Holding::of_mark);
        let holders = Box::<[_]>::from_iter(
            canvass.marks(job).filter_map(|(&holder, mark)| Some((holder, holding(mark)?))),
        );
        if !is_forgotten && listed.binary_search(&job).is_ok() {
            jobs.entry(holders).or_default().push(job);
        } else if holders.iter().any(|(_, it)| is_forgotten || it.search == SearchCopy::Pending) {
            legacies.push((holders, job));
        }
    }
    let (detector, epochs) = (overlay.detector(out), canvass.epochs());
    Inventory {
        jobs,
        legacies,
        searched: listed
            .iter()
            .filter_map(|&job| Some((job, age_of_search(job, known, overlay, out)?)))
            .collect(),
        heard: canvass.heard().to_vec(),
        steady: canvass.heard().iter().copied().filter(|one| detector.is_steady(one)).collect(),
        epochs: epochs.all().cloned().collect(),
        is_changing: epochs.all().count() > epochs.installed().count(),
        sites_to_store: out.config().sites_to_store(),
    }
}

/// At most. `None` if the job has none.
fn age_of_search(id: JobId, known: &Jobs, overlay: &Overlay, out: &Outbox) -> Option<Duration> {
    let Some(job) = known.get(id) else { return (!known.knows(id)).then_some(Duration::MAX) };
    // News of a job, and of a peer's life, takes time. A job from the disk may count its age from the boot.
    let age = out.since(job.submitted()) + out.timing.fresh();
    job.may_have_search().then_some(if age < out.since(overlay.roster.booted) { age } else { Duration::MAX })
}
