//! Every lane's bound and deductions, against the spanning trees of all sets of vertices, and against the checker.

use super::{Lookahead, Model, Probe, Residual};
use crate::bound::subgraph::Status;
use crate::evidence::{Notes, search_of};
use crate::graph::{Edge, Graph};
use crate::heuristic::Tree;
use proof::format::Move;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use search::{Cost, Decision};
use std::collections::BTreeMap;

/// The non-terminals are the first vertices.
const HUBS: u32 = 8;

/// Hubs that serve the towns near them at about one rate, and dearer roads.
fn district(random: &mut Random) -> Graph {
    let towns = random.random_range(4..20);
    let (noise, factor) = (*[0, 3, 40].choose(random).unwrap(), *[1, 1, 1 << 45].choose(random).unwrap());
    let mut costs = BTreeMap::new();
    for town in 0..towns {
        for step in 0..random.random_range(1..4) {
            costs.insert(
                [(town * HUBS / towns + step) % HUBS, HUBS + town],
                100 + random.random_range(0..=noise),
            );
        }
        if town > 0 && random.random_bool(0.6) {
            costs.insert([HUBS + town - 1, HUBS + town], random.random_range(90..300));
        }
    }
    for hub in 0..HUBS {
        costs.insert([hub, HUBS + hub * towns / HUBS], 100);
        if hub > 0 {
            costs.insert([hub - 1, hub], *[20, 50, 100, 400].choose(random).unwrap());
        }
    }
    let edges = costs.into_iter().map(|(ends, cost): (_, Cost)| Edge { ends, cost: cost * factor }).collect();
    Graph::new((HUBS + towns) as usize, edges, (HUBS..HUBS + towns).collect())
}

fn chosen(graph: &Graph, hubs: u32) -> Vec<bool> {
    (0..graph.vertex_count() as u32).map(|vertex| vertex >= HUBS || hubs >> vertex & 1 == 1).collect()
}

/// Each set of hubs that has a spanning tree, with its cost.
fn trees(graph: &Graph) -> Vec<(u32, Cost)> {
    let tree = |hubs| {
        let chosen = chosen(graph, hubs);
        let required = (0..chosen.len() as u32).filter(|&vertex| chosen[vertex as usize]).collect();
        let spanned = Graph::new(chosen.len(), graph.edges().to_vec(), required);
        Some((hubs, Tree::spanning(&spanned, &chosen)?.cost))
    };
    (0..1 << HUBS).filter_map(tree).collect()
}

fn obeys(hubs: u32, decision: Decision) -> bool {
    (hubs >> decision.variable() & 1 == 1) == decision.included()
}

/// How often each part of the model came into play.
type Seen = BTreeMap<&'static str, usize>;

fn model_with_cuts(graph: &Graph, guide: u32, random: &mut Random, seen: &mut Seen) -> Model {
    let mut model = Model::fitted(graph, &chosen(graph, guide), &Notes::new(true), &|| false);
    for _ in 0..random.random_range(0..12) {
        let share = |vertex| if vertex < HUBS { *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap() } else { 1.0 };
        let shares: Vec<f32> = (0..graph.vertex_count() as u32).map(share).collect();
        model.separate(graph, &shares, 0.5, &|| false);
    }
    let (first, cuts) = model.rows.split_at(model.first_cut);
    let features = [
        ("floors", model.raises.len()),
        ("sets", first.iter().filter(|row| row.members.len() > 1).count()),
        ("ascents", usize::from(model.ascent > 0)),
        ("cuts", cuts.len()),
        ("cuts without terminals", cuts.iter().filter(|row| row.members[0] < HUBS).count()),
        ("dear arcs", model.dear_arcs.len()),
    ];
    features.into_iter().for_each(|(name, count)| *seen.entry(name).or_default() += count);
    model
}

/// Follows random lanes until nothing is left to decide.
fn dive(seed: u64, seen: &mut Seen) {
    let random = &mut Random::seed_from_u64(seed);
    let (graph, notes) = (district(random), Notes::new(true));
    let mut trees = trees(&graph);
    let &(guide, cutoff) = trees.choose(random).unwrap();
    let mut model = model_with_cuts(&graph, guide, random, seen);
    model.state(&notes);
    notes.push(|| Move::Narrow);
    let mut residual = Residual::new(&model, &graph, super::least_non_terminals(&graph));
    let (mut lookahead, mut probe) = (Lookahead::new(&model), Probe::default());
    let mut checker = search_of(&graph, cutoff);
    let mut is_open = residual.shrink(&model, &mut Vec::new());
    while is_open && residual.vertices > 0 {
        lookahead.run(&residual, Lookahead::CANDIDATES);
        for child in lookahead.tried() {
            let least = trees.iter().filter(|tree| obeys(tree.0, child.decision)).map(|tree| tree.1).min();
            assert!(least.is_none_or(|least| model.scale.undo(child.bound) <= least), "seed {seed}");
            *seen.entry("tight bounds").or_default() +=
                usize::from(least == Some(model.scale.undo(child.bound)));
        }
        let lane = random.random_range(0..lookahead.tried().len());
        let child = lookahead.tried()[lane];
        lookahead.probe(lane, &residual, Some(model.scale.threshold(cutoff)), &mut probe);
        *seen.entry("forced vertices").or_default() += probe.forced.len();
        *seen.entry("counts").or_default() += usize::from(probe.count_multiplier > 0.0);

        notes.assume(child.decision);
        model.note(&residual, &probe, &notes);
        assert_eq!(checker.play(&notes.take()), Ok(()), "seed {seed}");
        assert!(checker.bound() >= model.scale.undo(child.bound).min(cutoff), "seed {seed}");

        is_open = residual.decide(child.decision)
            && residual.follow(&probe)
            && residual.shrink(&model, &mut Vec::new());
        notes.push(|| Move::Narrow);
        trees.retain(|tree| obeys(tree.0, child.decision) && tree.1 < cutoff);
        for &(hubs, _) in &trees {
            let wrong = |hub: u32| if hubs >> hub & 1 == 1 { Status::Out } else { Status::In };
            assert!(
                is_open && (0..HUBS).all(|hub| residual.statuses[hub as usize] != wrong(hub)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn no_lane_overrates_a_tree_or_loses_one_and_the_checker_follows_each() {
    let mut seen = Seen::new();
    (0..2500).for_each(|seed| dive(seed, &mut seen));
    assert!(seen.values().all(|&count| count > 50), "{seen:?}");
}

/// Every column is in use there, so a stride that suits a long row of idle ones would swing for ever.
#[test]
fn counting_closes_the_gap_on_a_large_hypercube() {
    let ends = (0..1024u32).flat_map(|from| (0..10).map(move |bit| [from, from | 1 << bit]));
    let edges = ends.filter(|ends| ends[0] != ends[1]).map(|ends| Edge { ends, cost: 1 }).collect();
    let graph = Graph::new(1024, edges, (0..1024u32).filter(|corner| corner.count_ones() % 2 == 0).collect());
    let model = Model::fitted(&graph, &[true; 1024], &Notes::default(), &|| false);
    let mut residual = Residual::new(&model, &graph, super::least_non_terminals(&graph));
    assert!(residual.shrink(&model, &mut Vec::new()));
    let (mut lookahead, mut probe) = (Lookahead::new(&model), Probe::default());
    for _ in 0..8 {
        // The lanes after the candidate's work on the node itself.
        lookahead.run(&residual, 1);
        lookahead.probe(2, &residual, None, &mut probe);
        residual.follow(&probe);
    }
    assert!(lookahead.tried().iter().all(|child| model.scale.undo(child.bound) == 575));
}
