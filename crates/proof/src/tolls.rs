//! The checker's own reading of the tolls that release 0.2 put into its files. `docs/reference/format.md` has the rules.

use crate::listing::Kept;
use crate::sites::Sites;
use crate::{Cost, MAX_COST, Vertex};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) type Tolls = BTreeMap<Vertex, Cost>;

/// Empty unless that release wrote the file, and every tree pays them all. The costs of `sites` are whole numbers.
pub(crate) fn read(file: &str, sites: &Sites, kept: &Kept) -> Tolls {
    let head = || file.lines().take_while(|line| !line.starts_with("E "));
    let entry = |line: &str| {
        let (number, toll) = line.strip_prefix("#toll ")?.trim_ascii_end().split_once(' ')?;
        Some((number.parse().ok()?, toll.parse().ok()?))
    };
    let entries = head().filter_map(entry).map(|(number, toll)| Some((kept.vertex(number)?, toll)));
    let tolls: Tolls = entries.collect::<Option<_>>().unwrap_or_default();

    let has = |start| head().any(|line| line.starts_with(start));
    let is_imported = has("#map {\"site\"") && !has("#map {\"recipe\"");
    let is_of_python = file.starts_with("#toll ")
        && file.ends_with("\nEND\nEOF")
        && tolls.keys().all(|&vertex| vertex as usize + tolls.len() >= sites.vertex_count);
    if (is_imported || is_of_python) && are_unavoidable(&tolls, sites) { tolls } else { Tolls::new() }
}

fn are_unavoidable(tolls: &Tolls, sites: &Sites) -> bool {
    let toll = |vertex: &Vertex| tolls.get(vertex).copied().unwrap_or(0);
    let between_tolls = sites.edges.iter().filter(|(ends, _)| ends.iter().all(|end| toll(end) > 0));
    let between_tolls = BTreeSet::from_iter(between_tolls.flat_map(|(ends, _)| ends));
    sites.are_plain()
        && sites.required.len() > 1
        && tolls.iter().all(|(vertex, &toll)| sites.required.contains(vertex) && toll < MAX_COST)
        && sites.required.iter().any(|terminal| !between_tolls.contains(terminal))
        && sites.edges.iter().all(|(ends, cost)| ends.iter().all(|end| *cost >= toll(end)))
}
