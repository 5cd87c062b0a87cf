//! Instance files, and the flags that say how to solve them.

use anyhow::{Context, Result, ensure};
use api::{Assurance, MAX_FILE_BYTES, Upload};
use peer::loader::{JobSettings, Loaded};
use std::io::Read;
use std::path::Path;
use std::time::Duration;
use steiner::Settings;
use steiner::format::Rounding;

/// What `solve` and `submit` share.
#[derive(clap::Args)]
pub struct Solving {
    /// Stop unproved after this long
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_TIME_LIMIT", value_parser = seconds)]
    pub time_limit: Option<Duration>,

    /// Stop unproved once the bounds are this close, such as 0.01 or 1%
    #[arg(long, env = "GRIDWISE_GAP", value_parser = share)]
    pub gap: Option<f64>,

    /// Switch techniques off, such as `heuristics`. That costs time, never the optimum
    #[arg(long, value_name = "TECHNIQUES", value_delimiter = ',')]
    pub without: Vec<String>,

    /// Search with costs rounded down to this many decimals. `auto` rounds only a file that does not fit as it is
    ///
    /// The answer says so. Its cost and its lower bound are still for the file's own costs.
    #[arg(long, value_name = "DECIMALS")]
    pub round: Option<String>,

    /// Check every step of the search as it goes
    #[arg(long)]
    pub verify: bool,
}

impl Solving {
    pub fn settings(&self) -> JobSettings {
        let assurance = if self.verify { Assurance::Verify } else { Assurance::Plain };
        JobSettings {
            without: self.without.clone(),
            assurance,
            round: self.round.clone(),
            ..JobSettings::default()
        }
    }
}

#[derive(clap::Args)]
pub struct Threads {
    /// How many threads to work on [default: all cores]
    #[arg(long, value_name = "N", env = "GRIDWISE_THREADS", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
}

impl Threads {
    pub fn count(&self) -> usize {
        self.threads.map_or_else(|| std::thread::available_parallelism().map_or(1, Into::into), Into::into)
    }
}

pub struct Input {
    pub name: String,
    pub bytes: Vec<u8>,
    pub loaded: Loaded,
}

impl Input {
    /// An error names the file, the line and the fault.
    pub fn read(path: &Path, settings: Settings) -> Result<Self> {
        let read = || {
            let mut bytes = Vec::new();
            std::fs::File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
            ensure!(bytes.len() <= MAX_FILE_BYTES, Upload::too_large());
            let name = api::job_name(&path.file_stem().unwrap_or_default().to_string_lossy());
            Ok(Self { name, loaded: Loaded::parse(&bytes, settings)?, bytes })
        };
        read().with_context(|| path.display().to_string())
    }
}

/// For a file that is read only for its own numbers and its map, however its job was rounded.
pub fn any_rounding() -> Settings {
    let mut settings = Settings::default();
    settings.rounding = Some(Rounding::Auto);
    settings
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..1e9).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    let (number, whole) = text.strip_suffix('%').map_or((text, 1.0), |percent| (percent, 100.0));
    let share = number.parse().ok().map(|number: f64| number / whole);
    share.filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a share, such as 0.01 or 1%")
}
