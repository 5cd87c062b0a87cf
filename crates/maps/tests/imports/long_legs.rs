//! A leg is straight in its file's own system, and its parts are priced by their lengths.

use crate::town::*;
use geo::{Distance, Geodesic};
use gridwise_maps::{Budget, Import};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// In Lapland, where a leg that is straight in degrees strays most.
fn in_metres(all: &[(&str, &[Metres])]) -> Vec<u8> {
    let one = |&(kind, places): &(&str, &[Metres])| {
        let all = Vec::from_iter(places.iter().map(|[east, north]| [500_000.0 + east, 7_500_000.0 + north]));
        feature(
            kind,
            [json!(all[0]), json!(all), json!([all])]
                [["Point", "LineString", "Polygon"].iter().position(|own| *own == kind).unwrap()]
            .clone(),
            json!({}),
        )
    };
    let crs = json!({"type": "name", "properties": {"name": "EPSG:3067"}});
    json!({"type": "FeatureCollection", "crs": crs, "features": Vec::from_iter(all.iter().map(one))})
        .to_string()
        .into()
}

fn town(roads: &[&[Metres]], [one, other]: [Metres; 2]) -> Town {
    let roads = in_metres(&Vec::from_iter(roads.iter().map(|own| ("LineString", *own))));
    Town { roads, sites: in_metres(&[("Point", &[one]), ("Point", &[other])]), ..Town::default() }
}

/// Of the grid, on its meridian.
const SCALE: f64 = 0.9996;

#[test]
fn a_side_road_meets_a_straight_of_any_length_and_heading() {
    let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    for _ in 0..20 {
        let (metres, (east, north)) =
            (dice.random_range(2e3..3e4), dice.random_range(0.0..std::f64::consts::TAU).sin_cos());
        let (share, at) = (dice.random_range(0.2..0.8), |own: f64| [own * east, own * north]);
        let fork = at(share * metres);
        let end = [fork[0] + 900.0 * north, fork[1] - 900.0 * east];
        let plan = town(&[&[at(0.0), at(metres)], &[fork, end]], [at(0.0), end]).plan();
        assert!((plan.cost * SCALE - share * metres - 900.0).abs() < 0.2, "{metres} {share} {}", plan.cost);
    }
}

#[test]
fn straights_that_cross_at_their_middles_stay_apart() {
    let (west, east, south, north) = ([-2e3, -2e3], [2e3, 2e3], [2e3, -2e3], [-2e3, 2e3]);
    let plan = town(&[&[west, east], &[south, north], &[east, north]], [west, south]).plan();
    assert!((plan.cost * SCALE - 4e3 - 8e3 * 2f64.sqrt()).abs() < 0.2, "{}", plan.cost);
}

#[test]
fn a_large_area_has_the_borders_that_were_drawn() {
    let corners = [[-2e4, 0.0], [-2e4, -1e4], [2e4, -1e4], [2e4, 0.0], [-2e4, 0.0]];
    // Its ring may lack its last vertex. A road may run along its border.
    for (ring, (depth, cost)) in
        [&corners[..], &corners[..4]].into_iter().flat_map(|own| [(own, (1.0, 5e3)), (own, (0.0, 3e3))])
    {
        let ends = [[-1e3, 500.0], [1e3, 500.0]];
        let way = |north| [ends[0], [-1e3, north], [1e3, north], ends[1]];
        let avoid = Some(in_metres(&[("Polygon", ring)]));
        let plan = Town { avoid, ..town(&[&way(-depth), &way(2e3)], ends) }.plan();
        assert!((plan.cost * SCALE - cost).abs() < 0.2, "{depth} {}", plan.cost);
    }
}

#[test]
fn each_part_of_a_long_leg_in_degrees_costs_its_length() {
    let place = |id, at: [f64; 2], more: Value| {
        let mut own = feature("Point", json!(at), more);
        own["properties"]["id"] = json!(id);
        own
    };
    for (from, to) in
        [([20.0, 68.0], [22.0, 68.8]), ([20.0, 68.0], [22.0, 68.0]), ([9.0, -50.0], [9.2, -50.1])]
    {
        let middle = [0, 1].map(|axis| f64::midpoint(from[axis], to[axis]));
        let halves = [from, to].map(|end| Geodesic.distance(geo::Point::from(end), middle.into()));
        let lines = layer([feature("LineString", json!([from, to]), json!({"cost": 1e6}))]);
        for (start, half) in [from, to].into_iter().zip(halves) {
            let other = if start == from { to } else { from };
            let sites = layer([
                place("x", start, json!({"source": 1})),
                place("m", middle, json!({})),
                place("z", other, json!({"revenue": 0})),
            ]);
            let plan = Town { roads: lines.clone(), sites: sites.clone(), ..Town::default() }.plan();
            let metres: f64 =
                plan.those("kind", "cable").iter().map(|own| own["metres"].as_f64().unwrap()).sum();
            assert!(
                (plan.cost - metres).abs() < 0.05 && (metres - half).abs() < 2.0,
                "{} {metres} {half}",
                plan.cost
            );
            let import =
                Import { towns: Some(dataset(&sites)), routes: Some(dataset(&lines)), ..Import::default() };
            let cost = Solved::new(import.run(&Budget::unlimited()).unwrap().file).cost;
            assert!((cost - 1e6 * half / (halves[0] + halves[1])).abs() < 1.0, "{cost}");
        }
    }
}

#[test]
fn a_straight_and_its_copy_in_degrees_are_one_road() {
    let (ends, system) = ([[0.0, 0.0], [2e3, 0.0]], "EPSG:3067".parse::<gridwise_maps::gis::Crs>().unwrap());
    let copy = ends.map(|[east, north]| system.degrees([500_000.0 + east, 7_500_000.0 + north]).unwrap());
    let (town, copy) = (town(&[&ends], ends), layer([feature("LineString", json!(copy), json!({}))]));
    let mut both = town.request();
    both.roads.push(dataset(&copy));
    let graph = |file: String| file.split_once("SECTION Graph").unwrap().1.to_owned();
    assert_eq!(graph(both.run(&Budget::unlimited()).unwrap().file), graph(town.plan().file));
}

#[test]
fn a_variant_keeps_the_prices_of_its_original_whichever_release_made_that() {
    let sites = "id,lat,lon,source\nx,68,20,1\na,68.02,20.05,0\nb,68.03,20.075,0\n".into();
    let roads = layer([feature("LineString", json!([[20, 68], [20.1, 68.04]]), json!({"highway": "track"}))]);
    let [old, new] = [
        Solved::new(include_str!("of-0.6/long-leg.stp").into()),
        Town { roads, sites, ..Town::default() }.plan(),
    ];
    assert!(new.cost - old.cost > 0.4);
    for plan in [old, new] {
        assert_eq!(plan.what_if(json!({"site": ["a=serve"]})).cost, plan.cost);
    }
}
