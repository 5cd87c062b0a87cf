//! What people and their tools put in a file, beside what they mean.

use crate::town::{Town, dataset, layer, line, point};
use gridwise_maps::curve::{Curve, Target};
use gridwise_maps::plan::Detail;
use gridwise_maps::{Budget, Hints, Import, Imported, Renames};
use serde_json::{Value, json};
use std::sync::Arc;
use steiner::Instance;

const SITES: &str = "revenue,id,lat,lon,source\n,x,48,9,1\n7,b,48,9.002,0\n";

fn street(sites: &str, tariffs: &'static str) -> Town {
    let tags = json!({"highway": "track", "name": "Mill Lane", "source": "survey"});
    Town {
        roads: layer([line(&[[0.0, 0.0], [200.0, 0.0]], tags)]),
        sites: sites.into(),
        tariffs: Some(tariffs),
        ..Town::default()
    }
}

#[test]
fn a_letter_that_cannot_be_seen_changes_nothing() {
    for sites in [
        SITES.replace("revenue", "\"\u{feff}revenue\""),
        SITES.replace("revenue", "revenue\u{200b}"),
        format!("Export\n\u{feff}{SITES}"),
        SITES.replace("\n7", "\n\u{feff}revenue,id,lat,lon,source\n7"),
        SITES.replace("48", "\u{200e}48"),
    ] {
        street(&sites, "class,price\n*,1\n").plan().assert_costs(7.0);
    }
    street(SITES, "class,price\ntrack\u{200b},0.01\n*,1\n").plan().assert_costs(1.49);
}

#[test]
fn numbers_are_read_as_they_are_copied() {
    let dear = "class,price\n*,9000\n";
    street(&SITES.replace("48", "48°"), dear).plan().assert_costs(7.0);
    street(&SITES.replace('7', "12\u{2009}000"), dear).plan().assert_costs(12_000.0);
    street(&SITES.replace('7', "\"1,20,000.00\""), dear).plan().assert_costs(120_000.0);
}

#[test]
fn a_system_may_be_given_by_its_code() {
    let mut town = street(SITES, "class,price\n*,0.01\n");
    town.roads.splice(1..1, *br#""crs":{"type":"EPSG","properties":{"code":4326}},"#);
    town.plan().assert_costs(1.49);
}

#[test]
fn a_tariffs_label_is_no_condition_though_roads_have_such_a_tag() {
    for tariffs in [
        "class,price,name\ntrack,0.01,Soft dig\ndrop,90,Lead-in\n",
        "class,price,source\ntrack,0.01,Quote\n*,90,\n",
        "class,price,type\ntrack,0.01,Plough\n*,90,\n",
    ] {
        assert!(street(SITES, tariffs).fault().contains("`comment`"), "{tariffs}");
    }
    for tariffs in [
        "class,price,name\ntrack,0.01,Mill Lane\ntrack,5,High Street\n*,90,\n",
        "class,price,name\ntrack,5,High Street\ntrack,0.01,\n*,90,\n",
    ] {
        street(SITES, tariffs).whole().plan().assert_costs(1.49);
    }
}

#[test]
fn a_tariff_for_a_road_that_this_map_lacks_prices_nothing() {
    for tariffs in [
        "class,name,price\ntrack,High Street,never\n*,,0.01\n",
        "class,name,price\ntrack,Hauptstraße,90\ndrop,,1\n*,,0.01\n",
        "class,ref,price\ntrack,B 12,90\n*,,0.01\n",
        "class,name,price\ntrack,Unter den Linden,90\nlane,,5\n*,,0.01\n",
        "class,name,price\ntrack,Anger,90\nlane,Graben,9\nlane,,5\n*,,0.01\n",
    ] {
        let plan = street(SITES, tariffs).whole().plan();
        plan.assert_costs(1.49);
        assert!(!plan.found("unused_tariff").is_empty(), "{tariffs}");
    }
    for labels in [
        "class,name,price\ntrack,Soft dig,0.01\n*,,90\n",
        "class,name,price\ntrack,Farm Road,0.01\nlane,Side Street,5\n*,,90\n",
        "class,name,price\ntrack,Soft dig,0.01\nlane,Verge,5\npath,,5\n*,,90\n",
        "class,ref,price\ntrack,T1,0.01\ndrop,T2,5\nlane,,5\n*,,90\n",
        "class,ref,price\ntrack,T1,0.01\n*,T2,90\n",
    ] {
        assert!(street(SITES, labels).import(&Budget::unlimited()).is_err(), "{labels}");
    }
}

#[test]
fn a_card_that_labels_only_a_few_rows_has_none_off() {
    for tariffs in [
        "class,name,price\ntrack,Soft dig,0.01\nlane,,5\npath,,5\n*,,90\n",
        "class,name,price\ntrack,Farm Road,0.01\nlane,,5\n*,,90\n",
        "class,name,price\ntrack,Feldweg,0.01\ndrop,,5\n*,,90\n",
        "class,name,price\nlane,,90\n*,Default rate,0.01\n",
        "class,ref,price\ntrack,T1,0.01\nlane,,5\n*,,90\n",
        "class,ref,price\ntrack,Q-2027-14,0.01\nlane,,5\n*,,90\n",
        "class,id,price\ntrack,1,0.01\nlane,2,5\ndrop,,5\n*,,90\n",
    ] {
        assert!(street(SITES, tariffs).fault().contains("`comment`"), "{tariffs}");
    }
    street(SITES, "class,ref,price\ntrack,A38,never\n*,,0.01\n").whole().plan().assert_costs(1.49);
}

#[test]
fn a_label_that_looks_like_a_street_turns_no_row_off() {
    let fault = street(SITES, "class,name,price\ntrack,Green Lane,0.01\n*,,90\n").fault();
    assert!(
        fault.contains("asks for `Green Lane` under `name`") && fault.contains("have `Mill Lane`"),
        "{fault}"
    );
}

#[test]
fn the_name_of_a_layer_is_no_level() {
    let bridges = |[one, other]: [Value; 2]| {
        let roads = layer([
            line(&[[-200.0, 0.0], [0.0, 0.0], [200.0, 0.0]], one),
            line(&[[0.0, -200.0], [0.0, 0.0], [0.0, 200.0]], other),
        ]);
        let sites = layer([[-200.0, 0.0], [0.0, 200.0]].map(|at| point(at, json!({}))));
        Town { roads, sites, ..Town::default() }.whole().plan().found("bridge").len()
    };
    assert_eq!(bridges(["roads", "2025"].map(|name| json!({"layer": name}))), 0);
    assert_eq!(
        bridges(["1", "2"].map(|name| json!({"layer": name, "path": format!("C:/gis/{name}.shp")}))),
        0
    );
    assert_eq!(bridges(["0", "1"].map(|name| json!({"Layer": name, "EntityHandle": "2A"}))), 0);
    assert_eq!(bridges(["0", "1"].map(|level| json!({"layer": level, "path": "C:/1/roads_1.shp"}))), 1);
}

#[test]
fn a_budget_whose_point_may_part_thousands_is_refused() {
    let is_taken = |list| Detail::new(false, None, Some(list)).is_ok();
    assert_eq!(["500.000", "9000, 1.500"].map(is_taken), [false; 2]);
    assert_eq!(["500.00", "0.500", "1500.000", "12.345"].map(is_taken), [true; 4]);
}

#[test]
fn a_budget_is_a_fraction_where_thousands_would_be_absurd() {
    let is_taken = |list, cost| {
        let file = between_towns(&format!("from,to,cost\n1,2,{cost}\n"), b"from,to\n", &[]).file;
        let instance = Arc::new(Instance::read(file.as_bytes()).unwrap());
        let for_phases = Detail::new(false, None, Some(list)).is_ok_and(|own| own.check(&instance).is_ok());
        let curve =
            |targets| Curve::new(file.as_bytes(), instance, "towns", 4, targets, &Budget::unlimited());
        assert_eq!(Target::parse(None, Some(list)).and_then(curve).is_ok(), for_phases);
        for_phases
    };
    assert!(is_taken("60.250", 200.5) && is_taken("70, 60.250", 6000.0));
    assert!(!is_taken("60.250", 7000.0) && !is_taken("60.250, 1.250", 200.0) && !is_taken("500.000", 200.0));
}

fn between_towns(routes: &str, existing: &[u8], columns: &[&str]) -> Imported {
    let columns = Renames::parse(&Vec::from_iter(columns.iter().map(ToString::to_string))).unwrap();
    let import = Import {
        towns: Some(dataset(b"id,lat,lon\n1,48,9\n2,48.1,9\n")),
        routes: Some(dataset(routes.as_bytes())),
        existing: vec![dataset(existing)],
        hints: Hints { columns, ..Hints::default() },
        ..Import::default()
    };
    import.run(&Budget::unlimited()).unwrap()
}

#[test]
fn existing_routes_need_not_have_the_headings_that_were_named_for_new_ones() {
    let imported = between_towns("start,end,cost\n1,2,5\n", b"from,to\n1,2\n", &["from=start", "to=end"]);
    assert!(imported.file.contains("E 1 2 0\n"));
}

#[test]
fn a_line_that_is_drawn_on_to_its_town_is_counted() {
    let cable = layer([line(&[[0.0, 0.0], [0.0, 7119.0]], json!({"from": 1, "to": 2}))]);
    let said = between_towns("from,to,cost\n1,2,5\n", &cable, &[]).remarks.join("\n");
    assert!(said.contains(": 1 (4000 m to `2`)"), "{said}");
}
