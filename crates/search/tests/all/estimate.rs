use gridwise_search::estimate::{Options, estimate};
use gridwise_search::synthetic::Synthetic;
use std::time::Duration;

#[test]
fn a_small_sample_gives_the_size_of_a_lopsided_tree() {
    for (seed, nodes) in [(1, 1), (2, 101), (3, 1_000_001), (4, 20_000_000_001)] {
        let (time, time_limit) = (Duration::ZERO, Duration::MAX);
        let options = Options { time, time_limit, least_probes: 20_000, assumed_cost: None, seed };
        let estimate = estimate(&Synthetic::new(nodes, seed), &options, &|_, _| ()).unwrap().unwrap();
        let error = (estimate.nodes.value - nodes as f64).abs();
        assert!(error <= 4.0 * estimate.nodes.standard_error, "{nodes}: {estimate:?}");
        assert!(error <= 0.25 * nodes as f64, "{nodes}: {estimate:?}");
        assert!(estimate.nodes_sampled < 1000 * estimate.probes as u64, "{nodes}: {estimate:?}");
    }
}
