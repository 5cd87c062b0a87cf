//! Recognises the one limit of promise 4: disks that were rolled back or lost while no holder of the newer answer
//! could be reached.
//!
//! A lost disk excuses nothing until an operator has given up on it. An old or torn one excuses nothing unless a
//! change of keepers had to rely on that very disk.

use crate::world::{Damage, World};
use protocol::{Incarnation, Note, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct LostDisks {
    boots: BTreeMap<usize, Vec<Incarnation>>,
    /// The boots whose writes may have been undone since.
    undone: BTreeSet<Incarnation>,
    /// The keepers may have gone two ways, and have not met again.
    may_be_split: bool,
    last_loss: Option<Time>,
}

impl LostDisks {
    /// A loss excuses only what was asked for before it. Later answers are promised as ever.
    pub fn may_have_forgotten(&self, asked: Time) -> bool {
        self.may_be_split || self.last_loss >= Some(asked)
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
            self.may_be_split |= old >= if *unheard > 0 || world.physics.sites == 1 { 1 } else { 2 };
        }
    }

    pub fn recovering(&mut self) {
        self.may_be_split = true;
    }

    /// Call it only when no machine is down that will return, and no recovery is under way.
    pub fn all_are_up(&mut self, world: &World) {
        if self.may_be_split {
            let views: Vec<_> = world.live().filter_map(|machine| world.peer(machine)?.keepers()).collect();
            if views.iter().all(|view| !view.is_changing && *view == views[0]) {
                (self.may_be_split, self.last_loss) = (false, Some(world.now()));
            }
        }
    }
}
