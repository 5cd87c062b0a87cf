//! How the stiffness of a run, and the tolerances of the search before it, follow the creep.

use crate::effort::Effort;
use crate::lp::mesh::MeshLp;
use crate::tuning::{
    GROWTH_RETRY_CHANCE, SWEEP_FIRST_CREEP, SWEEP_FIRST_STIFFNESS, SWEEP_GROWTH_LEEWAY,
    SWEEP_GROWTH_WIDENING, SWEEP_LATE_CREEP, SWEEP_NEGLIGIBLE, SWEEP_SETTLED_CREEP, SWEEP_SETTLED_POWER,
    SWEEP_STIFFNESS_POWER, SWEEP_SUPPLE_SHARE, SWEEPS_PER_RUN,
};
use rand::Rng;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub creep: f64,
    /// The usual one of the arcs in use.
    pub size: f64,
}

impl Clock {
    pub fn seek_cuts(self, mesh: &mut MeshLp, random: &mut impl Rng, effort: &mut Effort) {
        let [leeway, widening] =
            [SWEEP_GROWTH_LEEWAY, SWEEP_GROWTH_WIDENING].map(|share| (share * self.creep.sqrt()) as f32);
        let chance = if self.creep < SWEEP_LATE_CREEP { (k!("GROWTH_RETRY_CHANCE", GROWTH_RETRY_CHANCE) as f64) } else { 1.0 };
        if !effort.interrupted() {
            mesh.seek_cuts((1.0 - leeway, widening), chance, random, effort);
        }
    }

    /// A stiff one, which moves the duals quickly, and leaves noise in them.
    pub fn run(self, mesh: &mut MeshLp, effort: &mut Effort) {
        self.run_with(1.0, (k!("SWEEPS_PER_RUN", SWEEPS_PER_RUN) as usize), mesh, effort);
    }

    pub fn supple_run(self, mesh: &mut MeshLp, effort: &mut Effort) {
        self.run_with(SWEEP_SUPPLE_SHARE, k!("SUPPLE", 24) as usize, mesh, effort);
    }

    fn run_with(self, share: f64, sweeps: usize, mesh: &mut MeshLp, effort: &mut Effort) {
        let decay = (self.creep / SWEEP_FIRST_CREEP).powf((k!("SWEEP_STIFFNESS_POWER", SWEEP_STIFFNESS_POWER) as f64))
            * (self.creep / SWEEP_SETTLED_CREEP).min(1.0).powf((k!("SWEEP_SETTLED_POWER", SWEEP_SETTLED_POWER) as f64));
        if !effort.interrupted() {
            let negligible = (SWEEP_NEGLIGIBLE * self.creep) as f32;
            mesh.run(sweeps, share * (k!("SWEEP_FIRST_STIFFNESS", SWEEP_FIRST_STIFFNESS) as f64) * self.size * decay, negligible, effort);
        }
    }
}
