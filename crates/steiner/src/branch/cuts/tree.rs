//! Depth-first search on vertices, with the cut LP at each node (Koch and Martin 1998).
//!
//! A child starts from its parent's rows, values and duals. Everything that it rules out cannot beat the
//! cutoff or has a needless leaf, so no optimum is lost to a tie (rule 3).

use super::incumbent::Incumbent;
use super::node::{Node, PausedNode};
use super::passes::Passes;
use super::probing::{self, Candidate, Prober};
use super::root;
use super::rounding::Rounding;
use crate::bound::dual_ascent::note_spanning_tree;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::hub::Hub;
use crate::lp::digraph::Digraph;
use crate::lp::{CutLp, Endgame, Saved, Standing};
use crate::part::{Part, Size};
use crate::tuning::{
    ENDGAME_AGAIN, ENDGAME_CITY_GAP, ENDGAME_FEWEST_EDGES, ENDGAME_MOST_UNPAUSED_WORK, ENDGAME_NARROW_GAP,
    ENDGAME_PAUSE_FRACTION, LP_BYTES_PER_EDGE, LP_DECIDED_IDLE_SHARES, LP_LEAST_QUOTA_PER_EDGE, LP_OVERRUN,
    LP_WARM_ROUNDS, REACH_REGION_SIZE, STREETS_NARROW_GAP, SWEEP_DECIDED_IDLE_SHARE, SWEEP_LAST_IDLE_SHARE,
    SWEEP_STALLED_SHARE,
};
use crate::{Settings, Technique};
use search::{Cost, Decision, Expansion};
use std::ops::ControlFlow;

pub(super) struct BranchAndCut {
    settings: Settings,
    divisor: Cost,
    /// The decisions of the last jump, until its node is built.
    code: Vec<Decision>,
    path: Vec<Node>,
    notes: Notes,
    prober: Prober,
    rounding: Rounding,
    /// The root's LP with nothing ruled out, so it is only a hint, and holds under any cutoff (rule 4).
    warm_start: Option<CutLp>,
    /// An earlier root's, if there was one.
    saved: std::sync::Arc<[u8]>,
    /// A root to go on with, until it is built.
    paused: Option<Vec<u8>>,
    /// Of its earlier turns.
    work: u64,
}

impl BranchAndCut {
    pub fn new(part: &Part, notes: Notes) -> Self {
        let (graph, settings) = (&part.graph, part.settings);
        Self {
            settings,
            divisor: part.divisor,
            code: vec![],
            path: vec![],
            notes,
            prober: Prober::new(graph),
            rounding: Rounding::new(settings, part.solver),
            warm_start: None,
            saved: part.saved_root.clone(),
            paused: None,
            work: 0,
        }
    }

    pub fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.path.clear();
        self.paused = None;
    }

    pub fn descend(&mut self, decision: Decision) {
        let Some(parent) = self.path.last_mut() else { return };
        let sides = parent.probed.as_mut().filter(|probed| probed.0 == decision.variable());
        let probed = sides.and_then(|probed| probed.1[usize::from(decision.included())].take());
        let mut relaxation = probed.unwrap_or_else(|| parent.relaxation.clone());
        relaxation.decide(decision.variable(), decision.included());
        self.path.push(Node::new(relaxation));
    }

    pub fn ascend(&mut self) {
        self.path.pop();
    }

    /// Goes back to the node of the last jump, with its rows and what it has ruled out.
    pub fn rewind(&mut self) {
        self.path.truncate(1);
        self.path.iter_mut().for_each(|top| top.probed = None);
    }

    /// The LP of the root, if that is where the last jump was.
    pub fn save_root(&self, graph: &Graph) -> Option<Vec<u8>> {
        Some(self.path.first().filter(|_| self.code.is_empty())?.relaxation.save(graph).encode())
    }

    pub fn pause_root(&self) -> Option<PausedNode> {
        self.path.first().filter(|_| self.code.is_empty()).map(PausedNode::new)
    }

    pub fn resume_root(&mut self, paused: Vec<u8>) {
        self.paused = Some(paused);
    }

    pub fn has_long_chains(&self) -> bool {
        self.path.first().is_some_and(|top| top.relaxation.has_long_chains())
    }

    pub fn is_nearly_decided(&self) -> bool {
        matches!(&self.path[..], [top] if top.is_nearly_decided)
    }

    /// What is left of the graph at a node that has been expanded.
    pub fn digraph(&self) -> &Digraph {
        &self.path[self.path.len() - 1].relaxation.digraph
    }

    /// The LP of the node of the last jump.
    pub fn top(&self) -> Option<&CutLp> {
        self.path.first().map(|top| &top.relaxation)
    }

    /// The dual behind its bound, while that is an endgame's.
    pub fn standing(&self) -> Option<std::sync::Arc<Standing>> {
        Some(self.path.first()?.endgame.as_ref()?.shown.as_ref()?.1.clone())
    }

    /// `None` if the effort runs out. The next call then goes on from there.
    pub fn expand(
        &mut self,
        graph: &Graph,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Option<Expansion> {
        let before = effort.spent();
        let mut node = self.path.pop().or_else(|| self.build(graph, held, effort))?;
        let expansion = self.tighten(graph, &mut node, held, effort);
        node.relaxation.call_back(effort);
        self.path.push(node);
        self.work += effort.spent() - before;
        expansion
    }

    /// `None` if the effort runs out first, or there is no room.
    fn build(&mut self, graph: &Graph, held: &dyn Incumbent, effort: &mut Effort) -> Option<Node> {
        if self.paused.is_some() {
            let resume = || effort.to_the_end(|effort| self.resume(graph, held, effort));
            return search::with_room(LP_BYTES_PER_EDGE * graph.edges().len(), resume)?;
        }
        let mut relaxation = self.warm_start.take().or_else(|| {
            let begin = || effort.to_the_end(|effort| self.first_relaxation(graph, held, effort));
            search::with_room(LP_BYTES_PER_EDGE * graph.edges().len(), begin)
        })?;
        relaxation.quota = quota(graph, effort);
        // A thread that takes one subtree will take more, so the root's rounds are worth keeping.
        if !self.code.is_empty() {
            while !relaxation.has_its_cuts() && relaxation.rounds < LP_WARM_ROUNDS {
                effort.to_the_end(|effort| relaxation.go_on(effort));
                if !effort.remains() {
                    self.warm_start = Some(relaxation);
                    return None;
                }
            }
            self.warm_start = Some(relaxation.clone());
        }
        // Only a dual tells the checker which way the leaves' edges lead, and the bound may never have one to note.
        if relaxation.digraph.leaf_count() > 0 {
            self.notes.cut_off(relaxation.digraph.root);
        }
        for decision in &self.code {
            relaxation.decide(decision.variable(), decision.included());
        }
        Some(Node::new(relaxation))
    }

    fn resume(&mut self, graph: &Graph, held: &dyn Incumbent, effort: &mut Effort) -> Option<Node> {
        let paused: PausedNode = postcard::from_bytes(&self.paused.take()?).ok()?;
        let digraph = self.orient(graph, &held.tree(), Some(paused.relaxation.root), effort);
        tracing::trace!(edges = graph.edges().len(), "resumed");
        Some(paused.resume(digraph, self.settings.uses(Technique::FeedRows), effort))
    }

    fn is_swept(&self, graph: &Graph) -> bool {
        self.settings.uses(Technique::Sweeps) && Size::of(graph).is_swept()
    }

    fn first_relaxation(&self, graph: &Graph, held: &dyn Incumbent, effort: &mut Effort) -> CutLp {
        let (saved, feeds) = (Saved::decode(&self.saved, graph), self.settings.uses(Technique::FeedRows));
        let is_swept = self.is_swept(graph);
        // Saved cuts lack the arcs that had been ruled out. A mesh would lose most of them, and never get back.
        let saved = saved.filter(|_| !is_swept);
        let tree = held.tree();
        let digraph = self.orient(graph, &tree, saved.as_ref().map(|saved| saved.root), effort);
        let mut relaxation = match &saved {
            Some(saved) => CutLp::restore(graph, digraph, feeds, saved, effort),
            None => CutLp::new(digraph, feeds, effort),
        };
        if saved.is_none() {
            relaxation.start_from(graph, &tree);
        }
        if is_swept {
            relaxation.begin_sweeping();
        }
        relaxation
    }

    fn orient(&self, graph: &Graph, tree: &Tree, saved: Option<Vertex>, effort: &mut Effort) -> Digraph {
        let uses_leaves = self.settings.uses(Technique::Leaves);
        let given = Hub::of(graph).map(|hub| hub.vertex).or(saved);
        let root = given.unwrap_or_else(|| root::choose(graph, tree, uses_leaves, effort));
        let mut digraph = Digraph::new(graph, root);
        digraph.is_swept = self.is_swept(graph);
        if uses_leaves { digraph.with_leaves(graph) } else { digraph }
    }

    fn tighten(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> Option<Expansion> {
        let (mut has_improved, uses_zero_half) = (false, self.settings.uses(Technique::ZeroHalf));
        node.relaxation.allows_zero_half = uses_zero_half;
        node.relaxation.wants_zero_half |= uses_zero_half && node.recorded == 0;
        node.relaxation.quota = quota(graph, effort);
        while let Some(dearest) = held.cutoff().checked_sub(1).map(|below| below - below % self.divisor) {
            if node.paused_at.take() != Some(dearest)
                && node.endgame.is_none()
                && let ControlFlow::Break(end) = self.judge(graph, node, dearest, held, effort)
            {
                return end;
            }
            // Every call works on a round, however little effort it has.
            if std::mem::replace(&mut has_improved, true) && (!effort.remains() || node.is_nearly_decided) {
                node.paused_at = Some(dearest);
                return None;
            }
            if node.endgame.is_some() {
                let most = ENDGAME_MOST_UNPAUSED_WORK * effort.threads() as u64;
                let quota = (self.work / ENDGAME_PAUSE_FRACTION).min(most).max(effort.left());
                if effort.to_the_end(|effort| self.play_endgame(graph, node, quota, held, effort)) {
                    break;
                }
                continue;
            }
            let (Node { relaxation, convergence, work, .. }, before) = (&mut *node, effort.spent());
            // New cuts would only renew the lag of a bound that is about to close the node.
            let is_closing = relaxation.has_long_chains() && relaxation.saddle_value > dearest as f64;
            relaxation.wants_zero_half = uses_zero_half
                && (convergence.is_slow(dearest) || relaxation.is_along_streets())
                && !is_closing;
            relaxation.open_to_fleet(graph, self.settings.uses(Technique::Leaves));
            let is_over = effort.to_the_end(|effort| relaxation.go_on(effort));
            *work += effort.spent() - before;
            if !is_over {
                node.paused_at = Some(dearest);
                return None;
            }
            effort.to_the_end(|effort| {
                self.rounding.run(graph, relaxation, std::mem::take(work), held, effort)
            });
        }
        Some(Expansion::Closed)
    }

    /// Goes on if the node needs another round.
    fn judge(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        dearest: Cost,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> ControlFlow<Option<Expansion>> {
        let Node { relaxation, convergence, recorded, .. } = node;
        let Some(dual) = relaxation.evaluate(graph, dearest, &self.notes, effort) else {
            return ControlFlow::Break(Some(Expansion::Closed));
        };
        tracing::trace!(
            round = relaxation.rounds,
            edges = relaxation.digraph.edge_count(),
            size = relaxation.size(),
            shortfall = relaxation.shortfall as f32,
            gap = (dearest as f64 - relaxation.saddle_value) as f32,
            lag = (relaxation.saddle_value - dual.estimate()) as f32,
        );
        held.raise_bound(dual.bound().next_multiple_of(self.divisor));
        if effort.interrupted() {
            return ControlFlow::Break(None);
        }
        if !relaxation.digraph.vertices().any(|vertex| probing::is_undecided(&relaxation.digraph, vertex)) {
            self.close_by_spanning_tree(graph, &relaxation.digraph, held);
            return ControlFlow::Break(Some(Expansion::Closed));
        }
        // The first steps lose some of the ascent's bound, which is no sign of being stuck.
        if std::mem::replace(recorded, relaxation.rounds) < relaxation.rounds {
            convergence.record(dual.estimate(), relaxation.saddle_value);
        }
        let gap = dearest as f64 - dual.estimate();
        let (is_stuck, is_settled) = (convergence.stuck(dearest), convergence.settled(dearest));
        let awaits_endgame = self.path.is_empty()
            && self.code.is_empty()
            && graph.edges().len() >= ENDGAME_FEWEST_EDGES
            && gap < ENDGAME_AGAIN * node.gap_at_endgame
            && [Technique::Cases, Technique::LpSupport].into_iter().all(|it| self.settings.uses(it));
        // With a reach, each node of a search would pass over all the rim points.
        let must_not_split = awaits_endgame && relaxation.has_long_chains();
        let is_city = relaxation.has_long_chains() && relaxation.size() <= REACH_REGION_SIZE;
        let narrow = match relaxation.has_taps() && !relaxation.has_focused() {
            true => STREETS_NARROW_GAP,
            false if is_city => ENDGAME_CITY_GAP,
            false => ENDGAME_NARROW_GAP,
        };
        let is_due = is_settled || relaxation.share_of(gap, dearest) < narrow;
        let is_ready = relaxation.is_ready_for_endgame()
            || relaxation.is_well_swept() && convergence.has_left(SWEEP_STALLED_SHARE, dearest);
        if awaits_endgame && is_due && is_ready || must_not_split && is_stuck {
            (node.gap_at_endgame, node.endgame) = (gap, Some(Passes::new(Endgame::new(relaxation))));
            return ControlFlow::Continue(());
        }
        if self.path.is_empty() && relaxation.is_well_swept() {
            let most =
                if relaxation.is_swept_out() { SWEEP_LAST_IDLE_SHARE } else { SWEEP_DECIDED_IDLE_SHARE };
            node.is_nearly_decided = idle_share(graph, &relaxation.digraph, &held.tree()) < most;
        } else if self.path.is_empty() && relaxation.has_focused() {
            let most = LP_DECIDED_IDLE_SHARES[usize::from(convergence.is_tailing(dearest))];
            node.is_nearly_decided = idle_share(graph, &relaxation.digraph, &held.tree()) < most;
        }
        if (is_stuck || relaxation.has_its_cuts() && is_settled && !must_not_split)
            && !self.rounding.is_diving()
            && let Some(first) = probing::first_candidate(relaxation)
            && (is_stuck || first.is_fractional())
        {
            tracing::trace!(is_stuck, "split");
            let decision = effort.to_the_end(|effort| self.split(node, first, held.cutoff(), effort));
            return ControlFlow::Break(Some(Expansion::Split(decision)));
        }
        ControlFlow::Continue(())
    }

    /// One pass, or about a `quota` of it. Says whether that has closed the node.
    fn play_endgame(
        &mut self,
        graph: &Graph,
        node: &mut Node,
        quota: u64,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) -> bool {
        let Some(mut passes) = node.endgame.take() else { return false };
        let dearest = |held: &dyn Incumbent| held.cutoff().saturating_sub(1) / self.divisor * self.divisor;
        let has_ended = passes.go_on(graph, dearest(held), quota, &mut self.rounding, held, effort);
        let dearest = dearest(held);
        if !has_ended || effort.interrupted() || !passes.endgame.is_over(dearest) {
            if has_ended && !effort.interrupted() {
                passes.raise_bound(graph, (&node.relaxation, node.convergence.best_bound() as Cost), held);
            }
            node.endgame = Some(passes);
            return false;
        }
        let Some(dual) = passes.endgame.evaluate(graph, &mut node.relaxation, dearest, &self.notes, effort)
        else {
            return true;
        };
        held.raise_bound(dual.bound().next_multiple_of(self.divisor));
        node.is_nearly_decided = idle_share(graph, &node.relaxation.digraph, &held.tree())
            < LP_DECIDED_IDLE_SHARES[usize::from(!node.relaxation.has_long_chains())];
        node.paused_at = Some(dearest);
        false
    }

    /// Only the required vertices are left, so their spanning tree is the best one here.
    fn close_by_spanning_tree(&self, graph: &Graph, digraph: &Digraph, held: &mut dyn Incumbent) {
        Tree::spanning(graph, &digraph.required).into_iter().for_each(|tree| held.offer(tree));
        let is_alive = |edge| digraph.edge_alive(edge as usize);
        note_spanning_tree(&self.notes, graph, is_alive, &digraph.required, digraph.root);
    }

    fn split(&mut self, node: &mut Node, first: Candidate, cutoff: Cost, effort: &mut Effort) -> Decision {
        let probe = || self.prober.choose(&node.relaxation, cutoff, effort);
        let probe = self.settings.uses(Technique::StrongBranching).then(probe).flatten();
        let chosen = probe.as_ref().map_or(first, |probe| probe.candidate);
        node.probed = probe.map(|probe| (chosen.vertex, probe.sides.map(Some)));
        Decision::new(chosen.vertex, chosen.inflow >= 0.5)
    }
}

/// Of the edges that are not in the tree, the share that is not ruled out.
fn idle_share(graph: &Graph, digraph: &Digraph, tree: &Tree) -> f64 {
    let used = tree.edges.iter().filter(|&&edge| digraph.edge_alive(edge as usize)).count();
    (digraph.edge_count() - used + 1) as f64 / (graph.edges().len() - tree.edges.len() + 1) as f64
}

/// What one part of a round may take before it pauses.
fn quota(graph: &Graph, effort: &Effort) -> u64 {
    let least = LP_LEAST_QUOTA_PER_EDGE * graph.edges().len() as u64;
    effort.left().saturating_mul(LP_OVERRUN * effort.threads() as u64).max(least)
}
