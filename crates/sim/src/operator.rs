//! Runs `gridwise recover` once the faults are over, but only if a quorum of keepers is really gone for good,
//! or a fleet that has none says that it waits for machines which are.

use crate::world::World;
use protocol::{Event, Reply, Request, RequestId};

/// The clients' requests count up from 1.
pub(crate) const REQUEST: RequestId = 0;

/// A peer that has been away may know only of old keepers. It has this long to learn better.
const PATIENCE_BEATS: u32 = 10;

#[derive(Default)]
pub(crate) struct Operator {
    beats_without_quorum: u32,
    /// The machine that last refused a ticket for want of an operator's word.
    asked_by: Option<usize>,
    pub is_waiting: bool,
    pub recoveries: u64,
}

impl Operator {
    pub fn hear(&mut self, machine: usize, reply: &Reply) {
        if matches!(reply, Reply::Unavailable(why) if why.contains("If the fleet is new")) {
            self.asked_by = Some(machine);
        }
    }

    /// Call it once a beat. Returns whether it has just stepped in.
    pub fn look(&mut self, world: &mut World) -> bool {
        let peers = || world.live().filter_map(|machine| Some((machine, world.peer(machine)?)));
        let disks: Vec<_> = peers().map(|(_, peer)| peer.disk_past()).collect();
        let stuck = peers()
            .find(|(_, peer)| !peer.would_suffice(&disks, &peer.foundings()))
            .map(|(machine, _)| machine);
        self.asked_by.take_if(|machine| world.peer(*machine).is_none_or(|peer| peer.keepers().is_some()));
        let stuck = stuck.or(self.asked_by);
        self.beats_without_quorum =
            if stuck.is_some() && !self.is_waiting { self.beats_without_quorum + 1 } else { 0 };
        let Some(machine) = stuck.filter(|_| self.beats_without_quorum >= PATIENCE_BEATS) else {
            return false;
        };
        (self.is_waiting, self.recoveries) = (true, 1);
        world.tell(machine, Event::Request(REQUEST, Request::Recover));
        true
    }
}
