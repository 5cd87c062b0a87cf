//! Which column serves each purpose, and what a row stands for.

use crate::addresses::hints;
use crate::files::{self, bytes, number};
use crate::saved::{DIRECT, TOWNS, block};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Solved, Town, dataset, degrees};
use gridwise_maps::{Budget, Hints, Import};
use serde_json::json;

#[test]
fn axes_count_in_pairs_and_two_places_are_refused() {
    let in_utm = |sheet: &str| Town {
        hints: Hints { crs: "EPSG:32632".parse().ok(), ..Hints::default() },
        ..town(sheet)
    };
    for sheet in [
        "X,easting,northing\n1,500000,5316300.22\n2,500099.96,5316300.22\n",
        "X,Y,easting,northing\n9.0,48.0,500000,5316300.22\n9.00134,48.0,500099.96,5316300.22\n",
        "lat,lon,long,longitude,x,x\n48,9,no,9.000,1,2\n48,9.00134,yes,9.001,1,2\n",
        "lat,lng,latitude,longitude\n48,9,48.0,9.0\n48,9.00134,48.0,9.001341\n",
    ] {
        in_utm(sheet).plan().assert_costs(100.0);
    }
    assert_refused(town("lat,lng,latitude,longitude\n48,9,48,9.001\n"), "a second place");
    assert_refused(in_utm("X,east,northing\n1,500000,5316300.22\n"), "no such heading");
}

#[test]
fn where_sites_lie_is_not_their_id() {
    assert_eq!(
        column(&town("UPRN,TOWN,lat,lon\n71,LEEDS,48,9\n72,YORK,48,9.001\n"), "site"),
        json!(["71", "72"])
    );
    assert_eq!(column(&town("TOWN,lat,lon\nLEEDS,48,9\nLEEDS,48,9.001\n"), "site"), json!(["2", "3"]));
}

#[test]
fn a_blank_column_hides_no_other() {
    let sheet = "lat,lon,serve,bsl_flag\n48,9,,True\n48,9.001,,False\n";
    assert_eq!(column(&town(sheet), "status"), json!(["served", "left_out"]));
}

#[test]
fn a_named_cost_has_only_its_own_way_back() {
    let cost = |back: &str| {
        let routes = format!("source,target,metres,cost,{back}\n1,2,50,1,1\n2,3,70,1,1\n");
        let [towns, routes] = [TOWNS, &routes].map(|text| Some(dataset(text.as_bytes())));
        let import = Import { towns, routes, hints: hints(&["cost=metres"]), ..Import::default() };
        Solved::new(import.run(&Budget::unlimited()).unwrap().file).cost
    };
    assert_eq!([cost("reverse_cost"), cost("reverse_metres")], [120.0, 2.0]);
}

#[test]
fn a_named_column_is_read_as_the_usual_one_is() {
    let sheet = town("Exported,2026-01-05\nref,Breite,Länge\n1.0,48,9\n2.0,48,9.001\n");
    assert_eq!(
        column(&Town { hints: hints(&["id=ref", "lat=Breite", "lon=Länge"]), ..sheet }, "site"),
        json!(["1", "2"])
    );
}

fn house() -> Vec<u8> {
    let nodes = [[0.0, 9.0], [9.0, 9.0], [9.0, 20.0]].map(degrees);
    files::extract(
        &nodes,
        &[(vec![0, 1, 2, 0], vec![["building", "yes"], ["building:flats", "12"], ["revenue", "tax"]])],
        "DenseNodes",
    )
}

#[test]
fn a_tag_of_buildings_counts_only_if_it_is_named() {
    let named = Town { hints: hints(&["premises=building:flats"]), ..town(house()) };
    assert_eq!([column(&named, "premises"), column(&named, "revenue")], [json!([12]), json!([null])]);
}

#[test]
fn a_building_whose_wall_is_tagged_too_is_one_site() {
    let words =
        ["", "type", "multipolygon", "building", "yes", "outer"].map(|word| bytes(1, word.as_bytes()));
    let relation =
        [number(1, 5), bytes(2, &[1, 3]), bytes(3, &[2, 4]), bytes(8, &[5]), bytes(9, &[2]), bytes(10, &[1])];
    let more = files::osm_of(&bytes(
        1,
        &[bytes(1, &words.concat()), bytes(2, &bytes(4, &relation.concat()))].concat(),
    ));
    assert_eq!(column(&town([house(), more].concat()), "site"), json!(["relation/5"]));
}

#[test]
fn hexadecimal_is_found_under_any_heading_and_with_isos_heights() {
    let places = DIRECT.map(|at| [degrees(at)[0], degrees(at)[1], 310.0].map(f64::to_le_bytes).concat());
    let roads = format!("osm_id,geog\n7,\\x01ea03000002000000{}\n", hex::encode(places.concat())).into();
    Town { roads, ..block() }.plan().assert_costs(100.0);
}

#[test]
fn a_french_row_that_is_no_address_of_its_own_is_no_premise() {
    let base = town(
        "cle_interop;voie_nom;numero;position;long;lat\nk1;Rue;1;entrée;9;48\nk1;Rue;1;bâtiment;9;48.0001\nk2;Chemin;99999;segment;9.001;48\n",
    );
    assert_eq!(column(&base, "status"), json!(["left_out", "served", "left_out"]));
    assert_eq!(column(&base, "premises"), json!([0, 1, 0]));
    assert_eq!(column(&base, "site")[1], "k1");
    assert_refused(town("uprn,lat,lon\n1.00023E+11,48,9\n1.00023E+11,48,9.001\n"), "also the id in row 2");
}

#[test]
fn no_cable_is_laid_to_where_a_geocoder_gave_up() {
    let fault = |towns: &str| {
        let import = Import { towns: Some(dataset(towns.as_bytes())), ..Import::default() };
        import.run(&Budget::unlimited()).err().map(|error| error.to_string())
    };
    assert!(fault(&format!("{TOWNS}4,0.0004,0\n")).unwrap().contains("row 5: it lies at 0,0"));
    assert_eq!(fault("id,lat,lon\na,0,0\nb,0,1\n"), None);
}

#[test]
fn a_town_far_from_all_others_is_named() {
    let towns = format!("{TOWNS}swapped,9,48\n");
    let import = Import { towns: Some(dataset(towns.as_bytes())), ..Import::default() };
    assert!(import.run(&Budget::unlimited()).unwrap().warnings.concat().ends_with("places: `swapped`"));
}
