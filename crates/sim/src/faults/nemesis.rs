//! Carries out a schedule of faults, and repairs what can be repaired.

use super::{Cut, Fault, Harm, Moment, Trigger, Victims};
use crate::dice::Dice;
use crate::world::{Agenda, Damage, Partition, Sighting, Weather, World};
use protocol::{Key, Note, Reply, Time};
use std::collections::BTreeSet;
use std::time::Duration;

enum Deed {
    Strike(Fault, Option<usize>),
    Repair(Harm, Vec<usize>),
}

pub(crate) struct Nemesis {
    /// Every machine has this one in its `--join`. It may crash and lose its disk, but it always returns.
    contact: usize,
    armed: Vec<Fault>,
    deeds: Agenda<Deed>,
    dead: BTreeSet<usize>,
    pub struck: usize,
    pub has_moved: bool,
    pub has_replaced: bool,
    pub is_calm: bool,
    /// Until then, a machine that is well may look absent.
    pub confusing_until: Time,
    dice: Dice,
}

impl Nemesis {
    pub fn new(faults: Vec<Fault>, contact: usize, world: &mut World, dice: Dice) -> Self {
        let (armed, dead) = Default::default();
        let mut nemesis = Self {
            contact,
            armed,
            deeds: Agenda::new(),
            dead,
            struck: 0,
            has_moved: false,
            has_replaced: false,
            is_calm: false,
            confusing_until: Time::ZERO,
            dice,
        };
        for fault in faults {
            match fault.trigger {
                Trigger::At(time) => nemesis.plan(time, Deed::Strike(fault, None), world),
                Trigger::On { .. } => nemesis.armed.push(fault),
            }
        }
        nemesis
    }

    fn plan(&mut self, time: Time, deed: Deed, world: &mut World) {
        self.deeds.at(time, deed);
        world.set_alarm(time);
    }

    pub fn watch(&mut self, machine: usize, sighting: &Sighting, world: &mut World) {
        if matches!(sighting, Sighting::Synced(key) | Sighting::Deleted(key) if *key != Key::Pulse) {
            self.seize(Moment::DiskOperation, machine, world);
        }
        let moment = match sighting {
            Sighting::Found => Moment::Discovery,
            Sighting::Gave => Moment::Gift,
            Sighting::Noted(Note::Stole { .. }) => Moment::Steal,
            Sighting::Noted(Note::Rescued { .. }) => Moment::Rescue,
            Sighting::Noted(Note::Ended { .. }) => Moment::SearchEnded,
            Sighting::Synced(Key::Job(_)) => Moment::Stored,
            Sighting::Synced(Key::Plan(_) | Key::NextPlan(_) | Key::Ledgers(_)) | Sighting::Deleted(_) => {
                Moment::Checkpoint
            }
            Sighting::Synced(Key::Keepers) => Moment::Handover,
            Sighting::Replied(_, Reply::Job(_)) => Moment::Acknowledgement,
            Sighting::Booted if world.now() > Time::ZERO => Moment::Boot,
            _ => return,
        };
        self.seize(moment, machine, world);
    }

    /// Sets off the faults that were waiting for this moment.
    pub fn seize(&mut self, now_is: Moment, machine: usize, world: &mut World) {
        let is_due = |fault: &mut Fault| match &mut fault.trigger {
            Trigger::On { moment, skip, .. } if *moment == now_is => {
                std::mem::replace(skip, skip.saturating_sub(1)) == 0
            }
            _ => false,
        };
        for fault in self.armed.extract_if(.., is_due).collect::<Vec<_>>() {
            match fault.trigger {
                Trigger::On { delay, .. } if !delay.is_zero() => {
                    self.plan(world.now() + delay, Deed::Strike(fault, Some(machine)), world);
                }
                _ => self.strike(&fault, machine, world),
            }
        }
    }

    /// Does what is due.
    pub fn act(&mut self, world: &mut World) {
        while let Some(deed) = self.deeds.take_due(world.now()) {
            match deed {
                _ if self.is_calm => {}
                Deed::Strike(fault, target) => {
                    let target = target.or_else(|| self.dice.one_of(world.live())).unwrap_or(self.contact);
                    self.strike(&fault, target, world);
                }
                Deed::Repair(harm, victims) => {
                    victims.into_iter().for_each(|victim| self.repair(harm, victim, world))
                }
            }
        }
    }

    /// Ends every fault. Only the dead stay dead.
    pub fn calm_down(&mut self, world: &mut World) {
        self.is_calm = true;
        self.confusing_until = self.confusing_until.min(world.now());
        world.sightings.push((self.contact, Sighting::Hurt("none from now on".into())));
        self.armed.clear();
        world.network.heal();
        for machine in 0..world.machines.len() {
            let disk = &mut world.machines[machine].disk;
            (disk.full_until, disk.room, disk.failing_percent, disk.delay) = Default::default();
            world.machines[machine].sickness = None;
            world.unhang_disk(machine);
            world.restore_speed(machine);
            world.upset_clock(machine, Duration::ZERO, 100);
            world.resume(machine);
            self.repair(Harm::Leave, machine, world);
        }
    }

    fn strike(&mut self, fault: &Fault, target: usize, world: &mut World) {
        self.struck += 1;
        self.has_moved |= matches!(fault.harm, Harm::Move { .. });
        self.has_replaced |= matches!(fault.harm, Harm::Replace);
        let (victims, until) = (self.choose(fault.victims, target, world), world.now() + fault.lasts);
        world
            .sightings
            .push((target, Sighting::Hurt(format!("{:?} on {victims:?} until {until:.3?}", fault.harm))));
        if fault.harm.is_confusing() {
            self.confusing_until = self.confusing_until.max(until);
        }
        match fault.harm {
            Harm::Unreachable => {
                let sides =
                    (0..world.machines.len()).map(|one| Some(victims.contains(&one).into())).collect();
                world
                    .network
                    .partition(Partition { sides, one_way: true, flapping: None, revolving: None }, until);
            }
            Harm::Weather(weather) => world.network.weather = weather,
            Harm::Partition { cut, one_way, flapping } => {
                let sides = self.sides(cut, &victims, world);
                let revolving = if let Cut::Revolving(turn) = cut { Some(turn) } else { None };
                world.network.partition(Partition { sides, one_way, flapping, revolving }, until);
            }
            Harm::Move { reuses_addresses } => {
                victims.iter().for_each(|&victim| world.crash(victim, Damage::None));
                world.relocate(&victims, reuses_addresses);
            }
            harm => victims.iter().for_each(|&victim| self.hurt(harm, victim, until, world)),
        }
        self.plan(until, Deed::Repair(fault.harm, victims), world);
    }

    fn hurt(&mut self, harm: Harm, victim: usize, until: Time, world: &mut World) {
        match harm {
            Harm::Crash(damage) => world.crash(victim, damage),
            Harm::Death => {
                self.dead.extend(Some(victim).filter(|&victim| victim != self.contact));
                world.crash(victim, Damage::None);
            }
            Harm::Replace => {
                world.crash(victim, Damage::Wiped);
                world.machines[victim].sickness = None;
                world.relocate(&[victim], false);
            }
            Harm::Leave => world.ask_to_leave(victim),
            Harm::Pause => world.pause(victim),
            Harm::Straggle { slowdown } => world.machines[victim].slowdown = slowdown,
            Harm::FullDisk => world.machines[victim].disk.full_until = until,
            Harm::FailingDisk(percent) => world.machines[victim].disk.failing_percent = percent,
            Harm::NearlyFullDisk { room } => world.machines[victim].disk.room = Some(room),
            Harm::SlowDisk(delay) => world.machines[victim].disk.delay = delay,
            Harm::HungDisk => world.machines[victim].disk.is_hung = true,
            Harm::Sick(_) if victim == self.contact => {}
            Harm::Sick(sickness) => world.machines[victim].sickness = Some(sickness),
            Harm::Clock { jump, percent } => world.upset_clock(victim, jump, percent),
            Harm::Weather(_) | Harm::Partition { .. } | Harm::Unreachable | Harm::Move { .. } => {}
        }
    }

    fn repair(&mut self, harm: Harm, victim: usize, world: &mut World) {
        match harm {
            Harm::Crash(_) | Harm::Death | Harm::Leave | Harm::Move { .. } | Harm::Replace => {
                if world.machines[victim].process.as_ref().is_some_and(|process| process.leaving) {
                    world.crash(victim, Damage::None);
                }
                if !self.dead.contains(&victim) {
                    world.boot(victim);
                }
            }
            Harm::Pause => world.resume(victim),
            Harm::Sick(_) => world.machines[victim].sickness = None,
            Harm::Straggle { .. } => world.restore_speed(victim),
            Harm::Clock { .. } => world.upset_clock(victim, Duration::ZERO, 100),
            Harm::Weather(_) => world.network.weather = Weather::default(),
            Harm::FailingDisk(_) => world.machines[victim].disk.failing_percent = 0,
            Harm::NearlyFullDisk { .. } => world.machines[victim].disk.room = None,
            Harm::SlowDisk(_) => world.machines[victim].disk.delay = Duration::ZERO,
            Harm::HungDisk => world.unhang_disk(victim),
            Harm::FullDisk | Harm::Unreachable | Harm::Partition { .. } => {}
        }
    }

    fn choose(&mut self, victims: Victims, target: usize, world: &World) -> Vec<usize> {
        let site_of = |machine: usize| world.machines[machine].id.site;
        let keepers = if let Victims::Keepers { .. } = victims { world.keepers() } else { Vec::new() };
        let is_hit = |&machine: &usize| match victims {
            Victims::Target => machine == target,
            Victims::TargetsSite => site_of(machine) == site_of(target),
            Victims::Share(percent) => machine == target || self.dice.percent(percent),
            Victims::AllButOne => machine != self.contact,
            Victims::Drawn { count, site } => {
                site.is_none_or(|site| site == site_of(machine))
                    && (count.is_none() || world.peer(machine).is_some())
            }
            Victims::Machine(chosen) => machine == chosen,
            Victims::Keepers { of_one_site, .. } => {
                keepers.contains(&machine) && (!of_one_site || site_of(machine) == site_of(target))
            }
            Victims::Bystanders { whole_site: true } if site_of(target) != site_of(self.contact) => {
                site_of(machine) == site_of(target)
            }
            Victims::Bystanders { .. } => machine == target && machine != self.contact,
        };
        let mut hit: Vec<_> = (0..world.machines.len()).filter(is_hit).collect();
        let (Victims::Drawn { count: Some(count), .. } | Victims::Keepers { count, .. }) = victims else {
            return hit;
        };
        (0..count.min(hit.len())).map(|_| hit.swap_remove(self.dice.below(hit.len()))).collect()
    }

    fn sides(&mut self, cut: Cut, victims: &[usize], world: &World) -> Vec<Option<u8>> {
        let (flip, other) = (self.dice.percent(50), self.dice.below(world.machines.len()));
        let spared_site = self.dice.below(3) as u8;
        let side = |machine: usize| {
            let (is_victim, site) = (victims.contains(&machine), world.machines[machine].id.site);
            let ranked_site = if flip { world.physics.sites - 1 - site } else { site };
            match cut {
                Cut::AroundVictims => Some(u8::from(is_victim != flip)),
                Cut::BetweenAllSites | Cut::Revolving(_) => Some(ranked_site),
                Cut::BetweenTwoSites => (site != spared_site).then_some(ranked_site),
                Cut::FromSiteTo(from, to) => (site == from || site == to).then_some(u8::from(site == to)),
                Cut::OneLink => (is_victim || machine == other).then_some(u8::from(is_victim != flip)),
            }
        };
        (0..world.machines.len()).map(side).collect()
    }
}
