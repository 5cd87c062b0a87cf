//! Promise 4: no operator is needed if a majority stayed well, with calm between the faults.
//!
//! All that happens between two calms is one **blow**. It is judged by what befell the machines, and never by the
//! keepers that the protocol chose, so a poor choice excuses nothing.

use super::Promise::QuorumKept;
use super::promise::{Checked, require};
use crate::world::{Sighting, World};
use protocol::{Founding, Peer, Reply, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time that promise 4 gives the keepers to follow.
const CALM: Duration = Duration::from_secs(15);
/// A machine that has been unwell for this long is no longer one of those that the majority is of.
const WRITTEN_OFF: Duration = Duration::from_secs(25);
/// Of a larger site, only this many are keepers.
const KEEPERS_PER_SITE: usize = 5;

#[derive(Default)]
pub(crate) struct Majority {
    well: BTreeSet<usize>,
    last_well: BTreeMap<usize, Time>,
    last_change: Time,
    /// Of every ticket. A fleet that was destroyed long ago still needs an operator when one of its tickets turns up.
    foundings: BTreeSet<Founding>,
    /// `None` unless the fleet had a quorum in the last calm.
    blow: Option<Blow>,
    pub blows_outlived: u64,
}

struct Blow {
    well_before: BTreeSet<usize>,
    /// Those, the ones that were well not long before, and the ones that have been since.
    fleet: BTreeSet<usize>,
    hit: BTreeSet<usize>,
    /// Those that had a quorum before it.
    foundings: BTreeSet<Founding>,
}

impl Majority {
    pub fn see(&mut self, machine: usize, sighting: &Sighting, world: &World) {
        if matches!(sighting, Sighting::Stopped | Sighting::Booted | Sighting::Hurt(_)) {
            self.last_change = world.now();
            self.look(world);
        }
        if let Sighting::Replied(_, Reply::Ticket(ticket)) = sighting
            && self.foundings.insert(ticket.founding)
        {
            self.last_change = world.now();
        }
        if let (Sighting::Stopped, Some(blow)) = (sighting, &mut self.blow) {
            blow.hit.insert(machine);
        }
    }

    fn look(&mut self, world: &World) {
        // A new disk whose seeds are all dead cannot find the fleet.
        let has_joined = |machine: &usize| {
            let met = || world.peer(*machine).map_or(Vec::new(), |peer| peer.members()).into_iter();
            self.well.is_empty()
                || self.well.contains(machine)
                || met()
                    .any(|one| world.machine_at(one.peer.address).is_some_and(|one| self.well.contains(&one)))
        };
        let well: BTreeSet<usize> =
            world.live().filter(|&machine| world.is_well(machine)).filter(has_joined).collect();
        self.last_well.extend(well.union(&self.well).map(|&machine| (machine, world.now())));
        if let Some(blow) = &mut self.blow {
            blow.hit.extend(self.well.difference(&well));
            blow.fleet.extend(&well);
        }
        if std::mem::replace(&mut self.well, well) != self.well {
            self.last_change = world.now();
        }
    }

    /// Once a beat. Nothing is owed through faults that can make any machine look absent.
    pub fn audit(&mut self, confusing_until: Time, world: &World) -> Checked {
        self.look(world);
        if world.now() < confusing_until + CALM && confusing_until > Time::ZERO {
            self.blow = None;
            return Ok(());
        } else if world.now() < self.last_change + CALM {
            return Ok(());
        }
        let is_unchanged = |blow: &Blow| blow.hit.is_empty() && self.foundings.is_subset(&blow.foundings);
        let has_quorum = self.blow.as_ref().is_some_and(is_unchanged) || self.have_quorum(world);
        if let Some(blow) =
            self.blow.take().filter(|blow| !blow.hit.is_empty() && blow.spared_a_majority(world))
        {
            require(has_quorum, QuorumKept, || blow.complaint("those that are well make no quorum"))?;
            self.blows_outlived += 1;
        }
        let lately = self.last_well.iter().filter(|&(_, &time)| world.now() < time + WRITTEN_OFF);
        let (fleet, foundings) = (lately.map(|(&machine, _)| machine).collect(), self.foundings.clone());
        self.blow = has_quorum.then(|| Blow {
            well_before: self.well.clone(),
            fleet,
            hit: BTreeSet::new(),
            foundings,
        });
        Ok(())
    }

    /// An operator has had to step in.
    pub fn recovering(&mut self, world: &World) -> Checked {
        let blow = self.blow.take().filter(|blow| blow.spared_a_majority(world));
        blow.map_or(Ok(()), |blow| Err((QuorumKept, blow.complaint("an operator is needed"))))
    }

    /// For all the foundings that any ticket or peer has named.
    fn have_quorum(&self, world: &World) -> bool {
        let peers = || self.well.iter().filter_map(|&machine| world.peer(machine));
        let disks: Vec<_> = peers().map(|peer| peer.disk_past()).collect();
        let is_content = |peer: &Peer| {
            let foundings = &peer.foundings() | &self.foundings;
            peer.would_suffice(&disks, &foundings) && peer.keepers().is_some()
        };
        !disks.is_empty() && peers().all(is_content)
    }
}

impl Blow {
    /// Sites weigh the same, and one that has been written off a tenth. In a large site, any that was hit may have been a keeper.
    fn spared_a_majority(&self, world: &World) -> bool {
        let (mut spared, mut all) = (0.0, 0.0);
        for site in 0..world.physics.sites {
            let count = |machines: &mut dyn Iterator<Item = &usize>| {
                machines.filter(|&&machine| world.machines[machine].id.site == site).count()
            };
            let size = count(&mut self.fleet.iter());
            let left = match size {
                ..=KEEPERS_PER_SITE => count(&mut self.well_before.difference(&self.hit)),
                _ => count(&mut self.well_before.iter())
                    .min(KEEPERS_PER_SITE)
                    .saturating_sub(count(&mut self.hit.iter())),
            };
            spared += left as f64 / size.clamp(1, KEEPERS_PER_SITE) as f64;
            all += if size > 0 { 1.0 } else { 0.1 };
        }
        2.0 * spared > all + 1e-9
    }

    fn complaint(&self, what: &str) -> String {
        let Self { well_before, fleet, hit, .. } = self;
        format!("{what}, though {well_before:?} of {fleet:?} were well, and only {hit:?} were hit")
    }
}
