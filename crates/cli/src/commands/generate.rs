use crate::exit::Exit;
use crate::formats;
use crate::output::Destination;
use crate::seal::Kind;
use anyhow::{Result, ensure};
use clap::value_parser;
use maps::generate::Recipe;
use std::io::Write;

/// Invent a map: towns of uneven density, roads, ducts and flat tariffs. The same flags give the same file
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,

    #[arg(long, default_value_t = 6000, value_parser = value_parser!(u32).range(1..=100_000))]
    towns: u32,

    /// Places where roads meet and no cable is needed [default: five for each town]
    #[arg(long, value_parser = value_parser!(u32).range(..=500_000))]
    junctions: Option<u32>,

    /// Dense city cores, each a hard search of its own
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    cores: u32,

    /// The size of each core. Each step makes the map several times harder
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=20))]
    hardness: u32,

    /// How many of the towns need two routes that share no trench, or `all`
    #[arg(long, value_name = "N|all", value_parser = count_or_all)]
    protect: Option<usize>,

    /// The instance file to write [default: standard output]
    #[arg(short, long, value_name = "FILE", value_parser = formats::named(formats::INSTANCE, Kind::Instance))]
    output: Option<Destination>,
}

fn count_or_all(text: &str) -> Result<usize, std::num::ParseIntError> {
    if text == "all" { Ok(usize::MAX) } else { text.parse() }
}

pub fn run(args: Args) -> Result<Exit> {
    ensure!(args.cores <= args.towns, "each core needs a town of its own");
    let recipe = Recipe {
        seed: args.seed,
        towns: args.towns as usize,
        junctions: args.junctions.unwrap_or(5 * args.towns) as usize,
        cores: args.cores as usize,
        hardness: args.hardness as usize,
    };
    let map = recipe.protecting(args.protect.unwrap_or(0).min(recipe.towns));
    match &args.output {
        Some(path) => {
            crate::output::write(path, |out| out.write_all(map.file.as_bytes()))?;
            eprintln!("{}: {}", path.display(), map.summary);
        }
        None => std::io::stdout().write_all(map.file.as_bytes())?,
    }
    Ok(Exit::Done)
}
