//! The cut LP and the dynamic programs, each with nothing to hide behind.

use gridwise_steiner::effort::Effort;
use gridwise_steiner::graph::{Edge, Graph};
use gridwise_steiner::lp::CutLp;
use gridwise_steiner::lp::digraph::Digraph;
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::Arc;

fn only(techniques: &[Technique]) -> Settings {
    Settings::default().without(Technique::ALL.iter().copied().filter(|other| !techniques.contains(other)))
}

/// The optimum, and the nodes that it took after presolve.
fn solve(case: &Case, settings: Settings, threads: usize) -> (u64, u64) {
    let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
    match local::solve(instance.clone(), &Options { threads, ..Options::default() }).unwrap() {
        Outcome::Optimal { best, nodes } => (best.cost, nodes),
        other => panic!("{other:?}"),
    }
}

/// Connected, with whole costs. Every fifth has costs so large that doubles cannot tell its trees apart.
fn case(seed: u64) -> Case {
    let mut case = if seed.is_multiple_of(2) { Case::sparse(seed) } else { Case::tied(seed) };
    if seed.is_multiple_of(5) {
        case.edges.iter_mut().for_each(|edge| edge.2 += 1 << 50);
    }
    case
}

fn grid_ends(width: u32, length: u32) -> impl Iterator<Item = (u32, u32)> {
    let across =
        (0..width * length).filter(move |vertex| vertex % width > 0).map(|vertex| (vertex - 1, vertex));
    across.chain((width..width * length).map(move |vertex| (vertex - width, vertex)))
}

/// A grid that is too large for brute force.
fn grid(seed: u64) -> Case {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let (side, dearest) = (random.random_range(7..13u32), [1, 2, 5, 1000][seed as usize % 4]);
    let edges =
        grid_ends(side, side).map(|(from, to)| (from, to, random.random_range(1..=dearest))).collect();
    let count = random.random_range(6..18);
    let terminals = rand::seq::index::sample(&mut random, (side * side) as usize, count);
    Case {
        vertices: (side * side) as usize,
        edges,
        terminals: terminals.iter().map(|vertex| vertex as u32).collect(),
        decimals: 0,
    }
}

#[test]
fn each_method_alone_finds_the_optimum_and_mostly_needs_no_search() {
    let lp_with_feeds = [Technique::CutLp, Technique::FeedRows];
    for method in [
        &[Technique::CutLp][..],
        &lp_with_feeds,
        &[Technique::Subsets],
        &[Technique::AllSubsets],
        &[Technique::Treewidth],
    ] {
        let settings = only(&[method, &[Technique::Presolve, Technique::DualAscent]].concat());
        let mut searched = 0;
        for seed in 0..600 {
            let (cost, nodes) = solve(&case(seed), settings, 1);
            assert_eq!(Some(cost), case(seed).optimum(), "seed {seed}, {method:?}");
            searched += u32::from(nodes > 1);
        }
        assert!(searched < 150, "{method:?} left {searched} cases to the search");
    }
}

#[test]
fn the_search_by_lp_finds_the_optimum_on_any_number_of_threads() {
    let settings = only(&[Technique::CutLp, Technique::FeedRows, Technique::ZeroHalf, Technique::DualAscent]);
    for seed in 1000..2000 {
        assert_eq!(
            Some(solve(&case(seed), settings, 1 + seed as usize % 3).0),
            case(seed).optimum(),
            "seed {seed}"
        );
    }
}

#[test]
fn the_methods_agree_on_larger_grids() {
    for seed in 0..120 {
        let by_lp = solve(&grid(seed), only(&[Technique::CutLp, Technique::FeedRows]), 1).0;
        let by_subsets =
            only(&[Technique::Presolve, Technique::Subsets, Technique::DualAscent, Technique::ReducedCosts]);
        assert_eq!(solve(&grid(seed), by_subsets, 1).0, by_lp, "seed {seed}");
        assert_eq!(solve(&grid(seed), Settings::default(), 1).0, by_lp, "seed {seed}");
    }
}

#[test]
fn no_round_of_the_lp_cuts_off_the_optimum_and_most_runs_reach_it() {
    let mut reached = 0;
    for seed in 0..400 {
        let (case, effort) = (case(seed), &mut Effort::new(u64::MAX, &|| false));
        let optimum = case.optimum().unwrap();
        let edges = case.edges.iter().map(|&(from, to, cost)| Edge { ends: [from, to], cost }).collect();
        let graph = Graph::new(case.vertices, edges, case.terminals.clone());
        let mut relaxation = CutLp::new(Digraph::new(&graph, case.terminals[0]), true, effort);
        let mut bound = 0;
        for _ in 0..12 {
            relaxation.improve(effort);
            let dual = relaxation.evaluate(&graph, optimum, &Default::default(), effort);
            bound = bound.max(dual.unwrap_or_else(|| panic!("seed {seed}")).bound());
        }
        assert!(bound <= optimum, "seed {seed}");
        reached += u32::from(bound == optimum);
    }
    assert!(reached > 200, "{reached}");
}

/// Every other vertex is a terminal and the costs are nearly equal, so the LP has a small gap all along it.
fn strip(width: u32, length: u32, seed: u64) -> Case {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let edges = grid_ends(width, length)
        .map(|(from, to)| (from, to, random.random_range(100..=100 + seed % 11)))
        .collect();
    let terminals =
        (0..width * length).filter(|vertex| (vertex % width + vertex / width).is_multiple_of(2)).collect();
    Case { vertices: (width * length) as usize, edges, terminals, decimals: 0 }
}

#[test]
fn the_width_and_the_search_by_lp_agree_where_it_has_to_branch() {
    let lp = [
        Technique::CutLp,
        Technique::FeedRows,
        Technique::StrongBranching,
        Technique::Heuristics,
        Technique::LpSupport,
    ];
    let mut branched = 0;
    for seed in 0..40 {
        let case = strip(4 + seed as u32 % 4, 8, seed);
        let (by_lp, nodes) = solve(&case, only(&lp), 2);
        assert_eq!(
            solve(&case, only(&[&lp[..], &[Technique::ZeroHalf]].concat()), 2).0,
            by_lp,
            "seed {seed}"
        );
        assert_eq!(
            solve(&case, only(&[Technique::Presolve, Technique::Treewidth]), 1),
            (by_lp, 1),
            "seed {seed}"
        );
        branched += u32::from(nodes > 1);
    }
    assert!(branched >= 10, "{branched}");
}

#[test]
fn a_long_narrow_graph_needs_no_search() {
    assert_eq!(solve(&strip(5, 60, 10), Settings::default(), 1).1, 1);
}

/// By least fill its bags are too large, and the LP's search does not end in a test's time.
#[test]
fn a_sweep_proves_a_grid_that_is_too_wide_for_the_least_fill() {
    let settings = only(&[Technique::Presolve, Technique::Treewidth]).with_assurance(Assurance::Verify);
    assert_eq!(solve(&strip(10, 24, 10), settings, 1).1, 1);
}
