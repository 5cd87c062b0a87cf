//! Reach and revenue against a brute force that knows nothing of rims or groups. It puts a node on every step of
//! every road, and finds the cheapest tree for every set of sites (Dreyfus and Wagner).

use crate::town::{Metres, Town, layer, line, lines, point};
use gridwise_maps::{Budget, Rules};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

const TARIFFS: &str = "class,price\n1,1\n2,2\n3,3\ndrop,2\n";
const DROP_PRICE: f64 = 2.0;
const BLOCK_METRES: i32 = 100;
const STEPS_PER_METRE: i32 = 4;
const NEVER: u64 = u64::MAX / 4;

struct Case {
    /// Corners of blocks, and a price.
    roads: Vec<([[i32; 2]; 2], u64)>,
    sites: Vec<(Metres, Option<f64>)>,
    reach: Option<f64>,
}

impl Case {
    fn draw(seed: u64) -> Self {
        let mut dice = Pcg64Mcg::seed_from_u64(seed);
        let mut roads = Vec::new();
        for (along, across) in (0..2).flat_map(|along| (0..3).map(move |across| (along, across))) {
            roads.push(([[along, across], [along + 1, across]], dice.random_range(1..=3)));
            if across == 0 || dice.random_bool(0.7) {
                roads.push(([[across, along], [across, along + 1]], dice.random_range(1..=3)));
            }
        }
        let (count, share) = (dice.random_range(2..=5), [0.0, 0.5, 1.0][seed as usize % 3]);
        let site = |_| {
            let at = [(); 2].map(|()| dice.random_range(-30.0..230.0));
            (at, dice.random_bool(share).then(|| dice.random_range(0..400).into()))
        };
        let sites = (0..count).map(site).collect();
        Self { roads, sites, reach: (!seed.is_multiple_of(4)).then(|| dice.random_range(15.0..130.0)) }
    }

    fn town(&self) -> Town {
        let metres = |corner: [i32; 2]| corner.map(|blocks| f64::from(blocks * BLOCK_METRES));
        Town {
            roads: layer(
                self.roads.iter().map(|(ends, price)| line(&ends.map(metres), json!({"class": price}))),
            ),
            sites: layer(self.sites.iter().map(|&(at, revenue)| point(at, json!({"revenue": revenue})))),
            tariffs: Some(TARIFFS),
            rules: Rules { reach: self.reach, drops: 1, ..Rules::default() },
            ..Town::default()
        }
    }

    /// Each step's place, and its neighbours with their prices.
    fn steps(&self) -> (Vec<Metres>, Vec<Vec<(usize, u64)>>) {
        let (mut numbers, mut places, mut neighbours) = (HashMap::new(), Vec::new(), Vec::<Vec<_>>::new());
        let steps = BLOCK_METRES * STEPS_PER_METRE;
        for &([from, to], price) in &self.roads {
            for step in 0..steps {
                let [one, other] = [step, step + 1].map(|step| {
                    let at = [0, 1].map(|axis| from[axis] * steps + (to[axis] - from[axis]) * step);
                    *numbers.entry(at).or_insert_with(|| {
                        places.push(at.map(|steps| f64::from(steps) / f64::from(STEPS_PER_METRE)));
                        neighbours.push(Vec::new());
                        places.len() - 1
                    })
                });
                neighbours[one].push((other, price));
                neighbours[other].push((one, price));
            }
        }
        (places, neighbours)
    }

    /// What it costs to serve a site from each step.
    fn access(&self, site: Metres, places: &[Metres]) -> Vec<u64> {
        let metres = |at: &Metres| (at[0] - site[0]).hypot(at[1] - site[1]);
        let nearest = places.iter().map(metres).fold(f64::INFINITY, f64::min);
        let cost = |at| match self.reach.filter(|&reach| nearest <= reach) {
            Some(reach) if metres(at) <= reach => 0,
            None if metres(at) == nearest => (nearest * DROP_PRICE * f64::from(STEPS_PER_METRE)) as u64,
            _ => NEVER,
        };
        places.iter().map(cost).collect()
    }

    /// Each site's drop: its step, its cost, and the set of the sites that it passes within reach of.
    fn drops(&self, places: &[Metres]) -> Vec<(usize, u64, usize)> {
        let drop = |&(site, _): &(Metres, _)| {
            let (step, cost) = self.access(site, places).into_iter().enumerate().min_by_key(|step| step.1)?;
            let (line, reach) = (geo::Line::new(site, places[step]), self.reach.filter(|_| cost > 0)?);
            let is_passed = |&other: &usize| {
                geo::Distance::distance(&geo::Euclidean, &geo::Point::from(self.sites[other].0), &line)
                    <= reach
            };
            Some((step, cost, (0..self.sites.len()).filter(is_passed).map(|other| 1 << other).sum()))
        };
        self.sites.iter().filter_map(drop).collect()
    }

    fn optimum(&self) -> f64 {
        let (places, neighbours) = self.steps();
        let drops = self.drops(&places);
        // For each set of sites, the cheapest tree that serves them and holds each step.
        let mut trees = vec![vec![0; places.len()]];
        for set in 1usize..1 << self.sites.len() {
            let split = |node: usize| {
                let parts = (1..set).filter(|part| part & set == *part);
                parts.map(|part| trees[part][node] + trees[set ^ part][node]).min().unwrap_or(NEVER)
            };
            let mut costs = match set.is_power_of_two() {
                true => self.access(self.sites[set.ilog2() as usize].0, &places),
                false => (0..places.len()).map(split).collect(),
            };
            for &(step, cost, _) in drops.iter().filter(|drop| drop.2 & set == set) {
                costs[step] = costs[step].min(cost);
            }
            let mut queue: BinaryHeap<_> = costs.iter().copied().zip(0..).map(Reverse).collect();
            while let Some(Reverse((cost, node))) = queue.pop() {
                for &(next, price) in &neighbours[node] {
                    if cost + price < costs[next] {
                        costs[next] = cost + price;
                        queue.push(Reverse((cost + price, next)));
                    }
                }
            }
            trees.push(costs);
        }
        let total = |(set, costs): (usize, &Vec<u64>)| {
            let unserved = self.sites.iter().enumerate().filter(|(site, _)| set >> site & 1 == 0);
            let forgone: f64 = unserved.map(|(_, site)| site.1.unwrap_or(f64::INFINITY)).sum();
            let cable = *costs.iter().min().unwrap();
            forgone + cable as f64 / f64::from(STEPS_PER_METRE)
        };
        trees.iter().enumerate().map(total).fold(f64::INFINITY, f64::min)
    }
}

#[test]
fn reach_and_revenue_give_the_true_optimum_and_a_bill_that_adds_up_to_it() {
    let mut unserved = 0;
    for seed in 0..600 {
        let case = Case::draw(seed);
        let (plan, optimum) = (case.town().plan(), case.optimum());
        // Each site may cost the brute force one step more or less, at the dearest price.
        let slack = case.sites.len() as f64 * 3.5 / f64::from(STEPS_PER_METRE);
        assert!((plan.cost - optimum).abs() <= slack, "seed {seed}: {} is not {optimum}", plan.cost);
        let billed = plan.billed("total", "cost") + plan.billed("revenue forgone", "revenue");
        assert!((billed - plan.cost).abs() < 1e-6, "seed {seed}");
        unserved += plan.those("status", "does_not_pay").len();
    }
    assert!(unserved > 100);
}

/// The most revenue lies round a site whose first drop is to an island, where a plan gains next to nothing.
#[test]
fn a_poor_island_beside_a_rich_street_gives_no_site_edges_to_all_within_its_reach() {
    let edges = |island: &[Metres]| {
        let street = (1..100).map(|house| point([10.0 * f64::from(house), -5.0], json!({"revenue": 100})));
        let town = Town {
            roads: lines(&[&[[300.0, 210.0], [700.0, 210.0]], &[[0.0, 0.0], [1000.0, 0.0]]]),
            sites: layer(street.chain(island.iter().map(|&at| point(at, json!({"revenue": 1}))))),
            rules: Rules { reach: Some(100.0), ..Rules::default() },
            ..Town::default()
        };
        town.import(&Budget::unlimited()).unwrap().file.matches("\nE ").count()
    };
    let [without, with] = [edges(&[]), edges(&[[500.0, 105.0], [500.0, 300.0]])];
    assert!(with < 2 * without, "{with} edges for {without}");
}
