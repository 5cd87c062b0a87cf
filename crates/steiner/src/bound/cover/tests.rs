//! Every lane's bound and deductions, against the spanning trees of all sets of vertices.

use super::{Lookahead, Model, Probe, Residual};
use crate::evidence::Notes;
use crate::graph::{Edge, Graph};
use crate::heuristic::Tree;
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

#[test]
fn no_lane_overrates_a_tree_or_loses_one_below_the_threshold() {
    let mut seen = BTreeMap::new();
    for seed in 0..1500 {
        let random = &mut Random::seed_from_u64(seed);
        let (graph, notes) = (district(random), Notes::default());
        let mut trees = trees(&graph);
        let &(guide, cutoff) = trees.choose(random).unwrap();
        let mut model = Model::fitted(&graph, &chosen(&graph, guide), &notes, &|| false);
        for _ in 0..random.random_range(0..12) {
            let share =
                |vertex| if vertex < HUBS { *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap() } else { 1.0 };
            let shares: Vec<f32> = (0..graph.vertex_count() as u32).map(share).collect();
            model.separate(&graph, &shares, 0.5);
        }
        let least = trees.iter().map(|tree| tree.0.count_ones()).min().unwrap();
        let (mut residual, mut probe) = (Residual::new(&model, &graph, least), Probe::default());
        let mut lookahead = Lookahead::new(model.typical_price);
        let mut is_open = residual.shrink(&model, &mut Vec::new(), &notes);
        while is_open && residual.vertices > 0 {
            lookahead.run(&residual, Lookahead::CANDIDATES);
            for child in lookahead.tried() {
                let mut inside = trees.iter().filter(|tree| obeys(tree.0, child.decision));
                assert!(inside.all(|tree| model.scale.undo(child.bound) <= tree.1), "seed {seed}");
                let is_met = |tree: &(u32, Cost)| {
                    obeys(tree.0, child.decision) && tree.1 == model.scale.undo(child.bound)
                };
                *seen.entry("tight bounds").or_insert(0) += usize::from(trees.iter().any(is_met));
            }
            let lane = random.random_range(0..lookahead.tried().len());
            let decision = lookahead.tried()[lane].decision;
            lookahead.probe(lane, &residual, Some(model.scale.threshold(cutoff)), &mut probe);
            *seen.entry("forced vertices").or_insert(0) += probe.forced.len();
            *seen.entry("counts").or_insert(0) += usize::from(probe.count_multiplier > 0.0);
            trees.retain(|tree| obeys(tree.0, decision) && tree.1 < cutoff);
            is_open = residual.decide(decision)
                && residual.follow(&probe)
                && residual.shrink(&model, &mut Vec::new(), &notes);
            for &(hubs, _) in &trees {
                let mut own = (0..HUBS).map(|hub| Decision::new(hub, hubs >> hub & 1 == 1));
                let mut copy = Residual::default();
                copy.statuses.clone_from(&residual.statuses);
                assert!(is_open && own.all(|decision| copy.decide(decision)), "seed {seed}");
            }
        }
        let sets = model.rows[..model.first_cut].iter().filter(|row| row.members.len() > 1).count();
        let features = [
            ("floors", model.raises.len()),
            ("sets", sets),
            ("ascents", usize::from(model.ascent > 0)),
            ("cuts", model.rows.len() - model.first_cut),
            (
                "cuts without terminals",
                model.rows[model.first_cut..].iter().filter(|row| row.members[0] < HUBS).count(),
            ),
            ("dear arcs", model.dear_arcs.len()),
        ];
        features.into_iter().for_each(|(name, count)| *seen.entry(name).or_insert(0) += count);
    }
    assert!(seen.values().all(|&count| count > 100), "{seen:?}");
}
