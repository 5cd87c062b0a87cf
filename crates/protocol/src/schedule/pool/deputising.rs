//! A large job's planner has a **deputy**: a [standby](super::standby) in its own site, which is sent every output.
//!
//! A successor that starts cold must first parse the file and rebuild all that the draft leaves out, while the whole
//! fleet waits. The deputy has done that, and has posted the same tasks. It takes the presolve once its planner has been
//! silent for a `probe`, and the helpers go on with the tasks that they hold. journal/deputy.md has the figures.

use super::Pool;
use super::deputies::{Deputy, Duty};
use super::division::threads_elsewhere;
use super::means::{has_machine_to_itself, within_memory};
use super::seconding::following;
use super::task::Task;
use super::tasks::dispatch::Dispatch;
use super::workers::{Slot, State};
use crate::base::message::{Appointment, Body, Subtree, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{HELPERS_FOR_A_DEPUTY, HELPERS_TO_KEEP_A_DEPUTY};
use crate::overlay::Overlay;
use crate::spread::rescuer;
use crate::truth::{Job, Jobs};
use crate::{Note, Order, PeerId};
use std::collections::BTreeMap;

/// The planner's side.
impl Pool {
    pub fn appoint_deputies(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let mut former = std::mem::take(&mut self.deputies.appointed);
        let planning = self.workers.iter().filter(|slot| !slot.is_dismissed() && !slot.is_aborted());
        let mut presolves = BTreeMap::from_iter(planning.filter_map(|slot| match slot.task {
            Task::Presolve { generation, means, .. } => Some((slot.job, (generation, means.helpers))),
            _ => None,
        }));
        let paused = former.iter().filter(|(job, _)| self.presolves.is_paused(**job));
        presolves.extend(paused.map(|(&job, deputy)| (job, (deputy.generation, deputy.helpers))));
        // Those of presolves that have left this peer are told nothing, and so take over.
        for (id, (generation, helpers)) in presolves {
            let Some(job) = jobs.get(id).filter(|job| job.fit.is_large()) else { continue };
            let former = former.remove(&id);
            let least = if former.is_some() { HELPERS_TO_KEEP_A_DEPUTY } else { HELPERS_FOR_A_DEPUTY };
            // A presolve that is short of memory is told of no helpers, and may post tasks all the same.
            let is_worth_it = threads_elsewhere(overlay, out) >= least * jobs.running().count();
            let stays = former.as_ref().filter(|it| is_worth_it && out.since(it.heard) < out.timing.probe());
            let Some(mut deputy) =
                stays.map(|it| Deputy { generation, helpers, ..it.clone() }).or_else(|| {
                    former.iter().for_each(|it| out.send(it.peer, Body::Tasks(id, Tasks::Dismissal)));
                    let peer = next_candidate(job, former.as_ref().map(|it| it.peer), overlay, out)?;
                    let new = Deputy {
                        peer,
                        heard: out.now(),
                        next_call: out.now(),
                        generation,
                        helpers,
                        word: Default::default(),
                        is_rescuer: false,
                    };
                    is_worth_it.then_some(new)
                })
            else {
                continue;
            };
            if out.is_due(deputy.next_call) {
                deputy.next_call = out.timer(out.timing.retry());
                let leases =
                    self.exchange.dispatches.get(&id).map(|it| it.long_leases(out)).unwrap_or_default();
                let appointment =
                    Appointment { boot: out.config().boot(), generation, helpers: helpers as u32, leases };
                out.send(deputy.peer, Body::Tasks(id, Tasks::Appointment(appointment)));
            }
            deputy.is_rescuer = rescuer(overlay, out).is_some_and(|(peer, _)| peer == deputy.peer);
            self.deputies.appointed.insert(id, deputy);
        }
    }
}

/// Gateways come first, since they have the file parsed.
fn next_candidate(job: &Job, after: Option<PeerId>, overlay: &Overlay, out: &Outbox) -> Option<PeerId> {
    let suits = |peer: &PeerId| {
        *peer != out.me() && overlay.roster.get(*peer).is_some_and(|it| job.fit.suits(it.capacity()))
    };
    let able = Vec::from_iter(overlay.usable(out.me().site).iter().copied().filter(suits));
    let next = able.iter().position(|&peer| Some(peer) == after).map_or(0, |place| place + 1);
    able.get(next).or(able.first()).copied()
}

/// The deputy's side.
impl Pool {
    pub(super) fn on_appointment(
        &mut self,
        planner: PeerId,
        job: &Job,
        appointment: Appointment,
        out: &mut Outbox,
    ) {
        let is_free = self.deputies.duty.as_ref().is_none_or(|duty| {
            duty.job == job.id
                && (duty.planner == planner || duty.appointment.generation < appointment.generation)
        });
        let plans_it =
            self.workers.any(|slot| slot.job == job.id && slot.is_active() && slot.task.is_planner());
        if is_free && !plans_it && self.may_deputise(job) {
            self.deputies.duty = Some(Duty { job: job.id, planner, appointment, heard: out.now() });
            out.send(planner, Body::Tasks(job.id, Tasks::Following(following(job))));
        }
    }

    fn may_deputise(&self, job: &Job) -> bool {
        job.is_running()
            && job.search().is_none()
            && job.fit.takes_work()
            && job.hints.restrictions == Default::default()
            && !job.fit.needs_the_whole_peer
            && self.throttle.limit().is_none()
            && self.takes_presolves()
    }

    /// It runs beside any other work, on one thread unless the fleet can spare the machine. Returns whether this peer has such a duty.
    pub(super) fn deputise(&mut self, jobs: &mut Jobs, out: &mut Outbox) -> bool {
        let Some(duty) = &self.deputies.duty else { return false };
        let (id, planner, helpers) = (duty.job, duty.planner, duty.appointment.helpers as usize);
        let Some(job) = jobs.get(id).filter(|job| self.may_deputise(job)) else {
            self.deputies.duty = None;
            return false;
        };
        self.standby = Some(id);
        self.exchange.dispatches.entry(id).and_modify(|it| it.catch_up_with(planner, out));
        let threads = if has_machine_to_itself(job, helpers, out) { out.threads() } else { 1 };
        let wanted = within_memory(job, threads, helpers, out);
        for slot in self.workers.iter_mut().filter(|slot| slot.state() == State::Standby) {
            match &mut slot.task {
                _ if slot.job != id => slot.abort(out),
                Task::Presolve { means, .. } if *means != wanted => {
                    *means = wanted;
                    slot.order(Order::Means(wanted), out);
                }
                _ => {}
            }
        }
        let has_begun = self.workers.any(|slot| slot.job == id && slot.task.is_planner());
        // One thread to linger in is left for a worker that yields.
        if !has_begun && job.is_in_work() && self.workers.len() <= out.threads() && out.threads() > 0 {
            self.start_standby(id, wanted, jobs, out);
        }
        true
    }

    /// Queues the presolve here once its planner has fallen silent. Until then a rescue is likely to be a mistake.
    pub(super) fn succeed_silent_planner(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        if let Some(duty) = self.deputies.duty.as_mut().filter(|_| out.has_just_woken()) {
            duty.heard = out.now();
        }
        let Some(duty) = self.deputies.duty.take_if(|duty| out.is_due(duty.heard + out.timing.probe()))
        else {
            return;
        };
        let follows = |slot: &&Slot| slot.job == duty.job && slot.state() == State::Standby;
        let Some(followed) = self.workers.iter().find(follows).map(|slot| out.since(slot.since)) else {
            return;
        };
        let is_open = |job: &&mut Job| !job.plans.awaits_search() && !job.hints.may_have_ended();
        let Some(job) = jobs.wake(duty.job).filter(is_open) else { return };
        // It bids as a planner that takes its claim back, and so beats whoever has rescued the presolve meanwhile.
        // That is its one bid in this contest, so a planner that was only late outbids it.
        job.hints.service.add(followed);
        job.hints.service.planned += followed;
        job.hints.reclaimed = out.now();
        let rival = job.hints.claims(None).and_then(|claims| claims.live(out).next());
        let last = rival.map_or(0, |(_, lease)| lease.generation).max(duty.appointment.generation);
        let bid = last.saturating_add(2 + followed.div_duration_f64(out.timing.beat) as u32);
        self.queue.push(job, Subtree::default(), bid, out);
        job.hints.hurry();
        let dispatch = self.exchange.dispatches.entry(job.id).or_insert_with(|| Dispatch::new(job));
        dispatch.inherit(duty.appointment.leases, out);
        out.stats.rescued += 1;
        let boots = vec![duty.appointment.boot];
        out.note(Note::Rescued { job: job.id.to_string(), subtrees: 1, holders: vec![duty.planner], boots });
    }
}
