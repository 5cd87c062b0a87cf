//! The process around the protocol. It decides nothing: it turns sockets, a disk, threads and a clock into
//! the protocol's events, and carries out its effects.
//!
//! One thread runs the `host` loop and the `network`. Another serves `http`. Searching, parsing and
//! syncing happen on other threads, so that neither of the two ever waits.

pub mod access;
mod address;
mod allocator;
pub mod answer;
mod autopsy;
mod background;
mod budget;
mod callers;
mod cgroup;
mod child;
mod chronicle;
mod clock;
mod contacts;
mod gap_file;
mod host;
mod http;
mod late;
mod library;
pub mod loader;
mod lodgers;
mod looker;
mod machines;
mod memory;
mod meter;
pub mod network;
mod niceness;
pub mod packed;
mod process;
mod program;
mod proofs;
mod reading;
mod refused;
mod scribe;
pub mod shortage;
mod sickness;
mod signals;
mod stopwatch;
pub mod store;
mod trace;
mod turns;
mod twins;
mod units;
mod workers;

pub use access::FleetFile;
pub use allocator::{Allocator, fit_heaps_to_addresses};
pub use budget::{available, budget_of_a_peer};
pub use http::{CompanyCertificate, serve_if_child};
pub use memory::{LEAST_BUDGET, resident};
pub use process::{Ending, Options, may_pass, run};
pub use protocol::WIRE_VERSION;

/// No lock here guards anything that a panic could leave half done.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

fn since_1970() -> std::time::Duration {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
