//! The virtual fleet: machines that host the real [`Peer`], joined by a network.
//!
//! The world knows nothing of promises or of fault schedules. It tells its owner what it saw, as
//! [`Sighting`]s, and offers the handles by which machines are hurt and healed.

mod agenda;
mod clock;
mod disk;
mod host;
mod machine;
mod memory;
mod network;
mod sickness;
mod thread;

pub(crate) use agenda::Agenda;
pub(crate) use disk::Damage;
pub(crate) use host::REVOKING;
#[cfg(test)]
pub(crate) use machine::SCANT_MEMORY;
pub(crate) use machine::{AMPLE_MEMORY, Sickness, Symptom};
pub(crate) use network::{Partition, Weather};

use crate::dice::Dice;
use crate::workload::Library;
use clock::Clock;
use disk::Disk;
use network::Network;
use protocol::{
    Bytes, Death, Event, Incarnation, Key, Load, Mib, Note, Peer, PeerId, Reply, RequestId, Site, Time,
    Timing,
};
use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;
use thread::Thread;

/// The first IP address that is given out. The others count up from it.
const FIRST_ADDRESS: u32 = 0x0a00_0001;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Physics {
    pub sites: u8,
    pub timing: Timing,
    pub node_time: Duration,
    /// Nodes take wildly different times, and workers hear their orders late.
    pub erratic: bool,
    /// The longest that a synced write takes.
    pub disk_time: Duration,
}

pub(crate) struct Machine {
    pub id: PeerId,
    pub threads: usize,
    pub memory: Mib,
    /// What it holds that its peer knows nothing of.
    pub ballast: Mib,
    /// How many files it has parsed.
    pub parses: usize,
    /// How often it has had a large job's file in memory, as far as it has had that cut.
    pub cuts: usize,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Everything that the machine does takes this many times as long.
    pub slowdown: u32,
    pub sickness: Option<Sickness>,
    /// Of its last processes, as far back as each died of its work.
    deaths: Vec<Death>,
    pub join: Vec<usize>,
    /// That of the intruders. It goes with every message, and is lost with the disk.
    pub has_revocation: bool,
    /// What rescues call its latest life.
    pub boot: u32,
    pub incarnation: Incarnation,
    /// Those since it last lost its power.
    boots: Vec<Incarnation>,
    clock: Clock,
    /// Counts crashes, so that what was scheduled for an earlier process is dropped.
    life: u32,
}

pub(crate) struct Process {
    pub peer: Peer,
    pub leaving: bool,
    threads: Vec<Thread>,
    /// While the process is paused: what it will meet on waking.
    backlog: Option<Vec<Input>>,
    tick_due: Option<Time>,
}

impl Process {
    /// What a presolve has been told that it may count on, and has yet to hear.
    #[cfg(test)]
    pub fn new_means(&self) -> Option<protocol::Means> {
        let means = |order: &_| if let protocol::Order::Means(means) = order { Some(*means) } else { None };
        self.threads.iter().find_map(|thread| thread.wire.orders.borrow().iter().find_map(means))
    }

    #[cfg(test)]
    pub fn presolves(&self) -> bool {
        let mut at_work = self.threads.iter().filter(|thread| thread.task.is_some());
        at_work.any(|thread| thread.assignment.as_ref().is_some_and(protocol::Assignment::is_presolve))
    }

    #[cfg(test)]
    pub fn workers(&self) -> usize {
        self.threads.iter().filter(|thread| thread.task.is_some()).count()
    }
}

/// Something that a process must attend to.
enum Input {
    Event(Event),
    Load(Load),
    Tick,
    Step { thread: usize, turn: u64 },
}

#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for most steps")]
enum Happening {
    Arrival { from: usize, life: u32, to: usize, message: Bytes, has_revocation: bool },
    Input { machine: usize, life: u32, input: Input },
    DiskDone { machine: usize, life: u32, key: Key },
    Restart { machine: usize, life: u32 },
    Alarm,
}

/// What an onlooker can see a machine do.
pub(crate) enum Sighting {
    Booted,
    Stopped,
    /// A fault strikes, or is repaired.
    Hurt(String),
    /// The peer handled an event or a tick, so its ledgers may have changed.
    Acted,
    Sent {
        to: usize,
        message: Bytes,
    },
    Synced(Key),
    Deleted(Key),
    Damaged(Damage),
    Replied(RequestId, Reply),
    Noted(Note),
    /// A worker found a solution. Its peer has not heard of it yet.
    Found,
    /// A worker finished a task of a presolve.
    RanTask(search::tasks::Name),
    /// A worker gave a subtree away.
    Gave,
    /// A worker spent this long on nodes of a job, which were or were not searched before, at all or at no gap.
    Searched {
        time: Duration,
        job: Option<protocol::JobId>,
        repeated: bool,
        repeated_exactly: bool,
    },
    /// The peer broke its contract with its host.
    Misbehaved(String),
}

pub(crate) struct World {
    pub physics: Physics,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub library: Library,
    pub sightings: Vec<(usize, Sighting)>,
    /// What each load takes beyond the usual.
    pub parse_time: Duration,
    /// The whole solutions that peers have verified on their protocol's threads, which a real one would stand still for.
    pub verified_in_turns: u64,
    worker_memory: machine::WorkerMemory,
    /// For each address that was ever given out, the machine that has it now.
    owners: Vec<Option<usize>>,
    agenda: Agenda<Happening>,
    dice: Dice,
}

impl World {
    pub fn new(physics: Physics, library: Library, mut dice: Dice) -> Self {
        #[cfg(test)]
        {
            dice = dice.redrawn();
        }
        let network = Network::new(physics.sites, dice.fork());
        Self {
            physics,
            machines: Vec::new(),
            network,
            library,
            sightings: Vec::new(),
            parse_time: Duration::ZERO,
            verified_in_turns: 0,
            worker_memory: Default::default(),
            owners: Vec::new(),
            agenda: Agenda::new(),
            dice,
        }
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// Adds a machine with an empty disk. It is not booted yet.
    pub fn add_machine(&mut self, site: Site, threads: usize, join: Vec<usize>) -> usize {
        let id = PeerId { site, address: self.new_address(self.machines.len()) };
        let clock = Clock::new(self.now(), Time::ZERO);
        let disk = Disk::default();
        self.machines.push(Machine {
            id,
            threads,
            memory: AMPLE_MEMORY,
            ballast: 0,
            parses: 0,
            cuts: 0,
            disk,
            process: None,
            slowdown: 1,
            sickness: None,
            deaths: Vec::new(),
            join,
            has_revocation: false,
            boot: 0,
            incarnation: 0,
            boots: Vec::new(),
            clock,
            life: 0,
        });
        self.machines.len() - 1
    }

    /// No process may be running.
    #[cfg(test)]
    pub fn add_site(&mut self) {
        self.physics.sites += 1;
        self.network = Network::new(self.physics.sites, self.dice.fork());
    }

    pub fn machine_at(&self, address: SocketAddr) -> Option<usize> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        *self.owners.get(ip.to_bits().checked_sub(FIRST_ADDRESS)? as usize)?
    }

    fn new_address(&mut self, machine: usize) -> SocketAddr {
        self.owners.push(Some(machine));
        (Ipv4Addr::from_bits(FIRST_ADDRESS + self.owners.len() as u32 - 1), 7000).into()
    }

    /// Gives machines that are down other addresses. With `reuse`, each takes that of the last one of its site.
    /// `--join` has names, so the peers that run hear of the moves.
    pub fn relocate(&mut self, movers: &[usize], reuse: bool) {
        let mut vacated = BTreeMap::new();
        for &mover in movers {
            let (site, old) =
                (self.machines[mover].id.site, self.owners.iter().position(|&owner| owner == Some(mover)));
            old.into_iter().for_each(|old| self.owners[old] = None);
            let left = vacated.insert(site, (old, self.machines[mover].id.address));
            self.machines[mover].id.address = match left {
                Some((Some(index), address)) if reuse => {
                    self.owners[index] = Some(mover);
                    address
                }
                _ => self.new_address(mover),
            };
            let followers: Vec<_> =
                self.live().filter(|&other| self.machines[other].join.contains(&mover)).collect();
            for follower in followers {
                let addresses = vec![self.machines[mover].id.address];
                self.tell(
                    follower,
                    Event::Resolved { name: self.machines[mover].id.address.to_string(), addresses },
                );
            }
        }
    }

    /// The machines that have a process, even a paused one.
    pub fn live(&self) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(|&machine| self.machines[machine].process.is_some())
    }

    pub fn is_paused(&self, machine: usize) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|process| process.backlog.is_some())
    }

    /// Whether it runs, can store, and is in touch with most others.
    pub fn is_well(&self, index: usize) -> bool {
        let Machine { process, disk, .. } = &self.machines[index];
        process.as_ref().is_some_and(|process| !process.leaving && process.backlog.is_none())
            && !disk.is_hung
            && disk.failing_percent == 0
            && disk.full_until <= self.now()
            && disk.room.is_none()
            && !self.network.is_cut_off(index, self.now())
    }

    /// Those of the latest epoch that are well.
    pub fn keepers(&self) -> Vec<usize> {
        let well = || self.live().filter(|&machine| self.is_well(machine));
        let views = well().filter_map(|machine| self.peer(machine)?.keepers());
        let keepers =
            views.max_by_key(|view| (view.recoveries, view.epoch)).map_or(Vec::new(), |view| view.keepers);
        well()
            .filter(|&machine| keepers.iter().any(|keeper| keeper.peer == self.machines[machine].id))
            .collect()
    }

    pub fn has_workers(&self) -> bool {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.flat_map(|process| &process.threads).any(|thread| thread.task.is_some())
    }

    pub fn peer(&self, machine: usize) -> Option<&Peer> {
        self.machines[machine].process.as_ref().map(|process| &process.peer)
    }

    /// What the machine's own clock shows.
    pub fn time_at(&self, machine: usize) -> Time {
        self.machines[machine].clock.read(self.now())
    }

    /// Makes sure that [`World::advance`] stops at this time.
    pub fn set_alarm(&mut self, time: Time) {
        self.agenda.at(time, Happening::Alarm);
    }

    /// Moves on to the next happening. Returns whether it is an alarm.
    pub fn advance(&mut self) -> bool {
        match self.agenda.advance() {
            None | Some(Happening::Alarm) => return true,
            Some(Happening::Arrival { from, life, to, message, has_revocation }) => {
                // A message may still have been in its sender's buffers when that died.
                let was_sent = self.machines[from].life == life || self.dice.percent(50);
                if was_sent && self.network.connects(from, to, self.now()) {
                    self.machines[to].has_revocation |= has_revocation && self.machines[to].process.is_some();
                    self.feed(to, Input::Event(Event::Received(message)));
                }
            }
            Some(Happening::Input { machine, life, input }) if self.machines[machine].life == life => {
                self.feed(machine, input);
            }
            Some(Happening::DiskDone { machine, life, key }) if self.machines[machine].life == life => {
                self.complete_disk_operation(machine, key);
            }
            Some(Happening::Restart { machine, life }) if self.machines[machine].life == life => {
                self.boot(machine)
            }
            Some(_) => {}
        }
        false
    }
}

/// One line of a transcript.
impl fmt::Display for Sighting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Booted => write!(f, "boots"),
            Self::Stopped => write!(f, "stops"),
            Self::Hurt(how) | Self::Misbehaved(how) => write!(f, "FAULT {how}"),
            Self::Damaged(damage) => write!(f, "disk is {damage:?}"),
            Self::Acted => write!(f, "acts"),
            Self::Sent { to, message } => write!(f, "-> m{to} {}", protocol::inspect::message(message)),
            Self::Synced(key) => write!(f, "syncs {key:?}"),
            Self::Deleted(key) => write!(f, "deletes {key:?}"),
            Self::Replied(id, Reply::Job(view)) => {
                let (job, cost) = (view.job, view.best.as_ref().map(|best| best.cost));
                write!(f, "answers #{id}: {job:?} {:?} {cost:?} {:?}", view.status, view.acknowledged)
            }
            Self::Replied(id, reply) => write!(f, "answers #{id}: {reply:?}"),
            Self::Noted(note) => write!(f, "notes {note:?}"),
            Self::Found => write!(f, "finds a solution"),
            Self::RanTask(_) => write!(f, "finishes a task"),
            Self::Gave => write!(f, "gives a subtree up"),
            Self::Searched { .. } => write!(f, "searches"),
        }
    }
}
