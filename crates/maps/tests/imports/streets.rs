//! What is joined, priced, avoided and reported.

use crate::town::{Town, area, layer, line, lines, point, sites};
use gridwise_maps::{Budget, Rules};
use serde_json::{Value, json};

/// Two roads cross in the middle, and a third links their far ends. The sites are at their near ends.
fn crossing(shares_a_point: bool, second: Value) -> Town {
    let middle = shares_a_point.then_some([0.0, 0.0]);
    let through = |from, to| [from].into_iter().chain(middle).chain([to]).collect::<Vec<_>>();
    let roads = [
        line(&through([-300.0, 0.0], [300.0, 0.0]), json!({"class": "street"})),
        line(&through([0.0, -400.0], [0.0, 400.0]), second),
        line(&[[300.0, 0.0], [0.0, 400.0]], json!({"class": "track"})),
        line(&[[0.0, -400.0], [0.0, -450.0]], json!({"class": "street"})),
    ];
    Town { roads: layer(roads), sites: sites(&[[-300.0, 0.0], [0.0, -400.0]]), ..Town::default().all_roads() }
}

const ACROSS: f64 = 700.0;
const AROUND: f64 = 1900.0;

#[test]
fn roads_are_joined_where_they_meet_but_not_at_bridges() {
    crossing(true, json!({})).plan().assert_costs(ACROSS);
    crossing(true, json!({"bridge": "no"})).plan().assert_costs(ACROSS);
    for (shares_a_point, second, finding) in [
        (false, json!({}), "crossing"),
        (false, json!({"bridge": "yes"}), "bridge"),
        (true, json!({"bridge": "T"}), "bridge"),
        (true, json!({"tunnel": 1}), "bridge"),
        (true, json!({"layer": "2"}), "bridge"),
    ] {
        let plan = crossing(shares_a_point, second).plan();
        plan.assert_costs(AROUND);
        assert_eq!(plan.found(finding).len(), 1);
    }
}

#[test]
fn an_end_on_a_road_is_joined_and_one_beside_it_only_on_request() {
    let town = |gap: f64, snap| Town {
        roads: layer(
            [[[0.0, 0.0], [4000.0, 0.0]], [[100.0, gap], [100.0, 2000.0]]].map(|ends| line(&ends, json!({}))),
        ),
        sites: sites(&[[0.0, 0.0], [50.0, 0.0], [100.0, 2000.0]]),
        rules: Rules { snap, drops: 1, ..Rules::default() },
        ..Town::default().all_roads()
    };
    town(0.0, 0.0).plan().assert_costs(2100.0);
    town(4.0, 5.0).plan().assert_costs(2100.0);
    let apart = town(4.0, 0.0).plan();
    apart.assert_costs(50.0);
    assert_eq!(
        ["near_miss", "island", "unreachable"].map(|kind| apart.found(kind)),
        [["road 1"], ["road 2"], ["site 3"]]
    );
    assert_eq!(apart.those("status", "left_out").len(), 1);
}

#[test]
fn the_most_particular_tariff_holds_and_a_missing_one_is_the_dearest() {
    let town = |tariffs| Town {
        tariffs: Some(tariffs),
        ..crossing(true, json!({"highway": "lane", "surface": "cobbles"}))
    };
    town("class,surface,price\nlane,,2\nlane,cobbles,2.5\n*,,1").plan().assert_costs(300.0 + 400.0 * 2.5);
    let guessed = town("class;price\nstreet;0,5\ntrack;3\ndrop;3").plan();
    guessed.assert_costs(150.0 + 1200.0);
    assert_eq!(guessed.found("no_tariff"), ["road 2"]);
    assert_eq!(town("class,price\ntrack,never\n*,1").plan().found("forbidden"), ["road 3"]);
}

#[test]
fn nothing_new_is_laid_in_an_area_to_avoid_but_existing_cable_is_used_there() {
    let avoid = Some(layer([area([-20.0, 190.0], [20.0, 210.0], json!({}))]));
    let detour = line(&[[-300.0, 0.0], [-300.0, 400.0], [0.0, 400.0]], json!({}));
    let roads = layer([line(&[[-300.0, 0.0], [0.0, 0.0], [0.0, 400.0]], json!({})), detour]);
    let town = Town { roads, sites: sites(&[[0.0, 0.0], [0.0, 400.0]]), ..Town::default().all_roads() };
    town.plan().assert_costs(400.0);
    let town = Town { avoid, ..town };
    town.plan().assert_costs(1000.0);
    assert_eq!(town.plan().found("avoided"), ["road 1"]);
    let existing = Some(layer([line(&[[0.0, 100.0], [0.0, 350.0]], json!({}))]));
    Town { existing, ..town }.plan().assert_costs(150.0);
}

#[test]
fn cable_passes_through_a_point_only_on_request_and_never_through_a_building() {
    let roads = layer([
        line(&[[0.0, 0.0], [500.0, 0.0]], json!({})),
        line(&[[500.0, 0.0], [500.0, 60.0], [0.0, 60.0]], json!({})),
    ]);
    let with = |middle, transit| {
        let sites = layer([point([0.0, 0.0], json!({})), point([0.0, 60.0], json!({})), middle]);
        Town {
            roads: roads.clone(),
            sites,
            rules: Rules { longest_drop: 40.0, transit, ..Rules::default() },
            ..Town::default().all_roads()
        }
    };
    with(point([100.0, 30.0], json!({})), Rules::default().transit).plan().assert_costs(1090.0);
    with(point([100.0, 30.0], json!({})), true).plan().assert_costs(260.0);
    with(area([95.0, 25.0], [105.0, 35.0], json!({})), true).plan().assert_costs(1085.0);
}

#[test]
fn a_bad_road_is_reported_and_fails_nothing_else() {
    let shaped = |geometry| json!({"type": "Feature", "geometry": geometry, "properties": {}});
    let roads = [
        line(&[[0.0, 0.0], [100.0, 0.0]], json!({})),
        shaped(json!(null)),
        shaped(json!({"type": "LineString", "coordinates": [[9, 48]]})),
        shaped(json!({"type": "LineString", "coordinates": [[9, 48], [9, 480]]})),
        shaped(json!({"type": "LineString", "coordinates": "none"})),
        point([0.0, 0.0], json!({})),
        json!(7),
    ];
    let sites = "id,lat,lon,revenue\na,48,9,\na,48,9.001,\ne,9,48,".into();
    let plan = Town { roads: layer(roads), sites, ..Town::default().all_roads() }.plan();
    plan.assert_costs(74.6);
    let mut unreadable = plan.found("unreadable");
    unreadable.sort_unstable();
    assert_eq!(unreadable.join(","), "road 2,road 3,road 4,road 5,road 6,road 7");
    assert_eq!([plan.found("renamed"), plan.found("unreachable")], [["site a"], ["site e"]]);
}

#[test]
fn a_tariff_that_a_row_above_hides_is_asked_about_and_the_example_has_none() {
    let town = |tariffs| Town {
        tariffs: Some(tariffs),
        ..crossing(false, json!({"class": "track", "bridge": "yes", "setting": "town"}))
    };
    let warnings = |tariffs| town(tariffs).whole().import(&Budget::unlimited()).unwrap().warnings;
    let hidden = "class,bridge,price\ntrack,,2\n*,yes,9\n*,,1";
    assert!(
        warnings(hidden)[0].contains("row 3 (`bridge=yes`) never applies to a road that also fits row 2")
    );
    assert!(town(hidden).fault().contains("row 3 (`bridge=yes`) never applies"));
    assert_eq!(town(hidden).whole().plan().found("hidden_tariff").len(), 1);
    assert_eq!(warnings("class,price\ntrack,2\nTrack,3").len(), 1);
    assert!(warnings("class,bridge,price\ntrack,,2\n*,yes,9\ntrack,yes,9").is_empty());
    assert!(warnings("class,setting,bridge,price\n*,town,yes,9\ntrack,town,,2\n*,,,1").is_empty());
    let example = include_str!("../../../../examples/tariffs.csv");
    assert!(warnings(example).is_empty());
    town(example).plan().assert_costs(600.0 * 55.0 + 500.0 * 25.0 + 800.0 * 250.0);
}

#[test]
fn a_drop_across_a_river_is_reported_and_may_have_its_own_price() {
    let river = |properties| Some(layer([line(&[[-50.0, 10.0], [50.0, 10.0]], properties)]));
    let town = Town {
        roads: layer([
            line(&[[0.0, 0.0], [500.0, 0.0], [500.0, 60.0]], json!({})),
            line(&[[500.0, 60.0], [0.0, 60.0]], json!({})),
        ]),
        sites: sites(&[[0.0, 20.0], [200.0, -5.0]]),
        barriers: river(json!({"waterway": "river"})),
        ..Town::default().all_roads()
    };
    let plan = town.plan();
    plan.assert_costs(225.0);
    assert_eq!((plan.found("barrier"), plan.found("laid_across").len()), (vec!["site 1"], 1));
    assert_eq!(plan.those("crosses", "river").len(), 1);
    assert!(
        plan.map["notes"][0].as_str().unwrap().ends_with("cross a river, a railway or a forbidden road: 1.")
    );
    Town { tariffs: Some("class,crosses,price\ndrop,yes,3\n*,,1"), ..town.clone() }
        .plan()
        .assert_costs(265.0);
    let forbidden =
        Town { tariffs: Some("class,crosses,price\ndrop,river,never\n*,,1"), ..town.clone() }.plan();
    assert!(forbidden.cost > 300.0 && forbidden.found("laid_across").is_empty());
    let culvert = river(json!({"waterway": "river", "tunnel": "culvert"}));
    assert!(Town { barriers: culvert, ..town }.plan().found("barrier").is_empty());
}

#[test]
fn each_island_with_an_exchange_is_served_from_its_own() {
    let roads = layer([0.0, 5000.0, 10_000.0].map(|north| line(&[[0.0, north], [300.0, north]], json!({}))));
    let site = |at, source| point(at, json!({"source": source}));
    let sites = [
        site([0.0, 10.0], 1),
        site([200.0, 5.0], 0),
        site([0.0, 5010.0], 1),
        site([100.0, 5005.0], 0),
        site([0.0, 10_005.0], 0),
    ];
    let town = Town { roads, sites: layer(sites), ..Town::default().all_roads() };
    let plan = town.plan();
    plan.assert_costs(330.0);
    assert_eq!((plan.those("status", "served").len(), plan.found("unreachable")), (4, vec!["site 5"]));
    // Each exchange's own drop ends within reach of its site, which the cable then never comes to from outside.
    Town { rules: Rules { reach: Some(250.0), ..Rules::default() }, ..town }.plan().assert_costs(20.0);
}

#[test]
fn a_plan_that_may_lie_anywhere_needs_no_edges_inside_the_circles() {
    let streets = (0..20).map(|at| f64::from(at) * 40.0).flat_map(|at| {
        [0, 1].map(|axis| {
            line(
                &Vec::from_iter(
                    (0..20).map(|step| f64::from(step) * 40.0).map(|step| [[at, step], [step, at]][axis]),
                ),
                json!({}),
            )
        })
    });
    let roads = layer(streets);
    let edges = |revenue: Value| {
        let sites = (0..400).map(|at| {
            point([at % 20, at / 20].map(|at| f64::from(at) * 38.0 + 7.0), json!({"revenue": revenue}))
        });
        let town = Town {
            roads: roads.clone(),
            sites: layer(sites),
            rules: Rules { reach: Some(50.0), ..Rules::default() },
            ..Town::default().all_roads()
        };
        town.import(&Budget::unlimited()).unwrap().file.matches("\nE ").count()
    };
    assert_eq!(edges(json!(500)), edges(json!(null)));
}

#[test]
fn with_no_exchange_the_plan_may_lie_on_loose_cable_though_a_road_is_nearer() {
    let town = Town {
        roads: lines(&[&[[0.0, 0.0], [1000.0, 0.0]]]),
        sites: sites(&[[0.0, 30.0], [1000.0, 30.0]]),
        existing: Some(lines(&[&[[0.0, 70.0], [1000.0, 70.0]]])),
        ..Town::default().all_roads()
    };
    let plan = town.plan();
    plan.assert_costs(80.0);
    plan.what_if(json!({"reach": 50})).assert_costs(0.0);
    // It is of no use if one site cannot get to it.
    Town { sites: sites(&[[0.0, 30.0], [1000.0, 30.0], [500.0, -990.0]]), ..town }
        .plan()
        .assert_costs(2050.0);
}

#[test]
fn sites_that_a_variant_cuts_off_keep_all_their_roads() {
    let road = |polyline: &[[f64; 2]], class| line(polyline, json!({"class": class}));
    let roads = layer([
        road(&[[0.0, 0.0], [1000.0, 0.0]], "street"),
        road(&[[1000.0, 0.0], [3000.0, 0.0]], "causeway"),
        road(&[[1000.0, 0.0], [1000.0, 60.0], [3000.0, 60.0]], "causeway"),
        road(&[[3000.0, 0.0], [4000.0, 0.0]], "street"),
        road(&[[3000.0, 60.0], [4000.0, 60.0]], "track"),
    ]);
    for revenue in [json!(null), json!(5000)] {
        let poor = [0.0, 100.0, 200.0].map(|east| point([east, 10.0], json!({"revenue": 100})));
        let rich = [3000.0, 4000.0].map(|east| point([east, 20.0], json!({"revenue": revenue})));
        let (sites, tariffs) = (layer(poor.into_iter().chain(rich)), Some("class,price\ntrack,0.1\n*,1"));
        let old = Town { roads: roads.clone(), sites, tariffs, ..Town::default().all_roads() }.plan();
        old.assert_costs(480.0);
        old.what_if(json!({"tariff": ["causeway=never"]})).assert_costs(480.0);
    }
}

#[test]
fn to_forbid_a_road_that_the_plan_does_not_use_costs_nothing_though_it_parts_the_map() {
    let road = |polyline: &[[f64; 2]], class| line(polyline, json!({"class": class}));
    let roads = layer([
        road(&[[0.0, 0.0], [1000.0, 0.0]], "street"),
        road(&[[0.0, 60.0], [1000.0, 60.0]], "track"),
        road(&[[500.0, 0.0], [500.0, 60.0]], "lane"),
    ]);
    let (sites, tariffs) = (sites(&[[0.0, 20.0], [1000.0, 20.0]]), Some("class,price\ntrack,0.1\n*,1"));
    let old = Town { roads, sites, tariffs, ..Town::default().all_roads() }.plan();
    old.assert_costs(180.0);
    old.what_if(json!({"tariff": ["lane=never"]})).assert_costs(180.0);
}

#[test]
fn a_street_that_is_drawn_once_for_each_direction_is_one_road() {
    let plan = |back: &[&str], sites_at: &[[f64; 2]], rules| {
        let streets = [
            ([0.0, 0.0], [1000.0, 0.0], "no"),
            ([1000.0, 0.0], [1100.0, 0.0], "yes"),
            ([1100.0, 0.0], [3000.0, 0.0], "no"),
            ([3000.0, 5.0], [3000.0, 500.0], "no"),
        ];
        let drawn = |(from, to, bridge)| {
            let road = |ends: [_; 2], class| line(&ends, json!({"class": class, "bridge": bridge}));
            Vec::from_iter(
                back.iter().map(|&class| road([to, from], class)).chain([road([from, to], "street")]),
            )
        };
        Town {
            roads: layer(streets.map(drawn).concat()),
            sites: sites(sites_at),
            rules,
            ..Town::default().all_roads()
        }
        .plan()
    };
    for class in ["street", "footway"] {
        plan(&[class], &[[900.0, 0.0], [1300.0, 0.0]], Rules::default()).assert_costs(400.0);
    }
    let houses = [[100.0, 10.0], [333.0, -10.0], [517.0, 10.0], [800.0, 10.0], [3010.0, 400.0]];
    plan(&["street"], &houses, Rules { drops: 1, snap: 6.0, ..Rules::default() }).assert_costs(3350.0);
}

#[test]
fn two_bridges_that_fork_where_two_roads_meet_are_joined_to_them() {
    let (fork, left, right) = ([0.0, 0.0], [-300.0, 400.0], [300.0, 400.0]);
    let bridges = [left, right].map(|end| line(&[fork, end], json!({"bridge": "yes"})));
    let roads = [&[[-300.0, 0.0], fork][..], &[fork, [900.0, 0.0], [900.0, 400.0], right]];
    let roads = layer(roads.map(|road| line(road, json!({}))).into_iter().chain(bridges));
    let plan = Town { roads, sites: sites(&[[-300.0, 0.0], right]), ..Town::default().all_roads() }.plan();
    plan.assert_costs(800.0);
    assert!(plan.found("bridge").is_empty());
}

#[test]
fn a_bridge_that_runs_on_over_a_bend_is_not_joined_to_it() {
    let (west, bend, east) = ([-300.0, 0.0], [0.0, 0.0], [300.0, 0.0]);
    let road = [[-300.0, -400.0], bend, [300.0, -400.0], east];
    for bridges in [&[&[west, bend, east][..]][..], &[&[west, bend], &[bend, east]]] {
        let bridges = bridges.iter().map(|own| line(own, json!({"bridge": "yes"})));
        let roads = layer(
            [&road[..], &[[-400.0, 0.0], west]].map(|own| line(own, json!({}))).into_iter().chain(bridges),
        );
        Town { roads, sites: sites(&[[-400.0, 0.0], road[0]]), ..Town::default().all_roads() }
            .plan()
            .assert_costs(2100.0);
    }
}

#[test]
fn two_bridges_that_leave_a_road_on_either_side_are_joined_to_it() {
    let (fork, north, south) = ([0.0, 0.0], [0.0, 400.0], [0.0, -400.0]);
    let bridges = [north, south].map(|end| line(&[fork, end], json!({"bridge": "yes"})));
    let roads = [&[[-300.0, 0.0], fork][..], &[fork, [900.0, 0.0], [900.0, 400.0], north]];
    let roads = layer(roads.map(|road| line(road, json!({}))).into_iter().chain(bridges));
    let plan = Town { roads, sites: sites(&[[-300.0, 0.0], north]), ..Town::default().all_roads() }.plan();
    known::fails("forked-bridges-pass-over-their-junction", "it goes round", || {
        assert!(plan.cost < 701.0, "it goes round");
    });
    assert_eq!(plan.found("bridge").len(), 1);
}

#[test]
fn a_road_costs_the_same_when_it_is_cut_where_it_crosses_another() {
    let (south, crossing, north) = ([0.0, -400.0], [0.0, 0.1], [0.0, 400.0]);
    let round: &[_] = &[[-300.0, 0.0], [900.0, 0.0], [900.0, 400.0], north];
    let [whole, cut] =
        [&[round, &[south, crossing, north]][..], &[round, &[south, crossing], &[crossing, north]]]
            .map(crate::town::lines)
            .map(|roads| {
                Town { roads, sites: sites(&[[-300.0, 0.0], north]), ..Town::default().all_roads() }
                    .plan()
                    .cost
            });
    known::fails("a-cut-beside-another-line-joins-the-two", "the cut joins", || {
        assert!((whole - cut).abs() < 1.0, "the cut joins them");
    });
}
