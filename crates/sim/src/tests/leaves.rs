//! Tests of what a large site's leaves must get, though they are far from the gateways.

use super::stage::{Stage, job};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{Key, Note, Reply, Request, Status, Time};
use search::Cost;
use search::synthetic::Synthetic;
use std::time::Duration;

/// Two gateways and four relays.
const ABOVE_LEAVES: usize = 6;
const LEAVES: usize = 18;

const LARGE_FILE: usize = 5 << 20;

fn endless_job(improvements: u64) -> Subject {
    Subject::synthetic(Synthetic { improvements, ..Synthetic::new(1 << 20, 1) }, 1, 0)
}

fn site(subjects: Vec<Subject>) -> Stage {
    Stage::new(1, ABOVE_LEAVES + LEAVES, Duration::from_millis(50), subjects)
}

fn leaves(site: &Stage) -> &[usize] {
    &site.ranked[ABOVE_LEAVES..]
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
    let mut timed = 0;
    for seconds in [5.0, 6.5, 8.0] {
        let mut site = site(vec![endless_job(10_000)]);
        site.submit(site.ranked[0], 0..1);
        site.wait(seconds);
        site.world.crash(site.ranked[ABOVE_LEAVES - 1], Damage::None);
        site.log.clear();
        // That is too soon for any leaf to have passed the relay over.
        let (mut last, end) = (site.world.now(), site.world.now() + Duration::from_millis(1500));
        site.wait(1.6);

        let finds = site.log.iter().filter_map(|(time, _, sighting)| match sighting {
            Sighting::Noted(Note::Solution { cost, found: true, .. }) if *time < end => Some((*time, *cost)),
            _ => None,
        });
        for (found_at, cost) in finds {
            let spread = reached_all_leaves(&site, cost)
                .expect("it reaches every leaf")
                .saturating_sub(found_at)
                .as_millis();
            // Otherwise it goes with the second copy of the one before.
            let is_first = (found_at - std::mem::replace(&mut last, found_at)).as_millis() > 20;
            assert!(spread == 20 || (spread < 20 && !is_first), "{spread} ms at {found_at:?}");
            timed += usize::from(is_first);
        }
    }
    assert!(timed >= 3, "only {timed} solutions were timed");
}

#[test]
fn busy_leaves_store_a_large_file_at_once_and_answer_for_its_job() {
    let mut site = site(vec![endless_job(0), job(1, LARGE_FILE)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(3.0);
    let job = site.submit(site.ranked[0], 1..2)[0];
    site.wait(0.5);
    assert_eq!(site.have_stored(leaves(&site), Key::File(job)), LEAVES);
    site.wait(5.0);
    for leaf in leaves(&site).to_vec() {
        let reply = site.ask(leaf, Request::Status { job, seen: None });
        assert!(matches!(&reply, Reply::Job(view) if view.status == Status::Optimal), "{reply:?}");
    }
}

#[test]
fn beside_other_jobs_a_solution_goes_at_once_to_the_leaves_that_search_its_job_and_later_to_the_rest() {
    let mut site = site(vec![endless_job(30_000), endless_job(0), endless_job(0)]);
    site.submit(site.ranked[0], 0..3);
    site.wait(20.0);
    site.log.clear();
    site.wait(30.0);

    let finds = site.log.iter().filter_map(|(time, finder, sighting)| match sighting {
        Sighting::Noted(Note::Solution { cost, found: true, .. }) => Some((*time, *finder, *cost)),
        _ => None,
    });
    let finds: Vec<_> = finds.collect();
    let heard = |leaf: usize, found: Cost| {
        let is_as_good =
            |sighting: &_| matches!(sighting, Sighting::Noted(Note::Solution { cost, .. }) if *cost <= found);
        site.log
            .iter()
            .find(|(_, machine, sighting)| *machine == leaf && is_as_good(sighting))
            .map(|&(time, ..)| time)
    };
    let is_prompt = |leaf, (at, _, cost): (Time, usize, Cost)| {
        heard(leaf, cost).is_some_and(|time| time < at + Duration::from_millis(5))
    };
    // A peer that finds both the one before and the one after is searching the job in between.
    let between = finds.windows(3).filter(|finds| finds[0].1 == finds[2].1 && finds[0].1 != finds[1].1);
    let between: Vec<_> = between
        .filter(|finds| {
            leaves(&site).contains(&finds[0].1) && finds[2].0 < finds[0].0 + Duration::from_secs(1)
        })
        .collect();
    assert!(
        !between.is_empty() && between.iter().all(|finds| is_prompt(finds[0].1, finds[1])),
        "{between:?}"
    );
    let prompt = leaves(&site).iter().filter(|&&leaf| is_prompt(leaf, finds[0])).count();
    assert!(prompt < LEAVES * 3 / 4, "{prompt} leaves were sent it");
    assert!(
        reached_all_leaves(&site, finds[0].2).is_some_and(|time| time < finds[0].0 + Duration::from_secs(4))
    );
}

#[test]
fn a_leaf_that_is_left_alone_stops_counting_the_dead_as_a_jobs_holders() {
    let mut site = site(vec![endless_job(0)]);
    site.submit(site.ranked[0], 0..1);
    site.wait(10.0);
    let survivor = leaves(&site)[0];
    let holders = |site: &Stage| site.world.peer(survivor).unwrap().census().running[0].peers;
    assert!(holders(&site) > LEAVES / 2);
    for &machine in site.ranked.iter().filter(|&&machine| machine != survivor) {
        site.world.crash(machine, Damage::None);
    }
    site.wait(40.0);
    assert_eq!(holders(&site), 1);
}
