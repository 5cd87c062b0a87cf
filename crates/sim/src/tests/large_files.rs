//! A large job's file, which takes a few seconds to cross a slow link.

use super::deputies::LARGE;
use super::stage::{Stage, job};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{JobId, Key, Reply, Request, Status, inspect};
use search::flaws::{Flaw, plant};
use std::time::Duration;

const FILE: usize = 16 << 20;

/// Its presolve never ends. Its variant has a few more bytes in the middle.
fn fleet(sites: u8, per_site: usize) -> Stage {
    let country = job(1, 0).with_tiles(1000, 1000).with_ballast(FILE);
    let mut variant: Subject = country.clone();
    variant.file = [&country.file[..FILE / 2], b"one more road", &country.file[FILE / 2..]].concat().into();
    Stage { needs: LARGE, ..Stage::new(sites, per_site, Duration::from_secs(5), vec![country, variant]) }
}

impl Stage {
    /// In files, since the last submission.
    fn files_sent_abroad(&self) -> f64 {
        let site = |machine: usize| self.world.machines[machine].id.site;
        let sent = self.log.iter().filter_map(|(_, from, seen)| match seen {
            Sighting::Sent { to, message } if site(*from) != site(*to) => Some(message),
            _ => None,
        });
        let bytes: usize = sent.filter(|it| inspect::purpose(it) == "files").map(|it| it.len()).sum();
        bytes as f64 / FILE as f64
    }

    fn intact_copies(&self, job: JobId, subject: usize) -> usize {
        let file = &self.world.library.subjects[subject].file;
        self.world.machines.iter().filter(|it| it.disk.get(Key::File(job)) == Some(file)).count()
    }

    fn pieces_at(&self, machine: usize) -> Vec<Key> {
        let keys = self.world.machines[machine].disk.image().map(|(key, _)| key);
        keys.filter(|key| matches!(key, Key::Piece(..))).collect()
    }

    /// Of two machines, in two sites.
    fn until_half_has_crossed(&mut self) -> JobId {
        let job = self.submit(0, 0..1)[0];
        while self.pieces_at(1).len() < 20 {
            self.step();
        }
        job
    }
}

#[test]
fn pieces_stay_on_no_disk_that_lacks_room_for_their_file() {
    for fills_later in [false, true] {
        let mut fleet = fleet(2, 1);
        fleet.world.machines[1].disk.capacity = Some(FILE * 3 / 2).filter(|_| !fills_later);
        let job = if fills_later { fleet.until_half_has_crossed() } else { fleet.submit(0, 0..1)[0] };
        fleet.world.machines[1].disk.capacity = Some(FILE * 3 / 2);
        fleet.wait(30.0);
        assert_eq!((fleet.pieces_at(1).len(), fleet.intact_copies(job, 0)), (0, 1));
        assert!(fleet.files_sent_abroad() < if fills_later { 1.1 } else { 0.01 });
        fleet.world.machines[1].disk.capacity = None;
        fleet.wait(15.0);
        assert_eq!(fleet.intact_copies(job, 0), 2);
    }
}

#[test]
fn it_reaches_every_disk_and_only_the_memory_of_its_planner_and_deputy() {
    let mut fleet = fleet(3, 6);
    let job = fleet.submit(fleet.ranked[5], 0..1)[0];
    fleet.wait(15.0);
    assert_eq!(fleet.intact_copies(job, 0), 18);
    assert!(fleet.files_sent_abroad() < 2.1, "{}", fleet.files_sent_abroad());
    // A boot reads it back, and so does the scrub.
    [7, 9].into_iter().for_each(|place| fleet.world.crash(fleet.ranked[place], Damage::None));
    [7, 9].into_iter().for_each(|place| fleet.world.boot(fleet.ranked[place]));
    fleet.wait(25.0);
    assert_eq!(fleet.status_at(fleet.ranked[7], job), Some(Status::Queued));
    let held_whole = (0..18).filter(|&place| fleet.world.machines[fleet.ranked[place]].cuts > 0);
    assert_eq!(Vec::from_iter(held_whole), [0, 5]);
    assert!((0..18).all(|machine| fleet.pieces_at(machine).is_empty()));
}

#[test]
fn a_variant_sends_only_the_pieces_that_changed_and_a_successor_none() {
    let mut fleet = fleet(3, 2);
    let first = fleet.submit(0, 0..1)[0];
    fleet.wait(25.0);
    fleet.ask(0, Request::Cancel { job: first });
    let variant = fleet.submit(0, 1..2)[0];
    fleet.wait(3.0);
    assert_eq!(fleet.intact_copies(variant, 1), 6);
    assert!(fleet.files_sent_abroad() < 0.15, "{}", fleet.files_sent_abroad());
    fleet.log.clear();
    let Reply::Job(next) = fleet.ask(3, Request::Resume { job: first, time_limit: None, gap_ppm: None })
    else {
        panic!("it is not resumed")
    };
    fleet.wait(3.0);
    assert!(fleet.intact_copies(next.job, 0) == 6 && fleet.files_sent_abroad() < 0.001);
}

#[test]
fn a_transfer_goes_on_after_a_restart_of_either_end() {
    for victim in [0, 1] {
        let mut fleet = fleet(2, 1);
        let job = fleet.until_half_has_crossed();
        fleet.world.crash(victim, Damage::None);
        fleet.wait(30.0);
        fleet.world.boot(victim);
        fleet.wait(20.0);
        assert_eq!(fleet.intact_copies(job, 0), 2);
        assert!(fleet.files_sent_abroad() < 1.15, "{}", fleet.files_sent_abroad());
    }
}

#[test]
fn pieces_that_rot_before_they_are_joined_are_fetched_again_unless_nothing_checks_them() {
    for (flaw, copies) in [(None, 2), (Some(Flaw::JoinsUnchecked), 1)] {
        plant(flaw);
        let mut fleet = fleet(2, 1);
        let job = fleet.until_half_has_crossed();
        let rotten = fleet.pieces_at(1)[3];
        let zeros = vec![0; fleet.world.machines[1].disk.get(rotten).unwrap().len()];
        fleet.world.machines[1].disk.set(rotten, Some(zeros.into()));
        while fleet.have_stored(&[1], Key::File(job)) == 0 {
            fleet.step();
        }
        assert_eq!(fleet.intact_copies(job, 0), copies);
    }
}

#[test]
fn a_copy_that_has_rotted_is_found_as_it_is_served_and_is_mended() {
    let mut fleet = fleet(3, 1);
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(8.0);
    let mut rotten = fleet.world.library.subjects[0].file.to_vec();
    rotten[FILE / 3] ^= 1;
    fleet.world.machines[1].disk.set(Key::File(job), Some(rotten.into()));
    fleet.world.pause(0);
    fleet.world.crash(2, Damage::Wiped);
    fleet.world.boot(2);
    fleet.wait(10.0);
    assert_eq!(fleet.intact_copies(job, 0), 1);
    fleet.world.resume(0);
    fleet.wait(20.0);
    assert_eq!(fleet.intact_copies(job, 0), 3);
}

#[test]
fn a_job_that_is_forgotten_on_its_way_leaves_no_piece() {
    let mut fleet = fleet(3, 1);
    let job = fleet.until_half_has_crossed();
    fleet.world.crash(1, Damage::None);
    fleet.wait(10.0);
    fleet.ask(0, Request::Cancel { job });
    fleet.ask(0, Request::Forget { job });
    fleet.world.boot(1);
    fleet.wait(10.0);
    assert_eq!(fleet.status_at(1, job), Some(Status::Forgotten));
    assert!(fleet.pieces_at(1).is_empty() && fleet.have_stored(&[0, 1, 2], Key::File(job)) == 0);
}

#[test]
fn a_job_that_was_proved_long_ago_is_copied_to_an_empty_disk() {
    let subject = job(1, 0).with_ballast(FILE / 4);
    let mut fleet = Stage { needs: LARGE, ..Stage::new(3, 1, Duration::from_secs(1), vec![subject]) };
    let job = fleet.submit(0, 0..1)[0];
    fleet.wait(60.0);
    fleet.world.crash(2, Damage::Wiped);
    fleet.world.boot(2);
    fleet.wait(6.0);
    assert_eq!(fleet.intact_copies(job, 0), 3);
    assert!(fleet.log.iter().all(|(.., seen)| !matches!(seen, Sighting::Misbehaved(_))));
}

#[test]
fn it_leaves_its_site_over_two_links_at_once_and_waits_for_no_dead_site() {
    let seconds = [false, true].map(|is_one_dead| {
        let mut fleet = fleet(3, 1);
        let (start, job) = (fleet.world.now(), fleet.submit(0, 0..1)[0]);
        if is_one_dead {
            fleet.wait(0.5);
            fleet.world.crash(2, Damage::None);
        }
        while fleet.have_stored(&[1], Key::File(job)) == 0 {
            fleet.step();
        }
        assert!(fleet.files_sent_abroad() < 2.1, "{}", fleet.files_sent_abroad());
        (fleet.world.now() - start).as_secs_f64()
    });
    // One link takes 2.85 s.
    assert!(seconds[0] < 2.0 && seconds[1] < 3.3, "{seconds:?}");
}

#[test]
fn a_file_that_lends_a_damaged_piece_is_mended_at_once() {
    let mut fleet = fleet(2, 1);
    let first = fleet.submit(0, 0..1)[0];
    fleet.wait(60.0);
    let disk = &mut fleet.world.machines[1].disk;
    let mut rotten = disk.get(Key::File(first)).unwrap().to_vec();
    rotten[FILE / 4] ^= 1;
    disk.set(Key::File(first), Some(rotten.into()));
    let variant = fleet.submit(0, 1..2)[0];
    fleet.wait(8.0);
    assert_eq!([fleet.intact_copies(first, 0), fleet.intact_copies(variant, 1)], [2, 2]);
}
