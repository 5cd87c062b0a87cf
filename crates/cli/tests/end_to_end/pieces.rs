//! A file in pieces, through each command and on a fleet.

use crate::harness::{Desk, Fleet};
use serde_json::{Value, json};

/// One street, with an exchange at each end and houses between.
fn import(desk: &Desk, format: &str) {
    let street = json!({"type": "LineString", "coordinates": [[9, 50], [9.005, 50.0001], [9.01, 50]]});
    let road = json!({"type": "Feature", "geometry": street, "properties": {"highway": "residential"}});
    desk.write("roads.geojson", json!({"type": "FeatureCollection", "features": [road]}).to_string());
    let site = |number: u32| {
        let terms = if number.is_multiple_of(20) { ",1".into() } else { format!("{},", 9 * number) };
        format!("s{number},50.0003,{},{terms}\n", 9.0 + f64::from(number) / 2000.0)
    };
    desk.write("sites.csv", format!("id,lat,lon,revenue,source\n{}", String::from_iter((0..=20).map(site))));
    desk.run(&format!("import --roads roads.geojson --sites sites.csv --format {format} -o {format}.stp"))
        .exits(0);
}

fn features(geojson: &str) -> Value {
    serde_json::from_str::<Value>(geojson).unwrap()["features"].take()
}

#[test]
fn every_command_makes_the_same_of_pieces_as_of_their_text() {
    let desk = Desk::new();
    let [pieces, text] = ["pieces", "stp"].map(|form| {
        import(&desk, form);
        let solved = desk
            .run(&format!("solve {form}.stp --json --certificate proof --geojson solved.geojson"))
            .exits(0);
        desk.write(&format!("{form}.json"), &solved.stdout);
        desk.run(&format!("check {form}.stp {form}.json --certificate proof")).exits(0);
        desk.run(&format!("plan {form}.stp {form}.json --gpkg plan.gpkg --bill bill.csv --csv cables.csv"))
            .exits(0);
        let again = desk.run(&format!("plan {form}.stp plan.gpkg --json")).exits(0).answer();
        assert_eq!(again["edges"], solved.answer()["edges"]);
        let change = "--revenue-factor 0.5 -o poorer.stp --solve --json";
        let variant = desk
            .run(&format!("what-if {form}.stp --start {form}.json {change}"))
            .exits(0)
            .answers()
            .remove(0);
        desk.write("poorer.json", variant.to_string());
        let mut compared = desk.run(&format!("compare {form}.json poorer.json --json")).exits(0).answer();
        let curve =
            desk.run(&format!("curve {form}.stp --coverage 100% --json")).exits(0).answers().pop().unwrap();
        let figures = [
            solved.answer()["cost"].take(),
            variant["cost"].clone(),
            compared["difference"]["cost_change"].take(),
        ];
        assert!(figures.iter().all(Value::is_number), "{figures:?}");
        (
            figures,
            curve["spend"].clone(),
            features(&desk.read("solved.geojson")),
            desk.read("bill.csv"),
            desk.read("cables.csv"),
        )
    });
    assert_eq!(pieces, text);
    desk.run("plan pieces.stp stp.json --bill bill.csv").complains(2, "holds no answer");
    let file = std::fs::read(desk.path("pieces.stp")).unwrap();
    desk.write("cut.stp", &file[..file.len() - 1]);
    desk.run("solve cut.stp").complains(2, "truncated");
}

#[test]
fn a_fleet_takes_pieces_and_draws_their_plan() {
    let fleet = Fleet::of("abc");
    import(&fleet.desk, "pieces");
    let solved = fleet.desk.run("solve pieces.stp --json --geojson solved.geojson").exits(0);
    fleet.desk.write("solved.json", &solved.stdout);
    let expected = features(&fleet.desk.read("solved.geojson"));
    let submitted = fleet.ask("submit pieces.stp --start solved.json --wait").exits(0).answer();
    let drawn =
        fleet.ask("submit pieces.stp --wait --no-edges --geojson submitted.geojson").exits(0).answer();
    assert_eq!([&drawn["cost"], &drawn["edges"]], [&solved.answer()["cost"], &Value::Null]);
    assert_eq!(features(&fleet.desk.read("submitted.geojson")), expected);
    fleet.ask("submit pieces.stp --gpkg plan.gpkg").complains(2, "need --wait");
    let (status, posted) =
        fleet.http(1, "POST /v1/jobs", &std::fs::read(fleet.desk.path("pieces.stp")).unwrap());
    assert_eq!(status, 200, "{posted}");
    for answer in [submitted, serde_json::from_str(&posted).unwrap()] {
        let job = answer["job"].as_str().unwrap();
        let result = fleet.ask(&format!("result {job} --wait --geojson result.geojson")).exits(0).answer();
        assert_eq!(
            [&result["cost"], &result["instance"]],
            [&solved.answer()["cost"], &solved.answer()["instance"]]
        );
        // With no list of edges, it is drawn from their numbers.
        let bare = fleet.ask(&format!("result {job} --no-edges --geojson bare.geojson")).exits(0).answer();
        assert_eq!([&bare["edges"], &bare["instance"]], [&Value::Null, &result["instance"]]);
        assert_eq!(fleet.desk.read("bare.geojson"), fleet.desk.read("result.geojson"));
        assert_eq!(result["edges"], solved.answer()["edges"]);
        let (status, plan) = fleet.http(2, &format!("GET /v1/watch/{job}/plan?format=geojson"), b"");
        assert_eq!(
            [features(&plan), features(&fleet.desk.read("result.geojson"))],
            [expected.clone(), expected.clone()],
            "{status}"
        );
    }
}

#[test]
fn pieces_that_are_restored_are_stored_as_they_were() {
    let fleet = Fleet::of("a");
    import(&fleet.desk, "pieces");
    let id = |answer: Value| answer["job"].as_str().unwrap().to_owned();
    let stored = |job: &str| std::fs::read(fleet.desk.path(format!("data-0/{job}.file"))).unwrap();
    let job = id(fleet.ask("submit pieces.stp --wait").exits(0).answer());
    let original = stored(&job);
    fleet.ask("export --all -o saved").exits(0);
    fleet.ask(&format!("forget {job}")).exits(0);
    assert!(stored(&id(fleet.ask(&format!("restore saved/{job}.tar")).exits(0).answer())) == original);
}

#[test]
fn a_map_that_has_been_read_has_a_plan_at_any_time_limit() {
    let desk = Desk::new();
    import(&desk, "pieces");
    for rule in ["", "--max-route 500"] {
        desk.run(&format!("what-if pieces.stp --revenue-factor 2 {rule} -o limited.stp")).exits(0);
        let solved = desk.run("solve limited.stp --time-limit 0 --no-save --json");
        if !solved.stderr.contains("stopped before the file was read") {
            desk.write("answer.json", &solved.stdout);
            desk.run("check limited.stp answer.json").exits(0);
        }
    }
}
