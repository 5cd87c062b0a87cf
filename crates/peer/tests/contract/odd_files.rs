//! Valid files on which a rule's solver and the checker once differed, or whose costs left the rule no room.

use crate::Solver::{self, *};
use crate::{ASSURANCES, begin, parse, unbroken};
use gridwise_peer::loader::{JobSettings, Loaded};
use rand::{Rng, SeedableRng};
use search::{Cheapest, Context};
use std::time::Duration;
use steiner::Assurance;

/// Lines end in `;`.
fn file(nodes: u32, edges: &str, sites: &str, rest: &str) -> String {
    let count = |lines: &str, kind: &str| lines.split(';').filter(|own| own.starts_with(kind)).count();
    let (edge_count, site_count) = (count(edges, "E"), count(sites, "T"));
    format!("SECTION Graph;Nodes {nodes};Edges {edge_count};{edges}END;SECTION Terminals;Terminals {site_count};{sites}END;{rest}EOF;")
        .replace(';', "\n")
}

#[track_caller]
fn assert_optimum(solver: Solver, text: &str, cost: u64) {
    for assurance in ASSURANCES {
        assert_eq!(unbroken(solver, text, assurance), Some(cost), "{assurance:?}");
    }
}

#[test]
fn a_lone_root_with_terms_and_a_longest_route_costs_nothing() {
    let rest = "SECTION Exchanges;W 2 1;END;SECTION Routes;Limit 9;L 1;END;";
    assert_optimum(Routes, &file(3, "E 1 3 0;", "RootP 2;", rest), 0);
}

#[test]
fn an_optimum_of_nothing_with_candidates_is_certified() {
    let (edges, sites) = ("E 1 2 0;E 3 4 0;E 4 2 0;E 5 6 5;E 6 2 0;", "RootP 1;TP 2 9;RootP 3;RootP 5;");
    let rest = "SECTION Groups;Groups 1;G 2;END;SECTION Exchanges;O 3;O 5;C 1 0;C 3 1;END;";
    let text = file(6, edges, sites, rest);
    let instance = exchanges::Instance::new(parse(&text, Assurance::Certify)).unwrap();
    let certified =
        local::certify(std::sync::Arc::new(instance), &Default::default(), &search::Archive::in_memory().0);
    assert!(certified.unwrap().1.is_some());
    assert_optimum(Capacities, &text, 0);
}

#[test]
fn free_cable_from_another_exchange_may_pass_through_a_yard() {
    let edges = "E 3 2 0;E 3 1 0;E 4 6 100;E 3 5 0;E 2 4 0;";
    assert_optimum(
        Openings,
        &file(6, edges, "T 1;RootP 5;RootP 6;", "SECTION Exchanges;O 6;Y 3 6;END;"),
        100,
    );
}

#[test]
fn districts_may_have_yards() {
    // The yard 3 hangs on the plot 2, and a street leads on from it.
    let edges = "E 1 2 50;E 2 3 1;E 3 4 2;E 4 5 3;E 5 6 4;E 6 7 90;E 4 6 5;";
    let rest = format!("SECTION Exchanges;O 1;Y 3 1;END;SECTION Routes;Limit 4;{}END;", "L 1;".repeat(7));
    let text = file(7, edges, "RootP 1;RootP 7;T 4;T 5;T 6;", &rest);
    let instance = rules::Instance::with_districts(parse(&text, Assurance::Verify), 1).unwrap();
    let outcome = local::solve(std::sync::Arc::new(instance), &Default::default()).unwrap();
    assert!(matches!(outcome, local::Outcome::Optimal { best, .. } if best.cost == 61));
}

#[test]
fn an_exchange_that_its_own_premises_overfill_is_refused() {
    let text =
        file(3, "E 1 2 7;E 2 3 5;", "T 2;RootP 1;RootP 3;", "SECTION Exchanges;C 1 10;C 3 100;W 1 12;END;");
    let refusal = exchanges::Instance::new(parse(&text, Assurance::Verify)).err().unwrap().0;
    assert!(refusal.contains("vertex 1 has 12 premises") && refusal.contains("2 too few"), "{refusal}");
}

#[test]
fn a_penalty_that_only_a_node_needs_fails_no_job_with_capacities() {
    for penalty in ["1e17", "1e18", "1e30"] {
        let edges = format!("E 2 1 5;E 3 2 3;E 4 1 14;E 2 4 5;E 1 3 {penalty};");
        let text = file(4, &edges, "T 1;T 2;RootP 4;RootP 3;", "SECTION Exchanges;C 3 1;C 4 1;END;");
        assert_optimum(Capacities, &text, 17);
    }
}

#[test]
fn plans_beyond_the_digits_of_a_float_are_proved() {
    for dear in [10u64.pow(15), 10u64.pow(16)] {
        let (edges, rest) = (
            format!("E 5 2 1;E 1 4 1;E 5 3 1;E 3 1 {dear};"),
            "SECTION Groups;Groups 1;G 4;END;SECTION Protection;P 2;P 4;END;",
        );
        assert_optimum(Rings, &file(5, &edges, "T 2;T 4;RootP 5;", rest), dear + 3);
    }
    let large = 128_102_389_400_760_773u64;
    let (twice, less, more) = (2 * large, 2 * large - 2, large + 1);
    let edges = format!(
        "E 1 2 {twice};E 3 1 1;E 5 6 0;E 3 4 {less};E 5 3 {more};E 3 2 {more};E 5 4 2;E 4 7 {large};E 4 1 {more};E 1 5 2;"
    );
    let rest = "SECTION Groups;Groups 3;G 2;G 6;G 7;END;SECTION Routes;Limit 9;L 7;L 1;L 3;L 8;L 7;L 4;L 8;L 5;L 1;L 2;END;";
    assert_optimum(Routes, &file(7, &edges, "T 2;T 6;T 7;RootP 4;RootP 3;", rest), twice + 4);
}

#[test]
fn the_checker_accepts_a_rules_optimum_that_would_not_fit_with_tolls() {
    let (edges, rest) =
        ("E 2 1 0;E 3 2 9;E 2 3 0.5;E 1 1 1000000000000000;", "SECTION Routes;Limit 1;L 1;L 2;L 9;L 3;END;");
    let text = file(3, edges, "RootP 2;T 1;TP 3 100000000000000000;", rest);
    let text = text
        .replace("Edges 4\n", "Edges 5\nE 1 3 20000000000000000\n")
        .replace("Limit 1\n", "Limit 1\nL 9\n");
    let run = begin(Routes, &text, Assurance::Certify, None);
    run.finish(Duration::MAX, || true).unwrap();
    let certificate = run.certificate(&|| true).unwrap().unwrap();
    let check = |cost| {
        let answer = proof::Answer {
            edges: vec![([2, 1], "0")],
            cost,
            lower_bound: None,
            says_optimal: true,
            rounded: None,
        };
        answer.check_optimal(text.as_bytes(), &mut &certificate[..], 1)
    };
    assert_eq!(check("100000000000000000"), Ok(true));
}

#[test]
fn auto_leaves_each_rule_room() {
    for seed in 0..12 {
        let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let ends = Vec::from_iter((1..=8u32).flat_map(|at| [[at, at % 8 + 1], [at, (at + 2) % 8 + 1]]));
        let edges = String::from_iter(
            ends.iter().map(|[a, b]| format!("E {a} {b} {:.14};", dice.random_range(1e3..3e3))),
        );
        let routes = format!("SECTION Routes;Limit 2;{}END;", "L 1;".repeat(ends.len()));
        for rest in [&routes, "SECTION Protection;P 2;P 4;P 6;P 8;END;", "SECTION Exchanges;C 1 2;C 3 2;END;"]
        {
            let text = file(8, &edges, "RootP 1;RootP 3;T 2;T 4;T 6;T 8;", rest);
            let mut settings = JobSettings { round: Some("auto".into()), ..JobSettings::default() };
            let read = |settings: &JobSettings| Loaded::parse(text.as_bytes(), settings.solver().unwrap());
            let loaded =
                read(&settings).and_then(|own| settings.keep_prizes(own, |own| read(own).map(Some))).unwrap();
            let outcome = local::solve(loaded.instance(), &Default::default());
            let Ok(local::Outcome::Optimal { best, .. }) = outcome else {
                panic!("seed {seed}, {rest}: {outcome:?}")
            };
            assert!(best.cost.ilog10() >= 13, "seed {seed}, {rest}: {}", best.cost);
        }
    }
}

/// It has more vertices behind a bridge than an ear's search takes for free.
#[test]
fn a_protected_city_gets_a_plan_at_once_and_then_a_fair_one() {
    let text = Rings.town(5, 70, 1);
    let simplest = Rings.ruled(parse(&text, Assurance::Verify)).unwrap().simplest_solution().unwrap();
    let mut heard = Cheapest { is_interrupted: true, ..Cheapest::default() };
    Rings.open(&text, Assurance::Verify).presolver(0).run(1, &mut heard).unwrap();
    assert!(heard.best.is_some());
    let mut heard = Cheapest::default();
    Rings.open(&text, Assurance::Verify).presolver(0).run(1, &mut heard).unwrap();
    assert!(heard.cutoff() < simplest.cost / 10 * 6, "{} for {}", heard.cutoff(), simplest.cost);
}

#[test]
fn a_penalty_on_the_shortest_route_is_no_overflow() {
    let text =
        file(3, "E 1 3 1e30;E 1 2 5;E 2 3 6;", "RootP 1;T 3;", "SECTION Routes;Limit 9;L 1;L 2;L 2;END;");
    assert_optimum(Routes, &text, 11);
}

#[test]
fn the_first_plan_with_rings_lays_no_loop() {
    let text = file(3, "E 1 2 4;E 2 3 5;E 3 1 6;E 2 2 7;", "RootP 1;T 2;", "SECTION Protection;P 2;END;");
    let first = Rings.ruled(parse(&text, Assurance::Verify)).unwrap().simplest_solution();
    assert_eq!(first.unwrap().cost, 15);
}

#[test]
fn rings_with_costs_of_many_digits_need_no_more_search_than_with_few() {
    let mut nodes = [0; 2];
    for seed in 0..20 {
        let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let ends = (1..=36u32).flat_map(|at| [[at, at % 36 + 1], [at, (at + 5) % 36 + 1]]);
        let edges = Vec::from_iter(ends.map(|ends| (ends, dice.random_range(1u64 << 50..1 << 53))));
        let [sites, protected] =
            ["T", "P"].map(|kind| String::from_iter((1..=18).map(|at| format!("{kind} {};", 2 * at))));
        for (nodes, shift) in nodes.iter_mut().zip([0, 20]) {
            let edges =
                String::from_iter(edges.iter().map(|([a, b], cost)| format!("E {a} {b} {};", cost >> shift)));
            let text =
                file(36, &edges, &format!("RootP 1;{sites}"), &format!("SECTION Protection;{protected}END;"));
            let run = begin(Rings, &text, Assurance::Certify, None);
            run.finish(Duration::MAX, || run.view().nodes < 2000).unwrap();
            assert!(crate::optimum(&run, &text, Assurance::Certify).is_some(), "seed {seed}");
            *nodes += run.view().nodes;
        }
    }
    assert!(nodes[0] <= 2 * nodes[1] + 40, "{nodes:?}");
}

#[test]
fn auto_rounds_no_file_that_fits_however_many_penalties_it_has() {
    let edges = "E 1 2 1.125;E 2 3 2.375;E 3 4 0.625;E 4 1 3.875;E 1 3 1e12;E 2 4 1e12;E 1 3 1e12;E 2 4 1e12;E 1 2 1e12;";
    let routes = format!("SECTION Routes;Limit 9;{}END;", "L 1;".repeat(9));
    for rest in [&routes, "SECTION Protection;P 3;END;", "SECTION Exchanges;C 1 2;END;"] {
        let (text, auto) = (file(4, edges, "RootP 1;RootP 2;T 3;T 4;", rest), Some("auto".into()));
        let mut settings = JobSettings { round: auto, ..JobSettings::default() };
        let read = |settings: &JobSettings| Loaded::parse(text.as_bytes(), settings.solver().unwrap());
        let loaded = read(&settings).and_then(|own| settings.keep_prizes(own, |own| read(own).map(Some)));
        assert_eq!(loaded.unwrap().rounded_to(), None, "{rest}");
    }
}

#[test]
fn a_large_map_whose_capacities_no_plan_keeps_is_infeasible() {
    let [edges, sites] = [("E 3 ", " 3;"), ("T ", ";")]
        .map(|(a, b)| String::from_iter((4..1104).map(|at| format!("{a}{at}{b}"))));
    let (edges, sites) = (format!("E 1 3 5;E 2 3 5;{edges}"), format!("RootP 1;RootP 2;{sites}"));
    let text = file(1103, &edges, &sites, "SECTION Exchanges;C 1 733;C 2 733;END;");
    let run = begin(Capacities, &text, Assurance::Verify, None);
    crate::work(&run, Duration::from_secs(2));
    assert!(run.view().best.is_none());
    known::fails("a-large-hopeless-map-never-ends", "it runs on", || {
        assert!(crate::has_ended(&run), "it runs on")
    });
}

#[test]
fn a_prize_just_under_the_limit_does_not_fail_a_job_with_capacities() {
    let edges = "E 1 2 358619033261854;E 3 4 916194524533016;E 5 6 355376283232921;E 5 7 357282885565298;E 7 8 2398938194014;\
                 E 9 10 360678191723226;E 6 11 2980831223;E 1 10 358518516822801;E 2 7 367832287449088;\
                 E 10 5 372050723077493;E 10 6 373980818722008;E 5 3 379028617771905;";
    let sites = "RootP 8;RootP 11;RootP 4;TP 1 8893197250081742;TP 2 1138756246757471368;";
    let text = file(11, edges, sites, "SECTION Exchanges;C 8 1;C 11 2;C 4 2;O 8;O 11;O 4;Y 10 4;END;");
    let run = begin(Capacities, &text, Assurance::Verify, None);
    known::fails("a-dear-prize-fails-a-job-with-capacities", "cost overflow", || {
        crate::work(&run, Duration::from_secs(20));
        assert_eq!(run.view().status, protocol::Status::Optimal);
    });
}
