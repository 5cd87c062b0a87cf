//! What holds of any street map, with and without a reach, tariffs, barriers, areas and an exchange.

use crate::files::{self, Road};
use crate::town::{Metres, Solved, Town, degrees_from, feature, layer};
use gridwise_maps::{Budget, Rules};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;

const SEEDS: u64 = 96;
const HOME: [f64; 2] = [9.0, 48.0];
const TARIFFS: &str = "class,crosses,price\nlane,,1\nstreet,,2.5\npath,,0.5\ndrop,,3\ndrop,yes,never";
const WGS_84: &str = r#"GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137.0,298.257223563]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]"#;

/// In metres.
#[derive(Clone)]
struct Map {
    /// Its bits say which options are on.
    seed: u64,
    roads: Vec<Road>,
    cables: Vec<Vec<Metres>>,
    sites: Vec<(Metres, Option<u32>)>,
    river: Vec<Metres>,
    pond: Vec<Metres>,
}

fn place(dice: &mut Pcg64Mcg) -> Metres {
    [(); 2].map(|()| dice.random_range(-170.0..170.0))
}

impl Map {
    /// Bent streets round nine blocks, some of them missing, and a scrap of road.
    fn draw(seed: u64) -> (Self, Pcg64Mcg) {
        let (mut dice, mut roads) = (Pcg64Mcg::seed_from_u64(seed), Vec::new());
        for step in 0..24 {
            let [along, across] = [step / 2 % 3, step / 6].map(|blocks| f64::from(blocks) * 100.0 - 150.0);
            let bend = [along + 50.0, across + dice.random_range(-15.0..15.0)];
            let polyline = [[along, across], bend, [along + 100.0, across]]
                .map(|[x, y]| [[x, y], [y, x]][step as usize % 2]);
            if step % 2 == 0 || along != -50.0 || across.abs() > 100.0 || dice.random_bool(0.5) {
                roads.push((["lane", "street"][dice.random_range(0..2)], polyline.to_vec()));
            }
        }
        let [[x, y], [west, south]] = [(); 2].map(|()| place(&mut dice));
        roads.push(("lane", vec![[x, y], [x + 9.0, y + 4.0]]));
        let pond =
            [[0.0, 0.0], [60.0, 5.0], [45.0, 50.0], [0.0, 0.0]].map(|[x, y]| [west + x, south + y]).into();
        let sites = (0..6).map(|id| (place(&mut dice), (id > 2).then(|| dice.random_range(0..400))));
        let (sites, river) = (sites.collect(), vec![place(&mut dice), place(&mut dice), place(&mut dice)]);
        (Self { seed, roads, cables: Vec::new(), sites, river, pond }, dice)
    }

    fn has(&self, bit: u32) -> bool {
        self.seed >> bit & 1 == 1
    }

    fn roads_at(&self, origin: [f64; 2]) -> Vec<Road> {
        let road = |(class, polyline): &Road| {
            (*class, polyline.iter().map(|&at| degrees_from(origin, at)).collect())
        };
        self.roads.iter().map(road).collect()
    }

    fn town_at(&self, origin: [f64; 2]) -> Town {
        let degrees =
            |polyline: &[Metres]| json!(Vec::from_iter(polyline.iter().map(|&at| degrees_from(origin, at))));
        let line = |polyline: &Vec<Metres>| feature("LineString", degrees(polyline), json!({}));
        let road =
            |(class, polyline): &Road| feature("LineString", degrees(polyline), json!({"class": class}));
        let site = |(id, &(at, revenue)): (usize, &(Metres, Option<u32>))| {
            feature(
                "Point",
                degrees(&[at])[0].clone(),
                json!({"revenue": revenue, "source": id == 0 && self.has(4)}),
            )
        };
        Town {
            roads: layer(self.roads.iter().map(road)),
            sites: layer(self.sites.iter().enumerate().map(site)),
            existing: Some(layer(self.cables.iter().map(line))),
            rules: Rules { reach: self.has(0).then_some(25.0), ..Rules::default() },
            tariffs: self.has(1).then_some(TARIFFS),
            barriers: self.has(2).then(|| layer([line(&self.river)])),
            avoid: self.has(3).then(|| layer([feature("Polygon", json!([degrees(&self.pond)]), json!({}))])),
            ..Town::default().all_roads()
        }
    }

    /// `None` if the exchange lies in the pond.
    fn plan(&self) -> Option<Solved> {
        plan(&self.town_at(HOME))
    }
}

fn plan(town: &Town) -> Option<Solved> {
    match town.import(&Budget::unlimited()) {
        Ok(imported) => Some(Solved::new(imported.file)),
        Err(fault) if fault.contains("the exchange") => None,
        Err(fault) => panic!("{fault}"),
    }
}

fn left_out(plan: &Solved) -> usize {
    plan.those("status", "left_out").len()
}

/// A site that gains a way in may well make the plan dearer. None may lose one.
#[track_caller]
fn assert_no_dearer(seed: u64, less: Option<Solved>, more: Option<Solved>) {
    let Some(less) = less else { return };
    let more = more.unwrap();
    assert!(left_out(&more) <= left_out(&less), "seed {seed}");
    assert!(
        left_out(&more) < left_out(&less) || more.cost <= less.cost + 0.2,
        "seed {seed}: {} to {}",
        less.cost,
        more.cost
    );
}

#[test]
fn one_more_existing_cable_never_raises_the_optimum() {
    for seed in 0..SEEDS {
        let (mut map, mut dice) = Map::draw(seed);
        for _ in 0..2 {
            let before = map.plan();
            map.cables.push(vec![place(&mut dice), place(&mut dice), place(&mut dice)]);
            assert_no_dearer(seed, before, map.plan());
        }
    }
}

/// A site has drops only to its nearest roads, and none if a road is in reach. So one that is new must take no such place:
/// it has a price of its own, there are drops enough, and it keeps away from the sites.
#[test]
fn one_more_road_never_raises_the_optimum() {
    for seed in 0..SEEDS {
        let (mut map, mut dice) = Map::draw(seed);
        let with_all_drops = |map: &Map| {
            let town = map.town_at(HOME);
            plan(&Town {
                rules: Rules { drops: 20, longest_drop: 100.0, ..town.rules },
                tariffs: Some(TARIFFS),
                ..town
            })
        };
        let before = with_all_drops(&map);
        let ends = [(); 2].map(|()| map.roads[dice.random_range(0..map.roads.len())].1[0]);
        let distance = |at: Metres| {
            geo::Distance::distance(&geo::Euclidean, &geo::Point::from(at), &geo::Line::new(ends[0], ends[1]))
        };
        if !map.has(0) || map.sites.iter().all(|site| distance(site.0) > 26.0) {
            map.roads.push(("path", ends.into()));
            assert_no_dearer(seed, before, with_all_drops(&map));
        }
    }
}

/// With the usual rules, and any road at all. It may take the place of a site's other drops, and then nothing is proved.
#[test]
fn to_forbid_one_more_road_gives_the_map_without_it_and_no_proved_saving() {
    let mut savings = 0;
    for seed in 0..SEEDS {
        let (mut map, mut dice) = Map::draw(seed);
        let Some(without) = map.plan() else { continue };
        let ends = [(); 2].map(|()| map.roads[dice.random_range(0..map.roads.len())].1[1]);
        map.roads.push(("path", vec![ends[0], place(&mut dice), ends[1]]));
        let Some(with) = map.plan().filter(|with| left_out(with) == left_out(&without)) else { continue };
        let closed = with.what_if(json!({"tariff": ["path=never"]}));
        closed.assert_costs(without.cost);
        let is_saving = closed.cost < with.cost - 0.2;
        let difference = json!(closed.drawing().figures().difference_from(&with.drawing().figures()));
        assert!(difference["proved"] != is_saving, "seed {seed}: {difference}");
        savings += usize::from(is_saving);
    }
    assert!(savings > 0);
}

#[test]
fn a_plan_that_is_built_costs_nothing_more_and_every_site_is_accounted_for() {
    for seed in 0..SEEDS {
        let (mut map, _) = Map::draw(seed);
        map.sites.iter_mut().for_each(|site| site.1 = None);
        let Some(built) = map.plan() else { continue };
        assert_eq!(built.those("status", "served").len() + built.found("unreachable").len(), map.sites.len());
        let existing = Some(if seed % 3 == 0 { built.geojson } else { built.geopackage });
        let cost = plan(&Town { existing, ..map.town_at(HOME) }).unwrap().cost;
        assert!(cost == 0.0, "seed {seed}: {cost}");
    }
}

#[test]
fn a_map_costs_the_same_in_each_format() {
    for seed in (0..SEEDS).step_by(3) {
        let (map, mut nodes) = (Map::draw(seed).0, Vec::new());
        let roads = map.roads_at(HOME);
        let mut node = |at: &[f64; 2]| {
            nodes.iter().position(|own| own == at).unwrap_or_else(|| {
                nodes.push(*at);
                nodes.len() - 1
            })
        };
        let ways = Vec::from_iter(
            roads.iter().map(|(class, all)| (all.iter().map(&mut node).collect(), vec![["highway", *class]])),
        );
        let formats = [
            files::geopackage(&roads, 4326),
            files::zipped_shapefile(&roads, WGS_84),
            files::extract(&nodes, &ways, "DenseNodes"),
        ];
        let cost = map.plan().map_or(0.0, |plan| plan.cost);
        for roads in formats {
            plan(&Town { roads, ..map.town_at(HOME) }).iter().for_each(|plan| plan.assert_costs(cost));
        }
    }
}

#[test]
fn a_map_costs_the_same_at_each_place_on_earth() {
    for seed in 0..SEEDS {
        let (mut map, mut dice) = Map::draw(seed);
        map.cables.push(vec![place(&mut dice), place(&mut dice)]);
        let origin =
            [[180.0, -16.8], [-179.9995, 65.0], [0.0, 0.0], [-70.0, -53.0], [15.6, 78.2]][seed as usize % 5];
        let [home, away] =
            [HOME, origin].map(|origin| plan(&map.town_at(origin)).map_or(0.0, |plan| plan.cost));
        assert!((home - away).abs() < 0.5, "seed {seed}: {home} and {away}");
    }
}
