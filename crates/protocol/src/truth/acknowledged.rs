//! How much of a job's verdict is known to be acknowledged.

use super::Job;
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;

impl Job {
    /// A quorum of keepers has stored a verdict with this mark.
    pub fn acknowledge(&mut self, mark: Mark) {
        self.acknowledged = self.acknowledged.filter(|known| !mark.covers(*known)).or(Some(mark));
    }

    pub fn is_acknowledged(&self, mark: Mark) -> bool {
        self.acknowledged.is_some_and(|known| known.covers(mark))
    }

    /// Whether the verdict is final and acknowledged. Then it can be shown without asking anyone.
    pub fn is_settled(&self) -> bool {
        let mark = self.verdict.mark();
        mark.is_unbeatable() && self.acknowledged == Some(mark)
    }

    /// Whether a client, or a peer that polls for one, is waiting for this copy of the job.
    pub(crate) fn is_asked_for(&self) -> bool {
        self.is_awaited || !self.file.requests.is_empty()
    }

    /// The parts' solutions are flooded anyway, so a keeper can usually build the value that it is asked to store.
    pub fn assemble_if_short_of(&mut self, mark: Mark, out: &mut Outbox) {
        if mark.cost < self.verdict.mark().cost {
            self.assemble_best(out);
        }
    }
}
