//! The search for the rows that the values violate.

use super::CutLp;
use super::state::{Round, Violated};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::lp::evening::Evening;
use crate::lp::pools::Pools;
use crate::lp::row::{Kind, Row, reduced_costs, tight_at_vertices, violated_at_vertices};
use crate::lp::visits::Visits;
use crate::lp::{separate, tour, zero_half};
use crate::tuning::{
    CREEP_MARGIN, CREEP_PEAK, CREEP_REACH, Halving, LEAST_CREEP, SPARE_MARGIN, SPARE_SHORTFALLS,
    SWEEP_LONGEST_HALVED, ZERO_HALF_CREEP, ZERO_HALF_PASSES, ZERO_HALF_SHARE,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

impl CutLp {
    /// `None` if the round is past seeking them.
    pub(super) fn take_violated(&mut self) -> Option<Violated> {
        match &mut self.round {
            Round::Due => Some(Violated { seed: self.next_seed(), ..Violated::default() }),
            Round::Seeking(violated) => Some(std::mem::take(violated)),
            Round::Separated(_) | Round::Stepping(_) => None,
        }
    }

    pub(super) fn seek(&self, violated: Violated, effort: &mut Effort) -> Violated {
        let Violated { seed, mut visits, others: known, work } = violated;
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let other_random = &mut Pcg64Mcg::from_rng(random);
        let cuts = |effort: &mut Effort| {
            let before = effort.spent();
            self.seek_cuts(random, (&mut visits, self.quota), effort);
            work + effort.spent() - before
        };
        let mut others = |effort: &mut Effort| {
            effort.beside(
                |effort| self.zero_half_cuts(other_random, effort),
                |_| {
                    violated_at_vertices(
                        &self.digraph,
                        self.chains.as_deref(),
                        &self.values,
                        self.feeds,
                        self.vertex_margin(),
                    )
                },
            )
        };
        let (work, others) = effort.beside(cuts, |effort| known.or_else(|| Some(others(effort))));
        Violated { seed, visits, others, work }
    }

    /// Unless there are more to seek.
    pub(super) fn add(&mut self, violated: Violated) {
        if !violated.visits.are_over() {
            self.round = Round::Seeking(violated);
            return;
        }
        let (cuts, (zero_half, at_vertices)) =
            (violated.visits.found.cuts, violated.others.unwrap_or_default());
        let shortfall = self.mean_shortfall(&cuts);
        (self.shortfall, self.round) = (shortfall, Round::Separated(violated.work));
        if self.rounds > 0
            && !self.is_focused()
            && !self.is_sweeping()
            && shortfall < CREEP_MARGIN * self.creep
        {
            self.creep = (self.creep / 2.0).max(LEAST_CREEP);
        }
        self.rows.extend([zero_half, cuts, at_vertices].into_iter().flatten());
    }

    fn mean_shortfall(&self, cuts: &[Row]) -> f64 {
        let sink = |row: &Row| if let Kind::Cut(sink) = row.kind { Some(sink) } else { None };
        let sinks = if self.has_long_chains() {
            rustc_hash::FxHashSet::from_iter(self.rows.iter().chain(cuts).filter_map(sink)).len().max(1)
        } else {
            self.digraph.sinks.len().max(1)
        };
        cuts.iter().map(|cut| -cut.slack(&self.values)).sum::<f64>() / sinks as f64
    }

    fn seek_cuts(&self, random: &mut Pcg64Mcg, visits: (&mut Visits, u64), effort: &mut Effort) {
        let Self { digraph, rows, values, creep, .. } = self;
        if let Some(chains) = &self.chains {
            let enough_for_spare =
                1.0 - (SPARE_MARGIN * self.shortfall).clamp(SPARE_SHORTFALLS[0], SPARE_SHORTFALLS[1]);
            let is_first = self.rounds == 0 && chains.are_long() && digraph.with_prizes.is_some();
            let (widened, skims) = (self.widened_values(), self.is_sweeping());
            let (values, creep) = widened.map_or((values, creep), |widened| (widened, &0.0));
            let tour = tour::Tour {
                digraph,
                chains,
                rows,
                values,
                creep: *creep,
                enough_for_spare,
                is_first,
                skims,
            };
            self.take_tour(&tour, random, visits, effort)
        } else {
            let order = |_: &mut Effort| {
                let lengths: Vec<_> = values.iter().map(|&value| tour::length(value, random)).collect();
                let is_sink = |&vertex: &Vertex| digraph.required[vertex as usize] && vertex != digraph.root;
                Vec::from_iter(tour::walk(digraph, &lengths).into_iter().filter(is_sink))
            };
            let (sinks, capacities) = effort.beside(order, |_| Vec::from_iter(self.capacities()));
            let enough = 1.0 - self.creep.max(1e-5);
            separate::seek_cuts(&self.digraph, capacities.into_iter(), enough, &sinks, visits, effort)
        }
    }

    /// The LP gets around a cut by the arcs of little reduced cost. A little extra capacity on those, the creep,
    /// favours the cuts that have few of them.
    fn capacities(&self) -> impl Iterator<Item = f64> {
        let costs = &self.digraph.costs;
        self.values.iter().zip(reduced_costs(costs, &self.rows)).enumerate().map(
            move |(arc, (value, reduced))| {
                let dearness = reduced / (CREEP_REACH * self.digraph.sizes[arc / 2].max(1) as f64);
                value + CREEP_PEAK * self.creep * (1.0 - dearness).clamp(0.0, 1.0)
            },
        )
    }

    /// There are none until the values are close to obeying the plain cuts.
    fn zero_half_cuts(&self, random: &mut impl Rng, effort: &mut Effort) -> Vec<Row> {
        let are_due = match self.is_sweeping() {
            true => self.allows_zero_half && self.is_well_swept(),
            false => {
                (self.wants_zero_half || self.allows_zero_half && self.is_focused())
                    && self.rounds >= 2
                    && self.is_nearly_feasible()
                    && self.creep < ZERO_HALF_CREEP
            }
        };
        if are_due { self.zero_half_cuts_of(&self.rows, &self.values, random, effort) } else { vec![] }
    }

    fn halving(&self) -> Halving {
        match self.chains {
            _ if self.has_taps() => Halving::STREETS,
            Some(_) => Halving::SITES,
            None => Halving::PLAIN,
        }
    }

    pub(super) fn zero_half_cuts_of(
        &self,
        rows: &[Row],
        values: &[f64],
        random: &mut impl Rng,
        effort: &mut Effort,
    ) -> Vec<Row> {
        // A row about one vertex may be tight without ever having been violated, and then it is not in the LP.
        let chains = self.chains.as_deref();
        let halving = self.halving();
        let mut tight = tight_at_vertices(&self.digraph, chains, values, self.feeds, halving.vertex_slack);
        let long = chains.filter(|chains| chains.long_ones().next().is_some());
        let mut pools = long.map_or_else(Pools::default, |chains| {
            Pools::new(chains, rows.iter().chain(&tight), values, halving)
        });
        tight.append(&mut pools.steps);
        let others = rows.iter().filter(|row| matches!(row.kind, Kind::Cut(_) | Kind::Rounded(_)));
        let others = others.filter(|row| !self.is_sweeping() || row.arcs().len() < SWEEP_LONGEST_HALVED);
        effort.spend(60 * tight.len() as u64);
        let is_plain = |row: &&Row| !matches!(row.kind, Kind::Rounded(_));
        let size: usize = self.rows.iter().filter(is_plain).map(|row| row.arcs().len()).sum();
        let most_arcs = (ZERO_HALF_SHARE * size as f64) as usize;
        let rows: Vec<_> = others.chain(&tight).collect();
        let evening =
            chains.map(|chains| Evening { digraph: &self.digraph, chains, values, feeds: self.feeds });
        let [fewest, most] = ZERO_HALF_PASSES;
        let passes =
            if self.is_place && self.has_taps() { most } else { (effort.threads() / 2).clamp(fewest, most) };
        zero_half::violated_cuts(
            &rows,
            (values, &pools, evening),
            (halving, passes, most_arcs),
            random,
            effort,
        )
    }
}
