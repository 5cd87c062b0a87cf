//! What must be right about a job, and its records.

mod acknowledged;
pub mod file;
mod fit;
mod job;
mod jobs;
mod kept;
mod lineage;
mod plan;
mod save;
pub mod search;
mod snapshot;

pub use self::search::Search;
pub use fit::{Capacity, Outgrown, Uptake};
pub use job::Job;
use job::Origin;
pub use jobs::Jobs;
pub use kept::KeptOffer;
pub use plan::{PlanOffer, Reach};
pub use save::{Checkpoint, JobRecord, SavePoint};
pub use snapshot::Snapshot;
