//! Drops and links are pruned only once it is known which are allowed.

use crate::town::{Metres, Town, area, degrees, feature, layer, line, lines, point, sites};
use gridwise_maps::Rules;
use serde_json::{Value, json};

const STREET: &[Metres] = &[[0.0, 0.0], [1000.0, 0.0]];
const NEVER_ACROSS: Option<&str> = Some("class,crosses,price\ndrop,yes,never\n*,,1");

fn reach(metres: f64) -> Rules {
    Rules { reach: Some(metres), ..Rules::default() }
}

/// The first is an exchange.
fn from_exchange(places: &[Metres]) -> Vec<u8> {
    layer(places.iter().enumerate().map(|(number, &at)| point(at, json!({"source": number == 0}))))
}

#[test]
fn existing_cable_is_linked_wherever_it_comes_near_a_road() {
    let bay: &[_] = &[[0.0, 0.0], [0.0, 1000.0], [500.0, 1000.0], [1000.0, 1000.0], [1000.0, 0.0]];
    let town = |cable: &[Metres]| Town {
        roads: lines(&[bay]),
        sites: sites(&[[0.0, 0.0], [1000.0, 0.0]]),
        existing: Some(lines(&[cable])),
        ..Town::default()
    };
    town(&[[-50.0, 300.0], [1050.0, 300.0]]).plan().assert_costs(600.0);
    let beside = [[200.0, 300.0], [5.0, 300.0], [5.0, 600.0], [995.0, 600.0], [995.0, 300.0], [800.0, 300.0]];
    town(&beside).plan().assert_costs(610.0);
    let roads = lines(&[bay, &[[500.0, 1000.0], [500.0, 305.0]]]);
    Town { roads, sites: sites(&[[0.0, 0.0], [500.0, 500.0]]), ..town(&[[0.0, 300.0], [1000.0, 300.0]]) }
        .plan()
        .assert_costs(500.0);
}

#[test]
fn a_cable_that_comes_to_a_road_is_linked_to_another_that_runs_along_it() {
    for (beside, end) in [(0.0, -50.0), (-3.0, -50.0), (0.0, 4.0), (-3.0, 4.0)] {
        let existing = Some(lines(&[&[[0.0, beside], [1000.0, beside]], &[[400.0, 500.0], [400.0, end]]]));
        let sites = from_exchange(&[[900.0, beside], [400.0, 500.0]]);
        let rules = Rules { longest_drop: 100.0, ..Rules::default() };
        Town { roads: lines(&[STREET]), sites, existing, rules, ..Town::default() }
            .plan()
            .assert_costs(f64::max(end, 0.0) - beside);
    }
}

#[test]
fn scraps_beside_an_exchange_do_not_make_an_island_of_the_street() {
    for (north, drops) in [(20.0, 3), (20.0, 1), (150.0, 3)] {
        let scraps = [3.0, 4.0, 5.0].map(|gap| [[0.0, north + gap], [10.0, north + gap]]);
        let roads = lines(&[STREET, &scraps[0], &scraps[1], &scraps[2]]);
        let sites = from_exchange(&[[0.0, north], [600.0, -10.0], [800.0, -10.0]]);
        let rules = Rules { drops, ..Rules::default() };
        Town { roads, sites, rules, ..Town::default() }.plan().assert_costs(820.0 + north);
    }
}

#[test]
fn loose_cable_beside_most_sites_does_not_make_an_island_of_the_street() {
    let sites = sites(&[[0.0, 20.0], [20.0, 20.0], [900.0, 0.0]]);
    let existing = Some(lines(&[&[[0.0, 25.0], [20.0, 25.0]]]));
    let tariffs = Some("class,price\ndrop,5\n*,1");
    Town { roads: lines(&[STREET]), sites, existing, tariffs, ..Town::default() }.plan().assert_costs(1100.0);
}

#[test]
fn a_site_with_a_road_in_reach_is_still_served_by_its_built_drop() {
    let roads = lines(&[&[[0.0, 0.0], [1000.0, 0.0], [1000.0, 100.0], [400.0, 100.0]]]);
    let built = [
        line(&[[0.0, 0.0], [500.0, 0.0]], json!({})),
        line(&[[500.0, 0.0], [500.0, 70.0]], json!({"class": "drop"})),
    ];
    let sites = from_exchange(&[[0.0, 0.0], [500.0, 70.0]]);
    Town { roads, sites, existing: Some(layer(built)), rules: reach(50.0), ..Town::default() }
        .plan()
        .assert_costs(0.0);
}

#[test]
fn no_number_of_barred_roads_hides_one_that_is_allowed() {
    let bank = Vec::from_iter((0..=70).map(|step| [f64::from(step) * 3.0 - 100.0, 60.0]));
    let round = [bank[70], [500.0, 60.0], [500.0, -150.0], [0.0, -150.0]];
    let whole = [&bank[..], &round[1..]].concat();
    for roads in [lines(&Vec::from_iter(bank.windows(2).chain([&round[..]]))), lines(&[&whole])] {
        let (sites, barriers) =
            (sites(&[[500.0, -150.0], [0.0, 0.0]]), Some(lines(&[&[[-900.0, 30.0], [900.0, 30.0]]])));
        Town { roads, sites, barriers, tariffs: NEVER_ACROSS, ..Town::default() }.plan().assert_costs(650.0);
    }
}

#[test]
fn a_drop_passes_a_pond_that_hides_the_nearest_spot() {
    let avoid = Some(layer([area([485.0, 20.0], [540.0, 40.0], json!({}))]));
    let plan = Town {
        roads: lines(&[STREET]),
        sites: sites(&[[0.0, 0.0], [500.0, 60.0]]),
        avoid,
        ..Town::default()
    }
    .plan();
    plan.assert_costs(455.0 + 75.0);
}

#[test]
fn the_cut_end_of_a_road_gets_drops_however_it_is_rounded() {
    for west in (0..20).map(|millimetres| 500.0 + f64::from(millimetres) / 1e3) {
        let ring = [
            [west + 100.0, 50.0],
            [west - 100.0, -50.0],
            [900.0, -50.0],
            [900.0, 50.0],
            [west + 100.0, 50.0],
        ];
        let avoid = Some(layer([feature("Polygon", json!([ring.map(degrees)]), json!({}))]));
        let town = Town {
            roads: lines(&[STREET]),
            sites: sites(&[[0.0, 0.0], [520.0, 60.0]]),
            avoid,
            ..Town::default()
        };
        town.plan().assert_costs(563.2);
    }
}

#[test]
fn with_a_reach_cable_may_still_pass_through_a_site_that_has_drops() {
    let roads = lines(&[&[[0.0, 0.0], [0.0, 1000.0]], &[[0.0, 1000.0], [100.0, 1000.0], [100.0, 0.0]]]);
    let (sites, rules) =
        (sites(&[[-10.0, 0.0], [50.0, 0.0], [110.0, 0.0]]), Rules { transit: true, ..reach(5.0) });
    Town { roads, sites, rules, ..Town::default() }.plan().assert_costs(120.0);
}

#[test]
fn the_drop_of_an_exchange_serves_the_sites_within_its_reach() {
    let sites = from_exchange(&[[0.0, 300.0], [550.0, 0.0], [10.0, 200.0]]);
    Town { roads: lines(&[STREET]), sites, rules: reach(50.0), ..Town::default() }.plan().assert_costs(800.0);
}

#[test]
fn a_cheap_road_gets_its_drop_although_a_dear_one_leads_on_from_it_or_runs_between() {
    let town = |dear: &[Metres], site| Town {
        roads: layer([line(&[[-500.0, 0.0], [0.0, 0.0]], json!({"class": "track"})), line(dear, json!({}))]),
        sites: sites(&[[-500.0, 0.0], site]),
        tariffs: Some("class,price\ntrack,1\ndrop,2\n*,100"),
        ..Town::default()
    };
    town(&[[0.0, 0.0], [100.0, 0.0]], [40.0, 30.0]).plan().assert_costs(600.0);
    town(&[[0.0, 0.0], [0.0, 10.0], [-490.0, 10.0]], [-400.0, 30.0]).plan().assert_costs(160.0);
}

#[test]
fn only_a_bridge_or_a_tunnel_gets_no_drops() {
    let plan = |tags: Value| {
        let round = line(&[[0.0, 0.0], [-200.0, 0.0], [-200.0, 100.0], [300.0, 100.0]], json!({}));
        let roads = layer([line(&[[0.0, 0.0], [100.0, 0.0]], tags), round]);
        Town { roads, sites: sites(&[[25.0, 10.0], [75.0, 10.0]]), ..Town::default() }.plan()
    };
    for tags in [json!({"layer": -1, "bridge": "F"}), json!({"bridge": "none"}), json!({"tunnel": "yes;"})] {
        plan(tags).assert_costs(70.0);
    }
    assert_eq!(plan(json!({"bridge": "perhaps"})).found("unknown_word"), ["road 1"]);
    assert!(plan(json!({"bridge": "Viaduct", "layer": 0})).cost > 100.0);
}

#[test]
fn a_plan_whose_street_passed_under_a_building_can_be_tapped() {
    for tags in [json!({"tunnel": "building_passage"}), json!({"bridge": "no"})] {
        let roads =
            layer([line(&[[0.0, 0.0], [990.0, 0.0]], json!({})), line(&[[990.0, 0.0], [1000.0, 0.0]], tags)]);
        let town = Town { roads, sites: sites(STREET), ..Town::default() };
        let existing = Some(town.plan().geopackage);
        Town { existing, sites: sites(&[STREET[0], STREET[1], [500.0, 10.0]]), ..town }
            .plan()
            .assert_costs(10.0);
    }
}

#[test]
fn the_drop_of_a_site_serves_the_sites_within_its_reach() {
    let sites = from_exchange(&[[0.0, 0.0], [100.0, 300.0], [110.0, 200.0]]);
    let plan = Town { roads: lines(&[STREET]), sites, rules: reach(50.0), ..Town::default() }.plan();
    plan.assert_costs(400.0);
    let drop = format!("{},{}", degrees([100.0, 250.0])[1], degrees([100.0, 250.0])[0]);
    plan.what_if(json!({"force": [drop]})).assert_costs(400.0);
    assert!(plan.variant(json!({"ban": [drop]})).unwrap().imported.obstacle.unwrap().contains("from `2` to"));
    let existing = Some(plan.geopackage);
    let sites = from_exchange(&[[0.0, 0.0], [100.0, 300.0], [110.0, 200.0]]);
    Town { roads: lines(&[STREET]), sites, existing, rules: reach(50.0), ..Town::default() }
        .plan()
        .assert_costs(0.0);
}

#[test]
fn a_site_that_cable_may_pass_through_is_served_by_a_drop_within_its_reach() {
    let sites = from_exchange(&[[0.0, 0.0], [100.0, 300.0], [110.0, 200.0]]);
    let rules = Rules { transit: true, ..reach(50.0) };
    let plan = Town { roads: lines(&[STREET]), sites, rules, ..Town::default() }.plan();
    assert!(plan.cost < 400.1, "{}", plan.cost);
}

#[test]
fn part_of_the_drop_of_an_exchange_serves_a_site_whose_circle_it_never_leaves() {
    let sites = from_exchange(&[[0.0, 300.0], [10.0, 290.0], [0.0, 230.0]]);
    let plan = Town { roads: lines(&[STREET]), sites, rules: reach(50.0), ..Town::default() }.plan();
    plan.assert_costs(20.0);
}

#[test]
fn with_no_exchange_a_drop_that_serves_every_site_is_still_paid_for() {
    for (revenues, cost) in
        [([None, None], 300.0), ([Some(200), Some(150)], 300.0), ([Some(100), Some(150)], 250.0)]
    {
        let sites = [[100.0, 300.0], [110.0, 200.0]].into_iter().zip(revenues);
        let sites = layer(sites.map(|(at, revenue)| point(at, json!({"revenue": revenue}))));
        let plan = Town { roads: lines(&[STREET]), sites, rules: reach(50.0), ..Town::default() }.plan();
        plan.assert_costs(cost);
        plan.what_if(json!({"tariff": ["drop=0.5"]})).assert_costs(150.0);
        let road = format!("{},{}", degrees([900.0, 0.0])[1], degrees([900.0, 0.0])[0]);
        plan.what_if(json!({"ban": [road]})).assert_costs(cost);
        plan.what_if(json!({"force": [road]})).assert_costs(1000.0 + cost);
    }
}

#[test]
fn a_built_drop_that_ends_at_the_wall_is_the_nearest_sites_own() {
    let built = [line(STREET, json!({})), line(&[[500.0, 0.0], [500.0, 96.0]], json!({"class": "drop"}))];
    let town = |places: &[Metres]| Town {
        roads: lines(&[STREET]),
        sites: from_exchange(places),
        existing: Some(layer(built.clone())),
        ..Town::default()
    };
    town(&[[0.0, 0.0], [500.0, 100.0]]).plan().assert_costs(4.0);
    town(&[[0.0, 0.0], [500.0, 100.0], [508.0, 100.0]]).plan().assert_costs(104.0);
}

#[test]
fn with_no_exchange_a_drop_through_a_site_still_leads_to_a_road() {
    let rules = Rules { transit: true, ..reach(50.0) };
    for revenue in [None, Some(400)] {
        let sites = layer([[100.0, 300.0], [110.0, 290.0]].map(|at| point(at, json!({"revenue": revenue}))));
        let plan = Town { roads: lines(&[STREET]), sites, rules, ..Town::default() }.plan();
        assert!((240.0..=290.1).contains(&plan.cost), "{}", plan.cost);
    }
}

#[test]
fn a_cable_that_ends_in_the_middle_of_a_bridge_stays_off_the_road_beneath() {
    let (ramp, start, bridge) = ([0.0, -300.0], [0.0, -200.0], || json!({"bridge": "yes"}));
    let cost = |span: &[Metres], cable: &[Metres]| {
        let round = [[-500.0, 0.0], [500.0, 0.0], [500.0, 200.0], [0.0, 200.0]];
        let roads = layer([line(&round, json!({})), line(span, bridge()), line(&[ramp, start], json!({}))]);
        let (sites, existing) = (from_exchange(&[ramp, [-400.0, 0.0]]), Some(layer([line(cable, bridge())])));
        Town { roads, sites, existing, ..Town::default() }.plan()
    };
    for span in [&[start, [0.0, 200.0]][..], &[start, [0.0, 0.0], [0.0, 200.0]]] {
        for north in [-5.0, 0.0, 0.1, 5.0] {
            cost(span, &[start, [0.0, north]]).assert_costs(1900.0 - north);
        }
    }
    // Where the bridge ends too, it has come down.
    let short = &[start, [0.0, -5.0]];
    cost(short, short).assert_costs(505.0);
}

#[test]
fn a_cable_that_is_drawn_along_a_whole_bridge_stays_off_the_road_beneath() {
    let (ramp, start, end) = ([0.0, -300.0], [0.0, -200.0], [0.0, 200.0]);
    let plan = |tag: &str, span: &[Metres], cable: &[Metres]| {
        let round = line(&[[-500.0, 0.0], [500.0, 0.0], [500.0, 200.0], end], json!({}));
        let roads = layer([round, line(span, json!({tag: "yes"})), line(&[ramp, start], json!({}))]);
        let (sites, existing) = (from_exchange(&[ramp, [-400.0, 0.0]]), Some(lines(&[cable])));
        Town { roads, sites, existing, ..Town::default() }.plan()
    };
    let spans = [&[start, end][..], &[start, [0.0, 0.0], end], &[start, [0.0, 5.0], end]];
    for (tag, span) in ["bridge", "tunnel"].into_iter().flat_map(|tag| spans.map(|span| (tag, span))) {
        for cable in spans {
            plan(tag, span, &[&[ramp], cable].concat()).assert_costs(1600.0);
        }
        plan(tag, span, &[ramp, end]).assert_costs(1600.0);
        // This one only shares the bridge's ends.
        plan(tag, span, &[ramp, start, [-50.0, -100.0], [-50.0, 100.0], end]).assert_costs(350.0);
    }
}

#[test]
fn a_site_that_cable_may_pass_through_is_a_plan_by_itself_with_a_reach_too() {
    for revenue in [None, Some(400)] {
        let sites = [([100.0, 300.0], revenue), ([110.0, 290.0], Some(100)), ([900.0, 10.0], Some(5))];
        let sites = layer(sites.map(|(at, revenue)| point(at, json!({"revenue": revenue}))));
        let town = |reach| Town {
            roads: lines(&[STREET]),
            sites: sites.clone(),
            rules: Rules { transit: true, reach, ..Rules::default() },
            ..Town::default()
        };
        town(None).plan().assert_costs(105.0);
        let plan = town(Some(50.0)).plan();
        plan.assert_costs(105.0);
        plan.what_if(json!({"tariff": ["drop=0.1"]})).assert_costs(30.1);
        let road = format!("{},{}", degrees([500.0, 0.0])[1], degrees([500.0, 0.0])[0]);
        plan.what_if(json!({"ban": [road]})).assert_costs(105.0);
        assert!(plan.what_if(json!({"force": [road]})).cost > 900.0);
    }
}

/// The house is 10 m wide and 100 m from the road. The front wall of its yard is so thick, and has one gap.
fn yard(obstacles: impl Fn(Town, Vec<Value>) -> Town, [west, east]: [f64; 2], thickness: f64) -> Town {
    let walls = [
        [[-32.0, 80.0 - thickness], [west, 80.0]],
        [[east, 80.0 - thickness], [32.0, 80.0]],
        [[-32.0, 78.0], [-30.0, 132.0]],
        [[30.0, 78.0], [32.0, 132.0]],
        [[-32.0, 130.0], [32.0, 132.0]],
    ];
    let town = Town { roads: lines(&[&[[-2e3, 0.0], [2e3, 0.0]]]), ..Town::default() };
    obstacles(town, walls.map(|[from, to]| area(from, to, json!({"serve": 0}))).into())
}

#[test]
fn a_drop_leaves_a_yard_by_its_only_gap() {
    let house = area([-5.0, 100.0], [5.0, 110.0], json!({"serve": 1}));
    let sites = [point([0.0, 0.0], json!({"source": 1, "serve": 1})), house];
    let to_avoid = |town, walls| Town { sites: layer(sites.clone()), avoid: Some(layer(walls)), ..town };
    let neighbours = |town, walls| Town { sites: layer(sites.iter().cloned().chain(walls)), ..town };
    // The last two are passages that are in sight only from the middle of the front.
    for (gap, thickness, most) in [
        ([6.0, 10.0], 2.0, 128.0),
        ([-20.0, -16.0], 2.0, 190.0),
        ([-2.0, 2.0], 2.0, 122.0),
        ([1.0, 1.7], 40.0, 103.0),
        ([-0.5, 0.5], 60.0, 102.0),
    ] {
        for town in [yard(to_avoid, gap, thickness), yard(neighbours, gap, thickness)] {
            let plan = town.plan();
            assert!(
                plan.found("unreachable").is_empty() && plan.found("through_building").is_empty(),
                "{gap:?}"
            );
            assert!((100.0..most).contains(&plan.cost), "{gap:?} costs {}", plan.cost);
            // It is drawn as it was priced, here and in a variant.
            let drop = plan.billed("drop", "metres");
            assert!((drop - plan.billed("drop", "cost")).abs() < 0.1, "{gap:?}: {drop} m");
            plan.what_if(json!({"tariff": ["drop=2"]})).assert_costs(plan.cost + drop);
            Town { existing: Some(plan.geojson.clone()), ..town }.plan().assert_costs(0.0);
        }
    }
    assert_eq!(yard(to_avoid, [6.0, 5.0], 2.0).plan().found("unreachable").len(), 1);
}
