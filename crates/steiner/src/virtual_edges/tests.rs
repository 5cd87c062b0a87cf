use super::*;
use crate::components::tests::{optimum, streets};
use crate::evidence::search_of;
use crate::graph::Graph;
use crate::schedule::{Held, new_solver};
use crate::tuning::VIRTUAL_FIRST_MARGIN;
use crate::{Assurance, Settings};
use search::Cost;

/// In short turns. The checker must pass any evidence. `None` if it gives up.
fn solve(graph: &Graph, assurance: Assurance) -> Option<(Cost, VirtualEdges)> {
    let settings = Settings::default().with_assurance(assurance);
    let part = Arc::new(Part::new(graph.clone(), Vec::new(), settings, new_solver));
    let (mut method, mut held) = (VirtualEdges::new(part.clone()), Held::new(&part, 0));
    let notes = loop {
        match method.run(100_000, &mut held.context(&|| false)) {
            Turn::Paused => {}
            Turn::Proved(notes) => break notes,
            Turn::GaveUp => return None,
        }
    };
    let mut checker = search_of(graph, held.best().cost);
    checker.play(&notes.take()).unwrap();
    assert_eq!(checker.is_refuted(), assurance != Assurance::Plain);
    Some((held.best().cost, method))
}

#[test]
fn it_proves_the_optimum_also_when_its_first_prices_are_too_low() {
    let (mut solved, mut raised) = (0, 0);
    for seed in 0..240 {
        let graph = streets(seed, 22);
        let assurance = [Assurance::Plain, Assurance::Verify, Assurance::Certify][seed as usize % 3];
        let Some((cost, method)) = solve(&graph, assurance) else { continue };
        assert_eq!(cost, optimum(&graph), "seed {seed}");
        solved += 1;
        raised += usize::from(method.trials.margins.shares.iter().any(|&share| share > VIRTUAL_FIRST_MARGIN));
    }
    assert!(solved >= 220 && raised >= 5, "{solved} were solved, {raised} of them after a raise");
}

/// Prices that merely add up to the bound could be spread anyhow. These leave no tree with anything to gain.
#[test]
fn the_prices_add_up_to_the_bound_and_no_component_undercuts_them() {
    for seed in 0..30 {
        let graph = streets(seed, 12);
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let mut pricing = Pricing::new(&graph, effort);
        let joins = (0..40).filter_map(|_| pricing.advance(&graph, effort)).last().unwrap();
        let (total, truth) = (joins.iter().map(|join| join.price).sum::<f64>(), optimum(&graph) as f64);
        assert!((0.95 * truth..1.005 * truth).contains(&total), "seed {seed}: {total} for {truth}");
        let fine = |cost: f64| (cost / truth * 1e9) as Cost + 1;
        let real = graph.edges().iter().map(|edge| Edge { cost: fine(edge.cost as f64), ..*edge });
        let place = |end: u32| graph.terminals()[end as usize];
        let added = joins.iter().map(|join| Edge { ends: join.ends.map(place), cost: fine(join.price) });
        let relaxed = Graph::new(graph.vertex_count(), real.chain(added).collect(), graph.terminals().into());
        assert!(optimum(&relaxed) as f64 > 0.995 * fine(total) as f64, "seed {seed}");
    }
}

#[test]
fn new_prices_in_place_of_raised_ones_lead_to_the_same_optimum() {
    let mut repriced = 0;
    for seed in 0..240 {
        let graph = streets(seed, 22);
        let part = Part::new(graph.clone(), Vec::new(), Settings::default(), new_solver);
        let (mut method, mut was_repriced) = (VirtualEdges::new(part.into()), false);
        while !matches!(method.stage, Stage::Proved(_) | Stage::GaveUp) {
            method.wants_new_prices = method.trials.was_complete && !was_repriced;
            method.step(&mut Effort::new(u64::MAX, &|| false), &mut |_| {}, &AtomicBool::new(false));
            was_repriced |= method.trials.was_complete && matches!(method.stage, Stage::Pricing(_));
        }
        if was_repriced && matches!(method.stage, Stage::Proved(_)) {
            assert_eq!(method.trials.cutoff, optimum(&graph), "seed {seed}");
            repriced += 1;
        }
    }
    assert!(repriced > 0);
}
