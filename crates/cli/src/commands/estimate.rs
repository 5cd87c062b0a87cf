use crate::exit::Exit;
use crate::input::{Input, seconds};
use crate::show;
use crate::solving::Verifying;
use crate::stop::Stop;
use anyhow::{Context, Result};
use api::Decimal;
use peer::loader::{JobSettings, Loaded};
use search::Cost;
use search::estimate::{Estimate, Mean, Options, estimate};
use serde_json::json;
use std::path::PathBuf;
use std::sync::mpsc::channel;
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

    /// Give up after this long, the reading and presolve included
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
    Exit::refusing_what_does_not_fit(|| show_estimate(args))
}

fn show_estimate(args: Args) -> Result<Exit> {
    let (stop, assurance) = (Stop::after(args.time_limit), args.verifying.assurance());
    let settings = JobSettings {
        without: args.without.clone(),
        round: args.round.clone(),
        assurance,
        ..JobSettings::default()
    };
    let (file, name) = (args.file.clone(), Input::name_of(&args.file));
    let loaded = stop.wait_for(move || Ok(Input::read(&file, settings.solver()?)?.loaded))?;
    let found = loaded.as_ref().map_or(Ok(cut_short(Cost::MAX, 0)), |loaded| sample(loaded, &args, &stop))?;
    let units = loaded.as_ref().map(Loaded::units).unwrap_or_default();
    let cost = (found.best < Cost::MAX).then(|| units.format(found.best));
    let (lower_bound, seen) =
        (units.format(found.lower_bound), cost.as_ref().map_or("none", Decimal::as_str));
    if let Some(decimals) = loaded.as_ref().and_then(Loaded::rounded_to) {
        eprintln!("The costs are rounded down to {decimals} decimals.");
    }
    if args.json {
        let [nodes, seconds] = [found.nodes, found.seconds].map(|mean| (!found.is_cut_short).then_some(mean));
        show::json(&json!({
            "name": name, "nodes": nodes, "seconds": seconds, "probes": found.probes,
            "nodes_sampled": found.nodes_sampled, "cost": cost, "lower_bound": lower_bound,
            "assurance": loaded.as_ref().map_or(assurance, |loaded| loaded.assurance(assurance)),
        }))?;
    } else if found.is_cut_short {
        show::line(format!(
            "{name}: no estimate within the --time-limit of {} s. Best cost seen {seen}, lower bound {lower_bound}",
            args.time_limit.unwrap_or_default().as_secs_f64(),
        ))?;
    } else {
        let (nodes, time) = (found.nodes, core_time(found.seconds));
        show::line(format!(
            "{name}: about {:.1e} nodes and {time}, from {} probes. Best cost seen {seen}, lower bound {lower_bound}",
            nodes.value, found.probes,
        ))?;
    }
    Ok(if found.is_cut_short { Exit::Unproved } else { Exit::Done })
}

fn sample(loaded: &Loaded, args: &Args, stop: &Stop) -> Result<Estimate> {
    let parse =
        |cost: &String| loaded.units().parse(cost).context("--cost is not a cost in this file's units");
    let options = Options {
        time: args.seconds,
        time_limit: stop.time_left().unwrap_or(Duration::MAX),
        least_probes: 2,
        assumed_cost: args.cost.as_ref().map(parse).transpose()?,
        seed: args.seed,
    };
    let (instance, (tell, told)) = (loaded.instance(), channel());
    let found = stop.wait_for(move || {
        estimate(&*instance, &options, &|best, bound| _ = tell.send((best, bound)))?
            .context("the terminals cannot be joined")
    })?;
    let (best, bound) = told.try_iter().last().unwrap_or((Cost::MAX, 0));
    Ok(found.unwrap_or(cut_short(best, bound)))
}

fn cut_short(best: Cost, lower_bound: Cost) -> Estimate {
    Estimate { best, lower_bound, is_cut_short: true, ..Estimate::default() }
}

fn core_time(seconds: Mean) -> String {
    let (unit, length) = if seconds.value < 3600.0 { ("seconds", 1.0) } else { ("hours", 3600.0) };
    format!("{:.1} ± {:.1} core-{unit}", seconds.value / length, seconds.standard_error / length)
}
