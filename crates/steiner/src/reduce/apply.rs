//! Runs one test on a network, under the name of its technique.

use super::network::Network;
use super::{Run, degree};
use crate::Technique;
use crate::tuning::PASS_WORK_PER_EDGE;

/// Runs one technique, and then the degree tests on what it changed.
pub(super) fn apply(
    network: &mut Network,
    run: Run,
    technique: Technique,
    reduce: impl FnOnce(&mut Network, Run),
) {
    if run.settings.uses(technique) && network.terminal_count() > 1 && !run.stopped() {
        run.count(PASS_WORK_PER_EDGE * network.edge_count() as u64);
        network.trail.follow(technique);
        reduce(network, run);
        #[cfg(test)]
        super::flaws::in_reduction(network, technique, run);
        if run.settings.uses(Technique::Degree) {
            network.trail.follow(Technique::Degree);
            degree::reduce(network, run);
        }
    }
}
