//! Each refusal of a doubt has a way out.

use crate::addresses::hints;
use crate::conventions::{IN_UTM, in_no_known_system, in_systems, with_marks};
use crate::files;
use crate::saved::{DIRECT, TOWNS, block, folder, kml, placemark, shape};
use crate::sheets::assert_refused;
use crate::statuses::{cables, road};
use crate::town::{Solved, Town, dataset};
use gridwise_maps::gis::Dataset;
use gridwise_maps::{Budget, Hints, Import};
use serde_json::json;

fn plan(import: Import) -> Solved {
    Solved::new(import.run(&Budget::unlimited()).unwrap().file)
}

#[test]
fn the_user_says_which_statuses_mean_built() {
    for (built, cost) in [("8", 100.0), ("Status=1", 0.0)] {
        let hints = Hints { built: vec![built.into()], ..Hints::default() };
        Town { hints, ..cables(&[json!({"status": 1}), json!({"status": 8})]) }.plan().assert_costs(cost);
    }
    let hints = Hints { built: vec!["tila=valmis".into()], ..Hints::default() };
    Town { hints, ..cables(&[json!({"tila": "suunniteltu"}), json!({"tila": "Valmis"})]) }
        .plan()
        .assert_costs(100.0);
}

#[test]
fn the_user_says_which_column_is_the_status_the_class_or_the_shape() {
    let both = || cables(&[json!({"status": "operational", "permit_status": "planned"})]);
    for (named, cost) in [("status=status", 0.0), ("status=permit_status", 100.0), ("status=none", 0.0)] {
        Town { hints: hints(&[named]), ..both() }.plan().assert_costs(cost);
    }
    assert_refused(Town { hints: hints(&["status=stauts"]), ..block() }, "no file has `stauts`");
    for (named, cost) in [("status=status_1", 300.0), ("status=none", 100.0)] {
        Town { hints: hints(&[named]), ..road(json!({"status_1": "proposed"})) }
            .all_roads()
            .plan()
            .assert_costs(cost);
    }
    Town { hints: hints(&["class=art"]), ..road(json!({"art": "river", "type": "line"})) }
        .all_roads()
        .plan()
        .assert_costs(300.0);
    let routes = "from;to;cost;geom\n1;2;5;LINESTRING(5e5 5e6,6e5 5e6)\n2;3;7;LINESTRING(6e5 5e6,6e5 6e6)\n";
    let [towns, routes] = [TOWNS, routes].map(|text| Some(dataset(text.as_bytes())));
    plan(Import { towns, routes, hints: hints(&["shape=none"]), ..Import::default() }).assert_costs(12.0);
}

#[test]
fn a_flag_may_name_its_file() {
    let cost = |systems| in_systems(&in_no_known_system(), IN_UTM, systems);
    assert_eq!(cost("EPSG:32632; roads=+proj=utm +zone=32 +datum=WGS84"), Ok(100.0));
    assert!(cost("oads=EPSG:32632").unwrap_err().contains("is called `oads`"));
    assert_eq!(with_marks(["9", "7.071"], "comma;routes=point"), Ok(16.0));
}

#[test]
fn several_folders_may_be_asked_for() {
    let pin = |east| placemark(&shape("Point", &[[east, 0.0]]), "");
    let cable = placemark(&shape("LineString", &[DIRECT[0], [20.0, 0.0]]), "");
    let file = kml(&[
        folder("Sites", &pin(0.0)),
        folder("New", &pin(60.0)),
        folder("Poles", &pin(90.0)),
        folder("Planned", &cable),
    ]
    .concat());
    let (part, roads) = (|layer| Dataset { layer: Some(layer), ..dataset(&file) }, block().roads);
    let import = Import {
        roads: vec![dataset(&roads)],
        sites: vec![part("sites,new")],
        existing: vec![part("planned")],
        ..Import::default()
    };
    plan(import).assert_costs(40.0);
}

/// Its zeros are never touched, so they take no memory.
#[test]
fn a_geopackage_of_over_2_gib_is_read_where_it_lies() {
    let ([_, small, ..], mut large) = (files::all(), vec![0; 1 << 31]);
    large[..small.len()].copy_from_slice(&small);
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("large.gpkg");
    std::fs::write(&path, small).unwrap();
    let import = |path| Import {
        roads: vec![Dataset { path, ..dataset(&large) }],
        sites: vec![dataset(files::SITES.as_bytes())],
        hints: Hints { dig: vec!["all".into()], ..Hints::default() },
        ..Import::default()
    };
    plan(import(Some(&path))).assert_costs(files::METRES);
    assert!(import(None).run(&Budget::unlimited()).err().unwrap().to_string().contains("2 GiB"));
}
