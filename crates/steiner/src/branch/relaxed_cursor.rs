//! Depth-first branch and bound on an LP relaxation. Each child starts from its parent's state.

use super::dives::Dives;
use super::hints::Hints;
use super::relaxed::{Outcome, Relaxed, Warming};
use super::rounding::Rounding;
use super::{Searcher, counting};
use crate::bound::dual_ascent::noted_dual_ascent;
use crate::bound::relaxation::Relaxation;
use crate::bound::subgraph::Status;
use crate::evidence::Notes;
use crate::part::Part;
use crate::settings::{Assurance, Technique};
use crate::tuning::{RANDOM_DIVE_RATIO, RANDOM_DIVE_WAIT, RELAXED_WHOLE_SCORE, SHARP_LEVELS};
use search::{Context, Decision, Expansion};
use std::sync::Arc;

pub struct RelaxedCursor<R: Relaxation> {
    part: Arc<Part>,
    notes: Notes,
    relaxed: Relaxed<R>,
    /// The last decisions contradict what is known.
    is_empty: bool,
    /// Where to undo to, for each ancestor since the last jump.
    checkpoints: Vec<usize>,
    /// Of the last jump.
    code_length: usize,
    /// `None` if the relaxation's state is that of the node's parent.
    warming: Option<Warming>,
    /// What neither the relaxation nor the rounding counts.
    other_work: u64,
    hints: Hints<R::State>,
    rounding: Rounding,
    first_node_work: Option<u64>,
    dives: Option<Box<Dives<R>>>,
}

impl<R: Relaxation> RelaxedCursor<R> {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        Self {
            notes,
            relaxed: Relaxed::new(&part),
            is_empty: false,
            checkpoints: Vec::new(),
            code_length: 0,
            warming: None,
            other_work: 0,
            hints: Hints::default(),
            rounding: Rounding::new(),
            first_node_work: None,
            dives: None,
            part,
        }
    }

    /// False if the work passed `until`, or there was an interruption, before the state was warm.
    fn warm_up(&mut self, context: &mut dyn Context, until: u64) -> bool {
        let Some(warming) = &mut self.warming else { return true };
        let until =
            (until.saturating_sub(self.other_work) / R::UNIT).saturating_sub(self.rounding.allowance.work);
        self.relaxed.warm_up(&self.part, warming, context.cutoff(), |bound, work| {
            context.raise_bound(bound.next_multiple_of(self.part.divisor));
            work < until && !context.interrupted()
        })
    }

    fn bound(&mut self, context: &mut dyn Context) -> Outcome {
        let outcome = self.relaxed.bound(&self.part, context);
        if outcome == Outcome::Open && self.code_length + self.checkpoints.len() < SHARP_LEVELS {
            self.relaxed.sharpen(&self.part, context);
        }
        outcome
    }

    /// False if that leaves no tree that beats the cutoff.
    fn eliminate(&mut self, context: &dyn Context) -> bool {
        let Relaxed { node, relaxation, .. } = &mut self.relaxed;
        let before = node.checkpoint();
        let is_open = !self.part.settings.uses(Technique::ReducedCosts)
            || relaxation.eliminate(node, self.part.closing_bound(context.cutoff()));
        if !is_open || node.checkpoint() > before || self.checkpoints.is_empty() {
            self.note_dual();
        }
        if !is_open {
            self.notes.cut_off(self.relaxed.node.root);
        }
        is_open
    }

    /// The first dives find most, so their share falls as the search goes on.
    /// It is not counted in the work, since a node that looked dearer by a dive would lose a trial to a weaker bound.
    fn dive_if_due(&mut self, context: &mut dyn Context) {
        let proving = self.relaxed.relaxation.work();
        let first = *self.first_node_work.get_or_insert(proving);
        let before = self.dives.as_ref().map_or(0, |dives| dives.work());
        let earned = (proving.saturating_sub(RANDOM_DIVE_WAIT * first) / RANDOM_DIVE_RATIO)
            .min(proving.isqrt() * first.isqrt());
        if R::DIVES && before < earned {
            let dives = self.dives.get_or_insert_with(|| Dives::new(&self.part, context).into());
            dives.dive(&self.part, &mut self.rounding.random, context);
        }
    }

    fn note_dual(&self) {
        self.notes.push(|| self.relaxed.relaxation.witness(&self.relaxed.node));
    }

    /// Dual ascent is exact on graphs that are nearly trees, where the method stalls, and it sees the
    /// cycles that a weak relaxation's whole solutions may have.
    fn closes_by_ascent(&mut self, context: &dyn Context) -> bool {
        let node = &self.relaxed.node;
        noted_dual_ascent(&node.to_graph(), node.root, &|| context.interrupted(), &self.notes)
            .inspect(|dual| self.other_work += dual.work + 30 * node.links().len() as u64)
            .is_none_or(|dual| dual.bound >= self.part.closing_bound(context.cutoff()))
    }

    /// Branches on the vertex that hands on most, among those that the relaxation is unsure of.
    fn split(&mut self, has_stalled: bool, context: &mut dyn Context) -> Expansion {
        let best = self.relaxed.best_vertex(|share, outflow| {
            let share = share.clamp(1e-4, 1.0 - 1e-4);
            let doubt = (10.0 * share.min(1.0 - share)).min(1.0);
            doubt * doubt * outflow * (1.0 - share).sqrt().sqrt()
        });
        if let Some((score, vertex)) = best {
            let tries_ascent = self.part.settings.uses(Technique::DualAscent)
                && (has_stalled || score < RELAXED_WHOLE_SCORE);
            if tries_ascent && self.closes_by_ascent(context) {
                return Expansion::Closed;
            }
            self.hints.save(self.checkpoints.len(), self.relaxed.relaxation.state());
            return Expansion::Split(Decision::new(vertex, true));
        }
        // All is decided, so the best tree spans what is in.
        let node = &self.relaxed.node;
        let chosen: Vec<bool> = node.statuses().iter().map(|&status| status == Status::In).collect();
        self.part.offer(&chosen, context);
        if self.notes.are_wanted() {
            noted_dual_ascent(&node.to_graph(), node.root, &|| false, &self.notes);
        }
        Expansion::Closed
    }

    fn decide(&mut self, decisions: &[Decision]) {
        self.is_empty = !decisions.iter().all(|&decision| self.relaxed.node.decide(decision));
    }
}

impl<R: Relaxation> Searcher for RelaxedCursor<R> {
    fn jump(&mut self, code: &[Decision]) {
        self.checkpoints.clear();
        self.code_length = code.len();
        self.relaxed.node.undo(0);
        self.decide(code);
        self.warming = Some(Warming::default());
        // The top of the last task is nearer to most nodes than its last leaf is.
        if let Some(state) = self.hints.saved_at(0) {
            self.relaxed.relaxation.restore(state);
        }
        self.rounding.reseed(code);
    }

    fn expand(&mut self, context: &mut dyn Context, until: u64) -> Option<Expansion> {
        if self.is_empty {
            self.notes.cut_off(self.relaxed.node.root);
            return Some(Expansion::Closed);
        }
        self.other_work += 200 + 4 * self.relaxed.node.links().len() as u64;
        self.relaxed.enter(&self.part);
        if !self.warm_up(context, until) {
            return context.interrupted().then_some(Expansion::Interrupted);
        }
        self.relaxed.fit_count(context);
        let outcome = self.bound(context);
        if outcome == Outcome::Interrupted {
            return Some(Expansion::Interrupted);
        } else if outcome == Outcome::Closed {
            if self.part.settings.assurance == Assurance::Certify {
                self.relaxed
                    .relaxation
                    .coarsen(&self.relaxed.node, self.part.closing_bound(context.cutoff()));
            }
            self.note_dual();
            return Some(Expansion::Closed);
        }
        if [Technique::Heuristics, Technique::Rounding].into_iter().all(|one| self.part.settings.uses(one)) {
            self.rounding.visit(&self.part, &self.relaxed.relaxation, context);
            self.dive_if_due(context);
        }
        Some(if self.eliminate(context) {
            self.split(outcome == Outcome::Stalled, context)
        } else {
            Expansion::Closed
        })
    }

    fn split_by_count(&mut self, rival: Decision, context: &dyn Context) -> Option<Decision> {
        let state = self.hints.saved_at(self.checkpoints.len())?;
        counting::split(&mut self.relaxed, &self.part, state, rival, context)
    }

    fn descend(&mut self, decision: Decision) {
        let hint = self.hints.saved_at(self.checkpoints.len());
        self.warming =
            hint.inspect(|state| self.relaxed.relaxation.restore(state)).is_none().then(Warming::default);
        self.checkpoints.push(self.relaxed.node.checkpoint());
        self.decide(&[decision]);
    }

    fn ascend(&mut self) {
        self.relaxed.node.undo(self.checkpoints.pop().unwrap_or(0));
    }

    fn useful_edges(&self) -> Vec<bool> {
        let (node, mut useful) = (&self.relaxed.node, vec![false; self.part.graph.edges().len()]);
        for link in node.links() {
            useful[link.edge as usize] = link.ends.iter().all(|&end| node.status(end) != Status::Out);
        }
        useful
    }

    fn note_root_bound(&self, notes: &Notes, _: &dyn Fn() -> bool) {
        // A root that has been split has noted its last dual.
        if self.checkpoints.is_empty() {
            notes.push(|| self.relaxed.relaxation.witness(&self.relaxed.node));
        }
    }

    fn work(&self) -> u64 {
        R::UNIT * (self.relaxed.relaxation.work() + self.rounding.allowance.work) + self.other_work
    }
}
