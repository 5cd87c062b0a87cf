//! Rule 11: the progress on a disk never goes back, so the power may go between any two operations.
//!
//! It is judged after each one. A peer that did not take up what it had synced is caught at its next checkpoint.

use super::Promise::ProgressKept;
use super::promise::{Checked, require};
use crate::clients::Job;
use crate::world::{Sighting, World};
use protocol::{BlobId, Bytes, JobId, Key, Note, Status, inspect};
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Saved {
    /// Each machine's latest ledgers of each job, if their plan was there too.
    whole: BTreeMap<(usize, JobId), Bytes>,
    /// Jobs that some disk has had as proved or forgotten.
    done: BTreeSet<JobId>,
    /// Where a merge that was broken on purpose has collapsed a node. What lay below it is gone, and is searched again.
    collapsed: BTreeSet<(usize, String)>,
}

impl Saved {
    pub fn see(&mut self, machine: usize, sighting: &Sighting, jobs: &[Job], world: &World) -> Checked {
        match *sighting {
            Sighting::Damaged(_) => self.whole.retain(|&(holder, _), _| holder != machine),
            Sighting::Synced(Key::Job(job)) => self.note_end(machine, job, world),
            Sighting::Synced(Key::Plan(job) | Key::NextPlan(job) | Key::Ledgers(job))
            | Sighting::Deleted(Key::Plan(job) | Key::NextPlan(job) | Key::Ledgers(job))
                // The damage that is still to be seen may have done it.
                if world.peer(machine).is_some() =>
            {
                return self.compare(machine, job, jobs, world);
            }
            Sighting::Noted(Note::Trouble { job: Some(ref job), ref message })
                if is_planted(Flaw::HalfFinishes) && message.contains("without the checker's receipt") =>
            {
                self.collapsed.insert((machine, job.clone()));
            }
            Sighting::Booted => {
                let held: Vec<JobId> = jobs.iter().filter_map(|job| job.id).collect();
                held.iter().for_each(|&job| self.note_end(machine, job, world));
                return held.into_iter().try_for_each(|job| self.compare(machine, job, jobs, world));
            }
            _ => {}
        }
        Ok(())
    }

    fn note_end(&mut self, machine: usize, job: JobId, world: &World) {
        let record = world.machines[machine].disk.get(Key::Job(job)).and_then(|it| inspect::job_record(it));
        let end = record.and_then(|record| record.end);
        self.done.extend(
            matches!(end, Some(Status::Optimal | Status::Infeasible | Status::Forgotten)).then_some(job),
        );
    }

    fn compare(&mut self, machine: usize, id: JobId, jobs: &[Job], world: &World) -> Checked {
        let now = whole(machine, id, world);
        let before = self.whole.remove(&(machine, id));
        self.whole.extend(now.map(|now| ((machine, id), now.clone())));
        let (Some(before), Some(index)) = (before, jobs.iter().position(|job| job.id == Some(id))) else {
            return Ok(());
        };
        let Some(now) = now else {
            let next = |&index: &usize| jobs.iter().position(|job| job.intent.resumes == Some(index));
            let mut line = std::iter::successors(Some(index), next).map(|index| jobs[index].id);
            let is_done = line.any(|job| job.is_none_or(|job| self.done.contains(&job)));
            return require(is_done, ProgressKept, || {
                format!("machine {machine} has lost the progress of {id:?}")
            });
        };
        // What was finished within a gap is stored as a bound, which falls with the cutoff.
        let has_gap =
            world.peer(machine).and_then(|peer| peer.options(id)).is_none_or(|it| it.gap_ppm.is_some());
        let with_codes = !has_gap && !self.collapsed.contains(&(machine, id.to_string()));
        require(inspect::ledgers_cover(now, &before, with_codes), ProgressKept, || {
            format!("machine {machine} has written less progress of {id:?} over more")
        })
    }
}

fn whole(machine: usize, job: JobId, world: &World) -> Option<&Bytes> {
    let disk = &world.machines[machine].disk;
    let ledgers = disk.get(Key::Ledgers(job))?;
    let (plan, _) = inspect::ledgers_record(ledgers)?;
    let mut plans = [Key::Plan(job), Key::NextPlan(job)].into_iter().filter_map(|key| disk.get(key));
    plans.any(|bytes| BlobId::of(bytes) == plan).then_some(ledgers)
}
