//! Sweeps, growths and mending, against brute force and against the gradient steps.

use crate::aside::Aside;
use crate::bound::Direction;
use crate::branch::Engine;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::quick_tree;
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::lp::mesh::tests::{TOLL, mesh};
use crate::part::{Part, Size};
use crate::{Assurance, Instance, Settings, Technique, bare_search};
use local::{Options, Outcome};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

fn digraph(graph: &Graph) -> Digraph {
    let mut digraph = Digraph::new(graph, 0).with_leaves(graph);
    digraph.is_swept = true;
    digraph
}

fn swept(graph: &Graph, feeds: bool, effort: &mut Effort) -> CutLp {
    let mut relaxation = CutLp::new(digraph(graph), feeds, effort);
    relaxation.start_from(graph, &quick_tree(graph).unwrap());
    relaxation.begin_sweeping();
    relaxation
}

#[test]
fn sweeps_lose_no_optimum_and_nearly_always_reach_it() {
    let mut reached = 0;
    for seed in 0..100 {
        let ((case, graph), effort) = (mesh(8, 6, seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let mut relaxation = swept(&graph, true, effort);
        (relaxation.allows_zero_half, relaxation.quota) = (true, [u64::MAX, 5000, 0][seed as usize % 3]);
        let (optimum, mut bound) = (case.optimum().unwrap(), 0);
        while relaxation.is_sweeping() {
            relaxation.go_on(effort);
            let dual = relaxation.evaluate(&graph, optimum, &Default::default(), effort);
            bound = dual.unwrap_or_else(|| panic!("seed {seed}")).bound();
        }
        reached += u32::from(bound == optimum);
    }
    assert!(reached > 90, "{reached}");
}

#[test]
fn every_cut_parts_its_sink_from_the_root_while_arcs_die_and_vertices_are_decided() {
    let mut count = 0;
    for seed in 0..12 {
        let ((_, graph), effort) = (mesh(24, 30, seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let (mut relaxation, random) =
            (swept(&graph, seed % 4 < 3, effort), &mut Pcg64Mcg::seed_from_u64(seed));
        let inside = quick_tree(&graph).unwrap().vertices(&graph);
        for round in 0..4 {
            relaxation.improve(effort);
            for cut in relaxation.rows.iter().step_by(3) {
                let (Some(sink), mut lengths) = (cut.sink(), vec![0; relaxation.values.len()]) else {
                    continue;
                };
                cut.arcs().iter().for_each(|&arc| lengths[arc as usize] += 1);
                let crossings = relaxation.digraph.distances(&[sink], Direction::Against, &lengths, 0)[0];
                assert!(crossings > 0 && !lengths.contains(&2), "seed {seed}: {cut:?}");
                count += 1;
            }
            for vertex in
                (0..20).map(|_| random.random_range(1..24 * 24)).filter(|&at| round == 2 || !inside[at])
            {
                relaxation.decide(vertex as u32, inside[vertex]);
            }
        }
    }
    assert!(count > 1000, "{count}");
}

#[test]
fn sweeps_reach_the_optimum_of_plain_terminals_too() {
    let mut reached = 0;
    for seed in 0..30 {
        let (random, effort) =
            (&mut Pcg64Mcg::seed_from_u64(seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let steps = (0..64).flat_map(|from| [(from, from + 1), (from, from + 8)]);
        let streets = steps.filter(|&(a, b)| b < 64 && (b - a == 8 || b % 8 > 0));
        let edges = Vec::from_iter(streets.map(|(a, b)| (a, b, random.random_range(10..99))));
        let terminals =
            Vec::from_iter((0..7).map(|row| 9 * row + u32::from(row > 0) * random.random_range(0..9)));
        let own = edges.iter().map(|&(a, b, cost)| crate::graph::Edge { ends: [a, b], cost });
        let graph = Graph::new(64, own.collect(), terminals.clone());
        let optimum = oracle::Case { vertices: 64, edges, terminals, decimals: 0 }.optimum().unwrap();
        let (mut relaxation, mut bound) = (swept(&graph, true, effort), 0);
        assert!(relaxation.is_sweeping());
        while relaxation.is_sweeping() {
            relaxation.go_on(effort);
            bound = relaxation.evaluate(&graph, optimum, &Default::default(), effort).unwrap().bound();
        }
        reached += u32::from(bound == optimum);
    }
    assert!(reached > 26, "{reached}");
}

#[test]
fn a_root_that_was_saved_late_gets_as_far_as_a_cold_one() {
    let ((_, graph), effort) = (mesh(50, 100, 0), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
    let mut relaxation = swept(&graph, true, effort);
    for room in [1 << 20, 1 << 20, 200, 200] {
        relaxation.improve(effort);
        relaxation.evaluate(&graph, relaxation.saddle_value as u64 + room, &Default::default(), effort);
    }
    let [cold, resumed] = [vec![], relaxation.save(&graph).encode()].map(|saved| {
        let first = bare_search(graph.clone(), Settings::default()).part.clone();
        let part = Part::new(graph.clone(), quick_tree(&graph).unwrap().edges, first.settings, first.solver);
        let part = Part { saved_root: saved.into(), ..part };
        let (mut searcher, mut bound) = (Engine::Cuts.searcher(part.into(), Default::default()), 0);
        searcher.jump(&[]);
        let context = &mut search::Unheeded(|| false);
        searcher.expand(&mut Aside(context, |raised: u64| bound = raised.max(bound)), 100_000_000);
        bound
    });
    assert!(cold > 100 * TOLL && resumed == cold, "{cold} and {resumed}");
}

#[test]
fn a_fine_mesh_has_the_same_checked_optimum_with_sweeps_on_any_number_of_threads() {
    for seed in 0..4 {
        let (case, graph) = mesh(52, 150, seed);
        assert!(Size::of(&graph).is_fine_mesh());
        let solve = |off: &[Technique], threads| {
            let settings = Settings::default().without([Technique::Clauses, Technique::Distances]);
            let settings = settings.without(off.iter().copied()).with_assurance(Assurance::Verify);
            let instance = Instance::parse(case.stp().as_bytes(), settings).unwrap();
            match local::solve(std::sync::Arc::new(instance), &Options { threads, ..Options::default() }) {
                Ok(Outcome::Optimal { best, .. }) => best.cost,
                _ => panic!("seed {seed} is not solved"),
            }
        };
        assert_eq!([solve(&[], 1), solve(&[], 3)], [solve(&[Technique::Sweeps], 1); 2], "seed {seed}");
    }
}
