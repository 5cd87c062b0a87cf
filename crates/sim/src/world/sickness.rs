//! Machines that fail at their work, and the supervisor that restarts those that die of it.

use super::machine::{Sickness, Symptom};
use super::{Damage, Happening, World};
use protocol::{Assignment, Death, Event};
use search::Failure;
use std::time::Duration;

impl World {
    /// How this piece of work fails, if it does. The process may be gone afterwards.
    pub(super) fn fall_ill(&mut self, machine: usize, work: &Assignment, is_load: bool) -> Option<Failure> {
        let Sickness { symptom, percent, job } = self.machines[machine].sickness?;
        let (is_exposed, message) = match symptom {
            Symptom::Panics => (true, "the solver panicked"),
            Symptom::NoThreads => (work.is_presolve(), "cannot start presolve's threads"),
            Symptom::NoMemory => (!is_load, "out of memory"),
            Symptom::NoMemoryToLoad => (true, "out of memory"),
        };
        if !(is_exposed && job.is_none_or(|job| job == work.job) && self.dice.percent(percent)) {
            return None;
        }
        if matches!(symptom, Symptom::NoMemory | Symptom::NoMemoryToLoad) {
            self.abort(machine, work, message);
        }
        Some(Failure(message.into()))
    }

    fn abort(&mut self, index: usize, work: &Assignment, cause: &str) {
        let machine = &mut self.machines[index];
        let threads = machine.process.iter().flat_map(|process| &process.threads);
        let busy = threads.filter(|thread| thread.task.is_some());
        let during = busy.filter_map(|thread| thread.assignment.clone()).chain([work.clone()]).collect();
        let mut deaths = std::mem::take(&mut machine.deaths);
        deaths.push(Death { cause: cause.into(), during });
        self.crash(index, Damage::None);
        self.machines[index].deaths = deaths;
        let delay = self.dice.up_to(Duration::from_secs(1));
        self.agenda.after(delay, Happening::Restart { machine: index, life: self.machines[index].life });
    }

    pub(super) fn tell_of_deaths(&mut self, machine: usize) {
        let deaths = self.machines[machine].deaths.clone();
        if !deaths.is_empty() {
            self.tell(machine, Event::Died(deaths));
        }
    }
}
