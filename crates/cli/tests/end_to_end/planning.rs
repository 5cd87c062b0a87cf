//! What a planner does: from a spreadsheet to a map, and asking how long a proof would take.

use crate::harness::{Desk, ENDLESS, Fleet, request};
use serde_json::Value;

pub const TOWNS: &str = "id,name,lat,lon,serve\nks,Kassel,51.317,9.5,1\nfd,Fulda,50.552,9.675,1\nhef,Bad Hersfeld,50.872,9.709,0\n";
pub const ROUTES: &str = "from,to,cost\nks,hef,41200.50\nfd,hef,38000\nks,fd,90000\n";

#[test]
fn a_spreadsheet_becomes_the_same_plan_on_one_machine_and_on_a_fleet() {
    let fleet = Fleet::of("ab");
    let desk = &fleet.desk;
    desk.write("towns.csv", TOWNS);
    desk.write("routes.csv", ROUTES);
    desk.run("import --towns towns.csv --routes routes.csv -o q3.stp").exits(0);
    desk.run("solve q3.stp --geojson local.geojson --csv local.csv").exits(0);
    fleet.ask("submit q3.stp").exits(0);
    fleet.ask("result q3 --wait --geojson fleet.geojson --csv fleet.csv").exits(0);

    let plan: Value = serde_json::from_str(&desk.read("local.geojson")).unwrap();
    assert_eq!((&plan["status"], &plan["cost"]), (&"optimal".into(), &79200.5.into()));
    assert!(desk.read("local.csv").contains("ks,hef,41200.5,Kassel,Bad Hersfeld,"));
    for kind in ["geojson", "csv"] {
        assert_eq!(desk.read(&format!("fleet.{kind}")), desk.read(&format!("local.{kind}")));
    }
}

#[test]
fn an_answer_says_what_import_did_to_the_network() {
    let fleet = Fleet::of("ab");
    let desk = &fleet.desk;
    desk.write("towns.csv", "id,name,lat,lon\na,A,50,9\nb,B,50,9.1\nc,C,50,9.2\n");
    let line = r#"{"type": "LineString", "coordinates": [[9, 50], [9.1, 50], [9.2, 50]]}"#;
    let feature = format!(r#"{{"type": "Feature", "properties": {{"cost": 8}}, "geometry": {line}}}"#);
    desk.write("roads.geojson", format!(r#"{{"type": "FeatureCollection", "features": [{feature}]}}"#));
    desk.run("import --towns towns.csv --routes roads.geojson -o map.stp").exits(0);
    let note = "Lines cut where a town or another line meets them: 1";
    assert!(desk.run("solve map.stp").exits(0).stdout.contains(&format!("note: {note}\n")));
    for ran in [desk.run("solve map.stp --json"), fleet.ask("submit map.stp --wait"), fleet.ask("result map")]
    {
        assert_eq!(ran.exits(0).answer()["notes"], serde_json::json!([note]));
    }
}

#[test]
fn an_answer_has_all_its_notes_or_says_that_it_may_not() {
    let fleet = Fleet::of("a");
    let notes = Vec::from_iter((1..=12).map(|number| "Long. ".repeat(5 * number)));
    let lines: String = notes.iter().map(|note| format!("#map {{\"note\":\"{note}\"}}\n")).collect();
    fleet.desk.write("map.stp", lines + crate::solve::PATH_OF_THREE);
    for ran in [fleet.desk.run("solve map.stp --json"), fleet.ask("submit map.stp --wait")] {
        assert_eq!(ran.exits(0).answer()["notes"], serde_json::json!(notes));
    }
    let job = fleet.ask("result map").exits(0).answer()["job"].as_str().unwrap().to_owned();
    let (_, brief) = crate::http::insist(&fleet, 0, &format!("GET /v1/jobs/{job}?edges=false"), b"");
    assert!(brief.contains("may be cut short"), "{brief}");
}

#[test]
fn each_file_of_a_batch_is_checked_against_its_own_answer() {
    let fleet = Fleet::of("a");
    let desk = &fleet.desk;
    for seed in 1..=3 {
        desk.run(&format!("generate --towns 5 --seed {seed} -o {seed}.stp")).exits(0);
    }
    desk.write("answers.json", fleet.ask("submit 1.stp 2.stp --wait").exits(0).stdout);
    desk.run("check 1.stp answers.json").exits(0);
    desk.run("check 2.stp answers.json").exits(0);
    desk.run("check 3.stp answers.json").complains(2, "one answer for `3`, found 0");

    fleet.ask("submit 1.stp").exits(0);
    fleet.ask("result 1").complains(2, "several jobs");
    desk.write("endless", ENDLESS);
    assert_eq!(fleet.ask("submit 3.stp endless --certify").complains(2, "certified").stdout, "");
}

#[test]
fn a_gap_stops_a_solve_unproved() {
    let desk = Desk::new();
    desk.run("generate --towns 50 --cores 1 --hardness 20 -o map.stp").exits(0);
    let answer = desk.run("solve map.stp --json --threads 1 --gap 20%").exits(3).answer();
    assert_eq!(answer["status"], "time_limit");
    assert!(answer["gap"].as_f64().is_some_and(|gap| 0.0 < gap && gap <= 0.2), "{}", answer["gap"]);
}

#[test]
fn an_estimate_brackets_the_optimum() {
    let desk = Desk::new();
    desk.run("generate --towns 50 --cores 1 --hardness 3 -o map.stp").exits(0);
    let optimum = desk.run("solve map.stp --json --threads 1").exits(0).answer()["cost"].as_f64();
    let estimate = desk.run("estimate map.stp --json --seconds 0.2").exits(0).answer();
    assert!(
        estimate["lower_bound"].as_f64() <= optimum && optimum <= estimate["cost"].as_f64(),
        "{estimate}"
    );
    assert!(estimate["nodes"]["value"].as_f64() >= Some(1.0), "{estimate}");
}

#[test]
fn an_estimate_ends_at_its_time_limit_in_presolve_or_in_a_probe() {
    let desk = Desk::new();
    desk.write("cube.stp", crate::certificates::hypercube_costing(11, |_, _| 1));
    for flags in ["--time-limit 0", "--time-limit 1", "--time-limit 1 --without presolve"] {
        let found = desk.run(&format!("estimate cube.stp --json --seconds 0 {flags}")).exits(3).answer();
        let [bound, cost] = ["lower_bound", "cost"].map(|name| found[name].as_u64().unwrap());
        assert!(found["seconds"].is_null() && bound < 1155 && (1100..2048).contains(&cost), "{found}");
    }
}

#[test]
fn an_estimate_does_not_wait_beyond_its_time_limit_for_its_file() {
    let desk = Desk::new();
    assert!(std::process::Command::new("mkfifo").arg(desk.path("slow.stp")).status().unwrap().success());
    let found = desk.run("estimate slow.stp --json --time-limit 0").exits(3).answer();
    assert!(found["cost"].is_null() && found["lower_bound"] == 0, "{found}");
}

#[test]
fn a_sample_that_would_outlast_the_time_limit_is_made_shorter() {
    let desk = Desk::new();
    desk.write("cube.stp", crate::certificates::hypercube(3));
    let found = desk
        .run("estimate cube.stp --json --without presolve --seconds 1000 --time-limit 8")
        .exits(0)
        .answer();
    assert!(found["probes"].as_u64() >= Some(2), "{found}");
}

#[test]
fn a_route_is_forced_or_banned_and_the_difference_is_proved() {
    let desk = Desk::new();
    desk.write("towns.csv", TOWNS);
    desk.write("routes.csv", ROUTES);
    desk.run("import --towns towns.csv --routes routes.csv -o q3.stp").exits(0);
    let said = desk.run("what-if q3.stp --ban ks:hef -o ban.stp --changes both.geojson").exits(0).stdout;
    assert!(said.ends_with("ban costs 10799.5 more than q3, and that is proved.\n"), "{said}");
    assert_eq!(
        ["\"added\"}", "\"dropped\"}"].map(|change| desk.read("both.geojson").matches(change).count()),
        [1, 2]
    );

    desk.write("q3.json", desk.run("solve q3.stp --json").exits(0).stdout);
    desk.run("what-if q3.stp --force 2:3 --force fd:ks --start q3.json -o force.stp").exits(0);
    let forced = desk.run("solve force.stp --json").exits(0);
    assert_eq!((&forced.answer()["cost"], forced.answer()["start"].is_object()), (&128_000.into(), true));
    desk.write("force.json", forced.stdout);
    desk.run("check force.stp force.json").exits(0);
    assert_eq!(
        desk.run("compare q3.json force.json --json").exits(0).answer()["difference"]["cost_change"],
        48799.5
    );

    desk.run("what-if ban.stp --ban ks:fd -o none.stp").complains(0, "from `Fulda` to the others");
    desk.write("none.json", desk.run("solve none.stp --json").exits(0).stdout);
    assert!(desk.run("compare q3.json none.json").exits(0).stdout.contains("none has no plan at all"));
    let rows = desk.run("compare q3.json force.json none.json --plot all.svg --json").exits(0).answers();
    assert_eq!([&rows[0]["per_site_served"], &rows[1]["cost_change"]], [39600.25, 48799.5]);
    assert!(rows[2]["spent"].is_null() && desk.read("all.svg").contains("2: force"));
    desk.run("what-if q3.stp --ban ks:nowhere -o bad.stp").complains(2, "`nowhere`");
}

#[test]
fn imports_hold_up_no_submission() {
    let fleet = Fleet::of("a");
    let rows = (0..60_000)
        .map(|town| format!("\n{town},{},{}", f64::from(town % 251) / 99.0, f64::from(town) / 9999.0));
    let towns = serde_json::json!({"name": "t", "text": format!("id,lat,lon{}", rows.collect::<String>())});
    let body = serde_json::json!({"name": "n", "towns": towns, "junctions": true}).to_string();
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", fleet.token(), body.len());
    let imports = [(); 8].map(|()| request(&fleet.api(0), "POST /v1/import", &headers, body.as_bytes()));
    fleet.submit(crate::solve::PATH_OF_THREE);
    // In one queue, five of the eight would have ended before the submission had its turn.
    let has_ended =
        |socket: &&std::net::TcpStream| socket.set_nonblocking(true).is_ok() && socket.peek(&mut [0]).is_ok();
    assert!(imports.iter().filter(has_ended).count() < 4);
}
