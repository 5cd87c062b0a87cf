//! A peer's settings, and every timer of the protocol in one table.

use crate::{Incarnation, Mib, PeerId};
use std::net::SocketAddr;
use std::time::Duration;

/// Workers that were told to yield and have not yet, because they are presolving or in a long node.
pub(crate) const LINGERING_WORKERS: usize = 2;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: PeerId,
    /// Random. It also seeds every random choice that the peer makes.
    pub incarnation: Incarnation,
    /// How many sites the fleet is configured with. This decides what "two sites" means, not who looks alive.
    pub sites: u8,
    /// The peer lowers its own copy while it is short of memory.
    pub threads: usize,
    /// What jobs may take. It is never 0.
    pub memory: Mib,
    /// Any peers to contact. They may be dead, or this peer itself.
    pub join: Vec<SocketAddr>,
    pub timing: Timing,
}

impl Config {
    /// What other peers' notes call this life of the peer.
    pub fn boot(&self) -> u32 {
        crate::schedule::Holder::new(self.me.site, self.incarnation).boot()
    }

    pub fn most_workers(&self) -> usize {
        self.threads + LINGERING_WORKERS
    }
}

/// A wrong timer costs time and nothing else.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Heartbeats, workers' reports and the renewal of claims. Most other timers are multiples of it.
    pub beat: Duration,
    /// How long a request may wait before it is answered `Unavailable`.
    pub request: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { beat: Duration::from_secs(1), request: Duration::from_secs(3) }
    }
}

impl Timing {
    /// A peer that has not been heard of for this long holds no role.
    pub(crate) fn fresh(&self) -> Duration {
        self.beat * 7
    }

    /// A neighbour that has not answered for this long is replaced.
    pub(crate) fn silence(&self) -> Duration {
        self.beat * 5 / 2
    }

    /// A keeper that has answered no ping for this long is replaced.
    pub(crate) fn attendance(&self) -> Duration {
        self.beat * 3 / 2
    }

    /// How long the other keepers are waited for before a quorum of restarted ones will do, whose disks may be old.
    pub(crate) fn patience(&self) -> Duration {
        self.beat * 5
    }

    /// How long `recover` may wait before it is answered `Unavailable`.
    pub(crate) fn recovery(&self) -> Duration {
        self.beat * 20
    }

    pub(crate) fn lease(&self) -> Duration {
        self.beat * 6
    }

    /// Added to a hint's age at every hop, so that hints that go round in circles still expire.
    pub(crate) fn toll(&self) -> Duration {
        self.beat / 10
    }

    /// How long to wait for an answer that is due at once.
    pub(crate) fn retry(&self) -> Duration {
        self.beat * 2 / 5
    }

    /// The shortest wait that is worth a timer.
    pub(crate) fn moment(&self) -> Duration {
        self.beat / 20
    }

    /// How long a leaf's second parent holds a solution back.
    pub(crate) fn second_copy(&self) -> Duration {
        self.beat / 50
    }

    /// How long a thief and its victim wait for a worker to share.
    pub(crate) fn steal(&self) -> Duration {
        self.beat / 10
    }

    pub(crate) fn lifeline(&self) -> Duration {
        self.beat * 4
    }

    pub(crate) fn checkpoint(&self) -> Duration {
        self.beat * 5
    }

    /// How long a job runs on a thread that another job is waiting for.
    pub(crate) fn slice(&self) -> Duration {
        self.beat
    }
}
