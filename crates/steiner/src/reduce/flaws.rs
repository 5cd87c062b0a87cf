//! Bugs that tests plant in presolve, to see that a rejected step costs nothing but time.

use super::Run;
use super::network::Network;
use crate::evidence::Notes;
use crate::{Assurance, Technique};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// For each technique, how often its bug has struck.
static STRIKES: [AtomicU32; 64] = [const { AtomicU32::new(0) }; 64];

fn strikes(technique: Technique, run: Run) -> bool {
    let strikes = run.settings.flawed == Some(technique) && run.settings.assurance != Assurance::Plain;
    STRIKES[technique as usize].fetch_add(strikes.into(), Relaxed);
    strikes
}

/// Takes the dearest edge into the tree. The short links spoil the checker's books instead.
pub(super) fn in_reduction(network: &mut Network, technique: Technique, run: Run) {
    let dearest = network.edges().max_by_key(|(_, wire)| wire.cost).map(|(edge, _)| edge);
    match dearest.filter(|_| strikes(technique, run)) {
        Some(_) if technique == Technique::ShortLinks => network.trail.renumber(&[0, 0]),
        Some(edge) => {
            network.trail.expect_rejections();
            network.contract_edge(edge);
        }
        None => {}
    }
}

/// Loses the witnesses.
pub(crate) fn in_proof(notes: &Notes, technique: Technique, run: Run) {
    if strikes(technique, run) {
        notes.take();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Instance, Settings};
    use local::{Options, Outcome};
    use oracle::Case;
    use std::sync::Arc;

    #[test]
    fn a_rejected_step_of_presolve_costs_only_time() {
        use Technique::*;
        let quicker =
            [AllSubsets, Subsets, Treewidth, ParentBound, CoverBound, StarBound, Distances, RootBounds];
        for (flawed, off) in
            [(Bottleneck, &[][..]), (ShortLinks, &[]), (FlowBound, &quicker), (Subsets, &[AllSubsets])]
        {
            for (seed, assurance) in (0..40).zip([Assurance::Verify, Assurance::Certify].into_iter().cycle())
            {
                let case = if seed % 4 < 2 { Case::tied(seed) } else { Case::sparse(seed) };
                let mut settings = Settings::default().without(off.iter().copied()).with_assurance(assurance);
                settings.flawed = Some(flawed);
                let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
                let options = Options { threads: 1 + seed as usize % 3, seed, time_limit: None };
                let outcome = local::solve(instance.clone(), &options).unwrap();
                let Outcome::Optimal { best, .. } = outcome else { panic!("seed {seed} was not proved") };
                assert_eq!(Some(best.cost), case.optimum(), "seed {seed}, {flawed}");
            }
            assert!(STRIKES[flawed as usize].load(Relaxed) > 0, "{flawed} never ran");
        }
    }
}
