//! The report for people.

use super::figures::Figures;
use super::jobs::JobSummary;
use anyhow::Result;
use indexmap::IndexMap;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

const LONGEST_LIST: usize = 8;

/// The details come first, so that the end of the output holds the figures and the verdict.
pub fn render(figures: &Figures, dir: &Path) -> Result<String> {
    let counted = |counts: &BTreeMap<&str, usize>| {
        let counts: Vec<_> = counts.iter().map(|(check, count)| format!("{check} {count}")).collect();
        (!counts.is_empty()).then(|| counts.join(", "))
    };
    let mut lines = list("measured", &figures.links);
    lines.extend(list("job", figures.jobs.iter().map(job)));
    lines.extend(list("slow spread", &figures.gauges.slowest_spreads));
    lines.extend(list("slow recovery", &figures.gauges.slowest_recoveries));
    lines.extend(list("cases checked", counted(&figures.checked)));
    lines.extend(list("cases excused", counted(&figures.excused)));
    lines.extend(list("trouble", &figures.troubles));
    lines.push(format!("The whole report and its plots are in {}\n", dir.display()));
    lines.extend(scalars(figures)?.chunks(3).map(|row| row.join(", ")));
    lines.extend(list("target missed", &figures.targets_missed));
    lines.extend(list("EXPECTED FAILURE", &figures.expected_failures));
    lines.extend(list("SCENARIO FAILED", &figures.failures));
    lines.extend(list("PROMISE BROKEN", &figures.promises_broken));
    lines.extend((!figures.shaped).then(|| "The lab did not shape the links.".into()));
    let all_held = figures.promises_broken.is_empty() && figures.expected_failures.is_empty();
    lines.extend(all_held.then(|| "No promise was broken.".into()));
    Ok(lines.join("\n"))
}

fn scalars(figures: &Figures) -> Result<Vec<String>> {
    // A `Value` would sort the keys, which are in the order of their importance.
    let fields: IndexMap<String, Value> = serde_json::from_str(&serde_json::to_string(figures)?)?;
    let scalars = fields.iter().filter(|(_, field)| !field.is_array() && !field.is_object());
    Ok(scalars.map(|(key, scalar)| format!("{key} {}", value(scalar))).collect())
}

fn list(title: &str, items: impl IntoIterator<Item = impl Display>) -> Vec<String> {
    let mut lines: Vec<_> = items.into_iter().map(|item| format!("{title}: {item}")).collect();
    if lines.len() > LONGEST_LIST {
        let more = lines.split_off(LONGEST_LIST).len();
        lines.push(format!("{title}: {more} more"));
    }
    lines
}

fn job(job: &JobSummary) -> String {
    let fields = [json!(job.status), json!(job.cost), json!(job.seconds), json!(job.tree_nodes)];
    let [status, cost, seconds, nodes] = fields.map(|field| value(&field));
    let known = job.known_nodes.map(|known| format!(" of a known {known}")).unwrap_or_default();
    format!("{} is {status} at {cost} after {seconds} s, with {nodes} nodes{known}", job.name)
}

pub fn value(value: &Value) -> String {
    match (value, value.as_f64().filter(|_| value.is_f64())) {
        (Value::Null, _) => "null".into(),
        (Value::String(text), _) => text.clone(),
        (_, Some(small)) if small.abs() < 1.0 => format!("{small:.5}"),
        (_, Some(large)) => format!("{large:.2}"),
        (other, None) => other.to_string(),
    }
}
