//! How the stiffness of a run, and the tolerances of the search before it, follow the creep.

use crate::effort::Effort;
use crate::lp::mesh::MeshLp;
use crate::tuning::{
    GROWTH_RETRY_CHANCE, SWEEP_CREEP_FACTOR, SWEEP_CREEP_PER_GAP, SWEEP_FIRST_CREEP, SWEEP_FIRST_STIFFNESS,
    SWEEP_GROWTH_LEEWAY, SWEEP_GROWTH_WIDENING, SWEEP_LATE_CREEP, SWEEP_MOST_REWOUND, SWEEP_NEGLIGIBLE,
    SWEEP_RUNS_PER_ROUND, SWEEP_SETTLED_CREEP, SWEEP_SETTLED_POWER, SWEEP_STIFFNESS_POWER,
    SWEEP_SUPPLE_SHARE, SWEEPS_PER_RUN,
};
use rand::Rng;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub creep: f64,
    /// The usual one of the arcs in use.
    pub size: f64,
}

impl Clock {
    /// The creep for a round that begins with this `gap` for each sink.
    pub fn rewound(self, gap: f64) -> f64 {
        let earliest =
            self.creep / SWEEP_CREEP_FACTOR.powf(SWEEP_MOST_REWOUND * f64::from(SWEEP_RUNS_PER_ROUND[1]));
        (SWEEP_CREEP_PER_GAP * (gap / self.size).powi(2)).min(earliest).max(self.creep)
    }

    pub fn seek_cuts(self, mesh: &mut MeshLp, random: &mut impl Rng, effort: &mut Effort) {
        let [leeway, widening] =
            [SWEEP_GROWTH_LEEWAY, SWEEP_GROWTH_WIDENING].map(|share| (share * self.creep.sqrt()) as f32);
        let chance = if self.creep < SWEEP_LATE_CREEP { GROWTH_RETRY_CHANCE } else { 1.0 };
        if !effort.interrupted() {
            mesh.seek_cuts((1.0 - leeway, widening), chance, random, effort);
        }
    }

    /// A stiff one, which moves the duals quickly, and leaves noise in them.
    pub fn run(self, mesh: &mut MeshLp, effort: &mut Effort) {
        self.run_with(1.0, SWEEPS_PER_RUN[0], mesh, effort);
    }

    pub fn supple_run(self, mesh: &mut MeshLp, effort: &mut Effort) {
        self.run_with(SWEEP_SUPPLE_SHARE, SWEEPS_PER_RUN[1], mesh, effort);
    }

    fn run_with(self, share: f64, sweeps: usize, mesh: &mut MeshLp, effort: &mut Effort) {
        let decay = (self.creep / SWEEP_FIRST_CREEP).powf(SWEEP_STIFFNESS_POWER)
            * (self.creep / SWEEP_SETTLED_CREEP).min(1.0).powf(SWEEP_SETTLED_POWER);
        if !effort.interrupted() {
            let negligible = (SWEEP_NEGLIGIBLE * self.creep) as f32;
            mesh.run(sweeps, share * SWEEP_FIRST_STIFFNESS * self.size * decay, negligible, effort);
        }
    }
}

#[test]
fn the_creep_waits_for_a_wide_gap_and_still_runs_out() {
    let clock = Clock { creep: 1e-5, size: 500.0 };
    assert_eq!(clock.rewound(0.01), clock.creep);
    assert!(clock.creep < clock.rewound(0.06) && clock.rewound(0.06) < clock.rewound(0.07));
    assert!(
        clock.rewound(f64::INFINITY) * SWEEP_CREEP_FACTOR.powi(SWEEP_RUNS_PER_ROUND[1] as i32) < clock.creep
    );
}
