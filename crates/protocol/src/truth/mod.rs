//! What must be right about a job: its spec, file, plans, ledgers and verdict, and their records on the disk.
//!
//! All of it only grows, and merges in any order. Nothing here sends a message.

mod acknowledged;
mod bases;
pub mod blocks;
mod cache;
mod checkpoints;
mod disk;
mod file;
mod fit;
mod gathering;
mod graves;
mod held_verdict;
mod hints;
mod job;
mod jobs;
mod kept;
mod lineage;
pub mod looking;
mod manifests;
mod output_store;
mod outputs;
mod pieces;
mod plans;
mod scrub;
mod search;
mod tree;
mod unopened;
mod upload;
mod view;

pub use self::search::Search;
pub use cache::Held;
pub use checkpoints::Checkpoint;
pub use disk::{JobRecord, SavePoint};
pub use fit::{Admission, Fit};
pub use gathering::End;
pub use hints::Portion;
pub use hints::{Hints, Restrictions};
pub use job::{Alone, Job};
pub use jobs::Jobs;
pub use outputs::Outputs;
pub use scrub::Scrub;
pub use tree::{Need, Pull};
pub use upload::Upload;
pub use view::{job_sample, job_view};
