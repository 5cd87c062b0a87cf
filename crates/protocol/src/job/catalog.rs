//! The jobs that a peer knows, and how news of them spreads.
//!
//! A peer sends its neighbours a summary whenever its copy of a job changes, and they ask for what they lack.
//! Every beat also carries a digest of all summaries, so that lost news is repaired for ever.

use super::{Downloads, Job};
use crate::fleet::Overlay;
use crate::message::{Body, Summary};
use crate::outbox::Outbox;
use crate::register::Mark;
use crate::{Digest, JobId, Key, MAX_BLOB_BYTES, Note, PeerId, Spec, Time, codec};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const BUCKETS: usize = 8;
const MOST_JOBS: usize = 100_000;
const MOST_TEXT_BYTES: usize = 1024;

/// Digests of the summaries, in buckets so that a difference does not resend them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog([[u8; 4]; BUCKETS]);

fn bucket(job: JobId) -> usize {
    usize::from(job.0[0]) % BUCKETS
}

#[derive(Default)]
pub struct Jobs {
    all: BTreeMap<JobId, Job>,
    running: BTreeSet<JobId>,
    /// Those that wait for a timer, and so are advanced at every tick. Old jobs cost nothing between requests.
    awake: BTreeSet<JobId>,
    /// Those that an event has touched since they were last advanced.
    touched: BTreeSet<JobId>,
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Option<&Job> {
        self.all.get(&job)
    }

    pub fn wake(&mut self, job: JobId) -> Option<&mut Job> {
        self.all.get_mut(&job).inspect(|_| _ = self.touched.insert(job))
    }

    pub fn all(&self) -> impl Iterator<Item = &Job> {
        self.all.values()
    }

    pub fn running(&self) -> impl Iterator<Item = &Job> {
        self.running.iter().filter_map(|job| self.all.get(job)).filter(|job| job.is_running())
    }

    pub fn for_each_running(&mut self, mut visit: impl FnMut(&mut Job)) {
        for job in &self.running {
            self.all.get_mut(job).filter(|job| job.is_running()).map(&mut visit);
        }
    }

    /// The job with this spec, which is added if it is new and valid.
    pub fn learn(&mut self, spec: Spec, out: &mut Outbox) -> Option<&mut Job> {
        let id = spec.id();
        if !self.all.contains_key(&id) && self.all.len() < MOST_JOBS && spec.is_valid(out) {
            self.all.insert(id, Job::new(spec, None, out));
            self.running.insert(id);
        }
        self.wake(id)
    }

    pub fn restore(&mut self, key: Key, bytes: &[u8], out: &mut Outbox) {
        match Job::from_record(key, bytes, out) {
            Some(job) => {
                self.touched.insert(job.id);
                self.running.extend(job.is_running().then_some(job.id));
                self.all.insert(job.id, job);
            }
            None => {
                out.note(Note::Trouble { job: None, message: format!("ignored the damaged record {key}") })
            }
        }
    }

    pub fn wake_for_timers(&mut self) {
        self.touched.append(&mut self.awake);
    }

    pub fn advance(&mut self, overlay: &Overlay, downloads: &mut Downloads, out: &mut Outbox) {
        for id in std::mem::take(&mut self.touched) {
            let Some(job) = self.all.get_mut(&id) else { continue };
            if job.advance(overlay, downloads, out) {
                self.awake.insert(id);
            }
            if !job.is_running() {
                self.running.remove(&id);
            }
        }
    }

    pub fn catalog(&self) -> Catalog {
        let mut catalog = Catalog::default();
        for job in self.all.values() {
            let sum = &mut catalog.0[bucket(job.id)];
            *sum = (u32::from_le_bytes(*sum) ^ job.announcements.digest).to_le_bytes();
        }
        catalog
    }

    pub fn repair(&self, to: PeerId, mine: Catalog, theirs: Catalog, out: &mut Outbox) {
        if mine != theirs {
            let differs = |job: &&Job| mine.0[bucket(job.id)] != theirs.0[bucket(job.id)];
            let mut summaries = self.all().filter(differs).map(|job| job.summary(out)).collect::<Vec<_>>();
            while !summaries.is_empty() {
                let batch = summaries.split_off(summaries.len().saturating_sub(256));
                out.send(to, Body::Summaries(batch));
            }
        }
    }

    pub fn on_summary(
        &mut self,
        from: PeerId,
        summary: Summary,
        downloads: &mut Downloads,
        out: &mut Outbox,
    ) {
        let Summary { spec, elapsed, has_file, plan, ended, settled } = summary;
        let Some(job) = self.learn(spec, out) else { return };
        job.was_submitted_ago(elapsed, out);
        job.on_file_offer(from, has_file, downloads, out);
        if let Some(offer) = plan {
            job.on_plan_offer(from, offer, downloads, out);
        }
        if let Some(mark) = ended {
            if !job.verdict.mark().covers(mark) {
                job.announcements.wanted = Some((from, mark));
            }
            if let Some(how) = settled.filter(|_| mark.is_final()) {
                job.reading.record(mark, how);
            }
        }
    }
}

impl Spec {
    pub(crate) fn is_valid(&self, out: &Outbox) -> bool {
        let text = self.options.name.len().max(self.options.settings.len());
        self.file.length as usize <= MAX_BLOB_BYTES && text <= MOST_TEXT_BYTES && self.ticket.is_valid(out)
    }
}

/// What two peers with the same copy of a job agree on: its file, its plan, its end, and whether it is settled.
type Gist = (bool, Option<super::PlanOffer>, Option<Mark>, bool);

#[derive(Default)]
pub struct Announcements {
    gist: Option<Gist>,
    digest: u32,
    /// A neighbour with a greater verdict.
    wanted: Option<(PeerId, Mark)>,
    next_ask: Time,
}

impl Job {
    /// Whether another peer says that the job is over, so that there is no point in rescuing its work.
    pub fn is_said_to_have_ended(&self) -> bool {
        self.announcements.wanted.is_some()
    }

    pub(super) fn on_file_offer(
        &self,
        from: PeerId,
        has_file: bool,
        downloads: &mut Downloads,
        out: &Outbox,
    ) {
        if has_file && !self.file.is_held() && !self.verdict.mark().is_forgotten() {
            downloads.offer(self.id, self.spec.file, from, out);
        }
    }

    fn summary(&self, out: &Outbox) -> Summary {
        let (has_file, plan, ended, _) = self.gist();
        let (spec, elapsed) = (self.spec.clone(), self.elapsed(out));
        Summary { spec, elapsed, has_file, plan, ended, settled: self.settled() }
    }

    fn gist(&self) -> Gist {
        let ended = Some(self.verdict.mark()).filter(|mark| mark.end.is_some());
        (
            self.file.is_held(),
            self.search.as_ref().map(|search| search.offer),
            ended,
            self.settled().is_some(),
        )
    }

    /// Returns whether a verdict has yet to be asked for.
    pub(super) fn announce(&mut self, overlay: &Overlay, out: &mut Outbox) -> bool {
        let gist = self.gist();
        if self.announcements.gist.replace(gist) != Some(gist) {
            let [a, b, c, d, ..] = Digest::of(&codec::encode(&(self.id, gist))).0;
            self.announcements.digest = u32::from_le_bytes([a, b, c, d]);
            out.multicast(overlay.links(), Body::Summaries(vec![self.summary(out)]));
        }
        let mine = self.verdict.mark();
        self.announcements.wanted.take_if(|(_, theirs)| mine.covers(*theirs));
        let Some((from, theirs)) = self.announcements.wanted else { return false };
        if theirs.cost < mine.cost && self.file.instance.is_none() {
            self.file.need_instance(out);
            out.timer(out.timing.moment());
            return self.file.is_held();
        }
        if out.is_due(self.announcements.next_ask) {
            self.announcements.wanted = None;
            self.announcements.next_ask = out.now + out.timing.moment();
            out.send(from, Body::WantVerdict(self.id));
        }
        true
    }
}
