//! Depth-first search on vertices, with the cut LP at each node (Koch and Martin 1998).
//!
//! A child starts from its parent's rows, values and duals. Everything that it rules out cannot beat the
//! cutoff or has a needless leaf, so no optimum is lost to a tie (design rule 3).

use super::probing::{self, Candidate, Prober};
use super::progress::Progress;
use super::{Incumbent, best_dual, subproblem};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::{self, Tree};
use crate::lp::Relaxation;
use crate::lp::network::Network;
use crate::{Settings, Technique};
use search::{Cost, Decision, Expansion};

/// The LP's support is searched after each so much work for every terminal.
const SUPPORT_EVERY: u64 = 300_000;
const IN_SUPPORT: f64 = 0.1;
const PRESOLVE_BELOW: f64 = 0.7;

struct Node {
    relaxation: Relaxation,
    bound: Cost,
    /// How many edges were left when presolve last ran, here or above.
    presolved_edges: usize,
    /// The vertex that it was split on, and where probing left each side.
    probed: Option<(Vertex, [Relaxation; 2])>,
}

pub(crate) struct BranchAndCut {
    settings: Settings,
    divisor: Cost,
    /// The decisions of the last jump, until its node is built.
    code: Vec<Decision>,
    path: Vec<Node>,
    notes: Notes,
    prober: Prober,
    support_pause: u64,
    work_since_support: u64,
}

impl BranchAndCut {
    pub fn new(graph: &Graph, settings: Settings, notes: Notes) -> Self {
        Self {
            settings,
            divisor: graph.cost_divisor(),
            code: vec![],
            path: vec![],
            notes,
            prober: Prober::new(graph),
            support_pause: SUPPORT_EVERY,
            work_since_support: 0,
        }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.path.clear();
    }

    pub fn descend(&mut self, decision: Decision) {
        let Some(parent) = self.path.last() else { return };
        let probed = parent.probed.as_ref().filter(|probed| probed.0 == decision.variable());
        let mut relaxation =
            probed.map_or(&parent.relaxation, |probed| &probed.1[usize::from(decision.included())]).clone();
        relaxation.decide(decision.variable(), decision.included());
        self.path.push(Node { relaxation, probed: None, ..*parent });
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
        let mut node = self.path.pop().unwrap_or_else(|| self.build(graph, held, effort));
        let expansion = self.tighten(graph, &mut node, held, effort);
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
        Node { relaxation, bound: 0, presolved_edges: graph.edges().len(), probed: None }
    }

    fn tighten(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Expansion {
        let mut progress = Progress::default();
        while let Some(dearest) = held.cutoff().checked_sub(1).map(|below| below - below % self.divisor)
            && let Some(dual) = node.relaxation.evaluate(graph, dearest, &self.notes, effort)
        {
            node.bound = node.bound.max(dual.bound().next_multiple_of(self.divisor));
            let relaxation = &mut node.relaxation;
            if !effort.remains() {
                return Expansion::Interrupted;
            }
            let Some(&first) = probing::candidates(graph, relaxation).first() else {
                self.close_by_spanning_tree(graph, &relaxation.network, held);
                break;
            };
            progress.record(dual.estimate(), relaxation.saddle_value);
            if first.is_fractional() && relaxation.has_its_cuts() && progress.settled(dearest)
                || progress.stuck(dearest)
            {
                return self.split(graph, node, first, held, effort);
            }
            let before = effort.spent();
            relaxation.improve(graph, effort);
            self.work_since_support += effort.spent() - before;
            self.look_for_trees(graph, relaxation, held, effort);
        }
        Expansion::Closed
    }

    /// Only the required vertices are left, so their spanning tree is the best one here.
    fn close_by_spanning_tree(&self, graph: &Graph, network: &Network, held: &mut dyn Incumbent) {
        Tree::spanning(graph, &network.required).into_iter().for_each(|tree| held.offer(tree));
        let is_alive = |edge| network.edge_alive(edge as usize);
        self.notes.spanning_tree(graph, is_alive, &network.required, network.root);
    }

    fn split(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        first: Candidate,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Expansion {
        let is_root = self.path.is_empty() && self.code.is_empty();
        if !is_root && self.presolve_again(graph, node, held, effort) {
            return Expansion::Closed;
        }
        let probe = || self.prober.choose(graph, &node.relaxation, held.cutoff(), effort);
        let probe = self.settings.uses(Technique::Probing).then(probe).flatten();
        let chosen = probe.as_ref().map_or(first, |probe| probe.candidate);
        node.probed = probe.map(|probe| (chosen.vertex, probe.sides));
        Expansion::Split(Decision::new(chosen.vertex, chosen.inflow >= 0.5))
    }

    /// Whether presolve found the best tree of what is left.
    fn presolve_again(
        &self,
        graph: &Graph,
        node: &mut Node,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> bool {
        let network = &node.relaxation.network;
        if !self.settings.uses(Technique::Subproblems)
            || network.edge_count() as f64 > PRESOLVE_BELOW * node.presolved_edges as f64
        {
            return false;
        }
        node.presolved_edges = network.edge_count();
        let required = network.sinks.iter().copied().chain([network.root]).collect();
        let solved =
            subproblem::solve(graph, |edge| network.edge_alive(edge), required, self.settings, effort);
        solved.is_some_and(|solved| {
            held.offer(solved.tree);
            solved.proved
        })
    }

    fn look_for_trees(
        &mut self,
        graph: &Graph,
        relaxation: &mut Relaxation,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        effort.spend(100 * graph.edges().len() as u64);
        let Some(mut tree) = relaxation.round(graph) else { return };
        if self.settings.uses(Technique::Heuristics) && relaxation.rounds.is_multiple_of(2) {
            effort.spend(600 * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| effort.interrupted());
        }
        held.offer(tree);
        let wanted = self.settings.uses(Technique::Heuristics) && self.settings.uses(Technique::LpSupport);
        let due = self.work_since_support > self.support_pause * graph.terminals().len() as u64;
        if wanted
            && due
            && relaxation.is_nearly_feasible()
            && relaxation.saddle_value + 1.0 < held.cutoff() as f64
        {
            self.search_support(graph, relaxation, held, effort);
        }
    }

    /// Looks among the edges that the LP or the best tree uses. Each failure doubles the next pause.
    fn search_support(
        &mut self,
        graph: &Graph,
        relaxation: &Relaxation,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let mut kept: Vec<bool> =
            relaxation.values.chunks(2).map(|arcs| arcs[0] + arcs[1] > IN_SUPPORT).collect();
        let best = held.tree();
        best.edges.iter().for_each(|&edge| kept[edge as usize] = true);
        let solved =
            subproblem::solve(graph, |edge| kept[edge], graph.terminals().to_vec(), self.settings, effort);
        let improved = solved.as_ref().is_some_and(|solved| solved.tree.cost < best.cost);
        self.support_pause = if improved { SUPPORT_EVERY } else { 2 * self.support_pause };
        self.work_since_support = 0;
        solved.into_iter().for_each(|solved| held.offer(solved.tree));
    }
}
