//! Cases in several hard places at once, against brute force and the checker.

use super::chains::Chains;
use super::digraph::Digraph;
use super::gradient::Steps;
use super::row::{Kind, Row};
use super::tests::covering;
use super::{CutLp, Endgame, Paused};
use crate::effort::Effort;
use crate::evidence::{Notes, bound_of_notes};
use crate::graph::{Edge, Graph, Role};
use crate::heuristic::Tree;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const OTHERS: u32 = 9;
/// Of terminals, between two places. Most rows must be settled.
const ROAD: u32 = 800;

/// Three covers along a road, and the best tree. It is found by trying every set of vertices in each.
fn hard_places(seed: u64) -> (Graph, Tree) {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (mut edges, mut terminals, mut inside) = (vec![], vec![0], vec![true]);
    for _ in 0..3 {
        let (place, first) = (covering(OTHERS, 12 + seed as u32 % 7, random).1, inside.len() as u32);
        let count = place.vertex_count() as u32;
        let sets = (0..1 << OTHERS)
            .map(|set| Vec::from_iter((0..count).map(|at| at >= OTHERS || set >> at & 1 == 1)));
        inside.extend(
            sets.min_by_key(|set| Tree::spanning(&place, set).map_or(u64::MAX, |tree| tree.cost)).unwrap(),
        );
        inside.extend([true; ROAD as usize]);
        edges.extend(
            place.edges().iter().map(|edge| Edge { ends: edge.ends.map(|end| first + end), ..*edge }),
        );
        let road = (first + count..first + count + ROAD).map(|at| [at - 1, at]);
        edges.extend(road.chain([[first - 1, first + OTHERS]]).map(|ends| Edge { ends, cost: 100 }));
        terminals.extend(first + OTHERS..first + count + ROAD);
    }
    let graph = Graph::new(inside.len(), edges, terminals);
    let tree = Tree::spanning(&graph, &inside).unwrap();
    (graph, tree)
}

/// Three squares along a road, each with six streets of four points, and sites that are in reach of three points.
/// The best tree is found by trying every way into the streets of each.
fn squares(seed: u64) -> (Graph, Tree) {
    squares_with(seed, 0)
}

/// The LP rules out the middle of one street in each, which breaks its chain.
fn broken_squares(seed: u64) -> (Graph, Tree) {
    squares_with(seed, 5000)
}

fn squares_with(seed: u64, bridge: u64) -> (Graph, Tree) {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let (mut edges, mut roles, mut inside) = (vec![], vec![], vec![]);
    for square in [0, 45, 90] {
        edges.extend((square > 0).then(|| Edge { ends: [square - 45, square], cost: 500 }));
        let (costs, point) = ([(); 24].map(|()| random.random_range(20..30u64)), |at: u32| square + 1 + at);
        let before = |at| if at % 4 == 0 { square } else { point(at - 1) };
        let extra = |at: u32| if at.is_multiple_of(4) { 200 } else { bridge * u64::from(at == 2) };
        let cost = |at: u32| costs[at as usize] + extra(at);
        edges.extend((0..24).map(|at| Edge { ends: [before(at), point(at)], cost: cost(at) }));
        let sites = [(); 20].map(|()| {
            let streets = rand::seq::index::sample(random, 6, 3).into_iter();
            Vec::from_iter(streets.map(|street| 4 * street as u32 + random.random_range(0..4)))
        });
        for (site, points) in (point(24)..).zip(&sites) {
            edges.extend(points.iter().map(|&at| Edge { ends: [point(at), site], cost: 1 << 20 }));
            roles.push((site, Role::Group));
        }
        roles.push((square, Role::Terminal));
        let has = |ways: u32, at: u32| at % 4 < ways / 5u32.pow(at / 4) % 5;
        let serves = |&ways: &u32| sites.iter().all(|points| points.iter().any(|&at| has(ways, at)));
        let price = |&ways: &u32| (0..24).filter(|&at| has(ways, at)).map(cost).sum::<u64>();
        let best = (0..5u32.pow(6)).filter(serves).min_by_key(price).unwrap();
        inside.extend([true].into_iter().chain((0..24).map(|at| has(best, at))).chain([true; 20]));
    }
    roles.sort_unstable();
    let graph = Graph::new(inside.len(), edges, roles.iter().map(|role| role.0).collect()).with_roles(roles);
    let tree = Tree::spanning(&graph, &inside).unwrap();
    (graph, tree)
}

/// The gaps to the `best` tree before the endgame and after it. In some it first aims at a tree with every vertex.
fn play(seed: u64, (graph, best): &(Graph, Tree)) -> [u64; 2] {
    let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
    let mut relaxation = CutLp::new(Digraph::new(graph, 0).with_leaves(graph), true, effort);
    let first = Tree::spanning(graph, &vec![true; graph.vertex_count()]).unwrap();
    relaxation.start_from(graph, &first);
    relaxation.allows_zero_half = seed.is_multiple_of(2);
    relaxation.wants_zero_half = relaxation.allows_zero_half;
    (0..12).for_each(|_| relaxation.improve(effort));
    let notes = Notes::new(true);
    let plain = relaxation.evaluate(graph, best.cost, &notes, effort).unwrap().bound();
    let mut endgame = Endgame::new(&relaxation);
    for tree in [&first, best].into_iter().skip(usize::from(!seed.is_multiple_of(3))) {
        endgame.aim_at(graph, tree);
        while !endgame.is_over(tree.cost - 1) {
            endgame.pass(tree.cost - 1, effort);
            // The bound between passes is shown, so the checker must pass that too.
            let (standing, copy) = (endgame.standing(), notes.copy());
            standing.note(graph, &relaxation, best.cost, &copy, effort);
            let shown = standing.dual(graph, &relaxation, best.cost).bound();
            let checked = bound_of_notes(graph, &copy, best.cost + 1);
            assert!((shown..=best.cost).contains(&checked), "seed {seed}: {shown}, {checked}");
        }
    }
    let bound = endgame.evaluate(graph, &mut relaxation, best.cost, &notes, effort).unwrap().bound();
    assert!(best.edges.iter().all(|&edge| relaxation.digraph.edge_alive(edge as usize)), "seed {seed}");
    let checked = bound_of_notes(graph, &notes, best.cost + 1);
    assert!((bound..=best.cost).contains(&checked), "seed {seed}: {bound}, {checked}");
    [plain, bound].map(|bound| best.cost - bound)
}

#[test]
fn the_gains_of_places_add_up_to_a_bound_that_the_checker_passes() {
    for map in [hard_places, squares] {
        let gaps = (0..12).map(|seed| play(seed, &map(seed)));
        let open = gaps.fold([0, 0], |sums, gaps| [sums[0] + gaps[0], sums[1] + gaps[1]]);
        assert!(20 * open[1] < open[0], "gaps of {open:?}");
    }
}

/// Nobody takes its tasks, so it runs each of them itself, from their blocks.
#[test]
fn leaves_that_travel_as_tasks_gain_as_much_and_pass_the_checker() {
    use search::tasks::{Board, Notice};
    let runner: search::tasks::Runner = |task, stop| crate::tasks::read(task, stop, super::Tightening::run);
    let maps: [(fn(u64) -> _, _); 3] = [(hard_places, 20), (squares, 20), (broken_squares, 5)];
    for (map, gain) in maps {
        let board = std::sync::Arc::new(Board::default());
        board.attend();
        let fleet = crate::share::Fleet { board: board.clone(), helpers: 5, runner };
        let (pool, _) = crate::share::growing_pool(1, 1, fleet).unwrap();
        let gaps = (0..12).map(|seed| pool.install(|| play(seed, &map(seed))));
        let open = gaps.fold([0, 0], |sums, gaps| [sums[0] + gaps[0], sums[1] + gaps[1]]);
        assert!(gain * open[1] < open[0], "gaps of {open:?}");
        let finished = board.take_notices().into_iter().filter(|it| matches!(it, Notice::Finished(..)));
        assert!(finished.count() > 20);
    }
}

/// Streets from the root, none of which is needed. A search has charged the first arc of each, and only the last is in a row.
#[test]
fn steps_on_several_shards_move_the_arcs_that_are_only_charged() {
    let (mut edges, sites) = (vec![], (1..=6000).map(|street| 3 * street));
    for site in sites.clone() {
        edges.extend([[0, site - 2], [site - 2, site - 1]].map(|ends| Edge { ends, cost: 100 }));
        edges.extend([0, site - 2, site - 1].map(|at| Edge { ends: [at, site], cost: 1 << 30 }));
    }
    let graph = Graph::new(18_001, edges, sites.clone().chain([0]).collect())
        .with_roles(sites.clone().map(|site| (site, Role::Group)));
    let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
    let arc = |tail, head| digraph.incoming(head).find(|link| link.0 == tail).unwrap().1;
    let cut = |site| Row::new(Kind::Cut(site), [arc(0, site), arc(site - 2, site - 1)], []);
    let (mut rows, chains) = (Vec::from_iter(sites.clone().map(cut)), Chains::new(&digraph, true));
    let mut values = Vec::from_iter(digraph.alive.iter().copied().map(f64::from));
    let mut paid = vec![0.0; values.len()];
    sites.clone().for_each(|site| paid[arc(0, site - 2) as usize] = 10.0);
    let (mut steps, map) = (Steps::new(&[]).beside(paid, Some(&chains)), (&digraph, Some(&chains)));
    crate::share::pool(2).unwrap().install(|| {
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let mut run = steps.begin(map, (&rows, None), &values, 1e-6, 0, effort).unwrap();
        run.go_on(u64::MAX, effort);
        steps.end(run, map, &mut rows, &mut values);
    });
    assert_eq!(sites.filter(|site| values[arc(0, site - 2) as usize] > 0.01).count(), 0);
}

#[test]
fn an_endgame_that_is_saved_after_each_pass_keeps_its_gap_and_its_proof() {
    let mut closed = 0;
    for seed in 0..8 {
        let ((graph, tree), effort) =
            (hard_places(seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
        (0..12).for_each(|_| relaxation.improve(effort));
        let (mut endgame, dearest) = (Endgame::new(&relaxation), tree.cost - 1);
        endgame.aim_at(&graph, &tree);
        let was_open = !endgame.is_over(dearest);
        while !endgame.is_over(dearest) {
            endgame.pass(dearest, effort);
            let bytes = postcard::to_stdvec(&Paused::new(&relaxation, Some(&endgame))).unwrap();
            let paused: Paused = postcard::from_bytes(&bytes).unwrap();
            let (again, resumed) = paused.resume(Digraph::new(&graph, 0), true, effort);
            let resumed = resumed.unwrap();
            assert_eq!(resumed.measured_gap(), endgame.measured_gap(), "seed {seed}");
            let [before, after] =
                [(&relaxation, &endgame), (&again, &resumed)].map(|(relaxation, endgame)| {
                    let notes = Notes::new(true);
                    endgame.evaluate(&graph, &mut relaxation.clone(), dearest, &notes, effort);
                    bound_of_notes(&graph, &notes, tree.cost)
                });
            assert_eq!(before, after, "seed {seed}");
            closed += u32::from(was_open && after == tree.cost);
            (relaxation, endgame) = (again, resumed);
        }
    }
    assert!(closed > 0);
}

#[test]
fn a_merge_keeps_all_that_both_searches_have_proved_and_they_go_on_from_there() {
    let (mut merges, mut closed) = (0, [0; 2]);
    for (seed, map) in (0..9).flat_map(|seed| [hard_places, squares].map(|map| (seed, map))) {
        let ((graph, tree), effort) = (map(seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
        let digraph = || Digraph::new(&graph, 0).with_leaves(&graph);
        let mut original = CutLp::new(digraph(), true, effort);
        original.start_from(&graph, &tree);
        let notes = Notes::new(true);
        (0..12).for_each(|_| original.improve(effort));
        original.evaluate(&graph, tree.cost, &notes, effort);
        let bound = |endgame: &Endgame, original: &CutLp, effort: &mut Effort| {
            let (standing, copy) = (endgame.standing(), notes.copy());
            standing.note(&graph, original, tree.cost, &copy, effort);
            let shown = standing.dual(&graph, original, tree.cost);
            let checked = bound_of_notes(&graph, &copy, tree.cost + 1);
            assert!((shown.bound()..=tree.cost).contains(&checked), "seed {seed}");
            shown.estimate()
        };
        for does_merge in [false, true] {
            let (mut relaxation, mut endgame) = (original.clone(), Endgame::new(&original));
            endgame.aim_at(&graph, &tree);
            while !endgame.is_over(tree.cost - 1) {
                endgame.pass(tree.cost - 1, effort);
                let (before, gap) = (bound(&endgame, &relaxation, effort), endgame.measured_gap());
                while does_merge && endgame.merge_any(1 + seed as usize % 3) {
                    let bytes = postcard::to_stdvec(&Paused::new(&relaxation, Some(&endgame))).unwrap();
                    let (again, resumed) =
                        postcard::from_bytes::<Paused>(&bytes).unwrap().resume(digraph(), true, effort);
                    (relaxation, endgame, merges) = (again, resumed.unwrap(), merges + 1);
                    assert!(bound(&endgame, &relaxation, effort) > before - 0.01, "seed {seed}");
                    assert!((endgame.measured_gap() - gap).abs() < 0.01, "seed {seed}");
                }
            }
            closed[usize::from(does_merge)] +=
                u32::from(bound(&endgame, &relaxation, effort) > tree.cost as f64 - 1.0);
        }
    }
    assert!(merges > 5 && closed[1] >= closed[0], "{merges} merges, and {closed:?} closed");
}

#[test]
fn a_pass_of_an_endgame_pauses_when_a_save_is_due() {
    let work = |budget| {
        let first_pass = |seed| {
            let ((graph, tree), effort) =
                (hard_places(seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
            let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
            (0..12).for_each(|_| relaxation.improve(effort));
            let (mut endgame, effort) =
                (Endgame::new(&relaxation), &mut Effort::new(budget, &|| false).on_threads(1));
            endgame.aim_at(&graph, &tree);
            endgame.pass(tree.cost - 1, effort);
            effort.spent()
        };
        (0..3).map(first_pass).sum::<u64>()
    };
    let (least, whole) = (work(1), work(u64::MAX));
    assert!(2 * least < whole, "a pass is one step");
}

#[test]
fn an_endgame_pauses_between_the_rounds_of_a_split() {
    let mut pauses = 0;
    for seed in 0..3 {
        let (graph, tree) = hard_places(seed);
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
        let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
        (0..12).for_each(|_| relaxation.improve(effort));
        let (mut endgame, dearest) = (Endgame::new(&relaxation), tree.cost - 1);
        endgame.aim_at(&graph, &tree);
        while endgame.is_in_a_pass() || !endgame.is_over(dearest) {
            endgame.pass(dearest, &mut Effort::new(1, &|| false).on_threads(1));
            pauses += u32::from(endgame.is_in_a_split());
        }
    }
    assert!(pauses > 20, "it paused only {pauses} times");
}

#[test]
fn an_endgame_that_dies_at_every_pause_closes_as_many_roots_with_little_more_work() {
    // The roots that the checker sees closed, the passes, the lives and all their work.
    let play = |budget| {
        let (mut closed, mut passes, mut lives, mut work) = (0, 0, 0, 0);
        for seed in 0..8 {
            let ((graph, tree), effort) =
                (hard_places(seed), &mut Effort::new(u64::MAX, &|| false).on_threads(1));
            let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
            relaxation.allows_zero_half = seed % 2 == 1;
            (0..12).for_each(|_| relaxation.improve(effort));
            let (mut endgame, dearest) = (Endgame::new(&relaxation), tree.cost - 1);
            endgame.aim_at(&graph, &tree);
            while endgame.is_in_a_pass() || !endgame.is_over(dearest) {
                let life = &mut Effort::new(budget, &|| false).on_threads(1);
                endgame.pass(dearest, life);
                (passes, lives, work) =
                    (passes + u32::from(!endgame.is_in_a_pass()), lives + 1, work + life.spent());
                assert!(lives < 2000, "seed {seed} stands still");
                let bytes = postcard::to_stdvec(&Paused::new(&relaxation, Some(&endgame))).unwrap();
                let paused: Paused = postcard::from_bytes(&bytes).unwrap();
                let (again, resumed) = paused.resume(Digraph::new(&graph, 0), true, effort);
                assert_eq!(resumed.as_ref().unwrap().rivals.is_some(), endgame.rivals.is_some());
                (relaxation, endgame) = (again, resumed.unwrap());
            }
            let notes = Notes::new(true);
            let is_closed = endgame.evaluate(&graph, &mut relaxation, dearest, &notes, effort).is_none();
            assert_eq!(is_closed, bound_of_notes(&graph, &notes, tree.cost) == tree.cost, "seed {seed}");
            closed += u32::from(is_closed);
        }
        (closed, passes, lives, work)
    };
    let (calm, mortal) = (play(u64::MAX), play(1));
    let ((closed, _, _, work), (still_closed, passes, lives, all_work)) = (calm, mortal);
    assert!(closed > 0 && still_closed >= closed, "{mortal:?} against {calm:?}");
    assert!(lives > 3 * passes && 2 * all_work < 3 * work, "{mortal:?} against {calm:?}");
}
