//! Sweeps, growths and mending, against brute force and against the gradient steps.

use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::{Edge, Graph, Role};
use crate::heuristic::quick_tree;
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::lp::growth::Widths;
use crate::lp::mending::Districts;
use crate::lp::row::{Kind, Row};
use crate::lp::tests::grid;
use crate::part::Size;
use crate::{Assurance, Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const TOLL: u64 = 1 << 24;

/// A grid with a root in its corner, and sites that have three drops. On odd seeds they have prizes too.
fn mesh(side: u32, sites: u32, seed: u64) -> (Case, Graph) {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (mut edges, sites) = (grid(side, random).edges().to_vec(), side * side..side * side + sites);
    for site in sites.clone() {
        let corner = random.random_range(1..side * side - side - 2);
        let drops = [0, 2, side + 1].map(|step| (corner + step, random.random_range(0..400)));
        let ways = drops.into_iter().chain((seed % 2 == 1).then(|| (0, random.random_range(500..6000))));
        edges.extend(ways.map(|(place, cost)| Edge { ends: [place, site], cost: TOLL + cost }));
    }
    let [root, site] = [[Role::Terminal, Role::Group], [Role::Hub, Role::Prize]][seed as usize % 2];
    let (vertices, terminals) = (sites.end as usize, Vec::from_iter(sites.clone().chain([0])));
    let triples = edges.iter().map(|edge| (edge.ends[0], edge.ends[1], edge.cost)).collect();
    let roles = sites.map(|vertex| (vertex, site)).chain([(0, root)]);
    let graph = Graph::new(vertices, edges, terminals.clone()).with_roles(roles);
    (Case { vertices, edges: triples, terminals, decimals: 0 }, graph)
}

#[test]
fn sweeps_lose_no_optimum_and_nearly_always_reach_it() {
    let mut reached = 0;
    for seed in 0..100 {
        let ((case, graph), effort) = (mesh(8, 6, seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let mut relaxation = CutLp::new(Digraph::new(&graph, 0).with_leaves(&graph), true, effort);
        relaxation.start_from(&graph, &quick_tree(&graph).unwrap());
        relaxation.begin_sweeping();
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
fn every_grown_or_mended_cut_parts_its_sink_from_the_root_and_is_violated() {
    let mut counts = [0; 4];
    for seed in 0..40 {
        let ((_, graph), random) = (mesh(20, 25, seed), &mut Pcg64Mcg::seed_from_u64(seed));
        let (mut digraph, effort) =
            (Digraph::new(&graph, 0).with_leaves(&graph), &mut Effort::new(u64::MAX, &|| false));
        let (mut cuts, mut districts) = (Vec::<Row>::new(), Districts::default());
        for (generation, count) in counts.iter_mut().enumerate() {
            digraph.alive.iter_mut().for_each(|is_alive| *is_alive &= random.random_bool(0.95));
            digraph.compact();
            cuts.iter_mut().for_each(|cut| cut.drop_dead_arcs(&digraph.alive));
            let values = Vec::from_iter(digraph.alive.iter().map(|_| 0.7 * random.random::<f64>().powi(8)));
            let widths = Widths::new(&digraph, |arc| values[arc]);
            cuts = match generation {
                0 => widths.narrow_cuts(&digraph.sinks, 0.99, effort),
                _ => districts.mend((&widths, &values), &cuts, 0.99, random, effort),
            };
            for cut in &mut cuts {
                let (Kind::Cut(sink), mut lengths) = (cut.kind, vec![0; values.len()]) else {
                    panic!("{cut:?}")
                };
                cut.arcs().iter().for_each(|&arc| lengths[arc as usize] += 1);
                let crossings = digraph.distances(&[0], Direction::Along, &lengths, u64::MAX)[sink as usize];
                assert!(
                    crossings > 0 && !lengths.contains(&2) && cut.slack(&values) < 0.0,
                    "seed {seed}: {cut:?}"
                );
                (cut.dual, *count) = (1.0, *count + 1);
            }
        }
    }
    assert!(counts.iter().all(|&count| count > 50), "{counts:?}");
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
