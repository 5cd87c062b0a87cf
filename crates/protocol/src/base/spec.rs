//! The part of a job that never changes.

use crate::base::tuning::{LARGE_JOB_MIB, MOST_FOUNDERS, MOST_TEXT_BYTES};
use crate::{Digest, Founding, JobId, MAX_PACKED_BYTES, Mib, Process};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOptions {
    pub name: String,
    /// For the [`Loader`](crate::Loader). The protocol does not read it.
    pub settings: String,
    /// Each step up doubles the job's share of the fleet. In a [`Spec`] it is the one that was submitted.
    pub priority: i8,
    pub time_limit: Option<Duration>,
    /// Stop once the bounds are within this many millionths of the best cost.
    pub gap_ppm: Option<u32>,
    pub needs: Needs,
    /// Set if the job resumes another.
    pub lineage: Option<Lineage>,
}

/// A job's place in a line of jobs, each of which resumes the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The one that was submitted.
    first: JobId,
    /// How many came before this one.
    number: u16,
}

impl Lineage {
    pub fn id(self) -> JobId {
        if self.number == 0 {
            self.first
        } else {
            Digest::of(&crate::base::codec::encode(&("resumed", self)))
        }
    }
}

impl JobOptions {
    /// The jobs that this one carries on from, oldest first.
    pub fn predecessors(&self) -> impl DoubleEndedIterator<Item = JobId> + use<> {
        let before = |own: Lineage| (0..own.number).map(move |number| Lineage { number, ..own }.id());
        self.lineage.into_iter().flat_map(before)
    }

    /// The place of the job that would resume `job`, whose options these are.
    pub fn next_in_line(&self, job: JobId) -> Option<Lineage> {
        let own = self.lineage.unwrap_or(Lineage { first: job, number: 0 });
        Some(Lineage { number: own.number.checked_add(1)?, ..own })
    }
}

/// The least memory that a job takes, known from its file. With these a peer can decline it without parsing it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// To parse the file, and so to verify a solution.
    pub to_read: Mib,
    /// To come as far as a worker can first be stopped. What it takes after that is measured.
    pub to_work: Mib,
}

impl Needs {
    /// Whether parsing the file is dear.
    pub fn is_large(self) -> bool {
        self.to_read >= LARGE_JOB_MIB
    }
}

/// Makes a submission unique, and says whose keepers answer for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub nonce: u128,
    pub founding: Founding,
    /// The first keepers, in a ticket that was issued before they were known to have heard of it. Otherwise empty.
    pub founders: Vec<Process>,
}

/// Names a file or a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub digest: Digest,
    pub length: u32,
}

impl BlobId {
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of(bytes), length: u32::try_from(bytes.len()).unwrap_or(u32::MAX) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub ticket: Ticket,
    pub options: JobOptions,
    pub file: BlobId,
}

impl Spec {
    /// Of a job with an empty file, and no keepers.
    pub(crate) fn blank(nonce: u128) -> Self {
        let ticket = Ticket { nonce, founding: Founding(0), founders: Vec::new() };
        Self { ticket, options: JobOptions::default(), file: BlobId::of(&[]) }
    }

    /// For the tombstone of a job whose own is lost. It has that job's id, as the first of a line does.
    pub(crate) fn in_place_of(lost: JobId, founding: Founding) -> Self {
        let mut spec = Self::blank(0);
        (spec.ticket.founding, spec.options.lineage) = (founding, Some(Lineage { first: lost, number: 0 }));
        spec
    }

    /// A resumed job's leaves its limits out, so that two who resume at once make one job. If their limits differ,
    /// each peer applies those that it heard of first, and at worst the job stops at the tighter.
    pub fn id(&self) -> JobId {
        self.options.lineage.map_or_else(|| Digest::of(&crate::base::codec::encode(self)), Lineage::id)
    }

    pub(crate) fn is_valid(&self, sites: u8) -> bool {
        let text = self.options.name.len().max(self.options.settings.len());
        self.file.length as usize <= MAX_PACKED_BYTES
            && text <= MOST_TEXT_BYTES
            && self.ticket.founders.iter().all(|one| one.peer.site < sites)
            && self.ticket.founders.len() <= MOST_FOUNDERS
    }
}
