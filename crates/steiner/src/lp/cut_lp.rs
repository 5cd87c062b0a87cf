//! The LP of one node, and the rounds that tighten it.

use super::digraph::Digraph;
use super::exact_dual::ExactDual;
use super::gradient::Steps;
use super::inequalities::Inequalities;
use super::row::{Kind, Row, reduced_costs, violated_at_vertices};
use super::witness::witness;
use super::{ascent, separate, tour, zero_half};
use crate::bound::arc;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;
use std::collections::HashMap;
use std::collections::hash_map::Entry;

/// For the passes of a round that count no work themselves.
const ROUND_WORK_PER_ARC: u64 = 60;
/// A row goes after this many rounds in which it is slack.
const MOST_IDLE: u8 = 3;
/// Creep hides small violations, so it shrinks once the cuts fall short by less than this many times it.
const CREEP_MARGIN: f64 = 4.0;
const FIRST_CREEP_PER_CUT: f64 = 0.3;
const MOST_CREEP: f64 = 0.02;
/// An arc without reduced cost gets this many times the creep, and one with this share of its cost gets none.
const CREEP_PEAK: f64 = 1.5;
const CREEP_REACH: f64 = 0.2;
/// Zero-half cuts wait until the creep is below this.
const ZERO_HALF_CREEP: f64 = 3e-3;
/// One round adds at most this share of the other rows' size in such cuts.
const ZERO_HALF_SHARE: f64 = 0.15;
/// A row about one vertex is offered to them if its slack is below this.
const TIGHT: f64 = 0.05;
/// Below these, the values are close to obeying every cut.
const SMALL_SHORTFALL: f64 = 0.03;
const SMALL_CREEP: f64 = 1e-3;

/// It holds every tree that obeys the decisions, beats the cutoffs that it was shown, and has no needless leaf.
#[derive(Clone)]
pub struct CutLp {
    pub digraph: Digraph,
    pub rows: Vec<Row>,
    /// One for each arc.
    pub values: Vec<f64>,
    pub rounds: u32,
    /// By how much the last cuts were violated, for each sink.
    shortfall: f64,
    /// A guess at the LP's optimum. Errors in the values and in the duals multiply in it, so it settles long
    /// before the bound does.
    pub saddle_value: f64,
    steps: Steps,
    inequalities: Inequalities,
    feeds: bool,
    creep: f64,
    random: Pcg64Mcg,
}

impl CutLp {
    /// `feeds` allows [`Kind::Feed`] rows.
    pub fn new(digraph: Digraph, feeds: bool, effort: &mut Effort) -> Self {
        let rows = ascent::first_cuts(&digraph, effort);
        let is_free = |arc: usize| f64::from(digraph.alive[arc] && digraph.costs[arc / 2] == 0);
        let (values, steps) = ((0..digraph.alive.len()).map(is_free).collect(), Steps::new(&rows));
        let mean_length =
            rows.iter().map(|row| row.arcs().len()).sum::<usize>() as f64 / rows.len().max(1) as f64;
        let creep = (FIRST_CREEP_PER_CUT / mean_length).min(MOST_CREEP);
        let random = Pcg64Mcg::seed_from_u64(digraph.root.into());
        Self {
            digraph,
            rows,
            values,
            rounds: 0,
            shortfall: 1.0,
            saddle_value: 0.0,
            steps,
            inequalities: Inequalities::default(),
            feeds,
            creep,
            random,
        }
    }

    /// Takes a good tree as the first guess at the values.
    pub fn start_from(&mut self, graph: &Graph, tree: &Tree) {
        let gap = tree.cost as f64 - self.digraph.tolls() - self.rows.iter().map(|row| row.dual).sum::<f64>();
        self.steps.expect_gap(gap / self.digraph.sinks.len() as f64);
        let mut unseen = vec![false; graph.edges().len()];
        tree.edges.iter().for_each(|&edge| unseen[edge as usize] = true);
        let mut stack = vec![self.digraph.root];
        while let Some(tail) = stack.pop() {
            for next in
                graph.neighbours(tail).iter().filter(|next| std::mem::take(&mut unseen[next.edge as usize]))
            {
                let arc = arc(next.edge, tail, next.vertex);
                self.values[arc] = f64::from(self.digraph.alive[arc]);
                stack.push(next.vertex);
            }
        }
    }

    /// Keeps only the trees with, or without, a vertex.
    pub fn decide(&mut self, vertex: Vertex, included: bool) {
        if !included {
            self.kill(self.digraph.links(vertex).iter().flat_map(|link| [link.1, link.1 ^ 1]).collect());
        } else if !std::mem::replace(&mut self.digraph.required[vertex as usize], true) {
            self.digraph.sinks.push(vertex);
            self.rows.push(Row::new(Kind::Cut(vertex), self.digraph.incoming(vertex).map(|link| link.1), []));
        }
        self.steps.loosen();
    }

    fn kill(&mut self, arcs: Vec<u32>) {
        if arcs.is_empty() {
            return;
        }
        for arc in arcs {
            (self.digraph.alive[arc as usize], self.values[arc as usize]) = (false, 0.0);
        }
        self.digraph.compact();
        self.rows.iter_mut().for_each(|row| row.drop_dead_arcs(&self.digraph.alive));
    }

    /// Computes the exact bound, and rules out the arcs that no tree of at most `dearest` can use.
    /// Returns `None` if there is no such tree.
    pub fn evaluate(
        &mut self,
        graph: &Graph,
        dearest: Cost,
        notes: &Notes,
        effort: &mut Effort,
    ) -> Option<ExactDual> {
        effort.spend(4 * self.size() as u64 + 150 * self.digraph.edge_count() as u64);
        let dual = ExactDual::new(graph, &self.digraph, &self.rows, dearest);
        let dear = dual.room(dearest).map(|room| dual.dear_arcs(&self.digraph, room));
        if dear.as_ref().is_none_or(|dear| !dear.is_empty()) {
            notes.dual(|| {
                let mut witness = witness(graph, &self.digraph, &self.rows, &dual);
                self.inequalities.price(graph, &self.digraph, &self.rows, &dual.multipliers, &mut witness);
                witness
            });
        }
        self.kill(dear?);
        let digraph = &self.digraph;
        if digraph.sinks.iter().any(|&sink| digraph.incoming(sink).next().is_none()) {
            notes.cut_off(digraph.root);
            return None;
        }
        Some(dual)
    }

    /// Adds violated rows, and takes one run of gradient steps.
    pub fn improve(&mut self, effort: &mut Effort) {
        self.rounds += 1;
        let before = effort.spent();
        self.add_cuts(effort);
        self.rows.extend(violated_at_vertices(&self.digraph, &self.values, self.feeds, self.creep / 8.0));
        self.purge();
        effort.spend(ROUND_WORK_PER_ARC * self.values.len() as u64 + 4 * self.size() as u64);
        // Once the cuts are in, it is the steps that have more to do.
        let other_work = (effort.spent() - before) * if self.has_its_cuts() { 2 } else { 1 };
        self.steps.run(&self.digraph, &mut self.rows, &mut self.values, self.creep, other_work, effort);
        self.saddle_value = self.lagrangian();
    }

    fn add_cuts(&mut self, effort: &mut Effort) {
        let length = |value: &f64| (self.random.random_range(500.0..1500.0) / (value + 0.02)) as u64;
        let sinks = tour::order(&self.digraph, &self.values.iter().map(length).collect::<Vec<_>>());
        let cuts = if 2 * self.digraph.leaves().count() > sinks.len() {
            tour::violated_cuts(&self.digraph, &self.values, &sinks, self.creep, effort)
        } else {
            separate::violated_cuts(
                &self.digraph,
                self.capacities(),
                1.0 - self.creep.max(1e-5),
                &sinks,
                effort,
            )
        };
        self.shortfall = cuts.iter().map(|cut| -cut.slack(&self.values)).sum::<f64>() / sinks.len() as f64;
        if self.rounds > 1 && self.shortfall < CREEP_MARGIN * self.creep {
            self.creep = (self.creep / 2.0).max(1e-6);
        }
        self.rows.extend(cuts);
    }

    /// The LP gets around a cut by the arcs of little reduced cost. A little extra capacity on those, the creep,
    /// favours the cuts that have few of them.
    fn capacities(&self) -> impl Iterator<Item = f64> {
        let costs = &self.digraph.costs;
        self.values.iter().zip(reduced_costs(costs, &self.rows)).enumerate().map(
            move |(arc, (value, reduced))| {
                let dearness = reduced / (CREEP_REACH * costs[arc / 2].max(1) as f64);
                value + CREEP_PEAK * self.creep * (1.0 - dearness).clamp(0.0, 1.0)
            },
        )
    }

    /// For the next round. It adds none until the values are close to obeying the plain cuts.
    pub fn add_zero_half_cuts(&mut self, effort: &mut Effort) {
        if self.rounds < 2 || !self.is_nearly_feasible() || self.creep >= ZERO_HALF_CREEP {
            return;
        }
        // A row about one vertex may be tight without ever having been violated, and then it is not in the LP.
        let tight = violated_at_vertices(&self.digraph, &self.values, self.feeds, -TIGHT);
        let others = self.rows.iter().filter(|row| matches!(row.kind, Kind::Cut(_) | Kind::Rounded(_)));
        effort.spend(60 * tight.len() as u64);
        let is_plain = |row: &&Row| !matches!(row.kind, Kind::Rounded(_));
        let size: usize = self.rows.iter().filter(is_plain).map(|row| row.arcs().len()).sum();
        let most_arcs = (ZERO_HALF_SHARE * size as f64) as usize;
        let rows: Vec<_> = others.chain(&tight).collect();
        let cuts = zero_half::violated_cuts(&rows, &self.values, most_arcs, &mut self.random, effort);
        self.rows.extend(cuts);
    }

    /// Drops idle rows and merges equal ones.
    fn purge(&mut self) {
        let mut places: HashMap<u64, usize> = HashMap::with_capacity(self.rows.len());
        for mut row in std::mem::take(&mut self.rows) {
            row.idle = if row.dual == 0.0 && row.slack(&self.values) > 1e-3 { row.idle + 1 } else { 0 };
            let always_holds = row.minus().len() as i32 + row.least() <= 0;
            match places.entry(row.fingerprint) {
                _ if row.idle >= MOST_IDLE || always_holds => {}
                Entry::Occupied(place) => self.rows[*place.get()].dual += row.dual,
                Entry::Vacant(place) => {
                    place.insert(self.rows.len());
                    self.rows.push(row);
                }
            }
        }
    }

    fn lagrangian(&self) -> f64 {
        let cost = self
            .digraph
            .costs
            .iter()
            .zip(self.values.chunks(2))
            .map(|(&cost, arcs)| cost as f64 * (arcs[0] + arcs[1]));
        self.digraph.tolls() + cost.sum::<f64>()
            - self.rows.iter().map(|row| row.dual * row.slack(&self.values)).sum::<f64>()
    }

    /// For each edge, the duals of the zero-half cuts that hold it.
    pub fn zero_half_duals(&self) -> Vec<f64> {
        let mut duals = vec![0.0; self.digraph.costs.len()];
        for row in self.rows.iter().filter(|row| matches!(row.kind, Kind::Rounded(_))) {
            row.arcs().iter().for_each(|&arc| duals[arc as usize / 2] += row.dual);
        }
        duals
    }

    /// Whether the values say much about the optimum.
    pub fn is_nearly_feasible(&self) -> bool {
        self.shortfall < SMALL_SHORTFALL
    }

    /// Whether further cuts are unlikely to raise the bound much.
    pub fn has_its_cuts(&self) -> bool {
        self.is_nearly_feasible() && self.creep < SMALL_CREEP
    }

    /// The number of nonzeros.
    pub fn size(&self) -> usize {
        self.rows.iter().map(|row| row.arcs().len()).sum()
    }

    /// How much of a tree enters the vertex.
    pub fn inflow(&self, vertex: Vertex) -> f64 {
        self.digraph.incoming(vertex).map(|link| self.values[link.1 as usize]).sum()
    }
}
