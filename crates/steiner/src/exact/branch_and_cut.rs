//! Depth-first search on vertices, with the cut LP at each node (Koch and Martin 1998).
//!
//! A child starts from its parent's rows, values and duals. Everything that it rules out cannot beat the
//! cutoff or has a needless leaf, so no optimum is lost to a tie (design rule 3).

use super::{Incumbent, best_dual};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::{self, Tree};
use crate::lp::exact_dual::ExactDual;
use crate::lp::network::Network;
use crate::lp::{Progress, Relaxation};
use crate::{Settings, Technique};
use search::{Cost, Decision, Expansion};

/// An inflow this close to 0 or 1 is not worth a branch.
const SETTLED: f64 = 0.05;
/// A node is split once so many rounds have closed less than such a share of its gap.
const ROOT_ROUNDS: usize = 4;
const ROOT_SHARE: f64 = 0.1;
const CHILD_ROUNDS: usize = 2;
const CHILD_SHARE: f64 = 0.2;
/// It gets this many times the rounds while its cuts fall far short, or it has nothing to branch on.
const PATIENCE: usize = 4;
const FAR_SHORT: f64 = 0.02;

#[derive(Clone)]
struct Node {
    relaxation: Relaxation,
    bound: Cost,
}

pub(crate) struct BranchAndCut {
    settings: Settings,
    divisor: Cost,
    /// The decisions of the last jump, until its node is built.
    code: Vec<Decision>,
    path: Vec<Node>,
    notes: Notes,
}

impl BranchAndCut {
    pub fn new(graph: &Graph, settings: Settings, notes: Notes) -> Self {
        Self { settings, divisor: graph.cost_divisor(), code: vec![], path: vec![], notes }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.path.clear();
    }

    pub fn descend(&mut self, decision: Decision) {
        let Some(mut child) = self.path.last().cloned() else { return };
        child.relaxation.decide(decision.variable(), decision.included());
        self.path.push(child);
    }

    pub fn ascend(&mut self) {
        self.path.pop();
    }

    /// On the trees of the current node that beat the cutoff.
    pub fn bound(&self) -> Cost {
        self.path.last().map_or(0, |node| node.bound)
    }

    /// What is left of the graph at a node that has been expanded.
    pub fn network(&self) -> &Network {
        &self.path[self.path.len() - 1].relaxation.network
    }

    pub fn expand(&mut self, graph: &Graph, held: &mut dyn Incumbent, effort: &mut Effort) -> Expansion {
        let fresh = self.path.is_empty();
        let mut node = self.path.pop().unwrap_or_else(|| self.build(graph, held, effort));
        let expansion = self.tighten(graph, &mut node, fresh, held, effort);
        self.path.push(node);
        expansion
    }

    /// Searches both sides of a split. False if the effort ran out first.
    pub fn close_children(
        &mut self,
        graph: &Graph,
        decision: Decision,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> bool {
        [decision, decision.complement()].into_iter().all(|side| {
            self.notes.assume(side);
            self.descend(side);
            let closed = match self.expand(graph, held, effort) {
                Expansion::Closed => true,
                Expansion::Split(next) => self.close_children(graph, next, held, effort),
                Expansion::Interrupted => false,
            };
            self.ascend();
            self.notes.retract();
            closed
        })
    }

    fn build(&self, graph: &Graph, held: &dyn Incumbent, effort: &mut Effort) -> Node {
        let network = Network::new(graph, best_dual(graph).root);
        let mut relaxation = Relaxation::new(graph, network, self.settings.uses(Technique::FeedRows), effort);
        relaxation.start_from(graph, &held.tree());
        for decision in
            self.code.iter().filter(|decision| (decision.variable() as usize) < graph.vertex_count())
        {
            relaxation.decide(decision.variable(), decision.included());
        }
        Node { relaxation, bound: 0 }
    }

    fn tighten(
        &self,
        graph: &Graph,
        node: &mut Node,
        fresh: bool,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Expansion {
        let mut progress = Progress::default();
        let (rounds, share) = if fresh { (ROOT_ROUNDS, ROOT_SHARE) } else { (CHILD_ROUNDS, CHILD_SHARE) };
        let inherited_rounds = node.relaxation.rounds;
        while let Some(dual) = self.evaluate(graph, node, held.cutoff(), effort) {
            let relaxation = &mut node.relaxation;
            if !effort.remains() {
                return Expansion::Interrupted;
            }
            let Some((vertex, inflow)) = choose_vertex(graph, relaxation) else {
                // Only the required vertices are left, so their spanning tree is the best one here.
                Tree::spanning(graph, &relaxation.network.required)
                    .into_iter()
                    .for_each(|tree| held.offer(tree));
                let network = &relaxation.network;
                let is_alive = |edge| network.edge_alive(edge as usize);
                self.notes.spanning_tree(graph, is_alive, &network.required, network.root);
                break;
            };
            if relaxation.rounds > inherited_rounds {
                progress.record(&dual);
            }
            let ripe = (SETTLED..1.0 - SETTLED).contains(&inflow) && relaxation.shortfall < FAR_SHORT;
            if progress.stalled(held.cutoff(), if ripe { rounds } else { PATIENCE * rounds }, share) {
                return Expansion::Split(Decision::new(vertex, inflow >= 0.5));
            }
            relaxation.improve(graph, effort);
            self.round(graph, relaxation, held, effort);
        }
        Expansion::Closed
    }

    /// `None` if nothing in the node beats the cutoff.
    fn evaluate(
        &self,
        graph: &Graph,
        node: &mut Node,
        cutoff: Cost,
        effort: &mut Effort,
    ) -> Option<ExactDual> {
        let dearest = cutoff.checked_sub(1)? / self.divisor * self.divisor;
        let dual = node.relaxation.evaluate(graph, dearest, &self.notes, effort)?;
        node.bound = node.bound.max(dual.bound().next_multiple_of(self.divisor));
        Some(dual)
    }

    fn round(
        &self,
        graph: &Graph,
        relaxation: &mut Relaxation,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        effort.spend(100 * graph.edges().len() as u64);
        let Some(mut tree) = relaxation.round(graph) else { return };
        if self.settings.uses(Technique::Heuristics) && relaxation.rounds.is_multiple_of(2) {
            effort.spend(600 * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| false);
        }
        held.offer(tree);
    }
}

/// The undecided vertex with the most cost at stake, and its inflow.
fn choose_vertex(graph: &Graph, relaxation: &Relaxation) -> Option<(Vertex, f64)> {
    let network = &relaxation.network;
    let undecided =
        |&vertex: &Vertex| !network.required[vertex as usize] && !network.links(vertex).is_empty();
    let stake = |&(vertex, inflow): &(Vertex, f64)| {
        let used = |arc: usize| relaxation.values[arc] + relaxation.values[arc ^ 1];
        let cost = |arc: usize| used(arc) * graph.edges()[arc / 2].cost as f64;
        let doubt = (inflow.min(1.0 - inflow) - SETTLED).max(1e-9);
        doubt * network.links(vertex).iter().map(|link| cost(link.1 as usize)).sum::<f64>()
    };
    let candidates = network.vertices().filter(undecided).map(|vertex| (vertex, relaxation.inflow(vertex)));
    candidates
        .map(|candidate| (stake(&candidate), candidate))
        .max_by(|a, b| a.0.total_cmp(&b.0))
        .map(|best| best.1)
}
