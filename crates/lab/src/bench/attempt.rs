//! One timed run: an instance alone, or one or more on a fresh fleet.

use super::Bench;
use super::client::{GRACE, Reply, command, time};
use super::crowd::{Crowd, Waits};
use super::expense::{Expense, Meter};
use super::killer::Killer;
use crate::fleet::Fleet;
use crate::process;
use anyhow::{Result, bail};
use scenario::{Layout, Shape};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

/// Of the threads, for a fleet to count as busy.
const BUSY_SHARE: f64 = 0.9;
const MOST_SECONDS_TO_OCCUPY: u32 = 120;

pub struct Attempt {
    /// One for each file, in their order.
    pub replies: Vec<Reply>,
    pub kills: usize,
    pub expense: Expense,
    pub waits: Option<Waits>,
}

pub fn alone(bench: &Bench, file: &Path, dir: &Path) -> Result<Attempt> {
    let mut solve = command(bench, "solve");
    solve.arg(file).args(["--threads", &bench.threads.to_string()]).env("GRIDWISE_NO_SAVE", "1");
    let mut meter = Meter::default();
    let reply = time(solve, dir, bench.time_limit + GRACE, |pid| meter.sample([pid]))?;
    Ok(Attempt { replies: vec![reply], kills: 0, expense: meter.expense(), waits: None })
}

/// Returns once the job's search has taken the whole fleet.
fn occupy(bench: &Bench, fleet: &Fleet, file: &Path) -> Result<()> {
    let mut submit = bench.binary.command("submit");
    process::succeed(submit.arg(file).args(["--peer", &fleet.apis(), "--client"]).arg(fleet.client_file()))?;
    let mut busy_for = 0;
    for _ in 0..MOST_SECONDS_TO_OCCUPY {
        let meter = Meter::of(fleet);
        thread::sleep(Duration::from_secs(1));
        busy_for = if meter.expense_of(fleet).busy_share >= Some(BUSY_SHARE) { busy_for + 1 } else { 0 };
        // A batch of its presolve's tasks may do so for a moment.
        if busy_for == 3 {
            return Ok(());
        }
    }
    bail!("{} did not keep the fleet busy within {MOST_SECONDS_TO_OCCUPY} s", file.display())
}

pub fn on_fleet(bench: &Bench, layout: Layout, files: &[PathBuf], dir: &Path) -> Result<Attempt> {
    let mut fleet = Fleet::new(layout, bench.shaped.then(Shape::default), &bench.binary, dir)?;
    fleet.traces = Some(dir.join(crate::evidence::TRACES));
    let crowd = bench.users.map(|users| Crowd::gather(bench, &fleet, users.get(), dir)).transpose()?;
    fleet.boot()?;
    bench.beside.iter().try_for_each(|file| occupy(bench, &fleet, file))?;
    let play = || match &crowd {
        Some(crowd) => crowd.play(files).map(|(replies, waits)| (replies, Some(waits))),
        None => {
            let mut submit = command(bench, "submit");
            submit.args(files).args(["--wait", "--peer", &fleet.apis(), "--client"]).arg(fleet.client_file());
            Ok((time(submit, dir, bench.time_limit + GRACE, |_| ())?.of_each(files), None))
        }
    };
    let (mut meter, mut killer) = (Meter::of(&fleet), Killer::new(bench, &fleet));
    // Peers are restarted by this thread, since they die with the one that starts them.
    let (replies, waits) = thread::scope(|scope| {
        let clients = scope.spawn(play);
        while !clients.is_finished() {
            meter.sample(fleet.machines.iter().filter_map(|machine| machine.pid()));
            killer.tick()?;
            thread::sleep(Duration::from_millis(1));
        }
        clients.join().expect("a client panicked")
    })?;
    Ok(Attempt { replies, kills: killer.kills, expense: meter.expense_of(&fleet), waits })
}
