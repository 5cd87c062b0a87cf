//! Answers on standard output, for people or as JSON.

use api::{Acknowledged, Answer, Assurance, Decimal, Fleet, Keepers, Status};
use maps::gis::write::{Layer, Row};
use std::io::{Result, Write, stdout};

/// Enough of a job's id to name it.
const SHORT_ID: usize = 12;

/// Unlike `println!`, it does not panic when the reader has gone.
pub fn line(text: impl std::fmt::Display) -> Result<()> {
    writeln!(stdout(), "{text}")
}

pub fn json(value: &impl serde::Serialize) -> Result<()> {
    line(serde_json::to_string(value)?)
}

/// The tree comes first, so that the summary is what stays on the screen.
pub fn answer(answer: &Answer) -> Result<()> {
    write_answer(stdout(), answer, answer.edges.as_deref().unwrap_or_default())
}

pub fn write_answer(mut out: impl Write, answer: &Answer, edges: &[api::Edge]) -> Result<()> {
    write_edges(&mut out, edges)?;
    answer.notes.iter().try_for_each(|note| writeln!(out, "note: {note}"))?;
    writeln!(out, "{}: {}", answer.name, summary(answer))
}

pub fn write_edges(out: impl Write, edges: &[api::Edge]) -> Result<()> {
    let mut out = std::io::BufWriter::new(out);
    if !edges.is_empty() {
        writeln!(out, "{:>8} {:>8} {:>12}", "from", "to", "cost")?;
    }
    edges.iter().try_for_each(|(from, to, cost)| writeln!(out, "{from:>8} {to:>8} {cost:>12}"))?;
    out.flush()
}

pub fn summary(answer: &Answer) -> String {
    if answer.status == Status::Forgotten {
        return answer.status.to_string();
    }
    let mut parts = vec![answer.status.to_string()];
    parts.extend(answer.cost.as_ref().map(|cost| format!("cost {cost}")));
    if !matches!(answer.status, Status::Optimal | Status::Infeasible) {
        parts.extend(answer.lower_bound.as_ref().map(|bound| format!("lower bound {bound}")));
        parts.extend(answer.gap.map(|gap| format!("gap {}", percent(gap))));
    }
    if !answer.status.is_proved() && answer.share_done > 0.0 {
        let stage = if answer.nodes == 0 { "root" } else { "search" };
        parts.push(format!("{stage} about {:.0}% done", (answer.share_done * 100.0).floor()));
    }
    parts.extend(answer.time_left.map(|left| match [left.least, left.most].map(span) {
        [least, most] if least == most => format!("{most} left"),
        [least, most] => format!("{least} to {most} left"),
    }));
    if answer.priority != 0 && matches!(answer.status, Status::Queued | Status::Running) {
        parts.push(format!("priority {}", answer.priority));
    }
    parts.push(format!("{} node{}", answer.nodes, if answer.nodes == 1 { "" } else { "s" }));
    parts.push(format!("{:.2} s", answer.seconds));
    match answer.assurance {
        Assurance::Verify if answer.status.is_proved() => parts.push("verified".into()),
        Assurance::Certify if answer.status.is_proved() => parts.push("verified, with a certificate".into()),
        _ => {}
    }
    parts.extend(caveat(answer));
    parts.join(", ")
}

fn caveat(answer: &Answer) -> Option<String> {
    let rounded = answer.rounded.as_ref();
    let rounded =
        rounded.map(|rounded| format!("searched with costs rounded down to {} decimals", rounded.decimals));
    let other = answer.failure.clone().or(match answer.acknowledged {
        Some(Acknowledged::ByOneSite) => Some("stored at this fleet's one site".into()),
        Some(Acknowledged::WithoutQuorum) => Some("stored at two sites, without a quorum".into()),
        Some(Acknowledged::ByQuorum) | None => None,
    });
    let start = answer.start.as_ref().map(|start| match (start.missing_edges, start.added_edges) {
        (0, 0) => format!("started from cost {}", start.cost),
        (missing, added) => {
            format!("started from cost {} ({missing} of its edges missing, {added} added)", start.cost)
        }
    });
    let vouched = answer.restored.as_ref().and_then(|origin| origin.vouched_by.as_ref());
    let vouched = vouched.map(|admin| format!("restored on the word of {admin}"));
    rounded
        .into_iter()
        .chain(start)
        .chain(vouched)
        .chain(answer.notes.iter().filter_map(|own| steiner::format::doubt_in(own)).map(String::from))
        .chain(other)
        .reduce(|first, second| format!("{first}, {second}"))
}

/// In the largest unit of which there are two.
pub fn span(seconds: f64) -> String {
    let units = [("years", 31_557_600.0), ("days", 86_400.0), ("h", 3600.0), ("min", 60.0)];
    let (unit, size) = units.into_iter().find(|(_, size)| seconds >= 2.0 * size).unwrap_or(("s", 1.0));
    match seconds / size {
        count if count < 1e6 => format!("{count:.0} {unit}"),
        count => format!("{count:.0e} {unit}"),
    }
}

/// Rounded up, so that an open gap never reads as none.
fn percent(gap: f64) -> String {
    format!("{:.3}%", (gap * 1e5).ceil() / 1e3)
}

pub fn jobs<'a>(answers: impl IntoIterator<Item = &'a Answer>) -> Result<()> {
    jobs_with(answers.into_iter().map(|answer| (answer, None)))
}

/// Each may have a remark.
pub fn jobs_with<'a>(answers: impl Iterator<Item = (&'a Answer, Option<&'a str>)>) -> Result<()> {
    let cost = |cost: &Option<Decimal>| cost.as_ref().map_or("-".into(), Decimal::to_string);
    let rows = answers.map(|(answer, remark)| {
        [
            answer.job.chars().take(SHORT_ID).collect(),
            answer.name.clone(),
            answer.owner.clone().unwrap_or_default(),
            answer.status.to_string(),
            cost(&answer.cost),
            cost(&answer.lower_bound),
            answer.gap.map_or("-".into(), percent),
            answer.nodes.to_string(),
            format!("{:.2}", answer.seconds),
            Vec::from_iter(remark.map(String::from).into_iter().chain(caveat(answer))).join(", "),
        ]
    });
    table(
        ["job", "name", "owner", "status", "cost", "lower bound", "gap", "nodes", "seconds", ""],
        4..9,
        rows,
    )
}

pub fn sites(fleet: &Fleet) -> Result<()> {
    let rows = fleet.sites.iter().map(|site| {
        let alive = site.alive().count();
        let threads: usize = site.alive().map(|peer| usize::from(peer.threads)).sum();
        let busy: usize = site.alive().map(|peer| usize::from(peer.busy)).sum();
        let [alive, dead, threads, busy] =
            [alive, site.peers.len() - alive, threads, busy].map(|count| count.to_string());
        let version = site.alive().next().map_or(String::new(), |peer| peer.protocol.to_string());
        [site.name.clone(), alive, dead, threads, busy, version]
    });
    table(["site", "live peers", "dead", "threads", "busy", "protocol"], 1..5, rows)?;
    fleet.keepers.iter().try_for_each(keepers)
}

pub fn keepers(keepers: &Keepers) -> Result<()> {
    let state = match (keepers.quorum, keepers.changing) {
        (false, _) => ", of which too few look alive for a quorum",
        (true, true) => ", handing over to new ones",
        (true, false) => "",
    };
    let margin =
        keepers.margin.map_or(String::new(), |margin| format!("; any {margin} more may die at once"));
    line(format_args!("{} keepers in epoch {}{state}{margin}", keepers.addresses.len(), keepers.epoch))
}

/// Its first columns hold words, and the rest numbers.
pub fn layer<const COLUMNS: usize>(layer: &Layer, words: usize) -> Result<()> {
    columns(layer, &layer.columns[..COLUMNS], words)
}

pub fn columns(layer: &Layer, names: &[&str], words: usize) -> Result<()> {
    let cell = |row: &Row, name| row.fields.text(&[name]).unwrap_or_default().replace(char::is_control, " ");
    let rows = layer.rows.iter().map(|row| names.iter().map(|&name| cell(row, name)).collect());
    grid(names.iter().map(|name| name.replace('_', " ")).collect(), words..names.len(), rows)
}

pub fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    numeric: std::ops::Range<usize>,
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> Result<()> {
    grid(heading.map(str::to_owned).into(), numeric, rows.map(Vec::from))
}

fn grid(
    heading: Vec<String>,
    numeric: std::ops::Range<usize>,
    rows: impl Iterator<Item = Vec<String>>,
) -> Result<()> {
    let rows: Vec<_> = std::iter::once(heading).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..rows[0].len()).map(width));
    for row in &rows {
        let cells = row.iter().zip(&widths).enumerate().map(|(column, (cell, &width))| {
            if numeric.contains(&column) { format!("{cell:>width$}") } else { format!("{cell:width$}") }
        });
        line(cells.collect::<Vec<_>>().join("  ").trim_end())?;
    }
    Ok(())
}
