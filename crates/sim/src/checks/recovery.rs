//! Promise 5: within 60 seconds of the last fault, live workers spend 90% of their time on new nodes or tasks.

use super::promise::{Checked, Promise, require};
use crate::world::World;
use protocol::Time;
use search::tasks::Name;
use std::collections::BTreeSet;
use std::time::Duration;

const LIMIT: Duration = Duration::from_secs(60);
/// An earlier window proves little, since the rate might yet collapse when old news arrives.
const SETTLED: Duration = Duration::from_secs(35);
const WINDOW: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Recovery {
    window_start: Time,
    useful: Duration,
    /// Those that have been run.
    pub tasks: BTreeSet<Name>,
    /// The last live peer has stopped while its disk was full, so no record may be left of what it did meanwhile.
    pub lost_unsaved_work: bool,
}

impl Recovery {
    pub fn searched(&mut self, time: Duration) {
        self.useful += time;
    }

    pub fn ran_task(&mut self, task: Name, world: &World) {
        if self.tasks.insert(task) {
            self.searched(world.physics.node_time);
        }
    }

    pub fn stopped(&mut self, machine: usize, world: &World) {
        let is_alone = world.live().all(|other| other == machine);
        self.lost_unsaved_work |= is_alone && world.now() < world.machines[machine].disk.full_until;
    }

    /// Whether throughput is back, for a fleet that has more work than it can finish.
    pub fn has_recovered(&mut self, calm_since: Time, world: &World) -> Result<bool, super::promise::Breach> {
        let window = world.now() - self.window_start;
        if window < WINDOW {
            return Ok(false);
        }
        let threads: usize = world.live().map(|machine| world.machines[machine].threads).sum();
        let share = self.useful.as_secs_f64() / (window.as_secs_f64() * threads as f64);
        let counts = self.window_start >= calm_since + SETTLED;
        (self.window_start, self.useful) = (world.now(), Duration::ZERO);
        if counts { in_time(share, world.now() - calm_since).map(|()| share >= 0.9) } else { Ok(false) }
    }
}

fn in_time(share: f64, waited: Duration) -> Checked {
    let next_window_is_in_time = waited + WINDOW <= LIMIT;
    require(share >= 0.9 || next_window_is_in_time, Promise::Recovery, || {
        format!("after {waited:.0?} of calm, workers spend {:.0}% of their time on new nodes", share * 100.0)
    })
}
