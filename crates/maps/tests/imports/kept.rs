//! A column that nothing reads stays with its owner.

use crate::town::*;
use serde_json::json;

fn town(keep: &[&str]) -> Town {
    let road = json!({"name": "High Street", "surface": "asphalt", "highway": "residential", "surveyor": "of-road@example.org"});
    let [longitude, latitude] = degrees([0.0, 10.0]);
    let [east, north] = degrees([400.0, 10.0]);
    Town {
        roads: layer([line(&[[0.0, 0.0], [200.0, 0.0], [400.0, 0.0]], road)]),
        sites: format!(
            "UPRN,lat,lon,Email\n7001,{latitude},{longitude},of-site@example.org\n7002,{north},{east},\n"
        )
        .into(),
        existing: Some(layer([line(
            &[[0.0, 0.0], [200.0, 0.0]],
            json!({"owner": "Acme", "ticket": 4711.25}),
        )])),
        keep: keep.iter().map(|&own| own.into()).collect(),
        ..Town::default()
    }
    .all_roads()
}

#[test]
fn an_unread_column_is_in_the_instance_only_on_request() {
    for (keep, wanted) in [(&[][..], [false; 3]), (&["EMAIL"], [true, false, false]), (&["all"], [true; 3])] {
        let file = town(keep).import(&gridwise_maps::Budget::unlimited()).unwrap().file;
        assert_eq!(
            ["of-site@", "of-road@", "4711.25"].map(|secret| file.contains(secret)),
            wanted,
            "{keep:?}"
        );
        assert!(["High Street", "asphalt", "Acme", r#""uprn":"7001""#].iter().all(|own| file.contains(own)));
    }
}

#[test]
fn a_misspelt_column_to_keep_is_refused() {
    assert!(town(&["e-mail"]).fault().contains("no site, road or cable has a column `e-mail`"));
}
