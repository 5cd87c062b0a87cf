//! Log lines on standard error. Libraries stay silent: they might log a secret, or a line for every packet from
//! a stranger.

use std::io::{IsTerminal, Write, stderr};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
pub struct Logging {
    /// off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "GRIDWISE_LOG", default_value = "info")]
    log: LevelFilter,

    #[arg(long, value_name = "FORMAT", env = "GRIDWISE_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    /// A peer's log. Lines are written until the guard is dropped.
    pub fn start(&self) -> WorkerGuard {
        // A log that nobody reads loses lines. It must not stall the protocol.
        let (writer, flush) = NonBlockingBuilder::default().buffered_lines_limit(1024).finish(stderr());
        let lines = fmt::layer().with_writer(writer).with_target(false).log_internal_errors(false);
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(ours(self.log)).init();
        flush
    }
}

/// What the solver has to say, as bare lines. At `trace` that is every turn of every method.
pub fn show_remarks() {
    let level = std::env::var("GRIDWISE_LOG").ok().and_then(|level| level.parse().ok());
    let lines = fmt::layer().with_writer(stderr).without_time().with_level(false).with_target(false);
    tracing_subscriber::registry()
        .with(lines.with_ansi(stderr().is_terminal()).log_internal_errors(false))
        .with(ours(level.unwrap_or(LevelFilter::INFO)))
        .init();
}

fn ours(level: LevelFilter) -> Targets {
    Targets::new().with_target("gridwise", level)
}

pub fn say(text: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{text}");
}
