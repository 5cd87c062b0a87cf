//! Exchanges that serve no more premises than their capacity.

use crate::openings::BEND;
use crate::sheets::{assert_refused, town};
use crate::town::{Solved, Town, layer, lines, point};
use gridwise_maps::Rules;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// Houses of 3, 2 and 1 premises at 100, 200 and 900 m. Cable costs 300 with no limit, and 900 if the east takes the second.
fn street(west: Value, east: Value) -> Town {
    let exchange = |id, at, mut own: Value| {
        (own["id"], own["source"]) = (json!(id), json!(1));
        point([at, 0.0], own)
    };
    let house = |id, at, premises| point([at, 0.0], json!({"id": id, "premises": premises}));
    let houses = [house("a", 100.0, 3), house("b", 200.0, 2), house("c", 900.0, 1)];
    let sites = layer([exchange("w", 0.0, west), exchange("e", 1000.0, east)].into_iter().chain(houses));
    Town { roads: lines(&[&[[0.0, 0.0], [1000.0, 0.0]]]), sites, ..Town::default() }
}

fn holding(west: u32, east: u32) -> Town {
    street(json!({"capacity": west}), json!({"capacity": east}))
}

fn load(plan: &Solved, exchange: &str) -> u64 {
    let own = plan.those("kind", "site").into_iter().filter(|site| site["exchange"] == exchange);
    own.filter_map(|site| site["premises"].as_u64()).sum()
}

#[test]
fn a_full_exchange_leaves_a_site_to_another() {
    holding(5, 5).plan().assert_costs(300.0);
    let plan = holding(4, 5).plan();
    plan.assert_costs(900.0);
    assert_eq!([load(&plan, "w"), load(&plan, "e")], [3, 3]);
    assert_eq!(plan.those("site", "w")[0]["capacity"], 4);
    street(json!({"capacity": 4}), json!({"opening_cost": 5000})).plan().assert_costs(5900.0);
    street(json!({"capacity": 4, "opening_cost": 7, "required": 1}), json!({})).plan().assert_costs(907.0);
}

#[test]
fn a_variant_keeps_the_capacities() {
    let old = holding(4, 5).plan();
    old.what_if(json!({"tariff": ["*=2"]})).assert_costs(1800.0);
    old.what_if(json!({"site": ["a=skip"]})).assert_costs(300.0);
    old.what_if(json!({"site": ["b=50"]})).assert_costs(250.0);
}

#[test]
fn too_little_capacity_is_refused_with_the_shortfall() {
    assert_refused(
        holding(3, 1),
        "6 premises must be served from `w`, `e`, with a capacity of 4 in all: 2 too few",
    );
    assert_refused(Town { max_route: Some(900.0), ..holding(4, 5) }, "cannot yet be combined");
    assert_refused(town("id,lat,lon,source,capacity\nx,48,9,1,many\na,48,9.001,,\n"), "row 2");
    assert_refused(town("id,lat,lon,source,capacity\nx,48,9,1,5\ny,48,9,1,5\n"), "at one place");
    let sheet = "id,lat,lon,source,capacity,premises\nx,48,9,1,5,\ny,48,9.002,1,5,\nflats,48,9.001,,,7\n";
    assert_refused(town(sheet), "`flats` has 7 premises, but the largest capacity that it can reach is 5");
    town("id,lat,lon,source,capacity\nx,48,9,1,\nschool,48,9.00134,,a class\n").plan().assert_costs(100.0);
}

/// A plan is drawn along the shortest of the free ways, and with a reach those lead to either exchange.
#[test]
fn no_drawn_plan_breaks_a_capacity() {
    for seed in 0..20 {
        let dice = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let ends = [("w", [0.0, -5.0]), ("e", [0.0, 85.0])];
        let exchanges = ends.map(|(id, at)| point(at, json!({"id": id, "source": 1, "capacity": 5})));
        let house = |own: u32| {
            let revenue = dice.random_bool(0.3).then(|| dice.random_range(0..200));
            point(
                [dice.random_range(5.0..295.0), dice.random_range(5.0..75.0)],
                json!({"id": own, "revenue": revenue}),
            )
        };
        let sites = layer(exchanges.into_iter().chain((0..9).map(house)));
        let rules = Rules { reach: (seed % 2 == 0).then_some(60.0), ..Rules::default() };
        let existing = (seed % 3 == 0).then(|| lines(&[BEND]));
        let plan = Town { roads: lines(&[BEND]), sites, rules, existing, ..Town::default() }.plan();
        assert!(load(&plan, "w") <= 5 && load(&plan, "e") <= 5, "seed {seed}");
        plan.assert_costs(plan.billed("total", "cost") + plan.billed("revenue forgone", "revenue"));
    }
}

#[test]
fn a_curve_ends_where_the_exchanges_are_full() {
    let house = |at| point([at, 0.0], json!({"revenue": 500}));
    let exchange = point([0.0, 0.0], json!({"source": 1, "capacity": 2}));
    let sites = layer([exchange, house(100.0), house(300.0), house(600.0)]);
    let plan = Town { sites, ..holding(1, 1) }.plan();
    plan.assert_costs(800.0);
    let (points, _) = crate::curves::trace(&plan.file, Vec::new());
    assert_eq!(points.last().unwrap()["premises"], 2);
}
