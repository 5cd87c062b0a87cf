//! A flag that one file needs does not overrule what another shows.

use crate::files;
use crate::saved::{DIRECT, TOWNS, between_towns, block, wkt};
use crate::sheets::{assert_refused, town};
use crate::town::{Solved, Town, layer, line, point};
use gridwise_maps::gis::Source;
use gridwise_maps::{Budget, Hints, Import};
use serde_json::{Value, json};

fn cost(import: Import) -> Result<f64, String> {
    import
        .run(&Budget::unlimited())
        .map(|own| Solved::new(own.file).cost.round())
        .map_err(|error| error.to_string())
}

pub fn in_systems(roads: &[u8], sites: &str, systems: &str) -> Result<f64, String> {
    let [roads, sites] = [("in/roads", roads), ("sites", sites.as_bytes())]
        .map(|(name, bytes)| Some(Source { name, bytes }.into()));
    cost(Import {
        roads: Vec::from_iter(roads),
        sites: Vec::from_iter(sites),
        hints: Hints { crs: Some(systems.parse()?), ..Hints::default() },
        ..Import::default()
    })
}

pub fn with_marks(costs: [&str; 2], marks: &str) -> Result<f64, String> {
    let (towns, routes) = (
        "id;lat;lon;revenue\n1;48;9;\n2;48;9,1;\n3;48,1;9,1;1.200\n",
        format!("from,to,cost\n1,2,{}\n2,3,{}\n", costs[0], costs[1]),
    );
    let [towns, routes] = [("towns", towns), ("routes", &routes)]
        .map(|(name, text)| Some(Source { name, bytes: text.as_bytes() }.into()));
    cost(Import {
        towns,
        routes,
        hints: Hints { decimal_mark: marks.parse().ok(), ..Hints::default() },
        ..Import::default()
    })
}

pub const IN_UTM: &str = "x,y\n500000,5316300.22\n500099.96,5316300.22\n";

pub fn in_no_known_system() -> Vec<u8> {
    files::zipped_shapefile(
        &[("lane", vec![[5e5, 5316300.22], [500099.96, 5316300.22]])],
        "LOCAL_CS[\"site\"]",
    )
}

#[test]
fn a_system_that_one_file_needs_moves_no_other() {
    assert!(in_systems(&in_no_known_system(), IN_UTM, "EPSG:32632").unwrap_err().contains("--crs FILE="));
    let drawn = format!("wkt\n\"LINESTRING{}\"\n", wkt(&DIRECT));
    assert!(in_systems(drawn.as_bytes(), "x,y\n9,48\n", "EPSG:4314").unwrap_err().contains("--crs FILE="));
    assert_eq!(in_systems(&in_no_known_system(), "lat,lon\n48,9\n48,9.00134\n", "EPSG:32632"), Ok(100.0));
}

#[test]
fn a_geojson_shape_may_name_its_own_system() {
    let system = json!({"type": "name", "properties": {"name": "EPSG:32632"}});
    let site =
        |east: f64| json!({"geometry": {"type": "Point", "crs": system, "coordinates": [east, 5316300.22]}});
    Town { sites: layer([5e5, 500099.96].map(site)), ..block() }.plan().assert_costs(100.0);
    assert_refused(
        town(layer([site(5e5), point(DIRECT[1], json!({}))])),
        "feature 2 is in the coordinate system",
    );
}

#[test]
fn a_columns_own_decimal_mark_beats_the_flag() {
    assert_eq!(with_marks(["9.5", "7.071"], "comma"), Ok(17.0));
    assert!(with_marks(["9", "7.071"], "comma").unwrap_err().contains("--decimal-mark FILE="));
}

#[test]
fn a_layers_text_shows_no_decimal_mark() {
    let cost = |cost: Value| {
        between_towns(&TOWNS[..27], layer([line(&[[0.0; 2], [7462.0, 5.0]], json!({"cost": cost}))]))
    };
    assert!(cost(json!("41.200")).unwrap_err().contains("--decimal-mark"));
    assert_eq!(cost(json!(41.125)), Ok(41.125));
}
