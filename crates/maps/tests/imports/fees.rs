//! Each site that is served pays for its connection, wherever it lies. Brute force tries every set of sites, and takes the cable
//! for each from an import with no fees.

use crate::bills::street;
use crate::town::{Metres, Solved, Town, area, degrees, layer, lines, point};
use gridwise_maps::Rules;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};

const CABLE: &str = "class,price\ndrop,7\nexisting,1\n*,3\n";
const FEES: &str = "class,price\nconnection,400\npremise,50\ndrop,7\nexisting,1\n*,3\n";
/// More than all the cable of a map costs.
const FORTUNE: u32 = 1_000_000;
/// No road is at just this distance from a site, where rounding would decide.
const REACH: f64 = 22.0;
/// For drops that are rounded to the centimetre.
const SLACK: f64 = 0.3;

#[derive(Clone, Copy, Debug, Default)]
struct Site {
    at: Metres,
    is_building: bool,
    is_source: bool,
    revenue: Option<u32>,
    premises: u32,
}

impl Site {
    fn fee(&self) -> f64 {
        if self.is_source { 0.0 } else { f64::from(400 + 50 * self.premises) }
    }
}

/// Up to five sites around a block. Many share a point, or lie on a road or on the duct.
fn draw(seed: u64) -> (Town, Vec<Site>) {
    let dice = &mut Pcg64Mcg::seed_from_u64(seed);
    let (mut site, optional) = (Site::default(), [0.0, 0.6, 1.0][dice.random_range(0..3)]);
    let sites = Vec::from_iter((0..dice.random_range(1..=5)).map(|number| {
        if number == 0 || dice.random_bool(0.4) {
            site.at = [0; 2].map(|_| [0.0, 12.0, 30.0, 50.0, 80.0][dice.random_range(0..5)]);
            site.is_building = dice.random_bool(0.2);
        }
        site.is_source = dice.random_bool(0.15);
        site.revenue = dice.random_bool(optional).then(|| [0, 300, 470, 620, 1500][dice.random_range(0..5)]);
        site.premises = [0, 1, 1, 4][dice.random_range(0..4)];
        site
    }));
    let town = Town {
        roads: lines(&[
            &[[0.0, 100.0], [0.0, 0.0]],
            &[[0.0, 0.0], [100.0, 0.0]],
            &[[100.0, 0.0], [100.0, 100.0]],
        ]),
        existing: dice.random_bool(0.3).then(|| lines(&[&[[0.0, 50.0], [100.0, 50.0]]])),
        rules: Rules {
            reach: dice.random_bool(0.4).then_some(REACH),
            transit: dice.random_bool(0.3),
            ..Rules::default()
        },
        ..Town::default()
    };
    (town, sites)
}

fn with(town: &Town, sites: &[Site], tariffs: &'static str) -> Town {
    let feature = |(number, site): (usize, &Site)| {
        let terms = json!({"id": format!("s{number}"), "source": site.is_source, "revenue": site.revenue, "premises": site.premises});
        if site.is_building {
            area(site.at, site.at.map(|at| at + 6.0), terms)
        } else {
            point(site.at, terms)
        }
    };
    Town { sites: layer(sites.iter().enumerate().map(feature)), tariffs: Some(tariffs), ..town.clone() }
}

/// The spend, the revenue forgone and the premises of each set of sites that a plan may serve.
fn choices(town: &Town, sites: &[Site]) -> Vec<(f64, f64, u32)> {
    let choice = |set: u32| {
        let (mut sites, mut fees, mut forgone, mut premises) = (sites.to_vec(), 0.0, 0, 0);
        for (number, site) in sites.iter_mut().enumerate() {
            let is_served = set >> number & 1;
            if is_served == 0 {
                forgone += site.revenue.filter(|_| !site.is_source)?;
            } else if !site.is_source {
                (fees, premises) = (fees + site.fee(), premises + site.premises);
            }
            site.revenue = site.revenue.map(|_| is_served * FORTUNE);
        }
        Some((with(town, &sites, CABLE).plan().cost + fees, f64::from(forgone), premises))
    };
    (0..1 << sites.len()).filter_map(choice).collect()
}

fn optimum(town: &Town, sites: &[Site]) -> f64 {
    choices(town, sites).into_iter().map(|(spend, forgone, _)| spend + forgone).fold(f64::MAX, f64::min)
}

fn is_served(plan: &Solved, site: usize) -> bool {
    plan.those("kind", "site")[site]["served"] == true
}

#[track_caller]
fn assert_billed(plan: &Solved, fees: impl Iterator<Item = f64>, seed: u64) {
    let due: f64 = fees.enumerate().filter(|&(site, _)| is_served(plan, site)).map(|(_, fee)| fee).sum();
    assert_eq!(plan.billed("connection", "cost"), due, "seed {seed}");
    let billed = plan.billed("total", "cost") + plan.billed("revenue forgone", "revenue");
    assert!((billed - plan.cost).abs() < 1e-6, "seed {seed}: {billed} is billed, and {} proved", plan.cost);
}

#[track_caller]
fn assert_best(plan: &Solved, town: &Town, sites: &[Site], seed: u64) {
    assert_billed(plan, sites.iter().map(Site::fee), seed);
    let least = optimum(town, sites);
    assert!((plan.cost - least).abs() < SLACK, "seed {seed}: {} is not {least} for {sites:?}", plan.cost);
}

#[test]
fn the_optimum_is_brute_forces_and_the_bill_is_the_proved_cost() {
    for seed in 0..300 {
        let (town, sites) = draw(seed);
        assert_best(&with(&town, &sites, FEES).plan(), &town, &sites, seed);
    }
}

#[test]
fn so_it_is_when_a_variant_brings_the_fees_or_changes_a_sites_terms() {
    for seed in 0..100 {
        let (town, mut sites) = draw(seed);
        let plan =
            with(&town, &sites, CABLE).plan().what_if(json!({"tariff": ["connection=400", "premise=50"]}));
        assert_best(&plan, &town, &sites, seed);
        let (terms, revenue) = [("serve", None), ("source", None), ("430", Some(430))][seed as usize % 3];
        sites[0] = Site { is_source: terms == "source", revenue, ..sites[0] };
        assert_best(&plan.what_if(json!({"site": [format!("s0={terms}")]})), &town, &sites, seed);
    }
}

#[test]
fn a_cable_that_is_forced_or_banned_saves_no_fee() {
    for seed in 0..100 {
        let (town, sites) = draw(seed);
        let plan = with(&town, &sites, FEES).plan();
        let [longitude, latitude] = degrees([sites[0].at[0], sites[0].at[1] / 2.0]);
        for verb in ["force", "ban"] {
            let change = json!({verb: [format!("{latitude},{longitude}")]});
            if plan.variant(change.clone()).unwrap().imported.obstacle.is_none() {
                let changed = plan.what_if(change);
                assert_billed(&changed, sites.iter().map(Site::fee), seed);
                assert!(changed.cost >= plan.cost, "seed {seed}: {verb}");
            }
        }
    }
}

#[test]
fn a_later_phase_charges_just_those_that_the_first_did_not_serve() {
    for seed in 0..100 {
        let (town, mut sites) = draw(seed);
        let (first, count) = (with(&town, &sites, FEES).plan(), sites.len());
        sites.extend([0.0, 2.0].map(|east| Site {
            at: [sites[0].at[0] + east, sites[0].at[1]],
            is_source: false,
            ..sites[0]
        }));
        for site in &mut sites {
            // Every other map has been surveyed anew.
            (site.revenue, site.at[1]) = (None, site.at[1] + (seed % 2) as f64);
        }
        let second = Town { more_existing: Some(first.geopackage.clone()), ..with(&town, &sites, FEES) };
        let due = |(number, site): (usize, &Site)| {
            if number < count && is_served(&first, number) { 0.0 } else { site.fee() }
        };
        assert_billed(&second.plan(), sites.iter().enumerate().map(due), seed);
    }
}

#[test]
fn each_point_of_the_curve_is_the_least_spend_for_its_premises() {
    for seed in 0..120 {
        let (town, mut sites) = draw(seed);
        // Two points with premises, so that serving all takes cable.
        sites.extend([sites[0].at, [90.0, 90.0]].map(|at| Site {
            at,
            revenue: Some(1),
            premises: 2,
            ..Site::default()
        }));
        let all = choices(&town, &sites);
        for point in crate::curves::trace(&with(&town, &sites, FEES).plan().file, Vec::new()).0 {
            let [spend, premises] = ["spend", "premises"].map(|name| point[name].as_f64().unwrap());
            let enough = all.iter().filter(|choice| f64::from(choice.2) >= premises);
            let least = enough.map(|choice| choice.0).fold(f64::MAX, f64::min);
            assert!((spend - least).abs() < SLACK, "seed {seed}: {point} is not {least}");
        }
    }
}

#[test]
fn a_customer_pays_at_an_exchanges_own_point_and_alone_on_a_map() {
    let plan = |sites: &[(f64, Value)]| {
        Town { tariffs: Some("class,price\nconnection,400\n*,1"), ..street(sites) }.plan()
    };
    let beside = plan(&[(0.0, json!({"source": 1})), (0.0, json!({})), (100.0, json!({}))]);
    assert_eq!(beside.billed("connection", "cost"), 800.0);
    beside.assert_costs(920.0);
    plan(&[(0.0, json!({}))]).assert_costs(410.0);
    plan(&[(0.0, json!({})), (0.0, json!({"revenue": 399})), (0.0, json!({"revenue": 401}))])
        .assert_costs(1209.0);
}

#[test]
fn a_forced_drop_is_laid_though_a_duct_is_within_reach() {
    let town = Town {
        roads: lines(&[&[[0.0, 100.0], [0.0, 0.0], [100.0, 0.0]]]),
        existing: Some(lines(&[&[[0.0, 50.0], [100.0, 50.0]]])),
        rules: Rules { reach: Some(REACH), ..Rules::default() },
        ..Town::default()
    };
    let plan = with(&town, &[Site { at: [60.0, 40.0], ..Site::default() }], FEES).plan();
    plan.assert_costs(400.0);
    let [longitude, latitude] = degrees([60.0, 20.0]);
    plan.what_if(json!({"force": [format!("{latitude},{longitude}")]})).assert_costs(680.0);
}
