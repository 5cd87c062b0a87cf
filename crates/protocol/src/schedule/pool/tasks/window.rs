//! How many bytes of tasks may be on their way to one site.
//!
//! A task that waited in a link's queue would be lost to the threads that come free meanwhile, and the longest would arrive
//! no sooner than the rest. So the next leaves only as earlier ones arrive, whatever the link's rate (journal/feeding-a-fleet.md).

use crate::base::outbox::Outbox;
use crate::base::tuning::{TASK_BYTES_ABROAD, TASK_BYTES_AT_HOME};
use crate::{PeerId, Time};
use search::tasks::Name;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Window {
    under_way: BTreeMap<(PeerId, Name), (usize, Time)>,
    /// Lately. A fast link earns a wider window by them.
    arrived: VecDeque<(usize, Time)>,
}

impl Window {
    pub fn is_open(&self, is_abroad: bool, out: &Outbox) -> bool {
        let within = |time| move |&(bytes, at): &(usize, Time)| if out.since(at) < time { bytes } else { 0 };
        // What is that late at home has gone to a helper that has died.
        let (least, patience) = match is_abroad {
            true => (TASK_BYTES_ABROAD, Time::MAX),
            false => (TASK_BYTES_AT_HOME, out.timing.retry()),
        };
        let earned: usize = self.arrived.iter().map(within(out.timing.task_queue())).sum();
        self.under_way.values().map(within(patience)).sum::<usize>() < least.max(earned)
    }

    pub fn on_sent(&mut self, peer: PeerId, task: Name, bytes: usize, out: &Outbox) {
        self.under_way.insert((peer, task), (bytes, out.now()));
    }

    pub fn on_arrived(&mut self, peer: PeerId, task: Name, out: &Outbox) {
        let Some((bytes, _)) = self.under_way.remove(&(peer, task)) else { return };
        while self.arrived.pop_front_if(|(_, at)| out.since(*at) >= out.timing.task_queue()).is_some() {}
        self.arrived.push_back((bytes, out.now()));
    }

    pub fn forget(&mut self, peer: PeerId, task: Name) {
        self.under_way.remove(&(peer, task));
    }
}
