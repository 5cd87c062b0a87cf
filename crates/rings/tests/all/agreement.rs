//! The solver and the checker against brute force.

use crate::maps::{Map, Place};
use local::{Options, Outcome};
use proof::Proved;
use search::{Archive, Instance};
use std::io::{Read, Seek};
use steiner::{Assurance, Ruled};

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let range = std::env::var("GRIDWISE_TEST_SEEDS").ok();
    let ends = range.as_ref().and_then(|range| range.split_once(".."));
    ends.map_or(0..usual, |(first, last)| first.parse().unwrap()..last.parse().unwrap())
}

/// Its optimum, the edges of that, and its certificate.
pub fn certified(map: &Map, threads: usize) -> (Option<(u64, Vec<u32>)>, Vec<u8>) {
    let (instance, mut spool) = (map.instance(Assurance::Certify), tempfile::tempfile().unwrap());
    let archive = Archive::new(spool.try_clone().unwrap(), u64::MAX);
    match local::certify(instance.clone(), &Options { threads, ..Options::default() }, &archive).unwrap() {
        (Outcome::Optimal { best, .. }, Some(mut certificate)) => {
            spool.rewind().and_then(|()| spool.read_to_end(&mut certificate)).unwrap();
            (Some((best.cost, instance.edges_of(&best.bytes).unwrap())), certificate)
        }
        (Outcome::Infeasible, _) => (None, instance.certify_infeasible().unwrap()),
        other => panic!("{other:?}"),
    }
}

pub fn checked(map: &Map, certificate: &[u8]) -> proof::Checked<Option<u64>> {
    let file = proof::Instance::parse(map.file().as_bytes())?;
    let offset = file.parse_cost("0")?;
    proof::check(&file, &mut &certificate[..], 1).map(|proved| match proved {
        Proved::Optimum(cost) => Some(cost - offset),
        Proved::Infeasible => None,
    })
}

#[test]
fn small_maps_have_the_optimum_of_brute_force() {
    for (seed, map) in seeds(250).flat_map(|seed| [(seed, Map::small(seed)), (seed, Map::sharing(seed))]) {
        let ((found, certificate), optimum) = (certified(&map, 1 + seed as usize % 2), map.optimum());
        assert_eq!(found.as_ref().map(|found| found.0), optimum, "seed {seed}");
        assert_eq!(found.and_then(|(_, edges)| map.cost_of(&|edge| edges.contains(&(edge as u32)))), optimum);
        assert_eq!(checked(&map, &certificate), Ok(optimum), "seed {seed}");
    }
}

#[test]
fn the_checker_takes_exactly_the_plans_that_survive_each_cut() {
    for (seed, map) in seeds(60).flat_map(|seed| [(seed, Map::small(seed)), (seed, Map::sharing(seed))]) {
        let file = proof::Instance::parse(map.file().as_bytes()).unwrap();
        for set in 0..1u32 << map.edges.len() {
            let edges = Vec::from_iter((0..32).filter(|edge| set >> edge & 1 == 1));
            let cost = map.cost_of(&|edge| set >> edge & 1 == 1);
            assert_eq!(file.rings().unwrap().cost_of(&edges).ok(), cost, "seed {seed}, edges {edges:?}");
        }
    }
}

#[test]
fn a_lattice_is_proved_alike_on_any_number_of_threads() {
    for (seed, share) in seeds(4).zip([1, 5].into_iter().cycle()) {
        let map = Map::lattice(12 + seed as usize % 4, share, seed);
        let costs = [1, 3].map(|threads| {
            let (found, certificate) = certified(&map, threads);
            let (cost, edges) = found.unwrap();
            assert_eq!(checked(&map, &certificate), Ok(Some(cost)), "seed {seed}");
            assert!(map.instance(Assurance::Plain).admits(&edges));
            cost
        });
        assert_eq!(costs[0], costs[1], "seed {seed}");
    }
}

/// Each trench has two edges of the best plan so far that are a cut of it, so each binds.
#[test]
fn a_lattice_keeps_its_routes_out_of_shared_trenches() {
    for (seed, share) in seeds(4).zip([1, 4].into_iter().cycle()) {
        let (mut map, mut costs) = (Map::lattice(5, share, seed), Vec::new());
        for trench in 0..4 {
            let (found, certificate) = certified(&map, 1);
            let (cost, edges) = found.unwrap();
            let has = |edge: usize| edges.contains(&(edge as u32));
            assert_eq!(
                (checked(&map, &certificate), map.cost_of(&has)),
                (Ok(Some(cost)), Some(cost)),
                "seed {seed}"
            );
            costs.push(cost);
            let count = map.edges.len();
            let with = |pair: [u32; 2]| {
                let mut own = Map { places: map.places.clone(), edges: map.edges.clone() };
                pair.into_iter().for_each(|edge| own.mark(edge as usize, trench));
                own.cost_of(&|edge| edge >= count || has(edge)).is_none().then_some(own)
            };
            let mut pairs = edges.iter().flat_map(|&one| edges.iter().rev().map(move |&other| [one, other]));
            let Some(next) = pairs.find_map(|pair| (pair[0] < pair[1]).then(|| with(pair))?) else { break };
            map = next;
        }
        assert!(
            costs.is_sorted() && (share > 1 || costs[0] < costs[costs.len() - 1]),
            "seed {seed}: {costs:?}"
        );
    }
}

/// The free drop ends on a spur, and the optimum has the dear one to the root.
#[test]
fn a_protected_site_may_do_best_without_its_free_drop() {
    let mut places = vec![Place::default(); 5];
    (places[0].is_root, places[1].is_required) = (true, true);
    places[4] = Place { is_required: true, is_group: true, is_protected: true, ..Place::default() };
    let map =
        Map { places, edges: vec![(1, 2, 27), (1, 3, 8), (2, 0, 10), (3, 0, 8), (3, 4, 0), (0, 4, 10)] };
    assert_eq!(checked(&map, &certified(&map, 1).1), Ok(Some(26)));
}
