//! From a planner's files to an instance, and from that instance's edges back to a map.

use api::Answer;
use gridwise_maps::gis::Source;
use gridwise_maps::{Atlas, Budget, Import, Imported};
use proptest::prelude::*;
use serde_json::{Value, json};
use std::sync::Arc;
use steiner::{Instance, Settings};

const TOWNS: &str = "id,name,lat,lon,serve\nb,Berlin,52.52,13.405,1\nk,\"Köln, \"\"END\"\"\nEOF\",50.938,6.96,yes\n\
    m,=München,48.137,11.575,0\n";
const ROUTES: &str = "from,to,cost\nb,k,0.1\nm,k,1234567890.123456\n";

fn import(towns: &[u8], routes: Import) -> Result<Imported, String> {
    let towns = Source { name: "towns", bytes: towns }.into();
    Import { name: "test", attribution: Some("By us"), towns: Some(towns), ..routes }
        .run(&Budget::unlimited())
        .map_err(|error| error.to_string())
}

fn given(routes: &str) -> Import<'_> {
    Import { routes: Some(Source { name: "routes", bytes: routes.as_bytes() }.into()), ..Import::default() }
}

fn proposed(junctions: bool) -> Import<'static> {
    Import { junctions, ..Import::default() }
}

fn parse(file: &str) -> Instance {
    Instance::parse(file.as_bytes(), Settings::default()).unwrap()
}

fn export(file: &str) -> (Value, String) {
    export_without(file, 0)
}

/// The GeoJSON and the CSV of a plan that lays every route after the first few, but for those that close a cycle.
fn export_without(file: &str, first: usize) -> (Value, String) {
    let instance = Arc::new(parse(file));
    let mut trees = steiner::DisjointSets::new(instance.graph().vertex_count());
    let laid = instance.graph().edges().iter().zip(0..).skip(first).filter(|own| trees.join(own.0.ends));
    let edges = instance.stated_edges(&Vec::from_iter(laid.map(|own| own.1)));
    let cost = instance.total(&edges).to_string().parse().ok();
    let listed = edges.into_iter().map(|(from, to, cost)| (from, to, cost.to_string().parse().unwrap()));
    let edges = instance.is_feasible().then(|| listed.collect());
    let answer = Answer { name: "test".into(), edges, cost, ..Answer::default() };
    let answer = gridwise_maps::plan::Passed::owning(file.as_bytes(), answer).unwrap();
    let (atlas, mut geojson, mut csv) = (Atlas::new(file.as_bytes(), instance), Vec::new(), Vec::new());
    atlas.plan(&answer).write_geojson(&mut geojson).unwrap();
    atlas.plan(&answer).write_csv(&mut csv).unwrap();
    (serde_json::from_slice(&geojson).unwrap(), String::from_utf8(csv).unwrap())
}

#[test]
fn names_coordinates_and_exact_costs_survive() {
    let (map, csv) = export(&import(TOWNS.as_bytes(), given(ROUTES)).unwrap().file);
    let features = map["features"].as_array().unwrap();
    assert_eq!((features.len(), &map["notes"]), (5, &json!(["By us"])));
    assert_eq!(
        features[0]["geometry"],
        json!({"type": "LineString", "coordinates": [[13.405, 52.52], [6.96, 50.938]]})
    );
    assert!((features[0]["properties"]["km"].as_f64().unwrap() - 478.5).abs() < 1.0);
    assert_eq!(features[3]["properties"]["name"], "Köln, \"END\"\nEOF");
    assert_eq!(features[4]["properties"]["serve"], false);
    assert!(csv.contains("\nk,m,1234567890.123456,") && csv.contains(",'=München,"), "{csv}");
    let layer = map.to_string();
    assert_eq!(
        export(&import(layer.as_bytes(), given(&layer)).unwrap().file).0,
        map,
        "a plan can be imported again"
    );
}

#[test]
fn a_german_spreadsheet_reads_like_an_english_one() {
    let german = "\u{feff}Name; Longitude;Latitude;ID;Serve\r\nA;13,4;52,5;a;TRUE\r\n;;;;\r\nB;7;51;b;no\r\n";
    let english = "id,name,lat,lon,serve\na,A,52.5,13.4,1\nb,B,51,7,0";
    let german = import(german.as_bytes(), given("from;to;cost\ra;b;1,50\r")).unwrap();
    assert_eq!(german.file, import(english.as_bytes(), given("from,to,cost\na,b,1.5")).unwrap().file);
}

#[test]
fn semicolons_go_with_points_that_cannot_mark_thousands() {
    for routes in ["from,to,cost\nb,k,980\nb,m,1.250\nk,m,1.5", "from,to,cost\nb,k,0.980\nb,m,1.250"] {
        let file = |routes: &str| import(TOWNS.as_bytes(), given(routes)).unwrap().file;
        assert_eq!(file(&routes.replace(',', ";")), file(routes));
    }
}

#[test]
fn errors_name_the_row_and_the_column() {
    let bad_towns: [(&[u8], _); 10] = [
        (b"id,name,lon\n1,A,2", "row 1, column `lat`"),
        (b"id,lat,lon\r\n1,2,3\r\n\r\n2,91,3\r\n", "row 4, column `lat`"),
        (b"id,name,lat,lon\n1,\"A\nB\",2,3\n\n2,C,2,NaN", "row 4, column `lon`"),
        (b"id,lat,lon\n1,2,3\n1,2,4", "row 3, column `id`: `1` is also the id in row 2"),
        (b"id,lat,lon\n,2,3", "row 2, column `id`"),
        (b"id,lat,lon,serve\n1,2,3,maybe", "row 2, column `serve`"),
        (b"id,lat,lon,serve\n1,2,3", "row 2, column `serve`"),
        (b"\xef\xbb\xbfid,name,lat,lon\n1,K\xf6ln,2,3", "row 2, column `name`"),
        (b"id,lat,lon\n1,52,5,13,4", "row 2, column `4`"),
        (b"", "there are no towns"),
    ];
    for (towns, place) in bad_towns {
        let error = import(towns, proposed(false)).err().unwrap();
        assert!(error.starts_with(&format!("towns: {place}")), "{error}");
    }
    for (routes, place) in [
        ("from,to\nb,k", "row 1, column `cost`"),
        ("from,to,cost\nb,k,1\nb,x,1", "row 3, column `to`: no town has the id `x`"),
        ("from,to,cost\nb,k,-1", "row 2, column `cost`"),
        ("from;to;cost\nb;k;1,5\nb;m;1.250", "row 3, column `cost`"),
        ("from;to;cost\nb;k;980\nb;m;1.250", "row 3, column `cost`: `1.250` is 1.250 if"),
        ("from;to;cost\nb;k;1.980\nb;m;1.250", "row 2, column `cost`: `1.980` is"),
        ("from,to,cost\nb,k,5e13\nb,m,0.30000000000000004\nk,m,1", "row 3, column `cost`: with 17 decimal"),
        (r#"{"features":[{"properties":{"from":"b","to":"k"}}]}"#, "feature 1, property `cost`"),
        (
            r#"{"features":[{"geometry":{"type":"LineString","coordinates":[[4e5,5e6],[0,0]]}}]}"#,
            "feature 1: ",
        ),
    ] {
        let error = import(TOWNS.as_bytes(), given(routes)).err().unwrap();
        assert!(error.starts_with(&format!("routes: {place}")), "{error}");
    }
}

#[test]
fn a_town_that_is_cut_off_is_named() {
    let obstacle = import(TOWNS.as_bytes(), given("from,to,cost\nb,m,1")).unwrap().obstacle.unwrap();
    assert!(obstacle.contains("from `Köln"), "{obstacle}");
    assert_eq!(import(TOWNS.as_bytes(), given(ROUTES)).unwrap().obstacle, None);
}

#[test]
fn geojson_routes_snap_to_towns_and_keep_their_shape() {
    let feature = |kind, coordinates, properties| json!({"geometry": {"type": kind, "coordinates": coordinates}, "properties": properties});
    let layer = json!({"features": [
        feature("Point", json!([10, 50, 300]), json!({"id": 7, "Name": "A"})),
        feature("MultiPoint", json!([[11, 50]]), json!({"id": "b", "name": null})),
        feature("LineString", json!([[11, 50], [10.6, 51], [10.3, 51], [10, 50]]), json!({"from": 7, "to": "b", "cost": 2})),
        feature("MultiLineString", json!([[[11, 50.0001], [10, 50]]]), json!({"cost": "2.5"})),
    ]})
    .to_string();
    let file = import(layer.as_bytes(), given(&layer)).unwrap().file;
    let (map, csv) = (export(&file).0, export_without(&file, 1).1);
    assert_eq!(
        map["features"][0]["geometry"]["coordinates"],
        json!([[10.0, 50.0], [10.3, 51.0], [10.6, 51.0], [11.0, 50.0]])
    );
    assert!(csv.contains("\n7,b,2.5,A,b,"), "{csv}");
}

#[test]
fn a_junction_joins_an_equilateral_triangle_with_less_cable() {
    let towns = b"id,lat,lon\na,0,179.95\nb,0,-179.95\nc,0.08719,180";
    let imported = import(towns, proposed(true)).unwrap();
    assert!(imported.remarks[1].contains("optimum is over those routes"));
    let instance = parse(&imported.file);
    let into =
        |end| instance.graph().edges().iter().filter(move |edge| edge.ends[0] < 3 && edge.ends[1] == end);
    let [side, star] = [1, 3].map(|end| into(end).map(|edge| edge.cost as f64).sum::<f64>());
    assert!((side - 11_132.0).abs() < 2.0 && (star / side - 3f64.sqrt()).abs() < 1e-3, "{side} {star}");
}

/// Kruskal's algorithm. `None` unless the edges join every vertex.
fn spanning_cost(vertices: usize, mut edges: Vec<(u64, [u32; 2])>) -> Option<u64> {
    let mut sets = disjoint::DisjointSet::with_len(vertices);
    edges.sort_unstable();
    edges.retain(|&(_, [from, to])| sets.join(from as usize, to as usize));
    (edges.len() + 1 == vertices).then(|| edges.iter().map(|&(cost, _)| cost).sum())
}

fn metres(from: (i32, i32), to: (i32, i32)) -> u64 {
    let [from, to] = [from, to].map(|(north, east)| geo::Point::new(f64::from(east), f64::from(north)));
    geo::Distance::distance(&geo::Geodesic, from, to).round() as u64
}

proptest! {
    /// Whole degrees give twins, lines and circles of towns.
    #[test]
    fn proposed_routes_hold_the_shortest_network(places in prop::collection::vec((60..66, -4..4), 1..25)) {
        let rows = places.iter().enumerate().map(|(id, (north, east))| format!("\n{id},{north},{east}"));
        let towns = format!("id,lat,lon{}", rows.collect::<String>());
        let instance = parse(&import(towns.as_bytes(), proposed(false)).unwrap().file);
        let unit = 10u64.pow(3 - instance.scale().places);
        let proposed = instance.graph().edges().iter().map(|edge| (edge.cost * unit, edge.ends)).collect();
        let pairs = (0..places.len()).flat_map(|from| (0..from).map(move |to| (from, to)));
        let all = pairs.map(|(from, to)| (metres(places[from], places[to]), [from as u32, to as u32]));
        prop_assert_eq!(spanning_cost(places.len(), proposed), spanning_cost(places.len(), all.collect()));
    }

    #[test]
    fn damaged_files_are_refused_or_load(
        damage in prop::collection::vec((0..TOWNS.len(), prop::sample::select(&b"\",;\r\n#-.e09\xff{"[..])), 1..4),
    ) {
        let mut towns = TOWNS.as_bytes().to_vec();
        damage.into_iter().for_each(|(at, byte)| towns[at] = byte);
        for routes in [given(ROUTES), proposed(true)] {
            import(&towns, routes).iter().for_each(|imported| drop(export(&imported.file)));
        }
    }
}
