//! A variant takes over the outputs of an earlier job's tasks. Each takes 100 ms, and a wrong one gives a wrong answer.

use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{JobId, Note, Request, Status};
use search::flaws::{Flaw, plant};
use search::synthetic::Synthetic;
use std::time::Duration;

const TASKS: usize = 600;
const ORIGINAL: usize = 0;
/// It has one more task.
const VARIANT: usize = 1;
/// Its tasks differ from the original's only in the block that they share.
const STRANGER: usize = 2;

/// Three sites, the last peer of whose first has proved the original.
fn fleet(peers_per_site: usize) -> (Stage, JobId) {
    let subject = |(tiles, plan_bytes): (usize, _)| {
        Subject::synthetic(Synthetic { tiles: tiles as u64, plan_bytes, ..Synthetic::new(1, 2) }, 1, 0)
    };
    let subjects = [(TASKS, 8), (TASKS + 1, 8), (TASKS, 16)].map(subject).into();
    let mut fleet = Stage::new(3, peers_per_site, Duration::from_millis(100), subjects);
    let (job, status, ran) = fleet.solve(peers_per_site - 1, ORIGINAL);
    assert!(status == Status::Optimal && ran >= TASKS);
    (fleet, job)
}

impl Stage {
    /// Returns the job, its end, and how many tasks were run.
    fn solve(&mut self, rank: usize, subject: usize) -> (JobId, Status, usize) {
        let job = self.submit(self.ranked[rank], subject..subject + 1)[0];
        self.wait(45.0);
        let end = self.log.iter().find_map(|(.., seen)| match seen {
            Sighting::Noted(Note::Ended { job: id, status }) if *id == job.to_string() => Some(*status),
            _ => None,
        });
        let ran = self.log.iter().filter(|(.., seen)| matches!(seen, Sighting::RanTask(_)));
        (job, end.expect("it has not ended"), ran.count())
    }
}

#[test]
fn a_variant_runs_few_tasks_at_whichever_peer_it_is_planned() {
    for rank in 0..9 {
        let (_, status, ran) = fleet(3).0.solve(rank, VARIANT);
        assert!(status == Status::Optimal && (1..TASKS / 20).contains(&ran), "{ran} at {rank}");
    }
}

#[test]
fn a_leaf_reuses_what_another_leaf_has_planned() {
    let (_, status, ran) = fleet(24).0.solve(22, VARIANT);
    assert!(status == Status::Optimal && ran < TASKS / 10, "{ran}");
}

#[test]
fn outputs_that_died_with_their_gateway_are_made_again() {
    let (mut fleet, _) = fleet(3);
    fleet.world.crash(fleet.ranked[0], Damage::Wiped);
    assert_eq!(fleet.solve(2, VARIANT).1, Status::Optimal);
}

#[test]
fn another_job_gets_no_output_unless_names_omit_an_input() {
    for (flaw, is_proved) in [(None, true), (Some(Flaw::NamesOmitAnInput), false)] {
        plant(flaw);
        assert_eq!(fleet(3).0.solve(1, STRANGER).1 == Status::Optimal, is_proved);
    }
}

#[test]
fn a_forgotten_job_leaves_no_outputs() {
    for flaw in [None, Some(Flaw::OutputsOutliveForget)] {
        plant(flaw);
        let (mut fleet, job) = fleet(3);
        fleet.ask(fleet.ranked[4], Request::Forget { job });
        fleet.wait(5.0);
        assert_eq!(fleet.solve(1, VARIANT).2 > TASKS, flaw.is_none());
    }
}
