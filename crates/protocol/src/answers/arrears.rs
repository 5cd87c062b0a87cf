//! A keeper's [`Floors`], and how it works them off. The catalog brings it all but the trees of running jobs.

use super::floors::Floors;
use super::holdings::listed;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::Flooring;
use crate::base::outbox::Outbox;
use crate::base::verdict::Mark;
use crate::spread::patches;
use crate::truth::{Job, Jobs};
use crate::{JobId, Time};
use rand::seq::IteratorRandom;

#[derive(Default)]
pub struct Arrears {
    floors: Floors,
    /// It counts the changes that the disk must follow. That one floor of many was reached is none.
    version: u64,
    /// When a floor was last reached, or else laid where there was none.
    last_step: Time,
    /// The round of the last recovery that lifted them. A repeat of its question must not lift those that it has laid since.
    lifted_in: Option<u64>,
    /// Until it has compared its jobs with its neighbours', this peer takes none for lost.
    pub has_caught_up: bool,
}

impl Arrears {
    pub fn new(floors: Floors, out: &Outbox) -> Self {
        Self { floors, last_step: out.now(), ..Self::default() }
    }

    pub fn floors(&self) -> &Floors {
        &self.floors
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn on_flooring(&mut self, round: u64, flooring: &Flooring, jobs: &mut Jobs, out: &Outbox) {
        if self.floors.is_empty() {
            self.last_step = out.now();
        }
        match flooring {
            Flooring::Lay(marks) => {
                for &(id, mark) in marks {
                    let is_held =
                        jobs.wake(id).and_then(|job| listed(job)).is_some_and(|held| held.covers(mark));
                    self.version += u64::from(!is_held && self.floors.raise(id, mark));
                }
            }
            Flooring::Lift if self.lifted_in.replace(round) != Some(round) => {
                self.version += u64::from(!std::mem::take(&mut self.floors).is_empty());
            }
            Flooring::Lift => {}
        }
    }

    pub fn holds_back(&self, job: &Job) -> bool {
        self.floors.is_above(job.id, listed(job))
    }

    /// Returns whether the job's record is about to reach its floor.
    pub fn advance_job(&mut self, job: &mut Job, out: &mut Outbox) -> bool {
        let Some(floor) = self.floors.get(job.id) else { return false };
        job.on_handed_over();
        job.assemble_if_short_of(floor, out);
        if listed(job).is_some_and(|held| held.covers(floor)) {
            self.floors.remove(job.id);
            (self.version, self.last_step) = (self.version + u64::from(self.floors.is_empty()), out.now());
        }
        self.holds_back(job) && job.verdict().mark().covers(floor)
    }

    /// Once a beat. A tree that presolve has found is only where it was polled.
    pub fn ask_for_trees(&self, epochs: &Epochs, jobs: &Jobs, out: &mut Outbox) {
        let is_short =
            |job: &&Job| self.floors.get(job.id).is_some_and(|floor| !job.verdict().mark().covers(floor));
        for job in jobs.running().filter(is_short) {
            if let Some(keeper) = epochs.all().flat_map(Epoch::keepers).choose(&mut out.rng) {
                out.send(keeper.peer, patches::request(job.id, patches::bases(job)));
            }
        }
    }

    /// Whether it is no use waiting for this job, for which the keepers list that mark.
    pub fn despairs_of(&self, job: JobId, listed: Option<Mark>, out: &Outbox) -> bool {
        let has_stalled = self.floors.get(job).is_some() && self.has_stalled(out);
        self.has_caught_up && (has_stalled || listed.is_some_and(Mark::is_of_lost_job))
    }

    fn has_stalled(&self, out: &Outbox) -> bool {
        out.since(self.last_step) > out.timing.stranded()
    }

    pub fn is_copying(&self, out: &Outbox) -> bool {
        !self.floors.is_empty() && !self.is_stranded(out)
    }

    /// Whether it has floors that nobody seems able to reach. Every copy of their verdicts may be lost.
    pub fn is_stranded(&self, out: &Outbox) -> bool {
        !self.floors.is_empty() && (self.has_stalled(out) || self.floors.has_lost_job())
    }
}
