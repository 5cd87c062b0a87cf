//! Equipment, the business case and private ways, as a plan's files have them.

use crate::curves::trace;
use crate::town::{Solved, Town, dataset, layer, line, lines, point};
use crate::trees::random_town;
use gridwise_maps::Budget;
use gridwise_maps::plan::{Assumptions, Catalogue, Detail, Outlook};
use serde_json::{Value, json};

const SHEET: &str = "kind,capacity,price\ncabinet,8,100\nsplitter,4,10\ncable,2,1\ncable,8,2\nfeeder,,0.5\nfeeder fibre,,0.1\n";

fn read(sheet: &str) -> Result<Catalogue, String> {
    Catalogue::read(&dataset(sheet.as_bytes()), &Budget::unlimited()).map_err(|error| error.to_string())
}

fn bid(town: &Town, sheet: Option<&str>, phases: Option<&str>, assumptions: Assumptions) -> Solved {
    let mut detail = Detail::new(false, None, phases).unwrap();
    (detail.equipment, detail.outlook) =
        (sheet.map(|own| read(own).unwrap()), Outlook::new(assumptions).unwrap());
    Solved::in_detail(town.import(&Budget::unlimited()).unwrap().file, detail)
}

fn number(row: &Value, name: &str) -> f64 {
    row[name].as_f64().unwrap_or(0.0)
}

fn sum(rows: &[&Value], name: &str) -> f64 {
    rows.iter().map(|row| number(row, name)).sum()
}

/// Four flats 1,000 m out, and a house 20 m beyond them.
fn hamlet(revenue: Option<u32>) -> Town {
    let sites = [
        point([0.0, 0.0], json!({"id": "x", "source": 1})),
        point([1000.0, 0.0], json!({"id": "flats", "premises": 4})),
        point([1020.0, 0.0], json!({"id": "house", "revenue": revenue})),
    ];
    Town { roads: lines(&[&[[0.0, 0.0], [1020.0, 0.0]]]), sites: layer(sites), ..Town::default() }
}

#[test]
fn a_hamlet_gets_one_cabinet_and_the_bill_has_it_all() {
    let plan = bid(&hamlet(None), Some(SHEET), None, Assumptions::default());
    let (cabinets, splitters) = (plan.those("kind", "cabinet"), plan.those("kind", "splitter"));
    assert_eq!(
        json!([cabinets.len(), cabinets[0]["at"], cabinets[0]["premises"], splitters[0]["count"]]),
        json!([1, "flats", 5, 2])
    );
    assert_eq!(plan.those("cabinet", "x-C1").len(), 4);
    let cable =
        |to| ["fibres", "cable_size", "feeder_fibres"].map(|name| number(plan.those("to", to)[0], name));
    assert_eq!([cable("flats"), cable("house")], [[0.0, 0.0, 2.0], [1.0, 2.0, 0.0]]);
    let rows = ["cabinet of 8", "1:4 splitter", "cable of 2", "feeder", "feeder fibre"];
    assert_eq!(
        rows.map(|own| plan.billed(&format!("equipment: {own}"), "cost")),
        [100.0, 20.0, 20.0, 500.0, 200.0]
    );
    assert_eq!(["cost", "equipment", "outlay"].map(|own| plan.billed("total", own)), [1020.0, 840.0, 1860.0]);
    assert!(plan.map["notes"].to_string().contains("cheapest for this tree"));
    // It serves as any plan does, and what it served needs nothing more.
    assert_eq!(json!(plan.drawing().figures())["sites"], 2);
    for built in [&plan.geojson, &plan.geopackage] {
        let next = bid(
            &Town { existing: Some(built.clone()), ..hamlet(None) },
            Some(SHEET),
            None,
            Assumptions::default(),
        );
        assert_eq!(next.billed("total", "outlay"), 0.0);
        Town { sites: built.clone(), ..hamlet(None) }.plan().assert_costs(1020.0);
    }
}

#[test]
fn every_premise_has_a_fibre_and_the_parts_add_up() {
    for seed in 0..40 {
        let phases = (seed % 2 == 0).then_some("9000");
        let plan = bid(
            &random_town(seed, 14),
            Some(SHEET),
            phases,
            Assumptions { take_up: Some("50%"), ..Default::default() },
        );
        let [cables, cabinets, splitters] =
            ["cable", "cabinet", "splitter"].map(|kind| plan.those("kind", kind));
        let sites =
            Vec::from_iter(plan.those("status", "served").into_iter().filter(|own| own["source"] != true));
        let fibres: f64 = sites.iter().map(|own| number(own, "premises").max(1.0)).sum();
        assert_eq!(sum(&cabinets, "premises"), fibres, "seed {seed}");
        for site in &sites {
            let is_there = |id: &str| {
                cabinets.iter().any(|own| {
                    own["cabinet"] == id
                        && own["exchange"] == site["exchange"]
                        && own["phase"].as_u64() <= site["phase"].as_u64()
                })
            };
            assert!(site["cabinet"].as_str().unwrap().split(';').all(is_there), "seed {seed}");
        }
        for cable in &cables {
            assert!(number(cable, "fibres") <= number(cable, "cable_size"), "seed {seed}");
            let onward = Vec::from_iter(cables.iter().filter(|own| own["from"] == cable["to"]).copied());
            let here = Vec::from_iter(splitters.iter().filter(|own| own["at"] == cable["to"]).copied());
            assert_eq!(
                number(cable, "feeder_fibres"),
                sum(&onward, "feeder_fibres") + sum(&here, "count"),
                "seed {seed}"
            );
        }
        let cost = sum(&cables, "cable_cost")
            + sum(&cables, "feeder_cost")
            + sum(&cabinets, "cost")
            + sum(&splitters, "cost");
        assert!((cost - plan.billed("equipment", "cost")).abs() < 1e-6, "seed {seed}");
        for part in ["exchange ", "phase "] {
            let bill = plan.map["bill"].as_array().unwrap().iter();
            let rows = Vec::from_iter(bill.filter(|row| row["class"].as_str().unwrap().starts_with(part)));
            for name in ["outlay", "passed", "connected"].into_iter().filter(|_| !rows.is_empty()) {
                assert!((sum(&rows, name) - plan.billed("total", name)).abs() < 1e-6, "seed {seed}: {name}");
            }
            let is_overdrawn = plan.map["notes"].to_string().contains("more than their budget");
            assert!(
                part != "phase " || is_overdrawn || rows.iter().all(|row| number(row, "outlay") <= 9000.0),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_bad_sheet_is_refused_by_its_row() {
    for row in [
        "duct,1,1",
        "cable,0,1",
        "cable,1.5,1",
        "cable,,1",
        "cable,4,-1",
        "cable,4,",
        "cable,9999,1",
        "cable,8,3",
        "feeder,,1",
    ] {
        assert!(read(&format!("{SHEET}{row}\n")).unwrap_err().contains("row 8"), "{row}");
    }
    assert!(read("kind,capacity,price\ncabinet,8,100\ncable,2,1\n").unwrap_err().contains("`splitter`"));
    let saved = "\u{feff}Kind;Capacity;Price;Notes\r\nCabinet;8;100;a\r\nSplitters;1:4;10\r\n\r\ncable;2;1\r\ncable;8;2\r\nFeeder;;0,5\r\nfeeder_fiber;;0,1\r\n";
    assert_eq!(read(saved), read(SHEET));
    read(include_str!("../../../../examples/equipment.csv")).unwrap();
}

#[test]
fn the_business_case_is_as_worked_out_by_hand() {
    let figures = |plan: &Solved| {
        ["passed", "connected", "income", "margin", "payback_years", "subsidy"]
            .map(|name| plan.billed("total", name))
    };
    let yearly =
        Assumptions { take_up: Some("40%"), yearly_revenue: Some(50.0), years: Some(10.0), discount: None };
    assert_eq!(figures(&bid(&hamlet(None), None, None, yearly)), [5.0, 2.0, 1000.0, -20.0, 10.2, 20.0]);
    assert_eq!(
        figures(&bid(&hamlet(None), Some(SHEET), None, yearly)),
        [5.0, 2.0, 1000.0, -860.0, 18.6, 860.0]
    );
    assert_eq!(figures(&bid(&hamlet(Some(3000)), None, None, yearly)), [5.0, 2.0, 2000.0, 980.0, 5.1, 0.0]);
    let discounted = Assumptions { discount: Some("0.1"), ..yearly };
    assert_eq!(
        figures(&bid(&hamlet(None), None, None, discounted)),
        [5.0, 2.0, 614.46, -405.54, 10.2, 405.54]
    );
    let plain = hamlet(Some(3000)).plan();
    assert_eq!(plain.billed("total", "margin"), 1980.0);
    assert_eq!(trace(&plain.file, Vec::new()).0.last().unwrap()["margin"], 1980.0);
    for bad in [Assumptions { take_up: Some("40"), ..yearly }, Assumptions { years: None, ..yearly }] {
        assert!(Outlook::new(bad).is_err());
    }
}

#[test]
fn a_private_way_is_one_finding_with_what_it_carries() {
    let road = |from, to, access: Option<&str>| {
        line(&[[from, 0.0], [to, 0.0]], json!({"osm_id": from, "highway": "service", "access": access}))
    };
    let roads = layer([
        road(0.0, 900.0, Some("yes")),
        road(900.0, 1010.0, Some("private")),
        road(1010.0, 1020.0, None),
    ]);
    let plan = Town { roads, ..hamlet(None) }.plan();
    assert_eq!(plan.found("private_way").len(), 1);
    assert!(plan.map["notes"].to_string().contains("1, with 110 m. Premises beyond the busiest: 5."));
    Town { existing: Some(plan.geojson), ..hamlet(None) }.plan().assert_costs(0.0);
}
