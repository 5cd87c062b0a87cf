//! The runs of a sweep over fleets and trees.

use crate::simulator::Fleet;
use crate::{Layout, Scenario};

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
