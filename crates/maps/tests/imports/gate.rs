//! No plan is shown that breaks its file's rules, and its figures are true.

use crate::bills::towns;
use crate::curves::trace;
use crate::town::{Solved, Town, layer, lines, point};
use api::Answer;
use gridwise_maps::curve::Target;
use gridwise_maps::plan::{Assumptions, Comparison, Country, Detail, Figures, Outlook, Passed};
use gridwise_maps::{Budget, Forced, Form, Rules};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use steiner::{DisjointSets, Instance};

fn street(sites: impl IntoIterator<Item = (f64, Value)>) -> Town {
    let sites = layer(sites.into_iter().map(|(at, own)| point([at, 0.0], own)));
    Town { roads: lines(&[&[[0.0, 0.0], [1000.0, 0.0]]]), sites, ..Town::default() }
}

#[test]
fn a_curve_has_no_plan_for_a_target_beyond_the_capacities() {
    let houses = [100.0, 300.0, 600.0, 700.0].map(|at| (at, json!({"revenue": 500})));
    let town = street([(0.0, json!({"source": 1, "capacity": 2}))].into_iter().chain(houses));
    let (_, found) = trace(&town.plan().file, Target::parse(Some("50%, 75%"), None).unwrap());
    assert_eq!([&found[0].0["premises"], &found[1].0["premises"]], [&json!(2), &Value::Null]);
    assert_eq!([&found[0].0["status"], &found[1].0["status"]], ["optimal", "infeasible"]);
}

#[test]
fn a_curve_has_its_points_where_the_room_is_enough_but_not_all_fit() {
    let exchanges = [0.0, 1000.0].map(|at| (at, json!({"source": 1, "capacity": 3})));
    let blocks = [100.0, 450.0, 900.0].map(|at| (at, json!({"revenue": 5000, "premises": 2})));
    let file = street(exchanges.into_iter().chain(blocks)).plan().file;
    let (points, found) = trace(&file, Target::parse(Some("50%"), None).unwrap());
    assert_eq!([&points.last().unwrap()["premises"], &found[0].0["premises"]], [4, 4]);
}

/// The least cost of a forest with the `forced` routes, in which towns 0 and 1 feed the others within their `room`.
fn brute_force(count: usize, routes: &[[u32; 3]], forced: &[usize], room: [usize; 2]) -> Option<u32> {
    let cost = |set: u32| {
        let mut trees = DisjointSets::new(count);
        let laid = || routes.iter().enumerate().filter(|own| set >> own.0 & 1 == 1).map(|own| own.1);
        laid().for_each(|&[from, to, _]| _ = trees.join([from, to]));
        let owners = Vec::from_iter((0..count as u32).map(|town| trees.find(town)));
        let loads = [0, 1].map(|own| owners[2..].iter().filter(|&&its| its == owners[own]).count());
        let fits = owners[0] != owners[1] && loads[0] <= room[0] && loads[1] <= room[1];
        (fits && loads[0] + loads[1] == count - 2).then(|| laid().map(|route| route[2]).sum())
    };
    (0..1 << routes.len()).filter(|set| forced.iter().all(|own| set >> own & 1 == 1)).filter_map(cost).min()
}

#[test]
fn with_capacities_a_forced_route_is_in_one_exchanges_tree() {
    let mut planned = 0;
    for seed in 0..120 {
        let (dice, count) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed), 6);
        let room = [dice.random_range(2..5), dice.random_range(2..5)];
        let pairs = (2..count).flat_map(|to| (0..to).map(move |from| [from, to]));
        let route =
            |[from, to]: [u32; 2]| dice.random_bool(0.8).then(|| [from, to, dice.random_range(1..40)]);
        let routes = Vec::from_iter(pairs.filter_map(route));
        let forced = [(); 2].map(|()| dice.random_range(0..routes.len()));
        let optima = [0, 1, 2].map(|some| brute_force(count as usize, &routes, &forced[..some], room));
        if optima[0].is_none() {
            continue;
        }
        let town = |own: u32| match room.get(own as usize) {
            Some(room) => format!("t{own},48,9.{own},1,{room}\n"),
            None => format!("t{own},48.{own},9.{},,\n", own * own % 7),
        };
        let sheet =
            String::from_iter(routes.iter().map(|[from, to, cost]| format!("t{from},t{to},{cost}\n")));
        let all = String::from_iter((0..count).map(town));
        let mut plan =
            towns(&format!("id,lat,lon,source,capacity\n{all}"), &format!("from,to,cost\n{sheet}"));
        // The second is a variant of the first.
        for (step, optimum) in optima[1..].iter().enumerate() {
            let change =
                json!({"force": [format!("t{}:t{}", routes[forced[step]][0], routes[forced[step]][1])]});
            let Some(optimum) = optimum else { break };
            (plan, planned) = (plan.what_if(change), planned + 1);
            assert_eq!(plan.cost, f64::from(*optimum), "seed {seed}");
            Forced::of(plan.file.as_bytes())
                .ensure_tied(&Instance::read(plan.file.as_bytes()).unwrap())
                .unwrap();
            let cables = plan.atlas.plan(&plan.answer).cables.rows;
            let drawn = Vec::from_iter(cables.iter().map(|cable| {
                let number =
                    |name| cable.fields.text(&[name]).unwrap().trim_start_matches('t').parse().unwrap();
                let [from, to, cost]: [u32; 3] = ["from", "to", "cost"].map(number);
                [from.min(to), from.max(to), cost]
            }));
            assert!(drawn.iter().all(|own| routes.contains(own)), "seed {seed}: {drawn:?}");
            assert!(forced[..=step].iter().all(|&own| drawn.contains(&routes[own])), "seed {seed}");
            let whole = brute_force(count as usize, &drawn, &Vec::from_iter(0..drawn.len()), room);
            assert_eq!(whole, Some(*optimum), "seed {seed}");
        }
    }
    assert!(planned > 150, "{planned}");
}

const TWO_EXCHANGES: &str = "id,lat,lon,source,capacity\nw,48,9,1,1\na,48,9.1,,\nb,48,9.2,,\ne,48,9.3,1,2\n";
const IN_A_ROW: &str = "from,to,cost\nw,a,10\na,b,50\nb,e,10\n";

#[test]
fn forced_routes_that_join_two_exchanges_with_capacities_are_refused() {
    let fault =
        towns(TWO_EXCHANGES, IN_A_ROW).variant(json!({"force": ["w:a", "a:b", "b:e"]})).err().unwrap();
    assert!(fault.contains("would join the exchanges"), "{fault}");
}

#[test]
fn a_variant_of_release_0_6_is_not_drawn_with_a_forced_route_between_two_trees() {
    let file = "SECTION Comment\n#map {\"forced\":[2,4]}\nEND\nSECTION Graph\nNodes 5\nEdges 4\nE 1 2 10\nE 2 3 0\nE 3 4 10\n\
                E 2 5 5\nEND\nSECTION Terminals\nTerminals 5\nRootP 1\nRootP 4\nT 2\nT 3\nT 5\nEND\n\
                SECTION Exchanges\nC 1 1\nC 4 2\nW 5 0\nEND\nEOF\n";
    let pass = |edges: Value, cost: &str| {
        let (edges, cost) = (serde_json::from_str(&edges.to_string()).unwrap(), cost.parse().ok());
        Passed::owning(file.as_bytes(), Answer { edges, cost, ..Answer::default() }).err()
    };
    let (_, found) = trace(file, Target::parse(Some("100%"), None).unwrap());
    let features = found[0].1["features"].as_array().unwrap().iter().map(|own| &own["properties"]);
    let cables = BTreeSet::from_iter(features.filter_map(|own| own["from"].as_str().zip(own["to"].as_str())));
    assert_eq!(cables, [("#3", "#2"), ("#4", "#3")].into(), "a curve ties it");
    assert!(pass(json!([[2, 3, 0], [3, 4, 10], [2, 5, 5]]), "15").is_none());
    assert!(
        pass(json!([[1, 2, 10], [3, 4, 10], [2, 5, 5]]), "25").unwrap().to_string().contains("forced route")
    );
}

#[test]
fn a_plan_of_towns_shows_its_capacities() {
    let candidate =
        "id,lat,lon,source,capacity,opening_cost\nw,48,9,1,1,\na,48,9.1,,,\nb,48,9.2,,,\ne,48,9.3,1,2,4\n";
    for sheet in [TWO_EXCHANGES, candidate] {
        let plan = towns(sheet, IN_A_ROW);
        let shown = ["w", "a", "e"].map(|id| plan.those("town", id)[0]["capacity"].as_u64());
        assert_eq!(shown, [Some(1), None, Some(2)]);
    }
}

#[test]
fn the_checker_keeps_cable_off_a_closed_candidate_piece_by_piece() {
    let candidates = [0.0, 500.0].map(|at| point([at, 20.0], json!({"source": 1, "opening_cost": 70})));
    let sites = layer(candidates.into_iter().chain([30.0, 530.0].map(|at| point([at, 30.0], json!({})))));
    let town = Town { sites, rules: Rules { reach: Some(35.0), ..Rules::default() }, ..street([]) };
    let pieces = crate::pieces::written(&town.request(), Form::Pieces);
    let text = town.plan().file;
    assert!(text.contains("\nY "), "it has yards");
    let (instance, mut verdicts) = (Instance::read(text.as_bytes()).unwrap(), [0; 2]);
    let (dice, graph) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(1), instance.graph());
    for _ in 0..3000 {
        let mut trees = DisjointSets::new(graph.vertex_count());
        let is_laid = |&edge: &u32| dice.random_bool(0.7) && trees.join(graph.edges()[edge as usize].ends);
        let edges = instance.stated_edges(&Vec::from_iter((0..graph.edges().len() as u32).filter(is_laid)));
        let (cost, costs) = (instance.total(&edges).to_string(), edges.iter().map(|own| own.2.to_string()));
        let costs = Vec::from_iter(costs);
        let edges =
            Vec::from_iter(edges.iter().zip(&costs).map(|(own, cost)| ([own.0, own.1], cost.as_str())));
        let answer =
            proof::Answer { edges, cost: &cost, lower_bound: None, says_optimal: false, rounded: None };
        let whole = answer.check(text.as_bytes()).map_err(|why| why.to_string());
        assert_eq!(
            proof::check_piecewise(&pieces, &answer).map(|own| own.is_some()).ok(),
            whole.is_ok().then_some(true)
        );
        verdicts[0] += usize::from(whole.is_ok());
        verdicts[1] += usize::from(whole.is_err_and(|why| why.contains("is closed")));
    }
    assert!(verdicts.iter().all(|&count| count > 3), "{verdicts:?}");
}

#[test]
fn yards_under_a_limit_are_left_to_the_whole_check() {
    let candidates = [0.0, 500.0].map(|at| point([at, 20.0], json!({"source": 1, "opening_cost": 70})));
    let sites = layer(candidates.into_iter().chain([30.0, 530.0].map(|at| point([at, 30.0], json!({})))));
    let rules = Rules { reach: Some(35.0), ..Rules::default() };
    let town = Town { sites, rules, max_route: Some(5e3), ..street([]) };
    let (pieces, plan) = (crate::pieces::written(&town.request(), Form::Pieces), town.plan());
    assert!(plan.file.contains("\nY "), "it has yards");
    let edges =
        Vec::from_iter(plan.answer.edges.iter().flatten().map(|own| ([own.0, own.1], own.2.as_str())));
    let cost = plan.answer.cost.as_ref().unwrap().as_str();
    let answer = proof::Answer { edges, cost, lower_bound: None, says_optimal: false, rounded: None };
    assert!(answer.check(&pieces).is_ok() && proof::check_piecewise(&pieces, &answer).unwrap().is_none());
}

#[test]
fn a_discount_does_not_move_the_payback() {
    let town = street([(0.0, json!({"source": 1})), (500.0, json!({"revenue": 1000})), (600.0, json!({}))]);
    for discount in [None, Some("8%"), Some("20%")] {
        let (mut detail, years) = (Detail::default(), Some(20.0));
        let assumptions = Assumptions { discount, years, yearly_revenue: Some(70.0), take_up: Some("50%") };
        detail.outlook = Outlook::new(assumptions).unwrap();
        assert_eq!(Solved::in_detail(town.plan().file, detail).billed("total", "payback_years"), 10.0);
    }
}

#[test]
fn a_later_quarter_has_its_own_margin_and_is_no_change_from_the_last() {
    let old = [(0.0, json!({"id": "x", "source": 1})), (500.0, json!({"id": "a", "revenue": 9000}))];
    let first = street(old.clone()).plan();
    let more = street(old.clone().into_iter().chain([(600.0, json!({"id": "b", "revenue": 1000}))]));
    for (town, margin) in [(more, 900.0), (street(old), 0.0)] {
        let later = Town { existing: Some(first.geopackage.clone()), ..town }.plan();
        let plans = [&first, &later].map(|own| own.drawing().figures());
        let table = Figures::table(&plans);
        let row = json!(table.rows[1].fields);
        assert!((row["margin"].as_f64().unwrap() - margin).abs() < 0.1, "{row}");
        assert!(
            row["proved"] == false && row["cost_change"].is_null() && row["margin_change"].is_null(),
            "{row}"
        );
        assert!(plans[0].difference_from(&plans[1]).words.contains("is no saving"));
    }
}

#[test]
fn a_free_cable_with_no_place_is_billed() {
    let town = street([(0.0, json!({})), (900.0, json!({}))]);
    let file = Town { existing: Some(lines(&[&[[100.0, 0.0], [300.0, 0.0]]])), ..town }.plan().file;
    let placeless = String::from_iter(file.split_inclusive('\n').filter(|line| !line.starts_with("DD ")));
    assert!((Solved::new(placeless).billed("total", "cost") - 700.0).abs() < 0.2);
}

#[test]
fn two_drops_along_one_are_not_both_kept() {
    let plan = |places: &[[f64; 2]]| {
        let houses = places
            .iter()
            .zip(0..)
            .map(|(&at, id)| point(at, json!({"id": id, "name": format!("House {id}")})));
        let sites = layer(houses.chain([point([900.0, 0.0], json!({"id": "x", "source": 1}))]));
        Town { sites, ..street([]) }.plan().drawing()
    };
    // The second house has moved to another street side, and a drop of 20 m is left where there were two.
    let [a, b] = [plan(&[[100.0, 20.0], [101.0, 20.0]]), plan(&[[100.3, 20.0], [101.0, -20.0]])];
    for [a, b] in [[&a, &b], [&b, &a]] {
        let summary = json!(Comparison::new(a, b, &Budget::unlimited()).unwrap().summary());
        let drops = summary["table"].as_array().unwrap().iter().find(|row| row["class"] == "drop").unwrap();
        let figures = ["metres_a", "added_metres", "dropped_metres", "metres_b"];
        assert_eq!(figures.map(|name| drops[name].as_f64().unwrap().round()), [40.0, 20.0, 20.0, 40.0]);
    }
}

#[test]
fn no_joint_has_a_sites_id() {
    let houses =
        (1..12).map(|id| point([80.0 * f64::from(id), 10.0], json!({"id": format!("#{}", 12 + id)})));
    let town = Town {
        sites: layer(houses.chain([point([0.0, 10.0], json!({"id": "x", "source": 1}))])),
        ..street([])
    };
    let (plan, pieces) = (town.plan(), crate::pieces::written(&town.request(), Form::Pieces));
    let country = Country::new(pieces, Detail::default()).unwrap();
    let parted = country.lay(&plan.answer).unwrap().draw(&plan.answer, &|_| ()).unwrap().unpacked();
    for cables in [plan.atlas.plan(&plan.answer).cables.rows, parted.cables.rows] {
        let ends = BTreeSet::from_iter(
            cables.iter().flat_map(|own| ["from", "to"].map(|end| own.fields.text(&[end]))),
        );
        assert_eq!(ends.len(), cables.len() + 1, "{ends:?}");
    }
}

#[test]
fn a_forced_route_that_closes_a_ring_makes_no_route_too_long() {
    // By way of `a`, `c` is 5 km from the exchange. By `b` and `d` it is 1.5, but one cable further.
    let places = "id,lat,lon,source\nx,48,9,1\na,48.02,9.01,\nb,48,9.007,\nd,48,9.014,\nc,48,9.02,\n";
    let plan = towns(places, "from,to,cost\nx,a,1\nx,b,1\nb,d,1\nd,c,1\na,c,9\n");
    let variant = plan.what_if(json!({"force": ["a:c"], "max_route": 3000}));
    assert_eq!(variant.cost, 13.0);
    assert!(variant.those("town", "c")[0]["route_metres"].as_f64() < Some(1600.0));
}

#[test]
fn a_forced_route_may_lead_through_a_town_that_is_not_opened() {
    let places = "id,lat,lon,source,capacity,opening_cost\nx,48,9,1,10,\na,48,9.1,,,\nc,48,9.2,1,10,500\nb,48.1,9.2,,,\n";
    let plan = towns(places, "from,to,cost\nx,a,10\na,c,10\nc,b,10\nx,b,110\n");
    for forced in [json!(["x:a"]), json!(["a:c"]), json!(["x:a", "a:c"]), json!(["c:b", "a:c"])] {
        assert_eq!(plan.what_if(json!({"force": forced})).cost, 30.0, "{forced}");
    }
}
