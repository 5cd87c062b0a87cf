//! Promise 4 and rule 8: whatever is acknowledged was first synced, with its file, at two sites.

use super::Promise::Durable;
use super::promise::{Breach, Checked, require};
use crate::clients::{Job, has_ended};
use crate::workload::unrounded;
use crate::world::World;
use protocol::{BlobId, Digest, JobId, JobView, Key, Site, Status, Time, inspect};
use search::Cost;
use std::collections::{BTreeMap, BTreeSet};

/// What the one that is shown costs, before any rounding, and its digest.
type Tree = (Cost, Option<Digest>);
type Held = (Site, Cost, Option<u8>, Tree);

#[derive(Default)]
pub(crate) struct Durability {
    /// Everything that any disk has ever held of each job: its site, its best cost, how it ended, and its tree.
    copies: BTreeMap<JobId, BTreeSet<Held>>,
    /// When each site last lost a disk that had the job with its file.
    lost: BTreeMap<(JobId, Site), Time>,
    /// The machines that have stored a job since their disks were last damaged.
    holders: BTreeSet<(JobId, usize)>,
    /// Those that hold it now, which a damaged one may.
    intact: BTreeSet<(JobId, usize)>,
    pub saw_damage: bool,
}

impl Durability {
    pub fn synced(&mut self, machine: usize, key: Key, world: &World) {
        if let Key::Job(job) | Key::File(job) = key
            && let Some(stored) = held(machine, job, world)
        {
            let tree = (stored.unrounded.map_or(stored.cost, |cost| cost.0[3]), stored.tree);
            let copy = (world.machines[machine].id.site, stored.cost, stored.end.map(strength), tree);
            self.copies.entry(job).or_default().insert(copy);
            self.holders.insert((job, machine));
            self.intact.insert((job, machine));
        }
    }

    /// Otherwise a power cut could leave a job that lives on with no file at any peer.
    /// A file is also swept, if its job was never acknowledged or has no record left.
    pub fn file_deleted(&self, job: JobId, jobs: &[Job], world: &World) -> Checked {
        let mut records = world.machines.iter().filter_map(|machine| machine.disk.get(Key::Job(job)));
        let lives_on = jobs.iter().any(|it| it.id == Some(job) && it.acknowledged)
            && records.any(|record| protocol::is_intact(record));
        require(self.was_forgotten(job) || !lives_on, Durable, || {
            format!("the file of {job} was deleted before any disk had the job as forgotten")
        })
    }

    pub fn damaged(&mut self, machine: usize, world: &World) {
        self.saw_damage = true;
        self.holders.retain(|&(_, holder)| holder != machine);
        for &job in self.copies.keys() {
            if held(machine, job, world).is_some() {
                self.intact.insert((job, machine));
            } else if self.intact.remove(&(job, machine)) {
                self.lost.insert((job, world.machines[machine].id.site), world.now());
            }
        }
    }

    pub fn answer(&self, view: &JobView, world: &World) -> Checked {
        let cost = view.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        let end = has_ended(view.status).then(|| strength(view.status));
        let copies = self.copies.get(&view.job).into_iter().flatten();
        let forgotten = Some(strength(Status::Forgotten));
        let price = view.cheapest.as_ref().map_or(cost, |tree| unrounded(tree.cost, &tree.bytes));
        let shown = view.cheapest.as_ref().or(view.best.as_ref()).map(|tree| Digest::of(&tree.bytes));
        let has_tree = |(theirs, tree): Tree| theirs < price || tree == shown;
        let enough = copies
            .filter(|copy| copy.2 == forgotten || (copy.1 <= cost && copy.2 >= end && has_tree(copy.3)));
        let sites: BTreeSet<Site> = enough.map(|copy| copy.0).collect();
        require(sites.len() >= sites_needed(world), Durable, || {
            format!("{:?} at {cost} was acknowledged, but is synced only at the sites {sites:?}", view.status)
        })
    }

    /// A submission that was sent then must not rest on copies that were gone by then.
    pub fn submission(&self, job: JobId, sent_at: Time, world: &World) -> Checked {
        let site_of = |machine: usize| world.machines[machine].id.site;
        let has_held = |&machine: &usize| {
            self.lost.get(&(job, site_of(machine))) >= Some(&sent_at) || held(machine, job, world).is_some()
        };
        let sites = BTreeSet::from_iter((0..world.machines.len()).filter(has_held).map(site_of));
        require(sites.len() >= sites_needed(world) || self.was_forgotten(job), Durable, || {
            format!("a submission was acknowledged while only the sites {sites:?} had its file")
        })
    }

    fn was_forgotten(&self, job: JobId) -> bool {
        self.copies.get(&job).into_iter().flatten().any(|copy| copy.2 == Some(strength(Status::Forgotten)))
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
