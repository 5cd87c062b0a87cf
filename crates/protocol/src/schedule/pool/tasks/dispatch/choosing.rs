//! Which task goes next, and to whom.

use super::super::leases::{Helper, Lease, input_bytes};
use super::super::offers::offer;
use super::{Dispatch, Open};
use crate::PeerId;
use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{ABROAD_BLOCK_BYTES_PER_SECOND, SLOW_TASK_FACTOR, TASKS_PER_THREAD};
use crate::overlay::Overlay;
use crate::truth::blocks::Blocks;
use crate::truth::{Job, Jobs};
use search::tasks::{Name, Task};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

impl Dispatch {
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
        self.shipping.yields_to_file = jobs.get(self.job).is_some_and(Job::is_crossing);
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
        self.threads_at_home = able.iter().filter(|it| !out.is_abroad(it.0)).map(|it| it.1).sum();
        for name in std::mem::take(&mut self.new) {
            if let Some(home) = self.home(name, &able, out) {
                self.give(name, home, &mut jobs.blocks, out);
            }
        }
        // Short tasks queue at their helpers, which would otherwise stand still for a round trip after each.
        let deepest =
            if self.pace.usual.is_some_and(|usual| usual < out.timing.beat) { TASKS_PER_THREAD } else { 1 };
        // Whether a task is worth a link hardly depends on the helper. To ask each of them about each would take seconds.
        let mut refused = BTreeSet::new();
        for depth in 1..=deepest {
            for &(peer, threads) in &able {
                while (depth == 1 || self.waiting.len() > all_threads)
                    && !refused.contains(&(peer.site, threads))
                    && self.helpers[&peer].has_room(depth)
                {
                    let Some(name) = self.next_for(peer, &mut slow, out) else {
                        let holds_one = slow.iter().any(|name| self.open[name].holders == [peer]);
                        refused.extend((!holds_one).then_some((peer.site, threads)));
                        break;
                    };
                    let Some(helper) = self.roomiest(name, peer, &able, out) else { break };
                    self.give(name, helper, &mut jobs.blocks, out);
                }
            }
        }
        self.recall_second_copies(out);
        // The same peers are asked first each time, and those may be the ones that hold all the others.
        let tasks = self.open.len() + slow.len();
        if self.waiting.len() + slow.len() > 0
            && self.offered.is_none_or(|last| out.is_due(last + out.timing.retry()))
        {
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

    /// The helper that ran the last task on its place. It is worth a wait there, but only a wide task waits behind a wide one.
    /// Elsewhere that would take minutes to catch up.
    fn home(&self, name: Name, able: &[(PeerId, usize)], out: &Outbox) -> Option<PeerId> {
        let open = self.open.get(&name).filter(|open| open.holders.is_empty())?;
        let &(home, _) = able.iter().find(|it| Some(it.0) == self.shipping.home(&open.task))?;
        let helper = &self.helpers[&home];
        let waits = open.task.threads() > 1 && helper.wide_load() <= helper.threads;
        (waits || helper.has_room(2) && self.suits(&name, home, out)).then_some(home)
    }

    /// The helper for a task that may want several threads, which is `first` unless another has more for it.
    /// The first to answer an offer may be busy or small, so a new task waits a little for a better one.
    fn roomiest(
        &self,
        name: Name,
        first: PeerId,
        able: &[(PeerId, usize)],
        out: &mut Outbox,
    ) -> Option<PeerId> {
        let Open { task, posted, holders, .. } = &self.open[&name];
        let (wanted, posted) = (task.threads(), *posted);
        // The next task on its place may want a whole machine, and would begin again on any other.
        let room = |peer: &PeerId| {
            let (helper, is_abroad) = (&self.helpers[peer], out.is_abroad(*peer));
            let rivals = (helper.wide_load(), helper.is_spoken_for(out));
            (Reverse(helper.room_for(wanted)), rivals, is_abroad, helper.finished)
        };
        let is_spare = |helper: &Helper| helper.has_room(1) && !helper.is_spoken_for(out);
        let may_take = |peer: &PeerId| wanted == 1 || holders.is_empty() || is_spare(&self.helpers[peer]);
        let others = able.iter().map(|&(peer, _)| peer).take_while(|_| wanted > 1);
        let others = others.filter(|&peer| self.suits(&name, peer, out));
        let best = [first].into_iter().chain(others).filter(may_take).min_by_key(room)?;
        let wait = match self.helpers[&best].room_for(wanted) {
            (_, all) if all < wanted.min(self.widest) => out.timing.retry(),
            (free, all) if wanted > 1 && free < all => out.timing.moment(),
            _ => Duration::ZERO,
        };
        out.is_due(posted + wait).then_some(best)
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
            // Away from its home a task would have to begin its place again, and never catch up.
            let is_dear = task.guess().is_some()
                && self.shipping.home(task).is_none()
                && spare >= lease.threads
                && out.is_due(lease.given + out.timing.dear_task());
            spare -= if is_dear { lease.threads } else { 0 };
            is_dear || out.is_due(lease.given.saturating_add(patience.max(out.timing.moment())))
        };
        self.helpers
            .values()
            .flat_map(|helper| helper.held())
            .filter(is_slow)
            .map(|(&name, _)| name)
            .collect()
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
            && (!out.is_abroad(peer) || task.guess().is_none() || self.would_return_in_time(task, time, peer))
    }

    /// Whether the outputs that a site would then owe could come back while a long task runs, or would have waited at home.
    fn would_return_in_time(&self, task: &Task, time: Duration, peer: PeerId) -> bool {
        let site = self.helpers.iter().filter(|(other, _)| other.site == peer.site);
        let inputs: usize = site.map(|(_, helper)| helper.bytes()).sum();
        let waves = (self.waiting.len() as f64 / self.threads_at_home.max(1) as f64).clamp(0.5, 1.0);
        let room = ABROAD_BLOCK_BYTES_PER_SECOND * time.as_secs_f64() * waves;
        inputs == 0 || self.pace.expected_output(inputs + input_bytes(task)) <= room
    }

    fn give(&mut self, name: Name, peer: PeerId, blocks: &mut Blocks, out: &mut Outbox) {
        self.hold(name, peer, out);
        self.has_shared = true;
        let Open { task, is_enclosed, .. } = &self.open[&name];
        let inputs = self.shipping.inputs((self.job, peer), task, is_enclosed, blocks, out);
        let threads = self.helpers[&peer].held()[&name].threads as u32;
        let give = Tasks::Give { boot: out.config().boot(), name, kind: task.kind().into(), inputs, threads };
        out.send(peer, Body::Tasks(self.job, give));
    }
}
