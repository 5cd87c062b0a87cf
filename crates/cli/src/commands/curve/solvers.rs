//! The solves of one round, side by side: on this machine's threads, or as a fleet's jobs.

use crate::progress::Line;
use crate::remote::Remote;
use crate::show;
use crate::solving::proved_if_free;
use crate::stop::{Stop, lacks_threads};
use anyhow::{Context, Result};
use api::{Answer, Status, SubmitParameters, Upload};
use futures_util::future::try_join_all;
use indicatif::MultiProgress;
use local::{Options, Run};
use maps::Budget;
use maps::curve::{Curve, Price, Trial};
use peer::answer::{outline, with_edges};
use peer::loader::{JobSettings, Loaded, gap_ppm};
use protocol::Found;
use rayon::ScopeFifo;
use search::Failure;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// What a solve may take, for each byte of its file.
const MEMORY_FACTOR: u64 = 100;
/// A map packs to less than this part of its size.
const PACKING_FACTOR: usize = 4;
/// After a stop, for a first tree and the workers' last reports.
const PATIENCE: Duration = Duration::from_millis(600);
const LOOK_EVERY: Duration = Duration::from_millis(5);

pub struct Round<'a> {
    pub curve: &'a Curve<'a>,
    pub prices: Vec<Price>,
    pub settings: &'a JobSettings,
    /// For all of them.
    pub time_limit: Option<Duration>,
    pub gap: Option<f64>,
}

/// The solves that have ended, and whose points are not yet kept.
static UNREAD: AtomicUsize = AtomicUsize::new(0);

/// Says `why` the process ends, and what is lost by then. It does not allocate.
pub fn with_losses(why: &'static str) -> impl std::fmt::Display + Send {
    std::fmt::from_fn(move |out| match UNREAD.load(Ordering::Relaxed) {
        0 => out.write_str(why),
        lost => write!(out, "{why}. Solves that ended, but were lost while their answers were read: {lost}"),
    })
}

impl Round<'_> {
    /// One thread on each of several solves does more than all threads on each in turn.
    /// `keep` is shown all the trials so far, whenever there is a new one.
    pub fn here(
        &self,
        threads: usize,
        file_bytes: usize,
        stop: &Stop,
        keep: impl Fn(&[Trial]) -> Result<()> + Sync,
    ) -> Result<Vec<Trial>> {
        let fit = peer::available() / (MEMORY_FACTOR * file_bytes as u64).max(1);
        let lanes = threads.min(self.prices.len()).min(fit as usize).max(1);
        let (next, is_stopped, started) = (AtomicUsize::new(0), AtomicBool::new(false), Instant::now());
        let trials = Mutex::new(Vec::new());
        let lane = || {
            peer::shortage::answers();
            let mut is_first = true;
            // The highest prices are first, since with more to serve they take longest.
            while let Some(left) = self.prices.len().checked_sub(next.fetch_add(1, Ordering::Relaxed) + 1) {
                let turns = (left / lanes + 1) as u32;
                let until = self
                    .time_limit
                    .map(|limit| Instant::now() + limit.saturating_sub(started.elapsed()) / turns);
                let ending = || match is_stopped.load(Ordering::Relaxed) {
                    true => Some(Status::Cancelled),
                    false => until.is_some_and(|until| Instant::now() >= until).then_some(Status::TimeLimit),
                };
                // Even to make and read a variant takes time. A lane's first is tried, so that there is some plan.
                if ending().is_none_or(|why| why == Status::TimeLimit && is_first) {
                    let (trial, words) = self.solve(&self.prices[left], threads.div_ceil(lanes), ending)?;
                    let mut trials = trials.lock().unwrap_or_else(PoisonError::into_inner);
                    trials.push(trial);
                    keep(&trials)?;
                    UNREAD.fetch_sub(1, Ordering::Relaxed);
                    eprintln!("{words}");
                    is_first = false;
                }
            }
            anyhow::Ok(())
        };
        let outcome = std::thread::scope(|scope| {
            let thread = || std::thread::Builder::new().stack_size(search::WORKER_STACK_BYTES);
            let mut spawned = (0..lanes).map(|_| thread().spawn_scoped(scope, lane));
            // One lane can do the work of all.
            let first = spawned.next().transpose().context("cannot start a thread")?;
            let lanes = Vec::from_iter(first.into_iter().chain(spawned.map_while(Result::ok)));
            while !lanes.iter().all(|lane| lane.is_finished()) {
                is_stopped.store(stop.status() == Status::Cancelled, Ordering::Relaxed);
                std::thread::sleep(LOOK_EVERY);
            }
            let ends = Vec::from_iter(lanes.into_iter().map(|lane| lane.join().ok()));
            ends.into_iter().try_for_each(|end| end.context("a thread panicked")?)
        });
        let trials = trials.into_inner().unwrap_or_else(PoisonError::into_inner);
        if let Err(error) = outcome {
            let failure = Failure(format!("{error:#}"));
            if !lacks_threads(&failure) || self.curve.points_with(&trials).is_empty() {
                return Err(error);
            }
            eprintln!("stopped early: {failure}");
            stop.interrupt();
        }
        Ok(trials)
    }

    /// `ending` gives the status once it is to stop. The trial comes with a line for the user.
    fn solve(
        &self,
        price: &Price,
        threads: usize,
        ending: impl Fn() -> Option<Status>,
    ) -> Result<(Trial, String)> {
        let (file, started) = (self.curve.variant(price, &Budget::unlimited())?, Instant::now());
        let (mut settings, loaded) = (self.settings.clone(), Loaded::parse(&file, self.settings.solver()?)?);
        let again = |finer: &JobSettings| anyhow::Ok(Loaded::parse(&file, finer.solver()?).ok());
        let loaded = settings.keep_prizes(loaded, again)?;
        let options = Options { threads, ..Options::default() };
        let run = Run::new(loaded.instance(), &options, self.gap.and_then(gap_ppm), None, None)?;
        loaded.solution_of_start().map(Found::tree).iter().for_each(|found| run.offer(found));
        run.finish(PATIENCE, || ending().is_none())?;
        UNREAD.fetch_add(1, Ordering::Relaxed);
        let settings = settings.for_file(&loaded, Vec::new());
        let (view, name) = (proved_if_free(run.view(), &settings), self.curve.name_of(price));
        let mut answer = outline(&view, &settings);
        if !answer.status.is_proved() {
            answer.status = ending().unwrap_or(Status::TimeLimit);
        }
        let answer = Answer {
            name,
            ended_by: None,
            time_left: None,
            seconds: started.elapsed().as_secs_f64(),
            ..answer
        };
        let answer = with_edges(answer, &view, &loaded).context("the solver's tree is not valid")?;
        drop((run, loaded));
        let words = format!("{}: {}", answer.name, show::summary(&answer));
        Ok((self.curve.trial(&file, answer)?, words))
    }

    /// Each variant is sent once it is made, and each answer is read while the others are still being solved.
    pub fn on_fleet(&self, fleet: &Remote, file_bytes: usize) -> Result<Vec<Trial>> {
        rayon::in_place_scope_fifo(|threads| {
            fleet.session(async |session| {
                let client =
                    session.client.clone().for_batch(file_bytes / PACKING_FACTOR * self.prices.len());
                let screen = MultiProgress::new();
                let see_through = async |price| {
                    let pack =
                        move || anyhow::Ok(Upload::new(&self.curve.variant(price, &Budget::unlimited())?)?);
                    let (name, file) = (self.curve.name_of(price), beside(threads, pack).await??);
                    let line = Line::new(&screen, &name);
                    let answer = client.submit(&self.parameters(&name), &file).await.context(name.clone())?;
                    let lost = format!("{name}: job {} goes on, but cannot be followed", answer.job);
                    let answer = session.wait(&answer.job, Some(&answer), &line).await.context(lost)?;
                    line.announce(show::summary(&answer));
                    beside(threads, move || Ok(self.curve.trial(&Upload::unpack(&file.0)?, answer)?)).await?
                };
                try_join_all(self.prices.iter().rev().map(see_through)).await
            })
        })
    }

    fn parameters(&self, name: &str) -> SubmitParameters {
        SubmitParameters {
            name: Some(name.into()),
            time_limit: self.time_limit.map(|limit| limit.as_secs_f64()),
            gap: self.gap,
            round: self.settings.round.clone(),
            assurance: Some(self.settings.assurance),
            ..SubmitParameters::default()
        }
    }
}

fn beside<'a, T: Send + 'a>(
    threads: &ScopeFifo<'a>,
    work: impl FnOnce() -> T + Send + 'a,
) -> oneshot::Receiver<T> {
    let (sender, result) = oneshot::channel();
    threads.spawn_fifo(|_| {
        // After an error nobody waits for the rest.
        if !sender.is_closed() {
            _ = sender.send(work());
        }
    });
    result
}

#[test]
fn the_last_words_count_the_solves_that_are_unread_when_they_are_said() {
    let words = with_losses("it ran out");
    assert_eq!(words.to_string(), "it ran out");
    UNREAD.fetch_add(2, Ordering::Relaxed);
    assert!(words.to_string().ends_with("lost while their answers were read: 2"));
}
