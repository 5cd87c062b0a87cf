//! Probing against brute force, on small maps with many ties, in windows of a few vertices. The checker follows it all.

use super::{History, Network, Run};
use crate::evidence::Derivation;
use crate::graph::{Edge, Graph, Role, Vertex};
use crate::heuristic::Tree;
use crate::probing::Scale;
use crate::{Assurance, Settings, lift};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const TOLL: u64 = 100_000;
const SPUR: u64 = TOLL / 4;

/// Streets with a few loops, and sites whose drops lie near each other. Vertex 0 is the root, if there is any.
fn town(random: &mut Pcg64Mcg, streets: Vertex) -> Graph {
    let (dearest, prized) =
        (*[2, 4, 12, 60].choose(random).unwrap(), *[0.0, 0.5, 1.0].choose(random).unwrap());
    let (mut edges, mut roles) = (Vec::new(), vec![(0, Role::Hub)]);
    let near =
        |random: &mut Pcg64Mcg, at: Vertex| at.saturating_sub(*[1, 1, 1, 2, 3, 6].choose(random).unwrap());
    for at in 1..streets {
        for _ in 0..*[1, 1, 1, 2].choose(random).unwrap() {
            let cost = if random.random_ratio(1, 20) { 0 } else { random.random_range(1..=dearest) };
            edges.push(Edge { ends: [near(random, at), at], cost });
        }
        roles.extend(random.random_ratio(1, 12).then_some((at, Role::Terminal)));
    }
    let sites = streets..streets + random.random_range(streets / 3..2 * streets);
    for site in sites.clone() {
        let mut at = random.random_range(0..streets);
        for _ in 0..random.random_range(1..=4) {
            edges.push(Edge { ends: [site, at], cost: TOLL + random.random_range(0..=dearest) });
            at = near(random, at);
        }
        let has_prize = random.random_bool(prized);
        edges.extend(
            has_prize.then(|| Edge { ends: [site, 0], cost: TOLL + random.random_range(0..=2 * dearest) }),
        );
        roles.push((site, if has_prize { Role::Prize } else { Role::Group }));
    }
    if prized == 0.0 && sites.len() > 1 && random.random() {
        roles.retain(|role| role.1.is_leaf());
    }
    Graph::new(sites.end as usize, edges, roles.iter().map(|role| role.0).collect()).with_roles(roles)
}

/// The best tree on each set of junctions.
fn trees(graph: &Graph) -> impl Iterator<Item = Tree> {
    let junctions = Vec::from_iter(graph.non_terminals());
    (0..1u32 << junctions.len()).filter_map(move |set| {
        let mut chosen = vec![true; graph.vertex_count()];
        (0..).zip(&junctions).for_each(|(bit, &at)| chosen[at as usize] = set >> bit & 1 == 1);
        Tree::spanning(graph, &chosen)
    })
}

fn has_only_leaves(graph: &Graph, tree: &Tree) -> bool {
    let ends = tree.edges.iter().flat_map(|&edge| graph.edges()[edge as usize].ends);
    ends.filter(|&end| graph.is_leaf(end)).count() == graph.leaves().count()
}

/// `None` if probing has left it as it was.
fn probed(graph: &Graph, random: &mut Pcg64Mcg) -> Option<Network> {
    let (_, trail) = Derivation::of_part(graph, Assurance::Verify).unwrap();
    let mut network = Network::new(graph, History::new(graph.edges().len()).into(), trail);
    network.has_lean_tolls = graph.edges().iter().any(|edge| edge.cost == SPUR);
    let [window, reach, far_spacing] =
        [[4, 9, 1000], [2, 4, 64], [1, 3, 200]].map(|it| *it.choose(random).unwrap());
    let (stop, work) = (&false.into(), &0.into());
    let run = Run::new(Settings::default(), stop, work);
    network.probe(Scale { window, reach, far_spacing, ..Scale::default() }, run).unwrap().then_some(network)
}

/// What the tree of the instance costs that these edges of the kernel stand for.
fn lifted(graph: &Graph, network: &Network, kernel: &Graph, tree: &Tree) -> u64 {
    let origins = tree.edges.iter().map(|&edge| network.edge(edge).unwrap().origin);
    let edges = network.history.expand(origins.chain(network.fixed.iter().copied()));
    let chosen = match has_only_leaves(kernel, tree) {
        true => lift::vertices(graph, edges, network.folds.iter()),
        false => lift::vertices_within(graph, edges, &network.folds, network.fixed_cost + tree.cost),
    };
    Tree::spanning(graph, &chosen).unwrap().cost
}

fn seeds(count: u64) -> std::ops::Range<u64> {
    let range = std::env::var("GRIDWISE_TEST_SEEDS").ok();
    let range = range
        .and_then(|range| range.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?)));
    range.unwrap_or(0..count)
}

#[test]
fn a_kernel_keeps_the_optimum_and_each_of_its_trees_maps_back_for_no_more() {
    let (mut open, mut folded) = (0, 0);
    for seed in seeds(21_000) {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let graph = town(random, 4 + (seed % 9) as Vertex);
        let Some(mut network) = probed(&graph, random) else { continue };
        let kernel =
            if network.terminal_count() > 1 { network.snapshot() } else { Graph::new(0, vec![], vec![]) };
        let all = Vec::from_iter(trees(&kernel));
        for tree in &all {
            assert!(lifted(&graph, &network, &kernel, tree) <= network.fixed_cost + tree.cost, "seed {seed}");
        }
        let optimum = trees(&graph).map(|tree| tree.cost).min();
        assert_eq!(all.iter().map(|tree| network.fixed_cost + tree.cost).min(), optimum, "seed {seed}");
        (open, folded) = (open + usize::from(all.len() > 1), folded + network.folds.len());
    }
    assert!(open > 300 && folded > 100, "{open} {folded}");
}

/// With its spurs, the streets of a town cost more than all its tolls.
#[test]
fn a_kernel_whose_toll_only_beats_the_ways_round_keeps_the_optimum() {
    let mut open = 0;
    for seed in seeds(2000) {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let town = town(random, 12);
        let ends = town.vertex_count()..town.vertex_count() + 100;
        let spurs = ends.clone().map(|end| Edge { ends: [1, end as Vertex], cost: SPUR });
        let edges = town.edges().iter().copied().chain(spurs).collect();
        let graph = Graph::new(ends.end, edges, town.terminals().to_vec()).with_roles(town.roles());
        let Some(mut network) = probed(&graph, random).filter(|it| it.terminal_count() > 1) else { continue };
        let (kernel, least) =
            (network.snapshot(), |graph: &Graph| trees(graph).map(|tree| tree.cost).min().unwrap());
        assert_eq!(network.fixed_cost + least(&kernel), least(&town), "seed {seed}");
        open += kernel.leaves().count().min(1);
    }
    assert!(open > 20, "{open}");
}

/// Too large for brute force, but the checker passes every edit.
#[test]
fn any_tree_of_a_larger_kernel_maps_back_for_no_more() {
    let mut checked = 0;
    for seed in seeds(300) {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let graph = town(random, 150);
        let Some(mut network) = probed(&graph, random).filter(|it| it.terminal_count() > 1) else { continue };
        let kernel = network.snapshot();
        for _ in 0..5 {
            // Branches are left out at random, for as long as the rest is a plan.
            let mut chosen = vec![true; kernel.vertex_count()];
            let mut tree = Tree::spanning(&kernel, &chosen).unwrap();
            for junction in kernel.non_terminals().filter(|_| random.random()) {
                chosen[junction as usize] = false;
                match Tree::spanning(&kernel, &chosen).filter(|tree| has_only_leaves(&kernel, tree)) {
                    Some(smaller) => tree = smaller,
                    None => chosen[junction as usize] = true,
                }
            }
            assert!(
                lifted(&graph, &network, &kernel, &tree) <= network.fixed_cost + tree.cost,
                "seed {seed}"
            );
            checked += 1;
        }
    }
    assert!(checked > 500, "{checked}");
}

#[test]
fn a_false_kernel_that_is_checked_beside_the_solver_gives_no_bound_and_no_receipt() {
    let mut refused = 0;
    for seed in seeds(40) {
        let graph = town(&mut Pcg64Mcg::seed_from_u64(seed), 150);
        let (derivation, trail) = Derivation::of_part(&graph, Assurance::Verify).unwrap();
        let mut network = Network::new(&graph, History::new(graph.edges().len()).into(), trail);
        let (kernel, _) =
            crate::probing::kernel(&network, Scale::default(), Settings::default(), &false.into());
        let Some(mut step) = kernel.map(|kernel| kernel.step) else { continue };
        let is_true = seed % 2 == 0;
        step.fixed += u64::from(!is_true);
        network.trail.probe_beside(step);
        if network.trail.is_on() {
            network.trail.file();
            assert!(is_true || derivation.bound().is_none(), "seed {seed}");
            assert_eq!(derivation.conclude().is_ok(), is_true, "seed {seed}");
            assert_eq!(derivation.bound().is_some(), is_true, "seed {seed}");
            refused +=
                usize::from(derivation.rejection().is_some_and(|it| it.1 == crate::Technique::Clauses));
        }
    }
    assert!(refused > 10, "{refused}");
}

/// Existing cable is vertex 1, and each village has three corners beside it.
#[test]
fn the_work_for_each_village_along_existing_cable_does_not_grow_with_their_number() {
    let work = |villages: Vertex| {
        let (random, corners) = (&mut Pcg64Mcg::seed_from_u64(0), 2..2 + 3 * villages);
        let (mut edges, mut roles) = (vec![Edge { ends: [0, 1], cost: 50 }], vec![(0, Role::Hub)]);
        for corner in corners.clone() {
            let (next, site) = (2 + (corner - 2) / 3 * 3 + (corner - 1) % 3, corner + 3 * villages);
            let streets = [[1, corner], [corner, next]].map(|ends| (ends, 10));
            let drops = [([site, corner], 0), ([site, next], 10), ([site, 1], 20), ([site, 0], 99)];
            let all = streets.into_iter().chain(drops.map(|(ends, cost)| (ends, cost + (1 << 30))));
            edges.extend(all.map(|(ends, cost)| Edge { ends, cost: cost + random.random_range(0..20) }));
            roles.push((site, Role::Prize));
        }
        let terminals = roles.iter().map(|role| role.0).collect();
        let graph = Graph::new(2 + 2 * corners.len(), edges, terminals).with_roles(roles);
        let (derivation, trail) = Derivation::of_part(&graph, Assurance::Verify).unwrap();
        let mut network = Network::new(&graph, History::new(graph.edges().len()).into(), trail);
        let (stop, work) = (&false.into(), &0.into());
        let run = Run::new(Settings::default(), stop, work);
        assert!(network.probe(Scale::default(), run).unwrap());
        network.trail.file();
        assert!(derivation.conclude().is_ok() && network.edge_count() < graph.edges().len() / 2);
        run.work() / u64::from(villages)
    };
    let [few, many] = [500, 5000].map(work);
    assert!(many < 2 * few, "{few}, then {many}");
}
