//! A peer as a pure state machine: events and the time go in, ordered effects come out.
//! It knows nothing of sockets, clocks, threads or Steiner trees.
//!
//! Truth and scheduling are kept apart. `truth` and `answers` hold what must be right. `overlay` and `schedule`
//! hold hints about who is alive and who does what, and a wrong hint costs only time.

mod answers;
mod base;
mod conversion;
#[cfg(test)]
mod formats;
pub mod inspect;
mod overlay;
mod peer;
mod requests;
mod schedule;
mod spread;
mod truth;

pub use base::activity::{Assignment, Death};
pub use base::client::{
    Acknowledged, JobSample, JobView, KeepersView, MemberView, Obstacle, Reply, Request, Status,
};
pub use base::config::Config;
pub use base::host::{Bytes, Effect, Event, Lane, Mib, Note, RequestId, Stats, Time, WorkerId, WriteId};
pub use base::load::{Load, LoadResult, Loader};
pub use base::names::{BadDigest, Digest, Founding, Identity, Incarnation, JobId, PeerId, Process, Site};
pub use base::record::{Key, OtherFormat, check_format};
pub use base::spec::{BlobId, JobOptions, Lineage, Needs, Spec, Ticket};
pub use base::task::{Ending, Line, Order, Progress, ProofPiece, Report, Task};
pub use base::tuning::{MAX_BLOB_BYTES, MAX_MESSAGE_BYTES, Timing};
pub use base::version::{PREVIOUS_VERSION, VERSION, Version};
pub use conversion::convert;
pub use peer::Peer;
pub use schedule::worker::Worker;
pub use spread::catch_up::NotReady;
