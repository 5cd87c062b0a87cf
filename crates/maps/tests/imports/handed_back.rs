//! A plan's own files come back: in layers, in part, or saved again by a GIS.

use crate::town::{Solved, Town, dataset, layer, lines, point};
use gridwise_maps::plan::{Comparison, Detail, Drawing};
use gridwise_maps::{Budget, Import, Imported, Refusal, Rules};
use serde_json::{Value, json};

const TARIFFS: &str = "class,price\nconnection,150\n*,10\n";

fn street() -> Town {
    let sites = [("x", 0.0), ("a", 200.0), ("b", 500.0)];
    Town {
        roads: lines(&[&[[0.0, 0.0], [500.0, 0.0]]]),
        sites: layer(sites.map(|(id, east)| point([east, 0.0], json!({"id": id, "source": id == "x"})))),
        tariffs: Some(TARIFFS),
        ..Town::default()
    }
}

fn those(plan: &Value, keep: impl Fn(&Value) -> bool) -> Vec<u8> {
    layer(plan["features"].as_array().unwrap().iter().filter(|own| keep(&own["properties"])).cloned())
}

fn layers(plan: &Value) -> [Vec<u8>; 2] {
    ["cable", "site"].map(|kind| those(plan, |own| own["kind"] == kind))
}

fn next(town: &Town, existing: &[Vec<u8>]) -> Solved {
    Solved::new(import(town, existing).unwrap().file)
}

fn import(town: &Town, existing: &[Vec<u8>]) -> Result<Imported, Refusal> {
    let import = Import {
        roads: vec![dataset(&town.roads)],
        sites: vec![dataset(&town.sites)],
        tariffs: Some(dataset(TARIFFS.as_bytes())),
        existing: existing.iter().map(|own| dataset(own)).collect(),
        rules: town.rules,
        ..Import::default()
    };
    import.run(&Budget::unlimited())
}

fn compare(one: &[u8], other: &[u8]) -> Value {
    let [one, other] = [one, other].map(|own| Drawing::read(&dataset(own), &Budget::unlimited()).unwrap());
    json!(Comparison::new(&one, &other, &Budget::unlimited()).unwrap().summary())
}

#[test]
fn a_customer_that_a_later_plan_reached_pays_no_second_fee() {
    let (town, mut first) = (street(), street().plan().map);
    for own in first["features"].as_array_mut().unwrap().iter_mut().map(|own| &mut own["properties"]) {
        if own["kind"] == "cable" {
            own["built"] = json!(own["to"] != "b");
        }
    }
    let second = next(&town, &layers(&first));
    second.assert_costs(3150.0);
    let [first, second] = [&first, &second.map].map(layers);
    next(&town, &[first.clone(), second.clone()].concat()).assert_costs(0.0);
    next(&town, &[first[0].clone(), second[0].clone()]).assert_costs(0.0);
}

#[test]
fn a_plan_in_layers_is_whole_though_a_drop_ends_short_of_its_site() {
    let site = |id, at, revenue| point(at, json!({"id": id, "revenue": revenue}));
    let exchange = point([0.0, 0.0], json!({"id": "x", "source": 1}));
    let town = Town {
        sites: layer([exchange, site("a", [200.0, 60.0], 200), site("b", [200.0, 90.0], 90_000)]),
        rules: Rules { reach: Some(40.0), ..Rules::default() },
        ..street()
    };
    let town = Town { tariffs: Some("class,price\nconnection,300\n*,10\n"), ..town };
    let plan = town.plan();
    let drop = plan.those("class", "drop")[0];
    assert!(drop["site"] == "b" && drop["to"] != "b", "{drop}");
    let whole = next(&town, std::slice::from_ref(&plan.geojson));
    next(&town, &layers(&plan.map)).assert_costs(whole.cost);
}

#[test]
fn a_first_phase_may_have_served_nobody() {
    let detail = Detail::new(false, None, Some("2000")).unwrap();
    let town = Town {
        sites: layer([
            point([0.0, 0.0], json!({"id": "x", "source": 1})),
            point([200.0, 100.0], json!({"id": "a"})),
        ]),
        ..street()
    };
    let plan = Solved::in_detail(town.plan().file, detail).map;
    next(&town, &[those(&plan, |own| own["phase"] == 1)]).assert_costs(1150.0);
    let apart = ["cable", "site"].map(|kind| those(&plan, |own| own["phase"] == 1 && own["kind"] == kind));
    next(&town, &apart).assert_costs(1150.0);
    // These sites can go with only one layer of cables.
    let [cables, sites] = apart;
    let fault = import(&town, &[cables.clone(), cables, sites]).err().unwrap();
    assert!(fault.to_string().contains("cables alone"), "{fault}");
}

#[test]
fn a_plan_that_was_saved_as_a_sheet_keeps_its_sites_and_their_fees() {
    let plan = street().plan();
    let columns = [
        "kind",
        "class",
        "status",
        "metres",
        "cost",
        "site",
        "served",
        "route_metres",
        "cost_share",
        "connection_cost",
    ];
    let row = |feature: &Value| {
        let places = feature["geometry"]["coordinates"].to_string().replace("],[", ";").replace(',', " ");
        let places = places.replace(['[', ']'], "").replace(';', ",");
        let shape = feature["geometry"]["type"].as_str().unwrap().to_uppercase();
        let cells =
            columns.map(|name| feature["properties"].get(name).map(Value::to_string).unwrap_or_default());
        format!("\"{shape} ({places})\",{}\n", cells.join(","))
    };
    let rows: String = plan.map["features"].as_array().unwrap().iter().map(row).collect();
    // The second has been through a Shapefile.
    for headings in [columns, columns.map(|name| name.get(..10).unwrap_or(name))] {
        let said = compare(&plan.geojson, format!("WKT,{}\n{rows}", headings.join(",")).as_bytes());
        assert_eq!([&said["dropped_sites"], &said["difference"]["cost_change"]], [&json!([]), &json!(0)]);
        assert_eq!(said["cables_alone"], json!(null));
    }
}

#[test]
fn cables_alone_drop_no_site_and_save_no_fee() {
    let plan = street().plan();
    let said = compare(&plan.geojson, &layers(&plan.map)[0]);
    assert_eq!([&said["dropped_sites"], &said["total"]["cost_change"]], [&json!([]), &json!(0)]);
    assert_eq!([&said["cables_alone"], &said["difference"]["cost_change"]], [&json!(true), &json!(null)]);
}

#[test]
fn a_plans_sheet_is_read_though_its_ids_were_defused() {
    let towns = b"id,lat,lon\n@a,48,9\n+b,48,9.1\nc;-d,48.1,9\n";
    let import = Import { towns: Some(dataset(towns)), ..Import::default() };
    let (first, mut sheet) = (Solved::new(import.run(&Budget::unlimited()).unwrap().file), Vec::new());
    first.atlas.plan(&first.answer).write_csv(&mut sheet).unwrap();
    let import = Import { towns: Some(dataset(towns)), existing: vec![dataset(&sheet)], ..Import::default() };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file).assert_costs(0.0);
}

#[test]
fn sites_alone_drop_no_cable() {
    let (plan, mut sites) = (street().plan(), Vec::new());
    let drawn = plan.atlas.plan(&plan.answer);
    drawn.write_layer(&drawn.sites, &mut sites).unwrap();
    // Only the first still has the plan's head, and so its cost.
    for (sites, change) in [(&sites, json!(0)), (&layers(&plan.map)[1], json!(null))] {
        for said in [compare(&plan.geojson, sites), compare(sites, &plan.geojson)] {
            assert_eq!(said["total"], json!({"class": "total"}));
            assert_eq!([&said["sites_alone"], &said["difference"]["cost_change"]], [&json!(true), &change]);
            assert_eq!(
                [&said["table"][0]["class"], &said["table"][0]["cost_b"]],
                [&json!("connection"), &json!(300)]
            );
        }
    }
    // A plan that serves nobody does drop them all.
    let unpaying = point([200.0, 0.0], json!({"id": "a", "revenue": 1}));
    let sites = layer([point([0.0, 0.0], json!({"id": "x", "source": 1})), unpaying]);
    let said = compare(&plan.geojson, &Town { sites, ..street() }.plan().geojson);
    assert_eq!(
        [&said["sites_alone"], &said["total"]["dropped_cost"]],
        [&json!(null), &said["total"]["cost_a"]]
    );
}
