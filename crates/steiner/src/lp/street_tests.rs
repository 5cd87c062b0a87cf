//! The LP and the local search on whole streets, against brute force.

use super::CutLp;
use super::digraph::Digraph;
use super::row::Kind;
use crate::effort::Effort;
use crate::graph::{Edge, Graph, Role, Vertex};
use crate::heuristic::{Tree, gaps};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const CORNERS: u32 = 14;
const TOLL: u64 = 1 << 20;

/// Four streets of two or three points join three junctions. A site's drops may start from one street.
fn village(random: &mut Pcg64Mcg) -> Graph {
    let streets: [&[Vertex]; 6] =
        [&[0, 1], &[1, 4, 5, 6, 2], &[1, 7, 8, 3], &[2, 9, 10, 3], &[2, 11, 12, 13, 3], &[1, 3]];
    let steps = streets.iter().flat_map(|street| street.windows(2));
    let mut edges = Vec::from_iter(
        steps.map(|ends| Edge { ends: [ends[0], ends[1]], cost: random.random_range(20..60) }),
    );
    let sites = CORNERS..CORNERS + 16;
    for site in sites.clone() {
        let count = random.random_range(2..4);
        for corner in sample(random, CORNERS as usize - 2, count) {
            edges.push(Edge { ends: [2 + corner as Vertex, site], cost: TOLL + random.random_range(0..30) });
        }
    }
    Graph::new(sites.end as usize, edges, sites.clone().chain([0]).collect())
        .with_roles(sites.map(|site| (site, Role::Group)))
}

/// One for each set of corners in which no site passes anything on, cheapest first.
fn trees(graph: &Graph) -> Vec<Tree> {
    let inside = |set: u32| {
        Vec::from_iter((0..graph.vertex_count() as u32).map(|at| at >= CORNERS || set >> at & 1 == 1))
    };
    let mut trees =
        Vec::from_iter((3..1 << CORNERS).step_by(4).filter_map(|set| Tree::spanning(graph, &inside(set))));
    trees.retain(|tree| tree.cost / TOLL == graph.leaves().count() as u64);
    trees.sort_by_key(|tree| tree.cost);
    trees
}

#[test]
fn rows_hold_for_every_tree_and_the_bound_nearly_always_reaches_the_optimum() {
    let (mut closed, mut along, effort) = (0, 0, &mut Effort::new(u64::MAX, &|| false).on_threads(1));
    for seed in 0..60 {
        let graph = village(&mut Pcg64Mcg::seed_from_u64(seed));
        let (mut relaxation, trees) =
            (CutLp::new(Digraph::new(&graph, 0).with_leaves(&graph), true, effort), trees(&graph));
        assert!(relaxation.is_along_streets(), "seed {seed}");
        let values =
            |tree: &Tree| Vec::from_iter(relaxation.arcs_of(&graph, tree).into_iter().map(f64::from));
        let (all, optimum, mut bound) =
            (Vec::from_iter(trees.iter().step_by(5).map(values)), trees[0].cost, 0);
        for _ in 0..30 {
            relaxation.wants_zero_half = true;
            relaxation.improve(effort);
            for row in &relaxation.rows {
                assert!(all.iter().all(|tree| row.slack(tree) >= 0.0), "seed {seed}: {row:?}");
                along += row.parts().iter().filter(|part| matches!(part.kind, Kind::Falls(..))).count();
            }
            let dual = relaxation.clone().evaluate(&graph, optimum, &Default::default(), effort);
            bound = bound.max(dual.expect("the optimum is not ruled out").bound());
        }
        closed += u32::from(bound == optimum);
    }
    assert!(closed >= 54 && along > 0, "{closed} closed, {along} parts along streets");
}

#[test]
fn moving_gaps_takes_most_poor_trees_nearly_to_the_optimum() {
    let (mut before, mut after, effort) = (0, 0, &mut Effort::new(u64::MAX, &|| false));
    for seed in 0..40 {
        let graph = village(&mut Pcg64Mcg::seed_from_u64(seed));
        let trees = trees(&graph);
        assert_eq!(gaps::improve(&graph, &trees[0], effort), None, "seed {seed}");
        for poor in trees.iter().step_by(7) {
            let better = gaps::improve(&graph, poor, effort).unwrap_or_else(|| poor.clone());
            (before, after) = (before + poor.cost - trees[0].cost, after + better.cost - trees[0].cost);
        }
    }
    assert!(5 * after < before, "{before}, then {after}");
}
