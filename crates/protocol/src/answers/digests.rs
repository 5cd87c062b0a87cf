//! While the keepers change, few peers know just the same epochs, and every vote would carry its voter's. In a large fleet
//! that fills the slow links, and the handover with them. So a vote from abroad only names them by their digest.
//!
//! Merging the same epochs twice changes nothing, so such a vote counts if its asker has merged those before.

use crate::base::message::{Body, Call, Question};
use crate::base::outbox::Outbox;
use crate::base::tuning::KNOWN_EPOCH_DIGESTS;
use crate::{PeerId, Time};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Digests {
    /// The latest is last.
    merged: VecDeque<u64>,
    next_question: Time,
}

impl Digests {
    pub fn on_merged(&mut self, digest: u64) {
        self.merged.retain(|&other| other != digest);
        self.merged.push_back(digest);
        self.merged.drain(..self.merged.len().saturating_sub(KNOWN_EPOCH_DIGESTS));
    }

    /// Whether this peer, whose own digest is `mine`, has merged them. If not, it asks one such voter at a time.
    pub fn know(&mut self, from: PeerId, theirs: u64, mine: u64, out: &mut Outbox) -> bool {
        let is_known = theirs == mine || self.merged.contains(&theirs);
        if !is_known && out.now() >= self.next_question {
            self.next_question = out.now() + out.timing.hurried_ping_gap();
            let call = Call { epochs: mine, ..Call::default() };
            out.send(from, Body::Canvass(Question { call, ..Question::default() }));
        }
        is_known
    }
}
