//! One map gives one plan, in whatever schema it comes.

use crate::files::{self, bytes, number};
use crate::town::{Metres, Town, dataset, degrees, layer, line, sites};
use gridwise_maps::{Budget, Import};
use proptest::prelude::*;
use serde_json::{Value, json};

const STRAIGHT: &[Metres] = &[[0.0, 0.0], [1000.0, 0.0]];
const DETOUR: &[Metres] = &[[0.0, 0.0], [0.0, -300.0], [1000.0, -300.0], [1000.0, 0.0]];
const TARIFFS: &str =
    "class,bridge,tunnel,price\n*,yes,,1.5\n*,,yes,1.4\ntrack,,,0.5\nprimary_link,,,0.7\n*,,,1";

fn town(straight: Value) -> Town {
    let roads = layer([line(DETOUR, json!({"highway": "residential"})), line(STRAIGHT, straight)]);
    Town { roads, sites: sites(STRAIGHT), tariffs: Some(TARIFFS), ..Town::default() }
}

#[track_caller]
fn assert_cost(town: &Town, expected: f64, what: &Value) {
    let cost = town.plan().cost;
    assert!((cost - expected).abs() < 0.5, "{what}: {cost} is not {expected}");
}

#[test]
fn a_line_that_is_no_road_is_not_dug() {
    for tags in [
        json!({"highway": null, "waterway": "stream"}),
        json!({"highway": "nan", "railway": "rail"}),
        json!({"barrier": "fence"}),
        json!({"osm_id": "7"}),
        json!({"other_tags": r#""power"=>"line""#}),
        json!({"other_tags": r#""type"=>"x","piste:difficulty"=>"easy""#}),
        json!({"other_tags": {"route": "ferry"}}),
        json!({"fclass": "river"}),
        json!({"type": "Ferry Route"}),
        json!({"subtype": "water"}),
        json!({"subtype": "rail", "class": "standard_gauge"}),
        json!({"subtype": "rail", "class": "unknown"}),
    ] {
        let plan = town(tags.clone()).plan();
        assert_eq!(plan.found("no_road"), ["road 2"], "{tags}");
        plan.assert_costs(1600.0);
    }
    Town { tariffs: Some("class,price\nrail,1\n*,1"), ..town(json!({"fclass": "rail"})) }
        .plan()
        .assert_costs(1000.0);
}

#[test]
fn a_road_is_priced_by_what_its_schema_says() {
    let flags = |rules: Value| json!({"subtype": "road", "class": "residential", "road_flags": rules});
    for (tags, cost) in [
        (json!({}), 1000.0),
        (json!({"highway": "residential", "railway": "tram"}), 1000.0),
        (json!({"highway": "path", "other_tags": r#""a"=>"\"b\", \\","bridge"=>"yes""#}), 1500.0),
        (json!({"highway": "path", "other_tags": r#"{"tunnel":"yes"}"#}), 1400.0),
        (json!({"tags": {"highway": "track", "class": "ferry"}}), 500.0),
        (json!({"tags": "{'highway': 'path', 'bridge': 'viaduct'}"}), 1500.0),
        (json!({"highway": "primary", "z_order": 27, "other_tags": r#""a"=>"b","bri"#}), 1500.0),
        (json!({"highway": "primary", "z_order": -13, "other_tags": r#""layer"=>"-1","#}), 1400.0),
        (json!({"highway": "primary", "z_order": 7, "other_tags": r#""a"=>"b","c"=>"d"#}), 1000.0),
        (json!({"fclass": "track_grade2", "bridge": "F", "tunnel": "F"}), 500.0),
        (json!({"fclass": "path", "bridge": "T", "tunnel": "F"}), 1500.0),
        (json!({"highway": "['path', 'steps']", "bridge": "['yes', 'viaduct']", "tunnel": "nan"}), 1500.0),
        (json!({"subtype": "road", "class": "primary", "subclass": "link"}), 700.0),
        (flags(json!([{"values": ["is_bridge"], "between": null}])), 1500.0),
        (flags(json!([{"between": [0.2, 0.6], "values": ["is_covered", "is_bridge"]}])), 1200.0),
        (
            flags(json!(
                r#"[{"values":["is_bridge"],"between":[0,0.2]},{"values":["is_tunnel"],"between":[0.5,1]}]"#
            )),
            1300.0,
        ),
        (
            flags(json!("[{'values': array(['is_bridge'], dtype=object), 'between': array([0. , 0.5])}]")),
            1250.0,
        ),
        (flags(json!([{"values": ["is_abandoned"], "between": [0.4, 0.5]}])), 1600.0),
        (flags(json!(r#"[{"values":["is_bri"#)), 1600.0),
        (json!({"class": "residential", "status": "Planned"}), 1600.0),
        (json!({"fclass": "proposed"}), 1600.0),
    ] {
        assert_cost(&town(tags.clone()), cost, &tags);
    }
}

#[test]
fn a_layer_of_roads_brings_its_rivers_and_railways() {
    for (tags, bars) in [
        (json!({"waterway": "river"}), true),
        (json!({"waterway": "stream", "other_tags": r#""tunnel"=>"culvert""#}), false),
        (json!({"other_tags": r#""railway"=>"rail""#}), true),
        (json!({"railway": "abandoned"}), false),
        (json!({"fclass": "tram"}), true),
        (json!({"subtype": "rail", "class": "standard_gauge"}), true),
        (json!({"subtype": "rail", "rail_flags": [{"values": ["is_bridge"], "between": [0.4, 0.6]}]}), false),
        (json!({"subtype": "water"}), false),
    ] {
        let roads = layer([
            line(STRAIGHT, json!({"highway": "path"})),
            line(&[[0.0, 10.0], [1000.0, 10.0]], tags.clone()),
        ]);
        let (sites, tariffs) =
            (sites(&[[0.0, 0.0], [500.0, 20.0]]), Some("class,crosses,price\n*,yes,3\nferry,,never\n*,,1"));
        assert_cost(
            &Town { roads, sites, tariffs, ..Town::default() },
            if bars { 560.0 } else { 520.0 },
            &tags,
        );
    }
}

#[test]
fn only_cable_that_is_built_is_free() {
    let with =
        |tags: &Value| Town { existing: Some(layer([line(STRAIGHT, tags.clone())])), ..town(json!({})) };
    let statuses = ["proposed", "planned", "underConstruction", "decommissioned", "UNDER_CONSTRUCTION"];
    let others = [
        json!({"Lifecycle Status": "Retired"}),
        json!({"state": "design"}),
        json!({"built": false}),
        json!({"other_tags": r#""proposed:communication"=>"line""#}),
        json!({"communication": "line", "construction": "yes"}),
    ];
    for tags in statuses.map(|status| json!({"status": status})).iter().chain(&others) {
        let plan = with(tags).plan();
        assert_eq!(plan.found("unbuilt_cable"), ["cable 1"], "{tags}");
        plan.assert_costs(1000.0);
    }
    let statuses = [json!("operational"), json!("inactive"), json!("In service"), Value::Null];
    for tags in statuses.map(|status| json!({"status": status})) {
        assert_cost(&with(&tags), 0.0, &tags);
        assert!(with(&tags).plan().found("unknown_status").is_empty(), "{tags}");
    }
    assert!(with(&json!({"status": "B7"})).fault().contains("`status`: `B7` (1.00 km)"));
    let tariffs = Some("class,status,price\nexisting,planned,0.25\n*,,1");
    Town { tariffs, ..with(&json!({"status": "planned"})) }.plan().assert_costs(250.0);
}

#[test]
fn a_plan_is_built_whatever_its_roads_said() {
    let first = Town { tariffs: Some("status,price\nplanned,1\n*,1"), ..town(json!({"status": "planned"})) };
    first.plan().assert_costs(1000.0);
    Town { existing: Some(first.plan().geojson), ..first }.plan().assert_costs(0.0);
}

#[test]
fn between_towns_too_a_planned_span_is_not_built() {
    let cost = |status: &str| {
        let existing = format!("from,to,status\na,b,{status}\n");
        let [towns, routes, existing] =
            [files::SITES, "from,to,cost\na,b,7\n", &existing].map(|text| Some(dataset(text.as_bytes())));
        let import =
            Import { name: "towns", towns, routes, existing: Vec::from_iter(existing), ..Import::default() };
        crate::town::Solved::new(import.run(&Budget::unlimited()).unwrap().file).cost
    };
    assert_eq!([cost("operational"), cost("planned")], [0.0, 7.0]);
}

#[test]
fn a_pbf_may_be_packed_in_any_way_and_have_locations_on_its_ways() {
    let steps = |axis: usize| {
        let [from, to] = [0, 1].map(|end| (degrees(STRAIGHT[end])[axis] * 1e7).round() as i64);
        // The last node is not known.
        let steps = [from, to - from, i64::from(i32::MAX) - to];
        steps.map(|step| number(0, (step << 1 ^ step >> 63) as u64)[1..].to_vec()).concat()
    };
    let way = [
        number(1, 1),
        bytes(2, &[1]),
        bytes(3, &[2]),
        bytes(8, &[2, 2, 2]),
        bytes(9, &steps(1)),
        bytes(10, &steps(0)),
    ];
    let words = ["", "highway", "path"].map(|word| bytes(1, word.as_bytes())).concat();
    let block = [bytes(1, &words), bytes(2, &bytes(3, &way.concat()))].concat();
    let packed = |field, content: &[u8]| {
        let roads = files::osm_of(&[number(2, block.len() as u64), bytes(field, content)].concat());
        Town { roads, ..town(json!({})) }
    };
    for (field, content) in [
        (6, lz4_flex::block::compress(&block)),
        (7, zstd::encode_all(&block[..], 1).unwrap()),
        (1, block.clone()),
    ] {
        packed(field, &content).plan().assert_costs(1000.0);
    }
    assert!(packed(4, &block).fault().contains("neither zlib, LZ4 nor zstd"));
}

#[test]
fn the_roads_and_rivers_of_geofabriks_archive_are_found() {
    let mut members = Vec::new();
    for (theme, class, north) in [("roads", "path", 0.0), ("waterways", "river", 10.0)] {
        let road = (class, [[0.0, north], [1000.0, north]].map(degrees).to_vec());
        let mut archive =
            zip::ZipArchive::new(std::io::Cursor::new(files::zipped_shapefile(&[road], ""))).unwrap();
        for extension in ["shp", "dbf"] {
            let mut content = Vec::new();
            std::io::copy(&mut archive.by_name(&format!("a/r.{extension}")).unwrap(), &mut content).unwrap();
            if extension == "dbf" {
                content[32..39].copy_from_slice(b"fclass\0");
            }
            members.push((format!("gis_osm_{theme}_free_1.{extension}"), content));
        }
    }
    let roads =
        files::zipped(&Vec::from_iter(members.iter().map(|(name, content)| (&name[..], &content[..]))));
    let (sites, tariffs) = (sites(&[[0.0, 0.0], [500.0, 20.0]]), Some("crosses,price\nriver,3\n*,1"));
    Town { roads, sites, tariffs, ..Town::default() }.plan().assert_costs(560.0);
}

const KINDS: [&[[&str; 2]]; 7] = [
    &[["highway", "residential"]],
    &[["highway", "track"]],
    &[["highway", "residential"], ["bridge", "yes"], ["layer", "1"]],
    &[["highway", "primary_link"], ["tunnel", "yes"]],
    &[["highway", "abandoned"]],
    &[["waterway", "stream"]],
    &[["railway", "rail"]],
];

fn in_schema(schema: usize, tags: &[[&str; 2]]) -> Value {
    let ([key, class], rest) = (tags[0], &tags[1..]);
    let get = |name: &str| rest.iter().find(|tag| tag[0] == name).map(|tag| tag[1]);
    let hstore = Vec::from_iter(rest.iter().map(|[key, value]| format!("{key:?}=>{value:?}"))).join(",");
    let [bridge, tunnel] = ["bridge", "tunnel"].map(|tag| if get(tag).is_some() { "T" } else { "F" });
    let subtype = [("highway", "road"), ("railway", "rail"), ("waterway", "water")]
        .into_iter()
        .find(|own| own.0 == key);
    let flags = Vec::from_iter(rest.iter().map(|tag| format!("is_{}", tag[0])));
    match schema {
        0 => json!({"osm_id": "1", key: class, "other_tags": hstore}),
        1 => {
            json!({"osm_id": "1", "fclass": class, "bridge": bridge, "tunnel": tunnel, "layer": get("layer")})
        }
        _ => json!({"subtype": subtype.unwrap().1, "class": class.replace("_link", ""), "connectors": [],
            "subclass": class.ends_with("_link").then_some("link"), "road_flags": [{"values": flags}],
            "level_rules": [{"value": get("layer")}]}),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The rows and columns of a grid share their nodes, on whatever level. The first of each is a street.
    #[test]
    fn every_schema_gives_the_plan_of_the_pbf(
        kinds in prop::collection::vec(0..KINDS.len(), 8),
        places in prop::collection::vec([0.0..300.0, 0.0..300.0], 2..6),
    ) {
        let nodes = Vec::from_iter((0..16).map(|node| [f64::from(node % 4) * 100.0, f64::from(node / 4) * 100.0]));
        let way = |way: usize| {
            let nodes = Vec::from_iter((0..4).map(|step| if way < 4 { 4 * way + step } else { 4 * step + way - 4 }));
            (nodes, KINDS[if way.is_multiple_of(4) { 0 } else { kinds[way] }].to_vec())
        };
        let ways = Vec::from_iter((0..8).map(way));
        let tariffs = Some("class,bridge,tunnel,crosses,price\n*,yes,,,1.5\n*,,yes,,0.8\ntrack,,,,0.5\n*,,,yes,9\n*,,,,1");
        let roads = files::extract(&Vec::from_iter(nodes.iter().map(|&at| degrees(at))), &ways, "DenseNodes");
        let town = Town { roads, sites: sites(&places), tariffs, ..Town::default() };
        let expected = town.plan().cost;
        for schema in 0..3 {
            let feature = |(way, tags): &files::Way| line(&Vec::from_iter(way.iter().map(|&node| nodes[node])), in_schema(schema, tags));
            assert_cost(&Town { roads: layer(ways.iter().map(feature)), ..town.clone() }, expected, &json!(schema));
        }
    }
}
