//! Whether an ended job's tree is in memory, or only on the disk. A [stub](crate::base::verdict::Verdict::abridge) is then left,
//! which is enough for every mark. Whatever shows, sends or stores a verdict waits until the record has been read back.

use super::bases::Bases;
use crate::base::message::WantPatch;
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_SOURCES;
use crate::base::verdict::Mark;
use crate::{Digest, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};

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
    /// Only a large job has one, and only while it runs or its trees travel.
    pub pull: Option<Box<Pull>>,
}

/// Who has a verdict that this peer wants, and who wants its own. `spread/patches.rs` acts on it.
#[derive(Default)]
pub struct Pull {
    pub bases: Bases,
    /// Each with when it last said so.
    pub sources: BTreeMap<PeerId, (Mark, Time)>,
    /// The source that is being tried, and since when.
    pub source: Option<(PeerId, Time)>,
    pub next_ask: Time,
    pub askers: BTreeMap<PeerId, (WantPatch, Time)>,
    /// The bases with which each peer was last answered, and until when that answer may be on its way.
    pub answered: BTreeMap<PeerId, (Vec<Digest>, Time)>,
    pub used: Time,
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

    pub fn pull(&mut self, out: &Outbox) -> &mut Pull {
        let pull = self.pull.get_or_insert_default();
        pull.used = out.now();
        pull
    }

    /// That peer has a large job's verdict with this mark. It is fetched in the job's next turn, unless it is here by then.
    pub fn fetch(&mut self, mark: Mark, source: PeerId, out: &Outbox) {
        let sources = &mut self.pull(out).sources;
        if source != out.me() && (sources.len() < MOST_SOURCES || sources.contains_key(&source)) {
            sources.insert(source, (mark.without_bound(), out.now()));
        }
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
