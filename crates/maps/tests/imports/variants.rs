//! What if, along roads.

use crate::town::{Metres, Solved, Town, area, degrees, layer, line, lines, point, sites};
use gridwise_maps::Rules;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;

fn place(at: Metres) -> String {
    format!("{},{}", degrees(at)[1], degrees(at)[0])
}

/// Bent streets round nine blocks, with a pond, a stream and a surveyed cable. `site` gives each its properties.
fn suburb(seed: u64, site: impl Fn(usize, f64) -> serde_json::Value) -> Town {
    let mut dice = Pcg64Mcg::seed_from_u64(seed);
    let mut roads = Vec::new();
    for [along, across] in
        (0..3).flat_map(|along| (0..4).map(move |across| [along, across].map(|at| f64::from(at) * 100.0)))
    {
        for turn in [|[x, y]: Metres| [x, y], |[x, y]: Metres| [y, x]] {
            let polyline = [
                [along, across],
                [along + 50.0, across + dice.random_range(-15.0..15.0)],
                [along + 100.0, across],
            ];
            roads.push(line(
                &polyline.map(turn),
                json!({"class": (["lane", "street"][dice.random_range(0..2)])}),
            ));
        }
    }
    let sites = (0..7).map(|id| {
        point([(); 2].map(|()| dice.random_range(0.0..300.0)), site(id, dice.random_range(0..300).into()))
    });
    Town {
        roads: layer(roads),
        sites: layer(sites),
        tariffs: Some("class,crosses,price\nlane,,1\ndrop,yes,9\n*,,2"),
        existing: Some(layer([line(&[[30.0, 4.0], [170.0, 96.0]], json!({}))])),
        avoid: Some(layer([area([220.0, 120.0], [280.0, 180.0], json!({}))])),
        barriers: Some(layer([line(&[[0.0, 230.0], [300.0, 270.0]], json!({}))])),
        ..Town::default().all_roads()
    }
}

#[test]
fn a_variant_is_what_an_import_of_changed_files_would_be() {
    for seed in 0..20 {
        let usual = |id, revenue: f64| json!({"revenue": (id > 0).then_some(revenue)});
        let (town, reach) = (suburb(seed, usual), Rules { reach: Some(40.0), ..Rules::default() });
        let old = town.plan();
        let skipped = |id, revenue: f64| json!({"revenue": (id > 0).then_some(revenue), "serve": id != 3});
        for (change, changed) in [
            (json!({"reach": 40}), Town { rules: reach, ..town.clone() }),
            (
                json!({"tariff": ["street=3.5", "lane=0.5"]}),
                Town {
                    tariffs: Some("class,crosses,price\nlane,,0.5\ndrop,yes,9\n*,,2\nstreet,,3.5"),
                    ..town.clone()
                },
            ),
            (json!({"revenue_factor": 1.5}), suburb(seed, |id, revenue| usual(id, 1.5 * revenue))),
            (json!({"site": ["4=skip"]}), suburb(seed, skipped)),
        ] {
            let [variant, anew] = [old.what_if(change.clone()), changed.plan()];
            // Free cable makes ties, so the plans may differ. The problems may not.
            let problem = |file: &str| file[file.rfind("SECTION Graph").unwrap()..].to_owned();
            assert_eq!(problem(&variant.file), problem(&anew.file), "seed {seed}: {change}");
            assert_eq!(
                variant.billed("total", "cost"),
                anew.billed("total", "cost"),
                "seed {seed}: {change}"
            );
            assert_eq!(variant.cost, anew.cost, "seed {seed}: {change}");
        }
        // A site in the pond has no drop. Once a reach has taken it in, it stays.
        let (near, back) = (old.what_if(json!({"reach": 40})), json!({"reach": 0}));
        let taken_in = old
            .those("status", "left_out")
            .into_iter()
            .filter(|site| near.those("site", site["site"].as_str().unwrap())[0]["status"] != "left_out");
        match taken_in.map(|site| site["revenue"].as_f64()).sum::<Option<f64>>() {
            Some(forgone) => assert!((near.what_if(back).cost - old.cost - forgone).abs() < 1e-6),
            None => assert!(near.variant(back).unwrap().imported.obstacle.is_some()),
        }
        assert!(old.variant(json!({"tariff": ["lame=3"]})).err().unwrap().contains("no such road"));
        let added = old.what_if(json!({"site": [format!("new@{}", place([310.0, 310.0]))]}));
        assert!(added.cost > old.cost && added.those("name", "new")[0]["served"] == true);
    }
}

/// Two sites on the south side of a block.
fn block(rules: Rules, revenue: Option<f64>) -> Solved {
    let corners = [[0.0, 0.0], [400.0, 0.0], [400.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let sides = corners.windows(2).map(|side| line(side, json!({"name": "Ring"})));
    let spurs = [[0.0, -50.0], [400.0, 350.0]]
        .map(|x| line(&[[x[0], 300.0], [x[0] + x[1].signum() * 50.0, 300.0]], json!({})));
    let sites =
        [[100.0, -10.0], [300.0, -10.0], [200.0, 310.0]].into_iter().zip([revenue, revenue, Some(1.0)]);
    let sites = layer(sites.map(|(at, revenue)| point(at, json!({"revenue": revenue}))));
    Town { roads: layer(sides.chain(spurs)), sites, rules, ..Town::default().all_roads() }.plan()
}

#[test]
fn a_place_on_a_road_is_banned_and_a_road_is_forced_from_junction_to_junction() {
    let old = block(Rules { drops: 1, ..Rules::default() }, None);
    old.assert_costs(221.0);
    let banned = old.what_if(json!({"ban": [place([200.0, 3.0])]}));
    banned.assert_costs(1221.0);
    assert_eq!(banned.found("banned").len(), 1);
    assert!((banned.billed("total", "metres") - 1220.0).abs() < 0.5);
    let forced = old.what_if(json!({"force": [place([50.0, 300.0])]}));
    forced.assert_costs(221.0 + 800.0);
    assert!((forced.billed("total", "metres") - 1020.0).abs() < 0.5);
    let cut = banned.variant(json!({"ban": [place([50.0, 300.0])]})).unwrap();
    assert!(cut.imported.obstacle.unwrap().contains("Cut off: 1"));
    assert!(banned.variant(json!({"reach": 5})).is_err());
}

#[test]
fn a_forced_road_that_lies_wholly_within_reach_serves_the_site() {
    let roads = [[[0.0, 0.0], [900.0, 0.0]], [[900.0, 0.0], [920.0, 0.0]], [[900.0, 0.0], [900.0, 9.0]]];
    let sites = [([0.0, 0.0], 5000), ([300.0, 0.0], 5000), ([910.0, 20.0], 30)];
    let town = Town {
        roads: layer(roads.map(|ends| line(&ends, json!({})))),
        sites: layer(sites.map(|(at, revenue)| point(at, json!({"revenue": revenue})))),
        rules: Rules { reach: Some(100.0), ..Rules::default() },
        ..Town::default().all_roads()
    };
    let change = json!({"force": [place([915.0, 0.0])], "ban": [place([600.0, 0.0])]});
    town.plan().what_if(change).assert_costs(10_020.0);
}

#[test]
fn an_island_is_still_there_for_an_exchange_that_is_put_on_it() {
    let roads = layer([0.0, 400.0].map(|north| line(&[[0.0, north], [100.0, north]], json!({}))));
    let places = [[0.0, -10.0], [100.0, -10.0], [0.0, 410.0], [100.0, 410.0]];
    let sites = layer(places.into_iter().zip(0..).map(|(at, id)| point(at, json!({"source": id == 0}))));
    let old =
        Town { roads, sites, ..Town::default().all_roads() }.plan().what_if(json!({"tariff": ["drop=1"]}));
    assert_eq!(old.found("island").len(), 1);
    let both = old.what_if(json!({"site": ["3=source"]}));
    both.assert_costs(240.0);
    assert!(both.found("island").is_empty());
    let older =
        crate::town::variant(&old.file.replace("\"spare\":", "\"other\":"), json!({"site": ["3=source"]}));
    assert!(older.err().unwrap().contains("import it again"));
}

#[test]
fn a_site_that_comes_within_reach_unasked_makes_the_difference_unproved() {
    let sites = layer([[0.0, 10.0], [900.0, 10.0], [450.0, 1100.0]].map(|at| point(at, json!({}))));
    let old = Town {
        roads: layer([line(&[[0.0, 0.0], [900.0, 0.0]], json!({}))]),
        sites,
        ..Town::default().all_roads()
    }
    .plan();
    let difference = |reach| {
        json!(
            old.what_if(json!({"reach": reach}))
                .drawing()
                .figures()
                .difference_from(&old.drawing().figures())
        )
    };
    assert_eq!([&difference(100)["proved"], &difference(1200)["proved"]], [true, false]);
    assert!(old.variant(json!({"reach": 1200})).unwrap().imported.warnings[0].contains("takes in `3`"));
}

#[test]
fn a_variant_keeps_a_revenue_as_it_was_stated() {
    let old = block(Rules { drops: 1, ..Rules::default() }, None);
    let rounded = old.what_if(json!({"site": ["3=0.0004"]})).what_if(json!({"reach": 5}));
    assert_eq!(rounded.found("rounded"), ["site 3"]);
    assert_eq!(rounded.what_if(json!({"revenue_factor": 1000})).billed("revenue forgone", "revenue"), 0.4);
}

#[test]
fn a_new_tariff_leaves_alone_what_has_none() {
    let roads = [("lane", 0.0), ("path", 500.0)]
        .map(|(class, east)| line(&[[east, 0.0], [east + 500.0, 0.0]], json!({"class": class})));
    let sites = layer([[0.0, 10.0], [1000.0, 10.0]].map(|at| point(at, json!({}))));
    let old = Town {
        roads: layer(roads),
        sites,
        tariffs: Some("class,price\nlane,2"),
        ..Town::default().all_roads()
    }
    .plan();
    old.assert_costs(2040.0);
    old.what_if(json!({"tariff": ["lane=9"]})).assert_costs(5540.0);
}

#[test]
fn forbidding_the_dearest_class_makes_no_drop_across_it_cheaper() {
    let roads = [("lane", 0.0), ("primary", 50.0)]
        .map(|(class, north)| line(&[[0.0, north], [500.0, north], [600.0, 25.0]], json!({"class": class})));
    let (sites, tariffs) =
        (sites(&[[100.0, 0.0], [100.0, 60.0]]), Some("class,price\nlane,2\nprimary,25\ndrop,1"));
    let old = Town { roads: layer(roads), sites, tariffs, ..Town::default().all_roads() }.plan();
    old.what_if(json!({"tariff": ["primary=never"]})).assert_costs(60.0 * 25.0);
}

#[test]
fn a_ring_is_not_forced_all_the_way_round() {
    let corners = [[0.0, 0.0], [400.0, 0.0], [400.0, 300.0], [0.0, 300.0], [0.0, 0.0]];
    let sides = Vec::from_iter(corners.windows(2));
    let spur: &[Metres] = &[[0.0, 0.0], [-50.0, 0.0]];
    let forced = |roads: &[&[Metres]]| {
        let sites = sites(&[[100.0, -10.0], [300.0, 310.0], [100.0, 310.0]]);
        let rules = Rules { drops: 1, ..Rules::default() };
        Town { roads: lines(roads), sites, rules, ..Town::default().all_roads() }
            .plan()
            .what_if(json!({"force": [place([400.0, 150.0])]}))
    };
    forced(&sides).assert_costs(930.0);
    forced(&[&sides[..], &[spur]].concat()).assert_costs(930.0);
    forced(&[&corners]).assert_costs(930.0);
}

fn difference(old: &Solved, new: &Solved) -> serde_json::Value {
    json!(new.drawing().figures().difference_from(&old.drawing().figures()))
}

#[test]
fn no_saving_is_proved_of_a_change_that_cannot_save() {
    // The farm's track goes a long way round. Without it the farm gets a drop of 300 m, which it was not offered before.
    let roads = layer([
        line(&[[0.0, 0.0], [1000.0, 0.0]], json!({"class": "street"})),
        line(&[[1000.0, 0.0], [1000.0, 290.0], [0.0, 290.0]], json!({"class": "track"})),
    ]);
    let old =
        Town { roads, sites: sites(&[[0.0, -10.0], [0.0, 300.0]]), ..Town::default().all_roads() }.plan();
    let dearer = old.what_if(json!({"tariff": ["drop=2"]}));
    let closed = dearer.what_if(json!({"tariff": ["track=never"]}));
    closed.assert_costs(620.0);
    assert_eq!(difference(&old, &dearer)["proved"], true);
    for [one, other] in [[&dearer, &closed], [&old, &closed], [&closed, &old]] {
        let difference = difference(one, other);
        assert!(difference["proved"] == false && difference["least"].is_null(), "{difference}");
        assert!(difference["words"].as_str().unwrap().contains("was offered drops"));
    }
    assert_eq!(difference(&old, &old.what_if(json!({"tariff": ["track=0.5"]})))["proved"], true);
}

#[test]
fn no_saving_is_proved_between_two_variants_that_go_opposite_ways() {
    let roads = layer([
        line(&[[0.0, 0.0], [1000.0, 0.0]], json!({"class": "street"})),
        line(&[[1000.0, 0.0], [1000.0, 290.0], [0.0, 290.0]], json!({"class": "track"})),
    ]);
    let old =
        Town { roads, sites: sites(&[[0.0, -10.0], [0.0, 300.0]]), ..Town::default().all_roads() }.plan();
    let [closed, cheaper, dearer] =
        ["track=never", "track=0.5", "track=2"].map(|tariff| old.what_if(json!({"tariff": [tariff]})));
    assert_eq!(difference(&cheaper, &closed)["proved"], false);
    assert_eq!(difference(&closed, &cheaper)["proved"], false);
    assert_eq!(difference(&cheaper, &dearer)["proved"], true);
}

#[test]
fn a_road_is_one_road_again_once_its_side_road_is_forbidden() {
    let street = line(&[[0.0, 0.0], [500.0, 0.0], [500.0, 80.0], [0.0, 80.0]], json!({"class": "street"}));
    let roads = layer([street, line(&[[500.0, 0.0], [600.0, 0.0]], json!({"class": "track"}))]);
    let town = Town { roads, sites: sites(&[[0.0, 90.0], [0.0, 30.0]]), ..Town::default().all_roads() };
    let anew = Town { tariffs: Some("class,price\ntrack,never\n*,1"), ..town.clone() }.plan();
    town.plan().what_if(json!({"tariff": ["track=never"]})).assert_costs(anew.cost);
}

#[test]
fn an_edit_by_hand_is_not_undone_and_is_no_part_of_a_proved_difference() {
    let old = block(Rules { drops: 1, ..Rules::default() }, None);
    let edited = |plan: &Solved| Solved::new(plan.file.replace("\nTP 3 1\n", "\nTP 3 7\n"));
    let (own, ban) = (edited(&old), json!({"ban": [place([400.0, 150.0])]}));
    assert!(own.variant(json!({"tariff": ["drop=2"]})).err().unwrap().contains("edited by hand"));
    for new in [&own, &own.what_if(ban.clone()), &edited(&old.what_if(ban.clone()))] {
        assert_eq!(new.billed("revenue forgone", "revenue"), 7.0);
        assert_eq!(difference(&old, new)["proved"], false);
    }
    assert_eq!(difference(&own, &own.what_if(ban))["proved"], true);
    let from_windows = Solved::new(old.file.replace('\n', "\r\n"));
    assert_eq!(
        difference(&from_windows, &from_windows.what_if(json!({"tariff": ["drop=2"]})))["proved"],
        true
    );
}

#[test]
fn a_site_whose_id_has_an_equals_sign_is_moved() {
    let sites =
        layer([point([0.0, 10.0], json!({})), point([900.0, 10.0], json!({"id": "Qg==", "revenue": 50}))]);
    let old =
        Town { roads: lines(&[&[[0.0, 0.0], [900.0, 0.0]]]), sites, ..Town::default().all_roads() }.plan();
    old.what_if(json!({"site": [format!("Qg==@{}", place([500.0, 10.0]))]})).assert_costs(60.0);
}

#[test]
fn no_difference_is_proved_from_a_file_whose_drops_were_found_by_other_rules() {
    let sites = sites(&[[0.0, 0.0], [100.0, 300.0], [110.0, 200.0]]);
    let rules = Rules { reach: Some(50.0), ..Rules::default() };
    let file =
        Town { roads: lines(&[&[[0.0, 0.0], [900.0, 0.0]]]), sites, rules, ..Town::default().all_roads() }
            .plan()
            .file;
    let proved = |file: String| {
        let old = Solved::new(file);
        let new = old.what_if(json!({"tariff": ["drop=0.9"]}));
        let next = new.what_if(json!({"tariff": ["drop=0.8"]}));
        [[&old, &new], [&old, &next], [&new, &next]]
            .map(|[one, other]| difference(one, other)["proved"] == true)
    };
    let unstamped = String::from_iter(file.split_inclusive('\n').filter(|line| !line.starts_with("#stamp")));
    // As it was before a drop served its neighbours.
    let tip = unstamped.lines().rfind(|line| line.starts_with("E 3 ") && line.ends_with(" 0")).unwrap();
    assert_eq!(proved(unstamped.replace(tip, &tip.replace("E 3 ", "E 2 "))), [false, false, true]);
    assert_eq!(proved(unstamped), [true; 3]);
    assert_eq!(proved(file.replace("SECTION Graph", "# Seen by Ann\nSECTION Graph")), [true; 3]);
}

#[test]
fn forbidding_what_lies_beyond_a_crossing_does_not_join_a_bridge_to_the_road_beneath() {
    let (west, south, middle) = ([0.0, 0.0], [100.0, -100.0], [100.0, 0.0]);
    for [above, beneath] in [["street", "track"], ["track", "street"]] {
        let roads = layer([
            line(&[west, middle], json!({"class": "street", "bridge": "yes"})),
            line(&[middle, [200.0, 0.0]], json!({"class": above, "bridge": "yes"})),
            line(&[south, middle], json!({"class": "street"})),
            line(&[middle, [100.0, 100.0]], json!({"class": beneath})),
            line(
                &[west, [-200.0, 0.0], [-200.0, -300.0], [100.0, -300.0], south],
                json!({"class": "street"}),
            ),
        ]);
        let sites = sites(&[west, south]);
        let town = |tariffs| Town {
            roads: roads.clone(),
            sites: sites.clone(),
            tariffs: Some(tariffs),
            ..Town::default().all_roads()
        };
        let original = town("class,price\ndrop,100\n*,1").plan();
        original.assert_costs(1000.0);
        original.what_if(json!({"tariff": ["track=never"]})).assert_costs(1000.0);
        town("class,price\ndrop,100\ntrack,never\n*,1").plan().assert_costs(1000.0);
    }
}

#[test]
fn a_forced_route_that_is_cut_off_is_named_by_its_own_ends() {
    let file = "SECTION Graph\nNodes 5\nEdges 4\nE 1 2 1\nE 2 3 1\nE 3 4 1\nE 4 5 1\nEND\n\
                SECTION Terminals\nTerminals 3\nT 1\nT 2\nT 3\nEND\nEOF";
    let cut = crate::town::variant(file, json!({"force": ["4:5"], "ban": ["3:4"]})).unwrap();
    assert!(cut.imported.obstacle.unwrap().ends_with("from vertex 4, vertex 5 to the others. Cut off: 2."));
}

/// As the page names a cable.
fn course(polyline: &[[f64; 2]]) -> String {
    Vec::from_iter(polyline.iter().map(|[longitude, latitude]| format!("{latitude},{longitude}"))).join(";")
}

/// The legs of its cables, each with its ends in order.
fn legs(cables: &[Vec<[f64; 2]>]) -> Vec<String> {
    let leg = |leg: &[[f64; 2]]| course(&[leg[0], leg[1]]).min(course(&[leg[1], leg[0]]));
    cables.iter().flat_map(|cable| cable.windows(2).map(leg)).collect()
}

#[test]
fn all_of_a_cable_is_banned_or_forced_by_its_course() {
    let cables = |plan: &Solved| {
        let features = plan.map["features"].as_array().unwrap().iter();
        // A plan does not draw free cable that leads nowhere, even if it is forced.
        let cables = features.filter(|feature| feature["properties"]["cost"].as_f64() > Some(0.0));
        Vec::from_iter(
            cables.map(|cable| serde_json::from_value(cable["geometry"]["coordinates"].clone()).unwrap()),
        )
    };
    let (mut bans, mut forced) = (0, 0);
    for seed in 0..20 {
        let old = suburb(seed, |id, revenue| json!({"revenue": (id > 0).then_some(4.0 * revenue)})).plan();
        let laid: Vec<Vec<[f64; 2]>> = cables(&old);
        for cable in &laid {
            let variant = old.variant(json!({"ban": [course(cable)]})).unwrap();
            if variant.imported.obstacle.is_some() {
                continue;
            }
            let new = Solved::new(variant.imported.file);
            let (own, now) = (legs(std::slice::from_ref(cable)), cables(&new));
            assert!(legs(&now).iter().all(|leg| !own.contains(leg)), "seed {seed}: {cable:?}");
            assert!(
                new.variant(json!({"force": [course(cable)]})).err().unwrap().contains("no route runs along")
            );
            bans += 1;
            let is_new = |cable: &&Vec<_>| !legs(&laid).contains(&legs(std::slice::from_ref(cable))[0]);
            if let Some(detour) = now.iter().find(is_new) {
                let held = old.what_if(json!({"force": [course(detour)]}));
                let all = legs(&cables(&held));
                assert!(
                    legs(std::slice::from_ref(detour)).iter().all(|leg| all.contains(leg)),
                    "seed {seed}: {detour:?}"
                );
                assert!(held.cost <= new.cost + 1e-6, "seed {seed}: more than {detour:?} is forced");
                forced += 1;
            }
        }
    }
    assert!(bans > 20 && forced > 20, "{bans} {forced}");
}

#[test]
fn terms_that_are_edited_by_hand_reach_all_sites_at_one_place() {
    let flats = [1, 3].map(|revenue| point([900.0, 10.0], json!({"revenue": revenue})));
    let sites = layer([point([0.0, 0.0], json!({"source": 1}))].into_iter().chain(flats));
    let old =
        Town { roads: lines(&[&[[0.0, 0.0], [900.0, 0.0]]]), sites, ..Town::default().all_roads() }.plan();
    let edited = |terms: &str| Solved::new(old.file.replace("\nTP 2 4\n", &format!("\n{terms}\n")));
    for (prize, class) in [(0.0, "revenue forgone"), (10.0, "revenue forgone"), (2000.0, "revenue won")] {
        let plan = edited(&format!("TP 2 {prize}"));
        assert_eq!(plan.billed(class, "revenue"), prize);
        assert_eq!(plan.those("kind", "site")[1]["revenue"].as_f64(), Some(prize / 4.0));
        plan.assert_costs(plan.billed("total", "cost") + plan.billed("revenue forgone", "revenue"));
    }
    assert!(edited("T 2").those("kind", "site")[1..].iter().all(|site| site["required"] == true));
}

#[test]
fn the_bill_adds_up_with_a_forced_cable_that_leads_nowhere() {
    for (tariffs, cost, drawn) in
        [("class,price\n*,1", 900.0, 0), ("class,price\nexisting,0.5\n*,1", 1050.0, 1)]
    {
        let town = Town {
            roads: lines(&[&[[0.0, 0.0], [900.0, 0.0]]]),
            sites: sites(&[[0.0, 0.0], [900.0, 0.0]]),
            existing: Some(lines(&[&[[400.0, 0.0], [400.0, 300.0]]])),
            tariffs: Some(tariffs),
            ..Town::default().all_roads()
        };
        let plan = town.plan().what_if(json!({"force": [place([400.0, 200.0])]}));
        plan.assert_costs(cost);
        assert_eq!(plan.billed("total", "cost"), plan.cost);
        assert_eq!(plan.those("status", "existing").len(), drawn);
    }
}
