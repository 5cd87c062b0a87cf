//! The proximal point method, with one [sweep](super::sweep) of projections for each of its steps (Mangasarian 1981).
//!
//! Each arc is drawn to a *centre*, and its level is that less its reduced cost over a *stiffness*. After a sweep the
//! centres follow the values. See `journal/sweeps.md`.

use super::digraph::{Arc, Digraph};
use super::places::halve;
use super::row::{Kind, Row};
use super::sweep::{Bundler, Levels, OUT_OF_REACH, Sweep, Terms};
use crate::effort::{Effort, lockstep};
use crate::tuning::{
    PLACE_HALVINGS, SHARD_SIZES, SWEEP_BYTES_PER_ROW, SWEEP_DORMANT_VALUE, SWEEP_HOPELESS_COST, SWEEP_STRIDE,
};

const NOWHERE: u32 = u32::MAX;
/// In place of the line of an arc that costs nothing.
const FREE: u32 = NOWHERE - 1;
/// Threads divide the lines in runs of so many. The first of each is padding.
const RUN: usize = 256;

/// The arcs, so that any stretch of them is a compact region. A hub is next to everything, so it does not count.
pub(super) fn arcs_by_place(digraph: &Digraph) -> Vec<Arc> {
    let mut order = Vec::from_iter(digraph.vertices().filter(|&vertex| vertex != digraph.root));
    halve(digraph, &mut order, PLACE_HALVINGS, &mut vec![false; digraph.vertex_count()]);
    order.into_iter().flat_map(|head| digraph.incoming(head).map(|link| link.1)).collect()
}

pub(super) struct Projection<'a> {
    pub digraph: &'a Digraph,
    pub order: &'a [Arc],
    pub stiffness: f64,
    /// A row that would move its arcs by less stays.
    pub negligible: f64,
}

/// One thread's share.
struct Region<'a> {
    sweep: Sweep,
    first_line: usize,
    centres: &'a mut [f32],
    work: u64,
}

impl Projection<'_> {
    /// Moves the `values` and the rows' duals. Returns the arcs' reduced costs, roughly.
    pub fn run(&self, sweeps: usize, rows: &mut [Row], values: &mut [f64], effort: &mut Effort) -> Vec<f64> {
        let mut reduced = self.reduced_costs(rows, effort);
        let (arcs, lines) = self.lines(&reduced, values);
        let centre = |arc: Arc| values.get(arc as usize).map_or(0.0, |&value| value as f32);
        let mut centres = Vec::from_iter(arcs.iter().map(|&arc| centre(arc)));
        let level = |&arc: &Arc| {
            reduced
                .get(arc as usize)
                .map_or(OUT_OF_REACH, |cost| centre(arc) - (cost / self.stiffness) as f32)
        };
        let levels = Levels::new(arcs.iter().map(level));
        let (mut left, mut first_line) = (&mut centres[..], 0);
        let shares = divide(rows, &lines, arcs.len(), effort).into_iter().map(|(count, own)| {
            let centres = left.split_off_mut(..count.min(left.len())).unwrap_or_default();
            first_line += count;
            (first_line - count, centres, own)
        });
        let regions = effort.share(shares, |(first_line, centres, own), effort| {
            let sweep = self.sweep_of((rows, &own), (&lines, values), first_line as u32, effort)?;
            Some(Region { sweep, first_line, centres, work: 0 })
        });
        let Some(mut regions) = regions.into_iter().collect::<Option<Vec<_>>>() else { return reduced };
        lockstep(&mut regions, sweeps, effort, |region, turn| {
            region.work +=
                region.sweep.pass(turn, &levels, self.negligible as f32) + region.centres.len() as u64;
            levels.recentre(region.first_line, region.centres);
        });
        effort.spend(regions.iter().map(|region| region.work).sum());
        let sweeps = Vec::from_iter(regions.into_iter().map(|region| region.sweep));
        let set_duals = |_: &mut Effort| {
            for (row, change) in sweeps.iter().flat_map(Sweep::changes) {
                let dual = &mut rows[row as usize].dual;
                *dual = change.map_or(0.0, |change| (*dual + self.stiffness * f64::from(change)).max(0.0));
            }
        };
        effort.beside(set_duals, |_| {
            for (line, &arc) in arcs.iter().enumerate().filter(|line| *line.1 != NOWHERE) {
                reduced[arc as usize] = self.stiffness * f64::from(centres[line] - levels.of(line));
                values[arc as usize] = f64::from(centres[line]).clamp(0.0, self.digraph.highest_value());
            }
        });
        reduced
    }

    /// `None` if it is interrupted, or there is no room.
    fn sweep_of(
        &self,
        (rows, own): (&[Row], &[u32]),
        arcs: (&[u32], &[f64]),
        padding: u32,
        effort: &mut Effort,
    ) -> Option<Sweep> {
        search::with_room(SWEEP_BYTES_PER_ROW * own.len(), || {
            let (mut bundler, scratch) = (Bundler::new(padding), &mut vec![]);
            for &index in own {
                let row = &rows[index as usize];
                effort.spend(20 + row.arcs().len() as u64).then_some(())?;
                enter((index, row), self.stiffness, arcs, scratch, &mut bundler);
            }
            Some(bundler.finish())
        })?
    }

    fn reduced_costs(&self, rows: &[Row], effort: &mut Effort) -> Vec<f64> {
        let costs = &self.digraph.costs;
        let stretch = effort.stretch(rows.len()).div_ceil(16);
        let threads = effort.threads();
        let mut shares = effort.share(0..threads, |own, effort| {
            let mut reduced = vec![0.0; 2 * costs.len()];
            for row in rows.chunks(stretch).skip(own).step_by(threads).flatten().filter(|row| row.dual > 0.0)
            {
                row.plus().iter().for_each(|&arc| reduced[arc as usize] -= row.dual);
                row.minus().iter().for_each(|&arc| reduced[arc as usize] += row.dual);
            }
            effort.spend(10 * costs.len() as u64);
            reduced
        });
        let mut reduced = shares.pop().unwrap_or_default();
        let stretch = effort.stretch(reduced.len());
        effort.share(reduced.chunks_mut(stretch).enumerate(), |(index, reduced), _| {
            for (arc, reduced) in (index * stretch..).zip(reduced) {
                *reduced += costs[arc / 2] as f64 + shares.iter().map(|share| share[arc]).sum::<f64>();
            }
        });
        reduced
    }

    /// Each line's arc, and each arc's line. A dear arc sits the run out, and one that costs nothing stays at 1.
    fn lines(&self, reduced: &[f64], values: &[f64]) -> (Vec<Arc>, Vec<u32>) {
        let (Digraph { alive, costs, .. }, hopeless) = (self.digraph, SWEEP_HOPELESS_COST * self.stiffness);
        let plays = |arc: usize| alive[arc] && (values[arc] > 0.0 || reduced[arc] < hopeless);
        let (mut arcs, mut lines) = (vec![NOWHERE], vec![NOWHERE; values.len()]);
        for &arc in self.order.iter().filter(|&&arc| plays(arc as usize)) {
            if costs[arc as usize / 2] == 0 {
                lines[arc as usize] = FREE;
                continue;
            }
            arcs.extend((arcs.len() % RUN == 0).then_some(NOWHERE));
            lines[arc as usize] = arcs.len() as u32;
            arcs.push(arc);
        }
        (arcs, lines)
    }
}

/// For each thread, its number of lines and the rows that begin among them. Their work is about equal.
fn divide(rows: &[Row], lines: &[u32], line_count: usize, effort: &mut Effort) -> Vec<(usize, Vec<u32>)> {
    if effort.threads() == 1 {
        return vec![(line_count, (0..rows.len() as u32).collect())];
    }
    let locate = |row: &Row| {
        let first = row.arcs().iter().map(|&arc| lines[arc as usize]).find(|&line| line < FREE);
        let length = row.arcs().len();
        first.map_or((0, 0), |line| (line / RUN as u32, (2 + length.min(64 + length / 8)) as u32))
    };
    let located = effort
        .share(rows.chunks(effort.stretch(rows.len())), |rows, _| Vec::from_iter(rows.iter().map(locate)));
    let mut sizes = vec![0; line_count.div_ceil(RUN)];
    located.iter().flatten().for_each(|&(run, size)| sizes[run as usize] += size as usize);
    let (total, mut before) = (sizes.iter().sum::<usize>(), 0);
    let mut shares = vec![(0, vec![]); effort.threads().min(total / SHARD_SIZES[0]).max(1)];
    let owners = Vec::from_iter(sizes.into_iter().map(|size| {
        let owner = (before + size / 2) * shares.len() / (total + 1);
        (before, shares[owner].0) = (before + size, shares[owner].0 + RUN);
        owner
    }));
    (0..).zip(located.iter().flatten()).for_each(|(row, &(run, _))| shares[owners[run as usize]].1.push(row));
    shares.retain(|share| share.0 > 0);
    shares
}

/// The arcs that have no line keep their values.
fn enter(
    (index, row): (u32, &Row),
    stiffness: f64,
    (lines, values): (&[u32], &[f64]),
    own: &mut Vec<u32>,
    bundler: &mut Bundler,
) {
    let is_fixed = |&arc: &Arc| lines[arc as usize] == NOWHERE;
    if row.dual == 0.0 && row.least() <= 0 && row.minus().iter().all(is_fixed) {
        return;
    }
    own.resize(own.len().max(row.arcs().len()), 0);
    let (mut count, mut least) = (0, f64::from(row.least()));
    let [plus, _] = [(row.plus(), -1.0), (row.minus(), 1.0)].map(|(arcs, sign)| {
        for &arc in arcs {
            let line = lines[arc as usize];
            own[count] = line;
            count += usize::from(line < FREE);
            if line == FREE {
                least += sign * values[arc as usize];
            }
        }
        count
    });
    // A rounded row may have an arc several times, which a sweep takes for several arcs.
    let repeats = || row.arcs().chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(1);
    let stride = if let Kind::Rounded(_) = row.kind { 1.0 / repeats() as f32 } else { SWEEP_STRIDE };
    let is_dormant = row.dual == 0.0
        && row.least() <= 0
        && row.minus().iter().all(|&arc| values[arc as usize] < SWEEP_DORMANT_VALUE);
    let terms =
        Terms { row: index, least: least as f32, dual: (row.dual / stiffness) as f32, stride, is_dormant };
    bundler.push(terms, &own[..count], plus);
}
