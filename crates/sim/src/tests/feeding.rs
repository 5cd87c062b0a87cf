//! A large job whose tasks have large blocks, so that the links decide how many run abroad.

use super::deputies::LARGE;
use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{Reply, Time};
use search::synthetic::Synthetic;
use std::time::Duration;

/// Its tasks take a second, and say so.
fn tiles(tiles: u64) -> Synthetic {
    Synthetic { tiles, widest: 1, ..Synthetic::new(1, 2) }
}

fn submitted(site: &[usize], subject: Subject) -> Stage {
    let mut fleet =
        Stage { needs: LARGE, ..Stage::of_shape(&[site; 3], Duration::from_secs(1), vec![subject]) };
    fleet.submit(fleet.ranked[site.len() - 1], 0..1);
    fleet
}

impl Stage {
    /// From now, with the tasks that have run meanwhile.
    fn until(&mut self, has_come: impl Fn(&Stage) -> bool) -> (f64, usize) {
        let (start, mut tasks) = (self.world.now(), 0);
        self.log.clear();
        while !has_come(self) {
            assert!(self.world.now() < start + Time::from_secs(100), "it does not come");
            self.log.clear();
            self.step();
            tasks += self.log.iter().filter(|(.., seen)| matches!(seen, Sighting::RanTask(_))).count();
        }
        println!("{:?}, {tasks} tasks, {} MB abroad", self.world.now() - start, self.megabytes_abroad());
        ((self.world.now() - start).as_secs_f64(), tasks)
    }

    fn megabytes_abroad(&self) -> u64 {
        self.world.network.links.iter().map(|link| link.bytes).sum::<u64>() / 1_000_000
    }

    fn has_acknowledged(&self) -> bool {
        self.log.iter().any(|(.., seen)| matches!(seen, Sighting::Replied(_, Reply::Job(_))))
    }
}

#[test]
fn a_file_crosses_as_soon_beside_its_tasks_as_alone() {
    let [alone, beside] = [0, 500_000].map(|input_bytes| {
        let subject = Subject::synthetic(Synthetic { input_bytes, ..tiles(200) }, 1, 0);
        submitted(&[4; 5], subject.with_ballast(12 << 20)).until(Stage::has_acknowledged).0
    });
    assert!(beside < 1.05 * alone, "{beside} s, and {alone} s alone");
}

#[test]
fn a_large_site_does_not_keep_a_file_from_its_own_gateway() {
    let subject = Subject::synthetic(tiles(4), 1, 0).with_ballast(12 << 20);
    let mut fleet = Stage { needs: LARGE, ..Stage::new(3, 30, Duration::from_secs(10), vec![subject]) };
    // One copy leaves a machine in a second.
    fleet.world.network.machine_mbit = 100.try_into().ok();
    fleet.submit(fleet.ranked[29], 0..1);
    let (seconds, _) = fleet.until(Stage::has_acknowledged);
    assert!(seconds < 5.0, "it took {seconds} s");
}

#[test]
fn a_planner_of_hundreds_of_threads_does_not_walk_their_tasks_after_each_output() {
    let subject = Subject::synthetic(tiles(3000), 1, 0);
    let mut fleet = Stage::of_shape(&[&[32; 12]], Duration::from_millis(40), vec![subject]);
    fleet.submit(fleet.ranked[11], 0..1);
    fleet.until(Stage::has_proved);
    let all = (0..12).map(|it| fleet.world.peer(it).unwrap().stats(fleet.world.time_at(it)));
    let planner = all.max_by_key(|it| it.tasks).unwrap();
    assert!(planner.tasks >= 3000 && planner.jobs_swept < 1000, "{planner:?}");
}

#[test]
fn other_sites_take_no_more_tasks_than_their_links_can_bring_in_time() {
    // The 48 threads that help at home would take 7 s, the planner takes 3 more, and a link brings 7 tasks a second.
    let tree = Synthetic { input_bytes: 800_000, ..tiles(336) };
    let mut fleet = submitted(&[8; 8], Subject::synthetic(tree, 1, 0));
    let (seconds, tasks) = fleet.until(Stage::has_proved);
    assert!(seconds < 11.0 && tasks < 350 && (40..90).contains(&fleet.megabytes_abroad()));
}

#[test]
fn outputs_that_outweigh_their_tasks_are_neither_lost_nor_waited_for() {
    // A link returns two a second.
    let tree = Synthetic { input_bytes: 400_000, output_bytes: 3 << 20, ..tiles(100) };
    let (seconds, tasks) = submitted(&[4; 6], Subject::synthetic(tree, 1, 0)).until(Stage::has_proved);
    assert!(seconds < 11.0 && tasks < 125);
}

#[test]
fn a_deputy_that_comes_late_has_every_output_when_its_planner_dies() {
    let tree = Synthetic { output_bytes: 150_000, ..tiles(600) };
    let mut fleet = submitted(&[1; 6], Subject::synthetic(tree, 1, 0));
    let planner = fleet.ranked[5];
    fleet.wait(25.0);
    // Both of those that are sent the outputs.
    fleet.ranked.clone()[..2].iter().for_each(|&gateway| fleet.world.crash(gateway, Damage::Wiped));
    fleet.wait(10.0);
    let before = fleet.log.iter().filter(|(.., seen)| matches!(seen, Sighting::RanTask(_))).count();
    assert!((450..580).contains(&before) && fleet.presolving().len() == 2, "{before}");
    fleet.world.crash(planner, Damage::Wiped);
    let (_, after) = fleet.until(Stage::has_proved);
    assert!(before + after < 620, "{before} tasks, and then {after}");
}

#[test]
fn a_planner_leaves_long_tasks_to_its_helpers_unless_none_can_take_them() {
    for (memory, runs_any) in [(None, false), (Some(100), true)] {
        let tree = Synthetic { input_bytes: 7 << 20, ..tiles(4) };
        let mut fleet = Stage::new(1, 12, Duration::from_secs(1), vec![Subject::synthetic(tree, 1, 0)]);
        for (helper, memory) in (1..12).filter_map(|helper| Some((helper, memory?))) {
            fleet.world.crash(helper, Damage::None);
            fleet.world.machines[helper].memory = memory;
            fleet.world.boot(helper);
        }
        fleet.wait(10.0);
        fleet.needs = LARGE;
        fleet.submit(0, 0..1);
        fleet.wait(20.0);
        let ran = fleet.log.iter().any(|(_, by, seen)| *by == 0 && matches!(seen, Sighting::RanTask(_)));
        assert!(fleet.has_proved() && ran == runs_any);
    }
}
