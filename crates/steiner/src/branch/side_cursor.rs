//! One bound's search, with no trials. Samples and low cutoffs would mislead those.

use super::Searcher;
use search::{Context, Cursor, Decision, Expansion, Failure};

pub(super) struct SideCursor(pub Box<dyn Searcher>);

impl Cursor for SideCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.0.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        Ok(self.0.expand(context, u64::MAX).unwrap_or(Expansion::Interrupted))
    }

    fn descend(&mut self, decision: Decision) {
        self.0.descend(decision);
    }

    fn ascend(&mut self) {
        self.0.ascend();
    }
}
