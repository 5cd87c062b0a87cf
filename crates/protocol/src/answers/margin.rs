//! Whether the keepers would outlive one more loss, so that an operator may take a peer down.
//!
//! The detector takes seconds to doubt a peer, and a script can stop half of a fleet in that time. So a keeper that is
//! asked probes the others afresh.

use crate::base::epoch::Epoch;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::Fit;
use crate::{BlobId, Health, MemberView, Process, Reply, Time};
use std::collections::BTreeSet;

pub const TOO_THIN: &str =
    "keepers are missing, and one more loss would cost the quorum. Their weight moves within 15 s";
pub const STILL_COPYING: &str = "other keepers are still copying jobs, and one more loss could cost some";

/// Only keepers that are well and hold every job count (rule 14). Those that are behind still make a quorum.
pub fn margin(chain: &[&Epoch], overlay: &Overlay, out: &Outbox) -> Option<usize> {
    let detector = overlay.detector(out);
    let of = |epoch: &&Epoch| {
        let has_quorum = epoch.is_quorum(|keeper| detector.health_of(keeper) == Health::Well);
        has_quorum.then(|| epoch.spare(|keeper| detector.is_steady(keeper)).unwrap_or(0))
    };
    chain.iter().map(of).min()?
}

/// How many may die and leave a copy of this file, which the smaller peers do not fetch.
pub fn margin_of(file: BlobId, overlay: &Overlay, out: &Outbox) -> usize {
    let detector = overlay.detector(out);
    let large = detector.members().into_iter().filter(|member| Fit::fetches(member.memory, file));
    let process =
        |it: MemberView| Process { peer: it.peer, identity: it.identity, incarnation: it.incarnation };
    large.map(process).filter(|one| detector.is_steady(one)).count().saturating_sub(1)
}

/// It is if any one more may be lost, or if none is missing, so that waiting would gain nothing.
pub fn is_enough(epoch: &Epoch, is_well: impl Fn(&Process) -> bool) -> bool {
    epoch.spare(&is_well) > Some(0) || epoch.weighty_keepers().all(is_well)
}

/// The reply to a request that came at that moment, once there is one.
pub fn check(asked: Time, chain: &[&Epoch], overlay: &mut Overlay, out: &mut Outbox) -> Option<Reply> {
    let (probes, keepers) = (&mut overlay.probes, chain.iter().flat_map(|epoch| epoch.weighty_keepers()));
    let mut keepers = BTreeSet::from_iter(keepers.map(|keeper| keeper.peer));
    let has_answered = |keeper: &Process| {
        let answer = probes.answer_since(keeper.peer, asked);
        answer.is_some_and(|answer| answer.can_store && !answer.is_behind && answer.process == *keeper)
    };
    // Hundreds of other peers must not each call them at every health check, and one that refuses is enough.
    if !keepers.contains(&out.me()) || chain.iter().all(|epoch| is_enough(epoch, has_answered)) {
        return Some(Reply::Steady);
    }
    // One ping at a time, however many ask.
    keepers.retain(|&peer| {
        probes.answer_since(peer, asked).is_none() && probes.unanswered_since(peer).is_none()
    });
    probes.ask(keepers, out);
    out.is_due(asked + out.timing.probe()).then(|| Reply::Unavailable(TOO_THIN.into()))
}
