//! Chains of random changes, each held against brute force on a model that knows nothing of instances.

use crate::town::{Metres, Solved, Town, degrees, layer, line, point};
use gridwise_maps::gis::Source;
use gridwise_maps::{Budget, Import};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Terms {
    Skip,
    Serve,
    Source,
    Worth(f64),
}

#[derive(Clone, Debug, Default)]
struct Edge {
    ends: [usize; 2],
    cost: f64,
    is_forced: bool,
    is_banned: bool,
    is_built: bool,
}

impl Terms {
    fn random(dice: &mut Pcg64Mcg, most: u32) -> Self {
        let worth = Self::Worth(dice.random_range(1..most).into());
        *[Self::Skip, Self::Serve, Self::Serve, Self::Source, worth, worth, worth, worth]
            .choose(dice)
            .unwrap()
    }

    fn text(self) -> String {
        if let Self::Worth(revenue) = self { revenue.to_string() } else { format!("{self:?}").to_lowercase() }
    }

    fn properties(self, id: usize) -> Value {
        let revenue = if let Self::Worth(revenue) = self { Some(revenue) } else { None };
        json!({"id": format!("s{id}"), "serve": self != Self::Skip, "source": self == Self::Source, "revenue": revenue})
    }
}

/// The least cost of any set of edges. The first vertices are the sites, each of which is served alone only if it `is_place`.
fn optimum(edges: &[Edge], sites: &[Terms], is_place: bool) -> Option<f64> {
    let edges = Vec::from_iter(edges.iter().filter(|edge| !edge.is_banned));
    let count = edges.iter().flat_map(|edge| edge.ends).chain([sites.len()]).max()? + 1;
    let sources = Vec::from_iter((0..sites.len()).filter(|&site| sites[site] == Terms::Source));
    let cost = |set: u32, alone: Option<usize>| {
        let laid = (0..edges.len())
            .filter(|&edge| set >> edge & 1 == 1 || edges[edge].is_forced)
            .map(|edge| edges[edge]);
        let mut parts = disjoint::DisjointSet::with_len(count);
        let ends =
            laid.clone().map(|edge| edge.ends).chain(sources.windows(2).map(|pair| [pair[0], pair[1]]));
        ends.for_each(|[one, other]| _ = parts.join(one, other));
        let home = sources.first().copied().or(laid.clone().map(|edge| edge.ends[0]).next()).or(alone);
        let is_reached = |vertex| home.is_some_and(|home| parts.is_joined(home, vertex));
        let forgone = |(site, terms): (usize, &Terms)| match terms {
            Terms::Serve if !is_reached(site) => None,
            Terms::Worth(revenue) if !is_reached(site) => Some(*revenue),
            _ => Some(0.0),
        };
        let spent = laid.clone().map(|edge| is_reached(edge.ends[0]).then_some(edge.cost));
        spent.chain(sites.iter().enumerate().map(forgone)).sum::<Option<f64>>()
    };
    let alone = (0..sites.len()).filter(|_| is_place).map(|site| cost(0, Some(site)));
    (0..1 << edges.len()).map(|set| cost(set, None)).chain(alone).flatten().min_by(f64::total_cmp)
}

fn multiply(sites: &mut [Terms], factor: f64) -> bool {
    let revenues = sites
        .iter_mut()
        .filter_map(|terms| if let Terms::Worth(revenue) = terms { Some(revenue) } else { None });
    revenues.map(|revenue| *revenue *= factor).count() > 0
}

/// Each variant is made of the one before, whether or not that has a plan.
struct Chain {
    file: String,
    /// Each that has a plan, with its true optimum.
    plans: Vec<(Solved, f64)>,
    story: String,
    slack: f64,
    /// The last that each site had. It keeps that on other terms.
    revenues: BTreeMap<usize, f64>,
}

impl Chain {
    fn new(file: String, truth: Option<f64>, story: String, slack: f64) -> Self {
        let mut chain = Self { file, plans: Vec::new(), story, slack, revenues: BTreeMap::new() };
        chain.hold_against(truth);
        chain
    }

    fn change(&mut self, change: Value, truth: Option<f64>) {
        self.story += &format!(", {change}");
        let factor = change["revenue_factor"].as_f64().unwrap_or(1.0);
        self.revenues.values_mut().for_each(|revenue| *revenue *= factor);
        let variant = crate::town::variant(&self.file, change);
        let mut variant = variant.unwrap_or_else(|fault| panic!("{}: {fault}", self.story));
        assert_eq!(variant.imported.obstacle.is_none(), truth.is_some(), "{}", self.story);
        if let Some((old, _)) = self.plans.last().filter(|(old, _)| old.file == self.file) {
            variant.start_from(&old.atlas, &old.answer).unwrap();
        }
        self.file = variant.imported.file;
        assert_eq!(self.file.contains("No plan can exist"), truth.is_none(), "{}", self.story);
        self.hold_against(truth);
    }

    /// Whether or not each is served.
    fn assert_revenues(&mut self, sites: &[Terms]) {
        for (site, terms) in sites.iter().enumerate() {
            if let Terms::Worth(revenue) = terms {
                self.revenues.insert(site, *revenue);
            }
        }
        let Some((plan, _)) = self.plans.last().filter(|(plan, _)| plan.file == self.file) else { return };
        let all =
            self.revenues.iter().filter(|(site, _)| sites[**site] != Terms::Skip).map(|(_, revenue)| revenue);
        let billed = plan.billed("revenue won", "revenue") + plan.billed("revenue forgone", "revenue");
        assert!((billed - all.sum::<f64>()).abs() < 1e-6, "{}: revenues of {billed}", self.story);
    }

    fn hold_against(&mut self, truth: Option<f64>) {
        let instance = steiner::Instance::parse(self.file.as_bytes(), Default::default()).unwrap();
        assert_eq!(instance.is_feasible(), truth.is_some(), "{}", self.story);
        let Some(truth) = truth else { return };
        let (new, story) = (Solved::new(self.file.clone()), &self.story);
        let billed = new.billed("total", "cost") + new.billed("revenue forgone", "revenue");
        assert!((new.cost - truth).abs() <= self.slack, "{story}: {} for {truth}", new.cost);
        assert!((billed - new.cost).abs() < 1e-6, "{story}: a bill of {billed} for {truth}");
        for (old, before) in &self.plans {
            let difference = json!(new.drawing().figures().difference_from(&old.drawing().figures()));
            let error = difference["cost_change"].as_f64().unwrap() - (truth - before);
            assert!(difference["proved"] == true && error.abs() <= 2.0 * self.slack, "{story}: {difference}");
        }
        self.plans.push((new, truth));
    }
}

fn seeds(count: u64) -> std::ops::Range<u64> {
    0..std::env::var("GRIDWISE_TEST_CHAINS").map_or(count, |text| text.parse().unwrap())
}

#[test]
fn between_towns_each_difference_is_that_of_brute_force() {
    for seed in seeds(150) {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        let mut sites = Vec::from_iter((0..5).map(|_| Terms::random(dice, 60)));
        let mut edges = Vec::new();
        for (from, is_built) in (0..8).map(|route| (route % 5, route == 7)) {
            let (to, cost) =
                ((from + dice.random_range(1..5)) % 5, if is_built { 0 } else { dice.random_range(1..40) });
            edges.push(Edge {
                ends: [from.min(to), from.max(to)],
                cost: cost.into(),
                is_built,
                ..Edge::default()
            });
        }
        let town = |(id, terms): (usize, &Terms)| {
            point([1e3 * id as f64, 1e3 * (id * id) as f64], terms.properties(id))
        };
        let rows = |is_built| {
            let rows = edges.iter().filter(|edge| edge.is_built == is_built);
            let rows = rows.map(|Edge { ends: [from, to], cost, .. }| format!("s{from},s{to},{cost}\n"));
            format!("from,to,cost\n{}", rows.collect::<String>()).into_bytes()
        };
        let files = [layer(sites.iter().enumerate().map(town)), rows(false), rows(true)];
        let [towns, routes, existing] =
            files.each_ref().map(|bytes| Some(Source { name: "file", bytes }.into()));
        let file = Import { towns, routes, existing: Vec::from_iter(existing), ..Import::default() }
            .run(&Budget::unlimited())
            .unwrap()
            .file;
        let mut chain = Chain::new(file, optimum(&edges, &sites, true), format!("seed {seed}"), 1e-9);
        chain.assert_revenues(&sites);
        for _ in 0..7 {
            let ends @ [from, to] = edges.choose(dice).unwrap().ends;
            let mut own =
                Vec::from_iter(edges.iter_mut().filter(|edge| edge.ends == ends && !edge.is_banned));
            let (route, is_free) = (format!("s{to}:s{from}"), own.iter().all(|edge| !edge.is_forced));
            let change = match dice.random_range(0..6) {
                0 if is_free && !own.is_empty() => {
                    own.iter_mut().for_each(|edge| edge.is_banned = true);
                    json!({"ban": [route]})
                }
                1 if is_free && !own.is_empty() => {
                    own.iter_mut().min_by(|one, other| one.cost.total_cmp(&other.cost)).unwrap().is_forced =
                        true;
                    json!({"force": [route]})
                }
                2 if own.iter().any(|edge| !edge.is_built) => {
                    let cost = f64::from(dice.random_range(1..200)) / 4.0;
                    own.iter_mut().filter(|edge| !edge.is_built).for_each(|edge| edge.cost = cost);
                    json!({"tariff": [format!("{route}={cost}")]})
                }
                3 if multiply(&mut sites, 1.5) => json!({"revenue_factor": 1.5}),
                _ => {
                    sites[from] = Terms::random(dice, 60);
                    json!({"site": [format!("s{from}={}", sites[from].text())]})
                }
            };
            chain.change(change, optimum(&edges, &sites, true));
            chain.assert_revenues(&sites);
        }
    }
}

/// Two blocks, so large that each site has just one road within the longest drop.
const CORNERS: [Metres; 6] = [[0.0, 0.0], [3e3, 0.0], [6e3, 0.0], [0.0, 3e3], [3e3, 3e3], [6e3, 3e3]];
const ROADS: [[usize; 2]; 7] = [[0, 1], [1, 2], [3, 4], [4, 5], [0, 3], [1, 4], [2, 5]];
const CLASSES: [&str; 3] = ["street", "lane", "track"];
const SITES: usize = 4;

struct Blocks {
    classes: [usize; 7],
    /// Of each class, and then of drops. `None` forbids it.
    prices: [Option<f64>; 4],
    sites: [Terms; SITES],
    /// Each site's road, and the metres of its drop. No road has two.
    places: [(usize, f64); SITES],
    /// For the first half of each road.
    is_banned: [bool; 7],
}

/// So far along a road, and so many metres beside it.
fn beside(road: usize, share: f64, metres: f64) -> Metres {
    let [from, to] = ROADS[road].map(|corner| CORNERS[corner]);
    [0, 1].map(|axis| {
        from[axis] + share * (to[axis] - from[axis]) + if from[axis] == to[axis] { metres } else { 0.0 }
    })
}

fn place(at: Metres) -> String {
    format!("{},{}", degrees(at)[1], degrees(at)[0])
}

impl Blocks {
    fn optimum(&self) -> Option<f64> {
        let (mut edges, corner, middle) =
            (Vec::new(), |corner| SITES + corner, |road| SITES + CORNERS.len() + road);
        for (road, [from, to]) in ROADS.into_iter().enumerate() {
            let Some(price) = self.prices[self.classes[road]] else { continue };
            let (is_banned, edge) =
                (self.is_banned[road], |ends, cost| Edge { ends, cost, ..Edge::default() });
            match (0..SITES).find(|&site| self.places[site].0 == road && self.sites[site] != Terms::Skip) {
                None => edges.push(Edge { is_banned, ..edge([from, to].map(corner), 3e3 * price) }),
                Some(site) => edges.extend([
                    Edge { is_banned, ..edge([corner(from), middle(road)], 1500.0 * price) },
                    edge([corner(to), middle(road)], 1500.0 * price),
                    edge([site, middle(road)], self.places[site].1 * self.prices[3].unwrap()),
                ]),
            }
        }
        optimum(&edges, &self.sites, false)
    }

    fn import(&self) -> String {
        let road = |(road, class): (usize, usize)| {
            line(&[0.0, 0.5, 1.0].map(|share| beside(road, share, 0.0)), json!({"class": CLASSES[class]}))
        };
        let site = |id: usize| {
            point(beside(self.places[id].0, 0.5, self.places[id].1), self.sites[id].properties(id))
        };
        let (roads, sites) =
            (layer(self.classes.into_iter().enumerate().map(road)), layer((0..SITES).map(site)));
        let tariffs = Some("class,price\nstreet,1\nlane,1\ntrack,1\ndrop,1");
        Town { roads, sites, tariffs, ..Town::default() }.import(&Budget::unlimited()).unwrap().file
    }
}

#[test]
fn along_roads_each_difference_is_that_of_brute_force() {
    for seed in seeds(40) {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        let roads = rand::seq::index::sample(dice, 7, SITES);
        let mut map = Blocks {
            classes: std::array::from_fn(|road| (road + seed as usize * (road / 3)) % 3),
            prices: [Some(1.0); 4],
            sites: std::array::from_fn(
                |site| if site == 0 { Terms::Worth(9e3) } else { Terms::random(dice, 9000) },
            ),
            places: std::array::from_fn(|site| (roads.index(site), 10.0)),
            is_banned: [false; 7],
        };
        let mut chain = Chain::new(map.import(), map.optimum(), format!("seed {seed}"), 1.0);
        chain.assert_revenues(&map.sites);
        for _ in 0..6 {
            let (site, class, road) =
                (dice.random_range(0..SITES), dice.random_range(0..4), dice.random_range(0..7));
            let name = CLASSES.get(class).unwrap_or(&"drop");
            let change = match dice.random_range(0..7) {
                0 | 1 if class < 3 && map.prices[class].take().is_some() => {
                    json!({"tariff": [format!("{name}=never")]})
                }
                2 if map.prices[class].is_some() => {
                    let price = f64::from(dice.random_range(1..12)) / 4.0;
                    map.prices[class] = Some(price);
                    json!({"tariff": [format!("{name}={price}")]})
                }
                3 if multiply(&mut map.sites, 2.0) => json!({"revenue_factor": 2}),
                4 if map.places.iter().all(|place| place.0 != road) => {
                    map.places[site] = (road, dice.random_range(5..90).into());
                    json!({"site": [format!("s{site}@{}", place(beside(road, 0.5, map.places[site].1)))]})
                }
                _ => {
                    map.sites[site] = Terms::random(dice, 9000);
                    json!({"site": [format!("s{site}={}", map.sites[site].text())]})
                }
            };
            chain.change(change, map.optimum());
            chain.assert_revenues(&map.sites);
        }
        // Bans come last, as they must. A road on an island is no route.
        for road in (0..7).filter(|_| dice.random_bool(0.3)) {
            let change = json!({"ban": [place(beside(road, 0.45, 0.0))]});
            if !crate::town::variant(&chain.file, change.clone())
                .is_err_and(|fault| fault.contains("no route is near"))
            {
                map.is_banned[road] = true;
                chain.change(change, map.optimum());
            }
        }
    }
}
