//! An import that nobody waits for stops.

use crate::town;
use gridwise_maps::gis::{Dataset, Source};
use gridwise_maps::{Budget, Import};

#[test]
fn proposing_routes_stops_when_its_grant_is_withdrawn() {
    let rows: Vec<_> = (0..1000).map(|town| format!("t{town},50,{}\n", town % 7)).collect();
    let sheet = format!("id,lat,lon\n{}", rows.concat());
    let run = |grants: u32| {
        let left = std::cell::Cell::new(grants);
        let grant = |_| left.replace(left.get().saturating_sub(1)) > 0;
        let file = Source { name: "towns.csv", bytes: sheet.as_bytes() };
        let towns = Dataset::from(file);
        let import = Import { name: "twins", towns: Some(towns), ..Import::default() };
        import.run(&Budget::new(&grant))
    };
    assert!(run(100).is_err());
    assert!(run(u32::MAX).unwrap().obstacle.is_none());
}

#[test]
fn an_import_of_roads_asks_at_each_road_and_site_whether_to_go_on() {
    let places = Vec::from_iter((0..100).map(|at| [f64::from(at) * 10.0, 5.0]));
    let roads = places.iter().map(|&[x, _]| town::line(&[[x, 0.0], [x + 10.0, 0.0]], serde_json::json!({})));
    let town = town::Town { roads: town::layer(roads), sites: town::sites(&places), ..Default::default() };
    for grants in [50, 150, 250, 350] {
        let left = std::cell::Cell::new(grants);
        assert!(town.import(&Budget::new(&|_| left.replace(left.get() - 1) > 0)).is_err());
        assert_eq!(left.get(), -1);
    }
}
