//! Under each rule, and each pair of rules: a variant is the import with that change, and a plan that is built stays paid for.

use super::ruled::{Map, REFUSED, RULES, Rule, hold, pairs, solve};
use super::village::{cables, course, number, place};
use crate::town::{Solved, point, variant};
use gridwise_maps::plan::Comparison;
use gridwise_maps::{Budget, TooFar};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Lines are joined to the nearest 20 cm, and a metre costs up to 20.
const SLACK: f64 = 5.0;

fn sites(plan: &Solved) -> Vec<&Value> {
    [plan.those("kind", "site"), plan.those("kind", "town")].concat()
}

fn id(site: &Value) -> &str {
    site["site"].as_str().or(site["town"].as_str()).unwrap()
}

fn customers(plan: &Solved) -> impl Iterator<Item = &Value> {
    sites(plan).into_iter().filter(|own| own["status"] == "served" && own["source"] != true)
}

fn leads_to(plan: &Solved, cable: &Value, site: &Value) -> bool {
    let above = |end: &&Value| {
        plan.those("kind", "cable").into_iter().find(|own| own["to"] == **end).map(|own| &own["from"])
    };
    let end = ["served_at", "site", "town"].iter().map(|name| &site[name]).find(|own| own.is_string());
    std::iter::successors(end, above).any(|end| *end == cable["to"])
}

fn changed(file: &str, changes: &[&str]) -> Result<String, String> {
    let one = |file: String, site: &&str| Ok(variant(&file, json!({"site": [site]}))?.imported.file);
    changes.iter().try_fold(file.into(), one)
}

#[test]
fn the_rules_combine_as_the_manual_says() {
    let page = include_str!("../../../../../docs/reference/combining.md");
    let rows = page.lines().filter(|line| line.starts_with("| ")).skip(1).take(RULES.len() - 1);
    let table = Vec::from_iter(rows.map(|row| Vec::from_iter(row.split('|').skip(2).map(str::trim))));
    let place = |rule| RULES.iter().position(|own| *own == rule).unwrap();
    for rules @ [one, other] in pairs().filter(|own| own[0] != own[1]) {
        let is_refused = REFUSED.contains(&rules);
        assert_eq!(table[place(other) - 1][place(one)], if is_refused { "no" } else { "yes" }, "{rules:?}");
        let is_for_towns = !rules.contains(&Rule::Reach) && !rules.contains(&Rule::Transit);
        for is_of_roads in [true, !is_for_towns] {
            let mut map = Map::new(2, rules, is_of_roads);
            map.town.max_route = map.town.max_route.and(Some(1e5));
            match map.import() {
                Ok(file) => assert!(!is_refused && (!is_of_roads || solve(file).is_some()), "{}", map.name),
                Err(fault) => {
                    assert!(is_refused && fault.contains("cannot yet be combined"), "{}: {fault}", map.name)
                }
            }
        }
    }
}

#[test]
fn a_change_that_changes_nothing_gives_the_same_instance() {
    let graph = |file: &str| file[file.find("SECTION Graph").unwrap()..].to_owned();
    hold(3, |_, plan| {
        let chains = [&["s2=serve"][..], &["s2=serve", "s3=skip"], &["s3=serve", "s3=skip"]];
        let differs =
            |chain: &&[&str]| changed(&plan.file, chain).is_ok_and(|own| graph(&own) != graph(&plan.file));
        changed(&plan.file, chains[0])
            .err()
            .into_iter()
            .chain(chains.into_iter().filter(differs).map(|own| own.join(" ")))
            .collect()
    });
}

#[test]
fn a_variant_costs_what_an_import_with_its_change_does() {
    hold(1, |map, plan| {
        let mut cases = vec![
            (vec!["s3=serve"], map.with(3, json!({"serve": 1, "required": 1}))),
            (vec!["s3=2500"], map.with(3, json!({"serve": 1, "revenue": 2500}))),
            (vec!["s4=skip"], map.with(4, json!({"serve": 0}))),
            (vec!["s4=skip", "s4=serve"], map.with(4, json!({"required": 1}))),
            (vec!["s4=source"], map.with(4, json!({"source": 1}))),
            (vec!["s2=source", "s2=serve"], map.clone()),
        ];
        if map.routes.is_none() || !map.rules.contains(&Rule::Opening) {
            cases.push((vec!["s1=skip", "s1=source"], map.clone()));
            cases.push((
                vec!["s3=source", "s0=skip", "s1=skip", "s1=source", "s0=source", "s3=skip"],
                map.clone(),
            ));
        }
        let (mut more, new) = (map.clone(), format!("n@{}", place([290.0, 100.0])));
        more.sites.push(point([290.0, 100.0], json!({"id": "n", "serve": 1, "required": 1})));
        cases.extend(map.routes.is_none().then(|| (vec![&*new], more)));
        let fault = |(chain, fresh): (Vec<&str>, Map)| {
            // A step on the way may leave no room, or a site too far.
            let file = changed(&plan.file, &chain).ok();
            (file.is_some() || chain.len() == 1).then_some(())?;
            let costs = [file.and_then(solve), fresh.plan()].map(|own| own.map(|own| own.cost));
            (costs[0] != costs[1]).then(|| format!("{chain:?} costs {costs:?}"))
        };
        cases.into_iter().filter_map(fault).collect()
    });
}

#[test]
fn no_ban_and_no_force_is_a_proved_saving() {
    hold(1, |map, plan| {
        let names = match &map.routes {
            Some(all) => Vec::from_iter(all.lines().skip(1).step_by(3).map(|row| row[..5].replace(',', ":"))),
            None => {
                let laid = cables(&plan).into_iter().step_by(3).map(|own| course(&own.0));
                let at = |own: &Value| {
                    course(&[serde_json::from_value(own["geometry"]["coordinates"].clone()).unwrap()])
                };
                laid.chain([at(&map.sites[1]), place([130.0, 60.0])]).collect()
            }
        };
        let may_give_way = map.rules.contains(&Rule::Protect) || map.rules.contains(&Rule::Route);
        let fault = |change: Value| {
            let new = solve(plan.variant(change.clone()).ok()?.imported.file)
                .filter(|new| new.cost < plan.cost - 0.1)?;
            let summary =
                Comparison::new(&plan.drawing(), &new.drawing(), &Budget::unlimited()).unwrap().summary();
            let is_proved = serde_json::to_value(summary).unwrap()["difference"]["proved"] == true;
            (is_proved || !may_give_way).then(|| format!("{change} costs {} for {}", new.cost, plan.cost))
        };
        names
            .iter()
            .flat_map(|name| [json!({"ban": [name]}), json!({"force": [name]})])
            .filter_map(fault)
            .collect()
    });
}

#[test]
fn a_plan_that_is_given_back_costs_nothing_more() {
    hold(3, |map, plan| {
        let dug: f64 = plan.those("status", "new").iter().map(|own| number(own, "cost")).sum();
        let rest = plan.cost - dug - plan.billed("connection", "cost") - plan.billed("opening", "cost");
        let next = match (Map { plans: vec![plan.geopackage.clone()], ..map.clone() }).import() {
            Ok(file) => Solved::new(file),
            Err(fault) => return vec![fault],
        };
        let is_won_again =
            |own: &&Value| own["was_served"] != true && customers(&plan).any(|old| id(old) == id(own));
        let won = customers(&next).filter(is_won_again).map(|own| format!("{} is won again", id(own)));
        // Built cable may bring a site within the limit that was left out for it.
        let has_more =
            map.town.too_far == Some(TooFar::Leave) && customers(&next).count() > customers(&plan).count();
        won.chain((next.cost > rest + SLACK && !has_more).then(|| format!("{} for {rest}", next.cost)))
            .collect()
    });
}

#[test]
fn no_later_quarter_overfills_an_exchange_or_unplugs_a_customer() {
    hold(4, |map, _| {
        // A new site at the very place of one that is no longer listed is taken for that one.
        if map.sites.windows(2).any(|pair| pair[0]["geometry"] == pair[1]["geometry"]) {
            return Vec::new();
        }
        let only = |is_listed: fn(usize) -> bool, deletes: bool| {
            let out = (2..map.sites.len()).rev().filter(|&site| !is_listed(site));
            out.fold(map.clone(), |mut own, site| match deletes && own.routes.is_none() {
                true => (own.sites.remove(site), own).1,
                false => own.with(site, json!({"serve": 0, "required": 0})),
            })
        };
        let Some(first) =
            map.rules.contains(&Rule::Capacity).then(|| only(|site| site < 6, true).plan()).flatten()
        else {
            return Vec::new();
        };
        let mut faults = Vec::new();
        for (case, later) in [only(|_| true, true), only(|site| site > 4, true), only(|site| site > 4, false)]
            .into_iter()
            .enumerate()
        {
            let later = later.with(3.min(later.sites.len() - 1), json!({"premises": 3}));
            let Some(next) = Map { plans: vec![first.geopackage.clone(); 1 + case % 2], ..later }.plan()
            else {
                continue;
            };
            let all =
                BTreeMap::from_iter(customers(&first).chain(customers(&next)).map(|own| (id(own), own)));
            for exchange in map.sites[..2].iter().map(|own| &own["properties"]) {
                let fed = all.values().filter(|own| own["exchange"] == exchange["id"]);
                let load: f64 = fed.map(|own| number(own, "premises")).sum();
                faults.extend(
                    (load > number(exchange, "capacity"))
                        .then(|| format!("case {case}: {load} on {exchange}")),
                );
            }
            let trespasses = |(line, cable): &(Vec<[f64; 2]>, &Value)| {
                let is_live = |old: &&(Vec<[f64; 2]>, &Value)| {
                    let is_gone = |site: &&Value| {
                        !sites(&next).iter().any(|own| id(own) == id(site) && own["status"] == "served")
                    };
                    customers(&first).filter(is_gone).any(|site| leads_to(&first, old.1, site))
                };
                let touches = |old: &(Vec<[f64; 2]>, &Value)| line.iter().any(|at| old.0.contains(at));
                cables(&first)
                    .iter()
                    .filter(is_live)
                    .any(|old| old.1["exchange"] != cable["exchange"] && touches(old))
            };
            let taken = cables(&next).into_iter().filter(trespasses);
            faults
                .extend(taken.map(|own| format!("case {case}: {} takes another's cable", own.1["exchange"])));
            let lost = sites(&next)
                .into_iter()
                .filter(|own| own["status"] == "does_not_pay" && own["was_served"] == true);
            faults.extend(lost.map(|own| format!("case {case}: {} is unplugged", id(own))));
        }
        faults
    });
}
