//! The state of a mesh's LP, and the renewal of its cuts between two runs.

use super::cut::Cut;
use super::graph::{Mesh, Slot};
use super::growth::{Growth, Widths};
use super::junctions::Junctions;
use super::mending::Mender;
use super::sweep::Sweep;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::row::Row;
use crate::share::lock;
use crate::tuning::{MENDING_FEWEST_ARCS, MENDING_WORK_PER_EDGE, MESH_WORK_PER_VISIT};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

pub(in crate::lp) struct MeshLp {
    pub(super) mesh: Mesh,
    pub(super) tiles: Vec<Tile>,
    /// For each slot.
    pub(super) values: Vec<f32>,
    /// From 1 if it has no reduced cost down to 0. Only a tight arc stands in the way of a new cut's price.
    pub(super) tightness: Vec<f32>,
    /// The cost of a unit of level, in the last run.
    pub(super) stiffness: f64,
    /// These only keep their memory. The last two have one for each thread.
    pub(super) cells: Vec<AtomicU32>,
    pub(super) widths: Widths,
    pub(super) charges: Vec<Vec<f64>>,
    pub(super) growths: Vec<Growth>,
}

/// What belongs to some vertices that lie close together.
pub(super) struct Tile {
    pub junctions: Junctions,
    /// Those of its sinks.
    pub cuts: Vec<Cut>,
    /// The rows that are neither cuts nor built in.
    pub others: Vec<Row>,
    /// Each with whether its last growth found cuts.
    pub sinks: Vec<(Vertex, bool)>,
    pub sweep: Sweep,
    pub padding: Slot,
}

impl MeshLp {
    /// Adds cuts that are not as wide as `enough`, if tight arcs have this `widening`. A sink whose last growth found
    /// none has one by this `chance`.
    pub fn seek_cuts(
        &mut self,
        (enough, widening): (f32, f32),
        chance: f64,
        random: &mut impl Rng,
        effort: &mut Effort,
    ) {
        let Self { mesh, values, tightness, widths, growths, .. } = self;
        widths.measure(mesh, |slot| values[slot] + widening * tightness[slot], effort);
        growths.resize_with(effort.threads(), Growth::default);
        let mended = self.mend(enough, random, effort);
        let Self { mesh, tiles, widths, growths, .. } = self;
        let queue = Mutex::new(tiles.iter_mut().zip(random.random::<u64>() / 2..));
        effort.share(growths, |growth, effort| {
            for (Tile { sinks, cuts, .. }, seed) in std::iter::from_fn(|| lock(&queue).next()) {
                let random = &mut Pcg64Mcg::seed_from_u64(seed);
                for (sink, is_restless) in
                    sinks.iter_mut().filter(|sink| sink.1 || random.random_bool(chance))
                {
                    let before = cuts.len();
                    growth.narrow_cuts((mesh, widths), *sink, enough, cuts);
                    *is_restless = cuts.len() > before;
                    if !effort.spend(MESH_WORK_PER_VISIT * growth.order.len() as u64) {
                        return;
                    }
                }
            }
        });
        self.add_cuts(mended);
    }

    pub(super) fn add_cuts(&mut self, cuts: Vec<Vec<Cut>>) {
        cuts.into_iter().flatten().for_each(|cut| self.tiles[self.mesh.tile_of(cut.sink)].cuts.push(cut));
    }

    /// Mends a sample of the long cuts that have a price. Returns those that the values then fill by less than `enough`.
    pub(super) fn mend(&mut self, enough: f32, random: &mut impl Rng, effort: &mut Effort) -> Vec<Vec<Cut>> {
        let Self { mesh, tiles, values, widths, growths, .. } = self;
        let is_long = |cut: &&Cut| cut.dual > 0.0 && cut.slots.len() > MENDING_FEWEST_ARCS;
        let mut cuts = Vec::from_iter(tiles.iter().flat_map(|tile| &tile.cuts).filter(is_long));
        let merit = |cut: &Cut| cut.dual.sqrt() * cut.slots.len() as f64;
        cuts.sort_by_cached_key(|cut| (random.random::<f64>() / merit(cut)).to_bits());
        let (queue, work) = (Mutex::new(cuts.iter()), AtomicU64::new(0));
        // Dead edges count too, since the last of the gap lies along these cuts.
        let budget = (k!("MENDING_WORK_PER_EDGE", MENDING_WORK_PER_EDGE) as u64) * mesh.slots.len() as u64 / 2;
        effort.share(growths, |growth, effort| {
            let (mut mender, mut mended) = (Mender::new(mesh, widths, growth), vec![]);
            while work.fetch_add(mender.work, Relaxed) < budget
                && effort.spend(std::mem::take(&mut mender.work))
            {
                let Some(cut) = lock(&queue).next() else { break };
                mended.extend(Some(mender.mend(cut, values)).filter(|cut| cut.value(values) < enough));
            }
            mended
        })
    }
}
