//! Gives a challenger its turns on one of the pool's threads.

use super::pool::Sideline;
use super::{Run, Searching};
use crate::{Challenge, Challenger, Context, Cost, Failure, Rival, Solution, Turns};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

pub(super) struct Contest<'a, 'run> {
    run: &'a Run<'run>,
    searching: &'a Searching<'run>,
    threads: usize,
    began: Instant,
    /// With the time that it has taken from the search.
    challenger: Mutex<(Box<dyn Challenger>, Turns, Duration)>,
    winner: OnceLock<Vec<u8>>,
}

impl<'a, 'run> Contest<'a, 'run> {
    pub fn new(
        run: &'a Run<'run>,
        searching: &'a Searching<'run>,
        threads: usize,
        seed: u64,
    ) -> Option<Self> {
        let challenger = run.instance.challenger(searching.bytes.as_ref()?, seed)?;
        let challenger = Mutex::new((challenger, Turns::default(), Duration::ZERO));
        Some(Self { run, searching, threads, began: Instant::now(), challenger, winner: OnceLock::new() })
    }

    pub fn into_winner(self) -> Option<Vec<u8>> {
        self.winner.into_inner()
    }

    fn rival(&self, taken: Duration) -> Rival {
        let (effort, pool) = (self.began.elapsed() * self.threads as u32, &self.searching.pool);
        Rival::new(effort.saturating_sub(taken), pool.nodes(), pool.forecast())
    }
}

impl Sideline for Contest<'_, '_> {
    fn is_due(&self) -> bool {
        self.challenger.try_lock().is_ok_and(|held| held.1.is_due(self.rival(held.2)))
    }

    fn take_turn(&self) -> Result<(), Failure> {
        let Ok(mut held) = self.challenger.try_lock() else { return Ok(()) };
        let ((challenger, turns, taken), began) = (&mut *held, Instant::now());
        let (mut was_idle, mut rival) = (false, self.rival(*taken));
        while !was_idle && !turns.is_over(began.elapsed(), rival) && !self.interrupted() {
            self.run.take_up(self.searching);
            match challenger.run(rival, &mut &*self)? {
                Challenge::Paused => {}
                Challenge::Idle => was_idle = true,
                Challenge::Won(plan) => {
                    self.winner.get_or_init(|| plan);
                    self.run.stop.store(true, Relaxed);
                }
            }
            self.run.hand_down(self.searching);
            rival = self.rival(*taken + began.elapsed());
        }
        turns.end(began.elapsed(), was_idle, rival);
        *taken += began.elapsed();
        Ok(())
    }
}

impl Context for &Contest<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.run.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.run.best()
    }

    fn offer(&mut self, solution: Solution) {
        (&mut &*self.run).offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        (&mut &*self.run).raise_bound(bound);
    }

    fn interrupted(&self) -> bool {
        self.run.stop.load(Relaxed)
    }
}
