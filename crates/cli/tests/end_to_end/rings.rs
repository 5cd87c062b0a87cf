//! Protected sites, from a planner's files to the plan.

use crate::harness::Desk;
use serde_json::Value;

/// A square with a diagonal, and a town at the end of a spur.
const TOWNS: &str =
    "id,lat,lon,source,protect\na,50,9,1,\nb,50,9.1,,\nc,50.1,9.1,,1\nd,50.1,9,,\ne,50.2,9.1,,1\n";
const ROUTES: &str = "from,to,cost\na,b,10\nb,c,10\nc,d,12\nd,a,10\na,c,50\nc,e,7\n";

fn features(desk: &Desk, kind: &str) -> Vec<Value> {
    let plan: Value = serde_json::from_slice(&std::fs::read(desk.path("plan.geojson")).unwrap()).unwrap();
    let all = plan["features"].as_array().unwrap().iter().map(|feature| feature["properties"].clone());
    all.filter(|own| own["kind"] == kind).collect()
}

fn sum(features: &[Value], name: &str) -> f64 {
    features.iter().filter_map(|own| own[name].as_f64()).sum()
}

fn backbone() -> Desk {
    let desk = Desk::new();
    desk.write("towns.csv", TOWNS);
    desk.write("routes.csv", ROUTES);
    desk.run("import --towns towns.csv --routes routes.csv -o map.stp").exits(0);
    desk
}

#[test]
fn a_backbone_has_a_ring_and_says_what_each_cut_darkens() {
    let desk = backbone();
    let answer =
        desk.run("solve map.stp --json --certificate proof --geojson plan.geojson").exits(0).answer();
    assert_eq!((&answer["status"], &answer["cost"]), (&"optimal".into(), &49.into()));
    assert!(answer["notes"].to_string().contains("are protected up to it: 1."), "{answer}");
    desk.write("answer.json", answer.to_string());
    desk.run("check map.stp answer.json --certificate proof").exits(0);

    let (cables, towns) = (features(&desk, "cable"), features(&desk, "town"));
    assert_eq!(
        [sum(&cables, "cost"), sum(&towns, "cost_share"), sum(&cables, "premises_dark")],
        [49.0, 49.0, 1.0]
    );
    let [ringed, spur] = ["c", "e"].map(|id| towns.iter().find(|town| town["town"] == id).unwrap());
    let both =
        |town: &Value| town["route_metres"].as_f64().unwrap() + town["second_route_metres"].as_f64().unwrap();
    let exposed = spur["route_metres"].as_f64().unwrap() - ringed["route_metres"].as_f64().unwrap();
    assert_eq!((&ringed["exposed"], &spur["exposed"]), (&Value::Null, &true.into()));
    assert!((both(ringed) + exposed - 1e3 * sum(&cables, "km")).abs() < 3.0);
    assert!((both(spur) - both(ringed) - 2.0 * exposed).abs() < 0.1 && exposed > 11e3);

    desk.write("tree.json", r#"{"cost": 37, "edges": [[1,2,10], [2,3,10], [4,1,10], [3,5,7]]}"#);
    desk.run("check map.stp tree.json").exits(1);
    assert_eq!(desk.run("solve map.stp --json --start tree.json").exits(0).answer()["cost"], 49);
}

#[test]
fn a_variant_keeps_its_protection_and_existing_cable_is_no_second_route() {
    let desk = backbone();
    desk.run("what-if map.stp --ban c:d -o banned.stp").exits(0);
    assert_eq!(desk.run("solve banned.stp --json").exits(0).answer()["cost"], 87);
    desk.run("curve map.stp").exits(2);

    desk.write("built.csv", "from,to\na,b\nb,c\n");
    desk.run("import --towns towns.csv --routes routes.csv --existing built.csv -o built.stp").exits(0);
    assert_eq!(desk.run("solve built.stp --json --geojson plan.geojson").exits(0).answer()["cost"], 29);
    assert_eq!(features(&desk, "cable").len(), 5);

    desk.write("towns.csv", "id,lat,lon\na,50,9\nb,50,9.1\nc,50.1,9.1\nd,50.1,9\ne,50.2,9.1\n");
    desk.run("import --towns towns.csv --routes routes.csv --protect all -o all.stp").exits(0);
    assert_eq!(desk.run("solve all.stp --json").exits(0).answer()["cost"], 49);
}

#[test]
fn an_invented_backbone_costs_more_the_more_of_it_is_protected() {
    let desk = Desk::new();
    let costs = ["0", "5", "all"].map(|count| {
        desk.run(&format!("generate --towns 30 --protect {count} -o map.stp")).exits(0);
        desk.run("solve map.stp --json --threads 2").exits(0).answer()["cost"].as_f64().unwrap()
    });
    assert!(costs[0] < costs[1] && costs[1] < costs[2], "{costs:?}");
}

/// The hospital is nearer to a dead end, which a neighbour needs anyway, than to the ring road.
#[test]
fn along_roads_a_protected_site_taps_no_dead_end_that_it_can_do_without() {
    let desk = Desk::new();
    let roads = "wkt\n\"LINESTRING(9 50,9.004 50)\"\n\"LINESTRING(9.004 50,9.004 50.002,9 50.002,9 50)\"\n\
                 \"LINESTRING(9.004 50,9.0046 50.0004,9.0046 50.0016)\"\n";
    desk.write("roads.csv", roads);
    let sites =
        "id,lat,lon,source,protect\nx,49.9999,9.001,1,\nhospital,50.001,9.00432,,1\nhouse,50.0016,9.0047,,\n";
    desk.write("sites.csv", sites);
    let import = "import --roads roads.csv --sites sites.csv --drops 3 -o map.stp";
    desk.run(import).exits(0);
    desk.run("solve map.stp --json --geojson plan.geojson").exits(0);
    let (cables, sites) = (features(&desk, "cable"), features(&desk, "site"));
    let hospital = sites.iter().find(|site| site["site"] == "hospital").unwrap();
    // The exchange's one drop is a bridge of the map. No road is.
    assert_eq!((&hospital["protect"], &hospital["exposed"]), (&true.into(), &true.into()));
    assert!(
        cables.iter().all(|cable| (cable["premises_dark"] == 0) == (cable["class"] != "drop")),
        "{cables:?}"
    );
    assert!(hospital["second_route_metres"].as_f64() > hospital["route_metres"].as_f64());
    assert!((sum(&cables, "cost") - sum(&sites, "cost_share")).abs() < 1e-6);

    desk.run(&format!("{import} --transit")).exits(2);

    // With duct in every road the ring is still needed, and no road is dug for it.
    desk.run(&format!("{import} --existing roads.csv")).exits(0);
    desk.run("solve map.stp --json --geojson plan.geojson").exits(0);
    let mut ring = features(&desk, "cable");
    ring.retain(|cable| cable["premises_dark"] == 0);
    assert!((1e3..1.1e3).contains(&sum(&ring, "metres")), "{ring:?}");
    assert!(ring.iter().all(|cable| cable["class"] == "existing" || cable["class"] == "drop"), "{ring:?}");
}
