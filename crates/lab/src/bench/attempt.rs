//! One timed run: an instance alone, or one or more on a fresh fleet.

use super::Bench;
use super::client::{GRACE, Reply, command, time};
use super::crowd::{Crowd, Waits};
use super::expense::{Expense, Meter};
use super::killer::Killer;
use crate::fleet::Fleet;
use anyhow::Result;
use scenario::{Layout, Shape};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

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

pub fn on_fleet(bench: &Bench, layout: Layout, files: &[PathBuf], dir: &Path) -> Result<Attempt> {
    let mut fleet = Fleet::new(layout, bench.shaped.then(Shape::default), &bench.binary, dir)?;
    fleet.traces = Some(dir.join(crate::evidence::TRACES));
    let crowd = bench.users.map(|users| Crowd::gather(bench, &fleet, users.get(), dir)).transpose()?;
    fleet.boot()?;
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
