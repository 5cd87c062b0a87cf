//! A peer's settings.

use super::holder::Holder;
use crate::base::tuning::MOST_LINGERING_WORKERS;
use crate::{Identity, Incarnation, JobOptions, Mib, PeerId, Site, Timing};
use std::collections::BTreeSet;
use std::net::SocketAddr;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: PeerId,
    /// Random. It also seeds every random choice that the peer makes.
    pub incarnation: Incarnation,
    /// Earlier boots, since which the host knows that no snapshot has rolled the disk back. This one is their **heir**.
    pub ancestors: Vec<Incarnation>,
    /// How many sites the fleet is configured with. This decides what "two sites" means, not who looks alive.
    pub sites: u8,
    /// Those of them that are gone for good. Nothing waits for them, and their peers are not admitted.
    pub retired: Vec<Site>,
    /// The disks that were off the operator's list of machines at the boot.
    pub removed: BTreeSet<Identity>,
    /// Fewer are used while the peer is short of memory.
    pub threads: usize,
    /// What jobs may take. It is never 0.
    pub memory: Mib,
    /// Where it serves clients, so that those of a dead peer can be sent here.
    pub api_port: Option<u16>,
    /// Any peers to contact. They may be dead, or this peer itself.
    pub join: Vec<SocketAddr>,
    pub timing: Timing,
    /// Whose job it is. That is in the settings, which only the host can read.
    pub owner_of: fn(&JobOptions) -> Option<String>,
    /// Runs a task of any kind of job, with no file.
    pub run_task: search::tasks::Runner,
}

impl Config {
    /// Of a peer with one thread, which is all of its fleet.
    pub(crate) fn alone(incarnation: Incarnation) -> Self {
        Self {
            me: PeerId { site: 0, address: ([127, 0, 0, 1], 0).into() },
            incarnation,
            ancestors: Vec::new(),
            sites: 1,
            retired: Vec::new(),
            removed: BTreeSet::new(),
            threads: 1,
            memory: u16::MAX.into(),
            api_port: None,
            join: Vec::new(),
            timing: Timing::default(),
            owner_of: |_| None,
            run_task: search::tasks::no_tasks,
        }
    }

    /// What other peers' notes call this life of the peer.
    pub fn boot(&self) -> u32 {
        Holder::new(self.me.site, self.incarnation).boot()
    }

    pub fn sites_in_use(&self) -> impl Iterator<Item = Site> {
        (0..self.sites).filter(|site| !self.retired.contains(site))
    }

    pub fn most_workers(&self) -> usize {
        self.threads + MOST_LINGERING_WORKERS
    }

    /// How many sites must store what is acknowledged (rule 8).
    pub fn sites_to_store(&self) -> usize {
        usize::from(self.sites).min(2)
    }
}
