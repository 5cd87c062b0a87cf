//! `--max-route` and `--too-far`, from an import to its plan and its variants.

use crate::town::{Metres, Solved, Town, dataset, degrees, layer, line, lines, point};
use gridwise_maps::{Budget, Import, Rules, TooFar};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde_json::{Value, json};

/// A square with sides of a kilometre. The cheapest tree goes three sides round it, and on to `e` and `f`.
const PLACES: [(&str, Metres); 6] = [
    ("a", [0.0, 0.0]),
    ("b", [1e3, 0.0]),
    ("c", [1e3, 1e3]),
    ("d", [0.0, 1e3]),
    ("e", [5e3, 0.0]),
    ("f", [6e3, 0.0]),
];
const ROUTES: &str = "from,to,cost\na,b,10\nb,c,11\nc,d,12\nd,a,20\nb,e,40\ne,f,5";

/// With the `revenue,required` of `e`.
fn import(of_e: &str, max_route: Option<f64>, too_far: Option<TooFar>) -> Result<Solved, String> {
    let row = |(id, at): (&str, Metres)| {
        let terms = if id == "e" { of_e } else { "," };
        format!("\n{id},{},{},{},{terms}", degrees(at)[1], degrees(at)[0], u8::from(id == "a"))
    };
    let towns = format!("id,lat,lon,source,revenue,required{}", PLACES.map(row).concat());
    let (towns, routes) = (Some(dataset(towns.as_bytes())), Some(dataset(ROUTES.as_bytes())));
    let imported =
        Import { towns, routes, max_route, too_far, ..Import::default() }.run(&Budget::unlimited());
    imported.map(|imported| Solved::new(imported.file)).map_err(|error| error.to_string())
}

fn marked(plan: &Solved) -> Vec<String> {
    let towns = plan.those("kind", "town").into_iter().filter(|town| town["too_far"] == true);
    towns.map(|town| format!("{} {}", town["town"], town["status"]).replace('"', "")).collect()
}

fn says(plan: &Solved, words: &str) -> bool {
    gridwise_maps::notes(plan.file.as_bytes()).iter().any(|note| note.ends_with(words))
}

#[test]
fn a_site_that_is_too_far_fails_the_import_or_is_named_and_counted() {
    import(",", None, None).unwrap().assert_costs(78.0);
    let fault = import(",", Some(2500.0), None).err().unwrap();
    assert!(
        fault.contains("`e`, `f`") && fault.contains("2 such sites") && fault.contains("--too-far"),
        "{fault}"
    );

    let served = import(",", Some(2500.0), Some(TooFar::Serve)).unwrap();
    served.assert_costs(86.0);
    assert_eq!(marked(&served), ["e served", "f served"]);
    assert!(says(&served, "shortest route: 2."));

    let left = import(",", Some(2500.0), Some(TooFar::Leave)).unwrap();
    left.assert_costs(41.0);
    assert_eq!(marked(&left), ["e left_out", "f left_out"]);
    assert!(says(&left, "left out: 2."));
    assert!(import(",1", Some(2500.0), Some(TooFar::Leave)).err().unwrap().contains("1 such required"));
}

#[test]
fn cable_passes_an_optional_town_that_is_too_far_and_does_not_serve_it() {
    let plan = import("100,", Some(2500.0), Some(TooFar::Serve)).unwrap();
    plan.assert_costs(186.0);
    assert_eq!(marked(&plan), ["e too_far", "f served"]);
    assert!(says(&plan, "forgo their revenue: 1."));
    assert!(plan.atlas.plan(&plan.answer).bill.tally().ends_with("from 1 exchange, 1 too far."));
    plan.what_if(json!({"max_route": 0})).assert_costs(78.0);
}

#[test]
fn a_variant_keeps_the_limit_and_judges_each_site_anew() {
    let left = import(",", Some(2500.0), Some(TooFar::Leave)).unwrap();
    let longer = left.what_if(json!({"max_route": 5500}));
    longer.assert_costs(73.0);
    assert_eq!(marked(&longer), ["f left_out"]);
    assert!(says(&longer, "left out: 1.") && !says(&longer, "left out: 2."));
    assert_eq!(marked(&left.what_if(json!({"ban": ["d:a"]}))), ["d left_out", "e left_out", "f left_out"]);
    left.what_if(json!({"site": ["e=source"]})).assert_costs(46.0);
    left.what_if(json!({"force": ["c:d"]})).assert_costs(42.0);
    left.what_if(json!({"too_far": "serve"})).assert_costs(86.0);
    left.what_if(json!({"per_premise": "all"})).assert_costs(41.0);
    let plain = import(",", None, None).unwrap();
    plain.what_if(json!({"max_route": 2500, "too_far": "leave"})).assert_costs(41.0);
    assert!(plain.variant(json!({"too_far": "serve"})).err().unwrap().contains("only for --max-route"));
}

#[test]
fn a_limit_needs_an_exchange() {
    let (roads, sites) = (lines(&[&[[0.0, 0.0], [100.0, 0.0]]]), crate::town::sites(&[[50.0, 9.0]]));
    assert!(
        Town { roads, sites, max_route: Some(500.0), ..Town::default() }
            .fault()
            .contains("needs an exchange")
    );
}

/// A grid of streets, a free duct that winds along them, and sites of which some have a revenue.
fn grid(seed: u64) -> Town {
    let (mut rng, streets) = (Pcg64::seed_from_u64(seed), || (0..5).map(|street| 100.0 * f64::from(street)));
    let roads = streets().flat_map(|at| [[[0.0, at], [400.0, at]], [[at, 0.0], [at, 400.0]]]);
    let duct = [[0.0, 0.0], [400.0, 0.0], [400.0, 100.0], [100.0, 100.0], [100.0, 200.0], [300.0, 200.0]];
    let mut site = |number: u32| match number {
        0 => point([5.0, 5.0], json!({"source": 1})),
        _ => point(
            [0; 2].map(|_| rng.random_range(0.0..400.0)),
            json!({"revenue": number.is_multiple_of(3).then_some(60)}),
        ),
    };
    Town {
        roads: layer(roads.map(|road| line(&road, json!({})))),
        sites: layer((0..16).map(&mut site)),
        existing: seed.is_multiple_of(2).then(|| lines(&[&duct])),
        rules: Rules { reach: (seed % 4 > 1).then_some(30.0), ..Rules::default() },
        ..Town::default()
    }
}

#[test]
fn along_roads_no_route_is_over_the_limit_and_the_bill_adds_up() {
    let mut dearer = 0;
    for seed in 0..8 {
        let (town, limit) = (grid(seed), 650.0);
        let plan = Town { max_route: Some(limit), too_far: Some(TooFar::Serve), ..town.clone() }.plan();
        let (plain, figure) = (town.plan(), |row: &Value, name: &str| row[name].as_f64().unwrap_or(0.0));
        let mut total: f64 = plan.those("kind", "cable").iter().map(|cable| figure(cable, "cost")).sum();
        for site in plan.those("kind", "site") {
            assert!(site["too_far"] == true || figure(site, "route_metres") <= limit, "seed {seed}: {site}");
            assert!(
                site["too_far"] != true || (site["served"] == true) == site["revenue"].is_null(),
                "seed {seed}: {site}"
            );
            total += if site["served"] == true { 0.0 } else { figure(site, "revenue") };
        }
        plan.assert_costs(total);
        assert!(plan.cost >= plain.cost);
        dearer += usize::from(plan.cost > plain.cost);
        plain.what_if(json!({"max_route": limit, "too_far": "serve"})).assert_costs(plan.cost);
        plan.what_if(json!({"max_route": 0, "revenue_factor": 1})).assert_costs(plain.cost);
    }
    assert!(dearer >= 4, "the limit seldom binds: {dearer}");
}

#[test]
fn a_limit_is_kept_to_the_centimetre() {
    let sites = layer([point([0.0, 3.0], json!({"source": 1})), point([777.7, 12.3], json!({}))]);
    let town = Town { roads: lines(&[&[[0.0, 0.0], [400.0, 30.0], [800.0, 0.0]]]), sites, ..Town::default() };
    let route = town.plan().those("kind", "site")[1]["route_metres"].as_f64().unwrap();
    assert!(Town { max_route: Some(route - 0.01), ..town.clone() }.fault().contains("shortest route"));
    assert_eq!(
        Town { max_route: Some(route + 0.02), ..town }.plan().those("kind", "site")[1]["route_metres"],
        route
    );
}

#[test]
fn to_force_the_drop_of_a_site_that_is_too_far_lets_its_route_be_no_longer() {
    let roads = layer([
        line(&[[0.0, 0.0], [1e3, 0.0]], json!({"class": "primary"})),
        line(&[[0.0, 0.0], [500.0, 255.0], [900.0, 100.0]], json!({"class": "residential"})),
        line(&[[0.0, 0.0], [500.0, 355.0], [900.0, 100.0]], json!({"class": "track"})),
    ]);
    let sites = layer([point([0.0, 0.0], json!({"source": 1})), point([1e3, 50.0], json!({}))]);
    let (tariffs, too_far) = (Some("class,price\nprimary,10\nresidential,5\n*,1\n"), Some(TooFar::Serve));
    let plan = Town { roads, sites, tariffs, max_route: Some(500.0), too_far, ..Town::default() }.plan();
    plan.assert_costs(5062.96);
    let force = |at| json!({"force": [format!("{},{}", degrees(at)[1], degrees(at)[0])]});
    let forced = plan.what_if(force([950.0, 75.0]));
    forced.assert_costs(plan.cost);
    forced.what_if(force([250.0, 127.5])).assert_costs(plan.cost);
}
