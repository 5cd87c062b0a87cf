//! A difference that is called proved is true.

use crate::certificates::{BY_SEARCH, hypercube};
use crate::harness::{Desk, Fleet};
use serde_json::{Value, json};

const TOWNS: &str = "id,lat,lon,serve\na,50,9,1\nb,50,9.1,1\nc,50.05,9.05,0\nd,49.95,9.05,0\n";

/// Leaves the instance, its answer and its plan under this name.
fn quarter(desk: &Desk, name: &str, towns: &str, routes: &str) {
    desk.write("towns.csv", towns);
    desk.write("routes.csv", format!("from,to,cost\na,b,100\na,d,500\nd,b,500\n{routes}"));
    desk.run(&format!("import --towns towns.csv --routes routes.csv -o {name}.stp")).exits(0);
    let solved = desk.run(&format!("solve {name}.stp --json --gpkg {name}.gpkg --geojson {name}.geojson"));
    desk.write(&format!("{name}.json"), solved.exits(0).stdout);
}

/// The change in cost, and whether it is proved.
fn difference(desk: &Desk, command: &str) -> Value {
    let last = desk.run(&format!("{command} --json")).exits(0).answers().pop().unwrap();
    json!([last["difference"]["cost_change"], last["difference"]["proved"]])
}

fn write_graph(desk: &Desk, name: &str, edges: &[&str], terminals: &[u32]) {
    let edges = Vec::from_iter(edges.iter().map(|edge| format!("E {edge}\n")));
    let sites: String = terminals.iter().map(|site| format!("T {site}\n")).collect();
    let graph = format!("SECTION Graph\nNodes 4\nEdges {}\n{}END\n", edges.len(), edges.concat());
    desk.write(name, format!("{graph}SECTION Terminals\nTerminals {}\n{sites}END\nEOF\n", terminals.len()));
}

#[test]
fn an_answer_to_an_older_version_of_the_file_is_only_a_start() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    ["json", "gpkg", "geojson"].into_iter().for_each(|kind| {
        std::fs::rename(desk.path(format!("q.{kind}")), desk.path(format!("last.{kind}"))).unwrap()
    });
    quarter(&desk, "q", TOWNS, "a,c,20\nc,b,20");
    for start in ["last.json", "last.gpkg", "last.geojson", "q.json", "q.gpkg", "q.geojson"] {
        let command = format!("what-if q.stp --ban a:d -o v.stp --solve --start {start}");
        assert_eq!(difference(&desk, &command), json!([0, true]), "{start}");
        assert_eq!(desk.run(&command).stderr.contains("only a start"), start.starts_with("last"));
    }
    // Its tree is still one of the file that now has its name.
    assert_eq!(difference(&desk, "compare last.json q.json"), json!([-60, false]));
    assert_eq!(difference(&desk, "compare last.gpkg q.json"), json!([-60, true]));
}

#[test]
fn a_file_that_was_edited_or_names_no_instance_opens_and_proves_nothing() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    let read = |name| serde_json::from_str::<Value>(&desk.read(name)).unwrap();
    let (mut edited, mut plan, mut answer) = (read("q.geojson"), read("q.geojson"), read("q.json"));
    edited["features"][0]["properties"]["cost"] = 70.into();
    plan.as_object_mut().unwrap().retain(|key, _| !["instance", "seal", "terms", "tree"].contains(&&**key));
    answer.as_object_mut().unwrap().remove("instance");
    for (file, change) in [(edited, -30), (plan, 0), (answer, 0)] {
        desk.write("other.json", file.to_string());
        assert_eq!(difference(&desk, "compare q.gpkg other.json"), json!([change, false]));
        let command = "what-if q.stp --ban a:b -o v.stp --solve --start other.json";
        assert_eq!(difference(&desk, command), json!([900, true]));
    }
}

#[test]
fn costs_over_other_sites_prove_nothing_unless_that_was_the_change() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    quarter(&desk, "more", &TOWNS.replace("49.95,9.05,0", "49.95,9.05,1"), "");
    assert_eq!(difference(&desk, "compare q.gpkg more.gpkg"), json!([500, false]));
    assert!(
        desk.run("compare q.json more.json q.json --json").exits(0).answers()[1]["cost_change"].is_null()
    );
    assert_eq!(difference(&desk, "what-if q.stp --site d=serve -o v.stp --gpkg v.gpkg"), json!([500, true]));
    assert_eq!(difference(&desk, "compare v.gpkg more.geojson"), json!([0, true]));
}

#[test]
fn an_original_with_no_plan_has_variants_also_from_a_fleets_answer() {
    let fleet = Fleet::of("a");
    let desk = &fleet.desk;
    write_graph(desk, "q.stp", &["1 2 100", "3 4 1"], &[1, 2, 3]);
    desk.write("q.json", fleet.ask("submit q.stp --wait").exits(0).stdout);
    for start in ["", " --start q.json"] {
        let ran = desk.run(&format!("what-if q.stp --site 3=skip -o v.stp --solve{start}")).exits(0);
        assert!(
            ran.stdout.ends_with("no plan at all, and that is proved. v costs 100, and that is proved.\n")
        );
        assert!(!ran.stderr.contains("only a start"));
    }
}

#[test]
fn a_variant_may_have_nothing_to_serve() {
    let desk = Desk::new();
    write_graph(&desk, "q.stp", &["1 2 5", "2 3 5"], &[1, 3]);
    let command = "what-if q.stp --site 1=skip --site 3=skip -o v.stp --solve";
    assert_eq!(difference(&desk, command), json!([-10, true]));
}

#[test]
fn a_variant_keeps_costs_that_are_too_dear_for_the_solvers_units() {
    let desk = Desk::new();
    write_graph(
        &desk,
        "q.stp",
        &["1 2 5.000000000000001", "1 3 9000", "1 4 2000", "3 2 0", "4 2 0"],
        &[1, 2],
    );
    desk.run("what-if q.stp --ban 1:2 -o v.stp").exits(0);
    assert_eq!(desk.run("solve v.stp --json").exits(0).answer()["cost"], 2000);
}

#[test]
fn the_originals_saved_run_stays_until_the_variant_is_proved() {
    let desk = Desk::new();
    desk.write("q.stp", hypercube(5));
    let saved = || desk.run("saves --json").exits(0).answers().len();
    desk.run(&format!("solve q.stp {BY_SEARCH} --threads 1 --gap 100%")).exits(3);
    let what_if = |out| desk.run(&format!("what-if q.stp {BY_SEARCH} --ban 1:2 --solve --resume -o {out}"));
    what_if("/dev/full").complains(2, "No space");
    what_if("v.stp").complains(0, "continuing the saved run");
    assert_eq!(saved(), 0);
}

#[test]
fn a_table_has_every_answer_of_a_file_or_fails() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    let variant = |(name, ban)| {
        desk.run(&format!("what-if q.stp --ban {ban} -o {name}.stp --solve --json")).exits(0).stdout
    };
    let all = [("v", "a:b"), ("w", "a:d")].map(variant).concat();
    desk.write("all.json", &all);
    assert_eq!(desk.run("compare q.json all.json --json --csv table.csv").exits(0).answers().len(), 3);
    desk.write("all.json", desk.read("q.json") + &all[..40]);
    desk.run("compare all.json").complains(2, "all.json");
}

#[test]
fn a_table_leaves_blank_what_only_a_missing_instance_could_tell() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    desk.write("q.stp", "");
    let table = desk.run("compare q.json --json").exits(0);
    assert!(table.answer()["sites_served"].is_null() && table.stderr.contains("no q.stp"));
}

/// Two houses share a corner, and so have the same line for a drop. Only the second pays.
#[test]
fn of_two_drops_on_one_line_the_plans_own_is_forced() {
    let desk = Desk::new();
    let house = |east| format!("\"POLYGON((9.001 48.0001,{east} 48.0002,9.001 48.0003,9.001 48.0001))\"");
    desk.write("roads.csv", "wkt,class\n\"LINESTRING(9 48,9.002 48)\",lane\n");
    desk.write(
        "sites.csv",
        format!(
            "id,wkt,source,revenue\nx,POINT(9 48),1,\na,{},0,1\nb,{},0,900\n",
            house(9.0009),
            house(9.0011)
        ),
    );
    desk.run("import --roads roads.csv --sites sites.csv -o q.stp").exits(0);
    let said = desk.run("what-if q.stp --force 48.00005,9.001 -o v.stp --solve").exits(0).stdout;
    assert!(said.contains("costs the same as q, and that is proved"), "{said}");
}

#[test]
fn the_certificate_of_a_variant_is_never_the_originals() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    desk.write_output("certificate", "proof", "an earlier proof");
    // The variant cannot be written, so only the original is solved.
    std::os::unix::fs::symlink("/dev/full", desk.path("full")).unwrap();
    let said = desk.run("what-if q.stp --ban a:b -o full --certificate proof").stderr;
    assert!(said.contains("optimal"), "{said}");
    assert_eq!(desk.read("proof"), "an earlier proof");
}

#[test]
fn a_file_whose_edges_have_shifted_is_solved_but_not_drawn() {
    let desk = Desk::new();
    quarter(&desk, "q", TOWNS, "");
    desk.run("what-if q.stp --force a:d -o v.stp").exits(0);
    desk.write("v.stp", desk.read("v.stp").replace("Edges 4\nE 1 2 100\n", "Edges 3\n"));
    desk.run("solve v.stp --json").exits(0);
    desk.run("solve v.stp --bill bill.csv").complains(2, "deleted or moved");
}
