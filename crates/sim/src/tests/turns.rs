//! Tests of many jobs at few threads: each gets its turn, and the peers keep up.

use super::stage::{Stage, job};
use std::time::Duration;

#[test]
fn a_peers_own_work_on_a_batch_grows_no_faster_than_the_batch() {
    let [few, many] = [100, 400].map(|count| {
        let subjects = (0..count).map(|_| job(1 << 30, 0)).collect();
        let mut fleet = Stage::new(2, 1, Duration::from_millis(50), subjects);
        for subject in 0..count {
            fleet.submit(0, subject..subject + 1);
            fleet.wait(2.0 / count as f64);
        }
        fleet.wait(2.0);
        let stats = fleet.world.peer(1).unwrap().stats(fleet.world.time_at(1));
        assert_eq!(stats.running_jobs, count);
        stats.jobs_swept
    });
    assert!(many < 4 * few, "{few}, and then {many}");
}
