//! A peer as a pure state machine: events and the time go in, ordered effects come out.
//! It knows nothing of sockets, clocks, threads or Steiner trees.
//!
//! The modules are layers, and each uses only those below it:
//!
//! | | |
//! |---|---|
//! | `peer`, `requests`, `changes`, `lone` | The wiring, the order of its steps, and a peer that is all of its fleet |
//! | `schedule` | Who searches what: the queue, workers, stealing, rescue, failures |
//! | `answers` | What clients are told: the register, and changes of its keepers |
//! | `spread` | How jobs, files, ledgers and solutions reach other peers |
//! | `truth` | A job's spec, file, plans, ledgers and verdict, and their records |
//! | `overlay` | Who is alive, and who talks to whom |
//! | `base` | Messages, the clock, effects, and one table of every constant |
//!
//! `truth` and `answers` must be right. `overlay` and `schedule` hold hints, and a wrong hint costs only time.

mod answers;
mod base;
mod changes;
mod context;
mod conversion;
#[cfg(test)]
mod formats;
pub mod inspect;
#[cfg(test)]
mod layering;
mod lone;
mod overlay;
mod peer;
mod requests;
mod schedule;
mod spread;
mod truth;
mod unheard;
mod vouched;

pub use answers::DiskPast;
pub use base::activity::{Assignment, Death};
pub use base::client::{
    Acknowledged, Census, Health, JobSample, JobView, KeepersView, MemberView, Obstacle, Reply, Request,
    RunningJob,
};
pub use base::config::Config;
pub use base::disk_format::DISK_FORMAT;
pub use base::host::{Effect, Event, Lane, Note, Stats, Topic};
pub use base::inventory::{Hazard, Inventory};
pub use base::load::{Load, LoadResult, Loader};
pub use base::looks::Expected;
pub use base::manifest::{Cut, CutResult, Join, Joined, Manifest};
pub use base::names::{BadDigest, Digest, Founding, Identity, Incarnation, JobId, PeerId, Process, Site};
pub use base::outcome::Outcome;
pub use base::record::{Key, OtherFormat, check_format, is_intact};
pub use base::spec::{BlobId, JobOptions, Lineage, Needs, Spec, Ticket};
pub use base::task::{Ending, Line, Means, Order, Progress, ProofPiece, Report, Task, Warm};
pub use base::timing::Timing;
pub use base::tuning::{
    MAX_BLOB_BYTES, MAX_MESSAGE_BYTES, MAX_PACKED_BYTES, MOST_TEXT_BYTES, MOST_WAITING_REQUESTS,
};
pub use base::units::{Bytes, Mib, RequestId, Time, WorkerId, WriteId};
pub use base::verdict::{Mark, Status, Verified};
pub use base::wire::WIRE_VERSION;
pub use base::writes::ONLY_SPARE_ROOM;
pub use conversion::{
    abridge, addresses_named, convert, is_tombstone, record_of_sites, sites_named, sites_of_record,
    sites_of_writer,
};
pub use lone::{Found, Lone};
pub use peer::Peer;
pub use schedule::worker::Worker;
pub use spread::catch_up::NotReady;
pub use vouched::keep_only;
