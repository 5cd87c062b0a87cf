//! Terminals that hang from the tree by dear edges: dominance among them, and the LP that treats them as groups.

use crate::common;
use gridwise_steiner::format::parse;
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::Options;
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Cost, Instance as _, Presolved, Unheeded};

/// Streets, and sites that are joined to the corners near some corner. Their edges cost from about as much as a
/// street, so that only some are leaves, to far more.
fn city(corners: usize, sites: usize, seed: u64) -> Case {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let streets =
        if random.random() { common::grid(corners, random) } else { common::tangle(corners, 4, random) };
    let dearest = *[1, 3, 20].choose(random).unwrap();
    let mut edges: Vec<_> =
        streets.iter().map(|&(a, b)| (a as u32, b as u32, random.random_range(1..=dearest))).collect();
    let toll: Cost = *[dearest, 2 * dearest, 5 * dearest, 10_000_000, 1 << 50].choose(random).unwrap();
    let (spread, reach) = (*[0, 0, 1, dearest, toll].choose(random).unwrap(), random.random_range(1..4));
    for site in corners..corners + sites {
        let mut near = vec![random.random_range(0..corners)];
        for _ in 0..reach {
            let ends = streets.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
            let next = ends
                .filter(|(from, to)| near.contains(from) && !near.contains(to) && random.random_bool(0.7));
            near.extend(next.map(|(_, to)| to).collect::<Vec<_>>());
        }
        near.extend(random.random_bool(0.1).then(|| random.random_range(0..site)));
        edges.extend(
            near.iter().map(|&corner| (site as u32, corner as u32, toll + random.random_range(0..=spread))),
        );
    }
    let is_terminal = |&vertex: &usize| vertex >= corners || random.random_bool(0.05);
    let terminals = (0..corners + sites).filter(is_terminal).map(|vertex| vertex as u32).collect();
    Case { vertices: corners + sites, edges, terminals, decimals: 0 }
}

fn small_city(seed: u64) -> Case {
    city(5 + seed as usize % 8, 2 + seed as usize % 7, seed)
}

fn only(techniques: &[Technique]) -> Settings {
    Settings::default().without(Technique::ALL.iter().copied().filter(|other| !techniques.contains(other)))
}

fn optimum(case: &Case, settings: Settings, seed: u64) -> Cost {
    let options = Options { threads: 1 + usize::from(seed.is_multiple_of(9)), seed, time_limit: None };
    common::bounds(&case.stp(), settings, &options).unwrap()[0]
}

fn agrees_with_brute_force(case: &Case, settings: Settings, seed: u64) {
    for settings in [settings, settings.with_assurance(Assurance::Verify)] {
        assert_eq!(Some(optimum(case, settings, seed)), case.optimum(), "seed {seed}, {settings:?}");
    }
}

/// Towns on a line, and hubs that each reach a stretch of them. No town is a leaf, since the hubs are not joined.
fn hubs_on_a_line(seed: u64) -> Case {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (towns, hubs, spread) = (random.random_range(3..8), random.random_range(4..10), seed % 6);
    let mut edges: Vec<_> = (1..towns).map(|town| (town - 1, town, 40)).collect();
    for hub in towns..towns + hubs {
        let first = random.random_range(0..towns - 1);
        let stretch = first..=random.random_range(first + 1..towns);
        edges.extend(stretch.map(|town| (hub, town, 10 + random.random_range(0..=spread))));
    }
    Case { vertices: (towns + hubs) as usize, edges, terminals: (0..towns).collect(), decimals: 0 }
}

#[test]
fn dominance_among_leaves_keeps_the_optimum() {
    dominance_alone_keeps_the_optimum_and_often_shrinks_the_plan(small_city);
}

#[test]
fn dominance_among_hubs_keeps_the_optimum() {
    dominance_alone_keeps_the_optimum_and_often_shrinks_the_plan(hubs_on_a_line);
}

fn dominance_alone_keeps_the_optimum_and_often_shrinks_the_plan(make: fn(u64) -> Case) {
    let with = only(&[Technique::Presolve, Technique::Dominance, Technique::DualAscent]);
    let mut shrunk = 0;
    for seed in 0..1500 {
        let case = make(seed);
        agrees_with_brute_force(&case, with, seed);
        let plan_size = |settings: Settings| {
            let instance =
                Instance::parse(case.stp().as_bytes(), settings.without([Technique::DualAscent])).unwrap();
            match instance.presolve(1, 0, &mut Unheeded(|| false)).unwrap() {
                Presolved::Plan(plan) => plan.len(),
                _ => 0,
            }
        };
        shrunk += u32::from(plan_size(with) < plan_size(with.without([Technique::Dominance])));
    }
    assert!(shrunk > 500, "{shrunk}");
}

#[test]
fn the_lp_with_groups_finds_the_optimum() {
    let settings =
        only(&[Technique::CutLp, Technique::FeedRows, Technique::Leaves, Technique::StrongBranching]);
    let mut with_leaves = 0;
    for seed in 0..1500 {
        let case = small_city(seed);
        agrees_with_brute_force(&case, settings, seed);
        let file = parse(case.stp().as_bytes(), settings.rounding).unwrap();
        with_leaves += u32::from(file.model.graph.leaves().count() > 0);
    }
    assert!(with_leaves > 750, "{with_leaves}");
}

#[test]
fn larger_cities_have_one_optimum_under_any_mix() {
    for seed in 0..150 {
        let case = city(30 + seed as usize % 50, 8 + seed as usize % 25, seed);
        let expected =
            optimum(&case, Settings::default().without([Technique::Leaves, Technique::Dominance]), seed);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let off = Technique::ALL
            .iter()
            .copied()
            .filter(|&off| ![Technique::CutLp, Technique::Leaves].contains(&off) && random.random_bool(0.3));
        let mix = Settings::default().without(off);
        for settings in [Settings::default(), mix, mix.with_assurance(Assurance::Verify)] {
            assert_eq!(optimum(&case, settings, seed), expected, "seed {seed}, {settings:?}");
        }
    }
}

/// The LP's cuts skip along chains, its steps keep their order, and most groups have no row.
#[test]
fn the_lp_on_chains_finds_the_optimum_and_the_checker_follows_it() {
    use Technique::{CutLp, Diving, FeedRows, Heuristics, StrongBranching, ZeroHalf};
    for seed in 0..400 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let extras = [StrongBranching, ZeroHalf, Heuristics, Diving].into_iter().filter(|_| random.random());
        let settings = only(&Vec::from_iter(extras.chain([CutLp, FeedRows, Technique::Leaves])));
        let case =
            common::streets_with_rims(4 + seed as usize % 9, if seed % 2 == 0 { 7 } else { 30 }, random);
        let expected = match case.terminals.len() {
            ..=8 => case.optimum().unwrap(),
            _ => optimum(&case, Settings::default().without([FeedRows]), seed),
        };
        assert_eq!(optimum(&case, settings.with_assurance(Assurance::Verify), seed), expected, "seed {seed}");
    }
}

/// The hub's cut has the sink of an earlier one, whose vertices once counted as inside it too.
#[test]
fn the_first_cuts_of_the_lp_let_a_tree_pass_through_a_site() {
    let ends = [(1, 5), (1, 2), (5, 6), (5, 2), (6, 2), (6, 0), (8, 5), (3, 0), (8, 0), (3, 1)];
    let costs = [50, 525, 750, 575, 658, 627, 50, 509, 520, 50];
    let edges = ends.into_iter().zip(costs).map(|((a, b), cost)| (a, b, cost)).collect();
    let case = Case { vertices: 9, edges, terminals: vec![6, 2, 0, 5], decimals: 0 };
    agrees_with_brute_force(&case, Settings::default().without([Technique::Presolve]), 1);
    for seed in 0..600 {
        let case = common::hub_with_low_tolls(4 + seed as usize % 7, &mut Pcg64Mcg::seed_from_u64(seed));
        agrees_with_brute_force(&case, Settings::default().without([Technique::Presolve]), seed);
    }
}

/// With a group for its root, an ascent once made the arcs out of a relay dearer again, which its witness cannot say.
#[test]
fn the_checker_follows_an_ascent_from_a_group_beside_a_relay() {
    let file = include_str!("relay-beside-groups.stp");
    use Technique::*;
    let others =
        [Heuristics, Rooting, Dominance, RootBounds, AllSubsets, Subsets, Treewidth, CutLp, FlowBound];
    let settings = Settings::default().without(others).without([ParentBound, StarBound, CoverBound]);
    let options = Options { threads: 1, seed: 400, time_limit: None };
    common::bounds(file, settings.with_assurance(Assurance::Verify), &options).unwrap();
}

/// If each of them led to a look at all the others, the first tree would take hours.
#[test]
fn very_many_parallel_edges_between_two_terminals() {
    let parallel = (0..2_000_000).map(|edge| (0, 1, 6 + edge % 97));
    let edges = parallel.chain([(1, 2, 1), (2, 3, 1)]).collect();
    let case = Case { vertices: 4, edges, terminals: vec![0, 1, 3], decimals: 0 };
    assert_eq!(optimum(&case, Settings::default(), 1), 8);
}
