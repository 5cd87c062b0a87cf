//! The exact bound, its witness, and the arcs that it rules out.

use super::CutLp;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::lp::cases::Cases;
use crate::lp::digraph::Arc;
use crate::lp::exact_dual::{Charges, ExactDual};
use crate::lp::inequalities::Inequalities;
use crate::lp::nesting::witnesses_of_cases;
use crate::lp::row::Row;
use crate::lp::witness::witness;
use crate::tuning::{LP_FEWEST_RULED_OUT, LP_RULING_OUT_GAP};
use proof::format::Dual;
use search::Cost;

impl CutLp {
    /// Computes the exact bound, and rules out the arcs that no tree of at most `dearest` can use.
    /// Returns `None` if there is no such tree. Spare threads meanwhile seek the next round's rows.
    pub fn evaluate(
        &mut self,
        graph: &Graph,
        dearest: Cost,
        notes: &Notes,
        effort: &mut Effort,
    ) -> Option<ExactDual> {
        let dual = effort.on_at_most(self.threads(effort), |effort| {
            let violated = (effort.threads() > 1).then(|| self.take_violated()).flatten();
            let mut told = std::mem::take(&mut self.inequalities);
            let (violated, (dual, dear)) = effort.beside(
                |effort| violated.map(|violated| self.seek(violated, effort)),
                |effort| self.exact_dual(graph, dearest, notes, &mut told, effort),
            );
            self.inequalities = told;
            violated.into_iter().for_each(|violated| self.add(violated));
            if self.is_time_to_rule_out(&dual, dearest) {
                self.last_gap = dearest as f64 - dual.estimate();
            }
            if dear.as_ref().is_some_and(|dear| !dear.is_empty()) {
                self.noted = Some(self.rounds);
            }
            self.kill(dear?, effort);
            Some(dual)
        })?;
        self.reaches_all_sinks(notes).then_some(dual)
    }

    /// For a copy of the notes that [`CutLp::evaluate`] has had.
    pub fn note_dual(&self, graph: &Graph, dearest: Cost, notes: &Notes, effort: &mut Effort) {
        if self.noted == Some(self.rounds) {
            return;
        }
        let dual = ExactDual::new(graph, &self.digraph, self.chains.as_deref(), &self.rows, dearest);
        notes.dual(|| self.witness(graph, &dual, &mut self.inequalities.clone(), effort));
    }

    fn witness(&self, graph: &Graph, dual: &ExactDual, told: &mut Inequalities, effort: &mut Effort) -> Dual {
        self.witness_of(graph, &self.rows, (dual.shift, &dual.charges), told, effort)
    }

    fn witness_of(
        &self,
        graph: &Graph,
        rows: &[Row],
        exact: (u32, &Charges),
        told: &mut Inequalities,
        effort: &mut Effort,
    ) -> Dual {
        let own = (&self.digraph, self.chains.as_deref());
        let mut witness = witness(graph, own, rows, exact, effort);
        told.price(graph, own, rows, &exact.1.multipliers, &mut witness);
        witness
    }

    /// As [`CutLp::evaluate`], but with other `rows`, and with the searches of some `places`.
    pub(super) fn evaluate_with_cases(
        &mut self,
        graph: &Graph,
        (rows, places): (&[Row], &[&Cases]),
        dearest: Cost,
        notes: &Notes,
        effort: &mut Effort,
    ) -> Option<ExactDual> {
        let dual =
            ExactDual::with_cases(graph, (&self.digraph, self.chains.as_deref()), rows, places, dearest);
        tracing::trace!(
            edges = graph.edges().len(),
            places = places.len(),
            left = dearest as f64 - dual.estimate(),
            "cases"
        );
        let dear = dual.room(dearest).map(|room| dual.dear_arcs(&self.digraph, room, effort));
        let mut told = std::mem::take(&mut self.inequalities);
        notes.dual(|| self.witness_with_cases(graph, (rows, places), &dual, &mut told, effort));
        self.inequalities = told;
        if notes.are_wanted() && effort.interrupted() {
            return Some(ExactDual::new(graph, &self.digraph, self.chains.as_deref(), &self.rows, dearest));
        }
        self.kill(dear?, effort);
        self.reaches_all_sinks(notes).then_some(dual)
    }

    pub(super) fn witness_with_cases(
        &self,
        graph: &Graph,
        (rows, places): (&[Row], &[&Cases]),
        dual: &ExactDual,
        told: &mut Inequalities,
        effort: &mut Effort,
    ) -> Dual {
        let mut witness = self.witness_of(graph, rows, (dual.shift, &dual.charges), told, effort);
        let own = (&self.digraph, self.chains.as_deref());
        witness.inequalities.extend(witnesses_of_cases(graph, own, (places, dual), told, effort));
        witness
    }

    fn reaches_all_sinks(&self, notes: &Notes) -> bool {
        let digraph = &self.digraph;
        let is_cut_off = digraph.sinks.iter().any(|&sink| digraph.incoming(sink).next().is_none());
        if is_cut_off {
            notes.cut_off(digraph.root);
        }
        !is_cut_off
    }

    fn is_time_to_rule_out(&self, dual: &ExactDual, dearest: Cost) -> bool {
        dearest as f64 - dual.estimate() <= LP_RULING_OUT_GAP * self.last_gap
    }

    /// With the arcs that it rules out, unless it rules out all.
    fn exact_dual(
        &self,
        graph: &Graph,
        dearest: Cost,
        notes: &Notes,
        told: &mut Inequalities,
        effort: &mut Effort,
    ) -> (ExactDual, Option<Vec<Arc>>) {
        effort.spend(4 * self.size() as u64 + 150 * self.digraph.edge_count() as u64);
        let dual = ExactDual::new(graph, &self.digraph, self.chains.as_deref(), &self.rows, dearest);
        let look = |room, effort: &mut Effort| {
            if self.is_time_to_rule_out(&dual, dearest) {
                dual.dear_arcs(&self.digraph, room, effort)
            } else {
                vec![]
            }
        };
        let mut dear = dual.room(dearest).map(|room| look(room, effort));
        let fewest =
            LP_FEWEST_RULED_OUT[usize::from(self.has_long_chains())] * self.digraph.edge_count() as f64;
        dear.iter_mut().filter(|dear| (dear.len() as f64) < fewest).for_each(Vec::clear);
        if dear.as_ref().is_none_or(|dear| !dear.is_empty()) {
            notes.dual(|| self.witness(graph, &dual, told, effort));
            // A witness that was cut short bears nothing out.
            if notes.are_wanted() && effort.interrupted() {
                dear = Some(Vec::new());
            }
        }
        (dual, dear)
    }

    /// A guess at the bound, and the dual behind it. Nothing is ruled out.
    pub(crate) fn peek(&self, graph: &Graph, dearest: Cost) -> (f64, impl FnOnce(&mut Effort) -> Dual) {
        let dual = ExactDual::new(graph, &self.digraph, self.chains.as_deref(), &self.rows, dearest);
        (dual.estimate(), move |effort: &mut Effort| {
            witness(
                graph,
                (&self.digraph, self.chains.as_deref()),
                &self.rows,
                (dual.shift, &dual.charges),
                effort,
            )
        })
    }
}
