//! Depth-first search on vertices, with the cut LP at each node (Koch and Martin 1998).
//!
//! A child starts from its parent's rows, values and duals. Everything that it rules out cannot beat the
//! cutoff or has a needless leaf, so no optimum is lost to a tie (design rule 3).

use super::convergence::Convergence;
use super::probing::{self, Candidate, Prober};
use super::rounding::Rounding;
use super::{Incumbent, best_dual};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::{Settings, Technique};
use search::{Cost, Decision, Expansion};

/// The most rounds that go into the warm start.
const WARM_ROUNDS: u32 = 40;

struct Node {
    relaxation: CutLp,
    bound: Cost,
    /// The vertex that it was split on, and where probing left each side.
    probed: Option<(Vertex, [Option<CutLp>; 2])>,
}

pub(crate) struct BranchAndCut {
    settings: Settings,
    divisor: Cost,
    /// The decisions of the last jump, until its node is built.
    code: Vec<Decision>,
    path: Vec<Node>,
    notes: Notes,
    prober: Prober,
    rounding: Rounding,
    /// The root's LP with nothing ruled out, so it is only a hint, and holds under any cutoff (design rule 4).
    warm_start: Option<CutLp>,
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
            rounding: Rounding::new(settings),
            warm_start: None,
        }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.path.clear();
    }

    pub fn descend(&mut self, decision: Decision) {
        let Some(parent) = self.path.last_mut() else { return };
        let sides = parent.probed.as_mut().filter(|probed| probed.0 == decision.variable());
        let probed = sides.and_then(|probed| probed.1[usize::from(decision.included())].take());
        let (mut relaxation, bound) = (probed.unwrap_or_else(|| parent.relaxation.clone()), parent.bound);
        relaxation.decide(decision.variable(), decision.included());
        self.path.push(Node { relaxation, bound, probed: None });
    }

    pub fn ascend(&mut self) {
        self.path.pop();
    }

    /// On the trees of the current node that beat the cutoff.
    pub fn bound(&self) -> Cost {
        self.path.last().map_or(0, |node| node.bound)
    }

    /// What is left of the graph at a node that has been expanded.
    pub fn digraph(&self) -> &Digraph {
        &self.path[self.path.len() - 1].relaxation.digraph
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

    fn build(&mut self, graph: &Graph, held: &dyn Incumbent, effort: &mut Effort) -> Node {
        let mut relaxation = self.warm_start.take().unwrap_or_else(|| {
            let digraph = Digraph::new(graph, best_dual(graph, effort).root);
            let mut relaxation = CutLp::new(graph, digraph, self.settings.uses(Technique::FeedRows), effort);
            relaxation.start_from(graph, &held.tree());
            relaxation
        });
        // A thread that takes one subtree will take more, so the root's rounds are worth keeping.
        if !self.code.is_empty() {
            while !relaxation.has_its_cuts() && relaxation.rounds < WARM_ROUNDS && effort.remains() {
                relaxation.improve(graph, effort);
            }
            self.warm_start = Some(relaxation.clone());
        }
        for decision in
            self.code.iter().filter(|decision| (decision.variable() as usize) < graph.vertex_count())
        {
            relaxation.decide(decision.variable(), decision.included());
        }
        Node { relaxation, bound: 0, probed: None }
    }

    fn tighten(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Expansion {
        let mut convergence = Convergence::default();
        while let Some(dearest) = held.cutoff().checked_sub(1).map(|below| below - below % self.divisor)
            && let Some(dual) = node.relaxation.evaluate(graph, dearest, &self.notes, effort)
        {
            node.bound = node.bound.max(dual.bound().next_multiple_of(self.divisor));
            if self.path.is_empty() && self.code.is_empty() {
                held.raise_root_bound(node.bound);
            }
            let relaxation = &mut node.relaxation;
            if !effort.remains() {
                return Expansion::Interrupted;
            }
            let Some(&first) = probing::candidates(graph, relaxation).first() else {
                self.close_by_spanning_tree(graph, &relaxation.digraph, held);
                break;
            };
            // The first steps lose some of the ascent's bound, which is no sign of being stuck.
            if relaxation.rounds > 0 {
                convergence.record(dual.estimate(), relaxation.saddle_value);
            }
            if first.is_fractional() && relaxation.has_its_cuts() && convergence.settled(dearest)
                || convergence.stuck(dearest)
            {
                return Expansion::Split(self.split(graph, node, first, held.cutoff(), effort));
            }
            let before = effort.spent();
            relaxation.improve(graph, effort);
            self.rounding.run(graph, relaxation, effort.spent() - before, held, effort);
        }
        Expansion::Closed
    }

    /// Only the required vertices are left, so their spanning tree is the best one here.
    fn close_by_spanning_tree(&self, graph: &Graph, digraph: &Digraph, held: &mut dyn Incumbent) {
        Tree::spanning(graph, &digraph.required).into_iter().for_each(|tree| held.offer(tree));
        let is_alive = |edge| digraph.edge_alive(edge as usize);
        self.notes.spanning_tree(graph, is_alive, &digraph.required, digraph.root);
    }

    fn split(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        first: Candidate,
        cutoff: Cost,
        effort: &mut Effort,
    ) -> Decision {
        let probe = || self.prober.choose(graph, &node.relaxation, cutoff, effort);
        let probe = self.settings.uses(Technique::Probing).then(probe).flatten();
        let chosen = probe.as_ref().map_or(first, |probe| probe.candidate);
        node.probed = probe.map(|probe| (chosen.vertex, probe.sides.map(Some)));
        Decision::new(chosen.vertex, chosen.inflow >= 0.5)
    }
}
