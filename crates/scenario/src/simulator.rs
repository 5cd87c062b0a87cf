//! What only the simulator reads: its shortcuts, and sweeps over fleets and trees that would not fit in a lab.

use crate::{Layout, Scenario};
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
    fleets: Vec<Fleet>,
    nodes: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fleet {
    peers_per_site: usize,
    threads: usize,
    most_beats: Option<u32>,
}

impl Simulator {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.most_beats.is_none_or(|most| most >= 30), "a run needs at least 30 beats");
        ensure!(self.cold_us <= 60_000_000, "a cold start takes at most a minute");
        ensure!(self.earlier_jobs <= 10_000, "there are at most 10,000 earlier jobs");
        Ok(())
    }
}

impl Scenario {
    /// One scenario for each run of the sweep. With no sweep, that is this one.
    pub fn sweep(&self) -> Vec<Self> {
        let with_fleet = |&Fleet { peers_per_site, threads, most_beats }: &Fleet| {
            let mut run = Self { fleet: Layout { peers_per_site, threads, ..self.fleet }, ..self.clone() };
            run.simulator.most_beats = most_beats.or(self.simulator.most_beats);
            run
        };
        let with_nodes = |run: &Self, nodes| {
            let mut run = run.clone();
            run.jobs.iter_mut().for_each(|jobs| jobs.set_nodes(nodes));
            run
        };
        let or = |runs: Vec<_>, plain: &Self| if runs.is_empty() { vec![plain.clone()] } else { runs };
        let sizes = |run| or(self.simulator.nodes.iter().map(|&nodes| with_nodes(run, nodes)).collect(), run);
        or(self.simulator.fleets.iter().map(with_fleet).collect(), self).iter().flat_map(sizes).collect()
    }
}
