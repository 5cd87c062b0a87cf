//! Plans with protected sites, judged by where their cables lie.

use crate::town::{Metres, Solved, Town, dataset, degrees, layer, line, lines, point};
use geo::{Bearing, Distance, Euclidean, Geodesic};
use gridwise_maps::{Budget, Import, Rules};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;

fn flat(at: &Value) -> Metres {
    let [origin, at] = [degrees([0.0; 2]), serde_json::from_value(at.clone()).unwrap()].map(geo::Point::from);
    let ((east, north), metres) =
        (Geodesic.bearing(origin, at).to_radians().sin_cos(), Geodesic.distance(origin, at));
    [metres * east, metres * north]
}

fn cables(plan: &Solved) -> Vec<(&Value, geo::LineString)> {
    let all =
        plan.map["features"].as_array().unwrap().iter().filter(|own| own["properties"]["kind"] == "cable");
    let course = |own: &Value| own["geometry"]["coordinates"].as_array().unwrap().iter().map(flat).collect();
    all.map(|own| (&own["properties"], course(own))).collect()
}

/// The protected sites that are not called exposed, and that a spade of this radius would darken here.
fn darkened(plan: &Solved, at: Metres, radius: f64) -> Vec<String> {
    let sites = [plan.those("kind", "site"), plan.those("kind", "town")].concat();
    let end = |site: &Value| {
        ["served_at", "site", "town"].iter().find_map(|name| site[name].as_str()).unwrap().to_owned()
    };
    let mut left = cables(plan);
    left.retain(|(own, course)| {
        own["site"].is_string() && own["site"] != "x"
            || Euclidean.distance(&geo::Point::from(at), course) > radius
    });
    let mut lit =
        BTreeSet::from_iter(sites.iter().filter(|site| site["source"] == true).map(|site| end(site)));
    for (cable, _) in left.iter().cycle().take(left.len().pow(2)) {
        let ends = ["from", "to"].map(|name| cable[name].as_str().unwrap().to_owned());
        if ends.iter().any(|end| lit.contains(end)) {
            lit.extend(ends);
        }
    }
    let safe = sites.iter().filter(|site| site["protect"] == true && site["exposed"] != true);
    safe.map(|site| end(site)).filter(|end| !lit.contains(end)).collect()
}

fn town(roads: &[&[Metres]], exchange: Metres, site: Metres) -> Town {
    let sites =
        [point(exchange, json!({"id": "x", "source": 1})), point(site, json!({"id": "h", "protect": 1}))];
    Town { roads: lines(roads), sites: layer(sites), ..Town::default() }
}

fn is_exposed(plan: &Solved) -> bool {
    plan.those("site", "h").last().unwrap()["exposed"] == true
}

const STREET: &[Metres] = &[[0.0, 0.0], [1e3, 0.0]];
const BYPASS: &[Metres] = &[[0.0, 0.0], [0.0, 500.0], [1e3, 500.0], [1e3, 0.0]];

#[test]
fn a_second_line_in_a_street_is_no_second_route() {
    for aside in [0.0, 0.07, 1.0, 3.0] {
        let course = [[0.0, 0.0], [10.0, aside], [990.0, aside], [1e3, 0.0]];
        let roads = layer([
            line(STREET, json!({})),
            line(BYPASS, json!({})),
            line(&course, json!({"class": "footway"})),
        ]);
        let plan = Town { roads, ..town(&[], [0.0, 0.0], [1010.0, 0.0]) }.plan();
        assert!((3009.0..3012.0).contains(&plan.cost) && !is_exposed(&plan), "{aside}: {}", plan.cost);
    }
}

#[test]
fn a_tunnel_under_a_street_is_a_second_route() {
    let tunnel = line(&[[0.0, 0.0], [500.0, 1.0], [1e3, 0.0]], json!({"tunnel": "yes"}));
    let roads = layer([line(STREET, json!({})), line(BYPASS, json!({})), tunnel]);
    Town { roads, ..town(&[], [0.0, 0.0], [1010.0, 0.0]) }.all_roads().plan().assert_costs(2010.0);
}

#[test]
fn so_it_is_once_it_is_built() {
    let tunnel = line(&[[0.0, 0.0], [10.0, 3.0], [990.0, 3.0], [1e3, 0.0]], json!({"tunnel": "yes"}));
    let roads = layer([line(STREET, json!({})), line(BYPASS, json!({})), tunnel]);
    let town = Town { roads, ..town(&[], [0.0, 0.0], [1010.0, 0.0]) }.all_roads();
    let first = town.plan();
    assert!(first.cost < 2020.0);
    Town { existing: Some(first.geopackage), ..town }.plan().assert_costs(0.0);
}

#[test]
fn an_exchanges_drops_share_a_trench_with_one_another_and_with_a_road() {
    let block: &[Metres] = &[[0.0, 0.0], [400.0, 0.0], [400.0, 200.0], [0.0, 200.0], [0.0, 0.0]];
    let plan = town(
        &[block, &[[0.0, 0.0], [0.0, -6.0], [400.0, -6.0], [400.0, 0.0]]],
        [200.0, -60.0],
        [200.0, 210.0],
    )
    .plan();
    let drops = Vec::from_iter(plan.those("site", "x").into_iter().filter(|own| own["kind"] == "cable"));
    assert!(is_exposed(&plan) && drops.len() == 1 && drops[0]["premises_dark"] == 1, "{drops:?}");

    let side_street: &[Metres] = &[[90.0, 0.0], [90.0, 500.0], [1e3, 500.0], [1e3, 0.0]];
    assert!(is_exposed(&town(&[&[[-50.0, 0.0], [1e3, 0.0]], side_street], [0.0, 0.5], [1010.0, 0.0]).plan()));
}

#[test]
fn ducts_that_share_a_short_part_of_their_way_carry_one_route() {
    let ducts = lines(&[
        &[[0.0, 0.0], [0.0, -50.0], [100.0, -50.0], [100.0, -400.0], [1e3, -400.0], [1e3, 0.0]],
        &[[0.0, 0.0], [-20.0, -52.0], [90.0, -52.0], [700.0, 100.0], [1e3, 0.0]],
    ]);
    let plan = Town { existing: Some(ducts), ..town(&[BYPASS], [0.0, 0.0], [1010.0, 0.0]) }.plan();
    assert!(plan.cost > 1900.0 && darkened(&plan, [50.0, -51.0], 1.5).is_empty() && !is_exposed(&plan));
}

#[test]
fn a_ring_may_turn_back_at_a_sharp_fork_but_not_leave_by_both_of_its_arms() {
    let arms: [&[Metres]; 2] = [STREET, &[[0.0, 0.0], [100.0, 2.0], [1e3, 200.0], [1e3, 0.0]]];
    let roads = [arms[0], arms[1], BYPASS];
    let from_the_fork = town(&roads, [0.0, 0.0], [1010.0, 0.0]).plan();
    assert!(from_the_fork.cost > 2900.0 && darkened(&from_the_fork, [50.0, 0.5], 1.0).is_empty());
    // Both are beyond the stretch that is shared, so that is on one route only.
    let round_the_fork = town(&roads, [1e3, 0.0], [500.0, 10.0]).plan();
    assert!(round_the_fork.cost < 2300.0 && !is_exposed(&round_the_fork), "{}", round_the_fork.cost);
}

#[test]
fn a_ring_through_a_hairpin_costs_nothing_once_it_is_built() {
    for apart in [2.0, 8.0] {
        let bend = [
            [0.0, 0.0],
            [500.0, 0.0],
            [500.0, -40.0],
            [500.0 + apart, -40.0],
            [500.0 + apart, 0.0],
            [1e3, 0.0],
        ];
        let town = town(
            &[&bend, BYPASS, &[[0.0, 0.0], [0.0, -3e3], [1e3, -3e3], [1e3, 0.0]]],
            [0.0, 250.0],
            [1e3, 250.0],
        );
        let first = town.plan();
        first.assert_costs(3080.0);
        Town { existing: Some(first.geopackage), ..town }.plan().assert_costs(0.0);
    }
}

#[test]
fn between_towns_cable_that_follows_a_route_is_no_second_route() {
    let towns = layer([
        point([0.0, 0.0], json!({"id": "a", "source": 1})),
        point([1e4, 0.0], json!({"id": "b", "protect": 1})),
        point([5e3, 8e3], json!({"id": "c"})),
    ]);
    let route = |course: &[Metres], cost: u32| line(course, json!({"cost": cost}));
    let bent = [[0.0, 0.0], [5e3, -3e3], [1e4, 0.0]];
    let drawn = layer([
        route(&bent, 90),
        route(&[[0.0, 0.0], [5e3, 8e3]], 100),
        route(&[[5e3, 8e3], [1e4, 0.0]], 100),
    ]);
    let listed = b"from,to,cost\na,b,90\na,c,100\nc,b,100\n".to_vec();
    for (routes, existing, cost) in [
        (&drawn, lines(&[&[[0.0, 0.0], [1e3, -598.0], [5e3, -2997.0], [1e4, 0.0]]]), 200.0),
        (&drawn, b"from,to\na,b\n".to_vec(), 200.0),
        (&listed, lines(&[&bent]), 200.0),
        // This one is known to lie elsewhere.
        (&drawn, lines(&[&[[0.0, 0.0], [1e4, 0.0]]]), 190.0),
    ] {
        let (towns, routes, existing) =
            (Some(dataset(&towns)), Some(dataset(routes)), vec![dataset(&existing)]);
        let plan = Solved::new(
            Import { towns, routes, existing, ..Import::default() }.run(&Budget::unlimited()).unwrap().file,
        );
        plan.assert_costs(cost);
        let ends = plan.those("kind", "cable").into_iter().flat_map(|own| [&own["from"], &own["to"]]);
        assert_eq!(BTreeSet::from_iter(ends.map(|end| end.as_str().unwrap())), ["a", "b", "c"].into());
    }
}

/// Two loops that run 2 m apart for 20 m. Each has an exchange and a protected site.
fn loops(is_joined: bool) -> Solved {
    let course = [
        [500.0, 0.0],
        [500.0, 300.0],
        [100.0, 300.0],
        [1.0, 170.0],
        [1.0, 150.0],
        [100.0, 0.0],
        [500.0, 0.0],
    ];
    let mut roads =
        Vec::from_iter([-1.0, 1.0].map(|side| line(&course.map(|[x, y]| [side * x, y]), json!({}))));
    roads.extend(is_joined.then(|| line(&[[-500.0, 300.0], [0.0, 3e3], [500.0, 300.0]], json!({}))));
    let sites = [-1.0, 1.0].into_iter().flat_map(|side| {
        [
            point([side * 500.0, 0.0], json!({"source": 1})),
            point([side * 300.0, 310.0], json!({"protect": 1})),
        ]
    });
    Town { roads: layer(roads), sites: layer(sites), ..Town::default() }.plan()
}

#[test]
fn rings_that_no_site_has_both_of_may_share_a_trench() {
    loops(false).assert_costs(2946.26);
}

#[test]
fn so_they_may_where_a_far_road_joins_them() {
    loops(true).assert_costs(2946.26);
}

#[test]
fn two_forced_lines_in_one_trench_are_one_route_or_are_refused() {
    let sides = [-1.0, 1.0]
        .map(|side| [[100.0, 100.0], [300.0, 1.0], [400.0, 1.0], [600.0, 100.0]].map(|[x, y]| [x, side * y]));
    let ends: [&[Metres]; 2] =
        [&[[100.0, 100.0], [0.0, 0.0], [100.0, -100.0]], &[[600.0, 100.0], [700.0, 0.0], [600.0, -100.0]]];
    let round = [-1.0, 1.0].map(|side| [[100.0, side * 100.0], [350.0, side * 900.0], [600.0, side * 100.0]]);
    let places = [-1.0, 1.0]
        .map(|side| degrees([350.0, side]))
        .map(|[longitude, latitude]| format!("{latitude},{longitude}"));
    let plan =
        town(&[&sides[0], &sides[1], ends[0], ends[1], &round[0], &round[1]], [0.0, 0.0], [710.0, 0.0])
            .plan();
    let forced = plan.what_if(json!({"force": places}));
    assert!(
        forced.cost > plan.cost && !is_exposed(&forced) && darkened(&forced, [350.0, 0.0], 1.5).is_empty()
    );
    let rungs = [100.0, 600.0].map(|x| [[x, -100.0], [x, 100.0]]);
    let plan =
        town(&[&sides[0], &sides[1], ends[0], ends[1], &rungs[0], &rungs[1]], [0.0, 0.0], [710.0, 0.0])
            .plan();
    assert!(
        is_exposed(&plan) && plan.variant(json!({"force": places})).err().unwrap().contains("share a trench")
    );
}

#[test]
fn a_spur_passes_through_the_trench_of_anothers_ring() {
    let bend = |side: f64| {
        [[100.0, 300.0], [1.0, 170.0], [1.0, 150.0], [100.0, 0.0], [500.0, 0.0]].map(|[x, y]| [side * x, y])
    };
    let west = [&[[-500.0, 0.0], [-500.0, 900.0], [-100.0, 900.0]][..], &bend(-1.0)].concat();
    let east = [&[[500.0, 0.0], [500.0, 300.0]][..], &bend(1.0)].concat();
    let sites = layer([
        point([-500.0, 0.0], json!({"source": 1})),
        point([500.0, 0.0], json!({"source": 1})),
        point([-75.0, 280.0], json!({})),
        point([300.0, 310.0], json!({"protect": 1})),
    ]);
    let far: &[Metres] = &[[-500.0, 900.0], [0.0, 5e3], [500.0, 300.0]];
    let costs = [&[&west[..], &east][..], &[&west, &east, far]]
        .map(|roads| Town { roads: lines(roads), sites: sites.clone(), ..Town::default() }.plan());
    assert!(costs[1].file.contains("\nS "));
    costs[1].assert_costs(costs[0].cost);
}

#[test]
fn a_route_that_is_not_drawn_shares_no_trench_with_what_crosses_it() {
    let town = |(id, at): (&str, Metres)| {
        point(at, json!({"id": id, "source": id == "x" || id == "c", "protect": id == "a"}))
    };
    let towns = layer(
        [("x", [0.0, 0.0]), ("a", [2e4, 0.0]), ("b", [1e4, 15e3]), ("c", [9e3, -3e3]), ("d", [11e3, 3e3])]
            .map(town),
    );
    let cable = lines(&[&[[9e3, -3e3], [9e3, -176.0], [11e3, 176.0], [11e3, 3e3]]]);
    let routes = Some(dataset(b"from,to,cost\nx,a,100\na,b,100\nb,x,100\nd,b,900\n"));
    let import =
        Import { towns: Some(dataset(&towns)), routes, existing: vec![dataset(&cable)], ..Import::default() };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file).assert_costs(300.0);
}

#[test]
fn a_straight_route_through_a_third_town_is_no_second_route() {
    let towns = Some(dataset(b"id,lat,lon,source,protect\na,50,9,1,\nb,50,9.1,,\nc,50,9.2,,1\nd,51,9.1,,\n"));
    let routes = Some(dataset(b"from,to,cost\na,b,10\nb,c,10\na,c,21\na,d,100\nd,c,100\n"));
    Solved::new(Import { towns, routes, ..Import::default() }.run(&Budget::unlimited()).unwrap().file)
        .assert_costs(220.0);
}

#[test]
fn a_banned_line_may_take_a_branch_that_parts_slowly() {
    let branch = [[500.0, 0.0], [900.0, 3.5], [900.0, 200.0]];
    let roads = lines(&[STREET, &branch, &[[0.0, 0.0], [0.0, 300.0], [900.0, 300.0], [900.0, 200.0]]]);
    let sites = layer([point([0.0, 0.0], json!({"source": 1})), point([900.0, 150.0], json!({}))]);
    let line = [[492.0, 0.0], branch[0], branch[1]]
        .map(degrees)
        .map(|[longitude, latitude]| format!("{latitude},{longitude}"));
    Town { roads, sites, ..Town::default() }
        .plan()
        .what_if(json!({"ban": [line.join(";")]}))
        .assert_costs(1350.0);
}

#[test]
fn routes_share_a_trench_however_they_are_cut_into_lines() {
    let town =
        |(id, at): (&str, Metres)| point(at, json!({"id": id, "source": id == "x", "protect": id != "x"}));
    let towns = layer([("x", [0.0, 0.0]), ("a", [5e3, 3e3]), ("b", [5e3, -3e3])].map(town));
    let courses = [
        [[0.0, 0.0], [100.0, 300.0], [1e3, 1.0], [2e3, 1.0], [5e3, 3e3]],
        [[0.0, 0.0], [100.0, -300.0], [1600.0, -1.0], [2600.0, -1.0], [5e3, -3e3]],
    ];
    let legs = courses.iter().flat_map(|own| own.windows(2)).map(|leg| line(leg, json!({"cost": 1})));
    let others = [
        line(&[[5e3, 3e3], [5e3, -3e3]], json!({"cost": 10})),
        line(&[[0.0, 0.0], [0.0, 4e3], [5e3, 3e3]], json!({"cost": 100})),
    ];
    let routes = layer(legs.chain(others));
    let import = Import { towns: Some(dataset(&towns)), routes: Some(dataset(&routes)), ..Import::default() };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file).assert_costs(114.0);
}

#[test]
fn a_site_before_the_shared_stretch_is_not_exposed_and_one_with_no_ring_has_no_second_route() {
    let sides = [-1.0, 1.0].map(|side| {
        [[0.0, 0.0], [0.0, 300.0], [400.0, 300.0], [500.0, 1.0], [520.0, 1.0], [600.0, 300.0]]
            .map(|[x, y]| [x, side * y])
    });
    let rounds = [-1.0, 1.0].map(|side| {
        [[900.0, 0.0], [600.0, 300.0], [600.0, 600.0], [-200.0, 600.0], [-200.0, 0.0]]
            .map(|[x, y]| [x, side * y])
    });
    let roads: [&[Metres]; 5] = [&sides[0], &sides[1], &rounds[0], &rounds[1], &[[-200.0, 0.0], [0.0, 0.0]]];
    let rules = Rules { drops: 1, ..Rules::default() };
    assert!(!is_exposed(&Town { rules, ..town(&roads, [0.0, 0.0], [200.0, 310.0]) }.plan()));
    assert_eq!(
        town(&[STREET], [0.0, 0.0], [400.0, 10.0]).plan().those("site", "h").last().unwrap()["second_route_metres"],
        Value::Null
    );
}

#[test]
fn to_force_a_road_of_the_ring_leaves_the_duct_that_ends_beside_it() {
    let ducts = lines(&[&[[0.0, 0.0], [0.0, -200.0], [900.0, -200.0], [980.0, 6.0], [992.0, 6.0]]]);
    let plan = Town {
        existing: Some(ducts),
        ..town(&[&[[900.0, 0.0], [1e3, 0.0]], BYPASS], [0.0, 0.0], [1010.0, 0.0])
    }
    .plan();
    for (_, course) in cables(&plan).into_iter().filter(|own| own.0["class"] != "drop") {
        let places = Vec::from_iter(
            course.coords().map(|at| degrees([at.x, at.y])).map(|[x, y]| format!("{y:.7},{x:.7}")),
        );
        plan.what_if(json!({"force": [places.join(";")]})).assert_costs(plan.cost);
    }
}

#[test]
fn a_dead_end_that_is_drawn_twice_is_dug_once() {
    let length = 2e3;
    for middle in [1e3, 700.0] {
        let roads = lines(&[&[[0.0, 0.0], [length, 0.0]], &[[0.0, 0.0], [middle, -0.5], [length, 0.0]]]);
        let site = |own: u8| {
            point([f64::from(own) * length / 2.0, -10.0], json!({"source": own == 0, "protect": 1}))
        };
        let plan = Town { roads, sites: layer([0, 1, 2].map(site)), ..Town::default() }.plan();
        assert!(plan.cost < length + 31.0, "{}", plan.cost);
    }
}

#[test]
fn two_straight_routes_that_share_three_kilometres_of_ten_make_no_ring() {
    let [x, a, b, c] = [[0.0, 0.0], [7e3, 2.0], [1e4, 0.0], [17e3, 2.0]];
    let town =
        |(id, at): (&str, Metres)| point(at, json!({"id": id, "source": id == "x", "protect": id == "b"}));
    let towns = layer([("x", x), ("a", a), ("b", b), ("c", c)].map(town));
    let near: [&[Metres]; 4] = [&[x, b], &[a, c], &[x, [3e3, 4e3], a], &[b, [14e3, -4e3], c]];
    let far = line(&[x, [9e3, -9e3], c], json!({"cost": 100}));
    let routes = layer(near.map(|course| line(course, json!({"cost": 10}))).into_iter().chain([far]));
    let import = Import { towns: Some(dataset(&towns)), routes: Some(dataset(&routes)), ..Import::default() };
    let plan = Solved::new(import.run(&Budget::unlimited()).unwrap().file);
    assert!(plan.cost > 100.0, "{}", plan.cost);
}

/// Blocks whose streets have pavements, copies and ducts here and there, and some of which fork sharply.
fn doubled_village(seed: u64) -> Town {
    let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
    let corners =
        Vec::from_iter((0..9).map(|own| {
            [own % 3, own / 3].map(|step| 200.0 * f64::from(step) + dice.random_range(-30.0..30.0))
        }));
    let (mut roads, mut ducts) = (Vec::new(), Vec::new());
    for (from, to) in (0..9)
        .flat_map(|own| [(own, own + 1), (own, own + 3)])
        .filter(|&(from, to)| to < 9 && (to == from + 3 || to % 3 > 0))
    {
        let ([x, y], end) = (corners[from], corners[to]);
        let length = (end[0] - x).hypot(end[1] - y);
        let [east, north] = [(end[0] - x) / length, (end[1] - y) / length];
        let at =
            |along: f64, aside: f64| [x + along * east - aside * north, y + along * north + aside * east];
        roads.push(line(&[[x, y], end], json!({})));
        let aside = dice.random_range(0.0..2.0);
        let course = match dice.random_bool(0.5) {
            true => vec![[x, y], at(5.0, aside), at(length - 5.0, aside), end],
            false => vec![[x, y], at(70.0, aside), at(120.0, 60.0), end],
        };
        match dice.random_range(0..4) {
            0 => roads.push(line(&course, json!({"class": "footway"}))),
            1 => ducts.push(line(&course, json!({}))),
            _ => {}
        }
    }
    let mut sites = vec![point(corners[4], json!({"id": "x", "source": 1}))];
    sites.extend((0..4).map(|own| {
        point(
            [(); 2].map(|()| dice.random_range(0.0..400.0)),
            json!({"id": format!("s{own}"), "protect": own % 3 < 2}),
        )
    }));
    let existing = (!ducts.is_empty()).then(|| layer(ducts));
    Town {
        roads: layer(roads),
        sites: layer(sites),
        existing,
        tariffs: Some("class,price\nfootway,0.8\n*,1\n"),
        ..Town::default()
    }
}

#[test]
fn no_spade_darkens_a_site_that_a_plan_calls_protected() {
    let mut safe = 0;
    for seed in 0..40 {
        let plan = doubled_village(seed).plan();
        safe += plan
            .those("kind", "site")
            .iter()
            .filter(|own| own["protect"] == true && own["exposed"] != true)
            .count();
        let all = cables(&plan);
        for leg in all
            .iter()
            .flat_map(|(_, course)| course.lines())
            .filter(|leg| Euclidean.distance(leg.start, leg.end) > 50.0)
        {
            let at = leg.start + leg.delta() * 0.4;
            assert_eq!(darkened(&plan, at.into(), 2.0), [""; 0], "seed {seed}, at {at:?}");
        }
        // So whoever builds a graph of `from` and `to` finds the rings.
        let ends = Vec::from_iter(
            all.iter().flat_map(|(own, _)| ["from", "to"].map(|name| own[name].as_str().unwrap())),
        );
        let is_loose =
            |end: &&&str| end.starts_with('#') && ends.iter().filter(|other| other == end).count() == 1;
        assert_eq!(ends.iter().find(is_loose), None, "seed {seed}");
    }
    assert!(safe > 100, "{safe}");
}
