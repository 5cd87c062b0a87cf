//! `gridwise lab time`: where the time of a batch went, as Markdown.

use crate::evidence::parse_trace;
use anyhow::{Context, Result};
use gauges::phases::{Batch, Job, Span, Use};
use gauges::{Boot, Note, Seconds, Step, percentile};
use std::collections::BTreeSet;
use std::path::PathBuf;

/// Of a job's turns at presolve, in its row.
const MOST_TURNS: usize = 4;

/// Show where the time of some jobs went, from the traces of any fleet's peers
#[derive(clap::Args)]
pub struct Time {
    /// One file from each peer's --trace
    #[arg(required = true, value_name = "TRACE")]
    traces: Vec<PathBuf>,
    /// Time 0, in seconds since 1970. Jobs that were submitted before it are left out [default: the first upload]
    #[arg(long, value_name = "SECONDS")]
    from: Option<f64>,
    /// Read the traces only up to this long after time 0
    #[arg(long, value_name = "SECONDS")]
    until: Option<Seconds>,
    /// Tell the story of so many jobs, the last first
    #[arg(long, value_name = "N", default_value_t = 4)]
    last: usize,
}

impl Time {
    pub fn run(self) -> Result<()> {
        let nothing = "these traces show no job's submission in that time";
        let from = match self.from {
            Some(from) => from,
            None => first_upload(&self.read(0.0, f64::INFINITY)?).context(nothing)?,
        };
        let boots = self.read(from, self.until.unwrap_or(f64::INFINITY))?;
        let batch = Batch::new(&boots).context(nothing)?;
        let parts = [self.summary(&batch, &boots), phases(&batch), shares(&batch), self.stories(&batch)];
        Ok(crate::print(parts.join("\n\n"))?)
    }

    fn read(&self, from: f64, until: Seconds) -> Result<Vec<Boot>> {
        let mut boots = Vec::new();
        for (peer, path) in self.traces.iter().enumerate() {
            let trace = std::fs::read(path).with_context(|| path.display().to_string())?;
            boots.extend(parse_trace(peer, &trace, from, until));
        }
        Ok(boots)
    }

    fn summary(&self, batch: &Batch, boots: &[Boot]) -> String {
        let sent = |boot: &Boot, until: Seconds| {
            let last = boot.stats.iter().take_while(|(at, _)| *at <= until).last();
            last.map_or(0, |(_, stats)| stats.bytes_sent_across_sites)
        };
        let across: u64 =
            boots.iter().map(|boot| sent(boot, batch.end).saturating_sub(sent(boot, 0.0))).sum();
        format!(
            "{} of {} jobs ended in {:.1} s, on {} peers. Their files pack to {:.1} MB, and {:.1} MB crossed between sites.",
            batch.jobs.iter().filter_map(Job::done).count(),
            batch.jobs.len(),
            batch.end,
            self.traces.len(),
            batch.jobs.iter().map(|job| job.bytes).sum::<u64>() as f64 / 1e6,
            across as f64 / 1e6,
        )
    }

    fn stories(&self, batch: &Batch) -> String {
        let row = |job: &Job| {
            let turns = Vec::from_iter(job.steps(Step::Presolve).map(|span| self.turn(span)));
            let mut shown = turns[..turns.len().min(MOST_TURNS)].join("; ");
            shown.extend((turns.len() > MOST_TURNS).then(|| format!("; {} more", turns.len() - MOST_TURNS)));
            let [ended, answered] = [job.ended, job.answered].map(seconds);
            let (name, checked) = (job.name.replace('|', "\\|"), job.checked);
            let [tasks, search] = [Step::Task, Step::Search].map(|step| shared_out(job, step));
            format!("| {name} | {checked:.2} | {shown} | {tasks} | {search} | {ended} | {answered} |")
        };
        let head = "The last jobs | Checked | Presolve | Tasks | Search | Solved | Answered";
        table(head, batch.jobs.iter().rev().take(self.last).map(row))
    }

    fn turn(&self, span: &Span) -> String {
        let peer = self.traces[span.boot.peer].file_stem().unwrap_or_default().display();
        let cores = gauges::ratio(span.cpu_seconds, span.seconds()).unwrap_or(0.0);
        let cut = if span.is_whole { "" } else { ", where its trace stops" };
        format!("{:.1} to {:.1} on {peer}, {cores:.1} cores{cut}", span.time.start, span.time.end)
    }
}

/// A millisecond early, so that rounding cannot put it before time 0.
fn first_upload(boots: &[Boot]) -> Option<f64> {
    let starts = boots.iter().flat_map(|boot| &boot.notes).filter_map(|(at, note)| match note {
        Note::Submitted { upload_micros, check_micros, .. } => {
            Some(at - (*upload_micros as f64 + *check_micros as f64) / 1e6 - 1e-3)
        }
        _ => None,
    });
    starts.reduce(f64::min)
}

fn phases(batch: &Batch) -> String {
    let at = |values: &[Seconds], shares: &[f64]| match values.len() {
        0 => String::new(),
        count => {
            let figures = shares.iter().map(|&share| seconds(percentile(values.to_vec(), share)));
            format!("{} ({count})", Vec::from_iter(figures).join(", "))
        }
    };
    let rows = batch.phases().into_iter().filter(|phase| !phase.jobs.is_empty()).map(|phase| {
        let [jobs, machines] = [&phase.jobs, &phase.machines].map(|ends| at(ends, &[0.5, 0.9, 1.0]));
        format!("| {} | {} | {jobs} | {machines} |", phase.name, at(&phase.seconds, &[0.5, 0.99]))
    });
    table(
        "Seconds (of so many) | One step: typical, slowest 1% | Jobs done: half, 90%, last | Machines done: half, 90%, last",
        rows,
    )
}

fn shares(batch: &Batch) -> String {
    let (tail, whole) = (batch.ninety_percent(), batch.shares(batch.end).0);
    let head = batch.shares(tail).0;
    let all: Seconds = head.values().sum();
    let rows = whole.iter().map(|(on, in_all)| {
        let words = match on {
            Use::Solving => "Computing: the solver",
            Use::Reading => "Computing: reading files, and all else",
            Use::Messages => "Sending: the protocol's thread",
            Use::Disk => "On disk",
            Use::WaitingForTheFile => "Waiting for the file of its presolve",
            Use::WaitingInPresolve => "Waiting beside its machine's presolve",
            Use::WaitingForMore => "Waiting beside its machine's tasks or search",
            Use::WaitingForWork => "Waiting on a machine with no work",
        };
        let before = head.get(on).copied().unwrap_or(0.0);
        let share = 100.0 * gauges::ratio(before, all).unwrap_or(0.0);
        format!("| {words} | {share:.1}% | {before:.0} | {:.0} |", (in_all - before).max(0.0))
    });
    table(
        &format!("Live threads | Until 90% of the jobs, {tail:.1} s | In thread-seconds | Those of the tail"),
        rows,
    )
}

fn shared_out(job: &Job, step: Step) -> String {
    let Some(end) = gauges::largest(job.steps(step).map(|span| span.time.end)) else { return String::new() };
    let machines = BTreeSet::from_iter(job.steps(step).map(|span| span.boot.peer)).len();
    let longest = seconds(gauges::largest(job.steps(step).map(Span::seconds)));
    let (count, all) = (job.steps(step).count(), job.steps(step).map(Span::seconds).sum::<Seconds>());
    format!("{count} on {machines} machines until {end:.1}: {all:.0} s in all, and {longest} the longest")
}

fn seconds(value: Option<Seconds>) -> String {
    value.map_or("never".into(), |value| format!("{value:.2}"))
}

fn table(head: &str, rows: impl Iterator<Item = String>) -> String {
    let rule = "|---".repeat(head.split(" | ").count());
    Vec::from_iter([format!("| {head} |\n{rule}|")].into_iter().chain(rows)).join("\n")
}
