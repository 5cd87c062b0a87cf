//! A figure that is not known is blank, and two costs in different terms are not subtracted.

use super::village::{cables, number, villages};
use crate::bills::towns;
use crate::town::{dataset, layer, line, point};
use api::{Answer, Status};
use gridwise_maps::Budget;
use gridwise_maps::plan::{Comparison, Drawing, Figures};
use serde_json::json;

#[test]
fn what_is_not_known_is_blank() {
    for (seed, _, plan) in villages(10) {
        let stopped = Answer { status: Status::Cancelled, cost: None, edges: None, ..plan.answer.clone() };
        let table = Figures::table(&[Figures::of_answer(&plan.answer), plan.atlas.plan(&stopped).figures()]);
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
