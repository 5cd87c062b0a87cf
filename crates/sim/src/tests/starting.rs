//! Tests of how new jobs reach three sites of three, and get under way there.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Key, Note};
use std::time::Duration;

#[test]
fn each_file_of_a_batch_enters_each_site_about_once() {
    const FILES: usize = 20;
    const CHUNKS: usize = 32;
    let subjects = (0..FILES).map(|_| job(1 << 20, CHUNKS << 15)).collect();
    let mut fleet = Stage::new(3, 3, Duration::from_millis(50), subjects);
    let jobs = fleet.submit(fleet.ranked[0], 0..FILES);
    fleet.wait(8.0);
    assert!(jobs.iter().all(|&job| fleet.have_stored(&fleet.ranked, Key::File(job)) == 9));

    let site = |machine: usize| fleet.world.machines[machine].id.site;
    let crossed = fleet.chunks().filter(|&(from, to)| site(from) != site(to)).count();
    let least = 2 * FILES * CHUNKS;
    assert!((least..least * 11 / 10).contains(&crossed), "{crossed} chunks crossed, and {least} had to");
}

#[test]
fn an_idle_fleet_rescues_a_dead_peers_presolve_within_a_beat() {
    let mut fleet = Stage::new(3, 3, Duration::from_secs(20), vec![job(1, 0)]);
    let holder = fleet.ranked[2];
    fleet.submit(holder, 0..1);
    fleet.wait(1.1);
    fleet.world.crash(holder, Damage::None);
    fleet.log.clear();
    fleet.wait(1.0);
    let is_rescue = |sighting: &Sighting| matches!(sighting, Sighting::Noted(Note::Rescued { .. }));
    assert_eq!(fleet.log.iter().filter(|(.., sighting)| is_rescue(sighting)).count(), 1);
}
