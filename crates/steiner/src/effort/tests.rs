use super::lockstep;
use crate::effort::Effort;
use crate::share::{self, Background, Backoff, pool};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[test]
fn no_state_runs_ahead_however_few_threads_come() {
    for threads in [1, 2, 7] {
        let (mut states, steps) = ([0; 5], AtomicUsize::new(0));
        let step = |state: &mut usize, round| {
            assert_eq!((*state, steps.fetch_add(1, Relaxed) / 5), (round, round));
            *state += 1;
        };
        pool(threads).unwrap().install(|| lockstep(&mut states, 500, &mut Effort::new(0, &|| false), step));
        assert_eq!(states, [500; 5]);
    }
}

#[test]
fn no_round_begins_after_an_interruption() {
    let steps = AtomicUsize::new(0);
    let step = |_: &mut (), _| _ = steps.fetch_add(1, Relaxed);
    lockstep(&mut [()], 500, &mut Effort::new(0, &|| steps.load(Relaxed) > 0), step);
    assert_eq!(steps.into_inner(), 1);
}

#[test]
#[should_panic = "in a step"]
fn a_panic_leaves_nobody_waiting() {
    let step = |state: &mut usize, round| assert!(*state != 2 || round != 100, "in a step");
    pool(3).unwrap().install(|| lockstep(&mut [0, 1, 2], 500, &mut Effort::new(0, &|| false), step));
}

#[test]
fn shared_tasks_keep_their_order_and_add_up_their_work() {
    pool(3).unwrap().install(|| {
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let results = effort.share(0..100, |task, effort| effort.spend(task).then_some(task));
        assert_eq!((results, effort.spent()), ((0..100).map(Some).collect(), 4950));
    });
}

#[test]
fn an_interruption_reaches_helpers_after_the_caller_has_ended_its_part() {
    pool(2).unwrap().install(|| {
        let (has_ended, has_begun) = (Cell::new(false), AtomicUsize::new(0));
        let own = |_: &mut Effort| {
            while has_begun.load(Relaxed) == 0 {}
            has_ended.set(true);
        };
        let endless = |effort: &mut Effort| {
            has_begun.store(1, Relaxed);
            while effort.spend(1000) {}
        };
        Effort::new(u64::MAX, &|| has_ended.get()).beside(own, endless);
    });
}

#[test]
fn a_task_in_the_background_stops_when_it_is_dropped() {
    pool(2).unwrap().install(|| {
        drop(Background::start(|stop| while !stop.load(Relaxed) {}));
        let (next, mut backoff) = (Background::start(|_| 7), Backoff::default());
        while next.take() != Some(7) {
            backoff.wait();
        }
    });
}

#[test]
fn pools_aside_do_not_multiply() {
    let mut counts = [0; 2];
    let outer = |_: &_| {
        counts[0] = share::threads();
        share::aside(3, |_| counts[1] = share::threads(), &|| false).unwrap();
    };
    share::aside(3, outer, &|| false).unwrap();
    assert_eq!(counts, [3, 1]);
}
