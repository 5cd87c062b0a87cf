//! Once it is calm every peer catches up, unless no live disk has ever held the fleet's jobs.

use crate::world::World;
use protocol::{Key, NotReady};

/// A live machine that should catch up and has not, and its reason.
pub(crate) fn still_catching_up(world: &World) -> Option<(usize, NotReady)> {
    use NotReady::{Checking, Comparing, Fetching, Lacking, NoSource, Saving, SilentSeed, SilentSite};
    let has_source = world.live().any(|machine| world.machines[machine].disk.get(Key::Filled).is_some());
    let mut reasons =
        world.live().filter_map(|machine| Some((machine, world.peer(machine)?.readiness().err()?)));
    reasons.find(|(_, why)| match why {
        Checking | Comparing | Fetching(_) | Lacking { .. } | Saving(_) => true,
        NoSource | SilentSite | SilentSeed(_) => has_source,
        _ => false,
    })
}
