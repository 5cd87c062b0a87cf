use crate::certificate::Limit;
use crate::exit::Exit;
use crate::input::all_cores;
use crate::remote::address;
use anyhow::Result;
use peer::{FleetFile, Options};
use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Run one peer of a fleet, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// The peers' secret, from `gridwise init`
    #[arg(long, value_name = "FILE", env = "GRIDWISE_FLEET")]
    fleet: PathBuf,

    /// Which of the fleet's sites this machine is in
    #[arg(long, value_name = "NAME", env = "GRIDWISE_SITE")]
    site: String,

    /// The UDP address for other peers
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_LISTEN", value_parser = address)]
    listen: String,

    /// Where other peers reach this one [default: --listen, or for 0.0.0.0 the address that routes to --join]
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_ADVERTISE", value_parser = address)]
    advertise: Option<String>,

    /// The TCP address for clients
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_API", value_parser = address)]
    api: String,

    /// This peer's own directory
    #[arg(long, value_name = "DIR", env = "GRIDWISE_DATA")]
    data: PathBuf,

    /// Other peers' addresses. They may be dead, or this peer's own
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_JOIN", value_delimiter = ',', value_parser = address)]
    join: Vec<String>,

    /// Search threads [default: all cores]
    #[arg(long, value_name = "N", env = "GRIDWISE_THREADS", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,

    #[command(flatten)]
    limit: Limit,

    /// Append what the peer does to this file, as JSON lines
    #[arg(long, value_name = "FILE", env = "GRIDWISE_TRACE")]
    trace: Option<PathBuf>,

    /// off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "GRIDWISE_LOG", default_value = "info")]
    log: LevelFilter,

    #[arg(long, value_name = "FORMAT", env = "GRIDWISE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run(args: Args) -> Result<Exit> {
    let _flush = start_logging(args.log, args.log_format);
    peer::run(Options {
        fleet: FleetFile::read(&args.fleet)?,
        site: args.site,
        listen: args.listen,
        advertise: args.advertise,
        api: args.api,
        data: args.data,
        join: args.join,
        threads: args.threads.map_or_else(all_cores, usize::from),
        proof_limit: args.limit.proof_limit,
        trace: args.trace,
    })?;
    Ok(Exit::Done)
}

/// Libraries stay silent: they might log a secret, or a line for every packet from a stranger.
fn start_logging(level: LevelFilter, format: LogFormat) -> WorkerGuard {
    // A log that nobody reads loses lines. It must not stall the protocol.
    let (writer, flush) = NonBlockingBuilder::default().buffered_lines_limit(1024).finish(stderr());
    let lines =
        tracing_subscriber::fmt::layer().with_writer(writer).with_target(false).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(Targets::new().with_target("gridwise", level)).init();
    flush
}
