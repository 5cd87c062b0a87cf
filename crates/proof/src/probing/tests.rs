//! Edits that are drawn at random, and are nearly all false. Brute force holds each that passes to what it must keep.

use super::model::{HARD, Model, Weight};
use super::probe::Findings;
use crate::format::{Deduction, Edit, Probe, Probing};
use crate::sets::Sets;
use crate::{Graph, NEVER, Vertex};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const STREETS: Vertex = 7;
const TOLL: u64 = 1000;

fn town(random: &mut Pcg64Mcg) -> Graph {
    let (dearest, sites) =
        (*[2, 5, 20].choose(random).unwrap(), STREETS..STREETS + random.random_range(2..9));
    let mut edges = Vec::new();
    for at in (1..STREETS).chain([4, 6]) {
        edges.push(([at, at - random.random_range(1..=at.min(3))], random.random_range(0..=dearest)));
    }
    for site in sites.clone() {
        for _ in 0..random.random_range(2..5) {
            edges.push(([site, random.random_range(0..STREETS)], TOLL + random.random_range(0..=dearest)));
        }
    }
    let terminals = [0, random.random_range(0..3) * 3].into_iter().chain(sites.clone());
    Graph::simplified(sites.end as usize, edges.into_iter(), terminals).with_leaves(sites)
}

/// The optimum, and whether every optimal tree meets every sure clause.
fn solve(model: &Model) -> (Weight, bool) {
    let mut edges = Vec::from_iter(model.streets.edges());
    edges.sort_unstable_by_key(|edge| edge.1);
    let cost_of = |set: u32| {
        let (has, mut sets) = (|vertex: Vertex| set >> vertex & 1 == 1, Sets::new(STREETS as usize));
        let tree =
            Vec::from_iter(edges.iter().filter(|&&([a, b], _)| has(a) && has(b) && sets.join(a, b, 0)));
        let lost =
            model.clauses.iter().filter(|it| !it.members.is_empty() && !it.members.iter().any(|&it| has(it)));
        let prizes = (0..STREETS).filter(|&vertex| !has(vertex)).map(|vertex| model.prize(vertex));
        let costs =
            tree.iter().map(|edge| edge.1.into()).chain(prizes).chain(lost.clone().map(|it| it.weight));
        (tree.len() as u32 + 1 == set.count_ones() && model.streets.terminals().all(has))
            .then(|| (model.offset + costs.sum::<Weight>(), !lost.clone().any(|it| it.is_sure)))
    };
    (0..1 << STREETS).filter_map(cost_of).min().unwrap_or((HARD, true))
}

/// Keeps each deduction that passes, so that long probes come about.
fn any_probe(model: &Model, assumed: &[Vertex], random: &mut Pcg64Mcg) -> Probe {
    let mut probe = Probe(assumed.iter().take(1).map(|&vertex| Deduction::Assume(vertex)).collect());
    let mut findings = Findings::default();
    let mut follow = |probe: &Probe| findings.follow(model, assumed, probe, false);
    for _ in 0..150 {
        let [vertex, next] = [0; 2].map(|_| random.random_range(0..STREETS));
        let (walked, dropped) = (random.random_range(0..4), random.random_range(0..4));
        probe.0.push(match random.random_range(0..12) {
            0 => Deduction::Assume(vertex),
            1 => Deduction::Follow { vertex, next },
            2 => Deduction::Begin(vertex),
            3 => Deduction::Grow(vertex),
            4 => Deduction::Beside(vertex),
            5 => Deduction::Retract { vertex, walked, dropped },
            6 => Deduction::Island(vertex),
            _ => Deduction::Bridge {
                near: vertex,
                far: next,
                walked,
                gap: [random.random_range(0..3), dropped],
            },
        });
        if follow(&probe).is_err_and(|why| why.0 != "a case is not refuted") {
            probe.0.pop();
        }
    }
    probe
}

fn any_edit(model: &Model, random: &mut Pcg64Mcg) -> (usize, Edit) {
    let mut path = vec![random.random_range(0..STREETS)];
    for _ in 0..random.random_range(1..4) {
        let at = path[path.len() - 1];
        path.push(model.streets.links(at).choose(random).map_or(at, |link| link.0));
    }
    let (vertex, next, kind) = (path[0], path[1], random.random_range(0..7));
    let clause = model.clauses.choose(random).map_or(Vec::new(), |clause| clause.members.clone());
    let edit = match kind {
        0 => Edit::Require { vertex, probe: any_probe(model, &[vertex], random) },
        1 => {
            let (kept, gone): (Vec<_>, _) = clause.iter().partition(|_| random.random());
            Edit::Shorten { probe: any_probe(model, &kept, random), kept, gone }
        }
        2 => {
            let weight = random.random_bool(0.8).then(|| random.random_range(0..6));
            Edit::Weigh { probe: any_probe(model, &clause, random), clause, weight }
        }
        3 => Edit::Twin {
            ends: [vertex, next],
            probes: [vertex, next].map(|it| any_probe(model, &[it], random)),
        },
        4 => Edit::Link { kept: path[random.random_range(0..2)], path },
        5 => Edit::Cut { path },
        _ => Edit::Remove { vertex },
    };
    (kind, edit)
}

#[test]
fn no_edit_that_passes_changes_the_optimum_or_leaves_a_sure_clause_in_doubt() {
    let mut passed = [0; 7];
    for seed in 0..3000 {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut model = Model::new(&town(random)).unwrap();
        let (optimum, _) = solve(&model);
        for _ in 0..40 {
            let ((kind, edit), mut after) = (any_edit(&model, random), model.clone());
            if after.edit(&edit, &mut Findings::default()).is_ok() {
                assert_eq!(solve(&after), (optimum, true), "seed {seed}: {edit:?}");
                (model, passed[kind]) = (after, passed[kind] + 1);
            }
        }
    }
    assert!(passed.iter().all(|&count| count > 100), "{passed:?}");
}

/// A root, a street of 5 to two junctions that are 1 apart, and a site that either serves.
#[test]
fn a_kernel_may_cost_no_more_than_its_model() {
    let streets = vec![([1, 2], 1), ([0, 1], 5)];
    let edges = streets.iter().copied().chain([([1, 3], TOLL + 3), ([2, 3], TOLL)]);
    let graph = Graph::simplified(4, edges, [0, 3].into_iter()).with_leaves([3]);
    let sites = vec![vec![(2, 0), (1, 3)]];
    let honest = Probing { edits: Vec::new(), fixed: TOLL - 7, streets, terminals: vec![0], sites, toll: 7 };
    let verdict = |change: fn(&mut Probing)| {
        let mut probing = honest.clone();
        change(&mut probing);
        super::kernel(&graph, &probing).and_then(|_| super::check(graph.clone(), &probing, NEVER))
    };
    assert_eq!([verdict(|_| {}), verdict(|it| it.sites[0][1].1 = 2)], [Ok(()), Ok(())]);
    let changes: [fn(&mut Probing); 10] = [
        |it| it.fixed += 1,
        |it| it.toll += 1,
        |it| it.toll -= 1,
        |it| it.streets[0].1 += 1,
        |it| it.terminals.push(2),
        |it| it.sites[0][1].1 += 1,
        |it| it.sites[0][0].1 += 1,
        |it| it.sites[0][1].0 = 9,
        |it| it.sites[0].truncate(1),
        |it| (it.fixed, _) = (0, it.sites.push(vec![(0, 0)])),
    ];
    for (place, change) in changes.into_iter().enumerate() {
        assert!(verdict(change).is_err(), "{place}");
    }
}

/// Three streets of 5 from the root, and a site between the ends of two.
#[test]
fn a_toll_below_the_streets_must_beat_the_longest_way_round() {
    let streets = Vec::from_iter((1..4).map(|end| ([0, end], 5)));
    let edges = streets.iter().copied().chain([([1, 4], TOLL), ([2, 4], TOLL)]);
    let graph = Graph::simplified(5, edges, [0, 4].into_iter()).with_leaves([4]);
    let probing =
        Probing { streets, terminals: vec![0], sites: vec![vec![(1, 0), (2, 0)]], ..Probing::default() };
    let passes = |toll| super::kernel(&graph, &Probing { toll, ..probing.clone() }).is_ok();
    assert_eq!([10, 11].map(passes), [false, true]);
}

/// A refuted probe rules out anything, so lists that repeat a vertex would take the product of their lengths.
#[test]
fn a_shortening_names_no_vertex_twice() {
    let edges = [([0, 1], 5), ([1, 2], 1), ([1, 3], TOLL + 3), ([2, 3], TOLL)];
    let graph = Graph::simplified(4, edges.into_iter(), [0, 3].into_iter()).with_leaves([3]);
    let verdict = |kept: &[Vertex], gone: &[Vertex]| {
        let (kept, gone, probe) = (kept.to_vec(), gone.to_vec(), Probe(vec![Deduction::Assume(0)]));
        let edit = Edit::Shorten { kept, gone, probe };
        Model::new(&graph).unwrap().edit(&edit, &mut Findings::default()).map_err(|why| why.0)
    };
    assert_eq!(verdict(&[0], &[1, 2]), Ok(()));
    for (kept, gone) in [(&[0, 0][..], &[1, 2]), (&[0], &[1, 1]), (&[0], &[2, 1])] {
        assert_eq!(verdict(kept, gone), Err("a list is out of order".into()));
    }
}

/// A site beside a terminal takes nothing from the model, but each later step would have to pass over it.
#[test]
fn a_kernel_is_no_larger_than_its_graph() {
    let streets = vec![([1, 2], 1), ([0, 1], 5)];
    let edges = streets.iter().copied().chain([([1, 3], TOLL + 3), ([2, 3], TOLL)]);
    let graph = Graph::simplified(4, edges, [0, 3].into_iter()).with_leaves([3]);
    let size = |sites| {
        let streets = streets.clone();
        let probing = Probing { edits: Vec::new(), fixed: 0, streets, terminals: vec![0], sites, toll: 7 };
        assert_eq!(super::check(graph.clone(), &probing, NEVER), Ok(()));
        super::kernel(&graph, &probing).map(|it| (it.vertex_count(), it.edges().count())).map_err(|why| why.0)
    };
    assert_eq!(size(vec![vec![(0, 0), (1, 0)]]), Ok((4, 4)));
    assert_eq!(size(vec![vec![(0, 0)]; 2]), Err("there are more sites than leaves".into()));
    assert_eq!(size(vec![vec![(0, 0), (1, 0), (2, 0)]]), Err("there are more edges than before".into()));
}

/// A free road leaves the exchange. Each site has a drop to its last two points, and a dearer one to a pole of its own.
fn masts(road: Vertex, sites: Vertex) -> Model {
    let leaves = road + sites + 1..=road + 2 * sites;
    let drops = leaves
        .clone()
        .flat_map(|site| [([road - 1, site], 9), ([road, site], 9), ([site - sites, site], 10)]);
    let edges = (0..road).map(|at| ([at, at + 1], 0)).chain(drops);
    let graph = Graph::simplified(*leaves.end() as usize + 1, edges, leaves.clone().chain([0]));
    Model::new(&graph.with_leaves(leaves)).unwrap()
}

#[test]
fn clauses_that_move_along_a_road_leave_nothing_behind() {
    let mut model = masts(200, 200);
    for vertex in (2..=200).rev() {
        model.edit(&Edit::Remove { vertex }, &mut Findings::default()).unwrap();
    }
    assert!(model.ids_at(1).len() == 200 && model.clauses.len() <= 201, "{}", model.clauses.len());
}

/// If each clause were sought in the other mast's list, this would take many minutes.
#[test]
fn a_mast_that_is_required_drops_a_million_clauses() {
    let mut model = masts(2, 1_000_000);
    assert_eq!(model.ids_at(1).len(), 1_000_001);
    model.require(2);
    assert!(model.ids_at(1).is_empty());
}

/// The site has a drop to each of many dead ends, and each of those hangs from a pole of its own.
#[test]
fn dead_ends_that_are_folded_leave_no_copies_of_a_wide_clause() {
    let edges =
        (1..=100).flat_map(|tip| [([0, 100 + tip], 1), ([tip, 100 + tip], tip.into()), ([tip, 201], 9999)]);
    let mut model =
        Model::new(&Graph::simplified(202, edges, [0, 201].into_iter()).with_leaves([201])).unwrap();
    (1..=100).for_each(|vertex| model.edit(&Edit::Remove { vertex }, &mut Findings::default()).unwrap());
    let members = model.clauses.iter().map(|clause| clause.members.len()).sum::<usize>();
    known::fails("folds-copy-a-wide-clause", "members", || assert!(members <= 16 * 300, "{members} members"));
}
