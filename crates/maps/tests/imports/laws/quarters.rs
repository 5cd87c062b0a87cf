//! A plan that is given back as existing cable digs nothing, pays no fee again, and pays the same rent.

use super::village::{WITH_FIELDS, cables, number, place, planned, site, street, villages};
use crate::town::{Solved, Town, area, dataset, layer, line, point};
use gridwise_maps::gis::Dataset;
use gridwise_maps::{Budget, Import, Rules};
use serde_json::{Value, json};

const FEES: &str = "class,price\nconnection,500\n*,10";

fn spent(plan: &Solved, status: &str) -> f64 {
    cables(plan).iter().filter(|cable| cable.1["status"] == status).map(|cable| number(cable.1, "cost")).sum()
}

/// As `--layers` writes it.
fn layer_of(plan: &Solved, kind: &str) -> Vec<u8> {
    let (plan, mut file) = (plan.atlas.plan(&plan.answer), Vec::new());
    plan.write_layer(if kind == "cables" { &plan.cables } else { &plan.sites }, &mut file).unwrap();
    file
}

#[test]
fn a_plan_that_is_given_back_costs_only_its_rent() {
    // These lost a joint between two ducts, or a drop of a few centimetres.
    let known = [334, 403, 542, 855, 950, 1054, 1626, 1842, 2399, 2674, 6678, 7464, 21211]
        .map(|own| WITH_FIELDS + own);
    let all = villages(150).chain(known.into_iter().chain([2591, 10633]).map(planned));
    for (seed, town, plan) in all.filter(|(_, _, plan)| !cables(plan).is_empty()) {
        let mut sites: Value = serde_json::from_slice(&town.sites).unwrap();
        for (site, was) in
            sites["features"].as_array_mut().unwrap().iter_mut().zip(plan.those("kind", "site"))
        {
            ["serve", "required"]
                .into_iter()
                .for_each(|name| site["properties"][name] = was["served"].clone());
        }
        let (rent, town) = (spent(&plan, "existing"), Town { sites: sites.to_string().into(), ..town });
        let mut last = plan;
        for quarter in seed..seed + 2 {
            if cables(&last).is_empty() {
                break;
            }
            let [existing, more_existing] = match quarter % 4 {
                0 => [Some(last.geopackage), None],
                1 => [Some(last.geojson), None],
                2 => ["cables", "sites"].map(|kind| Some(layer_of(&last, kind))),
                _ => [town.existing.clone(), Some(last.geopackage)],
            };
            last = Town { existing, more_existing, ..town.clone() }.plan();
            // Lines are joined to the nearest 20 cm, and a built drop may open a way that rents less.
            assert!(last.cost <= rent + 0.5, "seed {seed}, quarter {quarter}: {} for {rent}", last.cost);
            assert_eq!(last.billed("connection", "cost"), 0.0, "seed {seed}");
            for (_, cable) in cables(&last).into_iter().filter(|cable| cable.1["status"] == "existing") {
                let tariffs = town.tariffs.unwrap();
                let rate = match cable["road_status"].as_str() {
                    _ if !cable["own_trench"].is_null() => 0.0,
                    None => panic!("seed {seed}: {cable} has lost its status"),
                    Some("inactive") if tariffs.contains("inactive") => 1.5,
                    _ => 2.0 * f64::from(tariffs.contains("duct")),
                };
                assert_eq!(number(cable, "rate"), rate, "seed {seed}: {cable}");
            }
        }
    }
}

#[test]
fn wide_circles_beside_an_exchange_list_only_their_ways_in() {
    let sites = (1..=150).map(|at| site(&format!("s{at}"), [f64::from(at) * 5.0 + 1.0, 0.0]));
    let rules = Rules { reach: Some(300.0), ..Rules::default() };
    let plan = Town { rules, ..street("class,price\n*,10", sites) }.plan();
    assert!((plan.cost - 4510.0).abs() < 15.0, "{}", plan.cost);
    let edges = plan.file.lines().filter(|line| line.starts_with("E ")).count();
    assert!((300..5000).contains(&edges), "{edges}");
}

#[test]
fn a_duct_pays_this_quarters_rent_by_any_of_its_attributes() {
    let duct = |east: &str| {
        let part =
            |from, owner| line(&[[from, 0.0], [from + 500.0, 0.0]], json!({"owner": owner, "kind": owner}));
        Some(layer([part(0.0, "city"), part(500.0, east)]))
    };
    let town =
        |tariffs| Town { existing: duct("telco"), ..street(tariffs, [site("a", [1000.0, 0.0])]) }.whole();
    for tariffs in ["class,owner,price\nexisting,telco,2\n*,,10", "class,kind,price\nexisting,telco,2\n*,,10"]
    {
        for first in [town(tariffs).plan(), town("class,price\n*,10").plan()] {
            let next = Town { more_existing: Some(first.geopackage), ..town(tariffs) };
            next.plan().assert_costs(1000.0);
            Town { existing: None, ..next }.plan().assert_costs(1000.0);
        }
        let before_the_sale = Town { existing: duct("city"), ..town(tariffs) }.plan();
        Town { more_existing: Some(before_the_sale.geojson), ..town(tariffs) }.plan().assert_costs(1000.0);
    }
}

#[test]
fn a_fee_is_paid_once_by_the_same_site_and_not_for_its_namesake() {
    let hall = || area([300.0, 20.0], [340.0, 60.0], json!({"id": "3"}));
    let first = street(FEES, [site("2", [100.0, 20.0]), site("H-42", [200.0, 20.0]), hall()]).plan();
    for existing in [layer_of(&first, "cables"), first.geopackage] {
        let fees = |sites: &[Value]| {
            Town { existing: Some(existing.clone()), ..street(FEES, sites.to_vec()) }
                .plan()
                .billed("connection", "cost")
        };
        assert_eq!(fees(&[site("2", [150.0, 20.0]), site("H-42", [900.0, 20.0])]), 1000.0);
        assert_eq!(fees(&[site("7", [100.0, 21.0]), site("H-42", [200.0, 24.0]), hall()]), 0.0);
    }
}

#[test]
fn a_plans_geopackage_may_be_given_layer_by_layer() {
    let town = street(FEES, ["a", "b"].map(|flat| site(flat, [100.0, 20.0])));
    let first = town.plan();
    let import = Import {
        roads: vec![dataset(&town.roads)],
        sites: vec![dataset(&town.sites)],
        tariffs: Some(dataset(FEES.as_bytes())),
        existing: ["cables", "sites"]
            .map(|own| Dataset { layer: Some(own), ..dataset(&first.geopackage) })
            .into(),
        ..Import::default()
    };
    Solved::new(import.run(&Budget::unlimited()).unwrap().file).assert_costs(0.0);
}

/// With each list of a plan's features as a file.
fn cost_after(town: &Town, files: &[&[Value]]) -> Result<f64, String> {
    let files = Vec::from_iter(files.iter().map(|own| layer(own.to_vec())));
    let import = Import {
        roads: vec![dataset(&town.roads)],
        sites: vec![dataset(&town.sites)],
        tariffs: town.tariffs.map(|own| dataset(own.as_bytes())),
        existing: files.iter().map(|own| dataset(own)).collect(),
        ..Import::default()
    };
    import.run(&Budget::unlimited()).map(|own| Solved::new(own.file).cost).map_err(|fault| fault.to_string())
}

fn features(town: &Town) -> [Vec<Value>; 2] {
    let plan = town.plan();
    ["cables", "sites"].map(|kind| {
        serde_json::from_slice::<Value>(&layer_of(&plan, kind)).unwrap()["features"]
            .as_array()
            .unwrap()
            .clone()
    })
}

#[test]
fn a_plans_layers_may_be_filtered_or_split() {
    let town = street(
        FEES,
        [("a", 100.0), ("flat", 100.0), ("b", 300.0), ("c", 500.0)].map(|(id, east)| site(id, [east, 20.0])),
    );
    let [cables, sites] = features(&town);
    assert_eq!(cost_after(&town, &[&cables[..2], &cables[2..], &sites]), Ok(0.0));
    let [built, served] = [&cables, &sites]
        .map(|all| Vec::from_iter(all.iter().filter(|own| own["properties"]["site"] != "b").cloned()));
    for files in [[&built[..], &served], [&built, &sites]] {
        assert_eq!(cost_after(&town, &files), Ok(cost_after(&town, &[&files.concat()]).unwrap()));
    }
    for ids in [["a", "b", "c"], ["d", "e", "f"]] {
        let others = ids.into_iter().zip([700.0, 800.0, 900.0]).map(|(id, east)| site(id, [east, 20.0]));
        let [its_cables, its_sites] = features(&street(FEES, others));
        for files in [&[&cables[..], &its_sites][..], &[&cables, &its_cables, &its_sites]] {
            assert!(cost_after(&town, files).unwrap_err().contains("that plan's sites"));
        }
    }
}

#[test]
fn a_plan_with_a_shapefiles_short_headings_is_not_taken_for_one_from_0_3() {
    let existing = Some(layer([line(&[[0.0, 0.0], [300.0, 0.0]], json!({"class": "duct"}))]));
    let town = Town {
        existing,
        ..street("class,price\nconnection,500\nexisting,2\n*,10", [site("a", [600.0, 20.0])])
    };
    let cables = String::from_utf8(layer_of(&town.plan(), "cables")).unwrap();
    Town { existing: Some(cables.replace("premises_beyond", "premises_b").into()), ..town }
        .plan()
        .assert_costs(600.0);
}

fn with_reach(sites: impl IntoIterator<Item = Value>) -> Town {
    Town { sites: layer(sites), rules: Rules { reach: Some(30.0), ..Rules::default() }, ..street(FEES, []) }
}

#[test]
fn a_plans_cables_alone_pay_no_fee_again() {
    let flats = street(FEES, ["a", "b"].map(|flat| site(flat, [100.0, 20.0])));
    for town in [with_reach([site("a", [100.0, 20.0]), site("b", [500.0, 20.0])]), flats] {
        let first = town.plan();
        let next = Town { existing: Some(layer_of(&first, "cables")), ..town };
        assert!(next.fault().contains("that plan's sites"));
        let without_fees = Town { tariffs: Some("class,price\n*,10"), ..next.clone() }.plan();
        let variant = without_fees.variant(json!({"tariff": ["connection=500"]}));
        assert!(variant.err().unwrap().contains("that plan's sites"));
        Town { more_existing: Some(layer_of(&first, "sites")), ..next }.plan().assert_costs(0.0);
    }
    let on_the_road = street(FEES, [site("a", [100.0, 0.0]), site("b", [200.0, 20.0])]);
    Town { existing: Some(layer_of(&on_the_road.plan(), "cables")), ..on_the_road }.plan().assert_costs(0.0);
}

#[test]
fn a_plans_cables_alone_cost_what_all_of_it_does_or_are_refused() {
    let mut read = 0;
    // The last two have an earlier plan with no cable, whose sites were taken for those of these cables.
    let all = villages(150).chain([WITH_FIELDS + 61499, 70390].map(planned));
    for (seed, town, plan) in all.filter(|(_, _, plan)| !cables(plan).is_empty()) {
        let with = |existing| Town { existing: Some(existing), ..town.clone() };
        match with(layer_of(&plan, "cables")).import(&Budget::unlimited()) {
            Ok(alone) => {
                assert_eq!(Solved::new(alone.file).cost, with(plan.geojson).plan().cost, "seed {seed}");
                read += 1;
            }
            Err(fault) => assert!(fault.contains("that plan's sites"), "seed {seed}: {fault}"),
        }
    }
    assert!(read > 50, "{read}");
}

#[test]
fn a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it() {
    let quarters = |tariffs, built| {
        let town = Town {
            tariffs: Some(tariffs),
            ..with_reach([site("a", [100.0, 200.0]), site("b", [100.0, 210.0])])
        };
        let mut last = Town { existing: Some(built), ..town.clone() }.plan();
        for _ in 0..2 {
            assert_eq!(spent(&last, "existing") + spent(&last, "new"), 0.0);
            last = Town { existing: Some(last.geopackage), ..town.clone() }.plan();
            assert_eq!(last.cost, 0.0, "dug again");
        }
    };
    let first =
        with_reach([site("a", [100.0, 200.0]), site("b", [100.0, 210.0]), site("c", [500.0, 0.0])]).plan();
    let duct = || layer([line(&[[110.0, 0.0], [110.0, 200.0]], json!({}))]);
    let rent = "class,price\nconnection,500\nexisting,2\n*,10";
    quarters(rent, first.geopackage);
    quarters(FEES, duct());
    quarters(rent, duct());
}

#[test]
fn a_cable_that_two_plans_hold_serves_whom_it_did_in_one() {
    for step in 0..20 {
        let town = with_reach([site("a", [100.0, 20.0]), site("b", [500.0, 9.0 + f64::from(step)])]);
        let first = town.plan();
        let second = Town { existing: Some(first.geojson.clone()), ..town.clone() }.plan();
        let third =
            Town { existing: Some(first.geojson), more_existing: Some(second.geojson), ..town }.plan();
        assert_eq!(third.cost, 0.0, "along a road, step {step}");

        let town = with_reach([site("a", [100.0 + f64::from(step), 200.0]), site("b", [500.0, 20.0])]);
        let existing = Some(layer([line(&[[121.0, 0.0], [121.0, 200.0]], json!({}))]));
        let first = Town { existing, ..town.clone() }.plan();
        let second = Town { existing: Some(first.geojson.clone()), ..town.clone() }.plan();
        let third =
            Town { existing: Some(first.geojson), more_existing: Some(second.geojson), ..town }.plan();
        assert_eq!(third.cost, 0.0, "along a duct, step {step}");
    }
}

#[test]
fn rented_duct_that_a_plan_only_taps_is_not_billed_and_keeps_its_rent() {
    let pair = [site("a", [100.0, 200.0]), site("b", [100.0, 210.0])];
    let tariffs = Some("class,owner,price\nexisting,town,2\nexisting,,5\n*,,10");
    let existing = Some(layer([line(&[[110.0, 0.0], [110.0, 200.0]], json!({"owner": "town"}))]));
    let first = Town { tariffs, existing: existing.clone(), ..with_reach(pair.clone()) }.plan();
    assert!(cables(&first).is_empty());
    let next = Town { tariffs, ..with_reach(pair.into_iter().chain([site("c", [500.0, 0.0])])) };
    let with_the_layer = Town { existing, ..next.clone() }.plan();
    assert_eq!(with_the_layer.billed("existing", "rate"), 2.0);
    let layers = ["cables", "sites"].map(|kind| Some(layer_of(&first, kind)));
    let copy = |kept: fn(&str) -> bool| {
        let mut sites = first.map["features"].as_array().unwrap().clone();
        for own in sites.iter_mut().map(|own| own["properties"].as_object_mut().unwrap()) {
            assert!(own.values().all(|cell| cell.to_string().len() <= 254), "too long for a Shapefile");
            own.retain(|name, _| kept(name));
        }
        Some(layer(sites))
    };
    assert!(Town { existing: copy(|name| name != "tapped_2"), ..next.clone() }.fault().contains("tapped_1"));
    let copy = [copy(|_| true), None];
    for [existing, more_existing] in
        [[Some(first.geojson), None], [Some(first.geopackage), None], layers, copy]
    {
        Town { existing, more_existing, ..next.clone() }.plan().assert_costs(with_the_layer.cost);
    }
}

/// The duct passes the exchange `y`, and so serves `a`. Only `b` needs digging.
fn assert_a_duct_at_an_exchange_is_kept(tariffs: &'static str) {
    let exchange = point([800.0, 100.0], json!({"id": "y", "source": 1}));
    let town = Town {
        existing: Some(layer([line(&[[800.0, 0.0], [800.0, 150.0]], json!({}))])),
        rules: Rules { reach: Some(30.0), ..Rules::default() },
        ..street(tariffs, [exchange, site("a", [810.0, 110.0]), site("b", [100.0, 10.0])])
    };
    for max_route in [None, Some(500.0)] {
        let town = Town { max_route, ..town.clone() };
        let first = town.plan();
        first.assert_costs(717.2);
        Town { more_existing: Some(first.geojson.clone()), ..town.clone() }.plan().assert_costs(0.0);
        let [existing, more_existing] = ["cables", "sites"].map(|kind| Some(layer_of(&first, kind)));
        let tariffs = Some("class,price\nconnection,500\nexisting,2\n*,10");
        Town { existing, more_existing, tariffs, ..town.clone() }.plan().assert_costs(0.0);
        for existing in [layer_of(&first, "cables"), first.geojson, first.geopackage] {
            assert_eq!(Town { existing: Some(existing), ..town.clone() }.plan().cost, 0.0, "dug again");
        }
    }
}

#[test]
fn free_duct_that_is_tapped_at_an_exchange_is_kept() {
    assert_a_duct_at_an_exchange_is_kept("class,price\n*,10");
}

#[test]
fn rented_duct_that_is_tapped_at_an_exchange_is_kept() {
    assert_a_duct_at_an_exchange_is_kept("class,price\nexisting,2\n*,10");
}

#[test]
fn a_site_is_within_reach_of_the_spot_that_its_drop_leads_to() {
    let exchange = point([800.0, 100.0], json!({"id": "y", "source": 1}));
    for (tariffs, fee) in
        [("class,price\nexisting,2\n*,10", 0.0), ("class,price\nconnection,5\nexisting,2\n*,10", 5.0)]
    {
        let town = Town {
            existing: Some(layer([line(&[[800.0, 0.0], [800.0, 150.0]], json!({}))])),
            rules: Rules { reach: Some(30.0), ..Rules::default() },
            ..street(tariffs, [exchange.clone(), site("a", [810.0, 100.0])])
        };
        town.plan().assert_costs(fee);
    }
}

#[test]
fn a_customer_that_becomes_an_exchange_pays_for_no_neighbour() {
    let existing = Some(street(FEES, [site("a", [100.0, 20.0])]).plan().geopackage);
    let sites = [point([100.0, 20.0], json!({"id": "a", "source": 1})), site("b", [100.0, 20.0])];
    assert_eq!(Town { existing, ..street(FEES, sites) }.plan().billed("connection", "cost"), 500.0);
}

#[test]
fn an_exchanges_drop_stays_its_own_where_it_meets_a_built_one_on_a_banned_road() {
    let plan = Town {
        roads: layer([line(&[[100.0, 0.0], [200.0, 0.0]], json!({}))]),
        existing: Some(layer([line(&[[100.0, 0.0], [80.0, 40.0]], json!({"class": "drop"}))])),
        ..street(FEES, [site("b", [80.0, 40.0])])
    }
    .plan()
    .what_if(json!({"ban": [place([150.0, 0.0])]}));
    assert_eq!(["new", "existing"].map(|status| &plan.those("status", status)[0]["site"]), ["x", "b"]);
}
