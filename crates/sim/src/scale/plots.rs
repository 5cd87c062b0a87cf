//! One run's costs over time, or several runs' costs against the size of the tree.

use super::Report;
use super::series::SERIES;
use anyhow::Result;
use plot::{Chart, Line};
use std::path::Path;

const MOST_POINTS: usize = 500;

/// Writes SVG files into the folder.
pub fn plot(reports: &[Report], dir: &Path) -> Result<()> {
    std::fs::create_dir_all(dir)?;
    match reports {
        [report] => over_time(report, dir),
        _ => against_size(reports, dir),
    }
}

fn over_time(report: &Report, dir: &Path) -> Result<()> {
    SERIES.iter().try_for_each(|series| {
        let (peers, beat_seconds) = (report.gauges.peers, report.beat_seconds);
        let title = format!("{} (simulated: {peers} peers, a beat of {beat_seconds} s)", series.title);
        let lines = [(series.label.into(), series.means(report, MOST_POINTS))];
        let chart =
            Chart { title: &title, x_label: "hours since submission", lines: &lines, ..Chart::default() };
        chart.save(dir, series.name)
    })
}

fn against_size(reports: &[Report], dir: &Path) -> Result<()> {
    let draw = |name: &str, title: &str, value: fn(&Report) -> Option<f64>| {
        let line = |fleet: &[Report]| -> Line {
            let points = fleet.iter().filter_map(|run| Some(((run.tree_nodes as f64).log10(), value(run)?)));
            (format!("{} peers x {} workers", fleet[0].gauges.peers, fleet[0].threads), points.collect())
        };
        let fleets = reports
            .chunk_by(|one, other| (one.gauges.peers, one.threads) == (other.gauges.peers, other.threads));
        let (title, lines): (_, Vec<Line>) = (format!("{title} (simulated)"), fleets.map(line).collect());
        Chart {
            title: &title,
            x_label: "nodes in the tree, as a power of ten",
            lines: &lines,
            ..Chart::default()
        }
        .save(dir, name)
    };
    draw("size-ledger", "Largest ledger, KiB", |run| Some(run.gauges.ledger_bytes_max? as f64 / 1024.0))?;
    draw("size-links", "Busiest slow link, Mbit a beat", |run| run.link_mbit_per_beat)?;
    draw("size-busy", "Share of workers' time spent searching", |run| run.gauges.busy_fraction)?;
    draw("size-repeated", "Nodes repeated, %", |run| Some(run.gauges.repeated_fraction? * 100.0))
}
