//! No drop runs through another site's building, if its site has another way.

use super::village::{cables, street};
use crate::town::{Metres, Solved, Town, area, degrees, feature, layer, lines, point};
use geo::{Intersects, LineString, Polygon};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

const TARIFFS: &str = "class,price\n*,1";

fn house(id: &str, [low, high]: [Metres; 2]) -> Value {
    area(low, high, json!({"id": id}))
}

/// The sites whose drops enter one of these by a hand's width.
fn trespassers(plan: &Solved, houses: &[[Metres; 2]]) -> Vec<String> {
    let inside = |&[[west, south], [east, north]]: &[Metres; 2]| {
        let [west, south, east, north] = [west + 0.1, south + 0.1, east - 0.1, north - 0.1];
        Polygon::new(
            [[west, south], [east, south], [east, north], [west, north]].map(degrees).to_vec().into(),
            vec![],
        )
    };
    let insides = Vec::from_iter(houses.iter().map(inside));
    let drops = cables(plan).into_iter().filter(|(_, cable)| cable["class"] == "drop");
    let drops =
        drops.filter(|(line, _)| insides.iter().any(|own| own.intersects(&LineString::from(line.clone()))));
    drops.map(|(_, cable)| cable["site"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_rear_house_is_served_past_the_front_one_though_that_is_not_wanted() {
    let [front, rear] = [[[90.0, 5.0], [110.0, 15.0]], [[95.0, 30.0], [105.0, 40.0]]];
    for serve in [None, Some(0)] {
        let plan =
            street(TARIFFS, [area(front[0], front[1], json!({"serve": serve})), house("rear", rear)]).plan();
        assert_eq!(trespassers(&plan, &[front]), [""; 0]);
        assert!(plan.billed("drop", "metres") < 40.0 && plan.found("through_building").is_empty());
    }
}

#[test]
fn a_house_in_a_closed_yard_is_served_and_reported() {
    let ring =
        |low: f64, high: f64| [[low, low], [high, low], [high, high], [low, high], [low, low]].map(degrees);
    let block = feature("Polygon", json!([ring(10.0, 70.0), ring(20.0, 60.0)]), json!({"id": "block"}));
    let flat = point([40.0, 15.0], json!({"id": "flat"}));
    let plan = street(TARIFFS, [block, flat, house("yard", [[35.0, 35.0], [45.0, 45.0]])]).plan();
    assert_eq!((plan.found("through_building"), plan.billed("total", "sites")), (vec!["site yard"], 3.0));
}

#[test]
fn an_exchange_keeps_its_way_to_every_part() {
    let sites = [
        point([100.0, 30.0], json!({"id": "x", "source": 1})),
        house("wall", [[-200.0, 5.0], [400.0, 15.0]]),
        point([100.0, 45.0], json!({"id": "near"})),
        point([2000.0, -10.0], json!({"id": "far"})),
    ];
    let roads = lines(&[&[[0.0, 0.0], [2000.0, 0.0]], &[[90.0, 40.0], [110.0, 40.0]]]);
    let plan = Town { roads, sites: layer(sites), ..street(TARIFFS, []) }.plan();
    assert_eq!((plan.billed("total", "sites"), plan.found("through_building")), (3.0, vec![]));
}

#[test]
fn only_a_site_that_is_reported_has_a_drop_through_a_building() {
    let (mut reported, mut all) = (0, 0);
    for seed in 0..20 {
        let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        // Three rows of plots, in which some houses touch.
        let houses = Vec::from_iter((0..24).map(|plot| {
            let corner = [50 + 20 * (plot % 8), 5 + 20 * (plot / 8)].map(f64::from);
            let mut gaps = || [(); 2].map(|()| f64::from(dice.random_range(0..7)));
            let (low, high) = (gaps(), gaps());
            [[0, 1].map(|axis| corner[axis] + low[axis]), [0, 1].map(|axis| corner[axis] + 20.0 - high[axis])]
        }));
        let plan =
            street(TARIFFS, houses.iter().enumerate().map(|(id, &own)| house(&format!("h{id}"), own))).plan();
        let found = plan.found("through_building");
        for site in trespassers(&plan, &houses) {
            assert!(found.contains(&&*format!("site {site}")), "seed {seed}: {site}");
        }
        assert_eq!(plan.billed("total", "sites"), 24.0, "seed {seed}");
        (reported, all) = (reported + found.len(), all + 16);
    }
    assert!(10 * reported < all, "{reported} of {all} rear houses have no way");
}

#[test]
fn a_far_road_is_found_through_a_gap_in_the_areas_round_a_site() {
    let yard = |gap: f64| {
        let walls = [
            [[470.0, 570.0], [480.0, 630.0]],
            [[520.0, 570.0], [530.0, 630.0]],
            [[480.0, 620.0], [520.0, 630.0]],
        ];
        let gate = [[[480.0, 570.0], [505.0 - gap, 580.0]], [[505.0 + gap, 570.0], [520.0, 580.0]]];
        let own = [[495.0, 595.0], [505.0, 605.0]];
        let avoid = walls.into_iter().chain(gate).map(|each| house("", each));
        let sites = [house("yard", own), point([100.0, 0.0], json!({"id": "near"}))];
        Town { avoid: Some(layer(avoid)), ..street(TARIFFS, sites) }.plan()
    };
    assert_eq!(yard(2.0).found("unreachable"), [""; 0]);
    assert_eq!(yard(0.0).found("unreachable"), ["site yard"]);
}
