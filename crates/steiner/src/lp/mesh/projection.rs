//! The proximal point method, with one sweep of projections for each of its steps (Mangasarian 1981).
//!
//! Each arc is drawn to a *centre*, and its level is that less its reduced cost over a *stiffness*.

use super::graph::{Mesh, NOWHERE, Slot};
use super::levels::{Levels, OUT_OF_REACH};
use super::relaxation::{MeshLp, Tile};
use super::sweep::Terms;
use crate::bound::lanes::{once, vectorise};
use crate::effort::Effort;
use crate::lp::row::Kind;
use crate::share::lock;
use crate::tuning::{SWEEP_HOPELESS_COST, SWEEP_IDLE_RUNS, SWEEP_STRIDE, SWEEP_TIGHT_COST, SWEEPS_PER_VISIT};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

impl MeshLp {
    /// Moves the values and the duals. A row that would move its arcs by less than is `negligible` stays.
    pub fn run(&mut self, sweeps: usize, stiffness: f64, negligible: f32, effort: &mut Effort) {
        self.set_levels(stiffness, effort);
        let factor = (std::mem::replace(&mut self.stiffness, stiffness) / stiffness) as f32;
        let Self { mesh, tiles, values, tightness, cells, .. } = self;
        let levels = Levels::new(cells);
        effort.share(&mut *tiles, |tile, effort| {
            tile.junctions.begin(factor);
            effort.spend(tile.fill_sweep(mesh, levels, stiffness, negligible));
        });
        let before = effort.spent();
        // No thread waits for a sweep to end, so one that comes late, or loses its core, holds up only its tile.
        let (shared, next) = (Vec::from_iter(tiles.iter_mut().map(Mutex::new)), AtomicUsize::new(0));
        effort.share(0..effort.threads().min(shared.len()), |_, effort| {
            while let step = next.fetch_add(1, Relaxed)
                && step < sweeps / SWEEPS_PER_VISIT * shared.len()
            {
                // Tiles that are swept at the same time lie far apart. Their number is a power of two.
                let place = step.reverse_bits().rotate_left(shared.len().ilog2());
                let tile = &mut lock(&shared[place % shared.len()]);
                let turns = (step / shared.len() * SWEEPS_PER_VISIT..).take(SWEEPS_PER_VISIT);
                if !effort.spend(turns.map(|turn| tile.pass(turn, cells, negligible)).sum()) {
                    break;
                }
            }
        });
        if k!("SHOW", 0) > 0.0 {
            let sum = |t: f32| tiles.iter().map(|it| it.cuts.iter().filter(|c| c.unrest < t * negligible).count()).sum::<usize>() / 1000;
            tracing::trace!(calm = ?[1.0, 3.0, 10.0, 30.0, 100.0, 1e9].map(sum), work = (effort.spent() - before) / 1000000, negligible, "run");
        }
        let parts = mesh.tiles().zip(mesh.split(values)).zip(mesh.split(tightness));
        effort.share(tiles.iter_mut().zip(parts), |(tile, ((heads, values), tightness)), effort| {
            let slots = mesh.span(heads);
            tile.take_duals(stiffness);
            tile.junctions.tell_centres(slots.start, values);
            effort.spend(5 * slots.len() as u64 + 20 * tile.cuts.len() as u64);
            for ((slot, value), tightness) in slots.zip(values).zip(tightness) {
                *tightness = (1.0 - (*value - levels.of(slot as Slot)) / SWEEP_TIGHT_COST).clamp(0.0, 1.0);
                *value = if mesh.costs[slot] == 0.0 { 1.0 } else { *value };
            }
        });
    }

    fn set_levels(&mut self, stiffness: f64, effort: &mut Effort) {
        let Self { mesh, tiles, values, cells, charges, stiffness: unit, .. } = self;
        let (queue, length) =
            (Mutex::new(tiles.iter()), tiles.last().map_or(0, |it| it.padding as usize + 1));
        charges.resize(effort.threads(), vec![]);
        effort.share(&mut *charges, |charges, effort| {
            charges.clear();
            for tile in std::iter::from_fn(|| lock(&queue).next()) {
                charges.resize(length, 0.0);
                effort.spend(tile.charge(mesh, *unit, charges));
            }
        });
        effort.share(mesh.tiles().map(|tile| mesh.span(tile)), |slots, effort| {
            let (mut reduced, levels) = (mesh.costs[slots.clone()].to_vec(), Levels::new(cells));
            for charges in charges.iter().filter_map(|charges| charges.get(slots.clone())) {
                reduced.iter_mut().zip(charges).for_each(|(reduced, charge)| *reduced -= charge);
            }
            effort.spend(10 * slots.len() as u64);
            for (slot, reduced) in slots.zip(reduced) {
                let level = (values[slot] - (reduced / stiffness) as f32).max(OUT_OF_REACH);
                levels.set(slot as Slot, if mesh.costs[slot] == 0.0 { OUT_OF_REACH } else { level });
            }
        });
    }
}

impl Tile {
    /// Adds what its duals take from each arc, and returns the work.
    fn charge(&self, mesh: &Mesh, unit: f64, charges: &mut [f64]) -> u64 {
        let mut work = 0;
        self.junctions.charge(unit, charges);
        for cut in self.cuts.iter().filter(|cut| cut.dual > 0.0) {
            cut.slots.iter().for_each(|&slot| charges[slot as usize] += cut.dual);
            work += 10 + cut.slots.len() as u64;
        }
        for row in self.others.iter().filter(|row| row.dual > 0.0) {
            for (arcs, dual) in [(row.plus(), row.dual), (row.minus(), -row.dual)] {
                let slots = arcs.iter().map(|&arc| mesh.slots[arc as usize]).filter(|&slot| slot != NOWHERE);
                slots.for_each(|slot| charges[slot as usize] += dual);
            }
            work += 10 + 3 * row.arcs().len() as u64;
        }
        work
    }

    /// Merges equal cuts. A dear arc sits the run out, and one that costs nothing stays at 1. Returns the work.
    fn fill_sweep(&mut self, mesh: &Mesh, levels: Levels, stiffness: f64, negligible: f32) -> u64 {
        let Self { cuts, others, sweep, padding, .. } = self;
        cuts.sort_by_key(|cut| (cut.slots.len(), cut.fingerprint));
        cuts.dedup_by(|cut, first| {
            let is_equal = cut.fingerprint == first.fingerprint;
            if is_equal {
                (first.dual, first.idle) = (first.dual + cut.dual, first.idle.min(cut.idle));
            }
            is_equal
        });
        sweep.clear(*padding);
        let hopeless = SWEEP_HOPELESS_COST;
        let (plays, mut own, mut work) = (|slot: Slot| levels.of(slot) > -hopeless, vec![], 0);
        let calm = k!("ACT", 0) as f32 * negligible;
        let those = |are_calm: bool| (0..).zip(&*cuts).filter(move |(_, cut)| (cut.unrest < calm) == are_calm);
        let mut is_first = true;
        for (row, cut) in those(false).chain(those(true)) {
            if cut.unrest < calm && std::mem::take(&mut is_first) && k!("CLOSE", 1) > 0.0 {
                sweep.close_all();
            }
            own.resize(cut.slots.len(), 0);
            let mut count = 0;
            for &slot in &cut.slots {
                own[count] = slot;
                count += usize::from(plays(slot));
            }
            let terms = Terms { row, least: 1.0, dual: (cut.dual / stiffness) as f32, stride: SWEEP_STRIDE };
            sweep.push_cut(terms, if count == 0 { &cut.slots } else { &own[..count] });
            work += 60 + 2 * own.len() as u64;
        }
        for (index, row) in (cuts.len() as u32..).zip(&*others) {
            let mut least = row.least() as f32;
            own.clear();
            let [plus, _] = [(row.plus(), -1.0), (row.minus(), 1.0)].map(|(arcs, sign)| {
                for slot in arcs.iter().map(|&arc| mesh.slots[arc as usize]).filter(|&slot| slot != NOWHERE) {
                    own.extend(plays(slot).then_some(slot));
                    least += if mesh.costs[slot as usize] == 0.0 { sign } else { 0.0 };
                }
                own.len()
            });
            // A rounded row may have an arc several times, which a sweep takes for several arcs.
            let repeats = || row.arcs().chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(1);
            let stride = if let Kind::Rounded(_) = row.kind { 1.0 / repeats() as f32 } else { SWEEP_STRIDE };
            let terms = Terms { row: index, least, dual: (row.dual / stiffness) as f32, stride };
            sweep.push_alone(terms, &own[..plus], &own[plus..]);
            work += 60 + 6 * row.arcs().len() as u64;
        }
        sweep.finish();
        work
    }

    fn pass(&mut self, turn: usize, cells: &[AtomicU32], negligible: f32) -> u64 {
        let sweep = &mut self.sweep;
        let rows = vectorise!(sweep.pass(turn, Levels::new(cells), negligible));
        rows + pulp::Arch::new().dispatch(once(
            #[inline(always)]
            || self.junctions.pass(turn, Levels::new(cells), negligible),
        ))
    }

    /// And drops the rows that have long had none.
    fn take_duals(&mut self, stiffness: f64) {
        let Self { cuts, others, sweep, .. } = self;
        let count = cuts.len();
        sweep.changes().for_each(|(row, change, unrest)| {
            let (dual, idle) = match cuts.get_mut(row as usize) {
                Some(cut) => {
                    cut.unrest = unrest;
                    (&mut cut.dual, &mut cut.idle)
                }
                None => {
                    let row = &mut others[row as usize - count];
                    (&mut row.dual, &mut row.idle)
                }
            };
            *dual = change.map_or(0.0, |change| (*dual + stiffness * f64::from(change)).max(0.0));
            *idle = if *dual > 0.0 { 0 } else { *idle + 1 };
        });
        cuts.retain(|cut| cut.idle < SWEEP_IDLE_RUNS[0]);
        others.retain(|row| row.idle < SWEEP_IDLE_RUNS[1]);
    }
}
