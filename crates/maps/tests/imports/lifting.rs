//! A variant begins from what the user stated, and not from what a rule left of it.

use crate::town::{Solved, Town, degrees, layer, lines, point, variant};
use gridwise_maps::plan::Comparison;
use gridwise_maps::{Budget, Rules};
use serde_json::{Value, json};

fn place(at: [f64; 2]) -> String {
    let [longitude, latitude] = degrees(at);
    format!("{latitude},{longitude}")
}

fn cost(file: &str, change: Value) -> f64 {
    Solved::new(variant(file, change).unwrap().imported.file).cost.round()
}

fn refusal(file: &str, change: Value) -> String {
    variant(file, change).err().expect("it was changed")
}

fn written(edges: &[[u32; 3]], rest: &str) -> String {
    let sites = rest.lines().filter(|line| line.starts_with(['R', 'T'])).count();
    let lines = String::from_iter(edges.iter().map(|[from, to, cost]| format!("E {from} {to} {cost}\n")));
    format!(
        "SECTION Graph\nNodes 5\nEdges {}\n{lines}END\nSECTION Terminals\nTerminals {sites}\n{rest}\nEND\nEOF\n",
        edges.len()
    )
}

/// The house is 35 m from a ring road, and 5 m from a dead end.
fn ring_road() -> Town {
    let ring = [[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let roads = lines(&[&ring, &[[300.0, 0.0], [340.0, 0.0], [340.0, 50.0]]]);
    let house = point([335.0, 45.0], json!({"id": "h", "protect": 1}));
    Town { roads, sites: layer([point([0.0, 100.0], json!({"source": 1})), house]), ..Town::default() }
}

fn ban_of_the_long_drop() -> Value {
    json!({"ban": [format!("h@{}", place([315.0, 45.0]))]})
}

#[test]
fn a_protected_site_whose_drop_is_banned_takes_the_one_to_a_dead_end() {
    let plan = ring_road().plan();
    assert_eq!(cost(&plan.file, ban_of_the_long_drop()), 1290.0);
    assert!(
        plan.variant(ban_of_the_long_drop())
            .unwrap()
            .imported
            .warnings
            .concat()
            .contains("leaves `h` protected only")
    );
}

#[test]
fn a_ban_that_breaks_a_ring_is_no_proved_saving() {
    let old = ring_road().plan();
    let new = old.what_if(json!({"ban": [place([150.0, 300.0])]}));
    let summary = Comparison::new(&old.drawing(), &new.drawing(), &Budget::unlimited()).unwrap().summary();
    let difference = &serde_json::to_value(summary).unwrap()["difference"];
    assert!(new.cost < old.cost && difference["proved"] == false, "{difference}");
}

#[test]
fn a_protected_sites_built_drop_is_its_own() {
    let town = ring_road();
    let next = Town { existing: Some(town.plan().geopackage), ..town }.plan();
    next.assert_costs(0.0);
    assert_eq!(next.those("site", "h")[0]["exposed"], Value::Null);
}

#[test]
fn a_written_file_keeps_its_parallel_trenches_through_any_variants() {
    let edges = [[1, 2, 100], [1, 2, 120], [1, 3, 10], [1, 4, 50], [4, 3, 50]];
    let file = written(&edges, "RootP 1\nT 2\nT 3\nEND\nSECTION Protection\nP 2");
    let first = variant(&file, json!({"ban": ["4:3"]})).unwrap().imported.file;
    let second = variant(&first, json!({"site": ["2=skip"]})).unwrap().imported.file;
    assert_eq!(cost(&second, json!({"site": ["2=serve"]})), 230.0);
}

#[test]
fn a_written_file_keeps_its_premises_and_its_last_capacity() {
    let edges = [[1, 2, 10], [2, 3, 100], [1, 4, 1], [4, 3, 7]];
    let file = written(&edges, "RootP 1\nRootP 3\nT 2\nT 4\nEND\nSECTION Exchanges\nC 1 4\nW 2 5\nW 4 0");
    for [there, back] in [["1=skip", "1=source"], ["2=skip", "2=serve"], ["2=source", "2=serve"]] {
        let first = variant(&file, json!({"site": [there]})).unwrap().imported.file;
        assert_eq!(cost(&first, json!({"site": [back]})), 101.0, "{there}");
    }
}

#[test]
fn no_change_opens_a_closed_candidates_plot_to_other_cable() {
    let edges = [[1, 2, 500], [1, 5, 5], [5, 3, 5], [3, 2, 10], [4, 3, 9000]];
    let file = written(&edges, "RootP 1\nRootP 4\nT 2\nEND\nSECTION Exchanges\nO 4");
    assert_eq!(cost(&file, json!({"force": ["3:2"]})), 9010.0);
    assert_eq!(cost(&file, json!({"ban": ["4:3"]})), 500.0);
    assert!(refusal(&file, json!({"site": ["3=5"]})).contains("opening_cost"));

    let candidate = point([100.0, 30.0], json!({"source": 1, "opening_cost": 9000}));
    let sites = layer([point([0.0, 0.0], json!({"source": 1})), candidate, point([200.0, 0.0], json!({}))]);
    let plan = Town { roads: lines(&[&[[0.0, 0.0], [300.0, 0.0]]]), sites, ..Town::default() }.plan();
    let forced = plan.what_if(json!({"force": [place([100.0, 20.0])]}));
    forced.assert_costs(9130.0);
    assert_eq!(forced.billed("opening", "cost"), 9000.0);
    assert_eq!(cost(&forced.file, json!({"ban": [place([280.0, 0.0])]})), 9130.0);
}

#[test]
fn a_candidates_plot_is_no_cable_in_a_variant_either() {
    let candidate = point([100.0, 80.0], json!({"source": 1, "opening_cost": 1000}));
    let sites = layer([candidate, point([100.0, 100.0], json!({"id": "h"}))]);
    let rules = Rules { reach: Some(30.0), ..Rules::default() };
    let plan = Town { roads: lines(&[&[[0.0, 0.0], [300.0, 0.0]]]), sites, rules, ..Town::default() }.plan();
    plan.assert_costs(1010.0);
    for change in [json!({"site": ["h=serve"]}), json!({"ban": [place([280.0, 0.0])]})] {
        assert_eq!(cost(&plan.file, change), 1010.0);
    }
}

/// 0.6 wrote these files. Its ring is [`ring_road`], with `--protect all`.
#[test]
fn a_variant_of_what_0_6_wrote_is_right_or_is_refused() {
    let (ring, towns) = (include_str!("of-0.6/ring.stp"), include_str!("of-0.6/towns.stp"));
    Solved::new(ring.into()).assert_costs(1235.0);
    assert_eq!(cost(ring, ban_of_the_long_drop()), 1290.0);
    assert!(
        variant(ring, ban_of_the_long_drop()).unwrap().imported.warnings.concat().contains("older release")
    );
    assert_eq!(cost(towns, json!({"tariff": ["a:b=20"]})), 180.0);
    let skipped = variant(towns, json!({"site": ["b=skip"]})).unwrap().imported.file;
    assert_eq!(cost(&skipped, json!({"site": ["b=serve"]})), 170.0);
    for (file, change, lost) in [
        (ring, json!({"site": [format!("n@{}", place([100.0, 20.0]))]}), "whether a new site is protected"),
        (include_str!("of-0.6/banned-ring.stp"), ban_of_the_long_drop(), "all drops"),
        (towns, json!({"site": ["d=serve"]}), "the `protect` of a town"),
        (&skipped, json!({"site": ["d=serve"]}), "the `protect` of a town"),
        (include_str!("of-0.6/capacities.stp"), json!({"site": ["a=source"]}), "the `capacity` of a town"),
    ] {
        assert!(refusal(file, change).contains(lost), "{lost}");
    }
}
