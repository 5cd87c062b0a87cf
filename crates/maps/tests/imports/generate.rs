//! Generated maps are repeatable, feasible and as described.

use gridwise_maps::generate::Recipe;
use local::{Options, Outcome};
use steiner::{Instance, Settings};

const SMALL: Recipe = Recipe { seed: 7, towns: 300, junctions: 1500, cores: 0, hardness: 1 };

fn instance(recipe: Recipe) -> Instance {
    Instance::parse(recipe.generate().file.as_bytes(), Settings::default()).unwrap()
}

fn optimum(recipe: Recipe) -> u64 {
    match local::solve(std::sync::Arc::new(instance(recipe)), &Options::default()).unwrap() {
        Outcome::Optimal { best, .. } => best.cost,
        other => panic!("{recipe:?} gave {other:?}"),
    }
}

#[test]
fn the_seed_decides_the_map() {
    assert!(SMALL.generate().file == SMALL.generate().file);
    assert!(instance(SMALL).graph().edges() != instance(Recipe { seed: 8, ..SMALL }).graph().edges());
}

#[test]
fn a_map_has_its_towns_sparse_roads_and_many_ties() {
    let map = instance(SMALL);
    let graph = map.graph();
    assert_eq!((graph.terminals().len(), graph.vertex_count()), (300, 1800));
    assert!((2300..3100).contains(&graph.edges().len()));
    let costs: std::collections::BTreeSet<_> = graph.edges().iter().map(|edge| edge.cost).collect();
    assert!(costs.len() * 10 < graph.edges().len());
    assert!((1..=1800).all(|vertex| map.coordinates(vertex).is_some()));
}

#[test]
fn even_the_smallest_maps_can_be_solved() {
    for (towns, junctions, cores) in [(1, 0, 0), (1, 0, 1), (2, 0, 0), (2, 1, 2), (3, 20, 0), (101, 0, 1)] {
        assert_eq!(optimum(Recipe { towns, junctions, cores, ..SMALL }) == 0, (towns, cores) == (1, 0));
    }
}

#[test]
fn each_core_adds_only_its_own_cost() {
    let costs = [0, 1, 2].map(|cores| optimum(Recipe { cores, ..SMALL }));
    // Sixteen buildings, each at 200 to 300 or so.
    assert!(costs.windows(2).all(|pair| (3000..5000).contains(&(pair[1] - pair[0]))), "{costs:?}");
}
