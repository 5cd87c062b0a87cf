//! What the seeds would not miss, such as what the protocol does to save time and traffic.

mod absences;
mod batches;
mod bounds;
mod catching_up;
mod checksums;
mod copies;
mod deputies;
mod detours;
mod drafting;
mod easy_jobs;
mod ending;
mod feeding;
mod flaws;
mod fleet_shares;
mod forgetting;
mod founding;
mod ghosts;
mod handovers;
mod health;
mod heirs;
mod keepers;
mod large_files;
mod large_trees;
mod late;
mod leaves;
mod leftovers;
mod majorities;
mod maps;
mod membership;
mod memory;
mod old_disks;
mod outgrown;
mod pace;
mod placing;
mod planners;
mod power_cuts;
mod priority;
mod queueing;
mod quorum;
mod receipts;
mod recoveries;
mod refilling;
mod replanning;
mod resuming;
mod returning;
mod reuse;
mod rolling;
mod rooms;
mod shares;
mod sick;
mod slow_files;
mod spoilt_disks;
mod stage;
mod starting;
mod starved;
mod storing;
mod thin_links;
mod ties;
mod tiles;
mod transcripts;
mod turns;
mod unequal_machines;
mod uploading;
mod wiping;

use crate::world::Physics;
use protocol::{Site, Timing};
use std::time::Duration;

/// Every node takes the same time, and the disks are fast.
fn steady(sites: Site, node_time: Duration) -> Physics {
    Physics {
        sites,
        timing: Timing::default(),
        node_time,
        erratic: false,
        disk_time: Duration::from_millis(1),
    }
}
