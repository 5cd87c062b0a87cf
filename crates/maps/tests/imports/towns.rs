//! Between towns: revenue, exchanges, existing cable, areas to avoid, and what if.

use crate::town::{Solved, area, degrees, layer, line, point};
use gridwise_maps::gis::{Dataset, Source};
use gridwise_maps::{Budget, Import, Imported};
use serde_json::{Value, json};

/// A square with sides of a kilometre, and a town far off.
const PLACES: [(&str, [f64; 2]); 5] =
    [("a", [0.0, 0.0]), ("b", [1e3, 0.0]), ("c", [1e3, 1e3]), ("d", [0.0, 1e3]), ("e:1", [5e3, 0.0])];
const ROUTES: &str = "from,to,cost\na,b,10\nb,c,11\nc,d,12\nd,a,20\nb,e:1,40";

fn dataset(bytes: &[u8]) -> Dataset<'_> {
    Source { name: "file", bytes }.into()
}

fn between(towns: &[u8]) -> Import<'_> {
    Import { name: "towns", towns: Some(dataset(towns)), ..Import::default() }
}

/// Each town's `revenue,source`.
fn import(terms: [&str; 5], routes: Option<&str>, existing: Option<&[u8]>, avoid: Option<&[u8]>) -> Imported {
    let row = |((id, at), terms)| format!("\n{id},{},{},{terms}", degrees(at)[1], degrees(at)[0]);
    let towns =
        format!("id,lat,lon,revenue,source{}", PLACES.into_iter().zip(terms).map(row).collect::<String>());
    let routes = routes.map(|routes| dataset(routes.as_bytes()));
    Import {
        routes,
        existing: Vec::from_iter(existing.map(dataset)),
        avoid: avoid.map(dataset),
        ..between(towns.as_bytes())
    }
    .run(&Budget::unlimited())
    .unwrap()
}

fn plan(terms: [&str; 5]) -> Solved {
    Solved::new(import(terms, Some(ROUTES), None, None).file)
}

fn statuses(plan: &Solved) -> Value {
    plan.those("kind", "town").into_iter().map(|town| town["status"].clone()).collect()
}

#[test]
fn a_town_with_a_revenue_is_served_if_it_pays_and_the_bill_keeps_that_apart() {
    let plan = plan([",", ",", "5,", "30,", "39.5,"]);
    plan.assert_costs(33.0 + 39.5);
    assert_eq!(statuses(&plan), json!(["served", "served", "served", "served", "does_not_pay"]));
    assert_eq!([plan.billed("total", "cost"), plan.billed("per site served", "cost")], [33.0, 8.25]);
    assert_eq!(
        [plan.billed("revenue won", "revenue"), plan.billed("revenue forgone", "revenue")],
        [35.0, 39.5]
    );
}

#[test]
fn exchanges_need_not_be_joined_to_each_other() {
    plan([",1", ",0", ",", ",yes", ",1"]).assert_costs(21.0);
    let apart = |terms| import(terms, Some("from,to,cost\na,b,1\nc,d,1\nc,e:1,1"), None, None).obstacle;
    assert_eq!(apart([",1", ",", ",1", ",", ","]), None);
    assert!(apart([",1", ",", "1,", "1,", ","]).unwrap().contains("from `e:1` to an exchange"));
}

#[test]
fn existing_cable_is_free_and_nothing_new_enters_an_area_to_avoid() {
    let (all, drawn) = ([","; 5], layer([line(&[PLACES[3].1, [-50.0, 500.0], PLACES[0].1], json!({}))]));
    let with = |routes, existing, avoid| Solved::new(import(all, routes, existing, avoid).file);
    for existing in [b"from,to\nd,a", &drawn[..]] {
        let plan = with(Some(ROUTES), Some(existing), None);
        plan.assert_costs(61.0);
        assert_eq!(plan.those("status", "existing").len(), 1);
    }
    let (built, lake) = (plan(all), layer([area([400.0, -9.0], [600.0, 9.0], json!({}))]));
    with(Some(ROUTES), None, Some(&lake)).assert_costs(83.0);
    for routes in [Some(ROUTES), None] {
        with(routes, Some(&built.geopackage), Some(&lake)).assert_costs(0.0);
    }
}

#[test]
fn a_route_that_is_drawn_as_an_area_is_refused() {
    let cost = json!({"cost": 1});
    let routes = layer([line(&[PLACES[0].1, PLACES[1].1], cost.clone()), area([0.0, 0.0], [1e3, 1e3], cost)]);
    let import = Import { routes: Some(dataset(&routes)), ..between(b"id,lat,lon\na,48,9") };
    assert!(
        import.run(&Budget::unlimited()).err().unwrap().to_string().contains("feature 2: expected a line")
    );
}

#[test]
fn a_route_is_forced_or_banned_by_its_towns_or_its_place() {
    let old = plan([","; 5]);
    let [longitude, latitude] = degrees([500.0, -30.0]);
    for ban in ["a:b".into(), "2:#1".into(), format!("{latitude},{longitude}")] {
        old.what_if(json!({"ban": [ban]})).assert_costs(83.0);
    }
    let forced = old.what_if(json!({"force": ["a:d"]}));
    forced.assert_costs(81.0);
    assert_eq!(
        (forced.those("to", "d")[0]["cost"].as_f64(), forced.those("kind", "town").len()),
        (Some(20.0), 5)
    );
    let ring = forced.what_if(json!({"force": ["a:b", "b:c", "c:d", "d:a"]}));
    assert_eq!((ring.cost, ring.billed("total", "cost"), ring.those("kind", "cable").len()), (93.0, 93.0, 5));
    let both = forced.what_if(json!({"ban": ["a:b"]}));
    assert_eq!(
        (both.billed("total", "cost"), &both.map["notes"][0]),
        (83.0, &json!("Variant of `old`: force a to d; ban a to b."))
    );

    assert!(
        old.variant(json!({"ban": ["b:e:1"]})).unwrap().imported.obstacle.unwrap().contains("from `e:1`")
    );
    for (change, words) in [
        (json!({"ban": ["a:c"]}), "no route leads straight from a to c"),
        (json!({"ban": ["a:z"]}), "`z`"),
        (json!({"ban": ["a:b"], "force": ["b:a"]}), "both forced and"),
        (json!({"revenue_factor": 2}), "no site has a revenue"),
        (json!({}), "name a change"),
    ] {
        assert!(old.variant(change).err().unwrap().contains(words), "{words}");
    }
}

#[test]
fn a_variant_changes_a_cost_a_town_or_all_revenues() {
    let old = plan([",", ",", ",", ",", "30,"]);
    old.what_if(json!({"revenue_factor": 1.1})).assert_costs(66.0);
    old.what_if(json!({"tariff": ["b:e:1=7.5"]})).assert_costs(40.5);
    old.what_if(json!({"site": ["d=skip", "e:1=serve"]})).assert_costs(61.0);
    let forced = old.what_if(json!({"force": ["b:e:1"]}));
    assert_eq!((forced.cost, forced.billed("revenue won", "revenue")), (73.0, 30.0));
    assert!(old.variant(json!({"ban": ["b:e:1"]})).unwrap().imported.warnings[0].contains("cuts off `e:1`"));
}

#[test]
fn a_proposed_junction_is_not_joined_for_nothing_to_a_cable_that_passes_near() {
    let towns = [[0.0, 0.0], [1e3, 0.0], [500.0, 866.0]]
        .map(degrees)
        .map(|[lon, lat]| format!("\n{lon},{lat},{lon}"));
    let (towns, cable) =
        (format!("id,lat,lon{}", towns.concat()), layer([line(&[[0.0, 0.0], [600.0, 310.0]], json!({}))]));
    let import = Import { junctions: true, ..between(towns.as_bytes()) };
    let imported = Import { existing: vec![dataset(&cable)], ..import }.run(&Budget::unlimited()).unwrap();
    assert!(Solved::new(imported.file).cost > 1.7, "{:?}", imported.remarks);
}

#[test]
fn a_change_that_could_mean_two_routes_or_towns_is_refused() {
    let towns = b"id,lat,lon,serve\n1,50,9,1\n2,50.1,9,0\n4,50.2,9,1";
    let routes = Some(dataset(b"from,to,cost\n1,2,10\n2,4,10\n1,4,30"));
    let old = Solved::new(Import { routes, ..between(towns) }.run(&Budget::unlimited()).unwrap().file);
    assert!(old.variant(json!({"ban": ["50.05,9"]})).err().unwrap().contains("both pass there"));
    old.what_if(json!({"ban": ["1:2@50.05,9"]})).assert_costs(30.0);
    old.what_if(json!({"ban": ["4:1@50.05,9"]})).assert_costs(20.0);
    // The third vertex is town 4, and there is no town 3.
    assert!(old.variant(json!({"site": ["3=skip"]})).is_err());
    let forced = old.what_if(json!({"force": ["1:#3"]}));
    assert!(forced.variant(json!({"site": ["#4=skip"]})).err().unwrap().contains("bears a forced route"));
}

#[test]
fn a_legend_cannot_make_a_variant_large() {
    let mut old = plan([","; 5]);
    old.file = old
        .file
        .replace("#map \"geographic\"\n", "#map \"geographic\"\n#map {\"town\":[5000000,\"x\",\"x\"]}\n");
    assert!(old.file.contains("5000000"));
    assert!(old.variant(json!({"ban": ["a:b"]})).unwrap().imported.file.contains("Nodes 5\n"));
}

#[test]
fn proposed_routes_are_measured_on_the_ellipsoid_and_keep_their_metres_at_any_price() {
    for price in [1e3, 1.0, 1e-3, 3e-7] {
        let import = Import { price_per_km: Some(price), ..between(b"id,lat,lon\na,0,0\nb,0.9,0") };
        let plan = Solved::new(import.run(&Budget::unlimited()).unwrap().file);
        assert!((plan.cost / price - 99.5169).abs() < 1e-3, "{price}: {}", plan.cost);
        assert_eq!(plan.those("kind", "cable")[0]["km"], 99.517);
    }
}

#[test]
fn the_sheet_of_a_plan_whose_ids_now_mean_other_towns_is_refused() {
    let existing = Some(dataset(b"from,to,cost,from_name,to_name,km\n1,2,10,West,Middle,10"));
    let import = Import { existing: Vec::from_iter(existing), ..between(b"id,lat,lon\n1,48,9\n2,48.3,9") };
    assert!(import.run(&Budget::unlimited()).err().unwrap().to_string().contains("km apart"));
}

#[test]
fn computed_costs_lose_only_their_noise_and_that_is_said() {
    let routes =
        "from,to,cost\na,b,41200.512345678915\nb,c,12.345678901234567\nc,d,0.30000000000000004\nb,e:1,7";
    let Imported { file, remarks, .. } = import([","; 5], Some(routes), None, None);
    assert!(
        remarks.join(" ").contains("rounded down to 9 decimal places, so that they add up exactly: 3"),
        "{remarks:?}"
    );
    assert_eq!(Solved::new(file).cost, 41220.158024579);
    // Beside a penalty the others would lose all their digits.
    let (towns, routes) =
        (b"id,lat,lon\na,48,9\nb,48,9.1\nc,48,9.2", b"from,to,cost\na,b,0.123456789\nb,c,0.5\na,c,1e13");
    let fault =
        Import { routes: Some(dataset(routes)), ..between(towns) }.run(&Budget::unlimited()).err().unwrap();
    assert!(fault.to_string().contains("round them"));
}

#[test]
fn last_quarters_towns_are_not_won_again() {
    let first = plan([",1", "30,", "30,", "5,", "5,"]);
    for file in [&first.geojson, &first.geopackage] {
        let second =
            Solved::new(import([",1", "30,", "30,", "50,", "5,"], Some(ROUTES), Some(file), None).file);
        let earlier = second.those("kind", "town").into_iter().filter(|town| town["was_served"] == true);
        assert_eq!(Vec::from_iter(earlier.map(|town| &town["town"])), ["b", "c"]);
        assert_eq!(
            [second.billed("revenue won", "revenue"), second.billed("served before", "sites")],
            [50.0, 2.0]
        );
    }
}

#[test]
fn a_town_opens_as_an_exchange_only_if_that_pays() {
    let with = |terms: [&str; 5], existing: Option<&[u8]>| {
        let row = |((id, at), terms)| format!("\n{id},{},{},{terms}", degrees(at)[1], degrees(at)[0]);
        let rows = String::from_iter(PLACES.into_iter().zip(terms).map(row));
        let towns = format!("id,lat,lon,source,opening_cost,capacity,required{rows}");
        let (routes, existing) = (Some(dataset(ROUTES.as_bytes())), Vec::from_iter(existing.map(dataset)));
        Solved::new(
            Import { routes, existing, ..between(towns.as_bytes()) }.run(&Budget::unlimited()).unwrap().file,
        )
    };
    let (town, dear) = (",,,", ["1,5,,", "1,100,,", ",,,", ",,,", ",,,"]);
    // The cable passes `b`, which stays closed.
    let plan = with(dear, None);
    plan.assert_costs(78.0);
    assert_eq!(statuses(&plan), json!(["served", "does_not_pay", "served", "served", "served"]));
    assert_eq!(["opening", "total"].map(|class| plan.billed(class, "cost")), [5.0, 78.0]);
    assert_eq!(plan.billed("total", "sites"), 3.0);
    plan.what_if(json!({"tariff": ["a:b=200"]})).assert_costs(88.0);
    with(dear, Some(&plan.geojson)).assert_costs(0.0);
    with(["1,5,,", "1,100,,1", town, town, town], None).assert_costs(163.0);
    with(["1,5,1,", "1,100,2,", town, town, town], None).assert_costs(176.0);
}

fn cost_between(towns: &[u8], routes: &[u8], dig: &[&str]) -> Result<f64, String> {
    let hints =
        gridwise_maps::Hints { dig: dig.iter().map(|&own| own.into()).collect(), ..Default::default() };
    let import = Import {
        towns: Some(crate::town::dataset(towns)),
        routes: Some(crate::town::dataset(routes)),
        hints,
        ..Import::default()
    };
    import.run(&Budget::unlimited()).map(|own| Solved::new(own.file).cost).map_err(|own| own.message)
}

#[test]
fn a_route_that_is_cancelled_is_none_and_one_that_is_planned_counts() {
    let cost = |status: &str, dig: &[&str]| {
        let routes = format!("from,to,cost,status,zone\na,b,10,{status},x\na,b,20,planned,y\na,b,30,,z\n");
        cost_between(b"id,lat,lon\na,50,9\nb,50,9.1\n", routes.as_bytes(), dig)
    };
    assert_eq!(
        ["proposed", "built", "new", "", "Cancelled"].map(|own| cost(own, &[])),
        [10.0, 10.0, 10.0, 10.0, 20.0].map(Ok)
    );
    assert!(cost("verworfen", &[]).unwrap_err().contains("`verworfen`"));
    assert_eq!(cost("verworfen", &["status!=verworfen"]), Ok(20.0));
    assert_eq!(cost("verworfen", &["all"]), Ok(10.0));
    assert_eq!(cost("", &["zone=z"]), Ok(30.0));
}

#[test]
fn a_route_on_a_bridge_meets_none_that_it_passes_over() {
    let towns = layer([point([-900.0, 0.0], json!({})), point([0.0, -900.0], json!({}))]);
    let cost = |bridge: &str| {
        let routes = layer([
            line(&[[-900.0, 0.0], [0.0, 0.0], [900.0, 0.0]], json!({"cost": 10, "bridge": bridge})),
            line(&[[0.0, -900.0], [0.0, 0.0], [0.0, 900.0]], json!({"cost": 10})),
            line(&[[900.0, 0.0], [0.0, 900.0]], json!({"cost": 10})),
        ]);
        cost_between(&towns, &routes, &[])
    };
    assert_eq!([cost("no"), cost("yes")], [Ok(10.0), Ok(30.0)]);
}
