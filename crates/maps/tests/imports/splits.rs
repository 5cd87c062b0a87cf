//! Any split, order or overlap of a file gives the plan of the whole.

use crate::questions::answered;
use crate::readers::geopackage_of;
use crate::saved::{kml, placemark};
use crate::town::*;
use geozero::{CoordDimensions, ToWkb};
use gridwise_maps::gis::{Dataset, Source};
use gridwise_maps::{Budget, Hints, Import, Renames};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};

fn named(files: &[Vec<u8>]) -> Vec<Dataset<'_>> {
    files
        .iter()
        .zip(["a.json", "b.json", "c.json"])
        .map(|(bytes, name)| Source { name, bytes }.into())
        .collect()
}

fn solved([roads, sites, exchanges]: [&[Vec<u8>]; 3], hints: &Hints) -> Result<Solved, String> {
    let [roads, sites, exchanges] = [roads, sites, exchanges].map(named);
    let import = Import { roads, sites, exchanges, hints: hints.clone(), ..Import::default() };
    import.run(&Budget::unlimited()).map(|own| Solved::new(own.file)).map_err(|error| error.to_string())
}

/// Three files. Each feature is in one at least, and `copy` makes its further copies.
fn split(all: &[Value], dice: &mut Pcg64Mcg, copy: impl Fn(&Value) -> Value) -> Vec<Vec<u8>> {
    let mut files = [(); 3].map(|()| Vec::new());
    for own in all {
        let home = dice.random_range(0..3);
        for (number, file) in files.iter_mut().enumerate() {
            file.extend(if number == home {
                Some(own.clone())
            } else {
                dice.random_bool(0.3).then(|| copy(own))
            });
        }
    }
    files.iter_mut().for_each(|own| own.shuffle(dice));
    files.map(layer).into()
}

/// The way from the west to the south is 2,400 m long, or 800 if the first road comes down at the crossing.
fn links(kind: &str, ends: [[&str; 2]; 5]) -> Vec<Value> {
    let (west, middle, east, south, north) = ([0., 0.], [500., 0.], [1000., 0.], [500., -300.], [500., 300.]);
    let courses: [&[_]; 5] =
        [&[west, middle], &[middle, east], &[south, middle], &[middle, north], &[east, [1000., 300.], north]];
    let link = |(course, [first, last]): (_, [&str; 2])| {
        line(course, json!({format!("start_{kind}"): first, format!("end_{kind}"): last}))
    };
    courses.into_iter().zip(ends).map(link).collect()
}

const NODES: [[&str; 2]; 5] = [["A", "U"], ["U", "C"], ["B", "L"], ["L", "D"], ["C", "D"]];

#[test]
fn a_flyover_is_one_however_its_links_are_shared_out() {
    let (sites, mut dice) = ([sites(&[[0., 0.], [500., -300.]])], Pcg64Mcg::seed_from_u64(1));
    let levels = [["0", "1"], ["1", "0"], ["0", "0"], ["0", "0"], ["0", "0"]];
    // A layer that says nothing of levels may have the same roads, drawn the other way.
    let bare = |own: &Value| {
        let back = own["geometry"]["coordinates"].as_array().unwrap().iter().rev().cloned().collect();
        feature("LineString", back, json!({}))
    };
    for all in [links("node", NODES), links("level", levels)] {
        for _ in 0..25 {
            let roads = split(&all, &mut dice, Value::clone);
            solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(2400.0);
        }
        let roads = [layer(all.iter().map(bare)), layer(all)];
        solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(2400.0);
    }
}

#[test]
fn tiles_that_each_number_their_nodes_keep_their_flyovers_and_their_junctions() {
    let sites = [sites(&[[0., 0.], [500., -300.]])];
    let far = line(&[[1000., 0.], [2000., 0.]], json!({"start_node": "U", "end_node": "L"}));
    let roads = [layer(links("node", NODES)), layer([far])];
    solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(2400.0);
    let all = links("node", [["1", "2"], ["2", "3"], ["2", "4"], ["4", "1"], ["3", "1"]]);
    // Or they have no id in common.
    for all in [all, links("node", [["w1", "w2"], ["w2", "w3"], ["e1", "e2"], ["e2", "e3"], ["e4", "e3"]])] {
        let roads = [layer(all[..2].to_vec()), layer(all[2..].to_vec())];
        solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(800.0);
    }
}

fn ring() -> [Vec<u8>; 1] {
    [lines(&[&[[0., 0.], [1000., 0.]], &[[1000., 0.], [1000., 500.], [0., 500.], [0., 0.]]])]
}

#[test]
fn sites_in_any_split_have_all_that_some_file_says_of_them() {
    for seed in 0..60 {
        let mut dice = Pcg64Mcg::seed_from_u64(seed);
        let (key, has_exchanges) = (["id", "name"][seed as usize % 2], seed % 4 < 2);
        let site = |number: u32| {
            let mut terms = match (number, has_exchanges) {
                (1, _) => json!({"source": 1}),
                (2 | 3, true) => json!({
                    "source": 1, "opening_cost": 900, "capacity": 20, "required": dice.random_bool(0.5),
                }),
                _ => json!({"premises": number, "protect": !has_exchanges && dice.random_bool(0.2)}),
            };
            terms[key] = if key == "id" { number.into() } else { format!("No. {number}").into() };
            point([f64::from(number) * 110.0, -10.0], terms)
        };
        let all = Vec::from_iter((1..=8).map(site));
        // A copy leaves out what need not be said twice.
        let copy = |own: &Value| {
            let mut own = own.clone();
            let terms = own["properties"].as_object_mut().unwrap();
            terms.retain(|name, _| !["protect", "opening_cost", "capacity", "required"].contains(&&**name));
            own
        };
        let facts = |sites: &[Vec<u8>]| {
            let plan = solved([&ring(), sites, &[]], &Hints::default()).unwrap();
            let of_site = |own: &&Value| {
                format!("{} {} {}", own[key.replace("id", "site")], own["premises"], own["source"])
            };
            let mut all = Vec::from_iter(plan.those("kind", "site").iter().map(of_site));
            all.sort();
            (plan.cost, all)
        };
        assert_eq!(facts(&split(&all, &mut dice, copy)), facts(&[layer(all)]), "seed {seed}");
    }
}

fn count(sites: &[Vec<u8>], exchanges: &[Vec<u8>]) -> Result<usize, String> {
    solved([&ring(), sites, exchanges], &Hints::default()).map(|own| own.those("kind", "site").len())
}

#[test]
fn ids_that_count_the_rows_are_ids_and_may_be_each_tiles_own() {
    let tile = |all: &[f64], more: Value| {
        let site = |(&east, id): (_, u32)| {
            let mut terms = more.clone();
            terms["id"] = id.into();
            point([east, -10.0], terms)
        };
        layer(all.iter().zip(1..).map(site))
    };
    let first = || tile(&[100.0, 200.0], json!({}));
    assert_eq!(count(&[first(), tile(&[100.2, 200.2], json!({}))], &[]), Ok(2));
    assert_eq!(count(&[first()], &[tile(&[100.2], json!({}))]), Ok(2));
    let overlapping = [first(), tile(&[200.0, 300.0], json!({}))];
    assert!(count(&overlapping, &[]).unwrap_err().contains("only count their rows"));
    assert_eq!(count(&[first(), tile(&[200.0], json!({"premises": 3}))], &[]), Ok(3));
    // These are the ids that a program gives its features as it saves them.
    let saved = overlapping.map(|own| {
        String::from_utf8(own)
            .unwrap()
            .replace(r#""properties":{"id":1}"#, r#""id":1"#)
            .replace(r#""properties":{"id":2}"#, r#""id":2"#)
            .into()
    });
    assert_eq!(count(&saved, &[]), Ok(3));
    let fault = count(&[first(), tile(&[100.0], json!({"premises": 12}))], &[]).unwrap_err();
    assert!(fault.contains("another `premises`"), "{fault}");
    let flat = |id: u32| point([100.0, -10.0], json!({"id": id}));
    assert_eq!(count(&[layer([flat(1)]), layer([flat(2), flat(3)])], &[]), Ok(3));
}

#[test]
fn an_exchange_is_known_among_the_sites_by_its_name_and_files_may_not_contradict_each_other() {
    let hall = |more: Value| {
        let mut own = point([0.0, -10.0], more);
        own["properties"]["name"] = "Hall".into();
        layer([own, point([500.0, -10.0], json!({"name": "Farm"}))])
    };
    assert_eq!(count(&[hall(json!({}))], &[hall(json!({"capacity": 9}))]), Ok(2));
    assert!(count(&[hall(json!({}))], &[hall(json!({}))]).unwrap_err().contains("each would be an exchange"));
    assert!(
        count(&[hall(json!({"protect": 0})), hall(json!({"protect": 1}))], &[])
            .unwrap_err()
            .contains("`protect`")
    );
    let exchanges = [hall(json!({"required": 0})), hall(json!({"required": 1}))];
    assert!(count(&[hall(json!({}))], &exchanges).unwrap_err().contains("`required`"));
}

#[test]
fn an_answer_or_a_heading_for_the_sites_leaves_the_exchanges_alone_and_a_tile_may_be_empty() {
    let columns = Renames::parse(&["premises=flats".into(), "capacity=ports".into()]).unwrap();
    let hints = Hints { serve: vec!["use!=utility".into()], columns, ..Hints::default() };
    let home = |east, purpose| point([east, 0.0], json!({"use": purpose, "flats": 3}));
    let sites = [layer([]), layer([home(100.0, "home"), home(500.0, "utility"), home(900.0, "home")])];
    let exchange = |east| point([east, 0.0], json!({"use": "utility", "ports": 5}));
    let exchanges = [layer([exchange(0.0), exchange(1000.0)])];
    solved([&ring(), &sites, &exchanges], &hints).unwrap().assert_costs(200.0);
    assert!(solved([&ring(), &sites, &[]], &hints).err().unwrap().contains("no `ports`"));
    assert!(solved([&ring(), &sites[..1], &exchanges], &hints).err().unwrap().contains("no sites"));
}

#[test]
fn an_answer_may_name_its_file() {
    let duct = |from: f64| layer([line(&[[from, 0.0], [from + 100.0, 0.0]], json!({"vaihe": "k"}))]);
    let town = Town {
        roads: lines(&[&[[0., 0.], [300., 0.]]]),
        sites: sites(&[[0., 0.], [300., 0.]]),
        ..Town::default()
    };
    let (town, files) =
        (answered(town, &["built a.json:vaihe=k", "built b.json:vaihe!=k"]), [duct(0.0), duct(100.0)]);
    let imported = Import { existing: named(&files), ..town.request() }.run(&Budget::unlimited()).unwrap();
    Solved::new(imported.file).assert_costs(200.0);
}

#[test]
fn a_level_may_have_decimals_or_be_a_word_and_the_ground_may_be_blank() {
    let (sites, mut dice) = ([sites(&[[0., 0.], [500., -300.]])], Pcg64Mcg::seed_from_u64(2));
    let with =
        |[low, high]: [&str; 2]| links("level", [[low, high], [high, low], [low; 2], [low; 2], [low; 2]]);
    for levels in [["0.000000", "1.000000"], ["", "1"], ["NULL", "-1,00"], ["ground", "bridge"]] {
        for _ in 0..8 {
            let roads = split(&with(levels), &mut dice, Value::clone);
            solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(2400.0);
        }
    }
    let plan = solved([&[layer(with(["210.5", "216"]))], &sites, &[]], &Hints::default()).unwrap();
    assert_eq!(plan.found("unknown_word").len(), 1);
}

#[test]
fn a_site_that_another_file_makes_an_exchange_keeps_its_capacity() {
    let plan = |capacity: Value| {
        let home = |id, east| point([east, 0.0], json!({"id": id}));
        let sites = [layer([
            point([0.0, 0.0], json!({"id": "x", "capacity": capacity})),
            home("a", 100.0),
            home("b", 200.0),
        ])];
        solved([&ring(), &sites, &[layer([home("x", 0.0), home("y", 1000.0)])]], &Hints::default())
    };
    plan(json!(1)).unwrap().assert_costs(900.0);
    assert!(plan(json!("1.000")).err().unwrap().contains("`capacity`"));
}

#[test]
fn a_tile_that_has_none_of_what_is_to_be_kept_is_asked_about() {
    let tile =
        |east: f64, zone| format!("lon,lat,zone\n{},48,{zone}\n", degrees([east, 0.0])[0]).into_bytes();
    let (sites, hints) = ([tile(0.0, "North"), tile(900.0, "South")], |own: &str| Hints {
        serve: vec![own.into()],
        ..Hints::default()
    });
    assert!(
        solved([&ring(), &sites, &[]], &hints("zone=North"))
            .err()
            .unwrap()
            .contains("b.json: it is not known")
    );
    solved([&ring(), &sites, &[]], &hints("zone!=South")).unwrap().assert_costs(0.0);
}

#[test]
fn an_answer_for_a_file_or_a_layer_is_not_for_its_namesake() {
    let duct = |from: f64| layer([line(&[[from, 0.0], [from + 100.0, 0.0]], json!({"vaihe": "k"}))]);
    let (files, ends) = ([duct(0.0), duct(100.0)], [[0., 0.], [300., 0.]]);
    let town = Town { roads: lines(&[&ends]), sites: sites(&ends), ..Town::default() };
    let cost = |names: [(&'static str, Option<&'static str>); 2], answers: &[&str]| {
        let file = |(bytes, (name, layer)): (_, (_, _))| Dataset { layer, ..Source { name, bytes }.into() };
        let (town, existing) = (
            answered(town.clone(), answers),
            files.iter().map(|own| &own[..]).zip(names).map(file).collect(),
        );
        let imported = Import { existing, ..town.request() }.run(&Budget::unlimited());
        imported.map(|own| Solved::new(own.file).cost.round()).map_err(|own| own.questions[0].file.clone())
    };
    assert_eq!(
        cost([("a.json", None), ("rival/a.json", None)], &["built a.json:vaihe=k"]),
        Err("rival/a.json".into())
    );
    let layers = [("a.json", Some("a")), ("a.json", Some("cables"))];
    assert_eq!(cost(layers, &["built a.json:a:vaihe=k"]), Err("a.json:cables".into()));
    assert_eq!(cost(layers, &["built a.json:a:vaihe=k", "built a.json:cables:vaihe!=k"]), Ok(200.0));
}

#[test]
fn an_empty_tile_has_its_headings_and_a_file_of_no_bytes_is_none() {
    let (full, [roads]) = (sites(&[[0.0, 0.0], [100.0, 0.0]]), ring());
    let tiles = [full.clone(), b"id,lat,lon\n".into(), b"id,wkt\n".into()];
    solved([&[roads, b"wkt,highway\n".into()], &tiles, &[]], &Hints::default()).unwrap().assert_costs(100.0);
    assert!(count(&[full, Vec::new()], &[]).unwrap_err().contains("b.json: there are no sites"));
}

#[test]
fn half_a_pair_of_levels_hides_no_nodes_and_one_blank_end_is_not_cut_off() {
    let (sites, mut all) = ([sites(&[[0., 0.], [500., -300.]])], links("node", NODES));
    all.iter_mut().for_each(|own| own["properties"]["from_level"] = 0.into());
    solved([&[layer(all)], &sites, &[]], &Hints::default()).unwrap().assert_costs(2400.0);
    let roads = [layer(links("level", [["1"; 2]; 5])[..2].to_vec()), lines(&[&[[500., 0.], [500., -300.]]])];
    solved([&roads, &sites, &[]], &Hints::default()).unwrap().assert_costs(800.0);
}

/// A site at the end of the road, in each format that can have a `zone` with nothing in it.
fn blank_tiles() -> [Vec<u8>; 7] {
    let (at, [longitude, latitude]) = ([900.0, 0.0], degrees([900.0, 0.0]));
    let shape = geo::Geometry::Point([longitude, latitude].into());
    let shape = shape.to_gpkg_wkb(CoordDimensions::xy(), Some(7), Vec::new()).unwrap();
    let place = format!("<Point><coordinates>{longitude},{latitude}</coordinates></Point>");
    [
        format!("lon,lat,Zone\n{longitude},{latitude},\n").into(),
        format!("lon,lat,zone\n{longitude},{latitude},NULL\n").into(),
        format!("wkt,zone\nPOINT ({longitude} {latitude}),\n").into(),
        layer([point(at, json!({"zone": null}))]),
        layer([point(at, json!({"zone": " "}))]),
        geopackage_of("zone", [(shape, "NULL")].into_iter()),
        kml(&placemark(&place, "<ExtendedData><Data name='zone'><value/></Data></ExtendedData>")),
    ]
}

#[test]
fn a_tile_whose_column_is_blank_does_not_escape_the_answer() {
    let north = layer([0.0, 100.0].map(|east| point([east, 0.0], json!({"zone": "North"}))));
    for (number, blank) in blank_tiles().into_iter().enumerate() {
        let cost = |answers: &[&str]| {
            let hints = Hints { serve: answers.iter().map(|&own| own.into()).collect(), ..Hints::default() };
            solved([&ring(), &[north.clone(), blank.clone()], &[]], &hints).map(|own| own.cost.round())
        };
        assert!(cost(&["zone=North"]).is_err_and(|own| own.contains("b.json: it is not known")), "{number}");
        assert_eq!(cost(&["zone=North", "zone!=(blank)"]), Ok(100.0), "{number}");
        assert_eq!(cost(&["zone=*"]), Ok(100.0), "{number}");
        assert_eq!(cost(&["zone=North", "zone=(blank)"]), Ok(900.0), "{number}");
    }
    let hints = Hints { serve: vec!["zone=North".into()], ..Hints::default() };
    solved([&ring(), &[north, sites(&[[900.0, 0.0]])], &[]], &hints).unwrap().assert_costs(900.0);
}

#[test]
fn nor_does_a_tile_of_cable_or_of_marks() {
    let ends = [[0., 0.], [300., 0.]];
    let cost = |heading: &str, value: &str, answers: &[&str]| {
        let duct =
            |from: f64, value| layer([line(&[[from, 0.0], [from + 100.0, 0.0]], json!({heading: value}))]);
        let (existing, more_existing) = (Some(duct(0.0, Some(value))), Some(duct(100.0, None)));
        let town =
            Town { roads: lines(&[&ends]), sites: sites(&ends), existing, more_existing, ..Town::default() };
        answered(town, answers).import(&Budget::unlimited()).map(|own| Solved::new(own.file).cost.round())
    };
    assert!(cost("owner", "us", &["built owner=us"]).unwrap_err().contains("`owner`: `(blank)`"));
    assert_eq!(cost("owner", "us", &["built owner=us", "built owner!=(blank)"]), Ok(200.0));
    assert!(cost("built", "yes", &[]).unwrap_err().contains("`built`: `(blank)`"));
    assert_eq!(cost("built", "yes", &["built built=*"]), Ok(200.0));
    // As in one file.
    assert_eq!(cost("status", "operational", &["built status=operational"]), Ok(100.0));
    assert_eq!(cost("built", "", &[]), Ok(100.0));

    let marked = |east, mark: Option<u8>| layer([point([east, 0.0], json!({"serve": mark}))]);
    let tiles = [marked(0.0, Some(1)), marked(900.0, None)];
    assert!(solved([&ring(), &tiles, &[]], &Hints::default()).err().unwrap().contains("b.json: feature 1"));
}

#[test]
fn a_second_file_of_sites_does_not_let_the_first_pass_for_exchanges() {
    let (first, second) = (sites(&[[0.0, 0.0], [100.0, 0.0]]), sites(&[[900.0, 0.0]]));
    let fault = solved([&ring(), &[first.clone(), second], &[first]], &Hints::default()).err().unwrap();
    assert!(fault.contains("a.json: it is given for the sites too"), "{fault}");
}

#[test]
fn nor_does_one_that_shares_an_address_with_it() {
    let site = |east: f64, id: &str| point([east, 10.0], json!({"id": id}));
    let first = layer([site(0.0, "a"), site(100.0, "b"), site(200.0, "c")]);
    let second = layer([site(900.0, "d"), site(100.0, "shop")]);
    let plan = solved([&ring(), &[first.clone(), second], &[first]], &Hints::default());
    known::fails("one-shared-address-hides-the-guard", "it was imported", || {
        assert!(plan.is_err(), "it was imported");
    });
}

#[test]
fn a_tile_of_blanks_does_not_escape_a_renamed_serve() {
    let tile = |east: f64, want: Value| layer([point([east, 0.0], json!({"want": want}))]);
    let hints = Hints {
        columns: gridwise_maps::Renames::parse(&["serve=want".to_owned()]).unwrap(),
        ..Hints::default()
    };
    let tiles = [tile(0.0, json!(1)), tile(100.0, Value::Null)];
    let fault = solved([&ring(), &tiles, &[]], &hints).err().unwrap();
    assert!(fault.contains("other rows have a 1"), "{fault}");
}
