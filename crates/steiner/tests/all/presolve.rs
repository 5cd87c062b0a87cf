//! Presolve's techniques, each alone against brute force and mixed against the plain search.

use gridwise_steiner::{Instance, Settings, Technique, WrongAnswer};
use local::{Options, Outcome};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Cost, Failure, Instance as _, Plan, Presolved, Presolver, Solution, Unheeded};
use std::sync::Arc;

const REDUCTIONS: &[Technique] = &[
    Technique::Split,
    Technique::Degree,
    Technique::Bottleneck,
    Technique::ShortLinks,
    Technique::Dominance,
    Technique::Distances,
    Technique::RootBounds,
    Technique::Components,
    Technique::Clauses,
];

/// These only strengthen [`Technique::Distances`].
const AIDS: &[Technique] =
    &[Technique::Profits, Technique::Replacement, Technique::Extension, Technique::TieBreaking];

fn solve(text: &str, settings: Settings, seed: u64) -> (Arc<Instance>, Option<Solution>) {
    solve_on(1 + usize::from(seed.is_multiple_of(7)), text, settings, seed)
}

fn solve_on(threads: usize, text: &str, settings: Settings, seed: u64) -> (Arc<Instance>, Option<Solution>) {
    let instance = Arc::new(Instance::parse(text.as_bytes(), settings).unwrap());
    let options = Options { threads, seed, time_limit: None };
    match local::solve(instance.clone(), &options).unwrap() {
        Outcome::Optimal { best, .. } => (instance, Some(best)),
        Outcome::Infeasible => (instance, None),
        Outcome::Stopped { .. } => panic!("nothing asked for a stop"),
    }
}

fn agrees_with_brute_force(seed: u64, settings: Settings) {
    let case = Case::any(seed);
    let (instance, best) =
        solve(&if seed.is_multiple_of(2) { case.stp() } else { case.gr() }, settings, seed);
    let in_case_units = |cost| case.parse_cost(&instance.format_cost(cost)).unwrap();
    assert_eq!(
        best.as_ref().map(|best| in_case_units(best.cost)),
        case.optimum(),
        "seed {seed}, {settings:?}"
    );
    if let Some(best) = best {
        let edges = instance.edges_of(&best.bytes).unwrap();
        let stated = instance.stated_edges_of(&best.bytes).unwrap();
        assert_eq!(instance.check(&stated, &instance.scale().amount(best.cost)), Ok(()));
        let edges: Vec<_> =
            edges.into_iter().map(|(from, to, cost)| (from, to, in_case_units(cost))).collect();
        assert_eq!(case.check_tree(&edges), Ok(in_case_units(best.cost)));
    }
}

#[test]
fn each_reduction_alone() {
    for &kept in REDUCTIONS {
        let others = REDUCTIONS.iter().copied().filter(|&other| other != kept);
        let settings = Settings::default().without(others).without([Technique::Heuristics]);
        (0..500).for_each(|seed| agrees_with_brute_force(seed, settings));
    }
}

#[test]
fn each_aid_to_the_distance_tests_alone() {
    let other_reductions = REDUCTIONS.iter().copied().filter(|&other| other != Technique::Distances);
    let settings = Settings::default().without(other_reductions).without([Technique::Heuristics]);
    for &kept in AIDS {
        let settings = settings.without(AIDS.iter().copied().filter(|&other| other != kept));
        (0..500).for_each(|seed| agrees_with_brute_force(seed, settings));
    }
}

/// A grid with some diagonals, too large for brute force, where extensions go deep and pieces split.
fn town(rows: u32, columns: u32, random: &mut Pcg64Mcg) -> Case {
    let costs =
        [1..=2, 1..=5, 4..=7, 1..=30, 50..=100, 1..=1_000, 1 << 44..=1 << 45].choose(random).unwrap().clone();
    let (diagonals, served) = (random.random_range(0.0..0.6), random.random_range(0.08..0.45));
    let mut edges = Vec::new();
    for vertex in 0..rows * columns {
        let (left, above) = (vertex % columns > 0, vertex >= columns);
        let diagonal = left && above && random.random_bool(diagonals);
        for (present, step) in [(left, 1), (above, columns), (diagonal, columns + 1)] {
            if present {
                edges.push((vertex, vertex - step, random.random_range(costs.clone())));
            }
        }
    }
    let terminals = (0..rows * columns).filter(|_| random.random_bool(served)).collect();
    Case { vertices: (rows * columns) as usize, edges, terminals, decimals: 0 }
}

#[test]
fn larger_graphs_agree_with_the_search_alone() {
    for seed in 0..400 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let text = town(random.random_range(4..=9), random.random_range(8..=14), &mut random).stp();
        let optimum = |settings| solve(&text, settings, seed).1.unwrap().cost;
        let expected = optimum(Settings::default().without([Technique::Presolve]));
        for share_off in [0.0, 0.2, 0.4] {
            let switchable = REDUCTIONS.iter().chain(AIDS).chain(&[Technique::Heuristics]);
            let off: Vec<_> = switchable.copied().filter(|_| random.random_bool(share_off)).collect();
            assert_eq!(
                optimum(Settings::default().without(off.clone())),
                expected,
                "seed {seed} without {off:?}"
            );
        }
    }
}

#[test]
fn threads_that_test_side_by_side_keep_the_optimum() {
    for seed in 0..20 {
        let text = town(30, 40, &mut Pcg64Mcg::seed_from_u64(seed)).stp();
        let optimum = |settings, threads| solve_on(threads, &text, settings, seed).1.unwrap().cost;
        let expected = optimum(Settings::default().without([Technique::Distances]), 1);
        assert_eq!(optimum(Settings::default(), 4), expected, "seed {seed}");
    }
}

/// Squares in a row, each sharing a corner with the next. The shared corners are the terminals.
fn chain_of_squares(count: u32) -> Case {
    let square =
        |first| [(0, 1, 1), (1, 3, 2), (0, 2, 2), (2, 3, 2)].map(|(a, b, cost)| (first + a, first + b, cost));
    Case {
        vertices: 3 * count as usize + 1,
        edges: (0..count).flat_map(|index| square(3 * index)).collect(),
        terminals: (0..=count).map(|index| 3 * index).collect(),
        decimals: 0,
    }
}

#[test]
fn an_interrupted_presolve_gives_a_plan_that_works() {
    let instance = Instance::parse(chain_of_squares(5).stp().as_bytes(), Settings::default()).unwrap();
    let Ok(Presolved::Plan(bytes)) = instance.presolve(1, 0, &mut Unheeded(|| true)) else {
        panic!("no plan")
    };
    let plan = instance.open(&bytes).unwrap();
    let whole = plan.assemble(&[&plan.parts()[0].first_solution().bytes]);
    assert!(instance.cost_of(&whole).is_some());
    assert!(instance.open(&bytes[..bytes.len() / 2]).is_err());
}

/// An instance whose presolve answers with these bytes.
struct Forger(Arc<Instance>, Vec<u8>);

impl search::Instance for Forger {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.0.cost_of(solution)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(self.1.clone()))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        self.0.open(plan)
    }
}

#[test]
fn a_forged_plan_never_causes_a_panic() {
    let mut random = Pcg64Mcg::seed_from_u64(0);
    let mut searched = 0;
    for seed in 0..200 {
        let instance =
            Arc::new(Instance::parse(Case::any(seed).stp().as_bytes(), Settings::default()).unwrap());
        let Ok(Presolved::Plan(bytes)) = instance.presolve(1, 0, &mut Unheeded(|| true)) else { continue };
        for _ in 0..20 {
            let mut forged = bytes.clone();
            forged[random.random_range(0..bytes.len())] = random.random_range(0..12);
            searched += u32::from(
                local::solve(Arc::new(Forger(instance.clone(), forged)), &Options::default()).is_ok(),
            );
        }
    }
    assert!(searched > 500);
}

#[test]
fn surplus_parts_are_glued_together() {
    let others = REDUCTIONS.iter().copied().filter(|&other| other != Technique::Split);
    let (_, best) = solve(&chain_of_squares(700).stp(), Settings::default().without(others), 1);
    assert_eq!(best.unwrap().cost, 2_100);
}

#[test]
fn wrong_answers_are_named() {
    let instance = Instance::parse(chain_of_squares(1).stp().as_bytes(), Settings::default()).unwrap();
    let amount = |cost| instance.scale().amount(cost);
    let verdict = |edges: &[(u32, u32, u64)], cost| {
        let edges: Vec<_> = edges.iter().map(|&(from, to, cost)| (from, to, amount(cost))).collect();
        instance.check(&edges, &amount(cost))
    };
    let check = |edges: &[_], cost| verdict(edges, cost).unwrap_err();
    assert_eq!(verdict(&[(2, 1, 1), (2, 4, 2)], 3), Ok(()));
    assert!(matches!(check(&[(1, 2, 1), (2, 4, 1)], 2), WrongAnswer::NoSuchEdge { .. }));
    assert!(matches!(check(&[(0, 9, 1)], 1), WrongAnswer::NoSuchEdge { .. }));
    assert!(matches!(check(&[(1, 2, 1), (2, 1, 1)], 2), WrongAnswer::Cycle { .. }));
    assert!(matches!(check(&[(1, 2, 1), (2, 4, 2)], 4), WrongAnswer::WrongCost { .. }));
    assert_eq!(check(&[(1, 2, 1)], 1), WrongAnswer::Disconnected(4));
}
