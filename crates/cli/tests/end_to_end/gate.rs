//! No command shows a plan that the checker refuses, or waits for a solve to refuse an output.

use crate::harness::{Desk, Fleet};
use serde_json::json;

const GRAPH: &str = "SECTION Graph\nNodes 4\nEdges 4\nE 1 3 1\nE 3 4 1\nE 1 4 10\nE 2 4 10\nEND\n\
                     SECTION Terminals\nTerminals 2\nRootP 1\nRootP 2\nT 3\nT 4\nEND\n";
const RULES: [(&str, &str); 3] = [
    ("SECTION Exchanges\nC 1 1\nEND\nEOF\n", "its capacity is 1"),
    ("SECTION Routes\nLimit 15\nL 10\nL 10\nL 10\nL 10\nEND\nEOF\n", "over its limit"),
    ("SECTION Protection\nP 4\nEND\nEOF\n", "the checker refuses"),
];

#[test]
fn an_answer_that_breaks_a_rule_is_neither_drawn_nor_compared() {
    for (rule, why) in RULES {
        let desk = Desk::new();
        desk.write("q.stp", [GRAPH, rule].concat());
        let mut answer = desk.run("solve q.stp --json").exits(0).answer();
        desk.write("right.json", answer.to_string());
        desk.run("plan q.stp right.json --csv right.csv").exits(0);
        (answer["edges"], answer["cost"], answer["lower_bound"]) =
            (json!([[1, 3, 1], [3, 4, 1]]), 2.into(), 2.into());
        desk.write("wrong.json", answer.to_string());
        desk.run("plan q.stp wrong.json --csv wrong.csv").complains(2, why);
        desk.run("compare right.json wrong.json").complains(2, why);
        answer.as_object_mut().unwrap().remove("instance");
        desk.write("foreign.json", answer.to_string());
        desk.run("plan q.stp foreign.json --csv wrong.csv").complains(2, why);
        assert!(!desk.path("wrong.csv").exists());
    }
}

#[test]
fn an_answer_that_is_a_plan_of_another_file_starts_it_as_it_is() {
    let desk = Desk::new();
    let file = "SECTION Graph\nNodes 3\nEdges 4\nE 1 2 1\nE 1 2 5\nE 2 3 1\nE 2 3 3\nEND\nSECTION Terminals\nTerminals 1\n\
                RootP 1\nT 3\nEND\nSECTION Routes\nLimit 10\nL 9\nL 1\nL 9\nL 1\nEND\nEOF\n";
    desk.write("q.stp", file);
    desk.write("other.json", json!({"edges": [[1, 2, 5], [2, 3, 1]]}).to_string());
    let answer = desk.run("solve q.stp --start other.json --json").exits(0).answer();
    assert_eq!(answer["start"], json!({"cost": 6, "missing_edges": 0, "added_edges": 0}));
}

#[test]
fn a_rounded_tree_names_the_dearer_of_parallel_edges_and_may_have_both() {
    let desk = Desk::new();
    let graph = "SECTION Graph\nNodes 3\nEdges 5\nE 1 2 1.1\nE 1 2 2.9\nE 2 3 0.1\nE 1 2 2.1\nE 1 2 9\nEND\n\
                 SECTION Terminals\nTerminals 1\nRootP 1\nT 2\nEND\n";
    for (rule, edges, cost, tree, bound) in [
        (
            "SECTION Routes\nLimit 5\nL 9\nL 1\nL 1\nL 2\nL 1\n",
            json!([[1, 2, 2.1]]),
            2.1,
            json!([[1, 2, 2.9]]),
            2,
        ),
        ("SECTION Protection\nP 2\n", json!([[1, 2, 1.1], [1, 2, 2.1]]), 3.2, json!([[1, 2], [1, 2]]), 3),
    ] {
        desk.write("q.stp", [graph, rule, "END\nEOF\n"].concat());
        desk.run("solve q.stp --round 0 --certificate proof --json").exits(0);
        let rounded = json!({"decimals": 0, "cost": bound, "tree": tree});
        let answer = json!({"status": "optimal_rounded", "edges": edges, "cost": cost, "lower_bound": bound, "rounded": rounded});
        desk.write("answer.json", answer.to_string());
        desk.run("check q.stp answer.json --certificate proof").exits(0);
    }
}

#[test]
fn a_vouched_job_with_a_rule_is_not_called_verified() {
    let fleet = Fleet::of("a");
    fleet.desk.write("q.stp", [GRAPH, RULES[1].0].concat());
    let answer = fleet.ask("submit q.stp --wait").exits(0).answer();
    let job = answer["job"].as_str().unwrap();
    fleet.ask(&format!("export {job} -o saved")).exits(0);
    fleet.ask(&format!("forget {job}")).exits(0);
    let vouched = fleet.ask(&format!("restore --trust saved/{job}.tar")).exits(0).answer();
    assert_eq!([&answer["assurance"], &vouched["assurance"]], ["verify", "plain"]);
}

#[test]
fn an_output_that_cannot_be_made_is_refused_before_any_job_or_solve() {
    let fleet = Fleet::of("a");
    let line = json!({"type": "LineString", "coordinates": [[9, 48], [9.01, 48], [9.01, 48.01], [9, 48]]});
    fleet
        .desk
        .write("roads.geojson", json!({"type": "Feature", "properties": {}, "geometry": line}).to_string());
    fleet.desk.write("sites.csv", "id,lat,lon,source,protect\nx,47.9999,9.001,1,\na,47.9999,9.009,,1\n");
    fleet.desk.write("kit.csv", include_str!("../../../../examples/equipment.csv"));
    for form in ["stp", "pieces"] {
        fleet
            .desk
            .run(&format!("import --roads roads.geojson --sites sites.csv --format {form} -o {form}.stp"))
            .exits(0);
        let refused = fleet.desk.run(&format!("solve {form}.stp --equipment kit.csv --bill bill.csv --json"));
        assert_eq!(refused.complains(2, "on rings").stdout, "");
        fleet
            .ask(&format!("submit {form}.stp --wait --equipment kit.csv --bill bill.csv"))
            .complains(2, "on rings");
    }
    let sites = (2..(1 << 20) + 3).map(|site| [format!("E 1 {site} 1\n"), format!("T {site}\n")].into());
    let (edges, terminals): (String, String) = sites.unzip::<String, String, _, _>();
    let count = (1 << 20) + 1;
    let head = format!("SECTION Graph\nNodes {}\nEdges {count}\n", count + 1);
    fleet.desk.write(
        "star.stp",
        format!("{head}{edges}END\nSECTION Terminals\nTerminals {count}\n{terminals}END\nEOF\n"),
    );
    assert_eq!(fleet.desk.run("solve star.stp --csv star.xlsx --json").complains(2, "for .xlsx").stdout, "");
    assert!(!fleet.ask("status").exits(0).stdout.contains("\"job\""));
}

#[test]
fn a_forced_variant_of_release_0_6_is_solved_once_its_route_is_forced_again() {
    let fleet = Fleet::of("a");
    let file = include_str!("../stored/forced-by-0.6.stp");
    fleet.desk.write("old.stp", file);
    fleet.desk.run("solve old.stp --json").complains(2, "that route again");
    assert_eq!(fleet.http(0, "POST /v1/jobs", file.as_bytes()).0, 400);
    fleet.desk.run("what-if old.stp --force west:middle -o new.stp").exits(0);
    assert_eq!(fleet.desk.run("solve new.stp --json").exits(0).answer()["cost"], 620);
}

#[test]
fn a_plan_beside_its_instance_starts_another_import_at_its_own_cost() {
    let desk = Desk::new();
    let line = json!({"type": "LineString", "coordinates": [[9, 48], [9.001, 48]]});
    desk.write("roads.geojson", json!({"type": "Feature", "properties": {}, "geometry": line}).to_string());
    let mut rows = [
        "w,48,9,1,2",
        "e,48,9.001,1,2",
        "a,48.0002,9.0005,,",
        "b,48.0001,9.0007,,",
        "c,48.0004,9.0003,,",
        "d,48.0001,9.0002,,",
    ];
    for name in ["old", "new"] {
        desk.write("sites.csv", format!("id,lat,lon,source,capacity\n{}\n", rows.join("\n")));
        desk.run(&format!("import --roads roads.geojson --sites sites.csv --reach 45 -o {name}.stp"))
            .exits(0);
        rows.reverse();
    }
    let old = desk.run("solve old.stp --gpkg old.gpkg --json").exits(0).answer();
    assert_eq!(
        desk.run("solve new.stp --start old.gpkg --json").exits(0).answer()["start"]["cost"],
        old["cost"]
    );
}
