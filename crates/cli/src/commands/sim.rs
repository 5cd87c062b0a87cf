//! `gridwise sim`: the real protocol and solver under a virtual network, clock and disk.

use crate::exit::Exit;
use sim::Tally;
use std::io::{BufWriter, stderr};
use std::time::Instant;

/// Simulate fleets under random faults, and check every promise at every step
#[derive(clap::Args)]
pub struct Args {
    /// The first seed. A seed replays its run exactly
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// How many seeds to play
    #[arg(long, default_value_t = 1)]
    runs: u64,

    /// Print every message, fault and answer of one run to standard error
    #[arg(long, conflicts_with = "runs")]
    transcript: bool,

    /// How many seeds to play at once [default: every core]
    #[arg(long)]
    threads: Option<usize>,

    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let start = Instant::now();
    let tally = if args.transcript {
        sim::play(args.seed, Some(&mut BufWriter::new(stderr())))
    } else {
        let threads =
            args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        sim::campaign(args.seed..args.seed.saturating_add(args.runs), threads, &|tally| {
            if tally.runs % 5000 == 0 {
                eprintln!(
                    "{} runs, {} broke a promise, {:.0?}",
                    tally.runs,
                    tally.promises_broken.len(),
                    start.elapsed()
                );
            }
        })
    };
    if args.json {
        println!("{}", serde_json::to_string(&tally)?);
    } else {
        print_tally(&tally);
    }
    Ok(if tally.promises_broken.is_empty() { Exit::Done } else { Exit::CheckFailed })
}

fn print_tally(tally: &Tally) {
    let Tally { runs, simulated_seconds, steps, nodes, faults, steals, rescues, replies, jobs, .. } = tally;
    tally.promises_broken.iter().for_each(|violation| println!("{violation}"));
    println!("{runs} simulated runs, of which {} broke a promise", tally.promises_broken.len());
    println!(
        "{simulated_seconds} virtual seconds, {steps} steps, {faults} faults, {replies} replies to clients"
    );
    println!("{jobs} jobs, {nodes} nodes, {steals} steals, {rescues} rescues");
    println!("{} jobs lost every disk that held them, at two sites or more", tally.jobs_destroyed);
    println!(
        "within the gaps that docs/promises.md states, {} reads went back for want of a quorum, and {} after lost disks",
        tally.reads_back_without_quorum, tally.reads_back_after_lost_disks
    );
}
