//! `gridwise sim`: the real protocol and solver under a virtual network, clock and disk.

use crate::exit::Exit;
use crate::input::Threads;
use crate::show;
use anyhow::Result;
use indexmap::IndexMap;
use scenario::Scenario;
use serde_json::Value;
use sim::Tally;
use std::io::{BufWriter, stderr};
use std::path::{Path, PathBuf};
use std::time::Instant;

/// The figures that every run's report has, and that only a scenario measures.
const NOT_MEASURED: &str = "peers seconds busy_fraction repeated_fraction cross_site_steal_fraction \
    bound_spread_ms ledger_bytes_max link_mbit_mean link_mbit_peak recovery_seconds_max tail_seconds";

/// Simulate fleets under random faults and check every promise, or measure a scenario that is too large to run
#[derive(clap::Args)]
pub struct Args {
    /// The first seed. A seed replays its run exactly
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// How many seeds to play
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,

    /// Play and measure this file's fleets instead of random ones
    #[arg(long, value_name = "SCENARIO.toml")]
    scenario: Option<PathBuf>,

    /// Write the scenario's plots into this folder
    #[arg(long, value_name = "DIR", requires = "scenario", conflicts_with = "runs")]
    plots: Option<PathBuf>,

    /// Print every message, fault and answer of one run to standard error
    #[arg(long, conflicts_with_all = ["runs", "scenario"])]
    transcript: bool,

    #[command(flatten)]
    threads: Threads,

    /// Print each report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let all_held = match &args.scenario {
        Some(path) => args.measure(path)?,
        None => args.check()?,
    };
    Ok(if all_held { Exit::Done } else { Exit::CheckFailed })
}

impl Args {
    fn seeds(&self) -> std::ops::Range<u64> {
        self.seed..self.seed.saturating_add(self.runs)
    }

    fn check(&self) -> Result<bool> {
        let start = Instant::now();
        let show_progress = |Tally { runs, promises_broken, .. }: &Tally| {
            if runs % 5000 == 0 {
                let broken: Vec<u64> =
                    promises_broken.iter().map(|violation| violation.seed).take(10).collect();
                eprintln!("{runs} runs in {:.0?}; seeds that broke a promise: {broken:?}", start.elapsed());
            }
        };
        let tally = if self.transcript {
            sim::play(self.seed, Some(&mut BufWriter::new(stderr())))
        } else {
            sim::campaign(self.seeds(), self.threads.count(), &show_progress)
        };
        if self.json {
            let mut report = serde_json::to_value(&tally)?;
            NOT_MEASURED.split(' ').for_each(|key| report[key] = Value::Null);
            self.print(&report)?;
        } else {
            tally.promises_broken.iter().try_for_each(show::line)?;
            self.print(&tally)?;
        }
        Ok(tally.promises_broken.is_empty())
    }

    fn measure(&self, path: &Path) -> Result<bool> {
        let (scenario, mut all_held) = (Scenario::read(path, self.seed)?.0, true);
        for seed in self.seeds() {
            let reports = sim::measure(
                &scenario,
                seed,
                self.threads.count(),
                &|line| eprintln!("{line}"),
                &|report| drop(self.print(report)),
            )?;
            if !self.json {
                reports.iter().flat_map(|report| &report.promises_broken).try_for_each(show::line)?;
            }
            all_held &= reports.iter().all(|report| report.promises_broken.is_empty());
            self.plots.iter().try_for_each(|dir| sim::plot(&reports, dir))?;
        }
        Ok(all_held)
    }

    /// For people it is a line for each key, without the lists' entries.
    fn print(&self, report: &impl serde::Serialize) -> std::io::Result<()> {
        if self.json {
            return show::json(report);
        }
        // A `Value` would sort the keys.
        let fields: IndexMap<String, Value> = serde_json::from_str(&serde_json::to_string(report)?)?;
        let line = |(key, value)| match value {
            Value::Array(list) if list.is_empty() => format!("{key:30} none\n"),
            Value::Array(_) if key == "promises_broken" => format!("{key:30} SOME\n"),
            Value::Array(_) | Value::Object(_) => format!("{key:30} see --json\n"),
            Value::Null => format!("{key:30} not measured\n"),
            value => format!("{key:30} {value}\n"),
        };
        show::line(fields.into_iter().map(line).collect::<String>())
    }
}
