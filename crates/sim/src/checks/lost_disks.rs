//! Recognises the second gap of promise 4: the moments at which a job's keepers may forget what was acknowledged.

use crate::clients::Job;
use crate::world::{Damage, World};
use protocol::{PeerId, Ticket, Time};
use std::collections::{BTreeMap, BTreeSet};

/// For how many beats the other keepers must have been out of reach before an old disk is relied on.
const OUT_OF_REACH_BEATS: u32 = 5;

#[derive(Default)]
pub(crate) struct LostDisks {
    jobs: BTreeMap<usize, Losses>,
    /// When each machine last booted, by its own clock.
    booted: BTreeMap<usize, Time>,
}

#[derive(Default)]
struct Losses {
    /// The peers that have lost a disk and have not caught up since.
    behind: BTreeMap<PeerId, Damage>,
    /// Those of them that were behind while another keeper had an old disk.
    misled: BTreeSet<PeerId>,
    last_gap: Option<Time>,
}

impl LostDisks {
    /// A gap excuses only what was asked for before it. Later answers are promised as ever.
    pub fn may_have_forgotten(&self, job: usize, asked: Time) -> bool {
        self.jobs.get(&job).is_some_and(|losses| losses.last_gap >= Some(asked))
    }

    pub fn booted(&mut self, machine: usize, world: &World) {
        self.booted.insert(machine, world.time_at(machine));
    }

    pub fn damaged(&mut self, machine: usize, damage: Damage, jobs: &[Job], world: &World) {
        let peer = world.machines[machine].id;
        for (index, job) in jobs.iter().enumerate() {
            let Some(ticket) = job.ticket.as_ref().filter(|ticket| keepers(ticket).any(|one| one == peer))
            else {
                continue;
            };
            let Losses { behind, misled, last_gap } = self.jobs.entry(index).or_default();
            if behind.get(&peer) != Some(&Damage::RolledBack) {
                behind.insert(peer, damage);
            }
            let another_is_old = |one: &PeerId| {
                behind.iter().any(|(other, &damage)| other != one && damage == Damage::RolledBack)
            };
            misled.extend(behind.keys().copied().filter(another_is_old));
            if are_most(ticket, behind) {
                *last_gap = Some(world.now());
            }
        }
    }

    pub fn acted(&mut self, machine: usize, jobs: &[Job], world: &World) {
        let id = world.machines[machine].id;
        for (&index, losses) in self.jobs.iter_mut().filter(|(_, losses)| losses.behind.contains_key(&id)) {
            let patience = self.booted[&machine] + world.physics.timing.beat * OUT_OF_REACH_BEATS;
            if losses.misled.contains(&id) && world.time_at(machine) >= patience {
                losses.last_gap = Some(world.now());
            }
            if world.peer(machine).zip(jobs[index].id).is_some_and(|(peer, job)| peer.is_caught_up(job)) {
                losses.behind.remove(&id);
                losses.misled.remove(&id);
            }
        }
    }
}

fn keepers(ticket: &Ticket) -> impl Iterator<Item = PeerId> {
    ticket.keepers.iter().map(|&(keeper, _)| keeper)
}

/// Every site weighs the same.
fn are_most(ticket: &Ticket, behind: &BTreeMap<PeerId, Damage>) -> bool {
    let weight = |keeper: PeerId| 60 / keepers(ticket).filter(|other| other.site == keeper.site).count();
    2 * behind.keys().copied().map(weight).sum::<usize>() > keepers(ticket).map(weight).sum()
}
