//! Whatever part of a plan is built, and however that is written down, the next quarter costs no more than the rest.

use super::village::{number, village, villages};
use crate::town::{Solved, Town, layer};
use gridwise_maps::plan::Detail;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};

/// Lines are joined to the nearest 20 cm, and a metre costs up to 20.
const SLACK: f64 = 5.0;

fn features(file: &[u8]) -> Vec<Value> {
    serde_json::from_slice::<Value>(file).unwrap()["features"].as_array().unwrap().clone()
}

/// Its roads get attributes that read like notes of progress.
fn flagged(town: Town, dice: &mut Pcg64Mcg) -> Town {
    let mut roads = features(&town.roads);
    for road in &mut roads {
        for (name, value) in
            [("built", "yes"), ("complete", "Y"), ("resurfacing_status", "planned"), ("cycleway", "proposed")]
        {
            road["properties"][name] = json!(dice.random_bool(0.6).then_some(value));
        }
    }
    Town { roads: layer(roads), ..town }
}

fn in_any_detail(town: &Town, dice: &mut Pcg64Mcg) -> Solved {
    let (reach, phases) = (dice.random_bool(0.5).then_some(200.0), dice.random_bool(0.5).then_some("1500"));
    Solved::in_detail(town.plan().file, Detail::new(dice.random_bool(0.7), reach, phases).unwrap())
}

fn cut_headings(mut feature: Value) -> Value {
    let own = feature["properties"].as_object().unwrap().iter();
    feature["properties"] =
        own.map(|(name, value)| (name.chars().take(10).collect::<String>(), value.clone())).collect();
    feature
}

fn is_new(feature: &Value) -> bool {
    feature["properties"]["status"] == "new"
}

#[test]
fn a_plan_that_is_built_in_any_form_leaves_nothing_to_pay_again() {
    // In one of the last two a built drop is a dead end of the tree. In the other a drop stops short of its site.
    for (seed, town) in
        villages(60).map(|own| (own.0, own.1)).chain([898, 2991].map(|seed| (seed, village(seed))))
    {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        let town = flagged(town, dice);
        let plan = in_any_detail(&town, dice);
        let all = features(&plan.geojson);
        let dug: f64 =
            all.iter().filter(|own| is_new(own)).map(|own| number(&own["properties"], "cost")).sum();
        let rest = plan.cost - dug - plan.billed("connection", "cost");
        let of_kind = |kind| Some(layer(all.iter().filter(|own| own["properties"]["kind"] == kind).cloned()));
        let forms = [
            [Some(plan.geojson), None],
            [Some(plan.geopackage), None],
            [Some(layer(all.iter().cloned().map(cut_headings))), None],
            [of_kind("cable"), of_kind("site")],
        ];
        for (form, [existing, more_existing]) in forms.into_iter().enumerate() {
            let next = Town { existing, more_existing, ..town.clone() }.plan().cost;
            assert!(next <= rest + SLACK, "seed {seed}, form {form}: {next} for {rest}");
        }
    }
}

#[test]
fn a_part_that_is_built_is_not_paid_again_and_a_note_counts_as_a_deletion() {
    for (seed, town, _) in villages(100) {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        // Who has paid a fee is another law.
        let tariffs =
            town.tariffs.filter(|own| own.contains("status")).or(Some("class,price\ntrack,3\ndrop,6\n*,10"));
        let town = flagged(Town { tariffs, more_existing: None, ..town }, dice);
        let plan = in_any_detail(&town, dice);
        let mut all = features(&plan.geojson);
        let is_built = Vec::from_iter(all.iter().map(|own| !is_new(own) || dice.random_bool(0.5)));
        let built = Vec::from_iter(all.iter().zip(&is_built).filter(|own| *own.1).map(|own| own.0.clone()));
        let paid: f64 =
            built.iter().filter(|own| is_new(own)).map(|own| number(&own["properties"], "cost")).sum();
        let after = |features| Town { more_existing: Some(layer(features)), ..town.clone() }.plan().cost;
        let next = after(built);
        assert!(next <= plan.cost - paid + SLACK, "seed {seed}: {paid} and {next}, for {}", plan.cost);

        let notes = [("built", ["no", "yes"]), ("lifecycle", ["planned", "built"]), ("planned", ["yes", ""])];
        let (name, values) = *notes.choose(dice).unwrap();
        for (own, is_built) in all.iter_mut().zip(is_built).filter(|own| is_new(own.0)) {
            own["properties"][name] = json!(values[usize::from(is_built)]);
        }
        assert_eq!(after(all), next, "seed {seed}, under {name}");
    }
}
