use super::*;
use crate::{Note, Stats};

/// A machine of two threads that lives for 10 s, and has used 7 s of them by then.
fn machine(peer: usize, notes: Vec<(Seconds, Note)>) -> Boot {
    let stats = |cpu_micros| Stats { threads: 2, cpu_micros, ..Stats::default() };
    Boot {
        peer,
        life: 0.0..10.0,
        stats: vec![(0.0, stats(0)), (10.0, stats(7_000_000))],
        notes,
        ..Boot::default()
    }
}

fn submitted(job: &str) -> Note {
    Note::Submitted {
        job: job.into(),
        name: job.into(),
        bytes: 1,
        upload_micros: 500_000,
        check_micros: 250_000,
    }
}

fn presolve(cpu_micros: u64) -> Note {
    Note::Began { lap: 0, step: Step::Presolve, job: "map".into(), cpu_micros }
}

#[test]
fn every_second_of_a_thread_goes_to_one_use() {
    let notes = vec![
        (1.0, submitted("map")),
        (3.0, presolve(1_500_000)),
        (7.0, Note::Finished { lap: 0, cpu_micros: 7_000_000 }),
        (7.0, Note::Ended { job: "map".into() }),
        (8.0, Note::Answered { job: "map".into() }),
    ];
    let boots = [machine(0, notes)];
    let batch = Batch::new(&boots).unwrap();
    let mut shares = batch.shares(batch.ninety_percent()).0;
    shares.retain(|_, seconds| *seconds > 0.0);
    let expected = [
        (Use::Solving, 5.5),
        (Use::Reading, 1.5),
        (Use::WaitingForTheFile, 3.0),
        (Use::WaitingInPresolve, 2.5),
        (Use::WaitingForWork, 3.5),
    ];
    assert_eq!(shares, expected.into());
    let ends = Vec::from_iter(batch.phases().into_iter().flat_map(|phase| phase.jobs));
    assert_eq!(ends, [0.75, 1.0, 3.0, 7.0, 7.0, 8.0]);
}

#[test]
fn a_death_cuts_a_step_short_and_earlier_jobs_are_left_out() {
    let mut dead = machine(0, vec![(0.5, submitted("earlier")), (1.0, submitted("map")), (2.0, presolve(0))]);
    dead.life.end = 4.0;
    let heir = machine(1, vec![(6.0, presolve(0)), (9.0, Note::Finished { lap: 0, cpu_micros: 6_000_000 })]);
    let boots = [dead, heir];
    let batch = Batch::new(&boots).unwrap();
    let [job] = &batch.jobs[..] else { panic!("one job began after time 0") };
    let turns = Vec::from_iter(job.steps(Step::Presolve).map(|span| (span.time.clone(), span.is_whole)));
    assert_eq!((turns, job.done(), batch.end), (vec![(2.0..4.0, false), (6.0..9.0, true)], None, 10.0));
}
