//! A node together with its relaxation, and how to steer that to a verdict.

use crate::bound::relaxation::{Reading, Relaxation};
use crate::bound::subgraph::Subgraph;
use crate::graph::Vertex;
use crate::heuristic::shortest_paths;
use crate::part::Part;
use crate::tuning::{
    COLD_PENALTY, EDGE_COUNT_PENALTIES, HOT_PENALTY, MOST_WARMING_ROUNDS, PENALTY_COOLING,
    RELAXED_MOST_ROUNDS,
};
use search::{Context, Cost};

pub struct Relaxed<R> {
    pub node: Subgraph,
    pub relaxation: R,
    hot: f32,
}

/// How far [`Relaxed::warm_up`] has come.
#[derive(Default)]
pub struct Warming {
    rounds: usize,
    estimate: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// The prices show that nothing in the node beats the cutoff.
    Closed,
    /// The relaxation's value is below the cutoff.
    Open,
    /// It may not be, but the bound did not get there.
    Stalled,
    Interrupted,
}

impl<R: Relaxation> Relaxed<R> {
    pub fn new(part: &Part) -> Self {
        let graph = &part.graph;
        let root = graph.terminals().iter().copied().max_by_key(|&terminal| graph.neighbours(terminal).len());
        let root = root.unwrap_or_default();
        let tree = shortest_paths::construct(graph, root, |_, next| next.cost).unwrap_or_default();
        Self {
            node: Subgraph::new(graph, root),
            relaxation: R::new(graph, root),
            hot: HOT_PENALTY * tree.cost as f32 / tree.edges.len() as f32,
        }
    }

    /// The mean cost of an edge in a good tree.
    pub fn edge_cost(&self) -> f32 {
        self.hot / HOT_PENALTY
    }

    /// Must follow every change of the node or of the relaxation's state.
    pub fn enter(&mut self, part: &Part) {
        self.relaxation.enter(&part.graph, &mut self.node, self.hot);
    }

    pub fn hot_round(&mut self) -> Reading {
        self.relaxation.round(&self.node, self.hot)
    }

    /// A new limit on the number of edges needs a price of up to a whole edge, and every potential must follow that.
    /// At the hot penalty it would take hundreds of rounds.
    pub fn fit_count(&mut self, context: &dyn Context) {
        if self.relaxation.take_new_count() {
            let penalties = EDGE_COUNT_PENALTIES
                .into_iter()
                .flat_map(|(factor, rounds)| std::iter::repeat_n(factor, rounds));
            for factor in penalties.take_while(|_| !context.interrupted()) {
                self.relaxation.round(&self.node, factor * self.hot);
            }
        }
    }

    /// On long paths the primal lags behind the dual, and full dual steps make both swing ever wider.
    /// This shortens the steps if they do, and slowly lengthens them if not.
    fn steady(&mut self, swings: bool) {
        let stride = self.relaxation.stride();
        *stride = (*stride * if swings { 0.7 } else { 1.05 }).clamp(0.1, 1.0);
    }

    /// Brings a state that may come from anywhere near to this node's optimum. Gives up once that is moot.
    /// `hear` gets each bound, with the work so far, and says whether to go on. If not, the result is false.
    pub fn warm_up(
        &mut self,
        part: &Part,
        warming: &mut Warming,
        cutoff: Cost,
        mut hear: impl FnMut(Cost, u64) -> bool,
    ) -> bool {
        let closing = part.closing_bound(cutoff);
        while warming.rounds < MOST_WARMING_ROUNDS {
            warming.rounds += 1;
            let Reading { estimate, lag, bound } = self.hot_round();
            let previous = warming.estimate.replace(estimate).unwrap_or(f64::NEG_INFINITY);
            let tolerance = 0.1 * (closing as f64 - estimate).abs().max(0.1 * lag);
            if !estimate.is_finite() {
                // No overflow has been seen, but one would spoil every later hint.
                self.relaxation = R::new(&part.graph, self.node.root);
                self.enter(part);
            }
            let is_calm = (estimate - previous).abs() < tolerance && lag < 0.03 * estimate;
            if bound >= closing || is_calm && !self.fit_penalty(part) {
                break;
            }
            self.steady(lag < 0.0);
            if !hear(bound, self.relaxation.work()) {
                return false;
            }
        }
        true
    }

    /// A few long edges, such as the roads into a city, can make the mean cost far higher than that of the edges
    /// which are in doubt. The high penalty settles the long ones, and this then lowers it by a step, if needed.
    fn fit_penalty(&mut self, part: &Part) -> bool {
        let (mut logarithms, mut doubts) = (0.0, 0.0);
        for (edge, used) in self.relaxation.usage() {
            let doubt = (used * (1.0 - used)).max(0.0);
            logarithms += doubt * (part.graph.edges()[edge as usize].cost as f32).ln();
            doubts += doubt;
        }
        let is_too_hot = doubts > 1.0 && self.edge_cost() > 2.0 * (logarithms / doubts).exp();
        if is_too_hot {
            self.hot *= 0.75;
        }
        is_too_hot
    }

    /// Iterates until the bound closes the node, or the estimate shows that it will not.
    pub fn bound(&mut self, part: &Part, context: &mut dyn Context) -> Outcome {
        let (mut penalty, mut previous) = (self.hot, None);
        for _ in 0..RELAXED_MOST_ROUNDS {
            if context.interrupted() {
                return Outcome::Interrupted;
            }
            let Reading { estimate, lag, bound } = self.relaxation.round(&self.node, penalty);
            let closing = part.closing_bound(context.cutoff());
            if bound >= closing {
                return Outcome::Closed;
            }
            context.raise_bound(bound.next_multiple_of(part.divisor));
            let gap = (closing - 1) as f64 - estimate;
            let change = previous.replace(estimate).map(|previous: f64| (estimate - previous).abs());
            let swings = lag < 0.0 || change.is_some_and(|change| change > 0.3 * lag.max(gap.abs()));
            self.steady(swings);
            if gap <= 0.0 {
                penalty = (penalty * PENALTY_COOLING).max(self.hot * COLD_PENALTY);
            } else if change.is_some() && !swings {
                return Outcome::Open;
            }
        }
        Outcome::Stalled
    }

    /// Brings the bound of an open node close to its estimate. That closes nothing, but users see it.
    pub fn sharpen(&mut self, part: &Part, context: &mut dyn Context) {
        let mut penalty = self.hot;
        while penalty > self.hot * COLD_PENALTY * 4.0 && !context.interrupted() {
            penalty *= PENALTY_COOLING;
            let bound = self.relaxation.round(&self.node, penalty).bound.min(context.cutoff());
            context.raise_bound(bound.next_multiple_of(part.divisor));
        }
    }

    /// The undecided vertex with the highest `score(share, outflow)`: how much of it the relaxation uses,
    /// and how much capacity leaves it.
    pub fn best_vertex(&mut self, mut score: impl FnMut(f32, f32) -> f32) -> Option<(f32, Vertex)> {
        let mut best = None;
        self.relaxation.free_vertices(&self.node, |vertex, share, outflow| {
            let score = score(share, outflow);
            if best.is_none_or(|(highest, _)| score > highest) {
                best = Some((score, vertex));
            }
        });
        best
    }
}
