//! Real peer processes behind shaped links: faults, reports and benchmarks.
//!
//! The lab never knows a peer's insides. It drives `gridwise` processes, their API and their traces.
//! A command that shapes links must be run while the process still has a single thread.

mod bench;
mod evidence;
mod fleet;
mod network;
mod process;
mod report;
mod run;
mod scenario;
mod up;

pub use bench::Bench;
pub use report::Report;
pub use run::{Record, Run};
pub use up::Up;

use std::io::Write;
use std::time::Duration;

/// Unlike `println!`, it does not panic when the reader has gone.
fn print(line: impl std::fmt::Display) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "{line}")
}

/// Up to a year, so that adding it to the clock cannot overflow.
fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let time = Duration::try_from_secs_f64(text.parse()?)?;
    anyhow::ensure!(time.as_secs() < 366 * 24 * 3600, "{text} seconds is too long");
    Ok(time)
}
