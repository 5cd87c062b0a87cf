//! The fault log of a fleet that somebody else faulted: history events, timed by the wall clock.

use anyhow::{Context, Result, ensure};
use history::{Event, History, Record, Seconds};
use serde_json::{Map, Value};
use std::collections::HashMap;
use std::path::Path;

/// One log may serve many recordings, but a time this far from all of a recording is in the wrong unit.
const FURTHEST: Seconds = 7.0 * 24.0 * 3600.0;

/// A run with no such file has its faults in the history already.
pub fn read(path: &Path, epoch: f64, history: &History) -> Result<Vec<Record>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = std::fs::read_to_string(path)?;
    let mut reader = Reader::new(epoch, history);
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    let parse =
        |(line, number)| reader.parse(line).with_context(|| format!("{}, line {number}", path.display()));
    lines.map(parse).collect()
}

/// The checker would pass over a fault of a peer or a site that does not exist, so those are refused here.
#[derive(Default)]
struct Reader {
    epoch: f64,
    length: Seconds,
    sites: Vec<String>,
    /// Each peer's site and API.
    peers: HashMap<usize, (String, String)>,
}

impl Reader {
    fn new(epoch: f64, history: &History) -> Self {
        let mut reader = Self { epoch, ..Self::default() };
        for record in &history.records {
            reader.length = reader.length.max(record.at);
            reader.learn(&record.event);
        }
        reader
    }

    fn learn(&mut self, event: &Event) {
        match event {
            Event::Fleet { sites } => self.sites.clone_from(sites),
            Event::Started { peer, site, api, .. } => {
                drop(self.peers.insert(*peer, (site.clone(), api.clone())))
            }
            _ => {}
        }
    }

    fn parse(&mut self, line: &str) -> Result<Record> {
        let mut fields: Map<String, Value> = serde_json::from_str(line)?;
        let at = self
            .time(fields.remove("t"))
            .context("`t` must be microseconds since 1970, near the recording")?;
        if let Some(to) = fields.remove("to") {
            let to =
                self.time(Some(to)).context("`to` must be microseconds since 1970, near the recording")?;
            fields.insert("to".into(), to.into());
        }
        // A peer that restarts need not repeat its site and address.
        let peer = fields.get("peer").and_then(Value::as_u64);
        if let Some((site, api)) = peer.and_then(|peer| self.peers.get(&(peer as usize))) {
            fields.entry("site").or_insert(site.as_str().into());
            fields.entry("api").or_insert(api.as_str().into());
        }
        let event = serde_json::from_value(fields.into())?;
        self.check_names(&event)?;
        self.learn(&event);
        Ok(Record { at, event })
    }

    fn time(&self, micros: Option<Value>) -> Option<Seconds> {
        Some(micros?.as_f64()? / 1e6 - self.epoch)
            .filter(|at| (-FURTHEST..self.length + FURTHEST).contains(at))
    }

    fn check_names(&self, event: &Event) -> Result<()> {
        use Event::{Cut, DiskFreed, DiskFull, Healed, Killed, Paused, Resumed, RolledBack, Started, Wiped};
        let has_site = |site: &String| {
            ensure!(self.sites.contains(site), "there is no site `{site}`, only {}", self.sites.join(", "));
            Ok(())
        };
        match event {
            Started { site, .. } => has_site(site),
            Cut { links } | Healed { links } => {
                links.iter().flat_map(|(from, to)| [from, to]).try_for_each(has_site)
            }
            Killed { peers }
            | Wiped { peers }
            | RolledBack { peers, .. }
            | Paused { peers }
            | Resumed { peers }
            | DiskFull { peers }
            | DiskFreed { peers } => peers.iter().try_for_each(|peer| {
                ensure!(
                    self.peers.contains_key(peer),
                    "peer {peer} was neither given to `lab record` nor started"
                );
                Ok(())
            }),
            _ => Ok(()),
        }
    }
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
