use super::differences::Differences;
use super::digraph::Digraph;
use super::focus::Focus;
use super::gradient::Steps;
use super::region::{Lender, Region};
use super::row::{Kind, Row};
use super::separate::seek_cuts;
use super::visits::Visits;
use super::zero_half::halve;
use super::{CutLp, Saved};
use crate::bound::arc;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Edge, Graph, Role, Vertex};
use crate::heuristic::shortest_paths;
use crate::share::pool;
use oracle::Case;
use rand::seq::{IndexedMutRandom, IndexedRandom, index::sample};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Each terminal hangs on a few of the other vertices, at nearly equal costs, so the LP often has a gap.
pub(super) fn covering(others: u32, terminals: u32, random: &mut Pcg64Mcg) -> (Case, Graph) {
    let mut ends = std::collections::BTreeSet::new();
    for terminal in 0..terminals {
        let further = random.random_range(0..others);
        ends.extend(
            [terminal % others, (terminal + 1) % others, further].map(|other| [other, others + terminal]),
        );
    }
    for _ in 0..random.random_range(0..3) {
        let pair = sample(random, others as usize, 2).into_vec();
        ends.insert([pair[0].min(pair[1]) as u32, pair[0].max(pair[1]) as u32]);
    }
    let edges: Vec<_> =
        ends.into_iter().map(|ends| Edge { ends, cost: random.random_range(100..104) }).collect();
    let (vertices, terminals) = ((others + terminals) as usize, Vec::from_iter(others..others + terminals));
    let triples = edges.iter().map(|edge| (edge.ends[0], edge.ends[1], edge.cost)).collect();
    (
        Case { vertices, edges: triples, terminals: terminals.clone(), decimals: 0 },
        Graph::new(vertices, edges, terminals),
    )
}

/// The values of a random tree that has no needless leaf.
fn random_tree(graph: &Graph, root: Vertex, random: &mut Pcg64Mcg) -> Vec<f64> {
    let lengths: Vec<u64> = graph.edges().iter().map(|_| 1 << random.random_range(0..12)).collect();
    let tree = shortest_paths::construct(graph, root, |_, next| lengths[next.edge as usize]).unwrap();
    let (mut values, mut stack) = (vec![0.0; 2 * lengths.len()], vec![(root, root)]);
    while let Some((parent, tail)) = stack.pop() {
        for next in graph
            .neighbours(tail)
            .iter()
            .filter(|next| next.vertex != parent && tree.edges.contains(&next.edge))
        {
            values[arc(next.edge, tail, next.vertex)] = 1.0;
            stack.push((tail, next.vertex));
        }
    }
    values
}

/// With a pause after each `quota`.
fn violated_cuts(digraph: &Digraph, values: &[f64], enough: f64, sinks: &[Vertex], quota: u64) -> Vec<Row> {
    let (mut visits, effort) = (Visits::default(), &mut Effort::new(u64::MAX, &|| false));
    while !visits.are_over() {
        seek_cuts(digraph, values.iter().copied(), enough, sinks, (&mut visits, quota), effort);
    }
    visits.found.cuts
}

#[test]
fn every_row_holds_for_every_tree_and_zero_half_cuts_halve_the_gap() {
    let (mut rounded, mut open) = (0, [0, 0]);
    for seed in 0..60 {
        let (random, effort) = (&mut Pcg64Mcg::seed_from_u64(seed), &mut Effort::new(u64::MAX, &|| false));
        let (case, graph) = covering(11, 14 + seed as u32 % 9, random);
        let (root, optimum) = (graph.terminals()[0], case.optimum().unwrap());
        let trees: Vec<_> = (0..30).map(|_| random_tree(&graph, root, random)).collect();
        for (uses_zero_half, open) in [true, false].into_iter().zip(&mut open) {
            let (mut relaxation, mut bound) = (CutLp::new(Digraph::new(&graph, root), true, effort), 0);
            for _ in 0..25 {
                relaxation.wants_zero_half = uses_zero_half;
                relaxation.improve(effort);
                for row in &relaxation.rows {
                    assert!(trees.iter().all(|tree| row.slack(tree) >= 0.0), "seed {seed}: {row:?}");
                    rounded += u32::from(matches!(row.kind, Kind::Rounded(_)));
                }
                let dual = relaxation.clone().evaluate(&graph, optimum, &Default::default(), effort);
                bound = bound.max(dual.unwrap_or_else(|| panic!("seed {seed}")).bound());
            }
            *open += optimum - bound;
            for _ in 0..50 {
                let values: Vec<f64> =
                    relaxation.values.iter().map(|_| random.random::<f64>().powi(3)).collect();
                let cut = halve(relaxation.rows.choose_multiple(random, 3), &values);
                assert!(trees.iter().all(|tree| cut.slack(tree) >= 0.0), "seed {seed}: {cut:?}");
            }
        }
    }
    assert!(rounded > 1000 && 2 * open[0] < open[1], "{rounded} rows, gaps of {open:?}");
}

#[test]
fn a_sink_gets_cuts_just_if_one_is_violated_whatever_flow_is_left() {
    let (mut served, mut cut_off) = (0, 0);
    let pools = [1, 3].map(|threads| pool(threads).unwrap());
    for seed in 0..600 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let graph = covering(5, 6, random).1;
        let digraph = Digraph::new(&graph, graph.terminals()[0]);
        let values: Vec<f64> =
            digraph.alive.iter().map(|_| f64::from(random.random_range(0..8)) / 8.0).collect();
        let quota = [u64::MAX, 300, 0][seed as usize % 3];
        let cuts = pools[seed as usize % 2]
            .install(|| violated_cuts(&digraph, &values, 0.99, &digraph.sinks, quota));
        assert!(cuts.iter().all(|cut| cut.slack(&values) < 0.0), "seed {seed}");
        let mut sources = 1 << digraph.root;
        for &sink in &digraph.sinks {
            let into = |set: u32| -> f64 {
                let links = digraph
                    .vertices()
                    .filter(|head| set >> head & 1 == 1)
                    .flat_map(|head| digraph.incoming(head));
                links.filter(|link| set >> link.0 & 1 == 0).map(|link| values[link.1 as usize]).sum()
            };
            let sets = (0..1 << 11).filter(|set| set >> sink & 1 == 1 && set & sources == 0);
            let least = sets.map(into).fold(1.0, f64::min);
            let first = cuts.iter().find(|cut| cut.kind == Kind::Cut(sink));
            assert_eq!(first.map_or(1.0, |cut| 1.0 + cut.slack(&values)), least, "seed {seed}, sink {sink}");
            *if least < 1.0 { &mut cut_off } else { &mut served } += 1;
            sources |= 1 << sink;
        }
    }
    assert!(served > 200 && cut_off > 200, "{served} and {cut_off}");
}

#[test]
fn differences_add_up_to_the_rows_and_are_short_for_nested_cuts() {
    let rows: Vec<Row> = (0..50)
        .map(|first| Row::new(Kind::Cut(first % 2), (first..first + 40).map(|arc| 2 * arc + first % 2), []))
        .collect();
    let wanted: Vec<bool> = (0..200).map(|arc| arc % 7 != 0).collect();
    let (region, _) = Lender::new(200).lend(|numbers| {
        (0..200).for_each(|arc| _ = numbers.of(arc));
        Region::new(rows.iter(), numbers)
    });
    let differences = Differences::new(&region, &wanted);
    let value = |arc: u32| i64::from(arc).pow(3);
    let signed = |&(arc, is_negative): &(u32, bool)| if is_negative { -value(arc) } else { value(arc) };
    let mut sums: Vec<i64> =
        (0..rows.len()).map(|row| differences.of(row).iter().map(signed).sum()).collect();
    differences.links.iter().for_each(|&(row, base)| sums[row as usize] += sums[base as usize]);
    for (row, sum) in rows.iter().zip(sums) {
        assert_eq!(
            sum,
            row.arcs().iter().filter(|&&arc| wanted[arc as usize]).map(|&arc| value(arc)).sum::<i64>()
        );
    }
    assert!(differences.entries().len() < 300);
}

#[test]
fn shards_take_the_steps_that_one_thread_would() {
    let graph = grid(56, &mut Pcg64Mcg::seed_from_u64(0));
    let effort = &mut Effort::new(u64::MAX, &|| false);
    let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
    (0..3).for_each(|_| relaxation.improve(effort));
    let [alone, shared] = [1, 4].map(|threads| {
        let CutLp { digraph, mut rows, mut values, .. } = relaxation.clone();
        pool(threads).unwrap().install(|| {
            let effort = &mut Effort::new(u64::MAX, &|| false);
            let mut steps = Steps::new(&rows);
            let mut run = steps.begin((&digraph, None), (&rows, None), &values, 0.01, 0, effort).unwrap();
            while !run.go_on(100_000, effort) {}
            steps.end(run, (&digraph, None), &mut rows, &mut values);
            (values, effort.spent())
        })
    });
    let distance = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| (a - b).abs()).sum::<f64>();
    assert!(shared.1 > alone.1, "arcs in several shards make more work");
    assert!(1000.0 * distance(&alone.0, &shared.0) < distance(&alone.0, &relaxation.values));
}

#[test]
fn pauses_change_nothing_in_a_run_of_steps() {
    let graph = with_groups(20, Role::Group, &mut Pcg64Mcg::seed_from_u64(0));
    let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
    let mut whole = CutLp::new(Digraph::new(&graph, 400).with_leaves(&graph), true, effort);
    (0..3).for_each(|_| whole.improve(effort));
    // A second thread finds the cuts beforehand.
    pool(2).unwrap().install(|| {
        whole.evaluate(&graph, 1 << 50, &Default::default(), &mut Effort::new(u64::MAX, &|| false))
    });
    let mut paused = whole.clone();
    paused.quota = 0;
    whole.improve(effort);
    assert!((0..).take_while(|_| !paused.go_on(effort)).count() > 50);
    assert_eq!(
        (paused.values, paused.saddle_value, paused.rounds),
        (whole.values, whole.saddle_value, whole.rounds)
    );
}

#[test]
fn whatever_befalls_a_paused_round_no_optimum_is_lost() {
    for seed in 0..100 {
        let (random, effort) = (&mut Pcg64Mcg::seed_from_u64(seed), &mut Effort::new(u64::MAX, &|| false));
        let (case, graph) = covering(9, 12, random);
        let mut relaxation = CutLp::new(Digraph::new(&graph, graph.terminals()[0]), true, effort);
        let optimum = case.optimum().unwrap();
        for _ in 0..100 {
            relaxation.quota = random.random_range(0..3000);
            relaxation.go_on(effort);
            if random.random_bool(0.1) {
                let mut side = relaxation.clone();
                side.decide(random.random_range(0..9), random.random());
                side.improve(effort);
            }
            let dual = relaxation.evaluate(&graph, optimum, &Default::default(), effort);
            assert!(dual.is_some_and(|dual| dual.bound() <= optimum), "seed {seed}");
        }
    }
}

#[test]
fn a_focused_run_moves_only_the_duals_in_doubt_and_raises_the_bound() {
    // One run of gradient steps need not raise it.
    let gains = Vec::from_iter((0..6).map(gain_of_a_focused_run));
    assert!(gains.iter().sum::<f64>() > 0.0, "{gains:?}");
    assert!(2 * gains.iter().filter(|&&gain| gain > 0.0).count() > gains.len(), "{gains:?}");
}

fn gain_of_a_focused_run(seed: u64) -> f64 {
    let graph = with_groups(40, Role::Group, &mut Pcg64Mcg::seed_from_u64(seed));
    let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
    let mut relaxation = CutLp::new(Digraph::new(&graph, 1600).with_leaves(&graph), true, effort);
    (0..25).for_each(|_| relaxation.improve(effort));
    let unused =
        |&vertex: &Vertex| graph.neighbours(vertex).iter().all(|link| relaxation.inflow(link.vertex) < 0.01);
    let vertex = (820..1600).find(unused).unwrap();
    relaxation.decide(vertex, true);
    let mut after = relaxation.clone();
    let CutLp { digraph, rows, values, .. } = &mut after;
    let focus = Focus::new(rows, values, [0.49, 0.5], effort).unwrap();
    let (mut steps, parts) = (relaxation.steps.clone(), (&*digraph, None));
    let mut run = steps.begin(parts, (rows, Some(&focus)), values, 1e-6, u64::MAX / 2, effort).unwrap();
    run.go_on(u64::MAX, effort);
    steps.end(run, parts, rows, values);
    assert!(focus.asleep.iter().all(|&row| rows[row as usize].dual == relaxation.rows[row as usize].dual));
    assert!(after.inflow(vertex) > 0.9);
    let [before, after] = [&relaxation, &after].map(|own| own.peek(&graph, 1 << 50).0);
    after - before
}

pub(super) fn grid(side: u32, random: &mut Pcg64Mcg) -> Graph {
    let across = (0..side * side).filter(|vertex| (vertex + 1) % side > 0).map(|vertex| [vertex, vertex + 1]);
    let ends = across.chain((side..side * side).map(|vertex| [vertex - side, vertex]));
    let edges = ends.map(|ends| Edge { ends, cost: random.random_range(500..1000) }).collect();
    Graph::new((side * side) as usize, edges, (0..side * side).step_by(13).collect())
}

#[test]
fn a_saved_lp_has_its_bound_at_once_though_the_edges_are_numbered_afresh() {
    let (random, effort) = (&mut Pcg64Mcg::seed_from_u64(0), &mut Effort::new(u64::MAX, &|| false));
    let graph = grid(30, random);
    let bound = |relaxation: &CutLp, graph: &Graph, effort: &mut Effort| {
        relaxation.clone().evaluate(graph, 1 << 40, &Default::default(), effort).unwrap().estimate()
    };
    let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
    let first = bound(&relaxation, &graph, effort);
    (0..25).for_each(|_| relaxation.improve(effort));
    let (last, bytes) = (bound(&relaxation, &graph, effort), relaxation.save(&graph).encode());
    let other = graph.with_edges((0..graph.edges().len() as u32).rev());
    let saved = Saved::decode(&bytes, &other).unwrap();
    let again = bound(&CutLp::restore(&other, Digraph::new(&other, 0), true, &saved, effort), &other, effort);
    assert!(100.0 * (last - again) < last - first, "from {first} to {last}, and back to {again}");
}

/// What was ruled out is not believed, and nor is a damaged hint.
#[test]
fn every_restored_row_holds_for_every_tree() {
    let mut restored = 0;
    for seed in 0..300 {
        let (random, effort) = (&mut Pcg64Mcg::seed_from_u64(seed), &mut Effort::new(u64::MAX, &|| false));
        let (case, graph) = covering(9, 12, random);
        let root = graph.terminals()[0];
        let mut relaxation = CutLp::new(Digraph::new(&graph, root), true, effort);
        relaxation.decide(seed as u32 % 9, seed % 2 == 0);
        for _ in 0..6 {
            relaxation.improve(effort);
            relaxation.evaluate(&graph, case.optimum().unwrap(), &Default::default(), effort);
        }
        let mut bytes = relaxation.save(&graph).encode();
        for _ in 0..seed % 3 {
            *bytes.choose_mut(random).unwrap() = random.random_range(0..30);
        }
        let Some(saved) = Saved::decode(&bytes, &graph) else { continue };
        let mut again = CutLp::restore(&graph, Digraph::new(&graph, saved.root), true, &saved, effort);
        for tree in (0..20).map(|_| random_tree(&graph, saved.root, random)) {
            assert!(again.rows.iter().all(|row| row.slack(&tree) >= 0.0), "seed {seed}");
        }
        again.improve(effort);
        restored += again.rows.len();
    }
    assert!(restored > 3000, "{restored}");
}

/// Each site needs one of two lines, and three rows share what that costs.
#[test]
fn the_tolls_of_many_sites_cost_the_bound_no_precision() {
    let (sites, toll) = (1..=1000, 1 << 46);
    let ways = |site: u32| [1000, 2000].map(|offset| site + offset);
    let lines = |site| {
        ways(site).map(|way| [Edge { ends: [0, way], cost: 1 }, Edge { ends: [way, site], cost: toll }])
    };
    let graph = Graph::new(3001, sites.clone().flat_map(lines).flatten().collect(), (0..=1000).collect())
        .with_roles(sites.clone().map(|site| (site, crate::graph::Role::Group)));
    let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
    let cut = |site| {
        let arcs = ways(site).into_iter().flat_map(|way| digraph.incoming(way)).map(|link| link.1);
        Row::new(Kind::Cut(site), arcs, []).with_dual(1.0 / 3.0)
    };
    let (rows, optimum) = (Vec::from_iter(sites.flat_map(|site| [site; 3]).map(cut)), 1000 * (toll + 1));
    assert_eq!(super::exact_dual::ExactDual::new(&graph, &digraph, None, &rows, optimum).bound(), optimum);
}

/// A grid on which each group may be served at three corners, for a toll. The first vertex after it is one more such
/// terminal, in this role.
fn with_groups(side: u32, first: Role, random: &mut Pcg64Mcg) -> Graph {
    let (mut edges, groups) =
        (grid(side, random).edges().to_vec(), side * side..side * side + side * side / 8);
    for group in groups.clone() {
        let corner = random.random_range(0..side * side - side - 1);
        edges.extend([0, 1, side + 1].map(|step| Edge { ends: [corner + step, group], cost: 1 << 30 }));
    }
    let roles = groups.clone().map(|group| (group, if group == groups.start { first } else { Role::Group }));
    Graph::new(groups.end as usize, edges, groups.clone().collect()).with_roles(roles)
}

#[test]
fn the_toll_of_a_root_that_hangs_is_no_part_of_its_edges_sizes() {
    for role in [Role::Group, Role::HangingHub] {
        let graph = with_groups(8, role, &mut Pcg64Mcg::seed_from_u64(0));
        let digraph = Digraph::new(&graph, 64).with_leaves(&graph);
        assert_eq!(
            super::ascent::toll_cut(&digraph).map(|cut| cut.dual),
            Some(f64::from(1 << 30)),
            "{role:?}"
        );
        assert!(digraph.sizes.iter().all(|&size| size < 1000), "{role:?}");
    }
}

#[test]
fn the_carried_flow_leaves_no_group_cut_off_on_any_number_of_threads() {
    for threads in [1, 3] {
        let graph = with_groups(30, Role::Group, &mut Pcg64Mcg::seed_from_u64(threads as u64));
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(threads);
        let mut relaxation = CutLp::new(Digraph::new(&graph, 900).with_leaves(&graph), true, effort);
        pool(threads).unwrap().install(|| {
            (0..40).for_each(|_| relaxation.improve(&mut Effort::new(u64::MAX, &|| false)));
        });
        let CutLp { digraph, values, .. } = &relaxation;
        for &sink in &digraph.sinks {
            let cuts = violated_cuts(digraph, values, 0.85, &[sink], u64::MAX);
            assert!(cuts.is_empty(), "{threads} threads: {} short", cuts[0].slack(values));
        }
    }
}

#[test]
fn an_interrupted_witness_is_cut_short_and_closes_nothing() {
    let graph = covering(11, 14, &mut Pcg64Mcg::seed_from_u64(0)).1;
    let (root, effort) = (graph.terminals()[0], &mut Effort::new(u64::MAX, &|| false));
    let mut relaxation = CutLp::new(Digraph::new(&graph, root), true, effort);
    relaxation.improve(effort);
    for is_interrupted in [false, true] {
        let (notes, stop) = (Notes::new(true), || is_interrupted);
        // No tree costs as little as this.
        let dual = relaxation.clone().evaluate(&graph, 200, &notes, &mut Effort::new(u64::MAX, &stop));
        assert_eq!(
            (dual.is_some(), notes.layers_from(root).unwrap().is_empty()),
            (is_interrupted, is_interrupted)
        );
    }
}
