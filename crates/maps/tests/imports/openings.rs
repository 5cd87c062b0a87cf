//! Exchanges that cost something to open, against a plan for each set of them.

use crate::curves::trace;
use crate::sheets::{assert_refused, town};
use crate::town::{Metres, Solved, Town, area, layer, lines, point};
use gridwise_maps::Rules;
use gridwise_maps::curve::Target;
use gridwise_maps::plan::{Comparison, Detail};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

const STREET: &[Metres] = &[[0.0, 0.0], [1000.0, 0.0]];
pub const BEND: &[Metres] = &[[0.0, 0.0], [300.0, 0.0], [300.0, 80.0], [0.0, 80.0]];

/// With a house 100 m from each end, and a candidate at each. Cable costs 200 if both open, and else 900.
fn street(west: Value, east: Value) -> Town {
    let exchange = |id, at, mut own: Value| {
        (own["id"], own["source"]) = (json!(id), json!(1));
        point([at, 0.0], own)
    };
    let house = |id, at| point([at, 0.0], json!({"id": id}));
    let sites = [exchange("w", 0.0, west), exchange("e", 1000.0, east), house("a", 100.0), house("b", 900.0)];
    Town { roads: lines(&[STREET]), sites: layer(sites), ..Town::default() }
}

fn costing(west: f64, east: f64) -> Town {
    street(json!({"opening_cost": west}), json!({"opening_cost": east}))
}

/// A metre on the ellipsoid is not quite one of the drawing.
#[track_caller]
fn assert_near(found: [f64; 2], right: [f64; 2]) {
    assert!((0..2).all(|own| (found[own] - right[own]).abs() < 0.05), "{found:?} for {right:?}");
}

fn site<'a>(plan: &'a Solved, id: &str) -> &'a Value {
    plan.those("kind", "site").into_iter().find(|own| own["site"] == id).unwrap()
}

#[test]
fn an_exchange_opens_only_if_that_pays() {
    let both = costing(50.0, 600.5).plan();
    both.assert_costs(850.5);
    assert_eq!([both.billed("opening", "cost"), both.billed("opening", "count")], [650.5, 2.0]);
    assert_near([both.billed("total", "cost"), both.billed("exchange e", "cost")], [both.cost, 700.5]);
    assert_near(["b", "e"].map(|id| site(&both, id)["cost_share"].as_f64().unwrap()), [700.5, 0.0]);
    let one = costing(50.0, 800.0).plan();
    one.assert_costs(950.0);
    assert_eq!([&site(&one, "e")["status"], &site(&one, "b")["exchange"]], ["does_not_pay", "w"]);
    assert!(one.atlas.plan(&one.answer).bill.tally().starts_with("2 of 2 sites served from 1 exchange."));
    street(json!({"Opening Cost": 50}), json!({"Opening Cost": 800})).plan().assert_costs(950.0);
    street(json!({}), json!({"opening_cost": 800, "required": 1})).plan().assert_costs(1000.0);
    Town { max_route: Some(500.0), ..costing(50.0, 800.0) }.plan().assert_costs(1050.0);
}

/// The candidate stands 10 m from one of two streets, and 30 from the other. They meet only 550 m away.
#[test]
fn a_closed_exchange_is_no_shortcut() {
    let (south, north): (&[Metres], &[Metres]) = (STREET, &[[1000.0, 0.0], [1000.0, 40.0], [400.0, 40.0]]);
    let town = |roads: &[&[Metres]], candidate: Option<Value>| {
        let own =
            [point([0.0, 0.0], json!({"id": "x", "source": 1})), point([10.0, 0.0], json!({"id": "a"}))];
        let far = point([500.0, 190.0], json!({"id": "b"}));
        let sites =
            layer(own.into_iter().chain([far]).chain(candidate.map(|terms| point([450.0, 10.0], terms))));
        let spur: &[Metres] = &[[500.0, 40.0], [500.0, 190.0]];
        Town { roads: lines(&[roads, &[spur]].concat()), sites, ..Town::default() }
    };
    let dear = json!({"id": "c", "source": 1, "opening_cost": 100_000});
    let without = town(&[south, north], None).plan().cost;
    assert!(without > 1600.0);
    town(&[south, north], Some(dear.clone())).plan().assert_costs(without);
    Town { max_route: Some(5000.0), ..town(&[south, north], Some(dear.clone())) }
        .plan()
        .assert_costs(without);
    // Only the candidate leads to the northern street.
    town(&[south, &[[1000.0, 40.0], [400.0, 40.0]]], Some(dear)).plan().assert_costs(100_240.0);
}

#[test]
fn variants_phases_curves_and_later_plans_count_it_once() {
    let old = costing(50.0, 800.0).plan();
    let new = old.what_if(json!({"tariff": ["*=2"]}));
    new.assert_costs(1250.0);
    assert_eq!(new.billed("total", "cost"), new.cost);
    let mut changes = Vec::new();
    let budget = &gridwise_maps::Budget::unlimited();
    Comparison::new(&old.drawing(), &new.drawing(), budget).unwrap().write_geojson(&mut changes).unwrap();
    let changes: Value = serde_json::from_slice(&changes).unwrap();
    let change = |class| {
        &changes["table"].as_array().unwrap().iter().find(|own| own["class"] == class).unwrap()["cost_change"]
    };
    assert_near(["opening", "total"].map(|class| change(class).as_f64().unwrap()), [800.0, 300.0]);

    let phased = Solved::in_detail(
        costing(50.0, 600.0).plan().file,
        Detail::new(false, None, Some("200, 750")).unwrap(),
    );
    assert_near([phased.billed("phase 1", "cost"), phased.billed("phase 2", "cost")], [150.0, 700.0]);
    let (_, plans) = trace(&phased.file, Target::parse(Some("50%,100%"), None).unwrap());
    assert_near([0, 1].map(|own| plans[own].0["spend"].as_f64().unwrap()), [150.0, 850.0]);

    for built in [&old.geojson, &old.geopackage] {
        Town { existing: Some(built.clone()), ..costing(50.0, 800.0) }.plan().assert_costs(0.0);
    }
}

#[test]
fn what_no_plan_would_heed_is_refused_by_name() {
    assert_refused(town("id,lat,lon,opening_cost\nx,48,9,500\n"), "only an exchange");
    assert_refused(town("id,lat,lon,source,opening_cost\nx,48,9,1,-5\n"), "row 2");
    assert_refused(
        town("id,lat,lon,source,opening_cost,protect\nx,48,9,1,5,\na,48,9.001,,,1\n"),
        "`protect`",
    );
}

#[test]
fn it_is_the_best_of_a_plan_for_each_set_of_exchanges() {
    for seed in 0..25 {
        let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let mut place =
            || [10.0 * f64::from(dice.random_range(0..100)), 10.0 * f64::from(dice.random_range(0..3))];
        let (candidates, mut homes) = ([(); 3].map(|()| place()), [(); 6].map(|()| place()));
        homes[0] = candidates[0];
        let costs = [(); 3].map(|()| f64::from(dice.random_range(1..400)));
        let revenues = [(); 6].map(|()| dice.random_bool(0.3).then(|| dice.random_range(0..200)));
        let rules = Rules { reach: dice.random_bool(0.3).then_some(25.0), ..Rules::default() };
        let plan = |open: &dyn Fn(usize) -> Option<f64>| {
            let exchange = |own: usize| {
                let (at, terms) =
                    (candidates[own], json!({"id": own, "source": 1, "opening_cost": open(own)?}));
                Some(if own == 2 {
                    area(at.map(|at| at + 2.0), at.map(|at| at + 8.0), terms)
                } else {
                    point(at, terms)
                })
            };
            let home = |own: usize| {
                point([homes[own][0], -homes[own][1]], json!({"id": 10 + own, "revenue": revenues[own]}))
            };
            let sites = layer((0..3).filter_map(exchange).chain((0..6).map(home)));
            Town { roads: lines(&[STREET]), sites, rules, ..Town::default() }.plan()
        };
        let of_set = |set: usize| {
            let opening: f64 = (0..3).filter(|own| set >> own & 1 == 1).map(|own| costs[own]).sum();
            opening + plan(&|own| (set >> own & 1 == 1).then_some(0.0)).cost
        };
        let chosen = plan(&|own| Some(costs[own]));
        let none = revenues.iter().map(|own| own.map_or(f64::INFINITY, f64::from)).sum();
        chosen.assert_costs((1..8).map(of_set).fold(none, f64::min));
        let spend = chosen.billed("total", "cost");
        chosen.assert_costs(spend + chosen.billed("revenue forgone", "revenue"));
        let shares = chosen.those("kind", "site").into_iter().filter_map(|own| own["cost_share"].as_f64());
        assert!((shares.sum::<f64>() - spend).abs() < 1e-6, "seed {seed}");
    }
}

/// Drops are cheap, and the candidates stand between streets, so each has several and a way through its plot would pay.
#[test]
fn an_opened_exchange_has_all_its_drops_and_a_closed_one_lends_none() {
    let mut had_rule = 0;
    for seed in 0..30 {
        let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let mut place = || [dice.random_range(5.0..295.0), dice.random_range(5.0..75.0)];
        let (candidates, homes) = ([(); 3].map(|()| place()), [(); 8].map(|()| place()));
        let costs = [(); 3].map(|()| f64::from(dice.random_range(1..150)));
        let rules = Rules { reach: (seed % 3 == 0).then_some(15.0), ..Rules::default() };
        let plan = |open: &dyn Fn(usize) -> Option<f64>| {
            let exchange = |own: usize| {
                Some(point(candidates[own], json!({"id": own, "source": 1, "opening_cost": open(own)?})))
            };
            let homes = (0..8).map(|own| point(homes[own], json!({"id": 10 + own})));
            let sites = layer((0..3).filter_map(exchange).chain(homes));
            let max_route = (seed % 3 == 1).then_some(2000.0);
            Town {
                roads: lines(&[BEND]),
                sites,
                rules,
                max_route,
                tariffs: Some("class,price\ndrop,0.5\n*,1"),
                ..Town::default()
            }
            .plan()
        };
        let of_set = |set: usize| {
            let opening: f64 = (0..3).filter(|own| set >> own & 1 == 1).map(|own| costs[own]).sum();
            opening + plan(&|own| (set >> own & 1 == 1).then_some(0.0)).cost
        };
        let (chosen, best) =
            (plan(&|own| Some(costs[own])), (1..8).map(of_set).fold(f64::INFINITY, f64::min));
        assert!((chosen.cost - best).abs() < 0.1, "seed {seed}: {} for {best}", chosen.cost);
        chosen.assert_costs(chosen.billed("total", "cost"));
        had_rule += usize::from(chosen.file.contains("SECTION Exchanges"));
    }
    assert!(had_rule > 20);
}
