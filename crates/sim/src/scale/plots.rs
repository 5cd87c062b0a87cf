//! One run's costs over time, or several runs' costs against the size of the tree.

use super::Report;
use super::gauges::{Sample, link_mbit};
use anyhow::Result;
use plot::{Chart, Line};
use std::path::Path;

/// Writes SVG files into the folder.
pub fn plot(reports: &[Report], dir: &Path) -> Result<()> {
    std::fs::create_dir_all(dir)?;
    match reports {
        [report] => over_time(report, dir),
        _ => against_size(reports, dir),
    }
}

fn over_time(report: &Report, dir: &Path) -> Result<()> {
    let hours = |sample: &Sample| sample.time.as_secs_f64() / 3600.0;
    let line = |label: &str, value: &dyn Fn(&Sample) -> Option<f64>| -> Line {
        (
            label.into(),
            report.samples.iter().filter_map(|sample| Some((hours(sample), value(sample)?))).collect(),
        )
    };
    let draw = |name: &str, title: &str, lines: &[Line]| {
        let title =
            format!("{title} (simulated: {} peers, a beat of {} s)", report.peers, report.beat_seconds);
        Chart { title: &title, x_label: "hours since submission", lines, ..Chart::default() }.save(dir, name)
    };
    let kib = |bytes: usize| bytes as f64 / 1024.0;
    let live = line("live", &|sample| Some(sample.live_workers as f64));
    draw("busy", "Workers", &[live, line("busy", &|sample| Some(sample.busy_workers as f64))])?;
    draw("ledger", "Ledger, KiB", &[line("largest on any peer", &|sample| Some(kib(sample.ledger_bytes)))])?;
    draw("disk", "Disk, KiB", &[line("fullest of any peer", &|sample| Some(kib(sample.disk_bytes)))])?;
    let share = |sample: &Sample| Some(kib(sample.resident_bytes?) / report.peers as f64);
    draw("memory", "Memory, KiB", &[line("the simulator's, over its peers", &share)])?;
    let per_beat =
        |pair: &[Sample]| Some((hours(&pair[1]), link_mbit(&pair[0], &pair[1])? * report.beat_seconds));
    draw(
        "links",
        "Mbit a beat",
        &[("busiest slow link".into(), report.samples.windows(2).filter_map(per_beat).collect())],
    )
}

fn against_size(reports: &[Report], dir: &Path) -> Result<()> {
    let draw = |name: &str, title: &str, value: fn(&Report) -> Option<f64>| {
        let line = |fleet: &[Report]| -> Line {
            let points = fleet.iter().filter_map(|run| Some(((run.tree_nodes as f64).log10(), value(run)?)));
            (format!("{} peers x {} workers", fleet[0].peers, fleet[0].threads), points.collect())
        };
        let fleets = reports.chunk_by(|one, other| (one.peers, one.threads) == (other.peers, other.threads));
        let (title, lines): (_, Vec<Line>) = (format!("{title} (simulated)"), fleets.map(line).collect());
        Chart {
            title: &title,
            x_label: "nodes in the tree, as a power of ten",
            lines: &lines,
            ..Chart::default()
        }
        .save(dir, name)
    };
    draw("size-ledger", "Largest ledger, KiB", |run| Some(run.ledger_bytes_max as f64 / 1024.0))?;
    draw("size-links", "Busiest slow link, Mbit a beat", |run| run.link_mbit_per_beat)?;
    draw("size-busy", "Share of workers' time spent searching", |run| run.busy_fraction)?;
    draw("size-repeated", "Nodes repeated, %", |run| Some(run.repeated_fraction? * 100.0))
}
