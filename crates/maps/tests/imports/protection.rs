//! `protect`, from an import to the figures of its plan.

use crate::town::{Solved, Town, dataset, degrees, layer, lines, point};
use gridwise_maps::{Budget, Import, Rules};
use serde_json::{Value, json};

/// A square with sides of a kilometre, whose first corner is the exchange, and `e` at the end of the only road to it.
fn square(routes: &str) -> Solved {
    let places = [[0.0, 0.0], [1e3, 0.0], [1e3, 1e3], [0.0, 1e3], [3e3, 0.0]].map(degrees);
    let row = |(id, at): (char, [f64; 2])| {
        format!("\n{id},{},{},{},{}", at[1], at[0], u8::from(id == 'a'), u8::from(id == 'e'))
    };
    let towns = format!("id,lat,lon,source,protect{}", String::from_iter(('a'..).zip(places).map(row)));
    let routes = format!("from,to,cost\na,b,10\nb,c,0\nc,d,12\nd,a,20\nb,e,40\n{routes}");
    let (towns, routes) = (Some(dataset(towns.as_bytes())), Some(dataset(routes.as_bytes())));
    Solved::new(Import { towns, routes, ..Import::default() }.run(&Budget::unlimited()).unwrap().file)
}

fn metres(site: &Value) -> [f64; 2] {
    ["route_metres", "second_route_metres"].map(|name| site[name].as_f64().unwrap().round())
}

#[test]
fn a_town_behind_the_only_road_is_protected_up_to_it() {
    let plan = square("");
    plan.assert_costs(82.0);
    let cables = plan.those("kind", "cable");
    let dark = Vec::from_iter(cables.iter().map(|cable| cable["premises_dark"].as_u64().unwrap()));
    assert_eq!(dark, [0, 0, 0, 0, 1]);
    let [town] = plan.those("town", "e")[..] else { panic!() };
    assert_eq!((metres(town), &town["exposed"]), ([3000.0, 5000.0], &json!(true)));
    assert_eq!(
        plan.those("kind", "town").iter().filter_map(|town| town["cost_share"].as_f64()).sum::<f64>().round(),
        82.0
    );
    assert!(gridwise_maps::notes(plan.file.as_bytes()).iter().any(|note| note.ends_with("up to it: 1.")));
    plan.what_if(json!({"ban": ["d:a"]})).assert_costs(62.0);
}

#[test]
fn a_route_that_is_listed_both_ways_is_one_trench() {
    square("b,a,11").assert_costs(82.0);
}

fn ring_road() -> Town {
    let ring = [[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let roads = lines(&[&ring, &[[300.0, 0.0], [340.0, 0.0], [340.0, 50.0]]]);
    let sites =
        layer([point([0.0, 100.0], json!({"source": 1})), point([335.0, 45.0], json!({"protect": 1}))]);
    Town { roads, sites, ..Town::default() }
}

#[test]
fn a_site_beside_a_ring_road_takes_no_drop_to_a_dead_end() {
    let plan = ring_road().plan();
    plan.assert_costs(1235.0);
    let [_, site] = plan.those("kind", "site")[..] else { panic!() };
    assert_eq!((metres(site), &site["exposed"]), ([480.0, 790.0], &Value::Null));
}

/// The exchange stands on the ring road, and the site is 20 m off its far corner.
fn with_ducts(ducts: &[&[[f64; 2]]]) -> Solved {
    let ring = [[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let sites =
        layer([point([0.0, 100.0], json!({"source": 1})), point([320.0, 0.0], json!({"protect": 1}))]);
    Town { roads: lines(&[&ring]), sites, existing: Some(lines(ducts)), ..Town::default() }.plan()
}

#[test]
fn a_duct_along_a_road_is_no_second_route() {
    // Were the road beside it one, the ring would need none of the three other sides.
    let on_it = with_ducts(&[&[[0.0, 100.0], [0.0, 0.0], [300.0, 0.0]]]);
    on_it.assert_costs(820.0);
    assert!(gridwise_maps::notes(on_it.file.as_bytes()).iter().any(|note| note.ends_with("own: 0.40 km.")));
    let [_, site] = on_it.those("kind", "site")[..] else { panic!() };
    assert_eq!((metres(site), &site["exposed"]), ([420.0, 820.0], &Value::Null));

    // Each of these is 3 m from the road, and takes a link at either end.
    let (north, south) = ([[50.0, 3.0], [150.0, 3.0], [250.0, 3.0]], [[50.0, -3.0], [250.0, -3.0]]);
    with_ducts(&[&north]).assert_costs(1026.0);
    with_ducts(&[&north, &south]).assert_costs(1026.0);
}

#[test]
fn a_duct_across_country_is_a_second_route() {
    with_ducts(&[&[[0.0, 100.0], [150.0, 150.0], [300.0, 0.0]]]).assert_costs(420.0);
}

#[test]
fn a_variant_has_the_road_back_where_the_duct_is_banned() {
    let plan = with_ducts(&[&[[50.0, 3.0], [250.0, 3.0]]]);
    let [longitude, latitude] = degrees([150.0, 3.0]);
    plan.what_if(json!({"ban": [format!("{latitude},{longitude}")]})).assert_costs(1220.0);
}

#[test]
fn a_rule_that_does_not_go_with_it_is_refused_by_name() {
    let (town, rules) = (ring_road(), Rules::default());
    for (town, name) in [
        (Town { max_route: Some(5e3), ..town.clone() }, "--max-route"),
        (Town { rules: Rules { reach: Some(20.0), ..rules }, ..town.clone() }, "--reach"),
        (Town { rules: Rules { transit: true, ..rules }, ..town.clone() }, "--transit"),
    ] {
        assert!(town.fault().contains(name), "{name}");
    }
}
