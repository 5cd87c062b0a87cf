//! The fault log of a fleet that somebody else faulted: history events, timed by the wall clock.

use anyhow::{Context, Result};
use history::{Event, History, Record};
use serde_json::{Map, Value};
use std::path::Path;

/// A run with no such file has its faults in the history already.
pub fn read(path: &Path, epoch: f64, history: &History) -> Result<Vec<Record>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = std::fs::read_to_string(path)?;
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    let parse = |(line, number)| {
        parse(line, epoch, history).with_context(|| format!("{}, line {number}", path.display()))
    };
    lines.map(parse).collect()
}

fn parse(line: &str, epoch: f64, history: &History) -> Result<Record> {
    let mut fields: Map<String, Value> = serde_json::from_str(line)?;
    let on_our_clock = |micros: Value| micros.as_f64().map(|micros| micros / 1e6 - epoch);
    let at = fields.remove("t").and_then(on_our_clock).context("`t` must be microseconds since 1970")?;
    if let Some(to) = fields.remove("to").and_then(on_our_clock) {
        fields.insert("to".into(), to.into());
    }
    // A peer that restarts need not repeat its site and address.
    for record in &history.records {
        if let Event::Started { peer, site, api } = &record.event
            && fields.get("peer") == Some(&(*peer).into())
        {
            fields.entry("site").or_insert(site.as_str().into());
            fields.entry("api").or_insert(api.as_str().into());
        }
    }
    Ok(Record { at, event: serde_json::from_value(fields.into())? })
}

/// A fault or a repair in a few words.
pub fn describe(event: &Event) -> String {
    let of_peers = |what: &str, peers: &[usize]| match peers {
        [peer] => format!("peer {peer} {what}"),
        _ if peers.len() <= 9 => format!("peers {peers:?} {what}"),
        _ => format!("{} peers {what}", peers.len()),
    };
    let of_links = |what: &str, links: &[(String, String)]| {
        let links: Vec<_> = links.iter().map(|(from, to)| format!("{from} to {to}")).collect();
        format!("{what} {}", links.join(", "))
    };
    match event {
        Event::Started { peer, .. } => of_peers("started", &[*peer]),
        Event::Killed { peers } => of_peers("died", peers),
        Event::Wiped { peers } => of_peers("wiped", peers),
        Event::RolledBack { peers, .. } => of_peers("given an old disk", peers),
        Event::Paused { peers } => of_peers("paused", peers),
        Event::Resumed { peers } => of_peers("resumed", peers),
        Event::Cut { links } => of_links("cut", links),
        Event::Healed { links } => of_links("healed", links),
        Event::Note { text } => text.clone(),
        other => format!("{other:?}"),
    }
}
