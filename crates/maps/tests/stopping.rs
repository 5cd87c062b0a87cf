//! An import that nobody waits for stops.

use gridwise_maps::Budget;
use gridwise_maps::gis::{Dataset, Source};
use gridwise_maps::import::{Import, Routes};

#[test]
fn proposing_routes_stops_when_its_grant_is_withdrawn() {
    let rows: Vec<_> = (0..1000).map(|town| format!("t{town},50,{}\n", town % 7)).collect();
    let sheet = format!("id,lat,lon\n{}", rows.concat());
    let run = |grants: u32| {
        let left = std::cell::Cell::new(grants);
        let grant = |_| left.replace(left.get().saturating_sub(1)) > 0;
        let file = Source { name: "towns.csv", bytes: sheet.as_bytes() };
        let towns = Dataset { file, companions: Vec::new(), layer: None };
        let routes = Routes::BetweenNeighbours;
        let import = Import { name: "twins", towns, routes, hints: Default::default(), attribution: None };
        import.run(&Budget::new(&grant))
    };
    assert!(run(100).is_err());
    assert!(run(u32::MAX).unwrap().obstacle.is_none());
}
