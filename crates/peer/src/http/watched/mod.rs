//! What this peer keeps for those who [watch](super::watch).

pub mod plans;
pub mod pyramids;
pub mod readings;
pub mod timeline;

use std::sync::Mutex;

#[derive(Default)]
pub struct Watch {
    pub readings: Mutex<readings::Readings>,
    pub timelines: Mutex<timeline::Timelines>,
    pub plans: plans::Plans,
    pub pyramids: pyramids::Pyramids,
}

#[cfg(test)]
pub fn running_job() -> protocol::JobView {
    protocol::JobView {
        job: protocol::Digest([0; 16]),
        options: protocol::JobOptions::default(),
        status: protocol::Status::Running,
        best: None,
        cheapest: None,
        tree: None,
        acknowledged: protocol::Acknowledged::ByQuorum,
        lower_bound: 5,
        is_bound_checked: true,
        nodes: 0,
        share_done: 0.0,
        seconds_left: None,
        elapsed: std::time::Duration::from_secs(3),
        ended_by: None,
        last_plan: None,
        failure: None,
    }
}
