//! A new job's presolve is pushed at once to the machine that has the fewest for its threads.
//!
//! A presolve takes all the threads that it finds, so an idle machine comes before a spare thread here. What a peer knows
//! of the others is late, so one that turns out to be no better off passes the presolve on. Each says that it has taken
//! it, and one that is silent costs a `retry` and not a lease. Stealing evens out whatever this gets wrong.
//!
//! A running presolve that shares its machine moves in the same way, if it loses little, but only to a machine that is idle.
//! Others may have chosen the same, so it goes on here until it has been taken.

use super::Pool;
use super::queue::End;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::holder::Holder;
use crate::base::message::{Body, Placed, Subtree, Taken};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LARGE_FILE_BYTES, MOST_PLACEMENTS};
use crate::overlay::Overlay;
use crate::spread::{summary, tell_all};
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use rand::seq::SliceRandom;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Placement {
    unanswered: BTreeMap<JobId, Sent>,
    /// Peers that have passed a presolve on to this one, or have not taken one, and until when they get none.
    shunned: BTreeMap<PeerId, Time>,
    /// The last large file that a client brought, and when. Two in a row are a batch, which keeps this peer reading.
    last_upload: Option<(JobId, Time)>,
    reads_until: Time,
}

struct Sent {
    to: PeerId,
    generation: u32,
    is_running: bool,
    due: Time,
}

struct Machine {
    peer: PeerId,
    threads: usize,
    presolves: usize,
    is_idle: bool,
    /// A gateway or a keeper parses every job's file, ahead of its own presolve.
    has_duties: bool,
}

impl Placement {
    pub fn on_submission(&mut self, job: &mut Job, pool: &mut Pool, out: &Outbox) {
        if job.spec.file.length > LARGE_FILE_BYTES
            && let Some((last, at)) = self.last_upload.replace((job.id, out.now()))
            && out.since(at) < out.timing.slice()
        {
            self.reads_until = out.now() + out.timing.slice();
            pool.to_place.insert(last);
        }
        self.on_arrival(job, 0, pool, out);
    }

    fn on_arrival(&mut self, job: &mut Job, generation: u32, pool: &mut Pool, out: &Outbox) {
        pool.queue.push(job, Subtree::default(), generation, out);
        job.hints.hurry();
        pool.to_place.extend((generation < MOST_PLACEMENTS).then_some(job.id));
    }

    pub fn on_placed(
        &mut self,
        from: PeerId,
        job: &mut Job,
        generation: u32,
        pool: &mut Pool,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        if pool.takes_presolves() {
            self.on_arrival(job, generation, pool, out);
            self.shunned.insert(from, out.now() + out.timing.first_claim());
            out.send(from, Body::Taken(Taken { job: job.id, by: Holder::me(out), generation }));
            // The gateway fetches the file first once it has this claim, which a relay drops until it knows the job.
            if let Some(&gateway) = overlay.usable(out.me().site).first()
                && out.is_abroad(from)
                && overlay.is_leaf()
            {
                out.send(gateway, Body::Summaries(vec![summary(job, true, out)]));
                tell_all(gateway, job, overlay, out);
            }
        }
    }

    /// The taker's own claim may reach a gateway before the job does, and be dropped. A roll call then finds it here.
    pub fn on_taken(
        &mut self,
        Taken { job, by, generation }: Taken,
        pool: &mut Pool,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) {
        if self
            .unanswered
            .get(&job)
            .is_some_and(|sent| sent.generation == generation && sent.to.site == by.site)
        {
            self.unanswered.remove(&job);
            pool.release(job, generation, out);
            if let Some(claims) = jobs.wake(job).and_then(|job| job.hints.claims_mut(None)) {
                claims.claim_for(by, &[], generation, out);
            }
        }
    }

    pub fn advance(
        &mut self,
        on_beat: bool,
        pool: &mut Pool,
        jobs: &mut Jobs,
        epochs: &Epochs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        for (id, sent) in Vec::from_iter(self.unanswered.extract_if(.., |_, sent| out.is_due(sent.due))) {
            self.shunned.insert(sent.to, out.now() + out.timing.fresh());
            if let Some(job) = jobs.wake(id).filter(|_| !sent.is_running) {
                self.on_arrival(job, sent.generation.saturating_add(1), pool, out);
            }
        }
        let mut due = std::mem::take(&mut pool.to_place);
        if on_beat {
            self.shunned.retain(|_, until| out.now() < *until);
            due.extend(jobs.running().map(|job| job.id));
        }
        let each_has_a_machine = !due.is_empty() && jobs.running().count() <= overlay.roster.len();
        let is_reading = out.now() < self.reads_until;
        let is_here =
            |job: &Job| is_unplanned(job) && !self.unanswered.get(&job.id).is_some_and(|it| it.is_running);
        let is_free_to_go = |job: &&Job| {
            let waits = pool.queue.len_of(job.id) > 0 && pool.workers_on(job.id) == 0;
            is_here(job)
                && if waits {
                    !pool.is_kept_from_thieves(job, out)
                } else {
                    pool.could_move(job, each_has_a_machine, out)
                        || (is_reading && pool.has_just_begun(job, out))
                }
        };
        let mut due = Vec::from_iter(due.into_iter().filter_map(|job| jobs.get(job)).filter(is_free_to_go));
        if due.is_empty() || pool.is_leaving() {
            return;
        }
        // One that is said to have ended may be due, though it is not listed as running.
        let mut held = jobs.running().filter(|job| is_here(job) && pool.holds(job.id)).count().max(due.len());
        // The largest files get the nearest machines, and the nearest is this one unless it has a presolve already.
        due.sort_by_key(|job| Reverse(job.spec.file.length));
        if held == due.len() {
            due.rotate_left(1);
        }
        let due = Vec::from_iter(due.into_iter().map(|job| job.id));
        let mut machines = self.machines(jobs, epochs, overlay, out);
        for id in due {
            let Some(job) = jobs.wake(id) else { continue };
            let is_running = pool.workers_on(id) > 0;
            let threads = if is_running || pool.takes_presolves() { out.threads() } else { 0 };
            let is_better = |one: &&mut Machine| {
                let is_idle = one.is_idle && one.presolves == 0;
                let has_fewer = (threads == 0 || one.presolves * threads < (held - 1) * one.threads)
                    && (!is_running || (is_idle && one.threads * held > threads));
                let is_calmer =
                    is_idle && !one.has_duties && !out.is_abroad(one.peer) && one.threads >= threads;
                (has_fewer || (is_reading && is_calmer))
                    && overlay.roster.get(one.peer).is_some_and(|member| job.fit.suits(member.capacity()))
            };
            // The bits of floats that are not negative are in their order.
            let best = machines.iter_mut().filter(is_better).min_by_key(|one| {
                let load = one.presolves as f64 / one.threads as f64;
                (load.to_bits(), out.is_abroad(one.peer), !one.is_idle, Reverse(one.threads), one.has_duties)
            });
            if let Some(best) = best.filter(|best| self.send(job, best.peer, pool, out)) {
                (best.presolves, held) = (best.presolves + 1, held - 1);
            }
        }
    }

    /// The others, in random order, so that peers which place jobs at the same moment seldom choose alike.
    fn machines(&self, jobs: &Jobs, epochs: &Epochs, overlay: &Overlay, out: &mut Outbox) -> Vec<Machine> {
        let mut presolves = BTreeMap::<PeerId, usize>::new();
        for job in jobs.running().filter(|job| is_unplanned(job)) {
            let sent_to = self.unanswered.get(&job.id).map(|sent| sent.to);
            if let Some(holder) = sent_to.or_else(|| overlay.roster.peer_of(job.hints.presolver(out)?)) {
                *presolves.entry(holder).or_default() += 1;
            }
        }
        let is_welcome = |peer: &PeerId| self.shunned.get(peer).is_none_or(|&until| out.now() >= until);
        let keepers = epochs.all().flat_map(Epoch::keepers).map(|keeper| keeper.peer);
        let on_duty = BTreeSet::from_iter(keepers.chain(overlay.gateways()));
        let usable = out.config().sites_in_use().flat_map(|site| overlay.whole_site(site, out));
        let members = usable
            .filter(|peer| *peer != out.me() && is_welcome(peer))
            .filter_map(|peer| overlay.roster.get(peer));
        let mut machines =
            Vec::from_iter(members.filter(|member| !member.is_unfit()).map(|member| Machine {
                peer: member.peer,
                threads: member.threads(),
                presolves: presolves.get(&member.peer).copied().unwrap_or(0),
                is_idle: member.is_idle(),
                has_duties: on_duty.contains(&member.peer),
            }));
        machines.shuffle(&mut out.rng);
        machines
    }

    /// With its summary, so that it need not wait for the job's own news, and can fetch the file from here.
    fn send(&mut self, job: &mut Job, to: PeerId, pool: &mut Pool, out: &mut Outbox) -> bool {
        let running = pool.generation_of_presolve(job.id);
        let queued = running.is_none().then(|| pool.queue.pop(job, End::Shallowest, out)).flatten();
        pool.note_gift(job, queued.as_slice(), out);
        let Some(own) = running.or(queued.map(|(_, generation)| generation)) else { return false };
        let (generation, is_running) = (own.saturating_add(1), running.is_some());
        let file_at = job.hints.file_at.filter(|_| !job.file.is_held());
        out.send(
            to,
            Body::Placed(Box::new(Placed {
                summary: summary(job, true, out),
                file_at,
                generation,
                is_running,
            })),
        );
        self.unanswered
            .insert(job.id, Sent { to, generation, is_running, due: out.timer(out.timing.retry()) });
        true
    }
}

fn is_unplanned(job: &Job) -> bool {
    job.is_running() && job.search().is_none()
}

#[test]
fn a_presolve_that_is_not_listed_as_running_is_counted_as_held() {
    use crate::base::message::{Beat, Body, Digests, Envelope};
    let (mut out, mut theirs) = (Outbox::for_test(0, 1), Outbox::for_test(0, 2));
    let (mut overlay, mut other) = (Overlay::default(), Overlay::default());
    let digests = Digests { catalog: Default::default(), epochs: 0 };
    theirs.add_seed(out.me().address);
    other.seeds = crate::overlay::Seeds::new(&[out.me().address]);
    other.beat(digests, true, &mut theirs);
    let as_beat = |effect| -> Option<Beat> {
        let crate::Effect::Send { message, .. } = effect else { return None };
        let Envelope { body: Body::Beat(beat), .. } = crate::base::wire::decode(&message)? else {
            return None;
        };
        Some(beat)
    };
    let beat = theirs.take_effects().into_iter().find_map(as_beat).unwrap();
    overlay.on_beat(theirs.me(), &beat, digests, &mut out);
    overlay.beat(digests, true, &mut out);
    assert_eq!(overlay.usable(0).len(), 2);

    // It is said to have ended, and its file is not here.
    let (mut placement, mut pool, mut jobs) = <(Placement, Pool, Jobs)>::default();
    let job = jobs.learn(crate::Spec::blank(0), &mut out).unwrap();
    placement.on_submission(job, &mut pool, &out);
    job.hints.is_history = true;
    jobs.advance(false, &mut out, |_, _| false);
    assert_eq!(jobs.running().count(), 0);
    placement.advance(false, &mut pool, &mut jobs, &Epochs::default(), &overlay, &mut out);
    assert!(placement.unanswered.is_empty(), "it is this peer's only one, and so stays");
}
