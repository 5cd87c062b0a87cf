//! One more cable, or one more road, should never raise the optimum. These are the ways in which it did, or still does.

use crate::town::{Metres, Town, layer, line, lines, point};
use gridwise_maps::Rules;
use serde_json::json;

const STREET: &[Metres] = &[[0.0, 0.0], [1000.0, 0.0]];
const PAGE: &str = "a-nearer-line-takes-a-drop-away";

/// With an exchange where the street begins, and one drop for each site. A metre of `dear` costs 100.
fn town(roads: &[(&str, &[Metres])], places: &[Metres], cables: &[&[Metres]]) -> Town {
    let roads = roads.iter().map(|(class, polyline)| line(polyline, json!({"class": class})));
    let sites = places.iter().map(|&at| point(at, json!({})));
    Town {
        roads: layer(roads.chain([line(STREET, json!({}))])),
        sites: layer(sites.chain([point([0.0, 0.0], json!({"source": true}))])),
        existing: Some(lines(cables)),
        tariffs: Some("class,price\ndear,100\n*,1"),
        rules: Rules { drops: 1, ..Rules::default() },
        ..Town::default().whole()
    }
}

#[track_caller]
fn assert_no_dearer(less: Town, more: Town) {
    let [less, more] = [less, more].map(|town| town.plan().cost);
    assert!(more <= less + 0.1, "the optimum rose from {less} to {more}");
}

#[test]
fn a_cable_takes_the_place_of_no_other() {
    let good: &[Metres] = &[[0.0, 0.0], [500.0, 30.0]];
    let nearer: &[Metres] = &[[510.0, 50.0], [1000.0, 0.0]];
    assert_no_dearer(town(&[], &[[500.0, 50.0]], &[good]), town(&[], &[[500.0, 50.0]], &[good, nearer]));
    // Nor if it is over 100 m nearer.
    let nearer: &[Metres] = &[[510.0, 250.0], [1000.0, 0.0]];
    assert_no_dearer(town(&[], &[[500.0, 250.0]], &[good]), town(&[], &[[500.0, 250.0]], &[good, nearer]));
}

#[test]
fn a_cable_that_leads_to_an_island_takes_no_drop_to_the_street_away() {
    for (north, reach) in [(60.0, None), (300.0, None), (300.0, Some(30.0))] {
        let island: &[Metres] = &[[100.0, north], [900.0, north]];
        let town = |cables| {
            let town = town(&[("dear", island)], &[[100.0, north + 10.0]], cables);
            Town { rules: Rules { reach, ..town.rules }, ..town }
        };
        let cable: &[Metres] = &[[900.0, 0.0], [900.0, north]];
        assert_no_dearer(town(&[]), town(&[cable]));
    }
}

#[test]
fn a_cable_that_ends_on_a_road_does_not_make_two_roads_of_it() {
    let bent: &[Metres] = &[[900.0, 0.0], [900.0, 90.0], [100.0, 90.0], [100.0, 70.0], [800.0, 70.0]];
    let town = |cables| Town {
        rules: Rules { drops: 2, ..Rules::default() },
        ..town(&[("dear", bent)], &[[500.0, 79.0]], cables)
    };
    assert_no_dearer(town(&[]), town(&[&[[100.0, 90.0], [50.0, 140.0]]]));
}

#[test]
fn cable_may_still_pass_through_a_site_that_a_cable_comes_within_reach_of() {
    let far: &[Metres] = &[[1000.0, 0.0], [1000.0, 100.0], [100.0, 100.0]];
    let town = |cables| Town {
        rules: Rules { reach: Some(20.0), transit: true, ..Rules::default() },
        ..town(&[("lane", far)], &[[100.0, 50.0], [300.0, 110.0]], cables)
    };
    assert_no_dearer(town(&[]), town(&[&[[110.0, 55.0], [1000.0, 55.0]]]));
}

#[test]
fn a_nearer_road_takes_no_drop_away() {
    known::fails(PAGE, "the optimum rose", || {
        let track: &[Metres] = &[[1000.0, 0.0], [1000.0, 290.0], [0.0, 290.0]];
        let site = [[0.0, 300.0]];
        assert_no_dearer(town(&[], &site, &[]), town(&[("track", track)], &site, &[]));
    });
}

#[test]
fn a_cable_to_a_nearer_island_takes_no_drop_to_another_away() {
    known::fails(PAGE, "the optimum rose", || {
        let roads: [(_, &[Metres]); 2] =
            [("lane", &[[0.0, 700.0], [900.0, 700.0]]), ("dear", &[[500.0, 890.0], [1000.0, 890.0]])];
        let cables: [&[Metres]; 2] = [&[[0.0, 0.0], [0.0, 700.0]], &[[1000.0, 0.0], [1000.0, 890.0]]];
        let site = [[500.0, 900.0]];
        assert_no_dearer(town(&roads, &site, &cables[..1]), town(&roads, &site, &cables));
    });
}

#[test]
fn a_drop_round_a_rivers_end_takes_no_straight_one_away() {
    let beyond: &[Metres] = &[[1000.0, 0.0], [1000.0, 150.0], [0.0, 150.0]];
    let river_ending_at = |east| Town {
        barriers: Some(layer([line(&[[-100.0, 140.0], [east, 140.0]], json!({"waterway": "river"}))])),
        tariffs: Some("class,crosses,price\ndrop,river,never\ndear,,100\n*,,1"),
        rules: Rules::default(),
        ..town(&[("dear", beyond)], &[[500.0, 131.0]], &[])
    };
    river_ending_at(1100.0).plan().assert_costs(631.0);
    assert_no_dearer(river_ending_at(1100.0), river_ending_at(505.0));
    // Nor does it take the place of one.
    let with_one_drop = Town { rules: Rules { drops: 1, ..Rules::default() }, ..river_ending_at(505.0) };
    with_one_drop.plan().assert_costs(631.0);
}

#[test]
fn a_road_that_is_cut_in_two_takes_no_drop_away() {
    let bent: &[Metres] = &[[900.0, 0.0], [900.0, 90.0], [100.0, 90.0], [100.0, 70.0], [800.0, 70.0]];
    let town = |roads: &[(&str, &[Metres])]| Town {
        rules: Rules { drops: 2, ..Rules::default() },
        ..town(roads, &[[500.0, 79.0]], &[])
    };
    town(&[("dear", bent)]).plan().assert_costs(579.0);
    town(&[("dear", &bent[..3]), ("dear", &bent[2..])]).plan().assert_costs(579.0);
}
