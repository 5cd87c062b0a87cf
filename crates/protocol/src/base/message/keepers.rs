//! Questions to the keepers, and changes of who they are.

use crate::base::ballot::{Ballot, Price};
use crate::base::disk_format::since;
use crate::base::epochs::Epochs;
use crate::base::read_backs::Occasion;
use crate::base::tuning::PAGE_MARKS;
use crate::base::verdict::{Mark, Verdict};
use crate::{Identity, Incarnation, JobId, PeerId, Spec};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// What every question to the keepers begins with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Call {
    /// It is random, so that no answer from before the question counts.
    pub round: u64,
    /// The digest of the asker's epochs.
    pub epochs: u64,
    /// Set if the answer may only name its epochs, or a long verdict. The asker then fetches them from one keeper, and not from each.
    pub is_brief: bool,
}

/// And every answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub struct Echo {
    pub round: u64,
    /// Set if the keeper's differ from the asker's.
    pub epochs: Option<Epochs>,
    /// In place of `epochs`, their digest. The answer counts only if the asker has taken those in.
    pub named_epochs: Option<u64>,
    /// As in a [`Word`].
    pub is_stranded: bool,
}

/// Reads a copy of a job's register, and writes to it if `verdict` is set.
#[derive(Debug, Serialize, Deserialize)]
pub struct Keep {
    pub call: Call,
    pub spec: Spec,
    pub has_file: bool,
    /// A new job's file, if it is so small that asking for it would take longer than sending it.
    pub file: Option<ByteBuf>,
    /// As in a summary.
    pub was_stored_twice: bool,
    /// The sender wants to hear when this is stored.
    pub mark: Mark,
    /// Whether it also wants to hear when the disk holds the file.
    pub counts_files: bool,
    /// Whether it also wants any verdict that the mark does not cover.
    pub read: bool,
    /// But for a cheaper tree that nobody can have been shown.
    pub skips_unshown: bool,
    pub verdict: Option<Verdict>,
    /// The job's age. A poll reads and writes it too, so that a peer that has restarted shows no smaller one.
    pub elapsed: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub struct Vote {
    pub echo: Echo,
    pub job: JobId,
    /// Left out if the vote must not count towards a quorum.
    pub incarnation: Option<Incarnation>,
    /// Set if the voter was read, and knows more than the asker.
    pub verdict: Option<Verdict>,
    /// What the voter has synced to its disk, along with the job's file unless that `was_stored_twice`.
    pub stored: Option<Mark>,
    /// Set if that is cheaper than the tree that the asker would choose.
    pub outrun: Option<Outrun>,
    pub file: VotersFile,
    /// As in a summary.
    pub acknowledged: Option<Mark>,
    /// As in a summary.
    pub was_stored_twice: bool,
    /// In place of a long `verdict`. The vote counts once the asker has come as far.
    pub ahead: Option<Mark>,
    /// As in a [`Keep`].
    pub elapsed: Duration,
}

/// The asker's price, and all that the voter has seen of its ballot, unless it cannot tell.
pub type Outrun = (Price, Option<Ballot>);

/// What a voter has of the job's file, beside its stored verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VotersFile {
    /// It has no memory to fetch it, so others must hold it.
    TooLarge,
    Missing,
    /// This boot has synced it, or read it back.
    Remembered,
    /// And has just seen that it is still there.
    Held,
}

/// What peers say to each other about who the keepers are.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Epochs(Epochs),
    Ping(Ping),
    Pong(Pong),
    /// With the address that it was sent to, which the answer repeats.
    WhoKeeps(SocketAddr),
    /// And with every identity that the sender's disk has had.
    TheseKeep(SocketAddr, Epochs, Vec<Identity>),
}

/// A probe of the failure detector. It goes mostly to keepers, and so carries news of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ping {
    /// The digest of the sender's epochs.
    pub epochs: u64,
    /// Peers that the sender would make keepers, if a quorum heard them.
    pub newcomers: Vec<PeerId>,
    /// Where it was sent. A peer may still get what is sent to an address that it has left.
    pub to: Option<SocketAddr>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pong {
    pub identity: Identity,
    pub incarnation: Incarnation,
    /// Its disk completes writes.
    pub is_able: bool,
    /// Set if the digests differ.
    pub epochs: Option<Epochs>,
    pub word: Word,
    pub past: Past,
    /// It knows of no keepers, and they may be behind this entry of its `--join`.
    pub awaited_seed: Option<String>,
    /// No ping to its own address came before, so this does not show that it can be reached there.
    pub is_unasked: bool,
}

/// The keepers that a peer may speak for in a seal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    /// It has their disk, under another identity.
    pub formers: Vec<Former>,
    /// It is their [heir](crate::Config::ancestors).
    pub ancestors: Vec<Incarnation>,
}

/// An identity that a disk has given up, and why.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Former {
    pub identity: Identity,
    /// Any of its records may be an old one.
    pub is_doubted: bool,
    /// The jobs whose records were damaged.
    pub lost: BTreeSet<JobId>,
    /// The disk has shown no sign of being a copy, so any doubt is for damage alone. One that is neither this nor doubted
    /// may be a copy, and is doubted only while some keeper is unheard.
    #[serde(deserialize_with = "since::<12, _, _>")]
    pub is_original: bool,
}

/// What a peer's own probes and writes have found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Word {
    /// How long its disk has been in trouble.
    pub unable_for: Age,
    /// That trouble is with some job's records, and it can still sync a change of keepers.
    pub lacks_only_room: bool,
    /// It has floors that it cannot reach.
    pub is_stranded: bool,
    /// It has yet to copy or check some of the fleet's jobs.
    pub is_behind: bool,
    /// The keepers that do not answer it, or cannot store.
    pub missed: Vec<(PeerId, Age)>,
    /// Those of the ping's newcomers that answer it.
    pub heard: Vec<PeerId>,
}

/// In steps of `age_step`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Age(pub(in crate::base) u16);

/// A set of buckets, one bit each.
pub type Buckets = u64;

/// Asks which marks a disk has in these buckets.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub call: Call,
    pub buckets: Buckets,
    pub marks: Marks,
    /// Whether to list those that differ, or only to say which do not.
    pub lists: bool,
    /// The asker's own, for each bucket that is not empty.
    pub digests: BTreeMap<u8, u64>,
    /// Set by a handover. The peer syncs it before it answers.
    pub charge: Option<Box<Charge>>,
}

impl Question {
    /// Whether it would hold up more urgent messages.
    pub fn is_long(&self) -> bool {
        let flooring = self.charge.as_ref().and_then(|charge| charge.flooring.as_ref());
        matches!(flooring, Some(Flooring::Lay(marks)) if marks.len() > PAGE_MARKS / 8)
    }
}

/// What a handover gives a peer to store.
#[derive(Debug, Serialize, Deserialize)]
pub struct Charge {
    pub epochs: Epochs,
    /// Verdicts of running jobs that the peer lacks, each with a holder. The catalog brings it all others.
    pub fetch: Vec<(JobId, Mark, PeerId)>,
    pub flooring: Option<Flooring>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Flooring {
    /// It must not vote on these jobs until it has come this far.
    Lay(Vec<(JobId, Mark)>),
    /// An operator has given up on whatever no survivor holds with its file.
    Lift,
}

/// Those that a canvass compares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Marks {
    #[default]
    All,
    /// They seldom differ, however busy the fleet is.
    Forgotten,
    /// Those, and for each other job a [`Holding`](crate::base::inventory::Holding), by a read-back if there is an occasion.
    Files(Option<Occasion>),
    /// What can still be shown, which is all that a recovery keeps.
    WithFiles,
}

impl Marks {
    pub fn include(self, mark: Mark) -> bool {
        self != Self::Forgotten || mark.is_forgotten()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub echo: Echo,
    pub identity: Identity,
    pub incarnation: Incarnation,
    /// The buckets that are just as the asker's.
    pub same: Buckets,
    /// Those that are not, and which `marks` lists in full.
    pub listed: Buckets,
    pub marks: Vec<(JobId, Mark)>,
    /// It then takes no gateway, since those may be the peers that have died.
    pub is_for_handover: bool,
}

impl Page {
    /// Whether it would hold up more urgent messages.
    pub fn is_long(&self) -> bool {
        self.marks.len() > PAGE_MARKS / 8
    }
}
