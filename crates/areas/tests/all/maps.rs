//! Invented towns with many exchanges, and the ways to solve them.

use gridwise_areas::Divisible;
use local::{Options, Outcome};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Archive, Cost};
use std::io::Read;
use std::sync::Arc;
use steiner::{Assurance, Instance, Settings};

/// `GRIDWISE_TEST_SEEDS=100..5000` tries others.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("GRIDWISE_TEST_SEEDS").ok();
    let range = given.as_ref().and_then(|text| text.split_once(".."));
    range.map_or(0..usual, |(from, to)| from.parse().unwrap()..to.parse().unwrap())
}

/// A grid with missing, free and parallel streets. Houses have drops, and some have prizes, as do some junctions.
pub fn town(seed: u64) -> String {
    town_of(seed, 3..14)
}

pub fn town_of(seed: u64, sides: std::ops::Range<u32>) -> String {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let side = random.random_range(sides);
    let (corners, dearest) = (side * side, [4, 30, 5000][seed as usize % 3]);
    let (optional, free) = ([0.0, 0.5, 1.0][random.random_range(0..3)], random.random_range(0.0..0.1));
    let cost =
        |random: &mut Pcg64Mcg| random.random_range(1..=dearest) * u64::from(!random.random_bool(free));
    let mut edges = Vec::new();
    for at in 1..=corners {
        let ways = [(at + 1, at % side > 0), (at + side, at + side <= corners)];
        for (next, _) in ways.into_iter().filter(|way| way.1) {
            for _ in 0..[0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2][random.random_range(0..12)] {
                edges.push((at, next, 2 * cost(random)));
            }
        }
    }
    let count = random.random_range(2..=side as usize + 1);
    let roots = Vec::from_iter(sample(random, corners as usize, count).iter().map(|at| at as u32 + 1));
    let (houses, mut sites) = (random.random_range(1..=2 * corners), Vec::new());
    for house in corners + 1..=corners + houses {
        let at = random.random_range(1..=corners);
        for near in [at, at + 1, at + side, at + side + 1].into_iter().take(random.random_range(1..=4)) {
            edges.push((house, near.min(corners), cost(random)));
        }
        sites.push(house);
    }
    sites.extend((1..=corners).filter(|at| !roots.contains(at) && random.random_bool(0.05)));
    let mut text = format!("SECTION Graph\nNodes {}\nEdges {}\n", corners + houses, edges.len());
    text.extend(edges.iter().map(|(a, b, cost)| format!("E {a} {b} {cost}\n")));
    text += &format!("END\nSECTION Terminals\nTerminals {}\n", sites.len());
    text.extend(roots.iter().map(|root| format!("RootP {root}\n")));
    for site in sites {
        let prize = random.random_bool(optional).then(|| 2 * cost(random));
        text += &prize.map_or(format!("T {site}\n"), |prize| format!("TP {site} {prize}\n"));
    }
    text += &format!("END\nSECTION Groups\nGroups {houses}\n");
    text.extend((corners + 1..=corners + houses).map(|house| format!("G {house}\n")));
    text + "END\nEOF\n"
}

pub fn parse(file: &str, assurance: Assurance) -> Arc<Instance> {
    Instance::parse(file.as_bytes(), Settings::default().with_assurance(assurance)).unwrap().into()
}

pub fn divided(file: &str, assurance: Assurance) -> Arc<Divisible> {
    Divisible::forced(parse(file, assurance)).into()
}

/// `None` if there is no plan.
pub fn optimum(instance: Arc<dyn search::Instance>, threads: usize) -> Option<Cost> {
    match local::solve(instance, &Options { threads, ..Options::default() }).unwrap() {
        Outcome::Optimal { best, .. } => Some(best.cost),
        Outcome::Infeasible => None,
        Outcome::Stopped { .. } => panic!("nothing stops it"),
    }
}

pub fn certificate(file: &str) -> Vec<u8> {
    let fragments = tempfile::NamedTempFile::new().unwrap();
    let archive = Archive::new(fragments.reopen().unwrap(), u64::MAX);
    let mut certificate =
        local::certify(divided(file, Assurance::Certify), &Options::default(), &archive).unwrap().1.unwrap();
    fragments.as_file().read_to_end(&mut certificate).unwrap();
    certificate
}
