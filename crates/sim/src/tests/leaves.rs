//! Tests of what a large site's leaves are spared, and of what they must get all the same.

use super::stage::{Stage, job};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{Key, Note, Reply, Request, Status, Time, inspect};
use search::Cost;
use search::synthetic::Synthetic;
use std::time::Duration;

/// Two gateways and four relays.
const ABOVE_LEAVES: usize = 6;
const LEAVES: usize = 18;

/// The leaves' turns at a file of this size are spread over 11 s.
const LARGE_FILE: usize = 5 << 20;

fn endless_job(improvements: u64) -> Subject {
    Subject::synthetic(Synthetic { improvements, ..Synthetic::new(1 << 20, 1) }, 1, 0)
}

fn site(subjects: Vec<Subject>) -> Stage {
    Stage::new(1, ABOVE_LEAVES + LEAVES, Duration::from_millis(50), subjects)
}

fn upper(site: &Stage) -> &[usize] {
    &site.ranked[..ABOVE_LEAVES]
}

fn leaves(site: &Stage) -> &[usize] {
    &site.ranked[ABOVE_LEAVES..]
}

fn leaves_that_fetched(site: &Stage) -> usize {
    leaves(site).iter().filter(|&&leaf| site.chunks().any(|(_, to)| to == leaf)).count()
}

/// Five of the leaves. A client waits for them, so they take no turns.
fn keepers(site: &Stage) -> usize {
    let keepers = site.world.peer(0).and_then(|peer| peer.keepers()).unwrap().keepers;
    leaves(site)
        .iter()
        .filter(|&&leaf| keepers.iter().any(|one| one.peer == site.world.machines[leaf].id))
        .count()
}

/// When the last leaf came to hold a solution as good as this.
fn reached_all_leaves(site: &Stage, found: Cost) -> Option<Time> {
    let is_as_good =
        |sighting: &_| matches!(sighting, Sighting::Noted(Note::Solution { cost, .. }) if *cost <= found);
    leaves(site).iter().try_fold(Time::ZERO, |last, leaf| {
        let heard = site.log.iter().find(|(_, machine, sighting)| machine == leaf && is_as_good(sighting));
        heard.map(|&(time, ..)| time.max(last))
    })
}

#[test]
fn a_leaf_whose_first_relay_has_died_gets_each_solution_from_the_second_a_moment_later() {
    let mut site = site(vec![endless_job(10_000)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(5.0);
    site.world.crash(site.ranked[ABOVE_LEAVES - 1], Damage::None);
    site.log.clear();
    // That is too soon for any leaf to have passed the relay over.
    site.wait(1.5);

    let finds = site.log.iter().filter_map(|(time, _, sighting)| match sighting {
        Sighting::Noted(Note::Solution { cost, found: true, .. }) => Some((*time, *cost)),
        _ => None,
    });
    let millis = |(found_at, cost)| reached_all_leaves(&site, cost).map(|time| (time - found_at).as_millis());
    let spreads: Vec<_> = finds.take(3).map(millis).collect();
    assert_eq!(spreads, [Some(20); 3]);
}

#[test]
fn leaves_store_a_job_one_after_another_within_twenty_beats() {
    let mut site = site(vec![endless_job(0)]);
    let file = Key::File(site.submit(site.ranked[0], 0..1)[0]);
    site.wait(2.0);
    assert_eq!(site.have_stored(upper(&site), file), ABOVE_LEAVES);
    assert!(site.have_stored(leaves(&site), file) - keepers(&site) <= (LEAVES - keepers(&site)) / 3);
    site.wait(20.0);
    assert_eq!(site.have_stored(leaves(&site), file), LEAVES);
}

#[test]
fn a_leaf_stores_a_job_at_once_if_a_client_waits_for_it() {
    let mut site = site(vec![endless_job(0)]);
    let job = site.submit(site.ranked[0], 0..1)[0];
    site.wait(0.5);
    for leaf in leaves(&site).to_vec() {
        site.ask(leaf, Request::Status { job, seen: None });
    }
    site.wait(0.1);
    assert_eq!(site.have_stored(leaves(&site), Key::File(job)), LEAVES);
}

#[test]
fn busy_leaves_take_turns_at_a_large_file() {
    let mut site = site(vec![endless_job(0), job(1 << 20, LARGE_FILE)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(3.0);
    site.submit(site.ranked[0], 1..2);
    site.wait(2.0);
    assert!(leaves_that_fetched(&site) - keepers(&site) <= (LEAVES - keepers(&site)) / 3);
    site.wait(11.0);
    assert_eq!(leaves_that_fetched(&site), LEAVES);
}

#[test]
fn idle_leaves_fetch_a_large_file_at_once() {
    let mut site = site(vec![job(1 << 20, LARGE_FILE)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(0.5);
    assert_eq!(leaves_that_fetched(&site), LEAVES);
}

#[test]
fn leaves_do_without_an_ended_jobs_large_file_until_a_client_asks() {
    let mut site = site(vec![endless_job(0), job(1, LARGE_FILE)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(3.0);
    let job = site.submit(site.ranked[0], 1..2)[0];
    site.wait(35.0);
    assert_eq!(site.have_stored(upper(&site), Key::File(job)), ABOVE_LEAVES);
    assert!(leaves_that_fetched(&site) <= LEAVES / 3);

    // Their catalogs agree with their relays' all the same, so nobody keeps repairing them.
    site.log.clear();
    site.wait(5.0);
    for (_, _, sighting) in &site.log {
        assert!(
            !matches!(sighting, Sighting::Sent { message, .. } if inspect::purpose(message) == "catalog")
        );
    }

    for leaf in leaves(&site).to_vec() {
        // The first answer may be `Unavailable`, while the file is fetched.
        site.ask(leaf, Request::Status { job, seen: None });
        let reply = site.ask(leaf, Request::Status { job, seen: None });
        assert!(matches!(&reply, Reply::Job(view) if view.status == Status::Optimal), "{reply:?}");
    }
}
