//! An earlier plan is more than free cable: it has opened exchanges, and put customers on them.

use crate::town::{Solved, Town, dataset, degrees, feature, layer, lines, point};
use gridwise_maps::{Budget, Import, TooFar};
use serde_json::{Value, json};

fn exchange(id: &str, east: f64, mut terms: Value) -> Value {
    (terms["id"], terms["source"]) = (json!(id), json!(1));
    point([east, 10.0], terms)
}

fn house(id: &str, east: f64, revenue: u32) -> Value {
    point([east, 10.0], json!({"id": id, "revenue": revenue}))
}

fn street(sites: &[&[Value]], earlier: Option<&Solved>) -> Town {
    let (roads, existing) =
        (lines(&[&[[0.0, 0.0], [2000.0, 0.0]]]), earlier.map(|own| own.geopackage.clone()));
    Town { roads, sites: layer(sites.concat()), existing, ..Town::default() }
}

fn towns(sites: &[&[Value]], earlier: Option<&Solved>) -> Solved {
    let sites = layer(sites.concat());
    let existing = Vec::from_iter(earlier.map(|own| dataset(&own.geopackage)));
    let import =
        Import { towns: Some(dataset(&sites)), existing, price_per_km: Some(1e3), ..Import::default() };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file)
}

type Planner = fn(&[&[Value]], Option<&Solved>) -> Solved;

const BOTH: [Planner; 2] = [|sites, earlier| street(sites, earlier).plan(), towns];

fn served(plan: &Solved) -> String {
    let sites = plan.those("status", "served").into_iter().filter(|own| own["source"] != true);
    sites.filter_map(|own| own["site"].as_str().or(own["town"].as_str())).collect()
}

fn only(plan: &Solved, is_kept: impl Fn(&Value) -> bool) -> Vec<u8> {
    layer(plan.map["features"].as_array().unwrap().iter().filter(|own| is_kept(&own["properties"])).cloned())
}

#[test]
fn built_customers_stay_connected_and_fill_their_exchange_whether_they_are_listed_or_not() {
    let (x, old) =
        ([exchange("x", 0.0, json!({"capacity": 3}))], [house("a", 100.0, 9000), house("b", 200.0, 9000)]);
    let new = [house("c", 300.0, 20_000), house("d", 400.0, 10_000)];
    for plan in BOTH {
        let first = plan(&[&x, &old], None);
        let all = plan(&[&x, &old, &new], Some(&first));
        assert_eq!((&*served(&all), all.billed("total", "income")), ("abc", 20_000.0));
        assert_eq!(served(&plan(&[&x, &new], Some(&first))), "c");
        assert_eq!(served(&plan(&[&x, &old[..1], &new], Some(&first))), "ac");
        assert_eq!(served(&all.what_if(json!({"per_premise": 0}))), "ab");
    }
    let first = street(&[&x, &old], None).plan();
    let next = street(&[&x, &old, &new], Some(&first));
    assert_eq!(served(&next.plan().what_if(json!({"site": ["a=skip", "b=1"]}))), "bc");
    let cables = Some(only(&first, |own| own["kind"] == "cable"));
    assert_eq!(served(&Town { existing: cables, ..street(&[&x, &new], None) }.plan()), "c");
    let small = street(&[&[exchange("x", 0.0, json!({"capacity": 1}))], &new], Some(&first));
    assert!(small.fault().contains("earlier plans put 2 premises on `x`"));
}

#[test]
fn a_built_customer_takes_no_new_neighbour_along() {
    let (x, old) = ([exchange("x", 0.0, json!({"capacity": 1}))], [house("a", 100.0, 9000)]);
    let first = street(&[&x, &old], None).plan();
    assert_eq!(served(&street(&[&x, &old, &[house("b", 100.0, 9000)]], Some(&first)).plan()), "a");
}

#[test]
fn cables_alone_that_do_not_name_a_full_exchanges_customers_are_refused() {
    let sites =
        [exchange("x", 0.0, json!({"capacity": 5})), house("a", 100.0, 9000), house("b", 100.0, 9000)];
    let existing = Some(only(&street(&[&sites], None).plan(), |own| own["kind"] == "cable"));
    assert!(Town { existing, ..street(&[&sites], None) }.fault().contains("against the `capacity` of `x`"));
}

#[test]
fn each_opening_is_paid_once() {
    let size =
        |id, east, cost, capacity| exchange(id, east, json!({"opening_cost": cost, "capacity": capacity}));
    let (sizes, old) =
        ([size("small", 0.0, 5000, 1), size("large", 2.0, 90_000, 100)], [house("a", 100.0, 9000)]);
    let flats = [point([200.0, 10.0], json!({"id": "flats", "premises": 20}))];
    let first = street(&[&sizes, &old], None).plan();
    assert_eq!(first.billed("opening", "cost"), 5000.0);
    for existing in [first.geojson.clone(), only(&first, |own| own["kind"] == "cable")] {
        let next = Town { existing: Some(existing), ..street(&[&sizes, &old, &flats], None) };
        assert_eq!(next.plan().billed("opening", "cost"), 90_000.0);
    }
    assert_eq!(street(&[&sizes[1..], &flats], Some(&first)).plan().billed("opening", "cost"), 90_000.0);

    let idle =
        [exchange("w", 0.0, json!({})), exchange("e", 2000.0, json!({"opening_cost": 5000, "required": 1}))];
    for plan in BOTH {
        let first = plan(&[&idle, &old], None);
        let second = plan(&[&idle, &old], Some(&first));
        assert_eq!([&first, &second].map(|own| own.billed("opening", "cost")), [5000.0, 0.0]);
    }
}

#[test]
fn a_building_that_is_also_a_candidate_is_still_served() {
    let (x, block) =
        ([exchange("x", 0.0, json!({}))], [point([1000.0, 10.0], json!({"id": "block", "premises": 12}))]);
    let plan = |cost: u32, earlier: Option<&Solved>, is_first: bool| {
        let (town, candidate) = (
            street(&[&x, &block], earlier),
            layer([exchange("block", 1000.0, json!({"opening_cost": cost}))]),
        );
        let mut import = town.request();
        import.sites.insert(usize::from(!is_first), dataset(&candidate));
        Solved::new(import.run(&Budget::unlimited()).unwrap().file)
    };
    for (cost, is_first, total) in [(900_000, false, 1020.0), (900_000, true, 1020.0), (100, false, 120.0)] {
        let first = plan(cost, None, is_first);
        assert_eq!(first.cost.round(), total);
        assert_eq!(first.billed("total", "premises"), 12.0);
        plan(cost, Some(&first), is_first).assert_costs(0.0);
    }
}

#[test]
fn a_site_that_was_too_far_keeps_its_built_route() {
    // The exchange gets a drop to the built cable's corner, which it has not to the road's.
    let roads = lines(&[&[[0.0, 0.0], [100.0, 0.0], [100.0, 400.0]]]);
    let sites = layer([point([0.0, 70.0], json!({"source": 1})), point([100.0, 400.0], json!({}))]);
    let rules = gridwise_maps::Rules { drops: 1, ..Default::default() };
    let town =
        Town { roads, sites, rules, max_route: Some(300.0), too_far: Some(TooFar::Serve), ..Town::default() };
    let first = town.plan();
    first.assert_costs(570.0);
    Town { existing: Some(first.geopackage), ..town }.plan().assert_costs(0.0);

    let (old, far) = ([exchange("x", 0.0, json!({}))], [point([1800.0, 10.0], json!({}))]);
    let limited = |town| Town { max_route: Some(1000.0), too_far: Some(TooFar::Serve), ..town };
    let first = limited(street(&[&old, &far], None)).plan();
    let next = limited(street(&[&old, &far, &[exchange("y", 2000.0, json!({}))]], Some(&first))).plan();
    assert_eq!(next.cost.round(), 210.0);
}

#[test]
fn a_plans_cable_meets_no_town_that_it_passed_by() {
    let sites = layer([
        exchange("x", 0.0, json!({})),
        point([500.0, 40.0], json!({"id": "a", "revenue": 50})),
        house("b", 1000.0, 9000),
    ]);
    let plan = |existing| {
        let routes = Some(dataset(b"from,to,cost\nx,b,100\nx,a,100\n"));
        Solved::new(
            Import { towns: Some(dataset(&sites)), routes, existing, ..Import::default() }
                .run(&Budget::unlimited())
                .unwrap()
                .file,
        )
    };
    let first = plan(Vec::new());
    assert_eq!(served(&plan(vec![dataset(&first.geopackage)])), "b");
}

#[test]
fn towns_are_known_by_their_places_and_an_exchange_is_won_once() {
    let hub = point([0.0, 0.0], json!({"source": 1, "opening_cost": 50, "required": 1, "revenue": 7000}));
    let mast = point([100.0, 0.0], json!({"premises": 0, "revenue": 3000}));
    let old = [hub, mast, point([200.0, 0.0], json!({"revenue": 9000}))];
    for plan in BOTH {
        let first = plan(&[&old], None);
        assert_eq!([first.billed("revenue won", "revenue"), first.billed("total", "income")], [19_000.0; 2]);
        let next = plan(&[&[point([1900.0, 0.0], json!({"revenue": 1}))], &old], Some(&first));
        assert_eq!((next.cost, next.billed("revenue won", "revenue")), (1.0, 0.0));
    }
}

#[test]
fn what_a_variant_moves_away_leaves_its_connection_and_its_opening_behind() {
    let x = exchange("x", 0.0, json!({"opening_cost": 700, "capacity": 3, "required": 1}));
    let sites = [x, house("a", 100.0, 9000), house("b", 200.0, 9000)];
    let town = |sites: &[Value], earlier| Town {
        tariffs: Some("class,price\nconnection,500\n*,1"),
        ..street(&[sites], earlier)
    };
    let first = town(&sites, None).plan();
    let next = town(&sites, Some(&first)).plan();
    for (number, id) in [(0, "x"), (1, "a")] {
        for east in [2.0, 50.0, 1500.0].map(|own| own + 100.0 * number as f64) {
            let (mut moved, [longitude, latitude]) = (sites.clone(), degrees([east, 10.0]));
            moved[number]["geometry"]["coordinates"] = json!([longitude, latitude]);
            let variant = next.what_if(json!({"site": [format!("{id}@{latitude},{longitude}")]}));
            variant.assert_costs(town(&moved, Some(&first)).plan().cost);
        }
    }
}

#[test]
fn a_site_that_was_protected_up_to_a_dead_end_keeps_its_built_drop() {
    let ring = [[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let roads = lines(&[&ring, &[[300.0, 0.0], [340.0, 0.0], [340.0, 50.0]]]);
    let sites =
        layer([point([0.0, 100.0], json!({"source": 1})), point([335.0, 45.0], json!({"protect": 1}))]);
    let town = Town { roads, sites, ..Town::default() };
    let first = Town { rules: gridwise_maps::Rules { drops: 1, ..town.rules }, ..town.clone() }.plan();
    let next = Town { existing: Some(first.geopackage), ..town }.plan();
    next.assert_costs(0.0);
    assert_eq!(next.those("kind", "site")[1]["exposed"], true);
}

#[test]
fn a_protected_site_on_a_side_road_keeps_its_built_drop_to_the_ring() {
    let ring =
        [[0.0, 0.0], [500.0, 0.0], [1000.0, 0.0], [1000.0, 500.0], [600.0, 500.0], [0.0, 500.0], [0.0, 0.0]];
    let roads = lines(&[&ring, &[[500.0, 0.0], [600.0, 100.0], [600.0, 500.0]]]);
    let protected = [[540.0, 40.0], [1010.0, 250.0]].map(|at| point(at, json!({"protect": 1, "id": at[1]})));
    let sites = layer([point([0.0, 0.0], json!({"source": 1}))].into_iter().chain(protected));
    let town = Town { roads, sites, tariffs: Some("class,price\ndrop,30\n*,50"), ..Town::default() };
    let first = town.plan();
    assert!(first.billed("drop", "metres") > 49.0);
    let next = Town { existing: Some(first.geopackage), ..town }.plan();
    next.assert_costs(0.0);
    next.what_if(json!({"tariff": ["*=60"]})).assert_costs(0.0);
}

#[test]
fn a_plans_layers_between_towns_say_what_all_of_it_does() {
    let x = [exchange("x", 0.0, json!({"capacity": 1}))];
    let first = towns(&[&x, &[house("a", 100.0, 9000)]], None);
    let [cables, listed] = ["cable", "town"].map(|kind| only(&first, |own| own["kind"] == kind));
    let sites = layer([x[0].clone(), house("b", 300.0, 9000)]);
    for existing in [vec![dataset(&cables)], vec![dataset(&cables), dataset(&listed)]] {
        let import = Import { towns: Some(dataset(&sites)), existing, ..Import::default() };
        assert_eq!(served(&Solved::new(import.run(&Budget::unlimited()).unwrap().file)), "");
    }
}

#[test]
fn a_load_outlasts_a_new_number_a_new_price_and_a_new_neighbour() {
    let x = |cost: u32| [point([0.0, 10.0], json!({"source": 1, "capacity": 10, "opening_cost": cost}))];
    let site =
        |id, east, premises| [point([east, 10.0], json!({"id": id, "premises": premises, "revenue": 9000}))];
    let first = street(&[&x(500), &site("block", 200.0, 8)], None).plan();
    let next = street(&[&site("shop", 200.0, 3), &site("house", 300.0, 1), &x(510)], Some(&first)).plan();
    assert_eq!((&*served(&next), next.billed("opening", "cost")), ("house", 0.0));
}

#[test]
fn an_exchange_whose_part_was_deleted_from_its_plan_is_not_paid_for() {
    let both = [("w", 0.0), ("e", 2000.0)].map(|(id, east)| exchange(id, east, json!({"opening_cost": 70})));
    let town = street(&[&both, &[house("a", 100.0, 9000), house("b", 1900.0, 9000)]], None);
    let existing = Some(only(&town.plan(), |own| own["exchange"] != "e" || own["source"] == true));
    assert_eq!(Town { existing, ..town }.plan().billed("opening", "cost"), 70.0);
}

/// `w` feeds `a`. Next quarter `e` has room for `b`, which lies beside the cable between those two.
fn beside_a_full_exchanges_cable(lists_a: bool) -> Solved {
    let w = [exchange("w", 0.0, json!({"capacity": 1}))];
    let (a, e) = ([house("a", 1500.0, 9000)], [exchange("e", 2000.0, json!({"capacity": 1}))]);
    let first = street(&[&w, &a], None).plan();
    street(&[&w, &e, &a[..usize::from(lists_a)], &[house("b", 500.0, 9000)]], Some(&first)).plan()
}

#[test]
fn no_exchange_takes_the_cable_of_anothers_customers() {
    let next = beside_a_full_exchanges_cable(false);
    assert_eq!(served(&next), "");
    assert!(next.those("kind", "cable").iter().all(|own| own["site"] == "w"));
    let ban = degrees([800.0, 0.0]).map(|own| own.to_string());
    assert!(
        next.variant(json!({"ban": [format!("{},{}", ban[1], ban[0])]})).err().unwrap().contains("cuts off")
    );
    assert_eq!(served(&next.what_if(json!({"site": ["w=skip"]}))), "b");
}

#[test]
fn an_exchange_serves_new_sites_over_its_own_customers_cable() {
    let (w, a) = ([exchange("w", 0.0, json!({"capacity": 2}))], [house("a", 1500.0, 9000)]);
    let e = [exchange("e", 2000.0, json!({"capacity": 9}))];
    let new = [house("b", 500.0, 9000), house("c", 1000.0, 8000), house("d", 1900.0, 9000)];
    let first = street(&[&w, &a], None).plan();
    let [cables, listed] = ["cable", "site"].map(|kind| Some(only(&first, |own| own["kind"] == kind)));
    let whole = street(&[&w, &e, &new], Some(&first));
    let apart = Town { existing: cables.clone(), more_existing: listed, ..whole.clone() };
    for town in [Town { existing: cables, ..whole.clone() }, apart, whole] {
        let next = town.plan();
        let feeds = ["b", "d"].map(|id| next.those("site", id).last().unwrap()["exchange"].clone());
        assert_eq!((&*served(&next), feeds), ("bd", [json!("w"), json!("e")]));
        next.assert_costs(8130.0);
        let at = |east| degrees([east, 0.0]).map(|own| own.to_string());
        let force = json!({"force": [format!("{},{}", at(700.0)[1], at(700.0)[0])]});
        next.what_if(force).assert_costs(8130.0);
    }
}

#[test]
fn nor_does_another_take_it_between_towns() {
    let town = |id: &str, east: f64, mut terms: Value| {
        terms["id"] = json!(id);
        point([east, if id == "b" { 900.0 } else { 0.0 }], terms)
    };
    let plan = |is_later: bool, existing: Vec<&[u8]>| {
        let sites = layer([
            town("w", 0.0, json!({"source": 1, "capacity": 1, "serve": 1})),
            town("j", 1000.0, json!({"serve": 0})),
            town("a", 2000.0, json!({"serve": !is_later})),
            town("e", 3000.0, json!({"source": is_later, "serve": is_later})),
            town("b", 1000.0, json!({"serve": is_later})),
        ]);
        let routes = Some(dataset(b"from,to,cost\nw,j,10\nj,a,10\na,e,10\nj,b,10\ne,b,500\n"));
        let existing = existing.into_iter().map(dataset).collect();
        let import = Import { towns: Some(dataset(&sites)), routes, existing, ..Import::default() };
        Solved::new(import.run(&Budget::unlimited()).unwrap().file)
    };
    let next = plan(true, vec![&plan(false, Vec::new()).geopackage]);
    assert_eq!((&*served(&next), next.cost), ("b", 500.0));
    next.what_if(json!({"site": ["b=serve"]})).assert_costs(500.0);
}

#[test]
fn a_plan_says_so_if_it_moves_a_built_customer_to_another_exchange() {
    let next = beside_a_full_exchanges_cable(true);
    assert_eq!(next.those("site", "a")[0]["exchange"], "e");
    assert!(next.map["notes"].to_string().contains("another exchange, and need new fibre: 1 (`a`)"));
}

#[test]
fn so_it_does_with_no_capacities() {
    let (w, a) = ([exchange("w", 0.0, json!({}))], [house("a", 1500.0, 9000)]);
    let e = [point([1500.0, 0.0], json!({"id": "e", "source": 1}))];
    let next = street(&[&w, &e, &a], Some(&street(&[&w, &a], None).plan())).plan();
    known::fails("a-built-customer-changes-its-exchange-unsaid", "it was moved", || {
        let is_said = next.map["notes"].to_string().contains("another exchange");
        assert!(next.those("site", "a")[0]["exchange"] == "w" || is_said, "it was moved unsaid");
    });
}

#[test]
fn a_ring_that_is_built_needs_no_second_drop_to_its_exchange() {
    let roads = lines(&[&[[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]]]);
    let sites =
        layer([point([10.0, -10.0], json!({"source": 1})), point([320.0, 200.0], json!({"protect": 1}))]);
    let town = Town { roads, sites, ..Town::default() };
    let next = Town { existing: Some(town.plan().geopackage), ..town }.plan();
    assert_eq!(next.cost, 0.0);
}

#[test]
fn a_new_road_or_a_new_exchange_still_gives_a_built_site_its_second_route() {
    let street: &[_] = &[[0.0, 0.0], [500.0, 0.0]];
    let old = [point([0.0, 0.0], json!({"source": 1})), point([500.0, 10.0], json!({"protect": 1}))];
    let town = Town { roads: lines(&[street]), sites: layer(old.clone()), ..Town::default() };
    let town = Town { existing: Some(town.plan().geopackage), ..town };
    let roads = lines(&[street, &[[0.0, 0.0], [0.0, -100.0], [500.0, -100.0], [500.0, 0.0]]]);
    Town { roads, ..town.clone() }.plan().assert_costs(700.0);
    let sites = layer(old.into_iter().chain([point([530.0, 0.0], json!({"source": 1}))]));
    Town { sites, ..town }.plan().assert_costs(30.0);
}

#[test]
fn two_built_drops_from_one_corner_of_an_exchange_are_two_routes() {
    let roads = lines(&[&[[0.0, 0.0], [300.0, 0.0], [300.0, 300.0], [0.0, 300.0], [0.0, 0.0]]]);
    let walls = [[20.0, 20.0], [60.0, 40.0], [40.0, 60.0], [20.0, 20.0]].map(degrees);
    let x = feature("Polygon", json!([walls]), json!({"source": 1}));
    let town =
        Town { roads, sites: layer([x, point([320.0, 200.0], json!({"protect": 1}))]), ..Town::default() };
    let first = town.plan();
    let next = Town { existing: Some(first.geopackage.clone()), ..town }.plan();
    next.assert_costs(0.0);
    assert!([first, next].iter().all(|plan| plan.those("kind", "site")[1]["exposed"] != true));
}

/// What is left of a real town. Places are in degrees, and all its sites are protected.
fn cut(roads: &[(&str, &[[f64; 2]])], exchange: [f64; 2], sites: &[[f64; 2]]) -> Town {
    let road =
        |(class, line): &(&str, &[[f64; 2]])| feature("LineString", json!(line), json!({"highway": class}));
    let sites = sites.iter().map(|at| feature("Point", json!(at), json!({"protect": 1})));
    Town {
        roads: layer(roads.iter().map(road)),
        sites: layer([feature("Point", json!(exchange), json!({"source": 1}))].into_iter().chain(sites)),
        tariffs: Some("class,price\nprimary,120\ntertiary,75\npath,25\ntrack,25\nfootway,40\ndrop,30\n*,55"),
        ..Town::default()
    }
}

fn given_back(town: Town) -> Solved {
    Town { existing: Some(town.plan().geopackage), ..town }.plan()
}

#[test]
fn two_built_drops_that_share_less_than_a_metre_stay_two_routes() {
    let (top, foot) = ([1.6637781, 42.579704], [1.6640739, 42.5774666]);
    let roads: [(_, &[_]); 4] = [
        ("primary", &[top, [1.6630365, 42.57778], foot]),
        ("residential", &[[1.6629655, 42.5788598], top]),
        ("residential", &[foot, [1.6634217, 42.5780084], [1.6634372, 42.5781353], [1.6636724, 42.5785271]]),
        ("path", &[[1.6626301, 42.5780298], [1.6629655, 42.5788598]]),
    ];
    given_back(cut(&roads, [1.6634615, 42.5781649], &[[1.6530367, 42.5829251]])).assert_costs(0.0);
}

#[test]
fn a_line_beside_two_of_a_built_ring_does_not_put_them_in_one_trench() {
    let [north, east] = [[6.0883311, 50.7705447], [6.0892852, 50.7698865]];
    let [west, south, bend] = [[6.0883875, 50.7698882], [6.0888711, 50.7695421], [6.0890803, 50.7697198]];
    let roads: [(_, &[_]); 7] = [
        ("footway", &[[6.0878858, 50.7701996], west]),
        ("residential", &[north, east]),
        ("living_street", &[west, south]),
        ("residential", &[bend, east]),
        ("residential", &[north, [6.0883716, 50.7705949], [6.0894137, 50.7716579]]),
        ("residential", &[south, bend]),
        ("footway", &[[6.0883005, 50.7705116], [6.0881669, 50.770577]]),
    ];
    given_back(cut(&roads, [6.088637, 50.7707354], &[[6.0891202, 50.7700866]])).assert_costs(0.0);
}

#[test]
fn a_built_drop_that_passes_over_a_neighbour_exposes_neither() {
    let corner = [6.1005458, 50.7694079];
    let roads: [(_, &[_]); 2] = [
        ("tertiary", &[[6.0996304, 50.7692925], corner]),
        ("residential", &[corner, [6.1004956, 50.7695598]]),
    ];
    let town = cut(&roads, [6.0994938, 50.7695401], &[[6.0996216, 50.7694769], [6.099632, 50.7694411]]);
    let is_exposed = |plan: &Solved| plan.those("kind", "site").iter().any(|site| site["exposed"] == true);
    assert!(!is_exposed(&town.plan()));
    let next = given_back(town);
    next.assert_costs(0.0);
    known::fails("a-built-drop-over-a-neighbour-exposes-both", "they are exposed", || {
        assert!(!is_exposed(&next), "they are exposed");
    });
}

#[test]
fn a_built_drop_that_touches_an_exchange_digs_nothing() {
    let ring = [[250.0, 0.0], [500.0, 0.0], [500.0, 200.0], [250.0, 200.0], [250.0, 0.0]];
    let exchanges = [[97.0, -10.0], [400.0, -10.0]].map(|at| point(at, json!({"source": 1})));
    let houses = [[90.0, -40.0], [200.0, -10.0]].map(|at| point(at, json!({"protect": 1})));
    let roads = lines(&[&[[100.0, 0.0], [250.0, 0.0]], &ring]);
    let next = given_back(Town { roads, sites: layer([exchanges, houses].concat()), ..Town::default() });
    next.assert_costs(0.0);
}

#[test]
fn a_built_bridge_meets_no_route_beneath_it() {
    let routes = layer([
        crate::town::line(&[[-900.0, 0.0], [0.0, 0.0], [900.0, 0.0]], json!({"cost": 10, "bridge": "yes"})),
        crate::town::line(&[[0.0, -900.0], [0.0, 0.0], [0.0, 900.0]], json!({"cost": 10})),
        crate::town::line(&[[900.0, 0.0], [0.0, 900.0]], json!({"cost": 100})),
    ]);
    let plan = |count: usize, earlier: Option<&Solved>| {
        let towns = crate::town::sites(&[[-900.0, 0.0], [900.0, 0.0], [0.0, 900.0], [0.0, -900.0]][..count]);
        let existing = Vec::from_iter(earlier.map(|own| dataset(&own.geopackage)));
        let import = Import {
            towns: Some(dataset(&towns)),
            routes: Some(dataset(&routes)),
            existing,
            ..Import::default()
        };
        Solved::new(import.run(&Budget::unlimited()).unwrap().file)
    };
    plan(4, None).assert_costs(120.0);
    let next = plan(4, Some(&plan(2, None)));
    known::fails("a-built-bridge-meets-the-route-beneath", "they meet", || {
        assert!(next.cost == 110.0, "they meet")
    });
}

#[test]
fn a_built_ring_between_two_exchanges_that_are_buildings_digs_nothing() {
    let corner = [8.9997782, 50.0007416];
    let roads: [(_, &[_]); 2] =
        [("track", &[[9.0001831, 49.999874], corner]), ("primary", &[corner, [9.0015367, 50.0008124]])];
    let sites = layer([
        building([9.0012554, 50.0008531, 9.0014231, 50.0009431], json!({"source": 1})),
        building([9.0016423, 50.000775, 9.00181, 50.000865], json!({"source": 1})),
        building([9.0007883, 50.0010411, 9.000956, 50.001131], json!({"protect": 1})),
    ]);
    let next = given_back(Town { sites, ..cut(&roads, corner, &[]) });
    known::fails("built-rings-still-dig", "it digs", || assert!(next.cost == 0.0, "it digs"));
}

#[test]
fn a_built_ring_is_not_joined_to_a_road_that_it_crosses() {
    let roads = lines(&[
        &[[-100.0, 0.0], [0.0, 0.0]],
        &[[0.0, 0.0], [100.0, 30.0], [200.0, -30.0], [300.0, -30.0]],
        &[[0.0, 0.0], [100.0, -30.0], [200.0, 40.0]],
    ]);
    let sites =
        layer([point([-110.0, 0.0], json!({"source": 1})), point([310.0, -30.0], json!({"protect": 1}))]);
    let rules = gridwise_maps::Rules { drops: 1, ..Default::default() };
    let next = given_back(Town { roads, sites, rules, ..Town::default() });
    known::fails("a-built-ring-is-joined-where-it-crosses-a-road", "it digs", || {
        assert!(next.cost == 0.0, "it digs")
    });
}

#[test]
fn a_built_straight_route_shares_no_more_than_it_did() {
    let route = |north: f64, cost: u32| {
        let all = [[0.0, 0.0], [300.0, north], [600.0, 0.0]];
        let ends = [all[0], all[2]];
        crate::town::line(if north == 0.0 { &ends } else { &all }, json!({"cost": cost}))
    };
    let routes = layer([route(0.0, 10), route(25.0, 11), route(-900.0, 100)]);
    let towns = layer([point([0.0, 0.0], json!({"source": 1})), point([600.0, 0.0], json!({"protect": 1}))]);
    let plan = |earlier: Option<&Solved>| {
        let existing = Vec::from_iter(earlier.map(|own| dataset(&own.geopackage)));
        let import = Import {
            towns: Some(dataset(&towns)),
            routes: Some(dataset(&routes)),
            existing,
            ..Import::default()
        };
        Solved::new(import.run(&Budget::unlimited()).unwrap().file)
    };
    let next = plan(Some(&plan(None)));
    known::fails("a-built-straight-route-shares-more", "it digs", || assert!(next.cost == 0.0, "it digs"));
}

#[test]
fn the_cables_of_two_exchanges_in_one_road_stay_two() {
    let x = [exchange("x", 0.0, json!({"capacity": 1}))];
    let y = [point([300.0, 50.0], json!({"id": "y", "source": 1, "capacity": 1}))];
    let [a, b] =
        [("a", [1000.0, 10.0]), ("b", [700.0, -50.0])].map(|(id, at)| [point(at, json!({"id": id}))]);
    let first = street(&[&x, &a], None).plan();
    let second = street(&[&x, &y, &b], Some(&first));
    let both = Town { more_existing: Some(second.plan().geopackage), ..second };
    let file = both.import(&Budget::unlimited()).unwrap().file;
    known::fails("two-exchanges-cables-in-one-road-merge", "it has no free plan", || {
        let cost = std::panic::catch_unwind(|| Solved::new(file).cost);
        assert!(cost.is_ok_and(|own| own == 0.0), "it has no free plan");
    });
}

#[test]
fn an_exchanges_drop_is_drawn_as_it_is_priced() {
    let (west, east) = ([80.5, 85.1], [210.1, 83.8]);
    let road = |class: &str, line: &[[f64; 2]]| crate::town::line(line, json!({"highway": class}));
    let roads = layer([
        road("primary", &[[96.0, -16.3], west]),
        road("track", &[west, east]),
        road("footway", &[west, [93.5, 86.0], [153.4, 85.4], [184.4, 109.1], east]),
        road("primary", &[[216.7, -11.5], east]),
    ]);
    let x = crate::town::area([128.6, 41.3], [140.6, 51.3], json!({"source": 1}));
    let sites = layer([x, point([25.6, 64.1], json!({"protect": 1}))]);
    let plan = Town { roads, sites, ..cut(&[], west, &[]) }.plan();
    let is_priced =
        |own: &&Value| (30.0 * own["metres"].as_f64().unwrap() - own["cost"].as_f64().unwrap()).abs() < 1.0;
    known::fails("an-exchanges-drop-is-drawn-from-its-middle", "it is longer", || {
        assert!(plan.those("class", "drop").iter().all(is_priced), "it is longer");
    });
}

fn building([west, south, east, north]: [f64; 4], terms: Value) -> Value {
    feature(
        "Polygon",
        json!([[[west, south], [east, south], [east, north], [west, north], [west, south]]]),
        terms,
    )
}

#[test]
fn a_built_ring_whose_drop_passes_the_end_of_a_road_digs_nothing() {
    let (west, east) = ([9.0014131, 50.0009814], [9.0041119, 50.0009394]);
    let roads: [(_, &[_]); 3] = [
        ("footway", &[[9.0025935, 50.0000241], [9.0028953, 49.9999879]]),
        ("track", &[[9.0012076, 50.000479], west, [9.0028278, 50.0007708], east]),
        ("primary", &[[9.0042095, 49.9998838], east]),
    ];
    let sites = layer([
        building([9.001211, 50.0006551, 9.0013787, 50.000745], json!({"source": 1})),
        building([9.0043213, 49.9997869, 9.004489, 49.9998768], json!({"source": 1})),
        building([9.0028757, 49.9996901, 9.0030434, 49.99978], json!({"protect": 1})),
    ]);
    let next = given_back(Town { sites, ..cut(&roads, west, &[]) });
    known::fails("built-rings-still-dig", "it digs", || assert!(next.cost == 0.0, "it digs"));
}
