//! `infeasible` and "no plan" are said only if no plan exists, whichever of a curve's solves came to nothing.

use super::village::{number, site, street, villages};
use crate::curves::trace;
use crate::town::{Solved, Town, layer, lines, point};
use api::{Answer, Status};
use gridwise_maps::Budget;
use gridwise_maps::curve::{Curve, Target};
use gridwise_maps::plan::Detail;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;
use std::sync::Arc;

#[test]
fn a_coverage_that_can_be_met_has_a_plan_whichever_solves_were_lost() {
    for (seed, _, plan) in villages(40) {
        let (dice, budget) = (&mut Pcg64Mcg::seed_from_u64(seed), &Budget::unlimited());
        let (file, targets) = (plan.file.as_bytes(), Target::parse(Some("100%"), None).unwrap());
        let instance = Arc::new(steiner::Instance::read(file).unwrap());
        let mut curve = Curve::new(file, instance, "town", 4, targets.clone(), budget).unwrap();
        let mut has_run_out = false;
        for round in 0.. {
            let prices = curve.next_prices(budget).unwrap();
            for price in &prices {
                let file = String::from_utf8(curve.variant(price, budget).unwrap()).unwrap();
                let answer = match dice.random_range(0..6) {
                    0 | 1 if round < 2 => continue,
                    2 if round < 2 => Answer { status: Status::Cancelled, ..Answer::default() },
                    3 if seed % 2 == 0 => Answer { status: Status::TimeLimit, ..Answer::default() },
                    _ => Solved::new(file.clone()).answer.into_answer(),
                };
                has_run_out |= answer.status == Status::TimeLimit;
                curve.add([curve.trial(file.as_bytes(), answer).unwrap()]);
            }
            let outcome = curve.outcome(&targets[0], Detail::default(), budget).unwrap();
            assert!(outcome.plan.is_some(), "seed {seed}: {}", outcome.words);
            assert!(
                outcome.point.coverage.is_none_or(|share| share == 1.0),
                "seed {seed}: {}",
                outcome.words
            );
            if prices.is_empty() {
                assert!(has_run_out || outcome.point.status == "optimal", "seed {seed}: {}", outcome.words);
                break;
            }
        }
    }
}

#[test]
fn all_premises_are_sought_on_each_part_that_the_required_sites_can_be_served_from() {
    let (west, east): (&[_], &[_]) = (&[[-300.0, 0.0], [0.0, 0.0]], &[[60.0, 0.0], [700.0, 0.0]]);
    let houses =
        [-100.0, 300.0, 500.0, 700.0].map(|east| point([east, 10.0], json!({"id": east, "revenue": 9000})));
    let sites = layer([site("school", [30.0, 10.0])].into_iter().chain(houses));
    for roads in [[west, east], [east, west]] {
        let plan = Town { roads: lines(&roads), sites: sites.clone(), ..Town::default() }.plan();
        for (point, _) in trace(&plan.file, Target::parse(Some("100%"), Some("100000")).unwrap()).1 {
            assert!(point["status"] == "optimal" && point["premises"] == 5, "{point}");
        }
    }
}

#[test]
fn a_target_takes_all_flats_of_a_block_or_none_whatever_their_revenues() {
    for step in [0, 1] {
        let flats =
            (0..10).map(|flat| point([100.0, 10.0], json!({"id": flat, "revenue": 2000 + step * flat})));
        let house = point([200.0, 10.0], json!({"id": "house", "revenue": 1}));
        let plan = street("class,price\nconnection,500\n*,10", flats.chain([house])).plan();
        let plans = trace(&plan.file, Target::parse(Some("50%"), Some("4000")).unwrap()).1;
        let figures =
            plans.iter().map(|(point, _)| ["premises", "spend"].map(|name| number(point, name).round()));
        assert_eq!(Vec::from_iter(figures), [[10.0, 6100.0], [1.0, 2600.0]]);
    }
}

#[test]
fn a_list_of_targets_that_could_be_one_number_is_refused() {
    for text in ["1500,50", "1500,5", "50,00,000", "1.500,50", "1,500, 2,500", "1500,50,2000,75", "1500,000"]
    {
        assert!(Target::parse(None, Some(text)).is_err(), "{text}");
    }
    for text in ["1,5%", "0,5%", "0,1", "80%,0,5%"] {
        assert!(Target::parse(Some(text), None).is_err(), "{text}");
    }
    for (text, count) in
        [("1500, 50", 2), ("2000000,1500000", 2), ("1500.50", 1), ("10,20,30", 3), ("1500,500", 2)]
    {
        assert_eq!(Target::parse(None, Some(text)).unwrap().len(), count, "{text}");
    }
    for text in ["80%,90%", "0.8,0.9", "1, 5%", "0,0.5", "50%,1"] {
        assert_eq!(Target::parse(Some(text), None).unwrap().len(), 2, "{text}");
    }
}
