//! The report for people.

use super::figures::Figures;
use anyhow::Result;
use serde_json::{Value, json};
use std::path::Path;

const LONGEST_LIST: usize = 12;

pub fn render(figures: &Figures, dir: &Path) -> Result<String> {
    // A JSON map would sort the keys, and the text keeps them in the order of their importance.
    let pretty = serde_json::to_string_pretty(figures)?;
    let scalars = pretty.lines().filter_map(|line| {
        let (key, scalar) = line.strip_prefix("  \"")?.split_once("\": ")?;
        let scalar: Value = serde_json::from_str(scalar.trim_end_matches(',')).ok()?;
        (!scalar.is_array()).then(|| format!("{key:32} {}", value(&scalar)))
    });
    let mut lines: Vec<_> = scalars.collect();
    let mut list = |title: &str, items: Vec<String>| {
        lines.extend(items.iter().take(LONGEST_LIST).map(|item| format!("{title}: {item}")));
        lines.extend(
            (items.len() > LONGEST_LIST).then(|| format!("{title}: {} more", items.len() - LONGEST_LIST)),
        );
    };
    list("measured", figures.links.iter().map(ToString::to_string).collect());
    let jobs = figures.jobs.iter().map(|job| {
        let [status, cost, seconds, nodes] =
            [json!(job.status), json!(job.cost), json!(job.seconds), json!(job.tree_nodes)]
                .map(|field| value(&field));
        let known = job.known_nodes.map(|known| format!(" of a known {known}")).unwrap_or_default();
        format!("{} is {status} at {cost} after {seconds} s, with {nodes} nodes{known}", job.name)
    });
    list("job", jobs.collect());
    for (title, counts) in [("cases checked", &figures.checked), ("cases excused", &figures.excused)] {
        let counts: Vec<_> = counts.iter().map(|(check, count)| format!("{check} {count}")).collect();
        list(title, Vec::from_iter((!counts.is_empty()).then(|| counts.join(", "))));
    }
    list("trouble", figures.troubles.iter().cloned().collect());
    list("target missed", figures.targets_missed.clone());
    list("SCENARIO FAILED", figures.failures.clone());
    list("PROMISE BROKEN", figures.promises_broken.clone());
    lines.push(format!("The whole report and its plots are in {}", dir.display()));
    lines.extend((!figures.shaped).then(|| "The lab did not shape the links.".into()));
    lines.extend(figures.promises_broken.is_empty().then(|| "No promise was broken.".into()));
    Ok(lines.join("\n"))
}

pub fn value(value: &Value) -> String {
    match (value, value.as_f64().filter(|_| value.is_f64())) {
        (Value::Null, _) => "not measured".into(),
        (Value::String(text), _) => text.clone(),
        (_, Some(small)) if small.abs() < 1.0 => format!("{small:.5}"),
        (_, Some(large)) => format!("{large:.2}"),
        (other, None) => other.to_string(),
    }
}
