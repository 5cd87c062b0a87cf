//! An idle fleet does not wait for leases to run out.
//!
//! A gateway that finds no work asks the few peers that still hold some to renew their claims at once, and has
//! them probed. After a few round trips it rescues from those that have not answered, and what the rest have not renewed.
//! The other gateways are asked too, and each answer carries a ledger,
//! so the caller also sees past a dead gateway. A holder that was only slow yields, and loses the node that it is in.

use super::Pool;
use super::rescue::rescue_job;
use crate::base::claims::Lease;
use crate::base::holder::Holder;
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::base::snapshot::PlanOffer;
use crate::base::tuning::MOST_HOLDERS_CALLED;
use crate::overlay::Overlay;
use crate::spread::tell_all;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use search::Code;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct RollCall {
    open: Option<Call>,
    not_before: Time,
    /// How far each job was at its last rescue. Until it has come further it is not called again, or peers on a slow
    /// network could take one long node from each other for ever.
    rescued_at: BTreeMap<JobId, Progress>,
}

struct Call {
    jobs: BTreeSet<JobId>,
    /// What the holders had, by the leases' generations. Any other lease came with a gift, perhaps after its holder had answered.
    asked: BTreeMap<(Holder, u32), Vec<Code>>,
    opened: Time,
    closes: Time,
}

impl RollCall {
    pub fn on_call(
        &mut self,
        from: PeerId,
        about: &[JobId],
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        pool.renew_claims(jobs, out);
        let about = BTreeSet::from_iter(about);
        jobs.for_each_running(|job| {
            // Of a presolve it knows nothing that a gateway does not, unless it has held it.
            let knows = job.search().is_some() || overlay.gateway_since().is_some() || job.hints.was_held;
            if about.contains(&job.id) && knows {
                tell_all(from, job, overlay, out);
            }
        });
        // Of the idle gateways, only the first rescues.
        if from < out.me() {
            (self.open, self.not_before) = (None, out.now() + out.timing.roll_call() * 3 / 2);
        }
    }

    /// `idle_since` is when this peer began to look for work, if it has found none.
    pub fn advance(
        &mut self,
        idle_since: Option<Time>,
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) {
        let on_duty =
            overlay.gateway_since().is_some() && !out.has_just_woken() && !overlay.doubts_itself(out);
        let Some(since) = idle_since.filter(|_| on_duty) else {
            self.open = None;
            return;
        };
        if let Some(call) = self.open.take_if(|call| out.is_due(call.closes))
            && self.close(&call, pool, jobs, overlay, out)
        {
            return;
        }
        if self.open.is_none() && out.is_due(self.not_before.max(since + out.timing.steal())) {
            // The longer the holders' nodes have been running, the more a mistake costs. A planner loses nothing by one.
            let lasts = match jobs.running().all(|job| job.search().is_none()) {
                true => out.timing.roll_call_per_job() * jobs.running().count() as u32,
                false => Duration::MAX,
            };
            self.not_before = out
                .timer(lasts.min(out.since(since) / 4).clamp(out.timing.roll_call(), out.timing.silence()));
            self.open = self.call(pool, jobs, overlay, out);
        }
    }

    fn call(
        &mut self,
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Option<Call> {
        self.rescued_at.retain(|&job, at| jobs.get(job).map(progress) == Some(*at));
        let about = jobs
            .running()
            .filter(|job| job.is_worth_asking_about() && !self.rescued_at.contains_key(&job.id));
        let about: Vec<&Job> = about.collect();
        let tasks = about
            .iter()
            .flat_map(|job| job.parts().filter_map(|part| job.hints.claims(part).zip(job.trie(part))));
        let mut asked: BTreeMap<_, Vec<Code>> = BTreeMap::new();
        for (code, lease) in tasks.flat_map(|(claims, trie)| claims.wanted(trie)) {
            asked.entry((lease.holder, lease.generation)).or_default().push(code.clone());
        }
        let holders: BTreeSet<Holder> = asked.keys().map(|&(holder, _)| holder).collect();
        let presolves = about.iter().filter(|job| job.search().is_none()).count();
        if about.is_empty() || holders.len() > presolves.min(MOST_HOLDERS_CALLED) + MOST_HOLDERS_CALLED {
            return None;
        }
        let about: Vec<JobId> = about.iter().map(|job| job.id).collect();
        let holders = holders.into_iter().filter_map(|holder| overlay.roster.peer_of(holder));
        let holders: Vec<PeerId> = holders.filter(|&peer| peer != out.me()).collect();
        let mut peers: BTreeSet<PeerId> = overlay.gateways().filter(|&peer| peer != out.me()).collect();
        peers.extend(&holders);
        out.multicast(peers, Body::RollCall(about.clone()));
        overlay.probes.ask(holders, out);
        pool.renew_claims(jobs, out);
        Some(Call { jobs: about.into_iter().collect(), asked, opened: out.now(), closes: self.not_before })
    }

    /// Returns whether anything was rescued.
    fn close(
        &mut self,
        call: &Call,
        pool: &mut Pool,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> bool {
        // A renewal loses a step of age on the way, and another to rounding.
        let if_renewed = call.opened + out.timing.lease() - out.timing.age_step() * 2;
        // Its renewal comes with a ledger, which may be slower than its answer to the probe.
        let is_on_its_way = |holder: Holder| {
            overlay.roster.peer_of(holder).is_some_and(|peer| {
                let answer = overlay.probes.answer_since(peer, call.opened);
                answer.is_some_and(|answer| Holder::new(peer.site, answer.process.incarnation) == holder)
                    && !overlay.probes.has_spoken_since(peer, call.opened)
            })
        };
        let stands = |code: &Code, lease: &Lease| {
            let mut asked = call.asked.get(&(lease.holder, lease.generation)).into_iter().flatten();
            lease.expires >= if_renewed
                || !asked.any(|held| code.starts_with(held))
                || is_on_its_way(lease.holder)
        };
        // If this peer itself stood still, the answers may be waiting to be read.
        let is_timely = out.since(call.closes) < out.timing.moment();
        let first_claim =
            out.timing.first_claim() + out.timing.relay_delay() * overlay.has_relays(out).into();
        let mut any = false;
        jobs.for_each_running(|job| {
            let unclaimed_too = out.since(job.hints.watched_since()) > first_claim;
            // A large job's deputy is about to take over, and needs no parse.
            let has_deputy = job.fit.is_large() && job.search().is_none();
            let recent = out.now() + out.timing.lease() - out.timing.deputys_turn();
            let stands =
                |code: &Code, lease: &Lease| stands(code, lease) || (has_deputy && lease.expires > recent);
            // Answers about a plan that this peer did not have yet were dropped.
            if is_timely
                && job.hints.watched_since() <= call.opened
                && call.jobs.contains(&job.id)
                && rescue_job(job, &stands, |last| last.is_some() || unclaimed_too, pool, overlay, out)
            {
                self.rescued_at.insert(job.id, progress(job));
                any = true;
            }
        });
        any
    }
}

/// Its draft, or its nodes.
type Progress = (Option<PlanOffer>, Option<u64>);

fn progress(job: &Job) -> Progress {
    (job.plans.held().filter(|plan| plan.is_draft()), job.search().map(|search| search.standing().nodes))
}
