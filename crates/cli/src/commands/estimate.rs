use crate::exit::Exit;
use crate::input::{Input, Verifying, seconds};
use crate::show;
use anyhow::{Context, Result};
use peer::loader::JobSettings;
use search::estimate::{Mean, Options, estimate};
use serde_json::json;
use std::path::PathBuf;
use std::time::Duration;

/// Estimate the core-hours that a proof would take, by sampling its search tree on one core
///
/// The sample is verified as `solve` would verify it, so the time includes that.
#[derive(clap::Args)]
pub struct Args {
    /// A SteinLib .stp or PACE .gr file
    file: PathBuf,

    /// How long to sample, after presolve
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,

    /// Give up after this long, presolve included
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    time_limit: Option<Duration>,

    /// Suppose that a tree of this cost is known [default: the best that heuristics find]
    #[arg(long)]
    cost: Option<String>,

    /// Switch techniques off, as `solve` and `submit` can
    #[arg(long, value_name = "TECHNIQUES", value_delimiter = ',')]
    without: Vec<String>,

    /// Round the costs down, as `solve` and `submit` can. The costs that are shown are then rounded too
    #[arg(long, value_name = "DECIMALS")]
    round: Option<String>,

    #[command(flatten)]
    verifying: Verifying,

    /// Seeds the heuristics and the sample
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// Print the estimate as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let assurance = args.verifying.assurance();
    let settings =
        JobSettings { without: args.without, round: args.round, assurance, ..JobSettings::default() };
    let Input { name, loaded, .. } = Input::read(&args.file, settings.solver()?)?;
    let units = loaded.units();
    let assumed_cost =
        args.cost.map(|cost| units.parse(&cost).context("--cost is not a cost in this file's units"));
    let options = Options {
        time: args.seconds,
        time_limit: args.time_limit.unwrap_or(Duration::MAX),
        least_probes: 2,
        assumed_cost: assumed_cost.transpose()?,
        seed: args.seed,
    };
    let found = estimate(&*loaded.instance(), &options)?.context("the terminals cannot be joined")?;
    let (cost, lower_bound) = (units.format(found.best), units.format(found.lower_bound));
    if let Some(decimals) = loaded.rounded_to() {
        eprintln!("The costs are rounded down to {decimals} decimals.");
    }
    if args.json {
        let [nodes, seconds] = [found.nodes, found.seconds].map(|mean| (!found.is_cut_short).then_some(mean));
        show::json(&json!({
            "name": name, "nodes": nodes, "seconds": seconds, "probes": found.probes,
            "nodes_sampled": found.nodes_sampled, "cost": cost, "lower_bound": lower_bound,
            "assurance": loaded.assurance(assurance),
        }))?;
    } else if found.is_cut_short {
        show::line(format!(
            "{name}: no estimate within the --time-limit of {} s. Best cost seen {cost}, lower bound {lower_bound}",
            options.time_limit.as_secs_f64(),
        ))?;
    } else {
        let (nodes, time) = (found.nodes, core_time(found.seconds));
        show::line(format!(
            "{name}: about {:.1e} nodes and {time}, from {} probes. Best cost seen {cost}, lower bound {lower_bound}",
            nodes.value, found.probes,
        ))?;
    }
    Ok(if found.is_cut_short { Exit::Unproved } else { Exit::Done })
}

fn core_time(seconds: Mean) -> String {
    let (unit, length) = if seconds.value < 3600.0 { ("seconds", 1.0) } else { ("hours", 3600.0) };
    format!("{:.1} ± {:.1} core-{unit}", seconds.value / length, seconds.standard_error / length)
}
