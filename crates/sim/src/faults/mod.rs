//! What can go wrong, to whom, and when.

mod nemesis;
mod schedule;

pub(crate) use nemesis::Nemesis;
pub(crate) use schedule::{
    blows, failing_disks, keeper_trial, long_cut, parting, power_cuts, random_faults, sick_peers,
    split_brain, turnover,
};

use crate::world::{Damage, Sickness, Weather};
use protocol::Time;
use std::time::Duration;

#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub trigger: Trigger,
    pub victims: Victims,
    pub harm: Harm,
    /// The calm phase ends it, if this does not.
    pub lasts: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Trigger {
    /// Aimed at a random live machine.
    At(Time),
    /// Aimed at the machine where the moment occurs, once `skip` such moments have passed.
    On { moment: Moment, skip: usize, delay: Duration },
}

/// The times at which a fault does most harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Moment {
    Discovery,
    /// A worker has given a subtree up, and no thief has it yet.
    Gift,
    /// A thief has just received one.
    Steal,
    Rescue,
    /// A job or a solution has reached a disk, so an acknowledgement is near.
    Stored,
    Acknowledgement,
    /// A ledger is down to its last open subtree.
    LastSubtree,
    SearchEnded,
    Boot,
    /// A peer has synced a change of keepers.
    Handover,
    /// A plan or its ledgers have been written or deleted.
    Checkpoint,
    /// Any record has been written or deleted.
    DiskOperation,
}

/// Who is hit, given the machine that the fault is aimed at.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Victims {
    Target,
    TargetsSite,
    /// The target, and each other machine with this chance in a hundred.
    Share(u32),
    /// Everyone but the one machine that all others have in their `--join`.
    AllButOne,
    /// Whatever the target: so many live machines, or else all, of one site or of any.
    Drawn {
        count: Option<usize>,
        site: Option<u8>,
    },
    Machine(usize),
    /// So many of the keepers that are well, of the target's site or of any.
    Keepers {
        count: usize,
        of_one_site: bool,
    },
    /// The target, or all of its site. But not the machine that all others join, nor all of that one's site.
    Bystanders {
        whole_site: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Harm {
    /// A power cut, then a restart.
    Crash(Damage),
    /// The machine and its disk never return.
    Death,
    /// A power cut, then a restart from the same disk at another address, which may have been another victim's.
    Move {
        reuses_addresses: bool,
    },
    /// A new machine takes its place, with another address and an empty disk.
    Replace,
    /// An orderly stop, then a restart.
    Leave,
    Pause,
    Straggle {
        slowdown: u32,
    },
    FullDisk,
    /// So many reads and writes in a hundred fail.
    FailingDisk(u32),
    /// No longer record fits.
    NearlyFullDisk {
        room: usize,
    },
    /// Each write takes up to this much longer.
    SlowDisk(Duration),
    /// Writes neither end nor fail.
    HungDisk,
    /// What the victims send arrives, and nothing reaches them, as with a wrong `--advertise`.
    Unreachable,
    /// One machine is always spared, so no job may fail.
    Sick(Sickness),
    Clock {
        jump: Duration,
        percent: u32,
    },
    /// It hits every link, whoever the victims are.
    Weather(Weather),
    Partition {
        cut: Cut,
        one_way: bool,
        flapping: Option<Duration>,
    },
}

impl Harm {
    /// Whether it can make any machine look absent, and not only its victims.
    fn is_confusing(self) -> bool {
        match self {
            Self::Straggle { .. } | Self::Clock { .. } | Self::FailingDisk(_) | Self::SlowDisk(_) => true,
            Self::Weather(weather) => weather.loss_percent > 5 || weather.delay_percent > 0,
            Self::Partition { cut, flapping, .. } => flapping.is_some() || !matches!(cut, Cut::AroundVictims),
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Cut {
    /// The victims against everyone else.
    AroundVictims,
    /// Every site by itself.
    BetweenAllSites,
    /// Two sites lose each other, and both still reach the third.
    BetweenTwoSites,
    /// Each site in turn is cut off for this long, so that any two make a quorum now and then.
    Revolving(Duration),
    /// Two machines lose each other.
    OneLink,
    /// What one site sends to another is lost.
    FromSiteTo(u8, u8),
}
