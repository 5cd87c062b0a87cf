//! What must be right about a job, and its records.

mod acknowledged;
pub mod file;
mod fit;
mod job;
mod jobs;
mod kept;
mod lineage;
mod plan;
mod restrictions;
mod save;
pub mod search;

pub use self::search::Search;
pub use fit::Admission;
pub use job::Job;
use job::Origin;
pub use jobs::Jobs;
pub use restrictions::Restrictions;
pub use save::{Checkpoint, JobRecord, SavePoint};
