//! What a machine has, and what may ail it.

use protocol::{JobId, Mib};
use std::collections::BTreeMap;

/// What a machine has, unless a test gives it less.
pub(crate) const AMPLE_MEMORY: Mib = 4096;

/// With this little, a peer keeps only one idle plan and one ended job's tree in memory.
pub(crate) const SCANT_MEMORY: Mib = 3;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sickness {
    pub symptom: Symptom,
    /// The chance in a hundred that it strikes a node, a presolve or a load.
    pub percent: u32,
    /// With a job, it spares all others. If every machine has that, the job is the one at fault.
    pub job: Option<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Symptom {
    /// In loading too.
    Panics,
    /// Only presolve starts threads of its own.
    NoThreads,
    /// A worker cannot allocate, which aborts the process.
    NoMemory,
    /// The same, but already in loading.
    NoMemoryToLoad,
}

/// What one worker takes, for each job that was submitted.
pub(super) type WorkerMemory = BTreeMap<JobId, Mib>;
