//! One round of questions to the keepers, which reads and writes nothing but the marks of their jobs.
//!
//! Whatever a quorum had stored before the round began is in some answer. So is every revocation, since the host lets
//! no message overtake one.

use super::holdings::files_on_disk;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::job_set::{Bucket, JobSet};
use crate::base::message::{Body, Buckets, Call, Marks, Page, Question, Span};
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{Founding, JobId, PeerId, Process};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

pub struct Canvass {
    round: u64,
    buckets: Buckets,
    marks: Marks,
    /// Other peers that it asks.
    pub guests: BTreeSet<PeerId>,
    /// As they were when it began. If they change, a new keeper may have answered before the handover reached it.
    epochs: Epochs,
    /// What this peer held then, which spares the keepers listing the same.
    own: JobSet<Mark>,
    digests: BTreeMap<u8, u64>,
    answers: BTreeMap<Process, Answer>,
    /// Those that have answered for all of the buckets.
    heard: Vec<Process>,
    /// The foundings of whose keepers those are a quorum.
    quorate: BTreeSet<Founding>,
}

#[derive(Default)]
struct Answer {
    same: Buckets,
    listed: Buckets,
    marks: BTreeMap<JobId, Mark>,
}

impl Canvass {
    pub fn new(buckets: Buckets, marks: Marks, epochs: &Epochs, jobs: &Jobs, out: &mut Outbox) -> Self {
        let all = jobs.all().take_while(|_| buckets != 0).filter(|job| !job.is_hollow());
        let held =
            all.map(|job| (job.id, job.verdict().mark())).chain(jobs.buried().take_while(|_| buckets != 0));
        let own: JobSet<Mark> = match marks {
            Marks::Files(_) => files_on_disk(false, jobs, out),
            _ => held.filter(|&(job, mark)| Bucket::of(job).is_in(buckets) && marks.include(mark)).collect(),
        };
        let (round, epochs, digests) = (out.rng.random(), epochs.clone(), own.bucket_sums());
        let (guests, answers, heard, quorate) = Default::default();
        Self { round, buckets, marks, guests, epochs, own, digests, answers, heard, quorate }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    /// Whom it asks. The gateways are the largest peers, and may have a file that is too large for the keepers.
    pub fn witnesses(&self, overlay: &Overlay, out: &Outbox) -> BTreeSet<PeerId> {
        let (detector, keepers) = (overlay.detector(out), self.epochs.all().flat_map(Epoch::keepers));
        let gateways = overlay.gateways().filter(|_| matches!(self.marks, Marks::Files(_)));
        keepers
            .flat_map(|keeper| detector.addresses_of(keeper))
            .chain(gateways)
            .chain(self.guests.iter().copied())
            .collect()
    }

    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The buckets that are left to ask of whoever is at this address, unless it has been heard.
    pub fn left_for(&self, peer: PeerId) -> Option<Buckets> {
        let answers = self.answers.iter().filter(|(process, _)| process.peer == peer);
        let done = answers.map(|(_, answer)| answer.same | answer.listed).reduce(|one, other| one & other);
        (done != Some(self.buckets)).then(|| self.buckets & !done.unwrap_or(0))
    }

    pub fn ask(&self, peers: &[PeerId], buckets: Buckets, out: &mut Outbox) {
        let call = Call { round: self.round, epochs: self.epochs.digest(), is_brief: true };
        let (marks, digests) = (self.marks, self.digests.clone());
        let question = Question { call, buckets, marks, lists: true, digests, charge: None };
        out.send_to_all(peers, Body::Canvass(question));
    }

    /// Returns whether it has come any further.
    pub fn on_page(&mut self, from: PeerId, page: &Page, out: &Outbox) -> bool {
        let process = Process { peer: from, identity: page.identity, incarnation: page.incarnation };
        if page.echo.round != self.round || self.heard.contains(&process) {
            return false;
        }
        let answer = self.answers.entry(process).or_default();
        let new = self.buckets & !(answer.same | answer.listed);
        answer.same |= page.same & new;
        answer.listed |= page.listed & new;
        answer.marks.extend(page.marks.iter().copied().filter(|&(job, _)| Bucket::of(job).is_in(new)));
        if answer.same | answer.listed == self.buckets {
            self.heard.push(process);
            let is_quorate = |&founding: &Founding| {
                self.epochs.has_quorums(founding, |keeper| self.heard.contains(keeper))
                    && self.epochs.chain(founding).iter().any(|epoch| epoch.spans_enough_sites(out.config()))
            };
            self.quorate = self.epochs.foundings().into_iter().filter(is_quorate).collect();
        }
        (page.same | page.listed) & new != 0
    }

    pub fn heard(&self) -> &[Process] {
        &self.heard
    }

    pub fn has_quorum(&self, founding: Founding) -> bool {
        self.quorate.contains(&founding)
    }

    /// Of every founding, and so for every job that there can be.
    pub fn has_all_quorums(&self) -> bool {
        !self.quorate.is_empty() && self.quorate == self.epochs.foundings()
    }

    /// Whether a keeper of every quorum has answered, and so all that was acknowledged is in some answer. Half will do.
    pub fn meets_all_quorums(&self) -> bool {
        let is_met = |epoch: &Epoch| epoch.meets_every_quorum(|keeper| self.heard.contains(keeper));
        !self.heard.is_empty() && self.epochs.all().all(is_met)
    }

    /// Whether each keeper has answered, or another peer in its place. They may be no quorum, but nobody knows more.
    pub fn has_heard_all(&self) -> bool {
        let is_heard = |keeper: &Process| {
            self.heard.iter().any(|one| one.identity == keeper.identity || one.peer == keeper.peer)
        };
        !self.heard.is_empty() && self.epochs.all().flat_map(Epoch::keepers).all(is_heard)
    }

    /// Whether some disk of every quorum has been heard, and so every revocation that has succeeded. After a blackout
    /// that comes before any quorum of boots. An operator's recovery gives up on the epochs before it.
    pub fn has_revocations(&self, founding: Founding) -> bool {
        let mut epochs = self.epochs.chain(founding);
        if epochs.is_empty() {
            epochs.extend(self.epochs.all());
        }
        let recoveries = epochs.iter().map(|epoch| epoch.recoveries()).max();
        let is_heard = |keeper: &Process| self.heard.iter().any(|one| one.identity == keeper.identity);
        let is_met =
            |epoch: &&Epoch| Some(epoch.recoveries()) < recoveries || epoch.meets_every_quorum(is_heard);
        !epochs.is_empty() && epochs.iter().all(is_met)
    }

    /// The same for any founding. Another may be gone for good.
    pub fn has_met_every_quorum(&self) -> bool {
        self.epochs.foundings().into_iter().any(|founding| self.has_revocations(founding))
    }

    /// Whether the keepers' disks that have answered from these addresses are a quorum of every epoch.
    pub fn has_disks_of_quorums_at(&self, peers: &[PeerId]) -> bool {
        let is_there = |keeper: &Process| {
            self.heard.iter().any(|one| one.identity == keeper.identity && peers.contains(&one.peer))
        };
        !self.heard.is_empty() && self.epochs.all().all(|epoch| epoch.is_quorum(is_there))
    }

    /// What each peer that has been heard holds of the job.
    pub fn marks(&self, job: JobId) -> impl Iterator<Item = (&Process, Option<Mark>)> + Clone {
        let own = self.own.get(job);
        self.heard.iter().map(move |process| {
            let answer = &self.answers[process];
            (process, if Bucket::of(job).is_in(answer.same) { own } else { answer.marks.get(&job).copied() })
        })
    }

    /// The most that they hold of it together.
    pub fn mark(&self, job: JobId) -> Option<Mark> {
        self.marks(job).filter_map(|(_, mark)| mark).reduce(Mark::join)
    }

    /// All that any of them may hold.
    pub fn jobs(&self) -> BTreeSet<JobId> {
        let own = self.own.within(Span::ALL).map(|(job, _)| job);
        own.chain(self.answers.values().flat_map(|answer| answer.marks.keys().copied())).collect()
    }
}
