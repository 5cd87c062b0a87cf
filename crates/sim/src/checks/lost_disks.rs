//! Recognises the one limit of promise 4: disks that were rolled back or lost while no holder of the newer answer
//! could be reached.
//!
//! A lost disk excuses nothing until an operator has given up on it, and then only what no live disk held. An old or
//! torn one excuses nothing unless a change of keepers had to rely on that very disk.

use super::durability::held;
use crate::clients::Job;
use crate::world::{Damage, World};
use protocol::inspect::Stored;
use protocol::{Incarnation, JobId, Note, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct LostDisks {
    boots: BTreeMap<usize, Vec<Incarnation>>,
    /// The boots whose writes may have been undone since.
    undone: BTreeSet<Incarnation>,
    losses: Vec<Loss>,
}

/// The keepers may have gone two ways.
#[derive(Default)]
struct Loss {
    /// When they had met again.
    over: Option<Time>,
    /// What disks held that were surely within reach.
    kept: Vec<(JobId, Stored)>,
}

impl LostDisks {
    /// A loss excuses only what was asked for before it. Later answers are promised as ever.
    pub fn may_have_forgotten(&self, job: &Job, asked: Time, has_it: impl Fn(&Stored) -> bool) -> bool {
        self.losses.iter().any(|loss| {
            loss.over.is_none_or(|over| over >= asked)
                && !loss.kept.iter().any(|(id, stored)| job.id == Some(*id) && has_it(stored))
        })
    }

    pub fn booted(&mut self, machine: usize, world: &World) {
        self.boots.entry(machine).or_default().push(world.machines[machine].incarnation);
    }

    pub fn damaged(&mut self, machine: usize, damage: Damage) {
        if matches!(damage, Damage::RolledBack | Damage::Torn) {
            self.undone.extend(self.boots.get(&machine).into_iter().flatten());
        }
    }

    pub fn noted(&mut self, note: &Note, world: &World) {
        if let Note::TrustedDisks { restarted, unheard, .. } = note {
            let old = restarted.iter().filter(|keeper| self.undone.contains(&keeper.incarnation)).count();
            // With every keeper heard, one old disk is outvoted, unless it is the only one.
            if old >= if *unheard > 0 || world.physics.sites == 1 { 1 } else { 2 } {
                self.losses.push(Loss::default());
            }
        }
    }

    /// Call it only once the faults are over, when every live disk is within reach.
    pub fn recovering(&mut self, jobs: &[Job], world: &World) {
        let copies = |job| world.live().filter_map(move |machine| Some((job, held(machine, job, world)?)));
        let kept = jobs.iter().filter_map(|job| job.id).flat_map(copies).collect();
        self.losses.push(Loss { over: None, kept });
    }

    /// Call it only when no machine is down that will return, and no recovery is under way.
    pub fn all_are_up(&mut self, world: &World) {
        if self.losses.last().is_some_and(|loss| loss.over.is_none()) {
            let views: Vec<_> = world.live().filter_map(|machine| world.peer(machine)?.keepers()).collect();
            if views.iter().all(|view| !view.is_changing && *view == views[0]) {
                self.losses.iter_mut().for_each(|loss| loss.over = loss.over.or(Some(world.now())));
            }
        }
    }
}
