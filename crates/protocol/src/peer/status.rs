//! How the peer stands, as its host may ask at any time.

use super::Peer;
use crate::answers::DiskPast;
use crate::base::tuning::CLOCK_OFFSET;
use crate::base::verdict::Mark;
use crate::spread::catch_up::NotReady;
use crate::truth::{Held, Job, Search, job_sample};
use crate::{
    BlobId, Census, Founding, Identity, JobId, JobSample, KeepersView, MemberView, PeerId, RunningJob, Stats,
    Status, Time,
};
use search::Ledger;
use std::collections::BTreeSet;

impl Peer {
    pub fn stats(&self, now: Time) -> Stats {
        let mut stats = self.out.stats.clone();
        stats.busy_micros += self.busy_micros_until(now + CLOCK_OFFSET);
        stats.disk_error = self.out.any_disk_trouble().map(String::from);
        stats.queued = self.schedule.queued();
        stats.running_jobs = self.jobs.running().filter(|job| !job.is_hollow()).count();
        stats.ledger_bytes =
            self.jobs.running().filter_map(Job::search).map(Search::encoded_bytes).max().unwrap_or(0);
        stats
    }

    /// Whether its writes have ceased to end.
    pub fn is_disk_stuck(&self) -> bool {
        self.out.writes.is_stuck()
    }

    /// Whether no job takes any of its memory.
    pub fn is_idle(&self) -> bool {
        self.jobs.running().all(Job::is_hollow)
            && self.jobs.cache.bytes(&[Held::Files, Held::Plans, Held::PlansInTransit]) == 0
            && self.out.stats.busy == 0
    }

    /// Whether jobs run, it has or is down to one thread for them, and it knows of other peers.
    pub fn is_one_thread_of_a_fleet(&self) -> bool {
        self.out.threads() == 1 && self.overlay.roster.len() > 1 && self.jobs.running().next().is_some()
    }

    /// How each running job stood at the last event or tick.
    pub fn samples(&self, except: &[JobId]) -> Vec<(JobId, JobSample)> {
        let wanted = self.jobs.running().filter(|job| !except.contains(&job.id));
        wanted.map(|job| (job.id, job_sample(job, &self.out))).collect()
    }

    pub fn census(&self) -> Census {
        let running = self.jobs.running().filter(|job| !job.is_hollow()).map(|job| RunningJob {
            job: job.id,
            options: job.options(),
            sample: job_sample(job, &self.out),
            nodes: job.nodes(),
            peers: job.holders(&self.out),
        });
        let marks =
            self.jobs.all().map(|job| job.verdict().mark()).chain(self.jobs.buried().map(|(_, mark)| mark));
        let ended = marks.filter_map(|mark| Some(mark.end?.status()));
        let ended = ended.filter(|&status| status != Status::Forgotten).collect();
        Census { is_leaf: self.overlay.is_leaf(), running: running.collect(), ended }
    }

    pub fn members(&self) -> Vec<MemberView> {
        self.overlay.detector(&self.out).members()
    }

    /// The identity that its disk had, if this boot has found that to be a copy, or damaged.
    pub fn identity_given_up(&self) -> Option<crate::Identity> {
        self.answers.identity_given_up()
    }

    /// Those that it beats with.
    pub fn neighbours(&self) -> Vec<PeerId> {
        self.overlay.links().collect()
    }

    /// The plan that this peer is searching for a job, and its parts' ledgers.
    pub fn ledgers(&self, job: JobId) -> Option<(BlobId, Vec<&Ledger>)> {
        let search = self.jobs.get(job)?.search()?;
        Some((search.offer().id, search.ledgers().collect()))
    }

    /// The tasks whose outputs it holds.
    pub fn tasks_done(&self) -> impl Iterator<Item = search::tasks::Name> {
        self.jobs.running().filter_map(|job| job.plans.outputs()).flat_map(|outputs| outputs.tasks())
    }

    pub fn options(&self, job: JobId) -> Option<crate::JobOptions> {
        self.jobs.look_at(job, |job| job.spec.options.clone())
    }

    /// Whether it knows of any job, and so may have been told something false.
    pub fn has_jobs(&self) -> bool {
        self.jobs.all().next().is_some() || self.jobs.buried().next().is_some()
    }

    /// Those that are not forgotten.
    pub fn job_count(&self) -> usize {
        self.jobs.count()
    }

    pub fn is_forgotten(&self, job: JobId) -> bool {
        self.jobs.mark(job).is_some_and(Mark::is_forgotten)
    }

    /// Of the verdict that is held here. It covers all that this peer has shown, and costs no message.
    pub fn mark(&self, job: JobId) -> Option<Mark> {
        self.jobs.mark(job)
    }

    /// The jobs that are not forgotten, with their settings.
    pub fn settings(&self) -> impl Iterator<Item = (JobId, String)> {
        self.jobs.listed().map(|(job, options)| (job, options.settings))
    }

    pub fn identity(&self) -> Identity {
        self.out.identity()
    }

    pub fn keepers(&self) -> Option<KeepersView> {
        self.answers.view(&self.jobs, &self.overlay, &self.out)
    }

    /// Of every job that needs its keepers, as far as this peer knows.
    pub fn foundings(&self) -> BTreeSet<Founding> {
        self.answers.keepers.foundings_with(&self.jobs)
    }

    pub fn knows_keepers_of(&self, founding: Founding) -> bool {
        !self.answers.keepers.epochs().chain(founding).is_empty()
    }

    pub fn disk_past(&self) -> DiskPast {
        self.answers.disk_past(&self.out)
    }

    /// Whether these peers are enough to answer for the jobs of these foundings, with no operator.
    pub fn would_suffice(&self, peers: &[DiskPast], foundings: &BTreeSet<Founding>) -> bool {
        foundings.iter().all(|&founding| self.answers.would_suffice(peers, founding, &self.jobs))
    }

    /// Whether this peer has lately heard from a second site, or in a fleet of one site from a quorum of any keepers.
    pub fn is_in_touch(&self) -> bool {
        match self.out.config().sites {
            1 => self.answers.look_reachable(&self.overlay, &self.out),
            _ => self.live_sites() >= self.out.config().sites_to_store(),
        }
    }

    pub(super) fn live_sites(&self) -> usize {
        (0..self.out.config().sites).filter(|&site| !self.overlay.usable(site).is_empty()).count()
    }

    /// Whether the fleet can rely on this peer, so that another may be taken down.
    pub fn readiness(&self) -> Result<(), NotReady> {
        let Self { out, overlay, .. } = self;
        if let Some(error) = out.any_disk_trouble() {
            return Err(NotReady::Disk(error.into()));
        } else if self.schedule.is_leaving() {
            return Err(NotReady::Leaving);
        } else if self.live_sites() < out.config().sites_to_store() {
            return Err(NotReady::OneSite);
        }
        self.holds_all()?;
        self.answers.keepers.unsteady(overlay, out).map_or(Ok(()), |why| Err(NotReady::Keepers(why)))
    }

    /// Whether its disk has all that its neighbours' do.
    fn holds_all(&self) -> Result<(), NotReady> {
        let Self { out, overlay, jobs, .. } = self;
        if self.passes.is_refilling() {
            return Err(NotReady::Fetching(jobs.count()));
        }
        self.readiness.check(overlay, out)?;
        if !self.scrub.is_done() {
            return Err(NotReady::Checking);
        }
        self.debts.check(jobs, overlay, out)
    }

    /// Before it tells others. No wait would bring what it has no room for, so the margin counts those copies apart.
    pub(super) fn judge_own_disk(&mut self) {
        self.out.is_behind = self.holds_all().is_err_and(|why| !matches!(why, NotReady::NoRoom(_)))
            || self.answers.keepers.arrears.is_copying(&self.out);
    }
}
