//! Awkward shapes with awkward costs, too large for brute force. Every run must agree with every other, and
//! one of them has the checker behind it.

use crate::common::{Ends, LIMIT, bounds, cover, grid, hubs, hypercube, tangle};
use gridwise_steiner::graph::{Edge, Graph, TOO_DEAR};
use gridwise_steiner::heuristic::quick_tree;
use gridwise_steiner::{Assurance, Settings, Technique};
use local::Options;
use oracle::Case;
use rand::seq::{IndexedRandom, index::sample};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use search::Cost;
use std::fmt::Write;
use std::time::Duration;

/// `terminal_ends` counts, for each edge, its ends that are terminals.
fn costs(terminal_ends: &[Cost], random: &mut Random) -> Vec<Cost> {
    let most = LIMIT / terminal_ends.len() as Cost;
    let unit = most >> *[0, 0, 0, 1, 8, 16, 20, 24, 30, 40].choose(random).unwrap();
    let style = random.random_range(0..10);
    let mut costs: Vec<Cost> = (terminal_ends.iter())
        .map(|&ends| match style {
            0 => unit,
            1 => unit - random.random_range(0..4),
            2 => random.random_range(0..=unit),
            3 => random.random_range(0..=most) >> random.random_range(0..50),
            4 => unit / 4 * random.random_range(0..4) + random.random_range(0..3),
            5 => unit / 4 * (1 + ends) + random.random_range(0..10),
            6 => unit / 4 * ends + random.random_range(100..110).min(unit / 4),
            7 if random.random_ratio(1, 20) => most,
            7 | 8 => random.random_range(1..4),
            _ => *[0, 1, 1, 1, 1, unit].choose(random).unwrap(),
        })
        .collect();
    // A few edges take all the room that is left.
    for _ in 0..*[0, 0, 1, 3].choose(random).unwrap() {
        let (room, edge) = (LIMIT - costs.iter().sum::<Cost>(), random.random_range(0..costs.len()));
        costs[edge] += room >> random.random_range(0..2);
    }
    costs
}

/// Scales the costs until a tree only just fits, and puts a penalty on some of the edges outside it.
fn inflate(costs: &mut [Cost], ends: &[Ends], vertices: usize, terminals: &[usize], random: &mut Random) {
    let edges = ends.iter().zip(&*costs).map(|(&(a, b), &cost)| Edge { ends: [a as u32, b as u32], cost });
    let terminals = terminals.iter().map(|&terminal| terminal as u32).collect();
    let tree = quick_tree(&Graph::new(vertices, edges.collect(), terminals)).unwrap();
    let factor = TOO_DEAR / 10 * 8 / tree.cost.max(1);
    let (share, penalty) = (*[0.0, 0.2, 0.9].choose(random).unwrap(), TOO_DEAR >> random.random_range(0..5));
    for (edge, cost) in (0..).zip(costs) {
        let is_penalised = !tree.edges.contains(&edge) && random.random_bool(share);
        *cost = cost
            .saturating_mul(factor)
            .saturating_add(random.random_range(0..3) + Cost::from(is_penalised) * penalty);
    }
}

fn file(is_inflated: bool, random: &mut Random) -> String {
    let most = *[40, 120, 300, 900].choose(random).unwrap();
    let vertices = random.random_range(8..most);
    let count = random.random_range(2..=vertices / 2);
    let mut terminals = sample(random, vertices, count).into_vec();
    let edges = match random.random_range(0..7) {
        0 | 1 => grid(vertices, random),
        2 => hubs(vertices, random),
        3 => tangle(vertices, random.random_range(2..20), random),
        4 => tangle(vertices, vertices, random),
        5 => {
            terminals = (0..count.min(60)).collect();
            cover(vertices.min(120), terminals.len(), random)
        }
        _ => {
            terminals = (0..vertices.min(64)).filter(|corner| corner.count_ones() % 2 == 0).collect();
            hypercube(vertices.min(64))
        }
    };
    let is_terminal = |vertex| Cost::from(terminals.contains(&vertex));
    let terminal_ends: Vec<_> = edges.iter().map(|&(a, b)| is_terminal(a) + is_terminal(b)).collect();
    let exponent = *["", "", "e-3", "e-17"].choose(random).unwrap();
    let mut text = format!("SECTION Graph\nNodes {vertices}\nEdges {}\n", edges.len());
    let mut costs = costs(&terminal_ends, random);
    if is_inflated {
        terminals.truncate(*[3, 8, 20, most].choose(random).unwrap());
        inflate(&mut costs, &edges, vertices, &terminals, random);
    }
    for ((from, to), cost) in edges.iter().zip(costs) {
        writeln!(text, "E {} {} {cost}{exponent}", from + 1, to + 1).unwrap();
    }
    writeln!(text, "END\nSECTION Terminals\nTerminals {}", terminals.len()).unwrap();
    terminals.iter().for_each(|terminal| writeln!(text, "T {}", terminal + 1).unwrap());
    text + "END\nEOF\n"
}

fn all_runs_agree(seed: u64, is_inflated: bool) {
    let mut random = Random::seed_from_u64(seed);
    let file = file(is_inflated, &mut random);
    let mut mixes = vec![Settings::default(), Settings::default().with_assurance(Assurance::Verify)];
    for share_off in [0.15, 0.4] {
        mixes.push(
            Settings::default()
                .without(Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off))),
        );
    }
    mixes.push(Settings::default().without([Technique::Presolve]));
    let [mut lower, mut upper] = [0, Cost::MAX];
    for (turn, settings) in mixes.into_iter().enumerate() {
        let time_limit = Some(Duration::from_millis(if turn < 2 { 300 } else { 50 }));
        let options = Options { threads: random.random_range(1..=3), seed, time_limit };
        let found = bounds(&file, settings, &options)
            .unwrap_or_else(|why| panic!("seed {seed}, {settings:?}: {why}"));
        [lower, upper] = [lower.max(found[0]), upper.min(found[1])];
        assert!(lower <= upper, "seed {seed}, {settings:?}: {found:?} against {lower} and {upper}");
    }
}

#[test]
fn every_mix_of_techniques_agrees_with_the_checker() {
    (0..100).for_each(|seed| all_runs_agree(seed, false));
}

#[test]
fn they_agree_where_only_a_trees_cost_fits() {
    (0..100).for_each(|seed| all_runs_agree(seed, true));
}

/// The degree tests eat the path from one end, and each bite brings up the hub again. That once took minutes.
#[test]
fn a_fan_around_a_terminal_is_solved() {
    const RIM: u32 = 500_000;
    let spokes = (1..=RIM).map(|rim| (0, rim, 2 * Cost::from(rim) + 5));
    let edges = spokes.chain((1..RIM).map(|rim| (rim, rim + 1, 1))).collect();
    let fan = Case { vertices: RIM as usize + 1, edges, terminals: vec![0, RIM], decimals: 0 };
    let options = Options { time_limit: Some(Duration::from_secs(60)), ..Options::default() };
    assert_eq!(bounds(&fan.stp(), Settings::default(), &options), Ok([Cost::from(RIM) + 6; 2]));
}
