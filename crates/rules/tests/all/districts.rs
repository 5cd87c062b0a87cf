//! A map that is divided into districts has the same optimum, and its checker seals only true cuts.

use crate::common::{certify, certify_instance, check, divided, seeds};
use crate::maps::{Kind, Map};
use crate::stages::Listener;
use proof::format::RouteCut;
use proof::routes::excerpt::Excerpt;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Context, Cost, Instance as _, Slice};
use steiner::{Assurance, Ruled};

pub fn country(seed: u64, side: usize) -> Map {
    let mut map = Map::town(seed, side);
    (0..2 * side / 3).for_each(|index| map.places[(index * 149 + 5) % (side * side)].kind = Kind::Root);
    map.with_limits(|shortest| 100.max(shortest + shortest / 10))
}

#[test]
fn tiny_maps_in_districts_have_the_optimum_of_brute_force() {
    for seed in seeds(0..250) {
        let map = Map::tiny(seed);
        let solved = certify_instance(divided(&map.text(), Assurance::Certify, 1), 1);
        assert_eq!(solved.optimum.as_ref().map(|own| own.1), map.optimum(), "seed {seed}");
        if let Some((plan, cost)) = &solved.optimum {
            assert_eq!(check(&map, plan, *cost, Some(&solved.certificate)), Ok(()), "seed {seed}");
        }
    }
}

#[test]
fn passes_show_only_true_things_close_most_of_the_gap_and_can_be_taken_over() {
    for seed in seeds(0..4) {
        let map = country(seed, 24);
        let optimum = certify(&map, 2).optimum.unwrap().1;
        let instance = divided(&map.text(), Assurance::Verify, 400);
        let listener = || Listener { enough: Cost::MAX, ..Listener::default() };
        let (mut presolver, mut heard) = (instance.presolver(seed), listener());
        heard.board.attend();
        let mut drafts = Vec::new();
        while drafts.len() < 3 {
            match presolver.run(1, &mut heard).unwrap() {
                Slice::Draft(draft) => drafts.push(draft),
                Slice::Done(_) => panic!("seed {seed} has ended after {} passes", drafts.len()),
                Slice::Paused | Slice::Bookmark(_) => {}
            }
        }
        let draft = drafts.pop().unwrap();
        assert!(heard.board.take_notices().len() > 9, "seed {seed} was not divided");
        for solution in &heard.solutions {
            let edges = instance.edges_of(&solution.bytes).unwrap().into_iter().map(|edge| edge as usize);
            assert_eq!(map.cost_of(&Vec::from_iter(edges)), Some(solution.cost), "seed {seed}");
        }
        let (bound, cost) = (instance.open(&draft).unwrap().lower_bound(&[0]), heard.cutoff());
        assert_eq!(heard.bounds.iter().max(), Some(&bound), "seed {seed}");
        assert!(bound <= optimum && 20 * (cost - bound) < cost, "seed {seed}: {bound}, {optimum}, {cost}");

        let (mut successor, mut heard) = (instance.presolver(1), listener());
        successor.follow(&draft).unwrap();
        while matches!(successor.run(1, &mut heard).unwrap(), Slice::Paused) {}
        assert!(heard.cutoff() <= cost && (bound..=optimum).contains(&heard.bounds[0]), "seed {seed}");
    }
}

/// Each cut is lightened for as long as the excerpt seals it.
#[test]
fn a_sealed_cut_passes_in_the_whole_network_and_no_other_has_its_seal() {
    let mut sealed = 0;
    for seed in seeds(0..200) {
        let (map, random) = (Map::tiny(seed), &mut Pcg64Mcg::seed_from_u64(!seed));
        let [file, other] =
            [&map, &Map::tiny(seed + 1)].map(|map| proof::Instance::parse(map.text().as_bytes()).unwrap());
        let (network, mut vertices) = (file.routes().unwrap(), Vec::from_iter(0..map.places.len() as u32));
        vertices.shuffle(random);
        vertices.truncate(random.random_range(1..=vertices.len()));
        let excerpt = Excerpt::new(network, &vertices).unwrap();
        let notary = excerpt.notary().unwrap();
        for (&site, number) in
            vertices.iter().zip(1..).filter(|own| map.places[*own.0 as usize].kind != Kind::Root)
        {
            let mut closed = Vec::from_iter(0..excerpt.ways().len() as u32);
            for _ in 0..2 * closed.len() {
                let way = random.random_range(0..excerpt.ways().len() as u32);
                let fewer = Vec::from_iter(closed.iter().copied().filter(|&own| own != way));
                closed = if notary.seal(number, &fewer).is_ok() { fewer } else { closed };
            }
            let mut weights =
                Vec::from_iter(closed.iter().map(|&way| (excerpt.ways()[way as usize].number, 1)));
            weights.sort_unstable();
            let (seal, cut) = (notary.seal(number, &closed).unwrap(), RouteCut { site, margin: 1, weights });
            assert!(proof::routes::pass(network, cut.clone()).is_ok(), "seed {seed}");
            assert!(
                seal.open(network, cut.clone()).is_ok()
                    && seal.open(other.routes().unwrap(), cut.clone()).is_err()
            );
            if let [_, rest @ ..] = &cut.weights[..] {
                assert!(seal.open(network, RouteCut { weights: rest.to_vec(), ..cut.clone() }).is_err());
                assert!(seal.open(network, RouteCut { margin: 2, ..cut.clone() }).is_err());
                sealed += 1;
            }
        }
    }
    assert!(sealed > 200, "only {sealed} were sealed");
}
