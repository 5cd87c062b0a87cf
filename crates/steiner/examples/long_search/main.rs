//! Looks for a good tree with one heuristic and no bound, and prints it for `gridwise solve --start`.
//!
//! Usage: cargo run --release --example long_search -- FILE SEED BILLIONS_OF_STEPS weighting PACE
//!        cargo run --release --example long_search -- FILE SEED BILLIONS_OF_STEPS annealing TEMPERATURE...
//!
//! Weighting suits covers, and annealing trees with chains of non-terminals. The same arguments give the same tree.

mod annealing;

use gridwise_steiner::effort::Effort;
use gridwise_steiner::graph::Graph;
use gridwise_steiner::heuristic::{self, Tree, weighting::Weighting};
use gridwise_steiner::{Instance, Settings};
use std::error::Error;

fn weigh(graph: &Graph, mut best: Tree, seed: u64, steps: u64, pace: f64) -> Tree {
    let (mut search, mut effort) =
        (Weighting::new(graph, &best, seed).paced(pace), Effort::new(steps, &|| false));
    while let Some(tree) = search.find(graph, best.cost, &mut effort) {
        best = heuristic::local_search(graph, tree, &|| false);
    }
    best
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, seed, billions, method, numbers @ ..] = &arguments[..] else {
        return Err("usage: long_search FILE SEED BILLIONS_OF_STEPS weighting|annealing NUMBER...".into());
    };
    let (seed, steps) = (seed.parse()?, (billions.parse::<f64>()? * 1e9) as u64);
    let numbers = numbers.iter().map(|text| text.parse()).collect::<Result<Vec<f64>, _>>()?;
    let instance = Instance::parse(&std::fs::read(path)?, Settings::default())?;
    let graph = instance.graph();
    let first = heuristic::quick_tree(graph)
        .filter(|tree| !tree.edges.is_empty())
        .ok_or("there is nothing to search")?;
    let best = match (method.as_str(), &numbers[..]) {
        ("weighting", &[pace]) => weigh(graph, first, seed, steps, pace),
        ("annealing", [_, _, ..]) => annealing::anneal(graph, first, seed, steps, &numbers),
        _ => return Err("weighting takes one pace, and annealing two temperatures or more".into()),
    };
    let edges = best.edges.iter().map(|&edge| graph.edges()[edge as usize]).map(|edge| {
        let [from, to] = edge.ends.map(|end| instance.number_of(end));
        format!("[{from},{to},{}]", instance.format_cost(edge.cost))
    });
    println!(
        r#"{{"cost":{},"edges":[{}]}}"#,
        instance.format_cost(best.cost),
        edges.collect::<Vec<_>>().join(",")
    );
    Ok(())
}
