//! Runs a presolver to its end, and its tiles on this machine's threads.

use super::{lock, panicked, spawn};
use crate::{Context, Cost, Failure, Presolved, Presolver, Round, Seat, Slice, Solution};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

const POLL_EVERY: Duration = Duration::from_millis(5);

/// How far a presolve has come: its latest draft and, if that is a round's, the results so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    draft: Option<ByteBuf>,
    results: BTreeMap<u32, ByteBuf>,
}

#[derive(Clone, Default)]
pub(crate) struct Latest {
    saved: Saved,
    /// It stands for the draft, which is not made until someone saves it.
    round: Option<Arc<dyn Round>>,
}

impl From<Saved> for Latest {
    fn from(saved: Saved) -> Self {
        Self { saved, round: None }
    }
}

impl Latest {
    pub fn of_draft(draft: Vec<u8>) -> Self {
        Saved { draft: Some(draft.into()), results: BTreeMap::new() }.into()
    }

    pub fn is_within_round(&self) -> bool {
        self.round.as_ref().is_some_and(|round| self.saved.results.len() < round.tiles() as usize)
    }

    pub fn into_saved(self) -> Saved {
        Saved { draft: self.round.map(|round| round.draft().into()).or(self.saved.draft), ..self.saved }
    }

    fn begin(&mut self, round: &Arc<dyn Round>) {
        let Saved { draft, results } = &mut self.saved;
        if results.is_empty() || draft.take().is_none_or(|draft| draft != round.draft()) {
            self.saved = Saved::default();
        }
        self.round = Some(round.clone());
    }
}

/// Goes on from what is `latest`, and keeps that up to date. `None` if it pauses at an interruption.
pub(crate) fn presolve(
    presolver: &mut dyn Presolver,
    threads: usize,
    context: &mut dyn Context,
    latest: &Mutex<Latest>,
) -> Result<Option<Presolved>, Failure> {
    let saved = lock(latest).saved.draft.clone();
    saved.into_iter().try_for_each(|draft| presolver.follow(&draft))?;
    loop {
        match presolver.run(Seat::FIRST, threads, context)? {
            Slice::Paused if context.interrupted() => return Ok(None),
            Slice::Paused => {}
            Slice::Draft(draft) => *lock(latest) = Latest::of_draft(draft),
            Slice::Round(round) => {
                lock(latest).begin(&round);
                let known = lock(latest).saved.results.clone();
                known.iter().try_for_each(|(&tile, result)| presolver.merge(tile, result))?;
                let missing = (0..round.tiles()).filter(|tile| !known.contains_key(tile));
                run_tiles(&round, missing, threads, context, |tile, result| {
                    presolver.merge(tile, &result)?;
                    lock(latest).saved.results.insert(tile, result.into());
                    Ok(())
                })?;
            }
            Slice::Done(presolved) => return Ok(Some(presolved)),
        }
    }
}

enum Finding {
    Result(u32, Vec<u8>),
    Solution(Solution),
    Bound(Cost),
}

/// Until all are done, or the context is interrupted.
fn run_tiles(
    round: &Arc<dyn Round>,
    tiles: impl Iterator<Item = u32> + Send,
    threads: usize,
    context: &mut dyn Context,
    mut merge: impl FnMut(u32, Vec<u8>) -> Result<(), Failure>,
) -> Result<(), Failure> {
    if threads <= 1 {
        let mut tiler = round.clone().tiler();
        for tile in tiles {
            let Some(result) = tiler.run(tile, context)? else { break };
            merge(tile, result)?;
        }
        return Ok(());
    }
    let (tiles, best, stop) = (Mutex::new(tiles), Mutex::new(context.best()), AtomicBool::new(false));
    let work = |findings| {
        let (mut tiler, mut relay) = (round.clone().tiler(), Relay { best: &best, stop: &stop, findings });
        let next = || lock(&tiles).next().filter(|_| !stop.load(Relaxed));
        while let Some(tile) = next()
            && let Some(result) = tiler.run(tile, &mut relay).inspect_err(|_| stop.store(true, Relaxed))?
        {
            _ = relay.findings.send(Finding::Result(tile, result));
        }
        Ok(())
    };
    thread::scope(|scope| {
        let (sender, findings) = channel();
        let start = |sender| spawn(scope, || work(sender));
        let mut started: Vec<_> = std::iter::repeat_n(sender, threads).map(start).collect();
        if started.iter().any(Result::is_ok) {
            started.retain(Result::is_ok);
        }
        let mut outcome = Ok(());
        loop {
            match findings.recv_timeout(POLL_EVERY) {
                Ok(Finding::Result(tile, result)) => outcome = outcome.and_then(|()| merge(tile, result)),
                Ok(Finding::Solution(solution)) => context.offer(solution),
                Ok(Finding::Bound(bound)) => context.raise_bound(bound),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            *lock(&best) = context.best();
            stop.fetch_or(outcome.is_err() || context.interrupted(), Relaxed);
        }
        let join = |thread: Result<thread::ScopedJoinHandle<_>, _>| {
            thread?.join().unwrap_or_else(|_| Err(panicked()))
        };
        started.into_iter().map(join).fold(outcome, Result::and)
    })
}

/// The presolve's context, for another thread.
struct Relay<'a> {
    best: &'a Mutex<Option<Arc<Solution>>>,
    stop: &'a AtomicBool,
    findings: Sender<Finding>,
}

impl Context for Relay<'_> {
    fn cutoff(&self) -> Cost {
        lock(self.best).as_ref().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        lock(self.best).clone()
    }

    fn offer(&mut self, solution: Solution) {
        _ = self.findings.send(Finding::Solution(solution));
    }

    fn raise_bound(&mut self, bound: Cost) {
        _ = self.findings.send(Finding::Bound(bound));
    }

    fn interrupted(&self) -> bool {
        self.stop.load(Relaxed)
    }
}
