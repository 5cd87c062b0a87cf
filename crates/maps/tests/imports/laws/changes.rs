//! To force a cable of the best plan, or to ban what it does not use, costs nothing. A ban removes what was named, and no more.

use super::village::{WITH_FIELDS, cables, course, number, place, planned, site, street, villages};
use crate::town::{Solved, Town, area, dataset, degrees, layer, line, lines, point, variant};
use serde_json::{Value, json};

const TARIFFS: &str = "class,price\ndrop,10\n*,50";

fn middle(polyline: &[[f64; 2]]) -> String {
    course(&[[0, 1].map(|axis| polyline[0][axis].midpoint(polyline[1][axis]))])
}

fn drop_of(plan: &Solved, site: &str) -> String {
    course(&cables(plan).into_iter().find(|(_, cable)| cable["site"] == site).unwrap().0)
}

#[test]
fn to_force_any_cable_of_the_best_plan_costs_nothing() {
    for (seed, _, plan) in villages(60) {
        for (polyline, cable) in cables(&plan) {
            // A place on a road stands for all of it, from junction to junction.
            let is_drop =
                cable["class"] == "drop" && cable["status"] == "new" && number(cable, "metres") > 1.0;
            for name in [course(&polyline)].into_iter().chain(is_drop.then(|| middle(&polyline))) {
                assert_eq!(
                    plan.what_if(json!({"force": [name]})).cost,
                    plan.cost,
                    "seed {seed}: {name} {cable}"
                );
            }
        }
    }
}

#[test]
fn to_ban_a_road_that_the_best_plan_keeps_off_costs_nothing() {
    let mut bans = 0;
    for (seed, town, plan) in villages(60) {
        let laid = Vec::from_iter(cables(&plan).into_iter().map(|cable| cable.0));
        for road in serde_json::from_slice::<Value>(&town.roads).unwrap()["features"].as_array().unwrap() {
            let road: Vec<[f64; 2]> =
                serde_json::from_value(road["geometry"]["coordinates"].clone()).unwrap();
            let shape = geo::LineString::from(road.clone());
            let is_on = |at: &[f64; 2]| {
                geo::Distance::distance(&geo::Euclidean, &geo::Point::from(*at), &shape) < 4e-7
            };
            let sets_out = |from: [f64; 2], to: [f64; 2]| {
                is_on(&from) && is_on(&[0, 1].map(|axis| 0.99 * from[axis] + 0.01 * to[axis]))
            };
            if !laid
                .iter()
                .flat_map(|cable| cable.windows(2))
                .any(|leg| sets_out(leg[0], leg[1]) || sets_out(leg[1], leg[0]))
            {
                let banned = plan.what_if(json!({"ban": [course(&road)]}));
                assert_eq!(banned.cost, plan.cost, "seed {seed}: {road:?}");
                bans += 1;
            }
        }
    }
    assert!(bans > 100, "{bans}");
}

#[test]
fn a_banned_road_leaves_the_duct_that_parts_from_it_by_a_degree() {
    for (seed, road) in [(50120, [[110.0, 258.0], [236.0, 268.0]]), (60270, [[247.0, 141.0], [239.0, 279.0]])]
    {
        let plan = planned(WITH_FIELDS + seed).2;
        let banned = plan.what_if(json!({"ban": [course(&road.map(degrees))]}));
        assert_eq!(banned.cost, plan.cost, "the duct went too");
    }
}

#[test]
fn a_banned_drop_leaves_its_street_whole() {
    for apart in [0.02, 0.03, 0.08, 0.15, 1.0] {
        let beside = |along: f64, aside: f64| [0.8 * along - 0.6 * aside, 0.6 * along + 0.8 * aside];
        let house = |id, at| point(at, json!({"id": id, "revenue": 1000}));
        let sites = [
            house("a", beside(100.0, 20.0)),
            house("b", beside(100.0 + apart, -20.0)),
            site("c", beside(400.0, 20.0)),
        ];
        let plan = Town { roads: lines(&[&[[0.0, 0.0], [400.0, 300.0]]]), ..street(TARIFFS, sites) }.plan();
        let by_hand = [20.0, 0.0].map(|aside| place(beside(100.0, aside))).join(";");
        for line in [drop_of(&plan, "a"), by_hand] {
            plan.what_if(json!({"ban": [line]})).assert_costs(plan.cost + 800.0);
        }
    }
}

#[test]
fn a_banned_drop_leaves_the_neighbours_that_lies_on_it() {
    let house = |id, north| point([100.0, north], json!({"id": id, "revenue": 9000}));
    let plan = street(TARIFFS, [house("front", 20.0), house("back", 50.0)]).plan();
    plan.what_if(json!({"ban": [drop_of(&plan, "front")]})).assert_costs(plan.cost + 8800.0);
    plan.what_if(json!({"ban": [drop_of(&plan, "back")]})).assert_costs(plan.cost + 8500.0);
}

#[test]
fn no_new_drop_is_dug_along_a_banned_part_of_a_built_one() {
    let town = street(TARIFFS, [point([100.0, 50.0], json!({"revenue": 9000}))]);
    let next = Town { existing: Some(town.plan().geojson), ..town }.plan();
    next.what_if(json!({"ban": [([0.0, 30.0].map(|north| place([100.0, north])).join(";"))]}))
        .assert_costs(9000.0);
}

#[test]
fn a_building_that_is_moved_onto_a_road_is_served_at_the_first_wall() {
    let plan = street("class,price\n*,1", [area([0.0, 50.0], [10.0, 60.0], json!({"id": "a"}))]).plan();
    for east in (100..120).map(f64::from) {
        plan.what_if(json!({"site": [format!("a@{}", place([east, 1.0]))]})).assert_costs(east - 5.0);
    }
}

#[test]
fn two_drops_on_one_line_are_told_apart_by_their_sites() {
    let house = |id, east: f64, revenue| {
        let ring = [[100.0, 10.0], [east, 15.0], [100.0, 20.0], [100.0, 10.0]].map(crate::town::degrees);
        crate::town::feature("Polygon", json!([ring]), json!({"id": id, "revenue": revenue}))
    };
    let plan = street(TARIFFS, [house("a", 90.0, 9000), house("b", 110.0, 7000)]).plan();
    plan.what_if(json!({"ban": [format!("b@{}", drop_of(&plan, "b"))]})).assert_costs(plan.cost + 6900.0);
    plan.what_if(json!({"ban": [format!("a@{}", place([100.0, 5.0]))]})).assert_costs(plan.cost + 8900.0);
    let plan = street(TARIFFS, [house("a", 90.0, 1), house("b", 110.0, 7000)]).plan();
    assert_eq!(plan.what_if(json!({"force": [drop_of(&plan, "b")]})).cost, plan.cost);
}

#[test]
fn a_banned_cable_leaves_the_road_that_parts_from_it_at_a_sharp_angle() {
    let roads = lines(&[&[[0.0, 0.0], [100.0, 0.0], [200.0, 0.0]], &[[100.0, 0.0], [300.0, 25.0]]]);
    let plan = Town { roads, ..street("class,price\ndrop,90\n*,5", [site("a", [300.0, 25.0])]) }.plan();
    let line = [100.0, 101.2].map(|east| place([east, 0.0])).join(";");
    assert_eq!(plan.what_if(json!({"ban": [line]})).cost, plan.cost);
}

#[test]
fn a_drop_to_a_duct_in_the_road_is_forced_without_the_plan_at_hand() {
    let sites = layer([point([20.0, -30.0], json!({"id": "x", "source": 1})), site("a", [300.0, 20.0])]);
    let town = street(TARIFFS, []);
    let plan = Town { existing: Some(town.roads.clone()), sites, ..town }.plan();
    for name in [drop_of(&plan, "a"), drop_of(&plan, "x"), place([300.0, 10.0])] {
        let variant = crate::town::variant(&plan.file, json!({"force": [name]})).unwrap();
        Solved::new(variant.imported.file).assert_costs(500.0);
    }
}

#[test]
fn a_place_on_a_road_that_is_left_out_names_no_other() {
    let road = |north, class| line(&[[0.0, north], [1000.0, north]], json!({"highway": class}));
    let plan = Town {
        roads: layer([road(0.0, "residential"), road(15.0, "path"), road(-15.0, "residential")]),
        avoid: Some(layer([area([900.0, -9.0], [1100.0, 9.0], json!({}))])),
        ..street("class,price\npath,never\n*,1", [site("a", [100.0, 0.0])])
    };
    let plan = plan.plan().what_if(json!({"ban": [place([50.0, -15.0])]}));
    for at in [[500.0, 600.0], [500.0, 15.0], [920.0, 0.0], [50.0, -15.0]] {
        for verb in ["force", "ban"] {
            assert!(plan.variant(json!({verb: [place(at)]})).is_err(), "{verb} {at:?}");
        }
    }
    let words = plan.variant(json!({"force": [place([500.0, 6.0])]})).unwrap().words;
    assert!(words.ends_with("force residential at 48.00000,9.00670"), "{words}");
}

#[test]
fn built_cable_is_forced_before_a_route_that_is_free_for_now() {
    let import = gridwise_maps::Import {
        towns: Some(dataset(b"id,lat,lon\na,48,9\nb,48.1,9\n")),
        routes: Some(dataset(b"from,to,cost\na,b,0\n")),
        existing: vec![dataset(b"from,to\na,b\n")],
        ..Default::default()
    };
    let plan = Solved::new(import.run(&gridwise_maps::Budget::unlimited()).unwrap().file);
    for name in ["a:b", "48.05,9"] {
        plan.what_if(json!({"force": [name]})).what_if(json!({"tariff": ["a:b=900"]})).assert_costs(0.0);
    }
}

#[test]
fn to_force_a_cable_of_the_best_plan_costs_nothing_without_that_plan_or_asks_for_it() {
    let mut asked = [0; 2];
    for (seed, _, plan) in villages(60) {
        for (polyline, cable) in cables(&plan) {
            let forced = variant(&plan.file, json!({"force": [course(&polyline)]})).unwrap();
            asked[usize::from(forced.rests_on_the_plan)] += 1;
            if !forced.rests_on_the_plan {
                assert_eq!(Solved::new(forced.imported.file).cost, plan.cost, "seed {seed}: {cable}");
            }
        }
    }
    assert!(asked[0] > 150, "many cables need no plan: {asked:?}");
}

#[test]
fn the_plans_own_twin_is_forced_beside_another_change_too() {
    // In the last, two ducts have 5 cm in common.
    for (seed, _, plan) in villages(60).chain([planned(WITH_FIELDS + 10_014)]) {
        for (polyline, cable) in cables(&plan) {
            let change = json!({"force": [course(&polyline)], "site": ["far@49,9=skip"]});
            assert_eq!(plan.what_if(change).cost, plan.cost, "seed {seed}: {cable}");
        }
    }
}
