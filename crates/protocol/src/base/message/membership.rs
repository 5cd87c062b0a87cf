//! Beats: who is alive, and who is linked to whom.

use super::Fingerprint;
use crate::{Identity, Incarnation, Mib, PeerId, Site};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Beat {
    pub attachment: Attachment,
    /// The sender has only just chosen this link, though the receiver may remember it from before.
    pub is_greeting: bool,
    /// A leaf has no use for whole ledgers.
    pub is_leaf: bool,
    pub members: Vec<RosterEntry>,
    pub digests: Digests,
    pub ways: Ways,
}

/// How the sender's site gets to the others. Both lists are empty while all is well.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ways {
    /// The sites from which nothing has lately come straight to the sender, if that is a gateway.
    pub unheard: Vec<Site>,
    /// A site, and the one to go through.
    pub detours: Vec<(Site, Site)>,
}

/// Of what neighbours should hold alike. Every beat carries them, so that lost news is repaired for ever.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Digests {
    pub catalog: Fingerprint,
    #[serde(with = "postcard::fixint::le")]
    pub epochs: u64,
}

/// What the sender of a beat wants of its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attachment {
    /// Nothing: this is an answer.
    None,
    /// One answer, with enough of the roster to find its parents.
    Probe,
    /// The sender is shutting down.
    Leaving,
    /// Beats, solutions and news of jobs.
    Backup,
    /// Those, and ledgers too.
    Primary,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RosterEntry {
    pub peer: PeerId,
    pub identity: Identity,
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: Incarnation,
    /// In steps of `age_step`.
    pub age: u16,
    /// What the member's own clock showed at that moment, in the same steps.
    pub stamp: u32,
    /// By the sender's own lights. One that was a leaf a moment ago has old ages, but knows better.
    pub is_alive: bool,
    pub profile: Profile,
    pub ailment: Option<Ailment>,
}

/// What a peer says of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    pub threads: u16,
    pub busy: u16,
    pub is_unfit: bool,
    /// As in a pong.
    pub is_behind: bool,
    pub memory: Mib,
    pub api_port: Option<u16>,
}

/// What a probe has found wrong with a live peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ailment {
    CannotStore,
    Unreachable,
}
