//! Rounds in each place of doubt by itself, for as long as they close that place's share of the gap.
//! See `journal/places.md`.

use super::CutLp;
use super::round::Round;
use crate::effort::Effort;
use crate::knob;
use crate::lp::digraph::Arc;
use crate::lp::focus::Focus;
use crate::lp::gradient::Column;
use crate::lp::place::{Ground, Names, grounds};
use crate::lp::row::{Row, reduced_costs};
use rustc_hash::FxHashMap;

/// What a place has come to, in the numbers of the whole.
#[derive(Default)]
struct Outcome {
    values: Vec<(usize, f64)>,
    duals: Vec<(usize, f64)>,
    new_rows: Vec<Row>,
    /// Its share of the gap, before and after.
    gaps: [f64; 2],
}

impl CutLp {
    /// Each place may take about as much work as `budget`.
    pub(super) fn settle_places(&mut self, focus: &Focus, tolerance: f64, budget: u64, effort: &mut Effort) {
        let t = std::time::Instant::now();
        let is_fractional = |&arc: &Arc| (tolerance..1.0 - tolerance).contains(&self.values[arc as usize]);
        let fractional = (0..self.values.len() as Arc).filter(is_fractional);
        let graph = (&self.digraph, self.chains.as_deref());
        let few = (focus.awake.len() as f64) < knob!("FEW", 0.1) * self.rows.len() as f64;
        let grounds = grounds(graph, (&self.rows, &focus.awake), fractional, if few { knob!("HOPS", 4.0) } else { knob!("HOPS0", 2.0) } as u32);
        let mut is_frozen = vec![true; self.rows.len()];
        grounds.iter().flat_map(|ground| &ground.rows).for_each(|&row| is_frozen[row as usize] = false);
        let frozen = self.rows.iter().zip(is_frozen).filter_map(|(row, is_frozen)| is_frozen.then_some(row));
        let frozen = self.steps.freeze(&self.digraph, frozen);
        let total: usize = grounds.iter().map(|ground| ground.size).sum();
        let setup = t.elapsed();
        let settle = |ground: &Ground, effort: &mut Effort| {
            self.settle(ground, &frozen, 0.3 * ground.size as f64 / total as f64, budget, effort)
        };
        let (large, small) = grounds.split_at(grounds.partition_point(|it| it.size * effort.threads() > 2 * total));
        let mut outcomes = Vec::from_iter(large.iter().map(|ground| settle(ground, effort)));
        outcomes.extend(effort.share(small, settle));
        let [before, after] = [0, 1].map(|when| outcomes.iter().map(|it| it.gaps[when]).sum::<f64>());
        if !self.is_place { tracing::trace!(count = grounds.len(), total, before, after, awake = focus.awake.len(), rows = self.rows.len(), ?setup, took = ?t.elapsed(), "places"); }
        for Outcome { values, duals, new_rows, .. } in outcomes {
            values.into_iter().for_each(|(arc, value)| self.values[arc] = value);
            duals.into_iter().for_each(|(row, dual)| self.rows[row].dual = dual);
            self.rows.extend(new_rows);
        }
    }

    fn settle(&self, ground: &Ground, frozen: &[Column], enough: f64, budget: u64, effort: &mut Effort) -> Outcome {
        let names = Names::new(ground, self.digraph.root);
        let mut own = self.place(&names, frozen);
        effort.spend(20 * ground.size as u64 + 200 * ground.edges.len() as u64);
        let (first, until) = (own.gap_to_aim(), effort.spent() + (knob!("BUDGET", 4.0) * budget as f64) as u64);
        let (mut gaps, mut best) = (Vec::<f64>::new(), None);
        let mut log = vec![];
        if self.rounds == knob!("LAB", 0.0) as u32 && ground.edges.len() > 8000 && self.values.len() > 300_000 {
            let mut configs = vec![];
            for zh in [1, 4] { for creep in [1.0, 0.05] { for ds in [0.0, 0.002, 0.008, 0.03, 0.15] { configs.push((zh, creep, ds)); } } }
            configs.extend([(999, 1.0, 0.0), (999, 0.05, 0.03)]);
            tracing::trace!(first, e = ground.edges.len(), creep = self.creep, typical = own.steps.typical_dual, "LAB");
            std::thread::scope(|scope| for half in configs.chunks(11) { let own = &own; scope.spawn(move || for &(zh, creep, ds) in half {
                let (mut it, effort, mut log) = (own.clone(), &mut Effort::new(u64::MAX, &|| false).on_threads(1), vec![]);
                let t = std::time::Instant::now();
                for round in 0..16 {
                    (it.creep, it.wants_zero_half) = (self.creep * creep, round % zh == 1 % zh);
                    if ds > 0.0 { it.steps.dual_share = ds; }
                    it.improve(effort);
                    log.push(it.gap_to_aim() as i64 / 100);
                }
                let ms = t.elapsed().as_millis();
                let cases = if (zh, creep, ds) == (4, 0.05, 0.03) { it.gap_by_cases(it.gap_to_aim(), 2, effort) } else { 0.0 };
                eprintln!("LAB zh={zh} creep={creep} ds={ds} ({:.3}) ms={ms} {log:?} cases={cases:.0} {}", it.steps.dual_share, t.elapsed().as_millis() - ms);
            }); });
            std::process::exit(0);
        }
        let t = std::time::Instant::now();
        while effort.spent() < until && !effort.interrupted() {
            own.improve(effort);
            own.creep = own.creep.max(self.creep * knob!("CREEP", 1.0));
            let (gap, least) = (own.gap_to_aim(), gaps.last().copied().unwrap_or(f64::INFINITY));
            log.push(gap as i64);
            if gap < least {
                best = Some((own.rows.clone(), own.values.clone()));
            }
            gaps.push(gap.min(least));
            let is_stalled = gaps.iter().nth_back(knob!("PAT", 6.0) as usize).is_some_and(|then| gap.min(least) > knob!("STALL", 0.9) * then);
            if gap < enough.max(knob!("REL", 0.001) * first) || is_stalled || (gap - least).abs() < knob!("FLAT", 0.002) * gap {
                break;
            }
        }
        let (Some((rows, values)), Some(&last)) = (best, gaps.last()) else { return Outcome::default() };
        if !self.is_place && (last > 200.0 || t.elapsed().as_millis() > 100) {
            let frac = values.iter().filter(|&&v| v > 0.02 && v < 0.98).count();
            tracing::trace!(e = ground.edges.len(), nz = ground.size, frac, ms = t.elapsed().as_millis(), ds = own.steps.dual_share as f32, first = first as i64, last = last as i64, n = log.len(), ?log, "  place");
            if knob!("CASES", 0.0) > 0.0 && ground.edges.len() < 20000 {
                (own.rows, own.values) = (rows.clone(), values.clone());
                let t = std::time::Instant::now();
                let left = own.gap_by_cases(last, knob!("CASES", 0.0) as u32, effort);
                tracing::trace!(last, left, ms = t.elapsed().as_millis(), "  cases");
            }
        }
        let mut outcome = Outcome {
            values: names.arcs().zip(values.iter().copied()).collect(),
            duals: ground.rows.iter().map(|&row| (row as usize, 0.0)).collect(),
            new_rows: vec![],
            gaps: [first, last],
        };
        let mut known = FxHashMap::default();
        for row in &rows {
            if let Some(index) = names.given(row) {
                outcome.duals.push((index, row.dual));
            } else if row.dual > 0.0 {
                outcome.new_rows.push(names.lifted(row, &self.rows, &mut known));
            }
        }
        outcome
    }

    /// What the worst leaf of a small search in this place would leave of its gap. No rule of the checker takes it.
    fn gap_by_cases(&self, gap: f64, depth: u32, effort: &mut Effort) -> f64 {
        let (digraph, duals) = (&self.digraph, self.zero_half_duals());
        let stake = |vertex| {
            let inflow = self.inflow(vertex);
            let around = digraph.links(vertex).iter().map(|link| link.1 as usize).map(|arc| (self.values[arc] + self.values[arc ^ 1]) * (digraph.costs[arc / 2] as f64 + 30.0 * duals[arc / 2]));
            (inflow.min(1.0 - inflow) - 0.05) * around.sum::<f64>()
        };
        let open = digraph.vertices().filter(|&it| !digraph.required[it as usize] && !digraph.is_on_rim(it) && stake(it) > 0.0);
        let Some(vertex) = open.max_by(|&a, &b| stake(a).total_cmp(&stake(b))).filter(|_| depth > 0 && gap > 1.0) else { return gap };
        let sides = [false, true].map(|included| {
            let (mut side, mut gap) = (self.clone(), gap);
            side.decide(vertex, included);
            side.wants_zero_half = true;
            for _ in 0..5 {
                side.improve(effort);
                gap = gap.min(side.gap_to_aim());
            }
            side.gap_by_cases(gap, depth - 1, effort)
        });
        sides[0].max(sides[1])
    }

    fn place(&self, names: &Names, frozen: &[Column]) -> Self {
        let (digraph, chains) = names.graph(&self.digraph, self.chains.as_deref());
        let mut own = Self::with_rows(digraph, None, self.feeds, vec![]);
        own.values.iter_mut().zip(names.arcs()).for_each(|(value, arc)| *value = self.values[arc]);
        Self {
            chains: chains.map(Into::into),
            rows: names.rows(&self.rows),
            steps: self.steps.beside(names.arcs().map(|arc| frozen[arc]).collect()),
            aim: names.arcs().map(|arc| self.aim[arc]).collect(),
            round: Round::Separated(0),
            rounds: self.rounds,
            shortfall: self.shortfall,
            creep: self.creep,
            wants_zero_half: self.allows_zero_half,
            allows_zero_half: self.allows_zero_half,
            random: self.random.clone(),
            is_place: true,
            ..own
        }
    }

    /// By how much the best tree exceeds the bound on these arcs and rows.
    fn gap_to_aim(&self) -> f64 {
        let mut reduced = reduced_costs(&self.digraph.costs, &self.rows);
        reduced.truncate(self.aim.len());
        reduced.iter_mut().zip(self.steps.frozen_duals()).for_each(|(reduced, paid)| *reduced -= paid);
        let aim = Vec::from_iter(self.aim.iter().map(|&is_used| f64::from(is_used)));
        let mut gap: f64 = self.rows.iter().filter(|row| row.dual > 0.0).map(|row| row.dual * row.slack(&aim)).sum();
        for (arc, reduced) in reduced.iter_mut().enumerate() {
            *reduced *= f64::from(self.digraph.alive[arc]);
            gap += *reduced * aim[arc];
        }
        for arcs in self.chains.iter().flat_map(|chains| chains.long_ones()) {
            let sums = arcs.iter().scan(0.0, |sum, &arc| {
                *sum += std::mem::take(&mut reduced[arc as usize]);
                Some(*sum)
            });
            gap -= sums.fold(0.0, f64::min);
        }
        gap - reduced.iter().map(|reduced| reduced.min(0.0)).sum::<f64>()
    }
}
