//! The search of a part as the engine sees it.

use super::{Part, Searcher};
use crate::evidence::Notes;
use search::{Context, Cursor, Decision, Expansion, Failure};
use std::sync::Arc;

pub(super) struct PartCursor {
    searcher: Box<dyn Searcher>,
}

impl PartCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        Self { searcher: part.engine.searcher(part, notes) }
    }
}

impl Cursor for PartCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.searcher.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        Ok(self.searcher.expand(context, u64::MAX).unwrap_or(Expansion::Interrupted))
    }

    fn descend(&mut self, decision: Decision) {
        self.searcher.descend(decision);
    }

    fn ascend(&mut self) {
        self.searcher.ascend();
    }
}
