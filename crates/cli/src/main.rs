//! The `gridwise` binary. Each command is one file in [`commands`].

/// In place of the standard one, which panics if standard error is full or closed, and so changes the exit code.
macro_rules! eprintln {
    ($($words:tt)*) => {{ _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($words)*) + "\n").as_bytes()); }};
}

mod batch;
mod bill;
mod certificate;
mod commands;
mod copies;
mod exit;
mod fetch;
mod flags;
mod formats;
mod home;
mod input;
mod keys;
mod layers;
mod logging;
mod map;
mod no_threads;
mod output;
mod plan_files;
mod progress;
mod remote;
mod saves;
mod seal;
mod seen;
mod show;
mod solving;
mod stop;

use clap::{CommandFactory, FromArgMatches, Parser};
use exit::Exit;
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: peer::Allocator = peer::Allocator;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("COMMIT"), ")");

/// Proves optimal Steiner trees, on one machine or on a fleet with no coordinator.
#[derive(Parser)]
#[command(name = "gridwise", version = VERSION, after_help = exit::HELP)]
struct Cli {
    /// A TOML file of default flags, such as `peer = ["a:7401", "b:7401"]` [env: GRIDWISE_CONFIG]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,

    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    peer::fit_heaps_to_addresses();
    peer::serve_if_child();
    let exit = no_threads::as_an_error(run).unwrap_or_else(|error| {
        // A reader such as `head` has seen enough.
        if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
            eprintln!("error: {error:#}");
        }
        Exit::of(&error)
    });
    ExitCode::from(exit as u8)
}

fn run() -> anyhow::Result<Exit> {
    let matches = flags::matches(Cli::command())?;
    Cli::from_arg_matches(&matches)?.command.run()
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
