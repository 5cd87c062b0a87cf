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
    /// Its last task.
    pub finished: Time,
    /// Its last wide one, whose state it may be keeping for the next on that place.
    pub finished_wide: Option<Time>,
    held: BTreeMap<Name, Lease>,
    /// Sums over those, which are asked for after every output: their threads, those of the wide ones, and their bytes.
    sums: [usize; 3],
}

pub struct Lease {
    pub given: Time,
    pub renewed: Time,
    pub threads: usize,
    /// Of its inputs, if it is a long task.
    bytes: usize,
}

impl Lease {
    fn terms(&self) -> [usize; 3] {
        [self.threads, if self.threads > 1 { self.threads } else { 0 }, self.bytes]
    }
}

impl Helper {
    pub fn held(&self) -> &BTreeMap<Name, Lease> {
        &self.held
    }

    /// The threads of its wide tasks.
    pub fn wide_load(&self) -> usize {
        self.sums[1]
    }

    /// Whether it is likely to be wanted as a wide task's home.
    pub fn is_spoken_for(&self, out: &Outbox) -> bool {
        self.finished_wide.is_some_and(|at| out.since(at) < out.timing.block_kept())
    }

    /// Of the inputs of its long tasks.
    pub fn bytes(&self) -> usize {
        self.sums[2]
    }

    /// The threads that its tasks take. One that wants several starts as soon as one is free, so this can be more than it has.
    pub fn load(&self) -> usize {
        self.sums[0]
    }

    /// Whether it has fewer than so many tasks for each thread. None waits for the threads of a wide one, which end late.
    pub fn has_room(&self, depth: usize) -> bool {
        let [all, wide, _] = self.sums;
        all - wide < depth * self.threads.saturating_sub(wide)
    }

    /// How well it would serve a task that wants so many threads: at once, and when its other tasks have ended.
    pub fn room_for(&self, threads: usize) -> (usize, usize) {
        (self.threads.saturating_sub(self.load()).min(threads), self.threads.min(threads))
    }

    pub fn hold(&mut self, task: &Task, out: &Outbox) {
        let threads = task.threads().min(self.threads).max(1);
        let bytes = task.guess().map_or(0, |_| input_bytes(task));
        let lease = Lease { given: out.now(), renewed: out.now(), threads, bytes };
        self.release(task.name());
        self.sums.iter_mut().zip(lease.terms()).for_each(|(sum, term)| *sum += term);
        self.held.insert(task.name(), lease);
    }

    pub fn renew(&mut self, task: Name, out: &Outbox) {
        self.held.entry(task).and_modify(|lease| lease.renewed = out.now());
    }

    pub fn release(&mut self, task: Name) -> Option<Lease> {
        let lease = self.held.remove(&task)?;
        self.sums.iter_mut().zip(lease.terms()).for_each(|(sum, term)| *sum -= term);
        Some(lease)
    }
}

pub fn input_bytes(task: &Task) -> usize {
    task.inputs().iter().map(|block| block.bytes().len()).sum()
}

/// Running means of the time from giving a task to having its output.
#[derive(Default)]
pub struct Pace {
    /// Of the present batch.
    pub usual: Option<Duration>,
    /// Of the tasks that came with a guess, on all their threads together, and of those guesses.
    guessed: Option<[Duration; 2]>,
    /// Of the bytes of their outputs, and of their inputs.
    sizes: Option<[f64; 2]>,
}

impl Pace {
    pub fn note(&mut self, task: &Task, time: Duration, threads: usize, output: usize) {
        let mean = |old: Duration, new| (old * (TASKS_PER_MEAN - 1) + new) / TASKS_PER_MEAN;
        self.usual = Some(self.usual.map_or(time, |usual| mean(usual, time)));
        if let Some(guess) = task.guess() {
            let work = time * threads as u32;
            let [works, guesses] = self.guessed.unwrap_or([work, guess]);
            self.guessed = Some([mean(works, work), mean(guesses, guess)]);
            let new = [output as f64, input_bytes(task) as f64];
            let old = self.sizes.unwrap_or(new);
            self.sizes = Some([0, 1].map(|at| old[at] + (new[at] - old[at]) / f64::from(TASKS_PER_MEAN)));
        }
    }

    /// The bytes of output of long tasks with so many of input. Until one has ended they are taken to be as many.
    pub fn expected_output(&self, input: usize) -> f64 {
        input as f64 * self.sizes.map_or(1.0, |[outputs, inputs]| outputs / inputs.max(1.0))
    }

    pub fn expected(&self, task: &Task, threads: usize) -> Option<Duration> {
        let Some(guess) = task.guess() else { return self.usual };
        let ratio = self.guessed.map_or(1.0, |[works, guesses]| works.div_duration_f64(guesses));
        Duration::try_from_secs_f64(guess.as_secs_f64() * ratio / threads as f64).ok()
    }
}

#[test]
fn no_task_is_queued_for_the_threads_of_a_wide_one() {
    let (mut helper, out) = (Helper { threads: 8, ..Helper::default() }, Outbox::for_test(0, 0));
    helper.hold(&Task::new("city", Vec::new()).wanting(7), &out);
    for window in ["a", "b", "c"] {
        assert!(helper.has_room(3));
        helper.hold(&Task::new(window, Vec::new()), &out);
    }
    assert!(!helper.has_room(3));
}
