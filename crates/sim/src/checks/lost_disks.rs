//! Recognises the limits of promise 4, which no fleet can do without.
//!
//! A lost disk excuses nothing until an operator has given up on it, and then only what no live disk held. Old disks
//! excuse nothing unless a change of keepers relied on them, and then only if snapshots had rolled back two of them, or
//! every keeper that went unheard had lost something too. A sole keeper's copy is excused only if no seed could know better.

use super::durability::held;
use crate::clients::Job;
use crate::world::{Damage, World};
use protocol::inspect::Stored;
use protocol::{Incarnation, JobId, Note, PeerId, Process, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct LostDisks {
    boots: BTreeMap<usize, Vec<Incarnation>>,
    /// The boots whose writes may have been lost since, and those among them that may have been undone.
    harmed: BTreeSet<Incarnation>,
    undone: BTreeSet<Incarnation>,
    /// Undone without a trace.
    snapshots: BTreeSet<Incarnation>,
    /// The peers that have been a fleet's only keeper.
    sole_keepers: BTreeSet<PeerId>,
    /// All that have been keepers, and each boot's address and seeds.
    keepers: BTreeSet<PeerId>,
    places: BTreeMap<Incarnation, (PeerId, Vec<usize>)>,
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
        let booted = &world.machines[machine];
        self.boots.entry(machine).or_default().push(booted.incarnation);
        self.places.insert(booted.incarnation, (booted.id, booted.join.clone()));
    }

    pub fn damaged(&mut self, machine: usize, damage: Damage) {
        let boots = || self.boots.get(&machine).into_iter().flatten();
        self.harmed.extend(boots());
        self.undone.extend(boots().filter(|_| matches!(damage, Damage::RolledBack | Damage::Restored)));
        self.snapshots.extend(boots().filter(|_| damage == Damage::RolledBack));
    }

    pub fn noted(&mut self, note: &Note) {
        match note {
            Note::Keepers { keepers, .. } => {
                self.sole_keepers.extend(keepers.iter().filter(|_| keepers.len() == 1));
                self.keepers.extend(keepers);
            }
            Note::TrustedDisks { restarted, unheard, .. } => {
                let count = |keepers: &[Process], boots: &BTreeSet<Incarnation>| {
                    keepers.iter().filter(|keeper| boots.contains(&keeper.incarnation)).count()
                };
                let is_sole = restarted.iter().any(|keeper| {
                    self.sole_keepers.contains(&keeper.peer) && self.cannot_know_better(keeper)
                });
                let may_have_no_holder = count(restarted, &self.undone) > 0
                    && count(unheard, &self.harmed) == unheard.len()
                    && (count(restarted, &self.harmed) + unheard.len() > 1 || is_sole);
                if may_have_no_holder || count(restarted, &self.snapshots) > 1 {
                    self.losses.push(Loss::default());
                }
            }
            _ => {}
        }
    }

    /// Its disk shows no sign, or none of its seeds has been a keeper and kept its own disk.
    fn cannot_know_better(&self, keeper: &Process) -> bool {
        let seeds = self.places.get(&keeper.incarnation).into_iter().flat_map(|(_, seeds)| seeds);
        let mut first_boots = seeds.filter_map(|seed| self.boots.get(seed)?.first());
        self.snapshots.contains(&keeper.incarnation)
            || first_boots
                .all(|boot| self.harmed.contains(boot) || !self.keepers.contains(&self.places[boot].0))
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
