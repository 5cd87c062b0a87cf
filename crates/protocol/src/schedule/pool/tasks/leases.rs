//! What a planner knows of one helper, and how long its tasks take.

use crate::Time;
use crate::base::outbox::Outbox;
use crate::base::tuning::TASKS_PER_MEAN;
use search::tasks::{Name, Task};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Helper {
    pub threads: usize,
    pub heard: Time,
    pub held: BTreeMap<Name, Lease>,
}

pub struct Lease {
    pub given: Time,
    pub renewed: Time,
    pub threads: usize,
}

impl Helper {
    /// The threads that its tasks take. One that wants several starts as soon as one is free, so this can be more than it has.
    pub fn load(&self) -> usize {
        self.held.values().map(|lease| lease.threads).sum()
    }

    /// How well it would serve a task that wants so many threads: at once, and when its other tasks have ended.
    pub fn room_for(&self, threads: usize) -> (usize, usize) {
        (self.threads.saturating_sub(self.load()).min(threads), self.threads.min(threads))
    }

    pub fn hold(&mut self, task: &Task, out: &Outbox) {
        let threads = task.threads().min(self.threads).max(1);
        self.held.insert(task.name(), Lease { given: out.now(), renewed: out.now(), threads });
    }
}

/// Running means of the time from giving a task to having its output.
#[derive(Default)]
pub struct Pace {
    /// Of the present batch.
    pub usual: Option<Duration>,
    /// Of the tasks that came with a guess, on all their threads together, and of those guesses.
    guessed: Option<[Duration; 2]>,
}

impl Pace {
    pub fn note(&mut self, task: &Task, time: Duration, threads: usize) {
        let mean = |old: Duration, new| (old * (TASKS_PER_MEAN - 1) + new) / TASKS_PER_MEAN;
        self.usual = Some(self.usual.map_or(time, |usual| mean(usual, time)));
        if let Some(guess) = task.guess() {
            let work = time * threads as u32;
            let [works, guesses] = self.guessed.unwrap_or([work, guess]);
            self.guessed = Some([mean(works, work), mean(guesses, guess)]);
        }
    }

    pub fn expected(&self, task: &Task, threads: usize) -> Option<Duration> {
        let Some(guess) = task.guess() else { return self.usual };
        let ratio = self.guessed.map_or(1.0, |[works, guesses]| works.div_duration_f64(guesses));
        Duration::try_from_secs_f64(guess.as_secs_f64() * ratio / threads as f64).ok()
    }
}
