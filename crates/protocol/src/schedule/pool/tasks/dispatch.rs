//! The planner's side: which helper runs which task.
//!
//! All of it is hints. Helpers of the planner's own site come first. A task whose lease runs out is given again, and one
//! that is slow is given to a second helper as well, once none is left to begin.

use super::leases::{Helper, Lease, Pace};
use super::offers::offer;
use crate::base::message::{Body, Input, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    ABROAD_BLOCK_BYTES_PER_SECOND, ABROAD_BYTES_PER_SECOND, GATEWAYS, LARGEST_ENCLOSED_BLOCK,
    SLOW_TASK_FACTOR, SMALL_BLOCK_BYTES, TASKS_PER_THREAD,
};
use crate::overlay::Overlay;
use crate::truth::blocks::{Blocks, id_of};
use crate::truth::{Job, Jobs};
use crate::{JobId, MAX_BLOB_BYTES, PeerId, Time};
use search::tasks::{Block, Name, Task};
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
    /// For each block that is sent by name, those who were told to fetch it, in that order.
    receivers: BTreeMap<Name, Vec<PeerId>>,
    /// When the batch was posted.
    began: Time,
    pace: Pace,
    offered: Option<Time>,
    /// When to ask the other sites what earlier jobs have left. A site with threads for all tasks is quicker without.
    asks_abroad: Option<Time>,
    /// Who ran which for the last planner, until this one has posted it too.
    inherited: BTreeMap<Name, PeerId>,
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
        if self.open.is_empty() {
            (self.began, self.pace.usual, self.offered) = (out.now(), None, None);
        }
        let mut uses = BTreeMap::<Name, usize>::new();
        tasks.iter().flat_map(Task::inputs).for_each(|block| *uses.entry(block.name()).or_default() += 1);
        let is_enclosed = |block: &Block| {
            block.bytes().len()
                <= if uses[&block.name()] > 1 { SMALL_BLOCK_BYTES } else { LARGEST_ENCLOSED_BLOCK }
        };
        for task in tasks {
            if !self.open.contains_key(&task.name()) {
                self.serial += 1;
                let place = (Reverse(task.guess()), self.serial);
                self.waiting.insert(place, task.name());
                let is_enclosed = task.inputs().iter().map(is_enclosed).collect();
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
                    self.pace.note(&open.task, out.since(lease.given));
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
            (open.is_awaited && open.task.threads() <= out.threads().max(1))
                || out.is_due(open.posted + out.timing.steal())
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
        let tasks = self.waiting.len() + slow.len();
        if tasks > 0 && self.offered.is_none_or(|last| out.is_due(last + out.timing.retry())) {
            self.offered = Some(out.now());
            out.timer(out.timing.retry());
            let helps = |peer| self.helpers.get(&peer).is_some_and(|helper| helper.threads > 0);
            offer(self.job, (tasks, self.began), helps, jobs, overlay, out);
        }
    }

    /// The helper for a task that may want several threads, which is `first` unless another has more for it.
    /// The first to answer an offer may be the smallest, so a new task waits a moment for all that it wants.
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
        (self.helpers[&best].threads >= wanted || out.is_due(posted + out.timing.moment())).then_some(best)
    }

    /// Those that one peer has held for too long, once none is waiting.
    fn slow(&self, out: &mut Outbox) -> Vec<Name> {
        if self.pace.usual.is_none() || !self.waiting.is_empty() {
            return Vec::new();
        }
        let is_slow = |(name, lease): &(&Name, &Lease)| {
            let Open { task, holders, .. } = &self.open[name];
            let expected = self.pace.expected(task).filter(|_| holders.len() == 1);
            let patience = expected.map(|it| it.saturating_mul(SLOW_TASK_FACTOR).max(out.timing.moment()));
            patience.is_some_and(|patience| out.is_due(lease.given.saturating_add(patience)))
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
        self.open[name].holders != [peer] && self.is_worth_sending(name, peer, out)
    }

    fn is_worth_sending(&self, name: &Name, peer: PeerId, out: &Outbox) -> bool {
        let Open { task, is_enclosed, posted, .. } = &self.open[name];
        let sizes = task.inputs().iter().map(|block| block.bytes().len());
        let enclosed: usize = sizes.clone().zip(is_enclosed).filter(|it| *it.1).map(|it| it.0).sum();
        let time = self.pace.expected(task).unwrap_or(out.since(self.began)).max(out.timing.moment());
        // A named block crosses once for the whole site, so it may take as long as the batch has.
        let is_there = |block: &&Block| {
            self.receivers.get(&block.name()).is_some_and(|all| all.iter().any(|it| it.site == peer.site))
        };
        let missing: usize = task.inputs().iter().filter(|it| !is_there(it)).map(|it| it.bytes().len()).sum();
        let so_far = time.max(out.since(*posted));
        let repays = enclosed as f64 <= ABROAD_BYTES_PER_SECOND * time.as_secs_f64()
            && missing as f64 <= ABROAD_BLOCK_BYTES_PER_SECOND * so_far.as_secs_f64();
        sizes.max() <= Some(MAX_BLOB_BYTES) && (!out.is_abroad(peer) || repays)
    }

    fn give(&mut self, name: Name, peer: PeerId, blocks: &mut Blocks, out: &mut Outbox) {
        self.hold(name, peer, out);
        self.has_shared = true;
        let Open { task, is_enclosed, .. } = &self.open[&name];
        let input = |(block, &is_enclosed): (&Block, &bool)| {
            if is_enclosed {
                return Input::Enclosed(block.bytes().to_vec().into());
            }
            blocks.keep(self.job, id_of(block), block.clone(), out);
            let source = source_for(peer, self.receivers.entry(block.name()).or_default(), out);
            Input::Named { id: id_of(block), source }
        };
        let inputs = task.inputs().iter().zip(is_enclosed).map(input).collect();
        let threads = self.helpers[&peer].held[&name].threads as u32;
        let give = Tasks::Give { boot: out.config().boot(), name, kind: task.kind().into(), inputs, threads };
        out.send(peer, Body::Tasks(self.job, give));
    }
}

/// The parent of `peer` in a binary tree of the block's receivers in its site, whose root fetches from the planner.
fn source_for(peer: PeerId, receivers: &mut Vec<PeerId>, out: &Outbox) -> PeerId {
    if !receivers.contains(&peer) {
        receivers.push(peer);
    }
    let earlier =
        receivers.iter().take_while(|&&other| other != peer).filter(|other| other.site == peer.site);
    let parent = earlier.clone().count().checked_sub(1).and_then(|before| earlier.clone().nth(before / 2));
    parent.copied().unwrap_or(out.me())
}
