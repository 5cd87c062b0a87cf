//! A pyramid has all of a plan up close, and little of it from afar.

use crate::pieces::{counties, written};
use gridwise_maps::Form;
use gridwise_maps::plan::{Country, Detail, Pyramid, Window};
use serde_json::Value;

const WORLD: [f64; 4] = [-180.0, -85.0, 180.0, 85.0];

fn read(geojson: &[u8]) -> Value {
    serde_json::from_slice(geojson).unwrap()
}

fn features(geojson: &[u8]) -> Vec<Value> {
    let mut all = read(geojson)["features"].as_array().unwrap().clone();
    all.sort_by_cached_key(Value::to_string);
    all
}

fn first_place(feature: &Value) -> [f64; 2] {
    let at = &feature["geometry"]["coordinates"];
    serde_json::from_value(if at[0].is_array() { &at[0] } else { at }.clone()).unwrap()
}

#[test]
fn every_feature_is_found_by_its_place_and_every_site_by_its_id() {
    for (number, town) in counties().into_iter().enumerate() {
        // Phases are drawn whole.
        let detail = Detail::new(false, None, (number == 1).then_some("900")).unwrap();
        let (country, answer) =
            (Country::new(written(&town.request(), Form::Pieces), detail).unwrap(), town.plan().answer);
        let pyramid = Pyramid::open(country.pyramid(&answer).unwrap().into()).unwrap();
        let mut plan = Vec::new();
        country.whole(&answer).unwrap().write_geojson(&mut plan).unwrap();
        let (all, head) = (features(&plan), read(&pyramid.head()));
        assert_eq!(head["bill"], read(&plan)["bill"]);
        let at_zoom = |zoom, sides| features(&pyramid.features(Window { zoom, sides }));
        assert_eq!(at_zoom(16, WORLD), all);
        let counts = Vec::from_iter((0..=16).map(|zoom| at_zoom(zoom, WORLD).len()));
        assert!(counts.is_sorted() && counts[0] > 0 && 4 * counts[6] < all.len(), "{counts:?}");
        for feature in all.iter().step_by(5) {
            let [x, y] = first_place(feature);
            let near = at_zoom(20, [x, y, x, y]);
            assert!(near.contains(feature) && 4 * near.len() < all.len());
        }
        let sites = Vec::from_iter(all.iter().filter(|own| own["properties"]["kind"] == "site"));
        assert_eq!(head["overview"]["tally"]["cables"], all.len() - sites.len());
        for site in sites {
            let found = read(&pyramid.search(&site["properties"]["site"].as_str().unwrap().to_uppercase()));
            assert_eq!(&found["features"][0], site);
        }
        assert_eq!(
            ["s1", "s 4", "x", " "].map(|text| read(&pyramid.search(text))["count"].take()),
            [11, 9, 0, 0]
        );
    }
}

#[test]
fn the_sites_alone_take_no_legend() {
    let file = written(&counties()[0].request(), Form::Pieces);
    let own = pieces::File::open(&file).unwrap();
    let places = &file[..own.blocks()[2 * own.pieces()].0.end];
    let head = read(&Pyramid::open(Country::pyramid_of_sites(places).unwrap().into()).unwrap().head());
    assert_eq!(head["overview"]["tally"]["sites"], 39);
}
