use crate::exit::Exit;
use crate::output::{self, Destination};
use crate::seal::{Kind, Seal};
use anyhow::{Context, Result};
use std::fs::File;
use std::path::PathBuf;

/// The guard of outputs, for the files that the Python package writes
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// Make the file one that a later output may replace. Without this, say whether it is one
    #[arg(long)]
    seal: bool,

    kind: Kind,

    path: PathBuf,
}

pub fn run(Args { seal, kind, path }: Args) -> Result<Exit> {
    if seal {
        let file = File::open(&path).with_context(|| path.display().to_string())?;
        Seal::of(kind, &file)?.put_on(&file);
    } else {
        output::ensure_usable([&Destination::new(path, kind)], &[])?;
    }
    Ok(Exit::Done)
}
