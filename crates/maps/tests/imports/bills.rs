//! What the bill counts: rent, revenue, customers, and nothing where there is no plan.

use crate::town::{Solved, Town, dataset, layer, line, lines, point};
use api::{Answer, Status};
use gridwise_maps::plan::{Comparison, Drawing};
use gridwise_maps::{Budget, Import};
use serde_json::{Value, json};

/// One street, with sites 10 m beside it at these distances along it.
pub fn street(sites: &[(f64, Value)]) -> Town {
    Town {
        roads: layer([line(&[[0.0, 0.0], [2000.0, 0.0]], json!({"highway": "street"}))]),
        sites: layer(sites.iter().map(|(east, terms)| point([*east, 10.0], terms.clone()))),
        tariffs: Some("class,price\nexisting,6\ndrop,30\n*,50\n"),
        ..Town::default()
    }
}

pub fn towns(towns: &str, routes: &str) -> Solved {
    let (towns, routes) = (Some(dataset(towns.as_bytes())), Some(dataset(routes.as_bytes())));
    Solved::new(Import { towns, routes, ..Import::default() }.run(&Budget::unlimited()).unwrap().file)
}

#[test]
fn no_later_phase_pays_rent_on_a_trench_that_an_earlier_one_dug() {
    let ends = [(0.0, json!({})), (1000.0, json!({})), (1500.0, json!({}))];
    let duct = Some(lines(&[&[[0.0, 0.0], [500.0, 0.0]]]));
    let first = Town { existing: duct, ..street(&ends[..2]) }.plan();
    first.assert_costs(3000.0 + 25_000.0 + 600.0);
    let second = Town { existing: Some(first.geopackage.clone()), ..street(&ends) }.plan();
    second.assert_costs(3000.0 + 25_000.0 + 300.0);
    second.what_if(json!({"tariff": ["existing=8"]})).assert_costs(4000.0 + 25_000.0 + 300.0);
    for built in [&second.geojson, &second.geopackage] {
        Town { existing: Some(built.clone()), ..street(&ends) }.plan().assert_costs(3000.0);
    }
    let both = [Some(first.geojson), Some(second.geojson.clone())];
    let [existing, more_existing] = both;
    Town { existing, more_existing, ..street(&ends) }.plan().assert_costs(3000.0);
    let tariffs = Some("class,own_trench,price\nexisting,,6\nexisting,yes,1\ndrop,,30\n*,,50\n");
    Town { existing: Some(second.geopackage), tariffs, ..street(&ends) }.plan().assert_costs(3000.0 + 1030.0);
}

#[test]
fn cable_may_exist_in_several_files() {
    let [existing, more_existing] =
        [0.0, 500.0].map(|from| Some(lines(&[&[[from, 0.0], [from + 500.0, 0.0]]])));
    Town { existing, more_existing, ..street(&[(0.0, json!({})), (1000.0, json!({}))]) }
        .plan()
        .assert_costs(6600.0);
}

#[test]
fn a_site_keeps_its_revenue_on_any_terms() {
    let terms = |id, revenue| json!({"id": id, "revenue": revenue});
    let sites = [(0.0, json!({"source": 1})), (100.0, terms("a", 9000)), (900.0, terms("b", 4500))];
    let rows = "id,lat,lon,source,revenue\nx,48,9,1,\na,48,9.1,,9000\nb,48,9.2,,4500\n";
    for plan in [street(&sites).plan(), towns(rows, "from,to,cost\nx,a,5600\na,b,40300\n")] {
        let takings =
            |plan: &Solved| ["revenue won", "revenue forgone"].map(|row| plan.billed(row, "revenue"));
        assert_eq!(takings(&plan), [9000.0, 4500.0]);
        let forced = plan.what_if(json!({"site": ["b=serve"]}));
        forced.assert_costs(45_900.0);
        assert_eq!(takings(&forced), [13_500.0, 0.0]);
        assert_eq!(takings(&forced.what_if(json!({"revenue_factor": 2}))), [27_000.0, 0.0]);
        assert_eq!(takings(&forced.what_if(json!({"site": ["b=7"]}))), [9000.0, 7.0]);
        assert_eq!(takings(&plan.what_if(json!({"site": ["b=source"]}))), [13_500.0, 0.0]);
        let skipped = forced.what_if(json!({"site": ["b=skip"]}));
        assert_eq!(takings(&skipped), [9000.0, 0.0]);
        assert_eq!(takings(&skipped.what_if(json!({"site": ["b=serve"]}))), [13_500.0, 0.0]);
    }
}

#[test]
fn a_sheet_can_require_a_site_that_has_a_revenue() {
    let sites = [(0.0, json!({"source": 1})), (900.0, json!({"revenue": 45, "required": true}))];
    let rows = "id,lat,lon,source,revenue,required\nx,48,9,1,,\nb,48,9.2,,45,yes\n";
    for plan in [street(&sites).plan(), towns(rows, "from,to,cost\nx,b,45600\n")] {
        plan.assert_costs(45_600.0);
        assert_eq!(plan.billed("revenue won", "revenue"), 45.0);
    }
    assert!(street(&[(0.0, json!({"serve": 0, "required": 1}))]).fault().contains("it is required"));
}

#[test]
fn an_exchange_is_no_customer() {
    let sites = [(0.0, json!({"source": 1})), (100.0, json!({})), (2000.0, json!({"source": 1}))];
    let rows = "id,lat,lon,source\nx,48,9,1\na,48,9.1,\ny,48,9.2,1\n";
    for plan in [street(&sites).plan(), towns(rows, "from,to,cost\nx,a,5600\na,y,9000\n")] {
        assert_eq!(plan.billed("total", "sites"), 1.0);
        assert_eq!(plan.billed("per site served", "cost"), plan.cost);
        let figures = json!(plan.drawing().figures());
        assert_eq!([&figures["sites"], &figures["sites_served"]], [1, 1]);
    }
}

#[test]
fn an_answer_with_no_tree_has_no_amounts() {
    let solved = street(&[(0.0, json!({})), (100.0, json!({}))]).plan();
    for status in [Status::Infeasible, Status::TimeLimit] {
        let (plan, mut file) =
            (solved.plan_if(|own| *own = Answer { status, ..Answer::default() }), Vec::new());
        let rows = Vec::from_iter(plan.bill.layer().rows.into_iter().map(|row| row.fields));
        assert_eq!(json!(rows), json!([{"class": "no plan", "status": status}]));
        plan.write_geopackage(std::io::Cursor::new(&mut file)).unwrap();
        let read = Drawing::read(&dataset(&file), &Budget::unlimited()).unwrap();
        assert_eq!(json!(read.figures())["spent"], Value::Null);
        let changes =
            json!(Comparison::new(&solved.drawing(), &read, &Budget::unlimited()).unwrap().summary());
        let names = Vec::from_iter(changes["total"].as_object().unwrap().keys());
        assert!(names.iter().all(|name| *name == "class" || name.ends_with("_a")), "{changes}");
    }
}

#[test]
fn a_cost_that_was_edited_has_no_rate_and_is_no_rounding() {
    for cost in [0.0, 500.0, 901.0] {
        let plan =
            Solved::new(include_str!("codes-imported-by-0.4.stp").replace("900.01", &cost.to_string()));
        let whole: Value = serde_json::from_slice(&plan.geojson).unwrap();
        let road = whole["bill"].as_array().unwrap().iter().find(|row| row["class"] == "road").unwrap();
        assert_eq!((road["cost"].as_f64(), road.get("rate"), road.get("rounding")), (Some(cost), None, None));
        assert_eq!(plan.billed("drop", "rate"), 9.0);
    }
}

#[test]
fn a_long_straight_road_keeps_its_rate_wherever_it_is_cut() {
    let roads = lines(&[&[[0.0, 0.0], [40_000.0, 40_000.0]]]);
    let sites = layer([0.0, 3000.0, 30_000.0].map(|along| point([along, along + 20.0], json!({}))));
    let plan = Town { roads, sites, ..street(&[]) }.plan();
    assert!(plan.those("kind", "cable").iter().all(|cable| cable["rate"].is_number()));
}
