//! What holds of an LP between its rounds.

use super::CutLp;
use crate::lp::row::{Kind, Row};

impl CutLp {
    /// It passes over all rows, so it does nothing without debug assertions.
    pub(super) fn assert_invariants(&self) {
        if !cfg!(debug_assertions) || self.is_place {
            return;
        }
        let digraph = &self.digraph;
        assert_eq!(self.values.len(), digraph.alive.len());
        for (arc, (value, &is_alive)) in self.values.iter().zip(&digraph.alive).enumerate() {
            let highest = if is_alive { digraph.highest_value() } else { 0.0 };
            assert!((0.0..=highest).contains(value), "arc {arc} has {value} of at most {highest}");
        }
        let is_sink = |&sink: &u32| sink != digraph.root && digraph.required[sink as usize];
        assert!(digraph.sinks.iter().all(is_sink), "a sink is the root, or is not required");
        self.rows.iter().for_each(|row| self.assert_row(row));
    }

    fn assert_row(&self, row: &Row) {
        let (digraph, kind) = (&self.digraph, row.kind);
        assert!(row.dual.is_finite() && row.dual >= 0.0, "{kind:?} has a dual of {}", row.dual);
        assert!(row.arcs().iter().all(|&arc| digraph.alive[arc as usize]), "{kind:?} has a dead arc");
        assert_eq!(matches!(kind, Kind::Rounded(_)), !row.parts().is_empty(), "only a rounded row has parts");
        assert!(!matches!(kind, Kind::Falls(..)), "chains fall by projection, and need no row");
        if let Kind::Cut(sink) = kind {
            assert!(sink != digraph.root && digraph.required[sink as usize], "{kind:?} is round no sink");
        }
    }
}
