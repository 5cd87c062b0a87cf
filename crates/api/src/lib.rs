//! The HTTP API of `docs/reference/api.md`: its JSON, and a [`Client`] that fails over between peers.
//! This crate knows nothing of the protocol or the solver.

mod access;
mod answer;
mod certificate;
mod client;
mod connection;
mod copies;
mod credential;
mod decimal;
mod distrust;
mod error;
mod export;
mod favourite;
mod fleet;
mod pulse;
mod question;
mod race;
mod request;
mod resuming;
mod revocation;
mod serial;
mod uplink;
mod upload;

pub use access::{REVOKED_MACHINES, Revoked, RevokedMachines, Role};
pub use answer::{
    Acknowledged, Answer, Edge, JobEntry, JobList, Origin, Rounded, RoundedEdge, Start, Status, TimeLeft,
};
pub use certificate::{ByteRange, Collection};
pub use client::Client;
pub use connection::{cryptography, roots};
pub use copies::{Copies, READ_BACK_WAIT, Wipe, WipeParameters};
pub use credential::{Credential, CredentialError, SERVER_NAME, exposure, parse_secret_toml};
pub use decimal::Decimal;
pub use error::{Error, ErrorKind, Reason};
pub use export::Export;
pub use fleet::{Fleet, Health, Keepers, Machine, MachineList, Member, Recovery, Site};
pub use question::{AskedColumn, AskedRow, AskedValue, Question, Topic};
pub use request::{
    Assurance, Edges, ListParameters, MAX_NAME_BYTES, PriorityParameters, QuorumParameters, ReadParameters,
    RestoreParameters, ResumeParameters, SubmitParameters, Ticket, job_name,
};
pub use revocation::{Ended, Holder, Kind, Subject, Verifier};
pub use serial::Serial;
pub use upload::{MAX_FILE_BYTES, Received, UPLOAD_HASH, UPLOAD_OFFSET, Upload};

fn lock<T>(shared: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
