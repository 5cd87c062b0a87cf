//! Real peer processes behind shaped links: faults, reports and benchmarks.
//!
//! The lab never knows a peer's insides. It drives `gridwise` processes, their API and their traces.
//! A command that shapes links must be run while the process still has a single thread.

/// In place of the standard one, which panics if standard error is full or closed, and so changes the exit code.
macro_rules! eprintln {
    ($($words:tt)*) => {{ _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($words)*) + "\n").as_bytes()); }};
}

mod bench;
mod evidence;
mod fleet;
mod network;
mod process;
mod report;
mod run;
mod time;
mod up;
mod usage;

pub use bench::Bench;
pub use report::Report;
pub use run::{Record, Run};
pub use time::Time;
pub use up::Up;

use std::io::Write;

/// Unlike `println!`, it does not panic when the reader has gone.
fn print(line: impl std::fmt::Display) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "{line}")
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
