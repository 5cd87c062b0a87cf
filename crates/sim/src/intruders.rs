//! A user and a machine that are revoked early in a run, and then try to cancel and forget jobs through every fault.
//!
//! No client has asked for those ends, so the check of completion fails if any peer comes to hold one.

use crate::clients::Job;
use crate::dice::Dice;
use crate::world::{Damage, REVOKING, World};
use protocol::{Event, Founding, PeerId, Reply, Request, RequestId, Status, Time, inspect};
use std::collections::BTreeSet;
use std::time::Duration;

/// The longest between two tries.
const REST: Duration = Duration::from_millis(500);

pub(crate) struct Intruders {
    /// Those whose keepers have stored the revocation, once it has succeeded.
    foundings: BTreeSet<Founding>,
    /// The disks that have been wiped, and restored from a backup.
    lost: Vec<Damage>,
    due: Time,
    last_request: RequestId,
    dice: Dice,
}

impl Intruders {
    /// In one run in four.
    pub fn maybe(calm_at: Time, world: &mut World, mut dice: Dice) -> Option<Self> {
        let due = dice.up_to(calm_at / 2);
        dice.percent(25).then(|| {
            world.set_alarm(due);
            Self { foundings: BTreeSet::new(), lost: Vec::new(), due, last_request: REVOKING, dice }
        })
    }

    pub fn act(&mut self, jobs: &[Job], world: &mut World) {
        if world.now() < self.due {
            return;
        }
        self.due = world.now() + self.dice.up_to(REST);
        world.set_alarm(self.due);
        let Some(machine) = self.dice.one_of(world.live()) else { return };
        if self.foundings.is_empty() {
            return revoke(machine, world);
        }
        let is_covered =
            |job: &&Job| job.ticket.as_ref().is_some_and(|it| self.foundings.contains(&it.founding));
        let Some(job) = self.dice.one_of(jobs.iter().filter(is_covered).filter_map(|job| job.id)) else {
            return;
        };
        let status = self.dice.pick(&[Status::Cancelled, Status::Forgotten]);
        // Both go for the peers that have missed the revocation. The others refuse them at the door.
        for machine in Vec::from_iter(world.live().filter(|&machine| !world.machines[machine].has_revocation))
        {
            if self.dice.percent(50) {
                let thief = PeerId { site: 0, address: ([192, 0, 2, 1], 7000).into() };
                world.tell(machine, Event::Received(inspect::forged_end(thief, job, status)));
            } else {
                self.last_request += 1;
                let request = if status == Status::Cancelled {
                    Request::Cancel { job }
                } else {
                    Request::Forget { job }
                };
                world.tell(machine, Event::Request(self.last_request, request));
            }
        }
    }

    /// Disks that are restored from before the revocation may be all that held it, and then no peer can know better.
    /// So once another is lost beside one of those, the operator revokes again, at every peer.
    pub fn damaged(&mut self, damage: Damage, world: &mut World) {
        self.lost.extend(matches!(damage, Damage::Wiped | Damage::Restored).then_some(damage));
        let is_gone =
            !world.machines.iter().any(|machine| machine.has_revocation) && !self.foundings.is_empty();
        if is_gone || (self.lost.len() > 1 && self.lost.contains(&Damage::Restored)) {
            world.machines.iter_mut().for_each(|machine| machine.has_revocation = true);
        }
    }

    pub fn hear(&mut self, machine: usize, reply: &Reply, world: &World) {
        if let (Reply::Quorum, Some(peer)) = (reply, world.peer(machine)) {
            self.foundings.extend(peer.foundings().into_iter().filter(|&it| peer.knows_keepers_of(it)));
        }
    }
}

/// As the host does: the peer stores it, hands it to those in reach, and asks whether they are a quorum.
fn revoke(machine: usize, world: &mut World) {
    if world.peer(machine).is_some_and(|peer| peer.keepers().is_some()) {
        let is_reached =
            |&other: &usize| other == machine || (world.is_well(machine) && world.is_well(other));
        let reached = Vec::from_iter(world.live().filter(is_reached));
        reached.iter().for_each(|&other| world.machines[other].has_revocation = true);
        let peers = reached.iter().map(|&other| world.machines[other].id).collect();
        world.tell(machine, Event::Request(REVOKING, Request::AreQuorum(peers)));
    }
}
