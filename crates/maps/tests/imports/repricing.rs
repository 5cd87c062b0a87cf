//! Prices that go straight into a file's pieces give the instance that an import would.

use crate::pieces::{problem, written};
use crate::town::*;
use gridwise_maps::variant::Change;
use gridwise_maps::{Budget, Form, Rules, TooFar};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde_json::json;
use steiner::Instance;

const CLASSES: [&str; 3] = ["primary", "residential", "track"];
const TARIFFS: &str =
    "class,crosses,price\nprimary,,80\nresidential,,40.5\ntrack,,1\ndrop,,29\ndrop,river,300\nexisting,,2\n";

/// Crooked streets of three classes, some drawn twice, with houses and points between them.
fn town(dice: &mut Pcg64) -> Town {
    let mut roads = Vec::new();
    for (number, step) in (0..8u32).flat_map(|number| (0..3u32).map(move |step| (number, step))) {
        let (across, along) = (f64::from(number / 2 * 150), f64::from(step * 150));
        let middle = [along + 60.0, across + dice.random_range(-9.0..9.0)];
        let course = [[along, across], middle, [along + 150.0, across]]
            .map(|[x, y]| if number % 2 == 0 { [x, y] } else { [y, x] });
        for _ in 0..1 + u32::from(dice.random_bool(0.02)) {
            roads.push(line(&course, json!({"highway": CLASSES.choose(dice)})));
        }
    }
    let site = |number: u32| {
        let [x, y] = [0; 2].map(|_| dice.random_range(0.0..450.0));
        let revenue = (number > 15).then(|| dice.random_range(1..9000));
        let terms = json!({"id": format!("s{number}"), "source": u8::from(number < 2), "revenue": revenue});
        if number % 3 == 2 { area([x, y], [x + 14.0, y + 9.0], terms) } else { point([x, y], terms) }
    };
    let sites = layer((0..25).map(site));
    let river = layer([line(&[[20.0, -30.0], [40.0, 480.0]], json!({"waterway": "river"}))]);
    let max_route = dice.random_bool(0.3).then_some(300.0);
    Town {
        roads: layer(roads),
        sites,
        tariffs: Some(TARIFFS),
        barriers: dice.random_bool(0.5).then_some(river),
        existing: dice.random_bool(0.3).then(|| lines(&[&[[0.0, 0.0], [0.0, 150.0], [150.0, 150.0]]])),
        rules: Rules { transit: dice.random_bool(0.3), ..Rules::default() },
        max_route,
        too_far: max_route.and([TooFar::Serve, TooFar::Leave].choose(dice).copied()),
        ..Town::default()
    }
}

#[test]
fn other_prices_give_what_an_import_would_or_else_nothing() {
    let (mut repriced, mut imported) = (0, 0);
    for seed in 0..60 {
        let dice = &mut Pcg64::seed_from_u64(seed);
        let mut file = written(&town(dice).request(), Form::Pieces);
        // The second is a variant of a variant.
        for _ in 0..2 {
            let class = ["primary", "residential", "track", "drop", "existing"].choose(dice).unwrap();
            let price = ["3.33", "55", "120.07", "7", "1", "80", "0", "0.5", "never"].choose(dice).unwrap();
            let change = Change { tariff: vec![format!("{class}={price}")], ..Change::default() };
            let (names, instance) = (["old", "new"], Instance::read(&file).unwrap());
            let anew = change.apply(&file, &instance, names, &Budget::unlimited());
            let Some(own) = change.reprice(&file, names) else {
                imported += 1;
                continue;
            };
            let (own, anew) = (own.imported.file, anew.unwrap().imported.file);
            assert_eq!(problem(&own), problem(anew.as_bytes()), "seed {seed}: {class}={price}");
            let lineage = |text: &str| {
                Vec::from_iter(
                    text.lines()
                        .filter(|own| own.contains("variant_of") || own.contains("\"trend"))
                        .map(str::to_owned),
                )
            };
            let head = pieces::File::open(&own).unwrap().head().unwrap().text;
            assert_eq!(lineage(str::from_utf8(&head).unwrap()), lineage(&anew));
            (file, repriced) = (own, repriced + 1);
        }
    }
    assert!(repriced > 30 && imported > 30, "{repriced} and {imported}");
}
