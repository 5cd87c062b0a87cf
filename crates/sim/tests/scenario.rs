//! A scenario is played, measured and plotted, and its costs do not grow with the tree.

use gridwise_sim::{Scenario, plot};

const SCENARIO: &str = "
    fleets = [{ sites = 3, peers_per_site = 6, threads = 1, most_beats = 200 }]
    nodes = [1_000_000, 1_000_000_000]
    node_micros = 4000
    deaths = 4
    improvements = 50
    solution_bytes = 500
    file_bytes = 1000
";

#[test]
fn a_thousand_times_the_nodes_cost_no_more_ledger_or_traffic() {
    let reports = Scenario::parse(SCENARIO).unwrap().play(1, 2, &|_| {}, &|_| {}).unwrap();
    let [small, large] = &reports[..] else { panic!("{} reports", reports.len()) };
    for report in &reports {
        assert!(report.promises_broken.is_empty(), "{:?}", report.promises_broken);
        assert!(report.deaths == 4 && report.nodes >= report.tree_nodes);
        assert!(report.busy_fraction > Some(0.8) && report.busy_fraction <= Some(1.0));
        assert!(report.repeated_fraction.unwrap() < 0.02);
    }
    assert!(large.ledger_bytes_max < 2 * small.ledger_bytes_max);
    assert!(large.link_mbit_per_beat.unwrap() < 2.0 * small.link_mbit_per_beat.unwrap());

    let dir = tempfile::tempdir().unwrap();
    plot(&reports, dir.path()).unwrap();
    assert!(std::fs::read_to_string(dir.path().join("size-ledger.svg")).unwrap().contains("simulated"));
}

#[test]
fn the_repositorys_scenarios_read_and_bad_ones_do_not() {
    for name in ["tessera-30h", "cost-against-size", "every-beat", "waves", "deaths-900", "short-jobs"] {
        Scenario::read(format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR")).as_ref())
            .unwrap();
    }
    assert!(Scenario::parse(&SCENARIO.replace("sites = 3", "sites = 0")).is_err());
    assert!(Scenario::parse(&SCENARIO.replace("deaths", "deths")).is_err());
}

#[test]
fn late_solutions_waste_nodes_of_a_tree_that_prunes_and_far_sites_waste_more() {
    let wasted = |sites: u32| {
        let scenario = format!(
            "fleets = [{{ sites = {sites}, peers_per_site = {}, threads = 1, most_beats = 200 }}]
            nodes = [400_000]
            node_micros = 100
            tree = {{ lures = 60, prunes = 20 }}
            deaths = 0",
            6 / sites
        );
        let report = Scenario::parse(&scenario).unwrap().play(1, 1, &|_| {}, &|_| {}).unwrap().remove(0);
        assert!(report.promises_broken.is_empty() && report.tree_nodes < 400_000, "{report:?}");
        assert!(report.efficiency.is_some() && report.repeated_fraction.is_none());
        report.wasted_fraction.unwrap()
    };
    let (near, far) = (wasted(1), wasted(3));
    assert!(2.0 * near < far && far < 0.05, "{near} in one site, and {far} in three");
}
