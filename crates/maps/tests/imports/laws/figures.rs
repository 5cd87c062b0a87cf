//! A figure that is not known is blank, and two costs in different terms are not subtracted.

use super::village::{cables, course, number, site, street, villages};
use crate::bills::towns;
use crate::town::{Solved, Town, dataset, layer, line, lines, point};
use api::Status;
use gridwise_maps::Budget;
use gridwise_maps::plan::{Comparison, Detail, Drawing, Figures};
use serde_json::{Value, json};

#[test]
fn what_is_not_known_is_blank() {
    for (seed, _, plan) in villages(10) {
        let stopped = plan.plan_if(|own| (own.status, own.cost, own.edges) = (Status::Cancelled, None, None));
        let table = Figures::table(&[Figures::of_answer(&plan.answer), stopped.figures()]);
        let [alone, stopped] = [0, 1].map(|row| json!(table.rows[row].fields));
        for name in ["sites_served", "premises_served", "spent", "per_site_served", "revenue_won"] {
            assert!(alone[name].is_null() && stopped[name].is_null(), "seed {seed}: {name}");
        }
        assert!(alone["sites"].is_null() && alone["premises"].is_null() && number(&stopped, "sites") > 0.0);
    }
}

#[test]
fn every_cable_of_an_import_has_a_rate_that_explains_its_cost() {
    for (seed, _, plan) in villages(100) {
        for (_, cable) in cables(&plan) {
            let [metres, rate, cost] = ["metres", "rate", "cost"].map(|name| number(cable, name));
            assert!(
                cable["rate"].is_number() && (metres * rate - cost).abs() <= rate / 20.0,
                "seed {seed}: {cable}"
            );
        }
    }
}

#[test]
fn a_cost_at_a_price_for_each_premise_adds_up_and_is_held_against_no_other() {
    for (seed, _, plan) in villages(30) {
        let [cheap, dear] = ["300", "2000"].map(|price| plan.what_if(json!({"per_premise": price})));
        for [one, other] in [[&plan, &cheap], [&cheap, &dear]] {
            let difference = json!(other.drawing().figures().difference_from(&one.drawing().figures()));
            assert!(
                difference["cost_change"].is_null() && difference["proved"] == false,
                "seed {seed}: {difference}"
            );
            let billed = other.billed("total", "cost") + other.billed("forgone at the price", "revenue");
            assert!((billed - other.cost).abs() < 1e-6, "seed {seed}");
        }
        assert_eq!(
            json!(dear.drawing().figures().difference_from(&dear.drawing().figures()))["proved"],
            true
        );
    }
}

#[test]
fn a_users_own_column_in_a_plan_of_0_3_is_no_fee() {
    let cable = json!({"kind": "cable", "class": "road", "status": "new", "metres": 100, "cost": 1000});
    let site =
        json!({"kind": "site", "site": "a", "served": true, "status": "served", "connection_cost": 777});
    let file = layer([line(&[[0.0, 0.0], [100.0, 0.0]], cable), point([100.0, 0.0], site)]);
    let plan = Drawing::read(&dataset(&file), &Budget::unlimited()).unwrap();
    assert_eq!(json!(plan.figures())["spent"], 1000);
    assert_eq!(
        json!(Comparison::new(&plan, &plan, &Budget::unlimited()).unwrap().summary())["total"]["cost_a"],
        1000
    );
}

#[test]
fn a_town_that_is_taken_in_brings_its_revenue() {
    let sheet = "id,lat,lon,serve,source,revenue\nx,48,9,1,1,\na,48,9.1,1,0,5000\nb,48,9.2,0,0,7000\n";
    let plan = towns(sheet, "from,to,cost\nx,a,1000\na,b,9000\n");
    assert_eq!(plan.billed("revenue forgone", "revenue"), 0.0);
    assert_eq!(plan.what_if(json!({"site": ["b=serve"]})).billed("revenue won", "revenue"), 12_000.0);
}

fn compare(one: &Solved, other: &Solved) -> (Value, Vec<Value>) {
    let comparison = Comparison::new(&one.drawing(), &other.drawing(), &Budget::unlimited()).unwrap();
    (json!(comparison.summary()), comparison.cables.rows.iter().map(|row| json!(row.fields)).collect())
}

#[test]
fn what_is_added_less_what_is_dropped_is_the_change() {
    let mut changed = 0;
    for (seed, town, plan) in villages(40) {
        let ban = cables(&plan).first().map(|cable| course(&cable.0));
        let changes = [
            json!({"revenue_factor": 0.3}),
            json!({"site": ["s3=skip"]}),
            json!({"tariff": ["track=17", "drop=2"]}),
            json!({"site": ["s2=1"], "ban": Vec::from_iter(ban)}),
        ];
        let variants = changes.into_iter().filter_map(|change| plan.variant(change).ok());
        let variants =
            variants.filter(|own| own.imported.obstacle.is_none()).map(|own| Solved::new(own.imported.file));
        let bare = Town { existing: None, more_existing: None, ..town }.plan();
        for other in variants.chain([bare]) {
            let (summary, cables) = compare(&plan, &other);
            for row in summary["table"].as_array().unwrap() {
                let [added, dropped, change] =
                    ["added_cost", "dropped_cost", "cost_change"].map(|name| number(row, name));
                assert!((added - dropped - change).abs() < 1e-6, "seed {seed}: {row}");
            }
            let metres = |change: &str| -> f64 {
                cables
                    .iter()
                    .filter(|cable| cable["change"] == change)
                    .map(|cable| number(cable, "metres"))
                    .sum()
            };
            let change = number(&summary["total"], "metres_b") - number(&summary["total"], "metres_a");
            if other.file.contains("variant_of") {
                assert!((metres("added") - metres("dropped") - change).abs() < 0.5, "seed {seed}: {summary}");
            }
            changed += usize::from(change != 0.0);
        }
    }
    assert!(changed > 50, "{changed}");
}

#[test]
fn a_neighbours_drop_hides_none_that_is_cancelled() {
    let houses = |ids: &[(&str, f64)]| {
        let own = ids.iter().map(|&(id, east)| site(id, [east, 20.0]));
        street("class,price\n*,1", own.chain([site("end", [900.0, 0.0])])).plan()
    };
    let both = houses(&[("a", 100.0), ("b", 101.0)]);
    for other in [houses(&[("b", 101.0)]), both.what_if(json!({"site": ["a=skip"]}))] {
        let total = &compare(&both, &other).0["total"];
        assert_eq!(["dropped_metres", "added_metres"].map(|name| number(total, name).round()), [20.0, 0.0]);
    }
}

#[test]
fn no_cable_is_without_length() {
    let houses = (0..200).flat_map(|pair| {
        let along = 4.0 * f64::from(pair + 1) + f64::from(pair) / 997.0;
        [(0.0, 9.0), (0.004, -9.0)].map(|(more, aside)| {
            point([0.8 * (along + more) - 0.6 * aside, 0.6 * (along + more) + 0.8 * aside], json!({}))
        })
    });
    let town = Town { roads: lines(&[&[[0.0, 0.0], [800.0, 600.0]]]), ..street("class,price\n*,50", houses) };
    let plan = town.plan();
    assert!(cables(&plan).iter().all(|(line, _)| line.iter().any(|at| *at != line[0])));
    assert!((plan.billed("total", "cost") - plan.cost).abs() < 1e-6);
    let next = Town { existing: Some(plan.geopackage), ..town }.plan();
    assert_eq!(next.found("unreadable"), [""; 0]);
}

#[test]
fn lower_revenue_is_no_saving() {
    let house = |id, east, revenue| point([east, 0.0], json!({"id": id, "revenue": revenue}));
    let plan = street("class,price\n*,1", [house("near", 100.0, 10_000), house("far", 1000.0, 500)]).plan();
    let difference = &compare(&plan, &plan.what_if(json!({"revenue_factor": 0.8}))).0["difference"];
    assert_eq!([&difference["spent_change"], &difference["margin_change"]], [0, -2000]);
    let words =
        "With its other revenues, town spends the same as town. Its margin is 2000 less, and that is proved.";
    assert_eq!(difference["words"], words);
    let served = &compare(&plan, &plan.what_if(json!({"site": ["far=serve"]}))).0["difference"];
    let changes = ["spent_change", "margin_change", "cost_change"].map(|name| number(served, name).round());
    assert_eq!((changes, &served["same_revenues"]), ([900.0, -400.0, 400.0], &json!(true)));
}

#[test]
fn last_quarters_premises_are_not_won_again() {
    let house =
        |id, east, premises| point([east, 0.0], json!({"id": id, "premises": premises, "revenue": 7000}));
    let earlier = street("class,price\n*,1", [house("flats", 400.0, 100)]).plan();
    let town = street("class,price\n*,1", [house("flats", 400.0, 100), house("farm", 1000.0, 2)]);
    let file = Town { existing: Some(earlier.geopackage), ..town }.import(&Budget::unlimited()).unwrap().file;
    let plan = Solved::in_detail(file, Detail::new(false, None, Some("5000")).unwrap());
    let premises =
        ["total", "served before", "phase 1", "revenue won"].map(|row| plan.billed(row, "premises"));
    assert_eq!(premises, [102.0, 100.0, 2.0, 2.0]);
    assert_eq!(
        ["per site served", "per premise served"].map(|row| plan.billed(row, "cost").round()),
        [600.0, 300.0]
    );
    assert_eq!(["revenue won", "served before"].map(|row| plan.billed(row, "revenue")), [7000.0; 2]);
    assert_eq!(plan.those("site", "flats").last().unwrap()["was_served"], true);
    assert_eq!(number(&json!(plan.drawing().figures()), "per_premise_served").round(), 300.0);
}

#[test]
fn a_required_site_is_never_left_out() {
    let far = |at| {
        street(
            "class,price\n*,1",
            [site("near", [100.0, 0.0]), point(at, json!({"id": "far", "required": 1}))],
        )
    };
    let roads = lines(&[&[[0.0, 0.0], [900.0, 0.0]], &[[900.5, 0.0], [2000.0, 0.0]]]);
    let mut town = Town { roads, ..far([2000.0, 10.0]) };
    let fault = town.fault();
    assert!(fault.contains("`far` is required") && fault.contains("a gap of 0.5"), "{fault}");
    town.rules.snap = 1.0;
    town.plan().assert_costs(2010.0);
    assert!(far([500.0, 1500.0]).fault().contains("--longest-drop"));
}

#[test]
fn a_plan_that_builds_on_another_is_no_saving_and_has_only_its_own_metres_for_each_site() {
    let sites = [site("a", [300.0, 0.0]), site("b", [400.0, 0.0])];
    let first = street("class,price\n*,10", sites[..1].to_vec()).plan();
    let next = Town { existing: Some(first.geopackage.clone()), ..street("class,price\n*,10", sites) }.plan();
    assert!((next.billed("per site served", "metres") - 100.0).abs() < 0.1);
    let words = next.drawing().figures().difference_from(&first.drawing().figures()).words;
    assert!(words.contains("builds on an earlier plan") && !words.contains("less"), "{words}");
}
