//! `gridwise lab up`: a local fleet to try things on.

use crate::fleet::Fleet;
use crate::network::{self, Measured};
use crate::process::Binary;
use anyhow::Result;
use scenario::Layout;
use scenario::Shape;
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// Start a fleet of real peers on this machine, until interrupted
#[derive(clap::Args)]
pub struct Up {
    #[arg(long, default_value_t = 3)]
    sites: usize,
    #[arg(long, default_value_t = 3, value_name = "N")]
    peers_per_site: usize,
    /// Search threads in each peer
    #[arg(long, default_value_t = 1, value_name = "N")]
    threads: usize,
    /// Put a 60 ms round trip and 50 Mbit/s between the sites
    #[arg(long)]
    shaped: bool,
    /// Start a peer that has died again, after this long
    #[arg(long, value_name = "SECONDS", value_parser = scenario::parse_seconds)]
    restart_after: Option<Duration>,
    /// Keep credentials, disks and logs here, and not in a temporary folder. DIR/env appears once the fleet is ready
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Have each peer write a trace in DIR/traces
    #[arg(long)]
    trace: bool,
    /// Describe the fleet as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    binary: Binary,
}

impl Up {
    pub fn run(self) -> Result<()> {
        if self.shaped {
            network::gain_rights()?;
        }
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        match &self.dir {
            Some(dir) => self.serve(dir, &interrupted),
            None => {
                self.serve(tempfile::Builder::new().prefix("gridwise-lab-").tempdir()?.path(), &interrupted)
            }
        }
    }

    fn serve(&self, dir: &Path, interrupted: &AtomicBool) -> Result<()> {
        fs::remove_file(dir.join("env")).ok();
        let Self { sites, peers_per_site, threads, .. } = *self;
        let layout = Layout { sites, peers_per_site, threads, ..Layout::default() };
        let mut fleet = Fleet::new(layout, self.shaped.then(Shape::default), &self.binary, dir)?;
        fleet.traces = self.trace.then(|| dir.join(crate::evidence::TRACES));
        let links = crate::network::measure(&fleet.network)?;
        fleet.boot()?;
        write_environment(&fleet, dir)?;
        let description =
            if self.json { describe_as_json(&fleet, &links, dir) } else { describe(&fleet, &links, dir) };
        let outcome =
            crate::print(description).map_err(Into::into).and_then(|()| self.watch(&fleet, interrupted));
        fs::remove_file(dir.join("env")).ok();
        outcome
    }

    fn watch(&self, fleet: &Fleet, interrupted: &AtomicBool) -> Result<()> {
        let mut deaths = vec![None; fleet.machines.len()];
        while !interrupted.load(Ordering::Relaxed) {
            for (peer, (machine, death)) in fleet.machines.iter().zip(&mut deaths).enumerate() {
                if let Some(status) = machine.reap() {
                    eprintln!("peer {peer} has ended ({status})");
                    *death = Some(Instant::now());
                }
                if death
                    .take_if(|death| self.restart_after.is_some_and(|wait| death.elapsed() >= wait))
                    .is_some()
                {
                    fleet.start(peer)?;
                    eprintln!("peer {peer} is back, with pid {}", machine.pid().unwrap_or_default());
                }
            }
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}

/// For a shell to source. It appears whole or not at all, so a script can wait for it.
fn write_environment(fleet: &Fleet, dir: &Path) -> Result<()> {
    let pids: Vec<_> = fleet.machines.iter().filter_map(|machine| Some(machine.pid()?.to_string())).collect();
    let client = fleet.client_file().display().to_string().replace('\'', r"'\''");
    let (apis, pids) = (fleet.apis(), pids.join(" "));
    let text =
        format!("export GRIDWISE_CLIENT='{client}'\nexport GRIDWISE_PEER={apis}\nPEER_PIDS='{pids}'\n");
    fs::write(dir.join("env.new"), text)?;
    Ok(fs::rename(dir.join("env.new"), dir.join("env"))?)
}

fn describe(fleet: &Fleet, links: &[Measured], dir: &Path) -> String {
    let mut lines = vec![format!("{:>4}  {:4}  {:15}  pid", "peer", "site", "api")];
    for (peer, machine) in fleet.machines.iter().enumerate() {
        let (site, pid) = (fleet.site_name(peer), machine.pid().unwrap_or_default());
        lines.push(format!("{peer:>4}  {site:4}  {:15}  {pid}", machine.api));
    }
    lines.extend(links.iter().map(Measured::to_string));
    if !fleet.network.is_shaped() {
        lines.push("The links between the sites are not shaped (see --shaped).".into());
    }
    let contacts: Vec<_> =
        fleet.machines[..fleet.layout.sites].iter().map(|machine| machine.api.to_string()).collect();
    lines.push(format!(
        "\nThe fleet is ready. In another terminal:\n\n  gridwise submit FILE --wait --client {} --peer {}\n\n\
         Or leave those flags out, after `. {}/env`. Ctrl-C stops every peer.\n\
         Its page is at http://{}/#token={}",
        fleet.client_file().display(),
        contacts.join(","),
        dir.display(),
        contacts[0],
        fleet.token().unwrap_or_default()
    ));
    lines.join("\n")
}

fn describe_as_json(fleet: &Fleet, links: &[Measured], dir: &Path) -> String {
    let peers = fleet.machines.iter().enumerate().map(|(peer, machine)| {
        json!({"peer": peer, "site": fleet.site_name(peer), "api": machine.api, "listen": machine.listen(),
               "pid": machine.pid(), "data": machine.data.to_string_lossy(), "log": machine.log.to_string_lossy()})
    });
    json!({"client": fleet.client_file().to_string_lossy(), "peer": fleet.apis(), "dir": dir.to_string_lossy(),
           "shaped": fleet.network.is_shaped(), "links": links, "peers": peers.collect::<Vec<_>>()})
    .to_string()
}
