//! A mixed load: uneven users who submit at random moments, and clients who only read.

use super::Bench;
use super::client::{self, GRACE, Reply};
use crate::fleet::Fleet;
use crate::process;
use anyhow::{Context, Result};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde::Serialize;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

/// A job counts as small if its file is.
const SMALL_BYTES: u64 = 100_000;
const POLL_PERIOD: Duration = Duration::from_millis(500);

pub struct Crowd<'a> {
    bench: &'a Bench,
    fleet: &'a Fleet,
    dir: &'a Path,
    credentials: Vec<PathBuf>,
    acknowledged: Mutex<Vec<String>>,
}

/// Each has a median and a 99th percentile, in seconds. What never ended counts as long as it was waited for.
#[derive(Serialize)]
pub struct Waits {
    read: Option<[f64; 2]>,
    small_job_acknowledged: Option<[f64; 2]>,
    small_job_proved: Option<[f64; 2]>,
}

impl<'a> Crowd<'a> {
    pub fn gather(bench: &'a Bench, fleet: &'a Fleet, users: usize, dir: &'a Path) -> Result<Self> {
        let add = |user| {
            let file = dir.join(format!("user-{user}.toml"));
            let mut add = bench.binary.command("user");
            add.args(["add", &format!("user-{user}"), "--role", "planner", "--keys"]).arg(dir);
            process::succeed(add.arg("-o").arg(&file)).map(|()| file)
        };
        let credentials = (0..users).map(add).collect::<Result<_>>()?;
        Ok(Self { bench, fleet, dir, credentials, acknowledged: Mutex::default() })
    }

    pub fn play(&self, files: &[PathBuf]) -> Result<(Vec<Reply>, Waits)> {
        let mut seeds = Pcg64::seed_from_u64(self.bench.seed);
        let (token, is_over) = (&self.fleet.token().context("no token")?, &AtomicBool::new(false));
        let (jobs, reads) = thread::scope(|scope| {
            let pollers: Vec<_> = (0..self.bench.pollers)
                .map(|_| Pcg64::from_rng(&mut seeds))
                .map(|random| scope.spawn(move || self.poll(token, is_over, random)))
                .collect();
            let users: Vec<_> = (files.iter().map(|file| (file, Pcg64::from_rng(&mut seeds))))
                .map(|(file, random)| scope.spawn(move || self.submit(file, random)))
                .collect();
            let jobs: Vec<_> = users.into_iter().map(|user| user.join()).collect();
            is_over.store(true, Ordering::Relaxed);
            let reads = pollers.into_iter().flat_map(|poller| poller.join().expect("a poller panicked"));
            (jobs, reads.collect())
        });
        let jobs = jobs.into_iter().map(|job| job.expect("a user panicked")).collect::<Result<Vec<_>>>()?;
        let is_small = |file: &Path| file.metadata().is_ok_and(|file| file.len() <= SMALL_BYTES);
        let small = jobs.iter().zip(files).filter(|(_, file)| is_small(file));
        let (acknowledged, proved) = small.map(|((first, reply), _)| (*first, reply.time)).unzip();
        let waits = Waits {
            read: percentiles(reads),
            small_job_acknowledged: percentiles(acknowledged),
            small_job_proved: percentiles(proved),
        };
        Ok((jobs.into_iter().map(|(_, reply)| reply).collect(), waits))
    }

    /// The time until it is acknowledged, and its last answer.
    fn submit(&self, file: &Path, mut random: Pcg64) -> Result<(Duration, Reply)> {
        let users = self.credentials.len();
        let user = if users == 1 || random.random() { 0 } else { random.random_range(1..users) };
        let peers = self.some_peers(&mut random).join(",");
        let ask = |mut command: std::process::Command| {
            command.args(["--peer", &peers, "--client"]).arg(&self.credentials[user]);
            client::time(command, self.dir, self.bench.time_limit + GRACE, |_| ())
        };
        thread::sleep(self.bench.over.mul_f64(random.random()));
        let mut submit = client::command(self.bench, "submit");
        submit.arg(file);
        let first = ask(submit)?;
        let Some(job) = first.field("job").as_str().map(str::to_owned) else {
            return Ok((first.time, first));
        };
        self.acknowledged.lock().expect("nobody panics with it").push(job.clone());
        let mut result = self.bench.binary.command("result");
        result.args([&job, "--wait", "--json"]);
        let last = ask(result)?;
        Ok((first.time, Reply { time: first.time + last.time, ..last }))
    }

    /// How long each read took, until some peer had answered it.
    fn poll(&self, token: &str, is_over: &AtomicBool, mut random: Pcg64) -> Vec<Duration> {
        let (agent, mut reads) = (crate::fleet::agent(), Vec::new());
        while !is_over.load(Ordering::Relaxed) {
            thread::sleep(POLL_PERIOD.mul_f64(2.0 * random.random::<f64>()));
            let job = self.acknowledged.lock().expect("nobody panics with it").choose(&mut random).cloned();
            let Some(job) = job else { continue };
            let began = Instant::now();
            for peer in self.some_peers(&mut random).iter().cycle() {
                let read = agent.get(format!("http://{peer}/v1/jobs/{job}?edges=false"));
                if read.header("authorization", format!("Bearer {token}")).call().is_ok()
                    || is_over.load(Ordering::Relaxed)
                {
                    break;
                }
                thread::sleep(Duration::from_millis(10));
            }
            reads.push(began.elapsed());
        }
        reads
    }

    fn some_peers(&self, random: &mut Pcg64) -> Vec<String> {
        let mut peers: Vec<_> = self.fleet.machines.iter().map(|machine| machine.api.to_string()).collect();
        peers.shuffle(random);
        peers.truncate(3);
        peers
    }
}

fn percentiles(times: Vec<Duration>) -> Option<[f64; 2]> {
    let seconds: Vec<_> = times.iter().map(Duration::as_secs_f64).collect();
    Some([gauges::percentile(seconds.clone(), 0.5)?, gauges::percentile(seconds, 0.99)?])
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let shown = |wait: Option<[f64; 2]>| {
            wait.map_or("-".into(), |[half, most]| format!("{half:.2} and {most:.2} s"))
        };
        write!(
            out,
            "medians and 99th percentiles: a read {}, a small job acknowledged {}, and proved {}",
            shown(self.read),
            shown(self.small_job_acknowledged),
            shown(self.small_job_proved)
        )
    }
}
