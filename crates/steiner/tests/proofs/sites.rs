//! Roots, prizes and groups, from the file to the plan and its certificate, against brute force.

use super::attack::decode;
use super::{PROGRAMS, certify_file, certifying, random_settings};
use gridwise_steiner::format::{Amount, start};
use gridwise_steiner::graph::TOO_DEAR;
use gridwise_steiner::{Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::{Case, Request};
use proof::Proved;
use proof::format::{Record, Step};
use proof::reduce::Piece;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::sync::Arc;

/// A plan as an answer shows it, in the request's units.
type Plan = Vec<(u32, u32, u64)>;

fn in_units(request: &Request, edges: &[(u32, u32, Amount)]) -> Plan {
    let units = |cost: &Amount| request.case.parse_cost(&cost.to_string()).unwrap();
    edges.iter().map(|(from, to, cost)| (*from, *to, units(cost))).collect()
}

fn solve(request: &Request, settings: Settings, threads: usize) -> Option<Plan> {
    let instance = Arc::new(Instance::parse(request.stp().as_bytes(), settings).unwrap());
    let options = Options { threads, ..Options::default() };
    let Outcome::Optimal { best, .. } = local::solve(instance.clone(), &options).unwrap() else {
        return None;
    };
    let edges = instance.stated_edges_of(&best.bytes).unwrap();
    let cost = instance.scale().amount(best.cost - search::Instance::offset(&*instance));
    assert_eq!(instance.check(&edges, &cost), Ok(()), "{}", request.stp());
    Some(in_units(request, &edges))
}

#[test]
fn every_request_is_solved_and_certified() {
    let (mut empty, mut infeasible, mut probed) = (0, 0, 0);
    for seed in 0..1200 {
        let (request, threads) = (Request::small(seed), 1 + seed as usize % 2);
        let (text, optimum) = (request.stp(), request.optimum());
        let plan = solve(&request, Settings::default(), threads);
        assert_eq!(
            plan.as_ref().map(|plan| request.check_plan(plan).unwrap()),
            optimum,
            "seed {seed}\n{text}"
        );
        empty += u32::from(plan.as_ref().is_some_and(Vec::is_empty));
        infeasible += u32::from(plan.is_none());

        let file = proof::Instance::parse(text.as_bytes()).unwrap();
        let truth = optimum.map(|cost| file.parse_cost(&request.case.format_cost(cost)).unwrap());
        let certificate = certify_file(&text, random_settings(seed), threads);
        let probes = |record: &Record| matches!(record, Record::Reductions { steps, .. } if steps.iter().any(|step| matches!(step, Step::Probe(_))));
        probed += u32::from(decode(&certificate).1.iter().any(probes));
        let proved = proof::check(&file, &mut &certificate[..], 1);
        assert_eq!(proved, Ok(truth.map_or(Proved::Infeasible, Proved::Optimum)), "seed {seed}\n{text}");
        let ends = plan.map(|plan| Vec::from_iter(plan.iter().map(|edge| [edge.0 - 1, edge.1 - 1])));
        assert_eq!(ends.map(|ends| file.cost_of_plan(&ends).unwrap()), truth, "seed {seed}\n{text}");
    }
    assert!(empty > 40 && infeasible > 8 && probed > 100, "{empty} {infeasible} {probed}");
}

/// The tolls add up to the number of sites times a way across the map. Dear edges bring a few sites to where millions would.
#[test]
fn a_request_whose_tolls_are_about_to_overflow_is_solved_and_any_dearer_is_refused() {
    let (mut at_the_limit, mut below_the_plan) = (0, 0);
    for seed in 0..600 {
        let times = |factor: u64| {
            let mut request = if seed < 400 { Request::small(seed) } else { Request::crowded(seed) };
            request.case.decimals = 0;
            let prizes = request.prizes.iter_mut().map(|prize| &mut prize.1);
            for (odd, cost) in (0..).zip(request.case.edges.iter_mut().map(|edge| &mut edge.2).chain(prizes))
            {
                *cost = cost.saturating_mul(factor).saturating_add(odd % 3);
            }
            request
        };
        let refusal = |factor| Instance::parse(times(factor).stp().as_bytes(), Settings::default()).err();
        let fits = |factor| refusal(factor).is_none();
        let climb = |from: u64| {
            (0..60).rev().fold(from, |most, bit| {
                most + (u64::from(most + (1 << bit) < TOO_DEAR && fits(most + (1 << bit))) << bit)
            })
        };
        // Just before the tolls turn lean, a few factors do not fit.
        let first = climb(0);
        let beyond =
            (8..24).map(|eighths| first / 8 * eighths).rfind(|&factor| factor < TOO_DEAR && fits(factor));
        let most = climb(beyond.unwrap_or(first));
        let (request, text) = (times(most), times(most).stp());
        let offset =
            search::Instance::offset(&Instance::parse(text.as_bytes(), Settings::default()).unwrap());
        if times(1).optimum().is_none() {
            assert_eq!(solve(&request, Settings::default(), 1), None, "seed {seed}");
        } else if offset > TOO_DEAR / 2 {
            at_the_limit += 1;
            let (optimum, plan) = (request.optimum().unwrap(), solve(&request, Settings::default(), 1));
            assert_eq!(request.check_plan(&plan.unwrap()), Ok(optimum), "seed {seed}");
            below_the_plan += usize::from(seed >= 400 && offset / 50 < optimum);
            let file = proof::Instance::parse(text.as_bytes()).unwrap();
            let proved = proof::check(&file, &mut &certify_file(&text, random_settings(seed), 1)[..], 1);
            assert_eq!(proved, Ok(Proved::Optimum(optimum + offset)), "seed {seed}");
            for factor in [most + most / 2, 4 * most, 15 * most, u64::MAX] {
                assert!(
                    refusal(factor).is_some_and(|why| why.to_string().contains("overflow")),
                    "seed {seed}"
                );
            }
        }
    }
    assert!(at_the_limit > 400 && below_the_plan > 20, "{at_the_limit} {below_the_plan}");
}

#[test]
fn penalties_that_no_best_plan_needs_do_not_overflow_the_tolls() {
    let mut solved = 0;
    for seed in 0..400 {
        let (mut request, mut random) = (Request::small(seed), rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        request.case.decimals = 0;
        for edge in request.case.edges.iter_mut().filter(|_| random.random_bool(0.3)) {
            edge.2 = TOO_DEAR - seed % 2;
        }
        let mut cheap = request.clone();
        cheap.case.edges.retain(|edge| edge.2 < TOO_DEAR / 2);
        let Some(optimum) = cheap.optimum() else { continue };
        let (text, plan) = (request.stp(), solve(&request, Settings::default(), 1).unwrap());
        assert_eq!(request.check_plan(&plan), Ok(optimum), "seed {seed}");
        let offset =
            search::Instance::offset(&Instance::parse(text.as_bytes(), Settings::default()).unwrap());
        let file = proof::Instance::parse(text.as_bytes()).unwrap();
        let proved = proof::check(&file, &mut &certify_file(&text, random_settings(seed), 1)[..], 1);
        assert_eq!(proved, Ok(Proved::Optimum(optimum + offset)), "seed {seed}");
        solved += 1;
    }
    assert!(solved > 150, "{solved}");
}

#[test]
fn prizes_that_every_best_plan_wins_do_not_overflow_the_tolls() {
    let mut solved = 0;
    for seed in 0..900 {
        let (mut request, mut random) = (Request::small(seed), rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        request.case.decimals = 0;
        let prizes = request.prizes.iter_mut().map(|prize| &mut prize.1);
        let edges = request.case.edges.iter_mut().map(|edge| &mut edge.2).take(seed as usize % 3);
        prizes
            .filter(|_| random.random_bool(0.4))
            .take(4)
            .chain(edges)
            .for_each(|cost| *cost = TOO_DEAR - seed % 2);
        let Some(optimum) = request.optimum().filter(|&cost| cost < TOO_DEAR / 2) else { continue };
        let (text, plan) = (request.stp(), solve(&request, Settings::default(), 1).unwrap());
        assert_eq!(request.check_plan(&plan), Ok(optimum), "seed {seed}");
        let mut bytes = &certify_file(&text, random_settings(seed), 1)[..];
        let certificate = proof::Certificate::open(&mut bytes).unwrap();
        let file = certificate.choose(proof::Instance::parse(text.as_bytes()).unwrap());
        let truth = file.parse_cost(&optimum.to_string()).unwrap();
        assert_eq!(certificate.check(&file, 1), Ok(Proved::Optimum(truth)), "seed {seed}");
        let ends = Vec::from_iter(plan.iter().map(|edge| [edge.0 - 1, edge.1 - 1]));
        assert_eq!(file.cost_of_plan(&ends), Ok(truth), "seed {seed}");
        solved += usize::from(request.prizes.iter().any(|prize| prize.1 > TOO_DEAR / 2));
    }
    assert!(solved > 200, "{solved}");
}

#[test]
fn no_size_of_a_penalty_refuses_a_map() {
    let mut chosen = 0;
    for seed in 0..150 {
        let (mut request, mut random) = (Request::small(seed), rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        request.case.decimals = 0;
        let dear = Vec::from_iter((0..request.case.edges.len()).filter(|_| random.random_bool(0.3)));
        let mut offset_at = |penalty| {
            dear.iter().for_each(|&edge| request.case.edges[edge].2 = penalty);
            proof::Instance::parse(request.stp().as_bytes()).unwrap().parse_cost("0")
        };
        // The greatest with which the tolls fit.
        let (mut penalty, mut too_much, without) = (1 << 50, TOO_DEAR, offset_at(TOO_DEAR));
        while penalty + 1 < too_much {
            let middle = u64::midpoint(penalty, too_much);
            *(if offset_at(middle) == without { &mut too_much } else { &mut penalty }) = middle;
        }
        _ = offset_at(penalty);
        let mut cheap = request.clone();
        cheap.case.edges.retain(|edge| edge.2 < penalty);
        let Some(optimum) = cheap.optimum() else { continue };
        let text = request.stp();
        let offset =
            search::Instance::offset(&Instance::parse(text.as_bytes(), Settings::default()).unwrap());
        let mut bytes = &certify_file(&text, random_settings(seed), 1)[..];
        let (certificate, file) =
            (proof::Certificate::open(&mut bytes).unwrap(), proof::Instance::parse(text.as_bytes()).unwrap());
        let (hash, file) = (file.hash(), certificate.choose(file));
        assert_eq!(certificate.check(&file, 1), Ok(Proved::Optimum(optimum + offset)), "seed {seed}");
        chosen += usize::from(file.hash() != hash);
    }
    assert!(chosen > 0);
}

#[test]
fn a_dear_stray_edge_does_not_refuse_a_map_with_no_root_and_auto_rounds_as_ever() {
    let places = |cost: &str, stray: u64| {
        let file = format!(
            "SECTION Graph\nNodes 5\nEdges 2\nE 1 2 {cost}\nE 4 5 {stray}\nEND\n\
             SECTION Terminals\nTerminals 3\nTP 1 9\nTP 2 9\nTP 3 9\nEND\nEOF\n"
        );
        let mut settings = Settings::default();
        settings.rounding = "auto".parse().ok();
        Instance::parse(file.as_bytes(), settings).unwrap().scale().places
    };
    assert_eq!([places("3", 1 << 55), places("3.25", 1 << 55), places("3.0025", 1 << 50)], [0, 2, 0]);
}

/// Most sets of edges are no plan, and all three readers must see that.
#[test]
fn any_edges_are_judged_alike_and_can_be_started_from() {
    let mut plans = 0;
    for seed in 0..3000 {
        let request = Request::small(seed);
        let mut edges = request.case.edges.clone();
        edges.iter_mut().for_each(|edge| *edge = (edge.0.min(edge.1) + 1, edge.0.max(edge.1) + 1, edge.2));
        edges.sort_unstable();
        edges.dedup_by_key(|edge| (edge.0, edge.1));
        edges.retain(|edge| edge.0 != edge.1);
        // Two edges close no cycle, which the oracle does not look for.
        let plan: Plan = edges.into_iter().rev().skip(seed as usize % 5).take(seed as usize % 3).collect();
        let cost = request.check_plan(&plan).ok();
        plans += u32::from(cost.is_some());

        let text = request.stp();
        let file = proof::Instance::parse(text.as_bytes()).unwrap();
        let ends = Vec::from_iter(plan.iter().map(|edge| [edge.0 - 1, edge.1 - 1]));
        let truth = cost.map(|cost| file.parse_cost(&request.case.format_cost(cost)).unwrap());
        assert_eq!(file.cost_of_plan(&ends).ok(), truth, "seed {seed}");

        let given = start::write(plan.iter().map(|edge| [edge.0, edge.1]));
        let instance = Instance::parse(&[given, text.into_bytes()].concat(), Settings::default()).unwrap();
        let amount = |cost| Amount::parse(&request.case.format_cost(cost)).unwrap();
        let stated = Vec::from_iter(plan.iter().map(|&(from, to, cost)| (from, to, amount(cost))));
        assert_eq!(instance.check(&stated, &instance.total(&stated)).is_ok(), cost.is_some(), "seed {seed}");
        let Some(mended) = instance.stated_edges_of_start() else { continue };
        let mended = request.check_plan(&in_units(&request, &mended)).unwrap();
        assert_eq!(instance.start().unwrap().cost, amount(mended), "seed {seed}");
        assert!(cost.is_none_or(|cost| mended <= cost), "seed {seed}");
    }
    assert!((500..2500).contains(&plans), "{plans}");
}

/// What the piece says of the optimum that it began with.
fn promise(piece: &Piece) -> u64 {
    let (graph, summary) = (piece.graph(), piece.summary());
    let edges = graph.edges().map(|([a, b], cost)| (a, b, cost)).collect();
    let left =
        Case { vertices: graph.vertex_count(), edges, terminals: graph.terminals().collect(), decimals: 0 };
    left.optimum().map_or(u64::MAX, |left| summary.fixed + left).min(summary.cap).max(summary.floor)
}

#[test]
fn no_rooting_that_passes_raises_the_optimum() {
    let (mut passed, mut rejected) = (0, 0);
    for (seed, request) in (0..600).map(|seed| (seed, Request::small(seed))) {
        let (text, random) = (request.stp(), &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        let settings = certifying(PROGRAMS).without([Technique::Clauses]);
        let (_, records) = decode(&certify_file(&text, settings, 1));
        let mut piece = Piece::whole(&proof::Instance::parse(text.as_bytes()).unwrap());
        let Some(Record::Reductions { piece: 0, steps }) = records.into_iter().next() else { continue };
        for step in steps {
            let Step::Root(honest) = step else {
                drop(piece.apply(step).unwrap());
                continue;
            };
            let truth = promise(&piece);
            for _ in 0..8 {
                let (mut rooting, mut after) = (honest.clone(), piece.clone());
                rooting.cap = truth + random.random_range(0..3);
                rooting.kept.retain(|_| random.random_bool(0.7));
                match random.random_range(0..4) {
                    0 => rooting.order.shuffle(random),
                    1 => rooting.hub.centres.retain(|_| random.random_bool(0.8)),
                    2 => rooting
                        .layers
                        .iter_mut()
                        .flat_map(|layer| &mut layer.levels)
                        .for_each(|level| level.0 += 1),
                    _ => {}
                }
                if after.apply(Step::Root(rooting)).is_ok() {
                    assert!(promise(&after) <= truth, "seed {seed}\n{text}");
                    passed += 1;
                } else {
                    rejected += 1;
                }
            }
            break;
        }
    }
    assert!(passed > 50 && rejected > 50, "{passed} {rejected}");
}
