//! What only the simulator reads: its shortcuts, and sweeps over fleets and trees that would not fit in a lab.

use anyhow::{Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Simulator {
    /// A run that would take more beats than this has its beat stretched to fit.
    pub most_beats: Option<u32>,
    /// What a node counts as, unless the jobs are paced.
    pub node_us: Option<u64>,
    /// What a worker spends before its first node of a job.
    pub cold_us: u64,
    /// No worker skips through subtrees, so each shares its work as soon as a real one would.
    pub every_node: bool,
    /// Jobs of one node that have ended before the scenario's time 0.
    pub earlier_jobs: usize,
    /// Each of these fleets is run on each of these sizes of the synthetic trees.
    pub(crate) fleets: Vec<Fleet>,
    pub(crate) nodes: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fleet {
    pub peers_per_site: usize,
    pub threads: usize,
    pub most_beats: Option<u32>,
}

impl Simulator {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.most_beats.is_none_or(|most| most >= 30), "a run needs at least 30 beats");
        ensure!(self.cold_us <= 60_000_000, "a cold start takes at most a minute");
        ensure!(self.earlier_jobs <= 10_000, "there are at most 10,000 earlier jobs");
        Ok(())
    }
}
