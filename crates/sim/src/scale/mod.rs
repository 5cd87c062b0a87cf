//! A scenario file, played in virtual time: for runs too long or too large for real processes.
//!
//! Workers skip through subtrees by their size. A run of many hours also has its beat stretched, and with it
//! every timer of the protocol, so figures in seconds and Mbit/s come with the beat that they were measured at.

mod plots;
mod report;
mod scripts;
mod series;
mod setup;
mod watcher;

pub use plots::plot;
pub use report::Report;

use crate::dice::Dice;
use crate::parallel::in_parallel;
use crate::run::Run;
use anyhow::Result;
use scenario::Scenario;
use std::sync::atomic::Ordering::Relaxed;
use watcher::{Progress, Watcher};

/// Plays each run of the scenario's sweep. `progress` hears a line every few beats, and `watch` sees each report
/// as its run ends.
pub fn measure(
    scenario: &Scenario,
    seed: u64,
    threads: usize,
    progress: Progress,
    watch: &(dyn Fn(&Report) + Sync),
) -> Result<Vec<Report>> {
    let mut reports = Vec::new();
    in_parallel(
        scenario.sweep().into_iter(),
        threads,
        |run| play(&run, seed, progress),
        |report| reports.push(report.inspect(watch)),
    );
    let mut reports = reports.into_iter().collect::<Result<Vec<_>>>()?;
    reports.sort_by_key(|report| (report.threads, report.gauges.peers, report.tree_nodes));
    Ok(reports)
}

fn play(scenario: &Scenario, seed: u64, progress: Progress) -> Result<Report> {
    let setup = setup::of(scenario, seed)?;
    let cold_nodes = scenario.simulator.cold_us / setup.physics.node_time.as_micros() as u64;
    let mut watcher = Watcher::new(&setup, seed, progress);
    let mut run = Run::new(setup, &mut watcher, &mut Dice::new(seed));
    run.checks.coverage.is_off = true;
    run.world.network.shape = scenario.links;
    run.world.library.meter.cold_start.store(cold_nodes, Relaxed);
    let checked = run.play();
    let world = run.world;
    Ok(watcher.report(checked, &world))
}
