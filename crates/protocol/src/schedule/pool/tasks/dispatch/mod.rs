//! The planner's side: which helper runs which task.
//!
//! All of it is hints. Helpers of the planner's own site come first. A task whose lease runs out is given again, and one
//! that is slow is given to a second helper as well, once none is left to begin. So is one that would be dear to lose, while
//! half of the fleet is idle (journal/large-jobs.md).

mod choosing;
#[cfg(test)]
mod tests;

use super::leases::{Helper, Pace};
use super::shipping::{Shipping, enclosures};
use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{GATEWAYS, MOST_RETURNS, SMALL_OUTPUT_BYTES};
use crate::overlay::Overlay;
use crate::truth::Job;
use crate::{JobId, PeerId, Time};
use search::tasks::{Name, Task};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Dispatch {
    job: JobId,
    /// It began from a draft, so an earlier planner may have left outputs on a disk.
    is_successor: bool,
    open: BTreeMap<Name, Open>,
    /// The open tasks that nobody holds, in the order in which they go.
    waiting: BTreeMap<Place, Name>,
    serial: u64,
    /// Those that have just been posted, and have a [home](Self::home).
    new: Vec<Name>,
    /// This peer is among them, for its own threads.
    helpers: BTreeMap<PeerId, Helper>,
    shipping: Shipping,
    /// When the batch was posted.
    began: Time,
    pace: Pace,
    offered: Option<Time>,
    recalled: Time,
    /// When to ask the other sites what earlier jobs have left. A site with threads for all tasks is quicker without.
    asks_abroad: Option<Time>,
    /// As a deputy: when it last asked its planner for outputs.
    asked_planner: Time,
    /// Who ran which for the last planner, until this one has posted it too.
    inherited: BTreeMap<Name, PeerId>,
    /// Of the fleet, as its presolve is told.
    pub threads: usize,
    /// Those of its helpers in this site.
    threads_at_home: usize,
    /// Those of the machine that has most.
    widest: usize,
    /// Whether another peer has been given any task.
    pub has_shared: bool,
}

/// The longest come first, and then those that were posted first.
type Place = (Reverse<Option<Duration>>, u64);

struct Open {
    task: Task,
    place: Place,
    posted: Time,
    /// The planner has nothing else to do, so its pool's threads are free.
    is_awaited: bool,
    /// Which of its inputs travel with it.
    is_enclosed: Vec<bool>,
    holders: Vec<PeerId>,
    /// How many helpers have given it back.
    returns: u32,
}

impl Dispatch {
    pub fn new(job: &Job) -> Self {
        Self { job: job.id, is_successor: job.plans.held().is_some(), ..Self::default() }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many tasks are out. A sweep walks them.
    pub fn given(&self) -> usize {
        self.open.len() - self.waiting.len()
    }

    fn ask_for_outputs(&self, peers: &[PeerId], tasks: impl Iterator<Item = Name>, out: &mut Outbox) {
        let tasks = Vec::from_iter(tasks.filter(|task| task.is_reusable() || self.is_successor));
        if !tasks.is_empty() {
            out.send_to_all(peers, Body::Tasks(self.job, Tasks::WantOutputs(out.config().boot(), tasks)));
        }
    }

    pub fn post(&mut self, tasks: Vec<Task>, overlay: &Overlay, out: &mut Outbox) {
        let gateways =
            overlay.usable(out.me().site).iter().copied().take(if self.is_successor { GATEWAYS } else { 1 });
        let mut holders = Vec::from_iter(gateways);
        holders.extend(
            (holders.is_empty() || self.is_successor && !holders.contains(&out.me())).then_some(out.me()),
        );
        self.ask_for_outputs(&holders, tasks.iter().map(Task::name), out);
        self.asks_abroad = Some(out.now() + out.timing.steal());
        self.widest =
            overlay.roster.all().filter(|it| !it.is_lost(out)).map(|it| it.threads()).max().unwrap_or(1);
        if tasks.iter().any(|task| task.threads() > 1) {
            self.offered = self.offered.filter(|&at| out.since(at) < out.timing.moment());
        }
        if self.open.is_empty() {
            (self.began, self.pace.usual, self.offered) = (out.now(), None, None);
            self.asked_planner = Time::ZERO;
        }
        for (is_enclosed, task) in enclosures(&tasks).into_iter().zip(tasks) {
            if !self.open.contains_key(&task.name()) {
                self.serial += 1;
                let place = (Reverse(task.guess()), self.serial);
                self.waiting.insert(place, task.name());
                self.new.extend(self.shipping.home(&task).map(|_| task.name()));
                self.open.insert(
                    task.name(),
                    Open {
                        task,
                        place,
                        posted: out.now(),
                        is_awaited: false,
                        is_enclosed,
                        holders: Vec::new(),
                        returns: 0,
                    },
                );
            }
        }
        self.adopt(out);
    }

    /// As a deputy. It was not sent those that came before it was appointed, and keeps few that come before their tasks.
    pub fn catch_up_with(&mut self, planner: PeerId, out: &mut Outbox) {
        if !self.open.is_empty() && out.since(self.asked_planner) >= out.timing.deputys_question() {
            self.asked_planner = out.now();
            let tasks = self.open.keys().copied().collect();
            out.send(planner, Body::Tasks(self.job, Tasks::WantOutputs(out.config().boot(), tasks)));
        }
    }

    /// Whether some task will end only if the planner runs it.
    pub fn is_stranded(&self, out: &Outbox) -> bool {
        let first = self.waiting.values().next().map(|name| &self.open[name]);
        let is_unaided = || self.helpers.iter().all(|(&peer, it)| peer == out.me() || it.held().is_empty());
        first.is_some_and(|it| out.since(it.posted) > out.timing.lease() && is_unaided())
            || self.open.values().any(|it| it.returns >= MOST_RETURNS)
    }

    pub fn long_leases(&self, out: &Outbox) -> Vec<(Name, PeerId)> {
        let others = self.helpers.iter().filter(|(peer, _)| **peer != out.me());
        let leases = others.flat_map(|(&peer, helper)| helper.held().iter().map(move |it| (peer, it)));
        let long = leases.filter(|(_, (_, lease))| out.since(lease.given) >= out.timing.retry());
        long.map(|(peer, (&name, _))| (name, peer)).collect()
    }

    pub fn inherit(&mut self, leases: Vec<(Name, PeerId)>, out: &mut Outbox) {
        self.inherited = leases.into_iter().filter(|&(_, peer)| peer != out.me()).collect();
        self.began = out.now();
        self.adopt(out);
    }

    fn adopt(&mut self, out: &mut Outbox) {
        for (name, peer) in
            Vec::from_iter(self.inherited.extract_if(.., |name, _| self.open.contains_key(name)))
        {
            self.hold(name, peer, out);
            out.send(peer, Body::Tasks(self.job, Tasks::Adopt(out.config().boot(), name)));
        }
    }

    /// Ends a task that an `author` has run, with an output of so many bytes, or that is not wanted. Returns whether it was open.
    pub fn close(&mut self, name: Name, author: Option<(PeerId, usize)>, out: &mut Outbox) -> bool {
        let (author, output) = (author.map(|it| it.0), author.map_or(0, |it| it.1));
        let Some(open) = self.open.remove(&name) else { return false };
        self.waiting.remove(&open.place);
        for holder in open.holders {
            match Some(holder) == author {
                true => self.shipping.on_finished(&open.task, holder, out),
                false => self.shipping.window(holder).forget(holder, name),
            }
            let Some(helper) = self.helpers.get_mut(&holder) else { continue };
            match helper.release(name) {
                Some(lease) if Some(holder) == author => {
                    self.pace.note(&open.task, out.since(lease.given), lease.threads, output);
                    (helper.heard, helper.finished) = (out.now(), out.now());
                    if lease.threads > 1 && self.shipping.home(&open.task).is_some() {
                        helper.finished_wide = Some(out.now());
                    }
                    if output > SMALL_OUTPUT_BYTES && holder != out.me() {
                        out.send(holder, Body::Tasks(self.job, Tasks::Withdraw(name)));
                    }
                }
                _ if holder != out.me() => out.send(holder, Body::Tasks(self.job, Tasks::Withdraw(name))),
                _ => {}
            }
        }
        true
    }

    pub fn close_all(&mut self, out: &mut Outbox) {
        Vec::from_iter(self.open.keys().copied())
            .into_iter()
            .for_each(|name| _ = self.close(name, None, out));
    }

    pub fn on_ask(&mut self, from: PeerId, ask: Tasks, out: &mut Outbox) {
        let Tasks::Ask { threads, held, awaited, returned } = ask else { return };
        let helper = self.helpers.entry(from).or_default();
        (helper.threads, helper.heard) = (threads as usize, out.now());
        for name in held {
            if !awaited.contains(&name) {
                self.shipping.window(from).on_arrived(from, name, out);
            }
            helper.renew(name, out);
            if !self.open.contains_key(&name) {
                out.send(from, Body::Tasks(self.job, Tasks::Withdraw(name)));
            }
        }
        for name in returned {
            self.open.entry(name).and_modify(|open| open.returns += 1);
            self.release(name, from);
        }
    }

    /// The planner runs this one itself, so it waits for all that it posted with it.
    pub fn on_began(&mut self, name: Name, out: &Outbox) {
        if let Some(&Open { posted, is_awaited: false, .. }) = self.open.get(&name) {
            self.open.values_mut().for_each(|open| open.is_awaited |= open.posted == posted);
        }
        self.hold(name, out.me(), out);
    }

    pub fn hold(&mut self, name: Name, holder: PeerId, out: &Outbox) {
        let Some(open) = self.open.get_mut(&name).filter(|open| !open.holders.contains(&holder)) else {
            return;
        };
        open.holders.push(holder);
        self.waiting.remove(&open.place);
        self.helpers.entry(holder).or_default().hold(&open.task, out);
    }

    pub fn release(&mut self, name: Name, holder: PeerId) {
        self.helpers.entry(holder).and_modify(|helper| _ = helper.release(name));
        self.shipping.window(holder).forget(holder, name);
        let Some(open) = self.open.get_mut(&name) else { return };
        open.holders.retain(|&other| other != holder);
        if open.holders.is_empty() {
            self.waiting.insert(open.place, name);
        }
    }

    /// Once a beat.
    pub fn end_lapsed_leases(&mut self, out: &Outbox) {
        let has_lapsed = |moment| out.since(moment) > out.timing.silence();
        let leases =
            self.helpers.iter().flat_map(|(&peer, helper)| helper.held().iter().map(move |it| (peer, it)));
        let lapsed = leases.filter(|&(peer, (_, lease))| peer != out.me() && has_lapsed(lease.renewed));
        for (name, peer) in Vec::from_iter(lapsed.map(|(peer, (&name, _))| (name, peer))) {
            self.release(name, peer);
        }
        self.shipping.review(self.open.values().map(|open| &open.task), out);
        self.helpers.retain(|_, helper| !helper.held().is_empty() || !has_lapsed(helper.heard));
    }
}
