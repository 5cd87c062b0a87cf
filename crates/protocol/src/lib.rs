//! A peer as a pure state machine: events and the time go in, ordered effects come out.
//! It knows nothing of sockets, clocks, threads or Steiner trees.
//!
//! Truth and scheduling are kept apart. `job` and `answers` hold what must be right. `fleet` and `work`
//! hold hints about who is alive and who does what, and a wrong hint costs only time.

mod answers;
mod catch_up;
mod chore;
mod client;
mod codec;
mod config;
mod fleet;
#[cfg(test)]
mod formats;
mod host;
pub mod inspect;
mod job;
mod message;
mod names;
mod outbox;
mod peer;
mod record;
mod requests;
mod spec;
mod verdict;
mod work;

pub use catch_up::NotReady;
pub use chore::{Chore, ChoreDone, Loader};
pub use client::{Acknowledged, Glance, JobView, KeepersView, MemberView, Obstacle, Reply, Request, Status};
pub use config::{Config, Timing};
pub use host::{
    Bytes, Effect, Event, Lane, MAX_BLOB_BYTES, MAX_MESSAGE_BYTES, Mib, Note, RequestId, Stats, Time,
    WorkerId, WriteId,
};
pub use names::{BadDigest, Digest, Founding, Identity, Incarnation, JobId, PeerId, Process, Site};
pub use peer::Peer;
pub use record::{Key, OtherFormat, check_format};
pub use spec::{BlobId, JobOptions, Lineage, Needs, Spec, Ticket};
pub use work::worker::{Ending, Exhibit, Line, Order, Progress, Report, Task, Worker};
pub use work::{Assignment, Death};

/// Peers of different versions refuse each other.
pub const VERSION: u32 = 7;
