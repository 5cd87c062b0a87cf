use crate::exit::Exit;
use crate::output;
use anyhow::{Context, Result};
use maps::import::{Import, Routes, Source};
use std::path::{Path, PathBuf};

/// Turn towns and candidate routes into an instance that keeps their names and coordinates
///
/// Each file is CSV or GeoJSON. Without --routes, straight routes between neighbouring towns are
/// proposed, costed in kilometres, and the optimum is over those routes.
#[derive(clap::Args)]
pub struct Args {
    /// Columns id,name,lat,lon,serve, or GeoJSON points. Without `serve`, every town is served
    #[arg(long, value_name = "FILE")]
    towns: PathBuf,

    /// Columns from,to,cost, or GeoJSON lines with a cost, which are joined where they meet
    #[arg(long, value_name = "FILE")]
    routes: Option<PathBuf>,

    /// Also propose junctions between the towns, where they save cable
    #[arg(long, conflicts_with = "routes")]
    junctions: bool,

    /// Where the data is from. Every plan carries it
    #[arg(long, value_name = "TEXT")]
    attribution: Option<String>,

    /// The instance file to write
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(args: Args) -> Result<Exit> {
    let inputs: Vec<_> = [&args.towns].into_iter().chain(&args.routes).collect();
    output::ensure_usable([&args.output], &inputs)?;
    let towns = read(&args.towns)?;
    let routes = args.routes.as_deref().map(read).transpose()?;
    let import = Import {
        name: &args.output.file_stem().unwrap_or_default().to_string_lossy(),
        towns: Source { name: &towns.0, bytes: &towns.1 },
        routes: Routes::new(routes.as_ref().map(|(name, bytes)| Source { name, bytes }), args.junctions),
        attribution: args.attribution.as_deref(),
    };
    let imported = import.run()?;
    std::fs::write(&args.output, imported.file).with_context(|| args.output.display().to_string())?;
    eprintln!("{}: {}", args.output.display(), imported.remarks.join("\n"));
    imported.obstacle.iter().for_each(|obstacle| eprintln!("warning: {obstacle}"));
    Ok(Exit::Done)
}

fn read(path: &Path) -> Result<(String, Vec<u8>)> {
    let name = path.display().to_string();
    std::fs::read(path).context(name.clone()).map(|bytes| (name, bytes))
}
