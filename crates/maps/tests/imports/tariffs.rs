//! A row prices what it names, all of that, and nothing else. One that prices nothing is reported.

use crate::town::{Town, layer, line, lines, sites};
use gridwise_maps::{Budget, Rules};
use serde_json::{Value, json};

/// A road of 100 m and two drops of 10 m.
fn street(tags: Value, tariffs: &'static str) -> Town {
    let (roads, sites) =
        (layer([line(&[[0.0, 0.0], [100.0, 0.0]], tags)]), sites(&[[0.0, 10.0], [100.0, 10.0]]));
    Town { roads, sites, tariffs: Some(tariffs), ..Town::default() }
}

#[test]
fn a_row_prices_what_it_names() {
    let main = || json!({"class": "main"});
    for (tags, tariffs, cost) in [
        (main(), "class,price\nother,1\ndrop,0\n*,5", 500.0),
        (main(), "class,price\nother,1\ndrop,0\nside,5", 100.0),
        (json!({"class": "N"}), "class,price\nF,1\nN,5\ndrop,0", 500.0),
        (json!({"zone": "N"}), "class,zone,price\n*,F,1\n*,N,5\ndrop,,0", 500.0),
        (json!({"toll": true}), "class,toll,price\n*,Y,5\ndrop,,0\n*,,7", 500.0),
        (main(), "class,bridge,price\nmain,no,5\ndrop,no,0\n*,,7", 500.0),
        (json!({"État": "PAVÉ"}), "class,État,price\n*,pavé,5\ndrop,,0\n*,,7", 500.0),
        (main(), "class,price,notes\nmain,5,new rate\ndrop,0,\n*,7,", 500.0),
        (main(), "class,crosses,price\ndrop,no,5\ndrop,yes,9\n*,,0", 100.0),
        (json!({"kerb": "high"}), "class,kerb,price\n*,drop,1\ndrop,,5\n*,,0", 100.0),
        (json!({"width": 2.5}), "class;width;price\n*;2,5;5\ndrop;;0\n*;;7", 500.0),
        (json!({"surface_ty": "sett"}), "class,surface_type,price\n*,sett,5\ndrop,,0\n*,,7", 500.0),
        (json!({"kind": "lane"}), "kind,price\nlane,0\ndrop,5\n*,9", 100.0),
    ] {
        assert!((street(tags, tariffs).whole().plan().cost - cost).abs() < 0.2, "{tariffs}");
    }
}

#[test]
fn a_row_that_prices_nothing_is_reported_and_a_sheet_that_cannot_be_meant_is_refused() {
    let town = |tariffs| street(json!({"class": "main"}), tariffs);
    assert_eq!(town("class,price\nmian,5\n*,1").whole().plan().found("unused_tariff").len(), 1);
    let warnings = town("class,Bemerkung,price\nmain,neu,5\nmain,,1")
        .whole()
        .import(&Budget::unlimited())
        .unwrap()
        .warnings;
    assert!(warnings[0].contains("No road has the attribute `bemerkung`"));
    assert!(town("class,price,price_2025\nmain,5,6\n*,1,2").fault().contains("`price_2025`"));
    assert!(town("class,price,cost\nmain,5,6").fault().contains("a second price"));
}

#[test]
fn existing_cable_is_priced_by_the_rows_that_name_it() {
    let existing = Some(layer([line(&[[0.0, 0.0], [100.0, 0.0]], json!({"owner": "them"}))]));
    let cost = |tariffs| {
        Town { existing: existing.clone(), ..street(json!({}), tariffs) }.whole().plan().cost.round()
    };
    assert_eq!(cost("class,owner,price\nexisting,them,2\ndrop,,0\n*,,9"), 200.0);
    assert_eq!(cost("class,duct,price\n*,existing,2\ndrop,,0\n*,,9"), 0.0);
}

#[test]
fn nothing_is_laid_across_a_railway_that_the_tariffs_forbid() {
    let rail = |tags| line(&[[-50.0, 10.0], [200.0, 10.0]], tags);
    let (plain, stream) = (
        rail(json!({"railway": "rail"})),
        line(&[[-50.0, 20.0], [50.0, 20.0]], json!({"waterway": "stream"})),
    );
    let usual = "class,crosses,price\ndrop,railway,never\n*,,1";
    let town = |barriers, tariffs| Town {
        roads: lines(&[&[[0.0, 0.0], [100.0, 0.0], [100.0, 100.0]]]),
        sites: sites(&[[0.0, 0.0], [0.0, 30.0]]),
        barriers: Some(layer(barriers)),
        tariffs: Some(tariffs),
        ..Town::default()
    };
    for (barriers, tariffs) in [
        (vec![stream, plain.clone()], usual),
        (vec![rail(json!({"fclass": "rail", "layer": -1, "bridge": "F", "tunnel": "F"}))], usual),
        (vec![rail(json!({"name": "Main line"}))], usual),
        (vec![rail(json!({"kind": "railroad"}))], usual),
        (
            vec![rail(json!({"railway": "rail", "waterway": "river"}))],
            "class,crosses,price\ndrop,river,never\n*,,1",
        ),
        (
            vec![rail(json!({"railway": "none", "waterway": "river"}))],
            "class,crosses,price\ndrop,river,never\n*,,1",
        ),
        (vec![plain.clone()], "class,crosses,price\ndrop,,1\n*,railway,never\n*,,1"),
        (vec![plain.clone()], "class,crosses,price\ndrop,yes,1\ndrop,railway,never\n*,,1"),
    ] {
        assert!(town(barriers, tariffs).plan().cost > 200.0, "{tariffs}");
    }
    let roads = lines(&[
        &[[0.0, 0.0], [0.0, 6.0]],
        &[[0.0, 14.0], [0.0, 100.0], [100.0, 100.0], [100.0, 0.0], [0.0, 0.0]],
    ]);
    let rules = Rules { snap: 10.0, ..Rules::default() };
    assert!(Town { roads, rules, ..town(vec![plain], usual) }.plan().cost > 200.0);
}

#[test]
fn costs_that_cannot_be_added_are_refused_before_any_are() {
    let road = |from: f64, class| line(&[[from, 0.0], [from + 700.0, 0.0]], json!({"class": class}));
    let town = Town {
        roads: layer([road(0.0, "street"), road(700.0, "motorway"), road(1400.0, "street")]),
        sites: "lat,lon,revenue\n48,9.005,100\n48,9.025,100".into(),
        tariffs: Some("class,price\nduct,0.000001\nmotorway,1000000000\n*,50"),
        rules: Rules { reach: Some(50.0), ..Rules::default() },
        ..Town::default().all_roads()
    };
    assert!(town.fault().contains("too large to add up"));
}

#[test]
fn a_variant_has_the_links_of_a_new_import_and_a_new_row_holds() {
    let ends = [[0.0, 0.0], [0.0, 205.0]];
    let roads = layer([
        line(&[ends[0], [0.0, 100.0]], json!({"bridge": "yes", "class": "street"})),
        line(&[[0.0, 100.0], [0.0, 200.0]], json!({"class": "street"})),
        line(&[[0.0, 200.0], [400.0, 200.0], [400.0, 205.0]], json!({"class": "track"})),
        line(&[[400.0, 205.0], ends[1], [-90.0, 205.0]], json!({"class": "street"})),
        line(&[ends[0], [0.0, -9.0]], json!({"class": "street"})),
    ]);
    let (sites, rules) =
        (sites(&[ends[0], [-90.0, 205.0]]), Rules { snap: 6.0, drops: 1, ..Rules::default() });
    let old = Town {
        roads,
        sites,
        rules,
        tariffs: Some("class,price\nstreet,1\ntrack,1\ndrop,1\n*,never"),
        ..Town::default()
    }
    .plan();
    old.what_if(json!({"tariff": ["track=never"]})).assert_costs(295.0);
    old.what_if(json!({"tariff": ["bridge:yes=2"]})).assert_costs(old.cost + 100.0);
    assert!(old.variant(json!({"tariff": ["crosses:river=9"]})).err().unwrap().contains("no such"));
}

#[test]
fn the_budget_is_asked_at_every_row() {
    let rows = (0..999).map(|row| format!("\n{row},{row}")).collect::<String>();
    let (town, looks) = (street(json!({}), format!("class,price{rows}").leak()), std::cell::Cell::new(0));
    let grant = |_| {
        looks.update(|looks| looks + 1);
        true
    };
    town.whole().import(&Budget::new(&grant)).unwrap();
    assert!(looks.get() > 999);
}

#[test]
fn a_heading_is_paid_for_in_every_row() {
    let rows = (0..100).map(|row| format!("\n2,{row}")).collect::<String>();
    let town = |length| street(json!({}), format!("price,{}{rows}\n", "x".repeat(length)).leak());
    let grant = |bytes| bytes < 64 << 20;
    assert!(town(1).import(&Budget::new(&grant)).is_ok());
    assert!(
        town(1 << 20).import(&Budget::new(&grant)).is_err_and(|error| error.to_string().contains("memory"))
    );
}

#[test]
fn no_row_is_turned_off_by_what_may_be_a_remark() {
    let town = |tariffs| street(json!({"class": "main"}), tariffs);
    for tariffs in [
        "class,Bemerkung,price\nmain,neu,5\n*,,1",
        "class,price,why\ndrop,5,by hand\nmain,1,\nside,9,",
        "class,price,why\n*,5,all others\nside,1,\nmain,1,",
        "class,price,why\nmain,never,listed\n*,1,",
    ] {
        assert!(town(tariffs).fault().contains("A column of remarks is called `comment`"), "{tariffs}");
    }
    for tariffs in [
        "class,zone,price\nmain,old town,5\nmain,,1\n*,,1",
        "class,zone,price\n*,old town,5\n*,,1",
        "class,protected,price\n*,yes,never\nmain,,1\ndrop,,1",
    ] {
        assert!(town(tariffs).fault().contains("--as-written"), "{tariffs}");
        town(tariffs).whole().plan().assert_costs(120.0);
    }
    for tariffs in [
        "class,zone,price\nside,old town,5\nmain,,1\n*,,1",
        "class,surface,price\nmain,sett,5\n*,,1",
        "class,owner,price\nexisting,them,5\n*,,1",
        "kind,price\nexisting,5\ndrop,1\n*,1",
    ] {
        town(tariffs).plan().assert_costs(120.0);
    }
}

#[test]
fn a_new_price_beats_the_rows_that_only_spell_out_the_usual_case() {
    let river = Some(layer([line(&[[-20.0, 5.0], [20.0, 5.0]], json!({"waterway": "river"}))]));
    for (tariffs, change, cost) in [
        ("class,crosses,price\ndrop,no,1\ndrop,yes,1\n*,,1", "drop=5", 160.0),
        ("class,crosses,price\n*,no,1\n*,,1", "drop=5", 200.0),
        ("class,crosses,price\ndrop,yes,1\n*,,1", "crosses:yes=2", 130.0),
        ("class,crosses,price\ndrop,river,1\n*,,1", "crosses:river=2", 130.0),
        ("class,bridge,price\nmain,no,1\nmain,yes,9\n*,,1", "main=2", 220.0),
    ] {
        let old = Town { barriers: river.clone(), ..street(json!({"class": "main"}), tariffs) }.plan();
        assert!((old.what_if(json!({"tariff": [change]})).cost - cost).abs() < 0.2, "{change}: {tariffs}");
    }
}

#[test]
fn a_class_is_forbidden_with_its_exceptions_and_repriced_with_a_word_of_them() {
    let roads = layer([
        line(&[[0.0, 0.0], [100.0, 0.0]], json!({"class": "track", "surface": "asphalt"})),
        line(&[[100.0, 0.0], [900.0, 0.0]], json!({"class": "track"})),
        line(&[[0.0, 0.0], [0.0, -200.0], [100.0, -200.0], [100.0, 0.0]], json!({"class": "main"})),
        line(&[[0.0, -200.0], [0.0, -300.0]], json!({"class": "main"})),
    ]);
    let old = Town { roads, ..street(json!({}), "class,surface,price\ntrack,asphalt,0.5\n*,,1").all_roads() }
        .plan();
    assert!(old.what_if(json!({"tariff": ["track=never"]})).billed("track", "metres") == 0.0);
    assert!(old.variant(json!({"tariff": ["track=3"]})).unwrap().words.contains("but for row 2"));
}

#[test]
fn a_road_that_lists_several_values_costs_what_the_dearest_does() {
    let tariffs = "class,surface,price\n*,sett,7\nlane,,2\nmain,,5\nlane;path,,3\nfast,,never\ndrop,,0\n*,,1";
    for (tags, cost) in [
        (json!({"highway": "lane;main"}), 500.0),
        (json!({"highway": ["main", "lane"]}), 500.0),
        (json!({"highway": "['path', 'lane']"}), 200.0),
        (json!({"class": "(2:path,lane)"}), 200.0),
        (json!({"class": "lane;path"}), 300.0),
        (json!({"class": "lane", "surface": "asphalt; sett"}), 700.0),
    ] {
        street(tags, tariffs).whole().plan().assert_costs(cost);
    }
    assert!(street(json!({"highway": ["lane", "fast"]}), tariffs).fault().contains("forbid"));
    let old = street(json!({"highway": "path;track"}), tariffs).whole().plan();
    old.what_if(json!({"tariff": ["track=4"]})).assert_costs(400.0);
    old.what_if(json!({"tariff": ["track=0.5"]})).assert_costs(100.0);
}

#[test]
fn a_class_that_no_row_is_for_does_not_hide_the_highway() {
    let town =
        |class| street(json!({"class": class, "highway": "main"}), "class,price\nmain,5\nB,2\ndrop,0\n*,1");
    town("A").plan().assert_costs(500.0);
    town("B").plan().assert_costs(200.0);
    town("A").plan().what_if(json!({"tariff": ["main=3"]})).assert_costs(300.0);
    let nodes = [[0.0, 0.0], [100.0, 0.0]].map(crate::town::degrees);
    let ways = [(vec![0, 1], vec![["highway", "main"], ["class", "B"]])];
    Town { roads: crate::files::extract(&nodes, &ways, "DenseNodes"), ..town("B") }
        .plan()
        .assert_costs(500.0);
}

#[test]
fn a_road_that_is_only_proposed_is_none_in_any_format() {
    let town = |tags, tariffs| {
        let round = line(&[[0.0, 0.0], [0.0, -200.0], [100.0, -200.0], [100.0, 0.0]], json!({}));
        Town { roads: layer([round, line(&[[0.0, 0.0], [100.0, 0.0]], tags)]), ..street(json!({}), tariffs) }
    };
    for (tags, tariffs, is_used) in [
        (json!({"highway": "proposed"}), "class,price\n*,1", false),
        (json!({"highway": ["path", "abandoned"]}), "class,price\n*,1", false),
        (json!({"highway": "proposed"}), "class,price\nproposed,1\n*,1", true),
        (json!({"highway": "proposed"}), "highway,price\nproposed,1\n*,1", true),
        (json!({"class": "planned"}), "class,price\n*,1", true),
    ] {
        assert_eq!(town(tags.clone(), tariffs).plan().found("unbuilt").is_empty(), is_used, "{tags}");
    }
}

#[test]
fn to_forbid_all_crossings_forbids_those_that_have_a_row_of_their_own() {
    let barriers = Some(layer([
        line(&[[-50.0, 10.0], [200.0, 10.0]], json!({"waterway": "river"})),
        line(&[[-50.0, -50.0], [200.0, -50.0]], json!({"railway": "rail"})),
    ]));
    let old = Town {
        roads: lines(&[&[[0.0, 0.0], [100.0, 0.0]], &[[100.0, 0.0], [100.0, 30.0], [50.0, 30.0]]]),
        sites: sites(&[[0.0, 0.0], [0.0, 30.0]]),
        barriers,
        tariffs: Some("class,crosses,price\ndrop,river,2\n*,,1"),
        ..Town::default()
    }
    .plan();
    old.assert_costs(60.0);
    assert!(old.what_if(json!({"tariff": ["crosses:yes=never"]})).cost > 100.0);
}
