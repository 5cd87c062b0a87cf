//! Tests of changing a running job's priority.

use super::stage::{Stage, job};
use crate::world::{Damage, Partition};
use protocol::{Event, JobId, Reply, Request, Time};
use std::time::Duration;

/// Three sites, which two long jobs share equally.
fn searching(peers_per_site: usize) -> (Stage, [JobId; 2]) {
    let subjects = vec![job(900_000, 0), job(900_001, 0)];
    let mut fleet = Stage::new(3, peers_per_site, Duration::from_millis(50), subjects);
    let jobs = fleet.submit(fleet.ranked[0], 0..2);
    fleet.wait(10.0);
    (fleet, [jobs[0], jobs[1]])
}

impl Stage {
    fn set_priority(&mut self, rank: usize, job: JobId, priority: i8, clock: u64) -> Reply {
        self.ask(self.ranked[rank], Request::SetPriority { job, priority, clock })
    }

    /// At each live peer, by rank.
    fn priorities(&self, job: JobId) -> Vec<i8> {
        let peers = self.ranked.iter().filter_map(|&machine| self.world.peer(machine));
        let running = peers.flat_map(|peer| peer.census().running);
        running.filter(|one| one.job == job).map(|one| one.options.priority).collect()
    }

    /// The first job's share of the nodes, once ten seconds have let it settle.
    #[track_caller]
    fn assert_share(&mut self, jobs: [JobId; 2], expected: f64) {
        let [before, after] = [10.0, 40.0].map(|seconds| self.nodes_after(seconds, jobs));
        let share = share_between(before, after);
        assert!((share - expected).abs() < 0.08, "{share}");
    }

    fn nodes_after(&mut self, seconds: f64, jobs: [JobId; 2]) -> [f64; 2] {
        self.wait(seconds);
        let running = self.world.peer(self.ranked[0]).unwrap().census().running;
        jobs.map(|job| running.iter().find(|one| one.job == job).unwrap().nodes as f64)
    }
}

fn share_between(before: [f64; 2], after: [f64; 2]) -> f64 {
    let [first, second] = [0, 1].map(|job| after[job] - before[job]);
    first / (first + second)
}

#[test]
fn shares_follow_each_change_even_from_a_leaf_whose_clock_is_behind() {
    let (mut fleet, jobs) = searching(20);
    fleet.assert_share(jobs, 0.5);
    for (rank, priority, clock, share) in [(0, 2, 1000, 0.8), (59, -2, 0, 0.2)] {
        let reply = fleet.set_priority(rank, jobs[0], priority, clock);
        assert!(matches!(reply, Reply::Job(view) if view.options.priority == priority));
        fleet.wait(0.5);
        assert_eq!(fleet.priorities(jobs[0]), [priority; 60]);
        fleet.assert_share(jobs, share);
    }
}

#[test]
fn a_peer_without_a_quorum_changes_nothing_and_of_rival_changes_the_later_wins() {
    for (clock, winner, share) in [(1, 2, 0.8), (3, -2, 0.2)] {
        let (mut fleet, jobs) = searching(6);
        let sides = fleet.world.machines.iter().map(|machine| Some(machine.id.site / 2)).collect();
        let partition = Partition { sides, one_way: false, flapping: None, revolving: None };
        fleet.world.network.partition(partition, Time::MAX);
        fleet.wait(15.0);
        assert!(matches!(fleet.set_priority(17, jobs[0], 8, 9), Reply::Withheld(..)));
        fleet.world.network.heal();
        fleet.wait(5.0);
        assert_eq!(fleet.priorities(jobs[0]), [0; 18]);
        for (rank, priority, clock) in [(0, 2, 2), (17, -2, clock)] {
            let request = Request::SetPriority { job: jobs[0], priority, clock };
            fleet.world.tell(fleet.ranked[rank], Event::Request(0, request));
        }
        while !fleet.priorities(jobs[0]).contains(&2) || !fleet.priorities(jobs[0]).contains(&-2) {
            assert_ne!(fleet.priorities(jobs[0]), [winner; 18], "the changes were no rivals");
            fleet.step();
        }
        fleet.wait(5.0);
        assert_eq!(fleet.priorities(jobs[0]), [winner; 18]);
        // One peer of these is 0.055, so a short window is mostly chance.
        let [before, soon, late] = [5.0, 40.0, 80.0].map(|seconds| fleet.nodes_after(seconds, jobs));
        let (soon, late) = (share_between(before, soon), share_between(before, late));
        assert!((soon - 0.5).abs() > 0.22 && (late - share).abs() < 0.07, "{soon} and then {late}");
        assert_eq!(fleet.priorities(jobs[0]), [winner; 18]);
    }
}

#[test]
fn a_change_outlives_a_blackout_at_its_reply_and_reaches_peers_that_were_away_and_the_successor() {
    let (mut fleet, [job, _]) = searching(2);
    let machines = fleet.ranked.clone();
    fleet.world.crash(machines[5], Damage::None);
    fleet.world.crash(machines[3], Damage::Wiped);
    fleet.wait(10.0);
    // So the keepers could answer long before any disk does.
    fleet.world.physics.disk_time = Duration::from_secs(1);
    assert!(matches!(fleet.set_priority(0, job, 3, 1), Reply::Job(_)));
    machines.iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
    fleet.world.physics.disk_time = Duration::from_millis(1);
    machines.iter().for_each(|&machine| fleet.world.boot(machine));
    fleet.wait(10.0);
    assert_eq!(fleet.priorities(job), [3; 6]);

    fleet.ask(machines[1], Request::Cancel { job });
    assert!(matches!(fleet.set_priority(1, job, 5, 2), Reply::Job(view) if view.options.priority == 3));
    let resume = Request::Resume { job, time_limit: None, gap_ppm: None };
    let Reply::Job(resumed) = fleet.ask(machines[1], resume) else { panic!("not resumed") };
    assert_eq!(resumed.options.priority, 3);
    fleet.set_priority(1, resumed.job, -1, 0);
    fleet.wait(5.0);
    assert_eq!(fleet.priorities(resumed.job), [-1; 6]);
}

#[test]
fn a_change_is_on_its_peers_own_disk_by_the_reply() {
    let (mut fleet, [job, _]) = searching(2);
    let asked = fleet.ranked[1];
    for priority in 1..=8 {
        fleet.world.physics.disk_time = Duration::from_secs(1);
        assert!(matches!(fleet.set_priority(1, job, priority, 0), Reply::Job(_)));
        fleet.world.crash(asked, Damage::None);
        fleet.world.physics.disk_time = Duration::from_millis(1);
        fleet.world.boot(asked);
        assert_eq!(fleet.priorities(job)[1], priority);
        fleet.wait(10.0);
    }
}

#[test]
fn a_lighter_job_gets_on_at_two_peers_that_beat_in_step_and_both_hold_a_heavier() {
    for (priority, seconds_apart) in (2..=4).flat_map(|priority| (20..26).map(move |it| (priority, it))) {
        let subjects = vec![job(900_000, 0), job(900_001, 0)];
        let mut fleet = Stage::new(2, 1, Duration::from_millis(50), subjects);
        let jobs = fleet.submit(0, 0..2);
        let jobs = [jobs[0], jobs[1]];
        fleet.wait(10.0);
        fleet.set_priority(0, jobs[1], priority, 1);
        // Apart, each takes up both jobs.
        let sides = vec![Some(0), Some(1)];
        let partition = Partition { sides, one_way: false, flapping: None, revolving: None };
        fleet.world.network.partition(partition, Time::MAX);
        fleet.wait(f64::from(seconds_apart));
        fleet.world.network.heal();
        let [before, after] = [10.0, 120.0].map(|seconds| fleet.nodes_after(seconds, jobs));
        let (share, due) = (share_between(before, after), 1.0 / f64::from(1 + (1 << priority)));
        assert!(share > due / 2.0, "{share} beside priority {priority}, after {seconds_apart} s apart");
    }
}
