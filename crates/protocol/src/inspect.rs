//! Looks inside messages and records, for the simulator's transcripts and checks.

use crate::answers::Change;
use crate::job::{Checkpoint, JobRecord};
use crate::message::{Body, Envelope};
use crate::record::unseal;
use crate::{BlobId, Status, codec};
use search::Cost;

/// What a job's record says.
pub struct Stored {
    pub file: BlobId,
    pub cost: Cost,
    pub end: Option<Status>,
}

/// `None` if the record is damaged.
pub fn job_record(bytes: &[u8]) -> Option<Stored> {
    let record: JobRecord = unseal(bytes)?;
    let mark = record.verdict.mark();
    Some(Stored { file: record.spec.file, cost: mark.cost, end: mark.end.map(|end| end.status()) })
}

/// The plan that a record of ledgers needs, and a fingerprint of what they hold. `None` if it is damaged.
pub fn ledgers_record(bytes: &[u8]) -> Option<(BlobId, u64)> {
    unseal(bytes).map(|Checkpoint { ledgers, .. }| (ledgers.plan.id, ledgers.fingerprint()))
}

/// A message as one line of text.
pub fn message(bytes: &[u8]) -> String {
    codec::decode::<Envelope>(bytes)
        .map_or_else(|| "not a message".into(), |Envelope { body, .. }| format!("{body:?}"))
}

/// What a message is for, in a word.
pub fn purpose(bytes: &[u8]) -> &'static str {
    match codec::decode(bytes).map(|Envelope { body, .. }| body) {
        Some(Body::Forward(parcel)) => purpose(&parcel.message),
        Some(Body::Beat(_) | Body::IsDiskEmpty(_) | Body::DiskIsEmpty(_)) => "membership",
        Some(Body::Change(Change::Ping(_) | Change::Pong(_))) => "membership",
        Some(Body::Summaries(_) | Body::Comparison(_) | Body::Differences(_)) => "catalog",
        Some(Body::WantChunk { .. } | Body::Chunk { .. }) => "files",
        Some(Body::Solution(..) | Body::WantSolution(_)) => "solutions",
        Some(Body::Gossip(_) | Body::Kept(..) | Body::WantKept(_)) => "ledgers",
        Some(Body::Verdict(..) | Body::WantVerdict(_) | Body::Keep(_) | Body::Vote(_)) => "register",
        Some(Body::Change(_)) => "keepers",
        Some(_) => "stealing",
        None => "nothing",
    }
}
