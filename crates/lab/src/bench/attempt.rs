//! One timed run: an instance alone, or one or more on a fresh fleet.

use super::Bench;
use crate::fleet::Fleet;
use anyhow::Result;
use rand::seq::IteratorRandom;
use scenario::Layout;
use scenario::Shape;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

/// How long after its limit `solve` may take to print its best.
const GRACE: Duration = Duration::from_secs(10);

/// The answers, one a line, and the errors are left in these files of the attempt's folder.
pub const ANSWERS: &str = "answers.jsonl";
pub const ERRORS: &str = "errors.log";

pub struct Attempt {
    /// From the command's start to its end, so reading the file counts.
    pub time: Duration,
    /// The lab ended it, since it was over its time.
    pub cut_off: bool,
    pub kills: usize,
}

pub fn alone(bench: &Bench, file: &Path, dir: &Path) -> Result<Attempt> {
    let mut solve = bench.binary.command("solve");
    solve.arg(file).args(["--json", "--threads", &bench.threads.to_string()]);
    solve.args(["--time-limit", &bench.time_limit.as_secs_f64().to_string()]);
    // Not the flags, which an older `--binary` would not know.
    solve.env("GRIDWISE_NO_SAVE", "1").env("GRIDWISE_NO_VERIFY", bench.no_verify.to_string());
    time(solve, dir, bench.time_limit + GRACE, |_| Ok(()))
}

pub fn on_fleet(bench: &Bench, layout: Layout, files: &[PathBuf], dir: &Path) -> Result<Attempt> {
    let fleet = Fleet::new(layout, bench.shaped.then(Shape::default), &bench.binary, dir)?;
    fleet.boot()?;
    let mut submit = bench.binary.command("submit");
    submit
        .env("GRIDWISE_NO_VERIFY", bench.no_verify.to_string())
        .args(files)
        .args(["--wait", "--json", "--peer", &fleet.apis(), "--client"])
        .arg(fleet.client_file());
    let mut killer = Killer { bench, fleet: &fleet, turns: 0, kills: 0, down: None };
    let attempt = time(submit, dir, bench.time_limit, |elapsed| killer.tick(elapsed))?;
    Ok(Attempt { kills: killer.kills, ..attempt })
}

fn time(
    mut command: Command,
    dir: &Path,
    limit: Duration,
    mut tick: impl FnMut(Duration) -> Result<()>,
) -> Result<Attempt> {
    command.stdout(File::create(dir.join(ANSWERS))?).stderr(File::create(dir.join(ERRORS))?);
    let start = Instant::now();
    let mut child: Child = command.spawn()?;
    while child.try_wait()?.is_none() {
        if start.elapsed() > limit {
            child.kill()?;
            child.wait()?;
            return Ok(Attempt { time: limit, cut_off: true, kills: 0 });
        }
        tick(start.elapsed())?;
        thread::sleep(Duration::from_millis(1));
    }
    Ok(Attempt { time: start.elapsed(), cut_off: false, kills: 0 })
}

/// At every turn the last victim restarts and the next one dies. The first is the peer that was submitted to.
struct Killer<'a> {
    bench: &'a Bench,
    fleet: &'a Fleet,
    turns: u32,
    kills: usize,
    down: Option<usize>,
}

impl Killer<'_> {
    fn tick(&mut self, elapsed: Duration) -> Result<()> {
        if elapsed < self.bench.kill_every.saturating_mul(self.turns + 1) {
            return Ok(());
        }
        self.turns += 1;
        let last = self.down.take();
        last.map_or(Ok(()), |peer| self.fleet.start(peer))?;
        if self.kills < self.bench.kills {
            let others = (0..self.fleet.machines.len()).filter(|&peer| Some(peer) != last);
            let victim = others.choose(&mut rand::rng()).filter(|_| self.kills > 0).unwrap_or(0);
            self.fleet.kill(&[victim], || ());
            if self.bench.wipe {
                self.fleet.machines[victim].wipe()?;
            }
            (self.kills, self.down) = (self.kills + 1, Some(victim));
        }
        Ok(())
    }
}
