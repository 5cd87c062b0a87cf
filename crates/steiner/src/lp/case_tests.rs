//! Cases in several hard places at once, against brute force and the checker.

use super::digraph::Digraph;
use super::tests::covering;
use super::{CutLp, Endgame};
use crate::effort::Effort;
use crate::evidence::{Notes, bound_of_notes};
use crate::graph::{Edge, Graph};
use crate::heuristic::Tree;
use rand::SeedableRng;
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

#[test]
fn the_gains_of_places_add_up_to_a_bound_that_the_checker_passes() {
    let mut open = [0, 0];
    for seed in 0..12 {
        let ((graph, tree), effort) = (hard_places(seed), &mut Effort::new(u64::MAX, &|| false));
        let mut relaxation = CutLp::new(Digraph::new(&graph, 0), true, effort);
        relaxation.allows_zero_half = seed % 2 == 0;
        relaxation.wants_zero_half = relaxation.allows_zero_half;
        (0..20).for_each(|_| relaxation.improve(effort));
        let notes = Notes::new(true);
        let plain = relaxation.evaluate(&graph, tree.cost, &notes, effort).unwrap();
        open[0] += tree.cost - plain.bound();
        let mut endgame = Endgame::new(&relaxation);
        endgame.aim_at(&graph, &tree);
        while !endgame.is_over(tree.cost - 1) {
            endgame.pass(tree.cost - 1, effort);
        }
        let bound = endgame.evaluate(&graph, &mut relaxation, tree.cost, &notes, effort).unwrap().bound();
        assert!(bound <= tree.cost, "seed {seed}");
        assert!(tree.edges.iter().all(|&edge| relaxation.digraph.edge_alive(edge as usize)), "seed {seed}");
        open[1] += tree.cost - bound;
        let checked = bound_of_notes(&graph, &notes, tree.cost + 1);
        assert!((bound..=tree.cost).contains(&checked), "seed {seed}: {bound}, {checked}");
    }
    assert!(20 * open[1] < open[0], "gaps of {open:?}");
}
