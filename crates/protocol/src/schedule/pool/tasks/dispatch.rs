//! The planner's side: which helper runs which task.
//!
//! All of it is hints. Helpers of the planner's own site come first. A task whose lease runs out is given again, and one
//! that is slow is given to a second helper as well, once none is left to begin. So is one that would be dear to lose, while
//! half of the fleet is idle (journal/large-jobs.md).

use super::leases::{Helper, Lease, Pace};
use super::offers::offer;
use super::shipping::{Shipping, enclosures};
use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{GATEWAYS, SLOW_TASK_FACTOR, TASKS_PER_THREAD};
use crate::overlay::Overlay;
use crate::truth::blocks::Blocks;
use crate::truth::{Job, Jobs};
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
    /// Who ran which for the last planner, until this one has posted it too.
    inherited: BTreeMap<Name, PeerId>,
    /// Of the fleet, as its presolve is told.
    pub threads: usize,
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
}

impl Dispatch {
    pub fn new(job: &Job) -> Self {
        Self { job: job.id, is_successor: job.plans.held().is_some(), ..Self::default() }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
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
        if self.open.is_empty() {
            (self.began, self.pace.usual, self.offered) = (out.now(), None, None);
        }
        for (is_enclosed, task) in enclosures(&tasks).into_iter().zip(tasks) {
            if !self.open.contains_key(&task.name()) {
                self.serial += 1;
                let place = (Reverse(task.guess()), self.serial);
                self.waiting.insert(place, task.name());
                self.open.insert(
                    task.name(),
                    Open {
                        task,
                        place,
                        posted: out.now(),
                        is_awaited: false,
                        is_enclosed,
                        holders: Vec::new(),
                    },
                );
            }
        }
        self.adopt(out);
    }

    pub fn long_leases(&self, out: &Outbox) -> Vec<(Name, PeerId)> {
        let others = self.helpers.iter().filter(|(peer, _)| **peer != out.me());
        let leases = others.flat_map(|(&peer, helper)| helper.held.iter().map(move |it| (peer, it)));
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

    /// Ends a task that `author` has run, or that is not wanted. Returns whether it was open.
    pub fn close(&mut self, name: Name, author: Option<PeerId>, out: &mut Outbox) -> bool {
        let Some(open) = self.open.remove(&name) else { return false };
        self.waiting.remove(&open.place);
        for holder in open.holders {
            let Some(helper) = self.helpers.get_mut(&holder) else { continue };
            match helper.held.remove(&name) {
                Some(lease) if Some(holder) == author => {
                    self.pace.note(&open.task, out.since(lease.given), lease.threads);
                    helper.heard = out.now();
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

    pub fn on_ask(
        &mut self,
        from: PeerId,
        threads: usize,
        held: &[Name],
        returned: &[Name],
        out: &mut Outbox,
    ) {
        let helper = self.helpers.entry(from).or_default();
        (helper.threads, helper.heard) = (threads, out.now());
        for &name in held {
            helper.held.entry(name).and_modify(|lease| lease.renewed = out.now());
            if !self.open.contains_key(&name) {
                out.send(from, Body::Tasks(self.job, Tasks::Withdraw(name)));
            }
        }
        returned.iter().for_each(|&name| self.release(name, from));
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
        self.helpers.entry(holder).and_modify(|helper| _ = helper.held.remove(&name));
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
            self.helpers.iter().flat_map(|(&peer, helper)| helper.held.iter().map(move |it| (peer, it)));
        let lapsed = leases.filter(|&(peer, (_, lease))| peer != out.me() && has_lapsed(lease.renewed));
        for (name, peer) in Vec::from_iter(lapsed.map(|(peer, (&name, _))| (name, peer))) {
            self.release(name, peer);
        }
        self.helpers.retain(|_, helper| !helper.held.is_empty() || !has_lapsed(helper.heard));
    }

    /// What a free thread of this peer would run. While the planner works on, the helpers have a head start.
    pub fn next_for_own_thread(&self, out: &mut Outbox) -> Option<Task> {
        let me = out.me();
        let mut is_due = |open: &Open| {
            let suits = open.task.threads().min(self.widest) <= out.threads().max(1);
            let wait = if suits { out.timing.steal() } else { out.timing.retry() };
            (open.is_awaited && suits) || out.is_due(open.posted + wait)
        };
        let next = self.waiting.values().copied().find(|name| is_due(&self.open[name]));
        let next =
            next.or_else(|| self.slow(out).into_iter().find(|name| self.open[name].holders != [me]))?;
        Some(self.open[&next].task.clone())
    }

    pub fn advance(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let mut slow = self.slow(out);
        if self.waiting.is_empty() && slow.is_empty() {
            return;
        }
        if self.asks_abroad.take_if(|at| out.is_due(*at)).is_some() {
            let abroad = out.config().sites_in_use().filter(|&site| site != out.me().site);
            let gateways = Vec::from_iter(abroad.filter_map(|site| overlay.usable(site).first().copied()));
            self.ask_for_outputs(&gateways, self.waiting.values().copied(), out);
        }
        let is_able = |&(&peer, helper): &(&PeerId, &Helper)| {
            peer != out.me() && helper.threads > 0 && out.since(helper.heard) <= out.timing.silence()
        };
        let mut able =
            Vec::from_iter(self.helpers.iter().filter(is_able).map(|(&peer, it)| (peer, it.threads)));
        able.sort_by_key(|&(peer, _)| out.is_abroad(peer));
        let all_threads: usize = able.iter().map(|(_, threads)| threads).sum();
        // Short tasks queue at their helpers, which would otherwise stand still for a round trip after each.
        let deepest =
            if self.pace.usual.is_some_and(|usual| usual < out.timing.beat) { TASKS_PER_THREAD } else { 1 };
        for depth in 1..=deepest {
            for &(peer, threads) in &able {
                while self.helpers[&peer].load() < depth * threads
                    && (depth == 1 || self.waiting.len() > all_threads)
                    && let Some(name) = self.next_for(peer, &mut slow, out)
                    && let Some(helper) = self.roomiest(name, peer, &able, out)
                {
                    self.give(name, helper, &mut jobs.blocks, out);
                }
            }
        }
        self.recall_second_copies(out);
        let tasks = self.waiting.len() + slow.len();
        if tasks > 0 && self.offered.is_none_or(|last| out.is_due(last + out.timing.retry())) {
            self.offered = Some(out.now());
            out.timer(out.timing.retry());
            let helps = |peer| self.helpers.get(&peer).is_some_and(|helper| helper.threads > 0);
            offer(self.job, (tasks, self.began), helps, jobs, overlay, out);
        }
    }

    /// Those of tasks that come with a guess may run for minutes, so they make way for any that has waited for a thread.
    fn recall_second_copies(&mut self, out: &mut Outbox) {
        let first = self.waiting.values().next().map(|name| &self.open[name]);
        if first.is_none_or(|it| {
            it.task.guess().is_none() || !out.is_due(it.posted.max(self.recalled) + out.timing.retry())
        }) {
            return;
        }
        let second =
            |(&name, open): (&Name, &Open)| Some((name, *open.holders.get(1).filter(|&&it| it != out.me())?));
        for (name, peer) in Vec::from_iter(self.open.iter().filter_map(second).take(self.waiting.len())) {
            self.release(name, peer);
            out.send(peer, Body::Tasks(self.job, Tasks::Withdraw(name)));
        }
        self.recalled = out.now();
    }

    /// The helper for a task that may want several threads, which is `first` unless another has more for it.
    /// The first to answer an offer may be the smallest, so a new task waits a little for a larger one, if there is any.
    fn roomiest(
        &self,
        name: Name,
        first: PeerId,
        able: &[(PeerId, usize)],
        out: &mut Outbox,
    ) -> Option<PeerId> {
        let (wanted, posted) = (self.open[&name].task.threads(), self.open[&name].posted);
        let room = |peer: &PeerId| Reverse(self.helpers[peer].room_for(wanted));
        let others = able.iter().map(|&(peer, _)| peer).take_while(|_| wanted > 1);
        let others = others.filter(|&peer| self.suits(&name, peer, out));
        let best = [first].into_iter().chain(others).min_by_key(room)?;
        (self.helpers[&best].threads >= wanted.min(self.widest) || out.is_due(posted + out.timing.retry()))
            .then_some(best)
    }

    /// Those that one peer has held for too long, once none is waiting.
    fn slow(&self, out: &mut Outbox) -> Vec<Name> {
        if self.pace.usual.is_none() || !self.waiting.is_empty() {
            return Vec::new();
        }
        let mut spare = (self.threads / 2).saturating_sub(self.helpers.values().map(Helper::load).sum());
        let is_slow = |(name, lease): &(&Name, &Lease)| {
            let Open { task, holders, .. } = &self.open[name];
            let expected = self.pace.expected(task, lease.threads).filter(|_| holders.len() == 1);
            let Some(patience) = expected.map(|it| it.saturating_mul(SLOW_TASK_FACTOR)) else { return false };
            let is_dear = task.guess().is_some()
                && spare >= lease.threads
                && out.is_due(lease.given + out.timing.dear_task());
            spare -= if is_dear { lease.threads } else { 0 };
            is_dear || out.is_due(lease.given.saturating_add(patience.max(out.timing.moment())))
        };
        self.helpers.values().flat_map(|helper| &helper.held).filter(is_slow).map(|(&name, _)| name).collect()
    }

    fn next_for(&self, peer: PeerId, slow: &mut Vec<Name>, out: &Outbox) -> Option<Name> {
        let suits = |name: &Name| self.suits(name, peer, out);
        match self.waiting.values().next() {
            Some(first) => Some(*first).filter(suits),
            None => Some(slow.swap_remove(slow.iter().position(suits)?)),
        }
    }

    fn suits(&self, name: &Name, peer: PeerId, out: &Outbox) -> bool {
        let Open { task, is_enclosed, posted, holders, .. } = &self.open[name];
        let expected = self.pace.expected(task, self.helpers[&peer].room_for(task.threads()).1.max(1));
        let time = expected.unwrap_or(out.since(self.began)).max(out.timing.moment());
        *holders != [peer]
            && self.shipping.is_worth_it(peer, task, is_enclosed, (time, out.since(*posted)), out)
    }

    fn give(&mut self, name: Name, peer: PeerId, blocks: &mut Blocks, out: &mut Outbox) {
        self.hold(name, peer, out);
        self.has_shared = true;
        let Open { task, is_enclosed, .. } = &self.open[&name];
        let inputs = self.shipping.inputs((self.job, peer), task, is_enclosed, blocks, out);
        let threads = self.helpers[&peer].held[&name].threads as u32;
        let give = Tasks::Give { boot: out.config().boot(), name, kind: task.kind().into(), inputs, threads };
        out.send(peer, Body::Tasks(self.job, give));
    }
}
