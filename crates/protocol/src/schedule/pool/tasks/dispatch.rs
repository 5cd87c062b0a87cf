//! The planner's side: which helper runs which task.
//!
//! All of it is hints. Helpers of the planner's own site come first. A task whose lease runs out is given again, and one
//! that is slow is given to a second helper as well, once none is left to begin.

use crate::base::message::{Body, Input, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    ABROAD_BLOCK_BYTES_PER_SECOND, ABROAD_BYTES_PER_SECOND, GATEWAYS, LARGEST_ENCLOSED_BLOCK,
    OFFERS_PER_TASK, SLOW_TASK_FACTOR, SMALL_BLOCK_BYTES, TASKS_PER_THREAD,
};
use crate::overlay::Overlay;
use crate::schedule::machines::idle_machines;
use crate::truth::blocks::{Blocks, id_of};
use crate::truth::{Job, Jobs};
use crate::{JobId, MAX_BLOB_BYTES, PeerId, Time};
use rand::seq::IteratorRandom;
use search::mix;
use search::tasks::{Block, Name, Task};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Dispatch {
    job: JobId,
    /// It began from a draft, so an earlier planner may have left outputs on a disk.
    is_successor: bool,
    open: BTreeMap<Name, Open>,
    /// The open tasks that nobody holds, in the order of their posting.
    waiting: BTreeMap<u64, Name>,
    serial: u64,
    /// This peer is among them, for its own threads.
    helpers: BTreeMap<PeerId, Helper>,
    /// For each block that is sent by name, those who were told to fetch it, in that order.
    receivers: BTreeMap<Name, Vec<PeerId>>,
    /// When the batch was posted, and the usual time from giving one of its tasks to having the output.
    began: Time,
    usual: Option<Duration>,
    offered: Option<Time>,
    /// When to ask the other sites what earlier jobs have left. A site with threads for all tasks is quicker without.
    asks_abroad: Option<Time>,
    /// Who ran which for the last planner, until this one has posted it too.
    inherited: BTreeMap<Name, PeerId>,
    /// Whether another peer has been given any task.
    pub has_shared: bool,
}

struct Open {
    task: Task,
    serial: u64,
    posted: Time,
    /// The planner has nothing else to do, so its pool's threads are free.
    is_awaited: bool,
    /// Which of its inputs travel with it.
    is_enclosed: Vec<bool>,
    holders: Vec<PeerId>,
}

#[derive(Default)]
struct Helper {
    threads: usize,
    heard: Time,
    held: BTreeMap<Name, Lease>,
}

struct Lease {
    given: Time,
    renewed: Time,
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
            (self.began, self.usual, self.offered) = (out.now(), None, None);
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
                self.waiting.insert(self.serial, task.name());
                let is_enclosed = task.inputs().iter().map(is_enclosed).collect();
                self.open.insert(
                    task.name(),
                    Open {
                        task,
                        serial: self.serial,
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
        self.waiting.remove(&open.serial);
        for holder in open.holders {
            let Some(helper) = self.helpers.get_mut(&holder) else { continue };
            match helper.held.remove(&name) {
                Some(lease) if Some(holder) == author => {
                    let time = out.since(lease.given);
                    self.usual = Some(self.usual.map_or(time, |usual| (usual * 7 + time) / 8));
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
        self.waiting.remove(&open.serial);
        self.helpers
            .entry(holder)
            .or_default()
            .held
            .insert(name, Lease { given: out.now(), renewed: out.now() });
    }

    pub fn release(&mut self, name: Name, holder: PeerId) {
        self.helpers.entry(holder).and_modify(|helper| _ = helper.held.remove(&name));
        let Some(open) = self.open.get_mut(&name) else { return };
        open.holders.retain(|&other| other != holder);
        if open.holders.is_empty() {
            self.waiting.insert(open.serial, name);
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
        let mut is_due = |open: &Open| open.is_awaited || out.is_due(open.posted + out.timing.steal());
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
            if self.usual.is_some_and(|usual| usual < out.timing.beat) { TASKS_PER_THREAD } else { 1 };
        for depth in 1..=deepest {
            for &(peer, threads) in &able {
                while self.helpers[&peer].held.len() < depth * threads
                    && (depth == 1 || self.waiting.len() > all_threads)
                    && let Some(name) = self.next_for(peer, &mut slow, out)
                {
                    self.give(name, peer, &mut jobs.blocks, out);
                }
            }
        }
        self.offer(self.waiting.len() + slow.len(), jobs, overlay, out);
    }

    /// Those that one peer has held for too long, once none is waiting.
    fn slow(&self, out: &mut Outbox) -> Vec<Name> {
        let Some(usual) = self.usual.filter(|_| self.waiting.is_empty()) else { return Vec::new() };
        let leases = self.helpers.values().flat_map(|helper| &helper.held);
        let single = leases.filter(|(name, _)| self.open[name].holders.len() == 1);
        let patience = (usual * SLOW_TASK_FACTOR).max(out.timing.moment());
        single.filter(|(_, lease)| out.is_due(lease.given + patience)).map(|(&name, _)| name).collect()
    }

    fn next_for(&self, peer: PeerId, slow: &mut Vec<Name>, out: &Outbox) -> Option<Name> {
        let suits = |name: &Name| self.open[name].holders != [peer] && self.is_worth_sending(name, peer, out);
        match self.waiting.values().next() {
            Some(first) => Some(*first).filter(suits),
            None => Some(slow.swap_remove(slow.iter().position(suits)?)),
        }
    }

    fn is_worth_sending(&self, name: &Name, peer: PeerId, out: &Outbox) -> bool {
        let Open { task, is_enclosed, posted, .. } = &self.open[name];
        let sizes = task.inputs().iter().map(|block| block.bytes().len());
        let enclosed: usize = sizes.clone().zip(is_enclosed).filter(|it| *it.1).map(|it| it.0).sum();
        let time = self.usual.unwrap_or(out.since(self.began)).max(out.timing.moment());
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
        let give = Tasks::Give { boot: out.config().boot(), name, kind: task.kind().into(), inputs };
        out.send(peer, Body::Tasks(self.job, give));
    }

    /// The longer tasks wait, the more peers are asked. Other sites make up what this one lacks.
    fn offer(&mut self, tasks: usize, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        if tasks == 0 || self.offered.is_some_and(|last| !out.is_due(last + out.timing.retry())) {
            return;
        }
        self.offered = Some(out.now());
        out.timer(out.timing.retry());
        let waited = 1 + out.since(self.began).div_duration_f64(out.timing.beat) as usize;
        let (wanted, planner) = (tasks.saturating_mul(OFFERS_PER_TASK * waited), out.me());
        let helps = |peer| self.helpers.get(&peer).is_some_and(|helper| helper.threads > 0);
        let lacking = wanted - offer_at_home(self.job, planner, wanted, helps, jobs, overlay, out);
        let abroad = Vec::from_iter(out.config().sites_in_use().filter(|&site| site != planner.site));
        for &site in abroad.iter().filter(|_| lacking > 0) {
            // Either may be dead.
            if let Some(gateway) = overlay.usable(site).iter().take(GATEWAYS).choose(&mut out.rng) {
                let more = u32::try_from(lacking.div_ceil(abroad.len()) - 1).unwrap_or(u32::MAX);
                out.send(*gateway, Body::Tasks(self.job, Tasks::Offer { planner, more }));
            }
        }
    }
}

/// To so many peers of this site: the same ones each time, which have the blocks. Returns how many of them seem free.
pub fn offer_at_home(
    job: JobId,
    planner: PeerId,
    count: usize,
    helps: impl Fn(PeerId) -> bool,
    jobs: &Jobs,
    overlay: &Overlay,
    out: &mut Outbox,
) -> usize {
    let is_idle = idle_machines(jobs, overlay, out);
    let is_free = |peer| helps(peer) || is_idle(peer);
    let others = overlay.usable(out.me().site).iter().copied().filter(|&peer| count > 0 && peer != out.me());
    let mut peers = Vec::from_iter(others);
    peers.sort_by_cached_key(|&peer| (!is_free(peer), mix(job.short() ^ peer.rank())));
    peers.truncate(count);
    out.send_to_all(&peers, Body::Tasks(job, Tasks::Offer { planner, more: 0 }));
    peers.into_iter().filter(|&peer| is_free(peer)).count()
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
