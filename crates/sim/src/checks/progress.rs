//! Rule 11: a stopped job's progress ends up whole and alike on every disk, and a proved or forgotten job's on none.

use super::Promise::ProgressKept;
use super::promise::{Checked, require};
use crate::clients::Job;
use crate::world::{Sighting, World};
use protocol::{BlobId, JobId, Key, Note, Status, inspect};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Progress {
    /// The machines that have stored a job's ledgers since their disks were last damaged.
    holders: BTreeSet<(JobId, usize)>,
    /// Jobs that some peer has known to be proved or forgotten, if only until it crashed.
    done: BTreeSet<String>,
}

impl Progress {
    pub fn see(&mut self, machine: usize, sighting: &Sighting) {
        match sighting {
            Sighting::Synced(Key::Ledgers(job)) => _ = self.holders.insert((*job, machine)),
            Sighting::Damaged(_) => self.holders.retain(|&(_, holder)| holder != machine),
            Sighting::Noted(Note::Ended { job, status }) if is_done(*status) => {
                _ = self.done.insert(job.clone())
            }
            _ => {}
        }
    }

    /// What must come true once every job has ended.
    pub fn at_rest(&self, jobs: &[Job], world: &World) -> Checked {
        for (index, id) in jobs.iter().enumerate().filter_map(|(index, job)| Some((index, job.id?))) {
            let next = |&index: &usize| jobs.iter().position(|job| job.intent.resumes == Some(index));
            let line: Vec<JobId> =
                std::iter::successors(Some(index), next).filter_map(|index| jobs[index].id).collect();
            let has = |machine: usize, key| world.machines[machine].disk.get(key).is_some();
            if world.live().any(|machine| is_of_no_use(machine, &line, world)) {
                let untidy = world.live().find(|&machine| {
                    [Key::Plan, Key::NextPlan, Key::Ledgers].iter().any(|key| has(machine, key(id)))
                });
                require(untidy.is_none(), ProgressKept, || {
                    format!("{id:?} is done, yet machine {untidy:?} keeps its progress")
                })?;
                continue;
            }
            let dropped =
                |&machine: &usize| self.holders.contains(&(id, machine)) && !has(machine, Key::Ledgers(id));
            let dropped = world.live().find(dropped);
            let was_done = line.iter().any(|job| self.done.contains(&job.to_string()));
            require(dropped.is_none() || was_done, ProgressKept, || {
                format!("machine {dropped:?} deleted the ledgers of {id:?}")
            })?;
            let copies: Vec<_> = world.live().map(|machine| fingerprint(machine, id, world)).collect();
            require(copies.iter().all(|copy| *copy == copies[0]), ProgressKept, || {
                format!("the live disks differ on {id:?}: {copies:?}")
            })?;
        }
        Ok(())
    }
}

fn is_done(status: Status) -> bool {
    matches!(status, Status::Optimal | Status::Infeasible | Status::Forgotten)
}

/// The progress of the line's first job, by this disk. It passes over a forgotten job in the middle.
fn is_of_no_use(machine: usize, line: &[JobId], world: &World) -> bool {
    let record = |&job| inspect::job_record(world.machines[machine].disk.get(Key::Job(job))?);
    let ends = Vec::from_iter(line.iter().map(|job| Some(record(job)?.end)));
    let last = ends.iter().rposition(Option::is_some);
    ends.iter().enumerate().any(|(place, end)| match end.flatten() {
        Some(Status::Forgotten) => place == 0 || Some(place) == last,
        end => end.is_some_and(is_done),
    })
}

/// Of the ledgers on the disk, if they and their plan are intact.
fn fingerprint(machine: usize, job: JobId, world: &World) -> Option<u64> {
    let disk = &world.machines[machine].disk;
    let (plan, fingerprint) = inspect::ledgers_record(disk.get(Key::Ledgers(job))?)?;
    (BlobId::of(disk.get(Key::Plan(job))?) == plan).then_some(fingerprint)
}
