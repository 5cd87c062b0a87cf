//! A small search in each hard place, with the duals of all other rows frozen. See `journal/cases.md`.

use super::CutLp;
use super::state::Round;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::cases::{Case, Cases, Leaf};
use crate::lp::digraph::Arc;
use crate::lp::focus::Focus;
use crate::lp::place::{Ground, Names, grounds};
use crate::lp::region::Column;
use crate::lp::row::reduced_costs;
use crate::tuning::{
    CASES_ENOUGH, CASES_MOST_DEPTH, CASES_MOST_TRIES, CASES_ROUND_LEAVES, CASES_ROUNDS, CASES_SPLIT_LEAVES,
    LOOSE_DUAL_SHARE, PLACE_HOPS, PLACE_MOST_SIZE, PLACE_TOLERANCE, PROBE_DUAL_WEIGHT, PROBE_SETTLED_INFLOW,
};
use rustc_hash::FxHashMap;

/// A leaf of a place's search.
struct Tip {
    relaxation: CutLp,
    /// What it leaves of the place's share of the gap.
    gap: f64,
    /// The vertices that have gained too little here.
    tried: Vec<Vertex>,
    depth: u32,
}

impl CutLp {
    /// The searches of the places that have much of the `gap`. Each takes about `budget` at most.
    pub(super) fn search_places(&self, gap: f64, budget: u64, effort: &mut Effort) -> Vec<Cases> {
        let tolerance = PLACE_TOLERANCE;
        let Some(focus) = Focus::new(&self.rows, &self.values, tolerance, effort) else { return vec![] };
        let is_fractional = |&arc: &Arc| (tolerance..1.0 - tolerance).contains(&self.values[arc as usize]);
        let fractional = (0..self.values.len() as Arc).filter(is_fractional);
        let graph = (&self.digraph, self.chains.as_deref());
        let mut grounds = grounds(graph, (&self.rows, &focus.awake), fractional, PLACE_HOPS);
        grounds.retain(|ground| ground.size + 4 * ground.edges.len() <= PLACE_MOST_SIZE);
        let mut is_frozen = vec![true; self.rows.len()];
        grounds.iter().flat_map(|ground| &ground.rows).for_each(|&row| is_frozen[row as usize] = false);
        let frozen = self.rows.iter().zip(is_frozen).filter_map(|(row, is_frozen)| is_frozen.then_some(row));
        let frozen = self.steps.freeze(&self.digraph, frozen);
        effort.spend(8 * self.size() as u64 + 20 * self.values.len() as u64);
        let search = |ground, effort: &mut Effort| {
            self.search_place(ground, &frozen, CASES_ENOUGH * gap, budget, effort)
        };
        effort.share(&grounds, search).into_iter().flatten().collect()
    }

    /// Splits the worst leaf until that leaves little `enough`. `None` if nothing is gained.
    fn search_place(
        &self,
        ground: &Ground,
        frozen: &[Column],
        enough: f64,
        budget: u64,
        effort: &mut Effort,
    ) -> Option<Cases> {
        let names = Names::new(ground, self.digraph.root);
        let relaxation = self.place(&names, frozen);
        effort.spend(20 * ground.size as u64 + 200 * ground.edges.len() as u64);
        let (first, until) = (relaxation.gap_to_aim(), effort.spent() + budget);
        if first <= enough {
            return None;
        }
        let inner = names.inner(&self.digraph);
        let mut search = Case::Leaf(Tip::tightened(relaxation, 0, enough, effort));
        for _ in 0..CASES_MOST_TRIES {
            let (gap, worst) = worst_of(&mut search);
            let Case::Leaf(tip) = worst else { break };
            let goes_on = gap > enough
                && tip.depth < CASES_MOST_DEPTH
                && effort.spent() < until
                && !effort.interrupted();
            let Some(vertex) = goes_on.then(|| tip.relaxation.most_at_stake(&tip.tried)).flatten() else {
                break;
            };
            let sides = [false, true].map(|included| {
                let mut side = tip.relaxation.clone();
                side.decide(vertex, included);
                side.steps.dual_share = LOOSE_DUAL_SHARE;
                Tip::tightened(side, tip.depth + 1, enough, effort)
            });
            tip.tried.push(vertex);
            if sides.iter().any(|side| side.gap < CASES_SPLIT_LEAVES * gap) {
                *worst = Case::Split(names.vertex(vertex), sides.map(Case::Leaf).into());
            }
        }
        let last = worst_of(&mut search).0;
        tracing::trace!(edges = ground.edges.len(), first, last, "place");
        let mut lift = |Tip { relaxation: own, .. }: &Tip, _: &_| {
            let (priced, known) = (own.rows.iter().filter(|row| row.dual > 0.0), &mut FxHashMap::default());
            let dead = names
                .arcs()
                .zip(&own.digraph.alive)
                .filter(|&(arc, &alive)| self.digraph.alive[arc] && !alive);
            Leaf {
                rows: priced.map(|row| names.lifted(row, &self.rows, known)).collect(),
                dead: dead.map(|(arc, _)| arc as Arc).collect(),
            }
        };
        let (arcs, replaced) = (names.arcs().map(|arc| arc as Arc).collect(), ground.rows.clone());
        (last < first && matches!(search, Case::Split(..))).then(|| Cases {
            arcs,
            inner,
            replaced,
            search: search.map(&mut vec![], &mut lift),
        })
    }

    /// The fractional vertex with the dearest edges and the largest zero-half duals around it.
    fn most_at_stake(&self, tried: &[Vertex]) -> Option<Vertex> {
        let (digraph, duals) = (&self.digraph, self.zero_half_duals());
        let is_open = |vertex: &Vertex| {
            !(digraph.required[*vertex as usize]
                || digraph.is_leaf(*vertex)
                || digraph.is_on_rim(*vertex)
                || tried.contains(vertex))
                && (PROBE_SETTLED_INFLOW..1.0 - PROBE_SETTLED_INFLOW).contains(&self.inflow(*vertex))
        };
        let stakes = digraph.vertices().filter(is_open).map(|vertex| (self.stake(vertex, &duals), vertex));
        Some(stakes.max_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }

    /// The cost of the edges around a vertex that are in doubt, and their [`CutLp::zero_half_duals`].
    pub fn stake(&self, vertex: Vertex, duals: &[f64]) -> f64 {
        let cost = |arc: usize| {
            (self.values[arc] + self.values[arc ^ 1])
                * (self.digraph.costs[arc / 2] as f64 + PROBE_DUAL_WEIGHT * duals[arc / 2])
        };
        let inflow = self.inflow(vertex);
        let doubt = (inflow.min(1.0 - inflow) - PROBE_SETTLED_INFLOW).max(1e-9);
        doubt * self.digraph.links(vertex).iter().map(|link| cost(link.1 as usize)).sum::<f64>()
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
        let mut gap = -self.rows.iter().map(|row| row.dual * f64::from(row.least())).sum::<f64>();
        for ((arc, reduced), paid) in reduced.iter_mut().enumerate().zip(self.steps.frozen_duals()) {
            gap += f64::from(self.aim[arc]) * (self.digraph.costs[arc / 2] as f64 - paid);
            *reduced = f64::from(self.digraph.alive[arc]) * (*reduced - paid);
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

impl Tip {
    /// New cuts first lower a bound, so it is the best of some rounds.
    fn tightened(mut relaxation: CutLp, depth: u32, enough: f64, effort: &mut Effort) -> Self {
        let mut best =
            Self { gap: relaxation.gap_to_aim(), relaxation: relaxation.clone(), tried: vec![], depth };
        let mut before = f64::INFINITY;
        for round in 1..=CASES_ROUNDS[1] {
            relaxation.wants_zero_half = relaxation.allows_zero_half;
            relaxation.improve(effort);
            let gap = relaxation.gap_to_aim();
            if gap < best.gap {
                (best.gap, best.relaxation) = (gap, relaxation.clone());
            }
            let is_slow =
                gap > CASES_ROUND_LEAVES * std::mem::replace(&mut before, gap) && round >= CASES_ROUNDS[0];
            if gap <= enough || is_slow || effort.interrupted() {
                break;
            }
        }
        best.relaxation.values = relaxation.values;
        best
    }
}

fn worst_of(case: &mut Case<Tip>) -> (f64, &mut Case<Tip>) {
    match case {
        Case::Leaf(tip) => (tip.gap, case),
        Case::Split(_, sides) => {
            let [without, with] = sides.each_mut().map(worst_of);
            std::cmp::max_by(without, with, |a, b| a.0.total_cmp(&b.0))
        }
    }
}
