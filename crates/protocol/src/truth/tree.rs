//! Whether an ended job's tree is in memory, or only on the disk. A [stub](crate::base::verdict::Verdict::abridge) is then left,
//! which is enough for every mark. Whatever shows, sends or stores a verdict waits until the record has been read back.

use crate::base::outbox::Outbox;
use crate::{PeerId, Time};
use std::collections::BTreeSet;

/// What goes on about one job's tree.
#[derive(Default)]
pub struct Tree {
    /// Since its last turn.
    pub(super) need: Option<Need>,
    pub(super) was_needed: bool,
    pub(super) copy: Stored,
    /// The peers that wait for the verdict.
    pub askers: BTreeSet<PeerId>,
    /// Trees that cannot be let go fill their share, so no more are fetched.
    pub is_crowded: bool,
    /// The job that this one resumes has a cheaper tree, which is being read.
    pub(super) awaits_predecessor: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A poll holds it for long, so it is read only while there is room.
    InTime,
    /// It is soon done with. Two full peers would otherwise wait for each other's votes.
    Now,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Stored {
    #[default]
    AtRest,
    Reading,
    /// The record is damaged, or cannot be read. A neighbour is next asked for its tree at this time.
    Lost(Time),
}

impl Tree {
    /// It is read if need be, and stays until the job's next turn.
    pub fn need(&mut self, need: Need) {
        self.need = self.need.max(Some(need));
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.copy, Stored::Lost(_))
    }

    /// Whether to ask a neighbour for it now.
    pub fn take_is_ask_due(&mut self, out: &mut Outbox) -> bool {
        let is_due = matches!(self.copy, Stored::Lost(at) if out.is_due(at));
        if is_due {
            self.copy = Stored::Lost(out.now() + out.timing.beat);
        }
        is_due
    }
}
