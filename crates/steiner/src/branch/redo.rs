//! An audited search in which a rejected node is searched again without the bound that closed it (rule 13).

use super::{Engine, Part};
use crate::Technique;
use crate::evidence::{Audit, blame};
use search::{Context, Cursor, Decision, Expansion, Failure, Fragment, Place, Receipt};
use std::sync::Arc;

pub(crate) struct Redoing {
    audit: Audit,
    part: Arc<Part>,
    /// The depth of the highest rejected node on the present path, and the part as it is searched from there on.
    barred: Option<(usize, Arc<Part>)>,
}

impl Redoing {
    pub fn new(audit: Audit, part: Arc<Part>) -> Self {
        Self { audit, part, barred: None }
    }

    fn search_as(&mut self, part: Arc<Part>) {
        self.audit.replace_solver(|notes| part.noting_cursor(notes));
    }

    fn bar(&mut self, failure: Failure) -> Result<(), Failure> {
        let (depth, part) = self.barred.take().unwrap_or_else(|| (self.audit.depth(), self.part.clone()));
        let suspects = [part.leader().technique(), Technique::Restarts];
        let settings = part.settings.without([blame(failure, suspects, &part.graph, part.settings)?]);
        let (graph, first) = (part.graph.clone(), part.first.clone());
        let leader = Engine::fallback(&graph, &first, settings).into();
        let part = Arc::new(Part { graph, first, settings, leader, auditor: None, ..*part });
        self.barred = Some((depth, part.clone()));
        self.search_as(part);
        Ok(())
    }
}

impl Cursor for Redoing {
    fn jump(&mut self, code: &[Decision]) {
        if self.barred.take().is_some() {
            self.search_as(self.part.clone());
        }
        self.audit.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        loop {
            match self.audit.expand(context) {
                Err(failure) => self.bar(failure)?,
                expansion => return expansion,
            }
        }
    }

    fn descend(&mut self, decision: Decision) {
        self.audit.descend(decision);
    }

    fn ascend(&mut self) {
        self.audit.ascend();
        if self.barred.take_if(|(depth, _)| *depth > self.audit.depth()).is_some() {
            self.search_as(self.part.clone());
        }
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        self.audit.receipt()
    }

    fn take_fragment(&mut self, however_small: bool) -> Option<Fragment> {
        self.audit.take_fragment(however_small)
    }
}
