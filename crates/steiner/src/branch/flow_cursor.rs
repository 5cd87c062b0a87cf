//! Depth-first branch and bound on the flow relaxation. Each child starts from its parent's state.

use super::Part;
use super::hints::Hints;
use super::scout::Scout;
use crate::bound::dual_ascent::noted_dual_ascent;
use crate::bound::flow::Flow;
use crate::bound::prices::Prices;
use crate::bound::subgraph::{Status, Subgraph};
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::shortest_paths;
use crate::settings::{Settings, Technique};
use search::{Context, Cursor, Decision, Expansion, Failure};
use std::sync::Arc;

/// Sweeps between two looks at the bound.
const ROUND: usize = 8;
/// The rounds that a node gets at least and at most, once it is warm, and the most that warming may take.
const LEAST_ROUNDS: usize = 2;
const MOST_ROUNDS: usize = 30;
const MOST_WARMING_ROUNDS: usize = 100;
/// The penalty that finds the relaxation's value fastest, as a share of the cost of a tree's mean edge.
const HOT: f32 = 0.3;
/// While a node looks closed, each round multiplies the penalty by `COOLING`, down to `COLD` times the hot one.
const COOLING: f32 = 0.55;
const COLD: f32 = 0.01;
/// The largest product of terminals and vertices. Beyond it a node takes too long.
const MOST_POTENTIALS: usize = 1 << 20;

pub fn suits(graph: &Graph, settings: Settings) -> bool {
    let terminals = graph.terminals().len();
    settings.uses(Technique::FlowBound)
        && (2..=Flow::MOST_TERMINALS).contains(&terminals)
        && terminals * graph.vertex_count() <= MOST_POTENTIALS
}

pub struct FlowCursor {
    part: Arc<Part>,
    notes: Notes,
    node: Subgraph,
    /// The last decisions contradict what is known.
    is_empty: bool,
    /// Where to undo to, for each ancestor since the last jump.
    checkpoints: Vec<usize>,
    flow: Flow,
    /// The flow's state is that of the node's parent.
    is_warm: bool,
    hot: f32,
    hints: Hints,
    prices: Prices,
    scout: Scout,
    outflow: Vec<f32>,
}

enum Outcome {
    Closed,
    Open,
    Interrupted,
}

impl FlowCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        let graph = &part.graph;
        let root = graph.terminals().iter().copied().max_by_key(|&terminal| graph.neighbours(terminal).len());
        let root = root.unwrap_or_default();
        let tree = shortest_paths::construct(graph, root, |_, next| next.cost).unwrap_or_default();
        Self {
            notes,
            node: Subgraph::new(graph, root),
            is_empty: false,
            checkpoints: Vec::new(),
            flow: Flow::new(graph, root),
            is_warm: false,
            hot: HOT * tree.cost as f32 / tree.edges.len() as f32,
            hints: Hints::default(),
            prices: Prices::default(),
            scout: Scout::new(),
            outflow: vec![0.0; graph.vertex_count()],
            part,
        }
    }

    /// Iterates until the bound closes the node, or the estimate shows that it will not.
    fn bound(&mut self, context: &mut dyn Context) -> Outcome {
        let mut penalty = self.hot;
        self.flow.enter(&self.part.graph, &self.node, penalty);
        let (mut previous, mut warm_rounds) = (f64::NEG_INFINITY, 0);
        for round in 1.. {
            if context.interrupted() {
                break;
            }
            let estimate = self.flow.iterate(ROUND, penalty);
            self.flow.price(&self.node, &mut self.prices);
            let (bound, closing) =
                (self.prices.settle(&self.node), self.part.closing_bound(context.cutoff()));
            if bound >= closing {
                return Outcome::Closed;
            }
            context.raise_bound(bound.next_multiple_of(self.part.divisor));
            self.flow.choose_pipes(&self.node, &self.prices);
            let gap = (closing - 1) as f64 - estimate;
            if !self.is_warm {
                let lag = (estimate - self.prices.value()).abs();
                let is_steady = (estimate - previous).abs() < 0.03 * gap.abs().max(0.1 * lag);
                self.is_warm = is_steady && lag < 0.03 * estimate || round == MOST_WARMING_ROUNDS;
                previous = estimate;
                continue;
            }
            warm_rounds += 1;
            if warm_rounds == MOST_ROUNDS || gap > 0.0 && round >= LEAST_ROUNDS {
                return Outcome::Open;
            }
            if gap <= 0.0 {
                penalty = (penalty * COOLING).max(self.hot * COLD);
            }
        }
        Outcome::Interrupted
    }

    /// False if that leaves no tree that beats the cutoff.
    fn eliminate(&mut self, context: &dyn Context) -> bool {
        let before = self.node.checkpoint();
        let is_open = !self.part.settings.uses(Technique::ReducedCosts)
            || self.prices.eliminate(&mut self.node, self.part.closing_bound(context.cutoff()));
        if !is_open || self.node.checkpoint() > before || self.checkpoints.is_empty() {
            self.note_dual();
        }
        if !is_open {
            self.notes.cut_off(self.node.root);
        }
        is_open
    }

    fn note_dual(&self) {
        self.notes.dual(|| self.flow.witness(self.node.root, &self.prices));
    }

    /// The undecided vertex that hands on most, among those that the relaxation is unsure of.
    fn choose_vertex(&mut self) -> Option<Vertex> {
        self.outflow.fill(0.0);
        for pipe in self.flow.pipes() {
            for arc in 0..2 {
                self.outflow[pipe.ends[1 - arc] as usize] += pipe.capacity[arc];
            }
        }
        let score = |vertex: Vertex| {
            let share = self.flow.share(vertex).clamp(1e-4, 1.0 - 1e-4);
            let doubt = (10.0 * share.min(1.0 - share)).min(1.0);
            doubt * doubt * self.outflow[vertex as usize] * (1.0 - share).cbrt()
        };
        let scored = self.node.vertices(Status::Free).map(|vertex| (score(vertex), vertex));
        scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, vertex)| vertex)
    }

    /// Closes a node whose vertices are all decided: its best tree spans them.
    fn span(&mut self, context: &mut dyn Context) {
        let chosen: Vec<bool> = self.node.statuses().iter().map(|&status| status == Status::In).collect();
        self.part.offer(&chosen, context);
        if self.notes.are_wanted() {
            noted_dual_ascent(&self.node.to_graph(), self.node.root, &|| false, &self.notes);
        }
    }

    fn decide(&mut self, decisions: &[Decision]) {
        self.is_empty = !decisions.iter().all(|&decision| self.node.decide(decision));
        self.node.tidy();
    }
}

impl Cursor for FlowCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.checkpoints.clear();
        self.node.undo(0);
        self.decide(code);
        self.is_warm = false;
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        if self.is_empty {
            self.notes.cut_off(self.node.root);
            return Ok(Expansion::Closed);
        }
        match self.bound(context) {
            Outcome::Open => {}
            Outcome::Interrupted => return Ok(Expansion::Interrupted),
            Outcome::Closed => {
                self.note_dual();
                return Ok(Expansion::Closed);
            }
        }
        if self.part.settings.uses(Technique::Heuristics) {
            self.scout.visit(&self.part, &self.flow, context);
        }
        if !self.eliminate(context) {
            return Ok(Expansion::Closed);
        }
        let Some(vertex) = self.choose_vertex() else {
            self.span(context);
            return Ok(Expansion::Closed);
        };
        self.hints.save(self.checkpoints.len(), &self.flow.state);
        Ok(Expansion::Split(Decision::new(vertex, true)))
    }

    fn descend(&mut self, decision: Decision) {
        self.is_warm = self.hints.restore(self.checkpoints.len(), &mut self.flow.state);
        self.checkpoints.push(self.node.checkpoint());
        self.decide(&[decision]);
    }

    fn ascend(&mut self) {
        self.node.undo(self.checkpoints.pop().unwrap_or(0));
    }
}
