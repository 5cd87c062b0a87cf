//! Judges a history on disk: `cargo run -p gridwise-history --example check_history -- FILE`.

use anyhow::Context;
use gridwise_history::{History, check};
use std::process::ExitCode;

fn main() -> anyhow::Result<ExitCode> {
    let path = std::env::args_os().nth(1).context("name a history file")?;
    let verdict = check(&History::read(path.as_ref())?);
    println!("{}", serde_json::to_string_pretty(&verdict)?);
    Ok(if verdict.broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
