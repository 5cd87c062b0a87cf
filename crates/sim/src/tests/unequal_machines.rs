//! A user's share is one of the fleet's threads, however those are spread over machines and sites.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::workload::Subject;
use protocol::{JobId, JobOptions};
use std::time::Duration;

const NODE: Duration = Duration::from_millis(100);

/// The threads of each machine of each site.
type Shape<'a> = &'a [&'a [usize]];

const SHAPES: [Shape; 7] = [
    &[&[8], &[1], &[1]],
    &[&[1], &[2], &[8]],
    &[&[4], &[4], &[4]],
    &[&[8, 8], &[1, 1], &[1, 1]],
    &[&[1, 1, 1, 1, 1, 1], &[4], &[8]],
    &[&[4, 2, 1], &[4, 2, 1], &[4, 2, 1]],
    &[&[4; 20], &[1; 20]],
];

fn add(fleet: &mut Stage, subject: usize, owner: &str) -> JobId {
    fleet.add_with(subject, JobOptions { name: format!("{owner}/{subject}"), ..options(subject) })
}

/// What each of these users' searches get of the fleet, over what they are due. Each user has so many.
fn searched_of_due(shape: Shape, counts: &[usize]) -> Vec<f64> {
    let subjects: Vec<Subject> =
        (0..counts.iter().sum::<usize>()).map(|it| job((1 << 30) + it as u64, 0)).collect();
    let (mut fleet, mut subject) = (Stage::of_shape(shape, NODE, subjects), 0..);
    let users = Vec::from_iter(counts.iter().enumerate().map(|(user, &count)| {
        fleet.wait(8.0);
        Vec::from_iter(subject.by_ref().take(count).map(|it| add(&mut fleet, it, &format!("user{user}"))))
    }));
    let [before, after] = [30.0, 60.0].map(|seconds| {
        fleet.wait(seconds);
        Vec::from_iter(
            users.iter().map(|own| own.iter().map(|&job| fleet.answer_for(job).nodes).sum::<u64>()),
        )
    });
    let due = shape.concat().iter().sum::<usize>() as f64 * 60.0 / NODE.as_secs_f64() / users.len() as f64;
    after.into_iter().zip(before).map(|(after, before)| (after - before) as f64 / due).collect()
}

#[test]
fn users_searches_get_equal_parts_of_the_threads() {
    let parts = SHAPES.map(|shape| [&[1, 1][..], &[4, 1], &[1, 1, 1]].map(|it| searched_of_due(shape, it)));
    assert!(parts.iter().flatten().flatten().all(|part| (0.85..1.15).contains(part)), "{parts:.2?}");
}

/// What one user's shared presolve gets beside another's batch of presolves, over its half.
fn presolved_of_due(shape: Shape) -> f64 {
    let (maps, threads) = (shape.concat().len() - 1, shape.concat().iter().sum::<usize>() as u64);
    let batch = (0..maps).map(|it| job(1 + 2 * it as u64, 0).with_tiles(100, 1000));
    let subjects = batch.chain([job(1, 0).with_tiles(100 * threads, 3)]);
    let mut fleet = Stage::of_shape(shape, NODE, subjects.collect());
    (0..maps).for_each(|subject| _ = add(&mut fleet, subject, "ann"));
    fleet.wait(8.0);
    let (bobs, began) = (add(&mut fleet, maps, "bob"), fleet.world.now());
    while !fleet.world.peer(0).unwrap().mark(bobs).unwrap().is_proved() {
        fleet.wait(0.5);
    }
    600.0 * NODE.div_duration_f64(fleet.world.now() - began)
}

#[test]
fn a_shared_presolve_gets_about_half_of_the_threads_beside_a_batch() {
    let uneven: [Shape; 3] = [&[&[1; 4], &[1; 4]], &[&[1; 6], &[1], &[1]], &[&[1], &[1; 6], &[1]]];
    for shape in uneven.iter().chain(&SHAPES[..6]) {
        // Only unequal machines are known to fall short, which the next test shows.
        let are_equal = shape.concat().iter().all(|&threads| threads == shape[0][0]);
        let (least, part) = (if are_equal { 0.9 } else { 0.7 }, presolved_of_due(shape));
        assert!((least..1.15).contains(&part), "{part:.2} on {shape:?}");
    }
}

#[test]
fn it_gets_all_of_its_half_where_a_few_large_machines_lend() {
    known::fails("a-map-borrows-too-little-of-a-large-machine", "of its due", || {
        let part = presolved_of_due(SHAPES[0]).min(presolved_of_due(SHAPES[3]));
        assert!(part > 0.9, "it had {part:.2} of its due");
    });
}
