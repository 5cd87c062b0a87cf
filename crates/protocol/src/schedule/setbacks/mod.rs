//! One machine's trouble is that machine's (rule 11).
//!
//! A peer cannot tell whether it or the work is at fault, so it tries the work on others. It tells the fleet,
//! passes the work to a peer that has not failed at it, and rests. The job is [set aside](super::set_aside) only when no peer is left
//! that might do the work.

mod candidates;
mod evidence;
mod rest;

pub use candidates::has_memory;

use super::Pool;
use super::victim::give;
use crate::base::activity::Activity;
use crate::base::holder::Holder;
use crate::base::message::{Body, Setback, SetbackReport};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LONGEST_MESSAGE, SMALL_GIFT, TRIES_WHILE_SOME_ARE_AWAY};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs, Restrictions};
use crate::{Assignment, Death, JobId, Note, PeerId, Time};
use candidates::Candidates;
use evidence::{Evidence, is_done};
use rand::Rng;
use rest::Rest;
use search::Failure;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Setbacks {
    cases: BTreeMap<JobId, Case>,
    rest: Rest,
    serial: u64,
}

#[derive(Default)]
struct Case {
    evidence: Evidence,
    resting_until: Time,
    failed_to_load: bool,
    runs_alone: bool,
    has_passed_on: bool,
    next_report: Time,
    /// Whether the evidence has changed since it was last weighed.
    is_fresh: bool,
}

impl Setbacks {
    pub fn on_success(&mut self) {
        self.rest.succeed();
    }

    /// The deaths of this peer's last few boots, oldest first.
    pub fn on_deaths(&mut self, deaths: Vec<Death>, out: &mut Outbox) {
        for Death { cause, mut during } in deaths {
            // Loading takes a moment, so a death within it is hardly a coincidence.
            if during.iter().any(|assignment| assignment.activity == Activity::Load) {
                during.retain(|assignment| assignment.activity == Activity::Load);
            }
            self.record(during, &cause, true, out);
        }
    }

    fn record(&mut self, during: Vec<Assignment>, message: &str, is_death: bool, out: &mut Outbox) {
        let suspects: BTreeSet<JobId> = during.iter().map(|assignment| assignment.job).collect();
        let (was_well, is_clear) = (self.rest.is_well(), suspects.len() == 1);
        self.rest.fail(suspects.into_iter().collect(), out);
        out.stats.setbacks += 1;
        let failed_at: BTreeSet<_> = during.into_iter().flat_map(|work| work.failed_at(is_death)).collect();
        for (job, activity) in failed_at {
            let case = self.cases.entry(job).or_default();
            // A task needs no file, so it does not show that this peer has loaded one.
            if activity != Activity::Search {
                case.failed_to_load = activity == Activity::Load;
            }
            // A job can do without its heuristics.
            let times = u8::from(is_clear && (is_death || activity != Activity::Search));
            let message = message.chars().take(LONGEST_MESSAGE).collect();
            let times =
                case.evidence.add_own(Setback { activity, times, was_well, is_death, message }, out.now());
            // Suspects come back at different times, so that they are not loaded together again.
            let stretch = if is_clear { 1.0 } else { out.rng.random_range(1.0..1.5) };
            let rest = self.rest.length(times, out);
            case.resting_until = if is_death && times >= TRIES_WHILE_SOME_ARE_AWAY {
                // Peers that die in step would leave none who knows how long they have waited for the absent.
                out.now() + rest.mul_f64(out.rng.random_range(0.5..1.0))
            } else {
                case.resting_until.max(out.now() + rest.mul_f64(stretch))
            };
            (case.next_report, case.is_fresh) = (Time::ZERO, true);
        }
    }

    pub fn on_report(
        &mut self,
        from: PeerId,
        report: SetbackReport,
        jobs: &Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let Some(job) = jobs.get(report.job).filter(|job| job.is_running()) else { return };
        let case = self.cases.entry(job.id).or_default();
        if report.boot != Holder::me(out) && case.evidence.hear(&report, out.now()) {
            case.is_fresh = true;
            spread(report, Some(from), job, overlay, out);
        }
    }

    pub fn advance(
        &mut self,
        on_beat: bool,
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) {
        let failures = jobs.take_failures();
        let has_just_failed = !failures.is_empty();
        for (assignment, Failure(message)) in failures {
            let doing = assignment.activity.in_words();
            out.note(Note::trouble(assignment.job, format!("this peer failed while {doing}: {message}")));
            self.record(vec![assignment], &message, false, out);
        }
        let is_unfit = self.cases.iter().any(|(&id, case)| {
            case.failed_to_load && jobs.get(id).is_some_and(|job| job.is_running() && job.search().is_none())
        });
        overlay.cannot_load = is_unfit;
        if self.cases.is_empty() {
            return;
        }
        self.report(jobs, overlay, out);
        self.weigh(on_beat, jobs, out);
        self.impose_restrictions(jobs, out);
        // Only once a beat, or work would race round a fleet in which everyone rests.
        if on_beat || has_just_failed {
            self.hand_on(pool, jobs, overlay, out);
        }
        self.pass_to_untried_site(pool, jobs, overlay, out);
        if on_beat {
            self.cases.retain(|&id, case| {
                case.evidence.forget_before(out.now() - out.timing.setback_memory());
                let is_open =
                    !case.evidence.is_empty() && jobs.mark(id).is_none_or(|mark| mark.end.is_none());
                is_open || jobs.get(id).is_some_and(|job| job.hints.restrictions != Restrictions::default())
            });
        }
    }

    fn report(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        for (&id, case) in &mut self.cases {
            // A peer that has just booted has nobody to tell yet.
            if let Some(job) = jobs.get(id).filter(|job| job.is_running() && out.now() >= case.next_report)
                && overlay.links().next().is_some()
            {
                self.serial += 1;
                case.next_report = out.now() + out.timing.setback_repeat();
                let (peer, boot, setbacks) = (out.me(), Holder::me(out), case.evidence.own().to_vec());
                let report = SetbackReport {
                    job: id,
                    peer,
                    identity: out.identity(),
                    boot,
                    serial: self.serial,
                    watched: case.evidence.watched(out.now()),
                    setbacks,
                };
                spread(report, None, job, overlay, out);
            }
        }
    }

    fn weigh(&mut self, on_beat: bool, jobs: &Jobs, out: &Outbox) {
        let me = out.me();
        for (&id, case) in &mut self.cases {
            if !(std::mem::take(&mut case.is_fresh) || on_beat) {
                continue;
            }
            let job = jobs.get(id).filter(|job| job.is_running());
            case.runs_alone = job.is_some_and(|job| {
                let mut deaths = case.evidence.standing(job, me).filter(|(_, setback)| setback.is_death);
                deaths.any(|(peer, setback)| peer == me || setback.activity.is_handed_on())
            });
        }
    }

    /// Why the job should be set aside, if no peer that this one knows of is left to try it.
    pub fn blame(&mut self, job: &Job, overlay: &Overlay, out: &Outbox) -> Option<String> {
        let evidence = &mut self.cases.get_mut(&job.id)?.evidence;
        evidence.follow_moves(&overlay.detector(out).members());
        evidence.blame(job, out.me(), &Candidates::new(job, evidence.watched(out.now()), overlay, out))
    }

    fn impose_restrictions(&self, jobs: &mut Jobs, out: &mut Outbox) {
        let from_all = self.rest.is_from_all_jobs(out);
        let ids: Vec<JobId> = jobs.running().map(|job| job.id).chain(self.cases.keys().copied()).collect();
        for id in ids {
            let mut restrictions = Restrictions { resting: from_all, ..Restrictions::default() };
            if let Some(case) = self.cases.get(&id) {
                let resting = !out.is_due(case.resting_until);
                restrictions.resting |= resting;
                (restrictions.unloaded, restrictions.alone) =
                    (resting && case.failed_to_load, case.runs_alone);
            }
            if jobs.get(id).is_some_and(|job| job.hints.restrictions != restrictions)
                && let Some(job) = jobs.wake(id)
            {
                job.hints.restrictions = restrictions;
            }
        }
    }

    /// Idle peers would steal it, but sick peers are the idlest of all.
    fn hand_on(&self, pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        jobs.for_each_running(|job| {
            while job.hints.restrictions.resting
                && pool.queue.len_of(job.id) > 0
                && let Some(receiver) = self.receiver(job, overlay, out)
                && give(receiver, job, SMALL_GIFT, pool, out)
            {}
        });
    }

    /// A dead peer's presolve is rescued in its own site, and might kill all of that before another site had tried it.
    /// Each peer does this once, since that site may be unable to take it.
    fn pass_to_untried_site(
        &mut self,
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        for id in pool.queue.jobs().collect::<Vec<_>>() {
            let Some((case, job)) = self.cases.get(&id).zip(jobs.wake(id)) else { continue };
            let tried: BTreeSet<_> =
                case.evidence.standing(job, out.me()).map(|(peer, _)| peer.site).collect();
            if job.search().is_none()
                && !case.has_passed_on
                && tried.contains(&out.me().site)
                && let Some(receiver) =
                    self.receiver(job, overlay, out).filter(|peer| !tried.contains(&peer.site))
                && give(receiver, job, SMALL_GIFT, pool, out)
            {
                self.cases.entry(id).and_modify(|case| case.has_passed_on = true);
            }
        }
    }

    /// The peer that has failed least, in the site that has. `None` if all have failed more than this one.
    fn receiver(&self, job: &Job, overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
        let me = out.me();
        let standing = self.cases.get(&job.id).into_iter().flat_map(|case| case.evidence.standing(job, me));
        let mut failures: BTreeMap<PeerId, u8> = BTreeMap::new();
        for (peer, setback) in standing {
            let most = failures.entry(peer).or_default();
            *most = setback.times.max(*most);
        }
        let of_peer = |peer| failures.get(&peer).copied().unwrap_or(0);
        let of_site = |site| failures.keys().filter(|peer| peer.site == site).count();
        let others = (0..out.config().sites).flat_map(|site| overlay.usable(site)).copied();
        let others = others.filter(|&peer| has_memory(peer, job, overlay));
        others.filter(|&peer| peer != me && of_peer(peer) <= of_peer(me)).min_by_key(|&peer| {
            (of_peer(peer), of_site(peer.site), peer.site != me.site, out.rng.random::<u32>())
        })
    }
}

/// Floods what still stands of a report. A leaf may never learn that the rest is done, but its parents do.
fn spread(mut report: SetbackReport, from: Option<PeerId>, job: &Job, overlay: &Overlay, out: &mut Outbox) {
    report.setbacks.retain(|setback| !is_done(&setback.activity, job));
    if !report.setbacks.is_empty() {
        out.multicast(overlay.links().filter(|&peer| Some(peer) != from), Body::Setbacks(report));
    }
}
