//! One checker for each promise. They are run after every step, and each fails with a sentence.

mod changes;
mod completion;
mod coverage;
mod durability;
mod lost_disks;
mod majority;
mod optimum;
mod progress;
mod promise;
mod readiness;
mod reads;
mod recovery;
mod saved;

pub use promise::{Promise, Violation};
pub(crate) use readiness::still_catching_up;
pub(crate) use recovery::Recovery;

use crate::clients::{Ask, Call, Job};
use crate::world::{Sighting, World};
use changes::Changes;
use coverage::Coverage;
use durability::Durability;
use majority::Majority;
use progress::Progress;
pub(crate) use promise::{Checked, require};
use protocol::{Obstacle, Reply, Status};
use reads::Reads;
use saved::Saved;

#[derive(Default)]
pub(crate) struct Checks {
    pub changes: Changes,
    pub coverage: Coverage,
    pub durability: Durability,
    pub majority: Majority,
    pub progress: Progress,
    pub reads: Reads,
    pub recovery: Recovery,
    saved: Saved,
}

impl Checks {
    pub fn sighting(&mut self, machine: usize, sighting: &Sighting, jobs: &[Job], world: &World) -> Checked {
        self.progress.see(machine, sighting);
        self.saved.see(machine, sighting, jobs, world)?;
        if let Sighting::Booted = sighting {
            self.changes.booted(machine, world);
        }
        self.majority.see(machine, sighting, world);
        match sighting {
            Sighting::Acted => {
                self.coverage.ledgers(machine, jobs, world)?;
            }
            Sighting::Damaged(damage) => {
                self.changes.damaged(machine, world);
                self.durability.damaged(machine, world);
                self.reads.lost_disks.damaged(machine, *damage);
            }
            Sighting::Stopped => self.recovery.stopped(machine, world),
            Sighting::Booted => self.reads.lost_disks.booted(machine, world),
            Sighting::Synced(key) => {
                if let protocol::Key::Job(job) = *key {
                    self.changes.synced(machine, job, world);
                }
                self.durability.synced(machine, *key, world);
            }
            Sighting::Deleted(protocol::Key::File(job)) => self.durability.file_deleted(*job, jobs, world)?,
            Sighting::Noted(note) => {
                self.reads.lost_disks.noted(note);
                completion::note(note, jobs, world)?;
            }
            &Sighting::Searched { time, job, repeated, repeated_exactly: false } => {
                // What a predecessor finished only within its gap is new to a job that has none (rule 2).
                let is_exact = |known: &Job| known.id == job && known.intent.options.gap_ppm.is_none();
                if !repeated || jobs.iter().any(is_exact) {
                    self.recovery.searched(time);
                }
            }
            &Sighting::RanTask(task) => self.recovery.ran_task(task, world),
            Sighting::Misbehaved(how) => {
                return Err((Promise::Contract, format!("machine {machine}: {how}")));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn reply(&mut self, call: Call, reply: &Reply, jobs: &[Job], world: &World) -> Checked {
        let (job, subject) = (&jobs[call.job], &world.library.subjects[call.job]);
        match reply {
            Reply::File(_, file) => {
                require(*file == subject.file, Promise::Durable, || "the file has changed".into())?
            }
            Reply::List(listed) | Reply::PartialList { jobs: listed, .. } => {
                let is_known = |(id, _): &(_, _)| jobs.iter().any(|job| job.id == Some(*id));
                require(listed.iter().all(is_known), Promise::NeverWorse, || {
                    "a job is listed that nobody submitted".into()
                })?;
            }
            Reply::Job(view) => {
                optimum::answer(view, subject)?;
                completion::status(view.status, call.job, job, world)?;
                self.durability.answer(view, world)?;
                if matches!(call.ask, Ask::Submit) {
                    self.durability.submission(view.job, call.sent_at, world)?;
                }
            }
            Reply::Withheld(Obstacle::AwaitingSecondSite, _) => {
                completion::status(Status::Optimal, call.job, job, world)?
            }
            _ => {}
        }
        self.changes.reply(call, reply, jobs, &self.reads.lost_disks, world)?;
        self.reads.reply(call, reply, jobs, world)
    }
}
