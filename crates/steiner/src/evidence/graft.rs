//! Joins the proof of a later slice of presolve to that of the draft that it began from.

use super::Evidence;
use proof::format::{PieceId, Record, Step};
use proof::{Summary, frame};
use search::Failure;

impl Evidence {
    /// The `sequel` takes what was left of `piece` for its piece 0. Returns the new names of its pieces.
    pub fn graft(
        &mut self,
        piece: PieceId,
        sequel: Self,
    ) -> Result<impl Fn(PieceId) -> PieceId + use<>, Failure> {
        let last = self.outline.0.keys().next_back().copied().unwrap_or(0);
        let renamed = move |own: PieceId| if own == 0 { piece } else { last.saturating_add(own) };
        for (own, summary) in sequel.outline.0 {
            let blank = Summary { parent: summary.parent.map(renamed), fixed: 0, cap: summary.cap };
            let Summary { fixed, cap, .. } = self.outline.0.entry(renamed(own)).or_insert(blank);
            *cap = (*cap).min(fixed.saturating_add(summary.cap));
            *fixed = fixed.saturating_add(summary.fixed);
        }
        let unusable =
            |why: &dyn std::fmt::Display| Failure(format!("cannot continue the draft's proof: {why}"));
        let mut records = &sequel.reductions[..];
        while let Some(packed) = frame::read(&mut records).map_err(|why| unusable(&why))? {
            let mut record = frame::decode(&packed).map_err(|why| unusable(&why))?;
            if let Record::Reductions { piece, steps } = &mut record {
                *piece = renamed(*piece);
                for step in steps {
                    if let Step::Detach { piece, .. } = step {
                        *piece = renamed(*piece);
                    }
                }
            }
            self.reductions.extend(frame::encode(&record).map_err(|why| unusable(&why))?);
        }
        Ok(renamed)
    }
}
