//! Joins the proof of a later slice of presolve to that of the draft that it began from.

use super::Evidence;
use proof::format::{PieceId, Record, Step};
use proof::frame;
use search::Failure;

impl Evidence {
    /// The `sequel` takes what was left of `piece` for its piece 0. Returns the new names of its pieces.
    pub fn graft(
        &mut self,
        piece: PieceId,
        sequel: Self,
    ) -> Result<impl Fn(PieceId) -> PieceId + use<>, Failure> {
        let last = self.last_piece;
        let renamed = move |own: PieceId| if own == 0 { piece } else { last.saturating_add(own) };
        self.last_piece = last.saturating_add(sequel.last_piece);
        self.pieces.splice(..0, sequel.pieces);
        let unusable =
            |why: &dyn std::fmt::Display| Failure(format!("cannot continue the draft's proof: {why}"));
        let mut records = &sequel.reductions[..];
        while let Some(packed) = frame::read(&mut records).map_err(|why| unusable(&why))? {
            let mut record = frame::decode(&packed).map_err(|why| unusable(&why))?;
            if let Record::Reductions { piece, steps } = &mut record {
                *piece = renamed(*piece);
                for step in steps {
                    if let Step::Detach { piece, .. } | Step::Continue { piece } = step {
                        *piece = renamed(*piece);
                    }
                }
            }
            self.reductions.extend(frame::encode(&record).map_err(|why| unusable(&why))?);
        }
        Ok(renamed)
    }
}
