//! Spend against premises served, held against brute force.

use crate::bills::towns;
use crate::town::Solved;
use crate::trees::random_town;
use gridwise_maps::Budget;
use gridwise_maps::curve::{Curve, Point, Target};
use gridwise_maps::plan::Detail;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};
use std::sync::Arc;
use steiner::{Instance, Settings};

/// Its points, and the plan for each target.
pub fn trace(file: &str, targets: Vec<Target>) -> (Vec<Value>, Vec<(Value, Value)>) {
    let (instance, budget) =
        (Arc::new(Instance::parse(file.as_bytes(), Settings::default()).unwrap()), &Budget::unlimited());
    let mut curve = Curve::new(file.as_bytes(), instance, "town", 4, targets, budget).unwrap();
    while let prices = curve.next_prices(budget).unwrap()
        && !prices.is_empty()
    {
        for price in prices {
            let file = String::from_utf8(curve.variant(&price, budget).unwrap()).unwrap();
            assert!(!file.contains("\nDD ") && !file.contains("\"site\""), "a solve needs no map");
            curve
                .add([curve.trial(file.as_bytes(), Solved::new(file.clone()).answer.into_answer()).unwrap()]);
        }
    }
    let outcome = |target| {
        let (outcome, mut map) = (curve.outcome(target, Detail::default(), budget).unwrap(), Vec::new());
        outcome.plan.iter().for_each(|plan| plan.write_geojson(&mut map).unwrap());
        (json!(outcome.point), serde_json::from_slice(&map).unwrap_or_default())
    };
    assert!(Point::plot(&curve.points()).unwrap().contains("Premises served"));
    (curve.points().iter().map(|point| json!(point)).collect(), curve.targets().iter().map(outcome).collect())
}

fn number(row: &Value, name: &str) -> f64 {
    row[name].as_f64().unwrap_or_else(|| panic!("{row} has no {name}"))
}

/// `least` is the least spend for at least each number of premises.
#[track_caller]
fn hold_against(least: &[f64], file: &str, all: usize, slack: f64, story: &str) {
    let budgets = [0.3, 0.6, 0.9].map(|share| (share * least[least.len() - 1]).round());
    let lists = [Some("0,35%,0.6,85%,100%"), Some(&*budgets.map(|budget| budget.to_string()).join(", "))]
        .map(|own| own.map(str::to_owned));
    let (points, plans) = trace(file, Target::parse(lists[0].as_deref(), lists[1].as_deref()).unwrap());
    for point in &points {
        let error = number(point, "spend") - least[number(point, "premises") as usize];
        assert!(point["status"] == "optimal" && error.abs() <= slack, "{story}: {point} for {least:?}");
    }
    for (count, spend) in least.iter().enumerate() {
        let line = |pair: &[Value]| {
            let [[from, low], [to, high]] =
                [0, 1].map(|end| ["premises", "spend"].map(|name| number(&pair[end], name)));
            (from..=to)
                .contains(&(count as f64))
                .then(|| low + (high - low) * (count as f64 - from) / (to - from))
        };
        let hull = points.windows(2).find_map(line).unwrap_or(number(&points[0], "spend"));
        assert!(hull <= spend + slack + 1e-9, "{story}: a corner at {count} is missing from {points:?}");
    }
    assert_eq!(number(points.last().unwrap(), "premises") as usize, least.len() - 1, "{story}");
    for ((point, map), share) in plans.iter().zip([0, 35, 60, 85, 100]) {
        let count = (share * all).div_ceil(100);
        let Some(truth) = least.get(count) else {
            assert_eq!(point["status"], "infeasible", "{story}");
            continue;
        };
        let (spend, bound) = (number(point, "spend"), number(point, "least_spend"));
        assert!(number(point, "premises") >= count as f64, "{story}: {point}");
        assert!(bound <= truth + slack && *truth <= spend + slack, "{story}: {point} for {truth}");
        assert!(spend + slack >= least[number(point, "premises") as usize], "{story}: {point}");
        assert_eq!(point["status"] == "optimal", bound == spend, "{story}: {point}");
        let rows = map["features"].as_array().unwrap().iter().map(|feature| &feature["properties"]);
        let shares: f64 = rows.filter_map(|row| row["cost_share"].as_f64()).sum();
        assert!((shares - spend).abs() < 1e-6, "{story}: shares of {shares} in {point}");
    }
    for ((point, _), budget) in plans[5..].iter().zip(budgets) {
        let Some(truth) = least.iter().rposition(|spend| *spend <= budget) else {
            assert_eq!(point["status"], "infeasible", "{story}");
            continue;
        };
        let (premises, bound) = (number(point, "premises"), number(point, "most_premises"));
        assert!(
            number(point, "spend") <= budget && premises <= truth as f64 && truth as f64 <= bound,
            "{story}: {point} for {truth}"
        );
        assert_eq!(point["status"] == "optimal", bound == premises, "{story}: {point}");
    }
}

/// From each plan's premises and spend.
fn least_spends(plans: &[(usize, f64)]) -> Vec<f64> {
    let least = |count| plans.iter().filter(|plan| plan.0 >= count).map(|plan| plan.1).reduce(f64::min);
    (0..).map_while(least).collect()
}

#[test]
fn between_towns_a_curve_has_every_corner_that_brute_force_finds() {
    const TOWNS: usize = 7;
    for seed in 0..60 {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        let (exchanges, is_required, has_revenues) =
            (dice.random_range(0..3), dice.random_bool(0.3), dice.random_bool(0.5));
        let premises =
            Vec::from_iter((0..TOWNS).map(|town| if town < exchanges { 0 } else { dice.random_range(0..6) }));
        let row = |town: usize| {
            let (revenue, must) = (if has_revenues { "7" } else { "" }, is_required && town == 3);
            format!("{town},48,{},{},{},{revenue},{must}\n", 9 + town, premises[town], town < exchanges)
        };
        let sheet = format!(
            "id,lat,lon,premises,source,revenue,required\n{}",
            String::from_iter((0..TOWNS).map(row))
        );
        let route = |route: usize| {
            let to = if route < TOWNS { route } else { dice.random_range(1..TOWNS) };
            ([dice.random_range(0..to), to], f64::from(dice.random_range(0..160)) / 4.0)
        };
        let routes = Vec::from_iter((1..11).map(route));
        let mut plans = Vec::new();
        for (set, alone) in (0..1 << routes.len()).map(|set| (set, 0)).chain((0..TOWNS).map(|town| (0, town)))
        {
            let laid = || {
                routes.iter().enumerate().filter(|(route, _)| set >> route & 1 == 1).map(|(_, route)| route)
            };
            let mut parts = disjoint::DisjointSet::with_len(TOWNS);
            laid()
                .map(|route| route.0)
                .chain((1..exchanges).map(|other| [0, other]))
                .for_each(|[one, other]| _ = parts.join(one, other));
            let home = if exchanges > 0 { 0 } else { laid().next().map_or(alone, |route| route.0[0]) };
            let served = (0..TOWNS).filter(|&town| parts.is_joined(home, town)).map(|town| premises[town]);
            plans.extend(
                (!is_required || parts.is_joined(home, 3))
                    .then(|| (served.sum(), laid().map(|route| route.1).sum())),
            );
        }
        let routes =
            String::from_iter(routes.iter().map(|([from, to], cost)| format!("{from},{to},{cost}\n")));
        let file = towns(&sheet, &format!("from,to,cost\n{routes}")).file;
        hold_against(&least_spends(&plans), &file, premises.iter().sum(), 0.0, &format!("seed {seed}"));
    }
}

/// Each set of sites is made required in turn, and the others are worth nothing.
#[test]
fn along_roads_a_curve_is_that_of_a_solve_for_each_set_of_sites() {
    for seed in 0..14 {
        let plan = random_town(seed, 6).plan();
        let sites =
            Vec::from_iter(plan.those("kind", "site").into_iter().filter(|site| site["source"].is_null()));
        let has_revenues = sites.iter().any(|site| site["revenue"].is_number());
        let solve = |set: usize| {
            let terms = |(place, site): (usize, &&Value)| {
                let is_in = set >> place & 1 == 1 || (has_revenues && site["revenue"].is_null());
                format!("{}={}", site["site"].as_str().unwrap(), if is_in { "serve" } else { "0" })
            };
            let variant = plan.variant(json!({"site": Vec::from_iter(sites.iter().enumerate().map(terms))}));
            let solved = Solved::new(variant.unwrap().imported.file);
            (solved.billed("total", "premises") as usize, solved.billed("total", "cost"))
        };
        let least = least_spends(&Vec::from_iter((0..1 << sites.len()).map(solve)));
        let all = sites.iter().map(|site| number(site, "premises") as usize).sum();
        hold_against(&least, &plan.file, all, 1e-6, &format!("seed {seed}"));
    }
}

#[test]
fn a_plan_between_two_corners_is_trimmed_and_has_the_real_revenues() {
    let sheet = "id,lat,lon,source,revenue\nx,48,9,1,\na,48,9.1,,5\nb,48,9.2,,70\nc,48,9.3,,900\n";
    let file = towns(sheet, "from,to,cost\nx,a,100\na,b,10\nb,c,1\n").file;
    let (points, plans) = trace(&file, Target::parse(Some("60%"), None).unwrap());
    let figures = |point: &Value| ["premises", "spend", "revenue"].map(|name| number(point, name));
    assert_eq!(Vec::from_iter(points.iter().map(figures)), [[0.0; 3], [3.0, 111.0, 975.0]]);
    let (point, map) = &plans[0];
    assert_eq!(
        (figures(point), &point["status"], &point["least_spend"]),
        ([2.0, 110.0, 75.0], &json!("feasible"), &json!(74))
    );
    let forgone = map["bill"].as_array().unwrap().iter().find(|row| row["class"] == "revenue forgone");
    assert_eq!(
        [&forgone.unwrap()["revenue"], &map["status"], &map["instance"]],
        [&json!(900), &json!("feasible"), &Value::Null]
    );
    assert!(["90", "x", "101%"].iter().all(|text| Target::parse(Some(text), None).is_err()));
    assert!(["1,000,000", "2,500.50"].iter().all(|text| Target::parse(None, Some(text)).is_err()));
}
