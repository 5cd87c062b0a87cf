//! Small random maps with any rules, along roads or between towns.

use super::village::{WITH_FIELDS, village};
use crate::town::{Solved, Town, dataset, layer, point};
use gridwise_maps::{Budget, Import, Rules, TooFar};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Revenue,
    Existing,
    Reach,
    Transit,
    Route,
    Protect,
    Capacity,
    Opening,
}

use Rule::*;

pub const RULES: [Rule; 8] = [Revenue, Existing, Reach, Transit, Route, Protect, Capacity, Opening];
pub const REFUSED: [[Rule; 2]; 6] = [
    [Reach, Protect],
    [Transit, Protect],
    [Route, Protect],
    [Route, Capacity],
    [Protect, Capacity],
    [Protect, Opening],
];

/// Its first two sites are exchanges, `s2` is required, and `s3` is not served.
#[derive(Clone)]
pub struct Map {
    pub name: String,
    pub rules: [Rule; 2],
    pub town: Town,
    pub sites: Vec<Value>,
    /// Between towns.
    pub routes: Option<String>,
    pub protects_all: bool,
    pub plans: Vec<Vec<u8>>,
}

fn routes(dice: &mut Pcg64Mcg, towns: usize) -> String {
    let path = (1..towns).map(|town| [town - 1, town]);
    let others = Vec::from_iter((0..towns).map(|_| [(); 2].map(|()| dice.random_range(0..towns))));
    let rows = path.chain(others).filter(|ends| ends[0] != ends[1]);
    let rows = rows.map(|[from, to]| format!("\ns{from},s{to},{}", dice.random_range(100..3000)));
    format!("from,to,cost{}", String::from_iter(rows))
}

impl Map {
    pub fn new(seed: u64, rules: [Rule; 2], is_of_roads: bool) -> Self {
        let (dice, has) = (&mut Pcg64Mcg::seed_from_u64(seed), |rule| rules.contains(&rule));
        let protects_all = has(Protect) && dice.random_bool(0.3);
        let mut at = [0.0; 2];
        let sites = Vec::from_iter((0..dice.random_range(6..10)).map(|number| {
            if number < 5 || !is_of_roads || dice.random_bool(0.8) {
                at = [(); 2].map(|()| dice.random_range(-50.0..330.0) * if is_of_roads { 1.0 } else { 30.0 });
            }
            let mut own = json!({"id": format!("s{number}"), "serve": number != 3, "source": number < 2});
            if number < 2 {
                own["capacity"] = json!(has(Capacity).then(|| dice.random_range(2..9) + 6 * (1 - number)));
                let is_candidate = has(Opening) && (number == 1 || dice.random_bool(0.5));
                own["opening_cost"] = json!(is_candidate.then(|| [50, 700, 9000].choose(dice)));
                own["required"] = json!(is_candidate && dice.random_bool(0.2));
            } else {
                let is_optional = has(Revenue) && number > 2 && dice.random_bool(0.8);
                own["revenue"] = json!(is_optional.then(|| [300, 1500, 4000, 9000].choose(dice)));
                own["premises"] = json!([0, 1, 1, 2].choose(dice));
                own["protect"] = json!(has(Protect) && (number == 2 || dice.random_bool(0.5)));
                own["required"] = json!(number == 2);
            }
            point(at, own)
        }));
        let village = village(seed % WITH_FIELDS);
        let town = Town {
            existing: village.existing.clone().filter(|_| has(Existing)),
            more_existing: None,
            rules: Rules { reach: has(Reach).then_some(40.5), transit: has(Transit), ..Rules::default() },
            max_route: has(Route)
                .then(|| dice.random_range(150.0..450.0) * if is_of_roads { 1.0 } else { 40.0 }),
            too_far: has(Route).then(|| *[TooFar::Serve, TooFar::Serve, TooFar::Leave].choose(dice).unwrap()),
            ..village
        };
        let routes = (!is_of_roads).then(|| routes(dice, sites.len()));
        let name = format!("seed {seed}, {rules:?}, {}", if is_of_roads { "roads" } else { "towns" });
        Self { name, rules, town, sites, routes, protects_all, plans: Vec::new() }
    }

    pub fn import(&self) -> Result<String, String> {
        let (sites, &Town { max_route, too_far, .. }) = (layer(self.sites.clone()), &self.town);
        let mut import = match &self.routes {
            Some(routes) => Import {
                towns: Some(dataset(&sites)),
                routes: Some(dataset(routes.as_bytes())),
                existing: Vec::from_iter(
                    self.rules.contains(&Existing).then(|| dataset(b"from,to\ns2,s4\ns1,s5\n")),
                ),
                max_route,
                too_far,
                ..Import::default()
            },
            None => Import { sites: vec![dataset(&sites)], ..self.town.request() },
        };
        import.protects_all = self.protects_all;
        import.existing.extend(self.plans.iter().map(|plan| dataset(plan)));
        import.run(&Budget::unlimited()).map(|imported| imported.file).map_err(|error| error.to_string())
    }

    pub fn plan(&self) -> Option<Solved> {
        solve(self.import().ok()?)
    }

    /// With these properties of one site.
    pub fn with(&self, site: usize, terms: Value) -> Self {
        let mut own = self.clone();
        own.sites[site]["properties"].as_object_mut().unwrap().extend(terms.as_object().unwrap().clone());
        own
    }
}

/// `None` if it has no plan.
pub fn solve(file: String) -> Option<Solved> {
    let lacks_a_plan = |fault: Box<dyn std::any::Any + Send>| {
        if !fault.downcast_ref::<String>().is_some_and(|words| words.starts_with("no optimum")) {
            std::panic::resume_unwind(fault)
        }
    };
    std::panic::catch_unwind(|| Solved::new(file)).map_err(lacks_a_plan).ok()
}

pub fn pairs() -> impl Iterator<Item = [Rule; 2]> {
    (0..RULES.len()).flat_map(|first| RULES[first..].iter().map(move |&second| [RULES[first], second]))
}

/// So many for each rule, and for each pair that is allowed. `GRIDWISE_TEST_SEEDS=0..500` asks for others.
pub fn maps(count: u64) -> Vec<Map> {
    let asked = std::env::var("GRIDWISE_TEST_SEEDS").ok().map(|asked| {
        let (first, end) = asked.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut all = Vec::new();
    for (rules, number) in pairs().zip(0..).filter(|own| !REFUSED.contains(&own.0)) {
        let is_for_towns = !rules.contains(&Reach) && !rules.contains(&Transit);
        for seed in asked.clone().unwrap_or(0..count).map(|seed| 100 * seed + number) {
            all.push(Map::new(seed, rules, true));
            all.extend(is_for_towns.then(|| Map::new(seed, rules, false)));
        }
    }
    all
}

/// Holds a law against all those that have a plan, which are most. It lists what is wrong with one.
#[track_caller]
pub fn hold(count: u64, law: impl Fn(&Map, Solved) -> Vec<String>) {
    let (all, mut faults, mut planned) = (maps(count), Vec::new(), 0);
    for (map, plan) in all.iter().filter_map(|map| Some((map, map.plan()?))) {
        planned += 1;
        faults.extend(law(map, plan).into_iter().map(|fault| format!("{}: {fault}", map.name)));
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert!(4 * planned > 3 * all.len(), "only {planned} of {} have a plan", all.len());
}
