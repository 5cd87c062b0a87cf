//! Promise 4 and rule 8: whatever is acknowledged was first synced at two sites, and so was its file.

use super::Promise::Durable;
use super::promise::{Breach, Checked, require};
use crate::clients::{Job, has_ended};
use crate::world::World;
use protocol::{BlobId, JobId, JobView, Key, Site, Status, inspect};
use search::Cost;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Durability {
    /// Everything that any disk has ever held of each job: its site, its best cost, and how it ended.
    copies: BTreeMap<JobId, BTreeSet<(Site, Cost, Option<u8>)>>,
    /// The sites that have ever had each job's record and file on one disk.
    files: BTreeSet<(JobId, Site)>,
    /// The machines that have stored a job since their disks were last damaged.
    holders: BTreeSet<(JobId, usize)>,
    pub saw_damage: bool,
}

impl Durability {
    pub fn synced(&mut self, machine: usize, key: Key, world: &World) {
        let (Key::Job(job) | Key::File(job)) = key else { return };
        let (site, disk) = (world.machines[machine].id.site, &world.machines[machine].disk);
        if let Some(stored) = disk.get(Key::Job(job)).and_then(|record| inspect::job_record(record)) {
            self.copies.entry(job).or_default().insert((site, stored.cost, stored.end.map(strength)));
        }
        if held(machine, job, world).is_some() {
            self.files.insert((job, site));
            self.holders.insert((job, machine));
        }
    }

    /// Otherwise a power cut could leave a job that lives on with no file at any peer.
    pub fn file_deleted(&self, job: JobId) -> Checked {
        let mut copies = self.copies.get(&job).into_iter().flatten();
        require(copies.any(|copy| copy.2 == Some(strength(Status::Forgotten))), Durable, || {
            format!("the file of {job} was deleted before any disk had the job as forgotten")
        })
    }

    pub fn damaged(&mut self, machine: usize) {
        self.saw_damage = true;
        self.holders.retain(|&(_, holder)| holder != machine);
    }

    pub fn answer(&self, view: &JobView, world: &World) -> Checked {
        let cost = view.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        let end = has_ended(view.status).then(|| strength(view.status));
        let copies = self.copies.get(&view.job).into_iter().flatten();
        let forgotten = Some(strength(Status::Forgotten));
        let enough = copies.filter(|copy| copy.2 == forgotten || (copy.1 <= cost && copy.2 >= end));
        let sites: BTreeSet<Site> = enough.map(|copy| copy.0).collect();
        require(sites.len() >= sites_needed(world), Durable, || {
            format!("{:?} at {cost} was acknowledged, but is synced only at the sites {sites:?}", view.status)
        })?;
        let files =
            Vec::from_iter(self.files.range((view.job, 0)..=(view.job, Site::MAX)).map(|copy| copy.1));
        require(files.len() >= sites_needed(world), Durable, || {
            format!("{:?} was acknowledged, but its file is synced only at the sites {files:?}", view.status)
        })
    }

    /// Whether no live machine's disk holds an acknowledged job. Every copy must have met with a disaster.
    pub fn is_lost(&self, job: &Job, world: &World) -> Result<bool, Breach> {
        let Some(id) = job.id.filter(|_| job.acknowledged) else { return Ok(false) };
        if world.live().any(|machine| held(machine, id, world).is_some()) {
            return Ok(false);
        }
        let holder = world.live().find(|&machine| self.holders.contains(&(id, machine)));
        require(holder.is_none() || job.forget_sent, Durable, || {
            format!("{id} is on no disk, yet machine {holder:?} stored it and lost nothing")
        })
        .map(|()| true)
    }
}

fn sites_needed(world: &World) -> usize {
    usize::from(world.physics.sites).min(2)
}

/// The job's record, if the disk has it and its file, both intact.
pub(super) fn held(machine: usize, job: JobId, world: &World) -> Option<inspect::Stored> {
    let disk = &world.machines[machine].disk;
    let stored = inspect::job_record(disk.get(Key::Job(job))?)?;
    let has_file = || disk.get(Key::File(job)).is_some_and(|file| BlobId::of(file) == stored.file);
    (stored.end == Some(Status::Forgotten) || has_file()).then_some(stored)
}

/// An end may only be replaced by a stronger one (rule 7).
pub(super) fn strength(status: Status) -> u8 {
    match status {
        Status::Queued | Status::Running => 0,
        Status::TimeLimit | Status::Failed => 1,
        Status::Cancelled => 2,
        Status::Optimal | Status::Infeasible => 3,
        Status::Forgotten => 4,
    }
}
