//! Steps of some microseconds that several threads take together.
//!
//! Waking a thread would take longer than a step, so they spin. But a barrier that needs every thread would hang if
//! the pool had other work. So each state has a thread of its own only if one comes, and anyone may take its step.

use super::Effort;
use crate::share::{Backoff, lock};
use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

#[derive(Default)]
#[repr(align(128))] // Threads that write to one cache line would slow each other.
struct Apart<T>(T);

struct Slot<'a, State> {
    /// The steps that have begun.
    begun: Apart<AtomicUsize>,
    has_thread: Apart<AtomicBool>,
    state: Apart<Mutex<&'a mut State>>,
}

/// Ends the others' loops, also in a panic.
struct Leaving<'a>(&'a AtomicBool);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Steps each state in each round, and begins no round before the last has ended. An interruption ends it anywhere.
pub(crate) fn lockstep<State: Send>(
    states: &mut [State],
    rounds: usize,
    effort: &mut Effort,
    step: impl Fn(&mut State, usize) + Sync,
) {
    let slot = |state| Slot {
        begun: Apart::default(),
        has_thread: Apart::default(),
        state: Apart(Mutex::new(state)),
    };
    let slots: Vec<_> = states.iter_mut().map(slot).collect();
    let (ended, is_over, arrivals) =
        (Apart(AtomicUsize::new(0)), Apart(AtomicBool::new(false)), AtomicUsize::new(0));
    let take_part = |effort: &mut Effort| {
        let (_leaving, own) = (Leaving(&is_over.0), arrivals.fetch_add(1, Relaxed));
        slots[own].has_thread.0.store(true, Relaxed);
        let try_step = |slot: &Slot<State>, round: usize| {
            let begun = &slot.begun.0;
            if begun.load(Relaxed) == round
                && begun.compare_exchange(round, round + 1, AcqRel, Relaxed).is_ok()
            {
                step(&mut lock(&slot.state.0), round);
                ended.0.fetch_add(1, Release);
            }
        };
        let round_now = || ended.0.load(Acquire) / slots.len();
        while let round = round_now()
            && round < rounds
            && !effort.interrupted()
        {
            try_step(&slots[own], round);
            let others = || slots[own..].iter().chain(&slots[..own]);
            others().filter(|slot| !slot.has_thread.0.load(Relaxed)).for_each(|slot| try_step(slot, round));
            let mut backoff = Backoff::default();
            while round_now() == round {
                if is_over.0.load(Relaxed) {
                    return;
                }
                backoff.wait();
                if backoff.has_spun() {
                    others().for_each(|slot| try_step(slot, round));
                }
            }
        }
    };
    effort.with_helpers(slots.len().saturating_sub(1), take_part, take_part);
}
