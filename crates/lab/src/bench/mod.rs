//! `gridwise bench`: times a table of instances, and checks every answer.

mod attempt;
mod client;
mod crowd;
mod expense;
mod killer;
mod run;
mod table;

use crate::process::Binary;
use anyhow::{Context, Result};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

/// Time a table of instances on one machine or on a local fleet, and check every answer
#[derive(clap::Args)]
pub struct Bench {
    /// A CSV file with the column `file`, and any of `suite`, `optimum`, `known_lower`, `known_upper`, `rival_seconds`
    table: PathBuf,
    /// Only these suites
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    suite: Vec<String>,
    /// Only files whose names contain one of these
    #[arg(long, value_delimiter = ',', value_name = "TEXT")]
    only: Vec<String>,
    /// For each instance. One that is not proved in time counts as this long
    #[arg(long, default_value = "60", value_name = "SECONDS", value_parser = scenario::parse_seconds)]
    time_limit: Duration,
    /// Stop each once its bounds are this close, such as 0.01%
    #[arg(long, value_name = "GAP")]
    gap: Option<String>,
    /// Search threads, for each peer if on a fleet
    #[arg(long, default_value = "1", value_name = "N")]
    threads: NonZeroUsize,
    /// Instances to run side by side
    #[arg(long, default_value = "1", value_name = "N")]
    parallel: NonZeroUsize,
    /// Run each instance on a fresh local fleet of this size, such as 3x3
    #[arg(long = "local-fleet", value_name = "SITESxPEERS", value_parser = parse_size)]
    size: Option<(usize, usize)>,
    /// Submit all the instances at once, to one fleet. Each counts as long as they all take
    #[arg(long, requires = "size")]
    together: bool,
    /// Have so many users submit them one by one, at random moments. The first user sends half
    #[arg(long, value_name = "N", requires = "size", conflicts_with = "together")]
    users: Option<NonZeroUsize>,
    /// The time over which the users submit
    #[arg(long, default_value = "60", value_name = "SECONDS", value_parser = scenario::parse_seconds)]
    over: Duration,
    /// Clients that each read one of the users' jobs twice a second
    #[arg(long, default_value_t = 0, value_name = "N", requires = "users")]
    pollers: usize,
    /// A job that cannot finish. It is submitted first, and the run begins once it keeps the fleet busy
    #[arg(long, value_name = "FILE", requires = "size")]
    beside: Option<PathBuf>,
    /// For the users' moments, and the victims
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Put a 60 ms round trip and 50 Mbit/s between the sites
    #[arg(long, requires = "size")]
    shaped: bool,
    /// Kill up to this many peers in each run, first the one submitted to. Each restarts at the next one's turn
    #[arg(long, default_value_t = 0, value_name = "N", requires = "size")]
    kills: usize,
    #[arg(long, default_value = "2", value_name = "SECONDS", value_parser = scenario::parse_seconds)]
    kill_every: Duration,
    /// Each victim is the peer that has worked the most since the last death
    #[arg(long, requires = "size")]
    kill_busiest: bool,
    /// Killed peers lose their disks
    #[arg(long, requires = "size")]
    wipe: bool,
    /// Take the solver's word, as builds before 0.2.0 did by default
    #[arg(long)]
    no_verify: bool,
    /// One JSON object for each instance, and one to sum up
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    binary: Binary,
}

fn parse_size(text: &str) -> Result<(usize, usize)> {
    let (sites, peers) = text.split_once('x').context("write it like 3x3")?;
    Ok((sites.parse()?, peers.parse()?))
}
