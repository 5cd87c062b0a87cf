//! Jobs and peers for the tests of many jobs at few threads.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::workload::Subject;
use crate::world::{AMPLE_MEMORY, Damage};
use protocol::{JobId, JobOptions, JobView, Needs, Reply, Request, Status};
use std::time::Duration;

pub const STEP: Duration = Duration::from_millis(50);
/// Two such files fit a peer, and nothing beside them.
pub const LARGE_FILE: Needs = Needs { to_read: AMPLE_MEMORY / 4, to_work: 0 };
pub const SMALL_FILE: Needs = Needs { to_read: 1, to_work: 1 };

/// Its presolve makes no draft, and takes so many steps.
pub fn presolving(steps: u32, file_bytes: usize) -> Subject {
    let mut subject = job(1, file_bytes);
    subject.slow_presolve(steps, steps);
    subject
}

/// It takes half a second, in a presolve and then in a search.
pub fn easy(file_bytes: usize) -> Subject {
    let mut subject = job(7, file_bytes);
    subject.slow_presolve(3, 3);
    subject
}

pub fn lone_peer(threads: usize, subjects: Vec<Subject>) -> Stage {
    let mut fleet = Stage::new(1, 1, STEP, subjects);
    fleet.world.crash(0, Damage::None);
    fleet.world.machines[0].threads = threads;
    fleet.world.boot(0);
    fleet
}

impl Stage {
    /// What a search has of a lone peer's threads in the next seconds.
    pub fn percent_of(&mut self, job: JobId, seconds: u64) -> u64 {
        let before = self.answer_for(job).nodes;
        self.wait(seconds as f64);
        let most = seconds * 1000 / STEP.as_millis() as u64 * self.world.machines[0].threads as u64;
        (self.answer_for(job).nodes - before) * 100 / most
    }

    pub fn add(&mut self, subject: usize, needs: Needs) -> JobId {
        self.add_with(subject, JobOptions { needs, ..options(subject) })
    }

    pub fn add_with(&mut self, subject: usize, options: JobOptions) -> JobId {
        let Reply::Ticket(ticket) = self.ask(0, Request::Ticket) else { panic!("no ticket") };
        let file = self.world.library.subjects[subject].file.clone();
        self.view_after(Request::Submit { ticket, options, file }).job
    }

    pub fn view_after(&mut self, request: Request) -> JobView {
        match self.ask(0, request) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    pub fn answer_for(&mut self, job: JobId) -> JobView {
        self.view_after(Request::Status { job, seen: None })
    }

    #[track_caller]
    pub fn assert_proved_within(&mut self, seconds: f64, jobs: &[JobId]) {
        self.wait(seconds);
        for &job in jobs {
            assert_eq!(self.answer_for(job).status, Status::Optimal);
        }
    }

    pub fn is_open_at(&self, machine: usize, job: JobId) -> bool {
        self.world.peer(machine).is_some_and(|peer| peer.ledgers(job).is_some())
    }
}
