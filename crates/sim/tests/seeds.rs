//! The promises hold on 2,000 seeds, and a seed replays exactly.

use gridwise_sim::{campaign, has_large_jobs, has_rival_plans, play};

#[test]
fn no_promise_is_broken() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let tally = campaign(0..2000, threads, &|_| {});
    let broken: Vec<String> = tally.promises_broken.iter().map(ToString::to_string).collect();
    assert!(broken.is_empty(), "replay with `gridwise sim --seed N --transcript`:\n{}", broken.join("\n"));

    // Runs in which nothing happens would pass too.
    assert!(tally.faults > 4 * tally.runs && tally.nodes > 50 * tally.runs, "{tally:?}");
    assert!(tally.steals > tally.runs && tally.rescues > tally.runs, "{tally:?}");
    assert!(tally.jobs_resumed * 10 > tally.runs, "{tally:?}");
    assert!(tally.runs_with_moves.min(tally.runs_with_replacements) * 20 > tally.runs, "{tally:?}");
    assert!(tally.runs_with_large_sites * 50 > tally.runs, "{tally:?}");
    assert!(tally.jobs_destroyed * 10 < tally.jobs, "{tally:?}");
}

#[test]
fn nor_in_a_thousand_changes_of_plan() {
    let (mut seeds, mut changes) = ((2000..22_000).filter(|&seed| has_rival_plans(seed)), 0);
    while changes <= 1000 {
        let tally = play(seeds.next().expect("plans change too seldom"), None);
        assert_eq!(Vec::from_iter(tally.promises_broken.iter().map(ToString::to_string)), [""; 0]);
        changes += tally.changes_of_plan;
    }
}

#[test]
fn nor_with_large_jobs() {
    let from = |first, count| (first..).filter(|&seed| has_large_jobs(seed)).take(count);
    let seeds = from(10_000_000_000, 200).chain(from(20_000_000_000, 100));
    let broken = seeds.flat_map(|seed| play(seed, None).promises_broken);
    assert_eq!(broken.map(|broken| broken.to_string()).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..60 {
        assert_eq!(play(seed, None), play(seed, None), "seed {seed}");
    }
    assert_ne!(play(0, None).fingerprint, play(1, None).fingerprint);
}

#[test]
fn seeds_that_once_broke_a_promise_keep_it() {
    let seeds = [
        10018644,
        10223977,
        10111742,
        10417950,
        10318968,
        10417066,
        730012225,
        730013747,
        731041874,
        31063852,
        33004429,
        33637445,
        33648250,
        33890442,
        33377443,
        41199339,
        41457183,
        41727018,
        817902717,
        15077132,
        40360563,
        40661047,
        40726533,
        10401862,
        2000012528,
        2000064588,
        2000071143,
        2000195531,
        40214263,
        7100431792,
        9400013210,
        9400101168,
        9400108977,
        9400109508,
        20000013912,
    ];
    let broken = seeds.into_iter().flat_map(|seed| play(seed, None).promises_broken);
    assert_eq!(broken.map(|broken| broken.to_string()).collect::<Vec<_>>(), [""; 0]);
}
