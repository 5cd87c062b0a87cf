//! An endgame's dual between two passes. Its bound can be checked and shown while the passes go on.

use super::Endgame;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::lp::cases::Cases;
use crate::lp::cut_lp::CutLp;
use crate::lp::exact_dual::ExactDual;
use crate::lp::row::Row;
use search::Cost;
use std::sync::Arc;

/// It goes with the LP that the endgame was copied from, for as long as that has not changed.
pub struct Standing {
    rows: Vec<Row>,
    places: Vec<Arc<Cases>>,
}

impl Endgame {
    pub fn standing(&self) -> Standing {
        let places = self.whole.searches.iter().map(|search| search.cases.clone()).collect();
        Standing { rows: self.whole.relaxation.rows.clone(), places }
    }
}

impl Standing {
    fn places(&self) -> Vec<&Cases> {
        self.places.iter().map(Arc::as_ref).collect()
    }

    /// Those of all the leaves of its searches and their lemmas.
    pub fn priced_rows(&self) -> usize {
        let mut lemmas = vec![];
        self.places.iter().for_each(|place| place.gather_lemmas(&mut lemmas));
        let all = self.places.iter().chain(lemmas.into_iter().map(|lemma| &lemma.cases));
        all.flat_map(|cases| cases.rows()).filter(|row| row.dual > 0.0).count()
    }

    pub fn dual(&self, graph: &Graph, original: &CutLp, dearest: Cost) -> ExactDual {
        let own = (&original.digraph, original.chains.as_deref());
        ExactDual::with_cases(graph, own, &self.rows, &self.places(), dearest)
    }

    /// As [`CutLp::note_dual`].
    pub fn note(&self, graph: &Graph, original: &CutLp, dearest: Cost, notes: &Notes, effort: &mut Effort) {
        let (dual, places) = (self.dual(graph, original, dearest), self.places());
        let told = &mut original.inequalities.clone();
        notes.dual(|| original.witness_with_cases(graph, (&self.rows, &places), &dual, told, effort));
    }
}
