//! Looks inside messages and records, for the simulator's transcripts and checks.

use crate::base::message::{Body, Change, Envelope, JobGossip, Motive, Subtree, Summary};
use crate::base::record::{seal, unseal};
use crate::base::verdict::{End, EndKind, Mark, Verdict};
use crate::base::wire;
use crate::truth::{Checkpoint, JobRecord};
use crate::{BlobId, Digest, Status};
use search::{Cost, Trie};

/// What a job's record says.
pub struct Stored {
    pub file: BlobId,
    pub cost: Cost,
    pub unrounded: Option<search::Unrounded>,
    /// The digest of the one that would be shown.
    pub tree: Option<Digest>,
    pub is_chosen: bool,
    pub end: Option<Status>,
    pub bound: Cost,
}

/// `None` if the record is damaged.
pub fn job_record(bytes: &[u8]) -> Option<Stored> {
    let record: JobRecord = unseal(bytes)?;
    let mark = record.verdict.mark();
    let end = mark.end.map(|end| end.status());
    let bound = record.verdict.lower_bound();
    let tree = record.verdict.shown().map(|tree| Digest::of(&tree.bytes));
    let (file, is_chosen) = (record.spec.file, mark.is_chosen());
    Some(Stored { file, cost: mark.cost, unrounded: mark.unrounded, tree, is_chosen, end, bound })
}

/// The plan that a record of ledgers needs, and a fingerprint of what they hold. `None` if it is damaged.
pub fn ledgers_record(bytes: &[u8]) -> Option<(BlobId, u64)> {
    unseal(bytes).map(|Checkpoint { ledgers, .. }| (ledgers.plan.id, ledgers.fingerprint()))
}

/// Whether one record of ledgers has a greater plan than another, or the same one and, `with_codes`, all that that has.
pub fn ledgers_cover(new: &[u8], old: &[u8], with_codes: bool) -> bool {
    let [Some(new), Some(old)] = [new, old].map(|bytes| Some(unseal::<Checkpoint>(bytes)?.ledgers)) else {
        return false;
    };
    if new.plan.id != old.plan.id {
        return new.plan > old.plan;
    }
    let mut both = new.clone();
    both.merge(old);
    both.plan = new.plan;
    !with_codes || both.fingerprint() == new.fingerprint()
}

/// A message as one line of text.
pub fn message(bytes: &[u8]) -> String {
    wire::decode::<Envelope>(bytes)
        .map_or_else(|| "not a message".into(), |Envelope { body, .. }| format!("{body:?}"))
}

/// A job's record as a thief would forge it, with its best tree so far.
pub fn ended(record: &[u8], status: Status) -> Option<crate::Bytes> {
    let mut record: JobRecord = unseal(record)?;
    record.verdict.end = Some(bare_end(status));
    Some(seal(&record))
}

/// A job's record as it is read if release 0.2 stored it: with no checked bound, and no word of the upload.
pub fn as_of_format_9(record: &[u8]) -> Option<crate::Bytes> {
    let mut record: JobRecord = unseal(record)?;
    (record.verdict.bound, record.unread, record.upload) = (None, None, None);
    Some(seal(&record))
}

/// A job's record as it is read if release 0.6 stored it: its tree has no ballot.
pub fn as_of_format_12(record: &[u8]) -> Option<crate::Bytes> {
    let mut record: JobRecord = unseal(record)?;
    record.verdict.ballot = None;
    Some(seal(&record))
}

/// A thief's word that the job has ended so.
pub fn forged_end(from: crate::PeerId, job: crate::JobId, status: Status) -> crate::Bytes {
    let body = Body::Verdict(job, Verdict { end: Some(bare_end(status)), ..Verdict::default() });
    wire::encode(&Envelope { from, body }).into()
}

fn bare_end(status: Status) -> End {
    let kind = match status {
        Status::Cancelled => EndKind::Cancelled,
        Status::Optimal => EndKind::Optimal,
        _ => EndKind::Forgotten,
    };
    End { kind, lower_bound: 0, nodes: 0, elapsed: Default::default(), failure: None, by: None, plan: None }
}

/// What a message is for, in a word.
pub fn purpose(bytes: &[u8]) -> &'static str {
    match wire::decode(bytes).map(|Envelope { body, .. }| body) {
        Some(Body::Forward(parcel)) => purpose(&parcel.message),
        Some(Body::Beat(_) | Body::IsDiskEmpty(_) | Body::DiskIsEmpty(_)) => "membership",
        Some(Body::Change(Change::Ping(_) | Change::Pong(_))) => "membership",
        Some(Body::Summaries(_) | Body::WantSummary(_) | Body::Comparison(_) | Body::Differences(_)) => {
            "catalog"
        }
        Some(Body::WantChunk { .. } | Body::Chunk { .. }) => "files",
        Some(Body::Solution(..) | Body::WantSolution(_)) => "solutions",
        Some(Body::Gossip(_) | Body::Kept(..) | Body::WantKept(..)) => "ledgers",
        Some(Body::Tasks(..)) => "tasks",
        Some(
            Body::Verdict(..)
            | Body::WantVerdict(_)
            | Body::WantTree(..)
            | Body::WantPatch(_)
            | Body::Patched(_)
            | Body::Keep(_)
            | Body::Vote(_)
            | Body::Acknowledged(..),
        ) => "register",
        Some(Body::Change(_) | Body::Canvass(_) | Body::Canvassed(_)) => "keepers",
        Some(_) => "stealing",
        None => "nothing",
    }
}

/// What a message says of a job, in a few words. `None` for those that only keep the fleet together.
pub fn outline(bytes: &[u8]) -> Option<String> {
    let Envelope { body, .. } = wire::decode(bytes)?;
    let list = |items: Vec<String>| items.join("; ");
    Some(match body {
        Body::Forward(parcel) => return outline(&parcel.message),
        Body::Summaries(summaries) => format!("summary: {}", list(summaries.iter().map(summary).collect())),
        Body::WantChunk { .. } => "wants a chunk".into(),
        Body::Chunk { .. } => "chunk".into(),
        Body::Solution(_, solution) => format!("solution {}", solution.cost),
        Body::WantSolution(_) => "wants the solution".into(),
        Body::Gossip(batch) => format!("gossip: {}", list(batch.iter().map(gossip).collect())),
        Body::Verdict(_, verdict) => format!("verdict {}", mark(verdict.mark())),
        Body::Patched(patched) => format!("patched verdict {}", mark(patched.verdict.mark())),
        Body::WantVerdict(_) | Body::WantTree(..) | Body::WantPatch(_) => "wants the verdict".into(),
        Body::Keep(keep) => {
            format!("{} {}", if keep.read { "read, and store" } else { "store" }, mark(keep.mark))
        }
        Body::Vote(vote) => format!("vote: stored {}", vote.stored.map_or("nothing".into(), mark)),
        Body::Acknowledged(_, it) => format!("acknowledged {}", mark(it)),
        Body::Canvass(_) => "canvass".into(),
        Body::Canvassed(_) => "canvassed".into(),
        Body::Steal(steal) => {
            if steal.motive == Motive::Lifeline { "steal (lifeline)" } else { "steal" }.into()
        }
        Body::Gift(gift) => {
            let subtree = |(subtree, generation): &(Subtree, u32)| match subtree.part {
                Some(_) => format!("a subtree at depth {}, generation {generation}", subtree.code.len()),
                None => format!("the presolve, generation {generation}"),
            };
            format!("gift: {}", list(gift.subtrees.iter().map(subtree).collect()))
        }
        Body::NothingToGive => "nothing to give".into(),
        Body::RollCall(_) => "roll call".into(),
        _ => return None,
    })
}

fn mark(Mark { cost, end, ballot, .. }: Mark) -> String {
    let cost = ballot.map_or("no solution".into(), |ballot| format!("{cost} {ballot}"));
    end.map_or(format!("({cost})"), |end| format!("({cost}, {end:?})"))
}

fn summary(Summary { state, .. }: &Summary) -> String {
    let draft = state.plan.map(|offer| offer.is_draft());
    let has = [
        (state.has_file, "file"),
        (draft == Some(true), "draft"),
        (draft == Some(false), "plan"),
        (state.settled, "settled"),
    ];
    let has = has.into_iter().filter(|&(has, _)| has).map(|(_, what)| what.to_string());
    has.chain(state.ended.map(mark)).collect::<Vec<_>>().join(", ")
}

fn gossip(gossip: &JobGossip) -> String {
    let tries = gossip.parts.iter().filter_map(|part| Trie::from_bytes(&part.trie));
    let nodes = tries.fold(0u64, |sum, trie| sum.saturating_add(trie.nodes()));
    let claims =
        gossip.parts.iter().map(|part| part.claims.len()).sum::<usize>() + gossip.presolve_claims.len();
    format!("{nodes} nodes, {claims} claims")
}

/// The record of some forgotten job.
pub fn tombstone() -> crate::Bytes {
    let ticket = crate::Ticket { nonce: 0, founding: crate::Founding(0), founders: Vec::new() };
    let spec = crate::Spec { ticket, options: Default::default(), file: crate::BlobId::of(&[]) };
    let (settled, priority, unread, upload, bequest) = Default::default();
    let verdict = Verdict { end: Some(bare_end(Status::Forgotten)), ..Verdict::default() };
    seal(&JobRecord { spec, verdict, settled, priority, unread, upload, bequest })
}

/// Whether it is the record of a forgotten job, and holds no tree for a successor.
pub fn is_bare_tombstone(record: &[u8]) -> bool {
    unseal::<JobRecord>(record).is_some_and(|it| it.verdict.mark().is_forgotten() && it.bequest.is_none())
}
