//! An audited search in which a rejected node is searched again without the bound that closed it (rule 13).

use super::cursor::PartCursor;
use super::led::LedPart;
use crate::evidence::{Audit, blame};
use crate::part::Part;
use search::{Context, Cursor, Decision, Expansion, Failure, Fragment, Place, Receipt};
use std::sync::Arc;

pub(crate) struct Redoing {
    audit: Audit,
    part: Arc<LedPart>,
    /// The depth of the highest rejected node on the present path, and the part as it is searched from there on.
    barred: Option<(usize, Arc<LedPart>)>,
}

impl Redoing {
    pub fn new(audit: Audit, part: Arc<LedPart>) -> Self {
        Self { audit, part, barred: None }
    }

    fn search_as(&mut self, part: Arc<LedPart>) {
        self.audit.replace_solver(|notes| Box::new(PartCursor::new(part, notes)));
    }

    fn bar(&mut self, failure: Failure) -> Result<(), Failure> {
        let (depth, last) = self.barred.take().unwrap_or_else(|| (self.audit.depth(), self.part.clone()));
        let Part { graph, settings, .. } = &*last.part;
        let settings = settings.without([blame(failure, [last.leader().technique()], graph, *settings)?]);
        let next = LedPart::new(Arc::new(Part { settings, ..Part::clone(&last.part) }), None);
        self.barred = Some((depth, next.clone()));
        self.search_as(next);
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

    fn last_work(&self) -> u64 {
        self.audit.last_work()
    }

    fn work_unit(&self) -> u8 {
        self.audit.work_unit()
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
