//! Where an LP starts: from a dual ascent and a tree, or from what was saved.

use super::CutLp;
use super::state::Round;
use crate::bound::arc;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::ascent;
use crate::lp::chains::Chains;
use crate::lp::digraph::Digraph;
use crate::lp::gradient::Steps;
use crate::lp::inequalities::Inequalities;
use crate::lp::row::{Kind, Row, at_plain_junctions};
use crate::lp::saved::{Pace, Saved};
use crate::tuning::{
    COLD_TYPICAL_DUAL, FIRST_CREEP_PER_CUT, JUNCTION_ROW_BYTES_PER_EDGE, MOST_CREEP,
    STREETS_UNASCENDED_EDGES, STREETS_UNASCENDED_THREADS,
};

pub(super) fn chains_of(digraph: &mut Digraph, feeds: bool) -> Option<Chains> {
    let chains =
        (digraph.is_swept || digraph.with_prizes.is_some() || 2 * digraph.leaf_count() > digraph.sinks.len())
            .then(|| Chains::new(digraph, feeds))?;
    // The reductions leave each dead end that crosses a rim.
    if chains.are_long() {
        digraph.close_dead_ends();
    }
    Some(chains)
}

/// Sweeps have an ascent of their own, and need no rows about junctions.
fn is_swept(digraph: &Digraph, chains: Option<&Chains>) -> bool {
    digraph.is_swept && chains.is_some_and(|chains| !chains.are_long())
}

/// An ascent has one thread. In a town it saves a round or two, and takes as long as many threads do for five.
fn skips_ascent(digraph: &Digraph, chains: Option<&Chains>, effort: &Effort) -> bool {
    chains.is_some_and(Chains::has_taps)
        && digraph.root_toll == 0
        && effort.threads() >= STREETS_UNASCENDED_THREADS
        && digraph.edge_count() >= STREETS_UNASCENDED_EDGES
}

impl CutLp {
    /// `feeds` allows [`Kind::Feed`] rows.
    pub fn new(mut digraph: Digraph, feeds: bool, effort: &mut Effort) -> Self {
        let chains = chains_of(&mut digraph, feeds);
        let toll = ascent::toll_cut(&digraph);
        // Most sites with a reach never need a row, and an ascent would give each one several.
        let is_paid = 2.0 * toll.as_ref().map_or(0.0, |row| row.dual) >= digraph.root_toll as f64;
        let rows = match &digraph.with_prizes {
            _ if is_paid && chains.as_ref().is_some_and(Chains::are_long) => vec![],
            _ if digraph.root_toll == 0 && is_swept(&digraph, chains.as_ref()) => vec![],
            Some(graph) => ascent::cuts_round_sites(graph, &digraph, effort),
            None if skips_ascent(&digraph, chains.as_ref(), effort) => ascent::cuts_round_drops(&digraph),
            None => ascent::first_cuts(&digraph, effort),
        };
        let rows = match chains.as_ref().filter(|chains| chains.has_taps()) {
            Some(chains) => ascent::at_exits(rows, &digraph, chains),
            None => rows,
        };
        let toll = toll.filter(|_| rows.is_empty());
        let mut own = Self::with_rows(digraph, chains, feeds, rows);
        own.rows.extend(toll);
        own.assert_invariants();
        own
    }

    /// The digraph must have the saved root.
    pub fn restore(
        graph: &Graph,
        mut digraph: Digraph,
        feeds: bool,
        saved: &Saved,
        effort: &mut Effort,
    ) -> Self {
        let chains = chains_of(&mut digraph, feeds);
        let (mut rows, values) = saved.restore(graph, &digraph, effort);
        rows.retain(|row| feeds || !matches!(row.kind, Kind::Feed(_)));
        let Pace { creep, shortfall, typical_dual, dual_share } = saved.pace;
        let mut own = Self::with_rows(digraph, chains, feeds, rows);
        (own.steps.typical_dual, own.steps.dual_share) = (typical_dual, dual_share);
        own.steps.loosen();
        let mut own = Self { values, creep, shortfall, rounds: saved.rounds.min(u32::MAX / 2), ..own };
        own.saddle_value = own.lagrangian(effort);
        own.assert_invariants();
        own
    }

    pub fn save(&self, graph: &Graph) -> Saved {
        let Steps { typical_dual, dual_share, .. } = self.steps;
        let pace = Pace { creep: self.creep, shortfall: self.shortfall, typical_dual, dual_share };
        Saved::new(graph, &self.digraph, &self.rows, &self.values, self.rounds, pace)
    }

    pub(super) fn with_rows(
        digraph: Digraph,
        chains: Option<Chains>,
        feeds: bool,
        mut rows: Vec<Row>,
    ) -> Self {
        let is_free = |arc: usize| f64::from(digraph.alive[arc] && digraph.costs[arc / 2] == 0);
        let (values, steps) = ((0..digraph.alive.len()).map(is_free).collect(), Steps::new(&rows));
        let mean_length =
            rows.iter().map(|row| row.arcs().len()).sum::<usize>() as f64 / rows.len().max(1) as f64;
        let creep = (FIRST_CREEP_PER_CUT / mean_length).min(MOST_CREEP);
        let seed = u64::from(digraph.root) << 32;
        if chains.is_some() && !is_swept(&digraph, chains.as_ref()) {
            let add = || rows.extend(at_plain_junctions(&digraph, chains.as_ref(), feeds));
            search::with_room(JUNCTION_ROW_BYTES_PER_EDGE * digraph.edge_count(), add);
        }
        Self {
            digraph,
            chains: chains.map(Into::into),
            rows,
            values,
            rounds: 0,
            shortfall: 1.0,
            saddle_value: 0.0,
            wants_zero_half: false,
            allows_zero_half: false,
            quota: u64::MAX,
            is_resumed: false,
            round: Round::Due,
            sweeping: None,
            steps,
            focused_steps: None,
            spell: None,
            abroad: None,
            aim: [].into(),
            is_place: false,
            origin: None,
            inequalities: Inequalities::default(),
            feeds,
            last_gap: f64::INFINITY,
            noted: None,
            creep,
            seed,
        }
    }

    /// Takes a good tree as the first guess at the values.
    pub fn start_from(&mut self, graph: &Graph, tree: &Tree) {
        let gap = tree.cost as f64 - self.digraph.tolls() - self.rows.iter().map(|row| row.dual).sum::<f64>();
        let is_cold = self.rows.iter().filter(|row| matches!(row.kind, Kind::Cut(_))).nth(1).is_none()
            && !is_swept(&self.digraph, self.chains.as_deref());
        self.steps.expect_gap(
            gap / self.digraph.sinks.len() as f64 * if is_cold { COLD_TYPICAL_DUAL } else { 1.0 },
        );
        if is_cold {
            return;
        }
        // A tree violates no row, but among leaves it takes long flows to see that.
        self.round = if self.chains.is_some() { Round::Separated(0) } else { Round::Due };
        self.aim_at(graph, tree);
        for arc in (0..self.aim.len()).filter(|&arc| self.aim[arc]) {
            self.values[arc] = f64::from(self.digraph.alive[arc]);
        }
    }

    /// Shows it the best tree, by which each place knows its share of the gap.
    pub fn aim_at(&mut self, graph: &Graph, tree: &Tree) {
        self.aim = self.arcs_of(graph, tree).into();
    }

    /// For each arc, whether the tree has it.
    pub(in crate::lp) fn arcs_of(&self, graph: &Graph, tree: &Tree) -> Vec<bool> {
        let mut aim = vec![false; self.values.len()];
        let mut unseen = vec![false; graph.edges().len()];
        tree.edges.iter().for_each(|&edge| unseen[edge as usize] = true);
        let mut stack = vec![self.digraph.root];
        while let Some(tail) = stack.pop() {
            for next in
                graph.neighbours(tail).iter().filter(|next| std::mem::take(&mut unseen[next.edge as usize]))
            {
                aim[arc(next.edge, tail, next.vertex)] = true;
                stack.push(next.vertex);
            }
        }
        aim
    }
}
