//! Small random maps with all that makes ties: duct in the roads, flats, a reach, fees and an earlier plan.

use crate::town::{Metres, Solved, Town, area, degrees, layer, line, lines, point};
use gridwise_maps::Rules;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};

const TARIFFS: [&str; 4] = [
    "class,price\ntrack,3\ndrop,6\n*,10",
    "class,price\nconnection,400\ntrack,4.5\ndrop,20\n*,10",
    "class,status,price\nexisting,inactive,1.5\nexisting,,0\ndrop,,6\n*,,10",
    "class,kind,price\npremise,,55.5\nexisting,duct,2\nexisting,,0\ndrop,,20\n*,,10",
];

/// The seeds from here on have duct off the roads too.
pub const WITH_FIELDS: u64 = 1_000_000_000;

/// Moves two sites, which may be exchanges, onto ducts of their own or beside them, and gives them neighbours.
fn cross_the_fields(dice: &mut Pcg64Mcg, corners: &[Metres], sites: &mut Vec<Value>, ducts: &mut Vec<Value>) {
    for number in 0..2 {
        let (from, at) = (*corners.choose(dice).unwrap(), [(); 2].map(|()| dice.random_range(-90.0..370.0)));
        let beyond = *[1.0, 1.3].choose(dice).unwrap();
        let to = [0, 1].map(|axis| from[axis] + beyond * (at[axis] - from[axis]));
        ducts.push(line(
            &[from, to],
            json!({"kind": "duct", "status": (["inactive", "active"].choose(dice))}),
        ));
        let mut near = |most: f64| at.map(|own| own + most * dice.random_range(-1.0..1.0));
        let [beside, neighbour] = [near(8.0), near(30.0)];
        sites[number] =
            point(if dice.random_bool(0.7) { at } else { beside }, sites[number]["properties"].take());
        sites.push(site(&format!("n{number}"), neighbour));
    }
}

pub fn village(seed: u64) -> Town {
    let dice = &mut Pcg64Mcg::seed_from_u64(seed);
    let corners: Vec<Metres> = (0..9)
        .map(|at| [at % 3, at / 3].map(|blocks| f64::from(130 * blocks + dice.random_range(-25..25))))
        .collect();
    let (mut roads, mut ducts) = (Vec::new(), Vec::new());
    let ducted = [0.0, 0.3, 0.8][dice.random_range(0..3)];
    for (from, to) in (0..6).flat_map(|at| [(at, at + 3), (at + at / 2, at + at / 2 + 1)]) {
        let (from, to) = (corners[from], corners[to]);
        let bend = [0, 1].map(|axis| from[axis].midpoint(to[axis]) + dice.random_range(-20.0..20.0));
        let polyline = if dice.random_bool(0.3) { vec![from, bend, to] } else { vec![from, to] };
        roads.push(line(&polyline, json!({"highway": (["residential", "track"].choose(dice))})));
        if dice.random_bool(ducted) {
            ducts.push(line(
                &polyline,
                json!({"kind": "duct", "status": (["inactive", "active"].choose(dice))}),
            ));
        }
    }
    let (exchanges, optional) = (*[0, 1, 1, 2].choose(dice).unwrap(), *[0.0, 0.7, 1.0].choose(dice).unwrap());
    let (mut at, mut wall) = ([0.0; 2], 0.0);
    let mut sites = Vec::from_iter((0..dice.random_range(4..9)).map(|number| {
        if number == 0 || dice.random_bool(0.8) {
            at = [(); 2].map(|()| f64::from(dice.random_range(-50..330)));
            at = if dice.random_bool(0.15) { corners[dice.random_range(0..9)] } else { at };
            wall = [0.0, 0.0, 9.0][dice.random_range(0..3)];
        }
        let terms = json!({
            "id": format!("s{number}"),
            "source": number < exchanges,
            "revenue": dice.random_bool(optional).then(|| [300, 1500, 4000, 9000].choose(dice)),
            "premises": ([0, 1, 1, 3].choose(dice)),
        });
        if wall > 0.0 { area(at, at.map(|at| at + wall), terms) } else { point(at, terms) }
    }));
    if seed >= WITH_FIELDS {
        cross_the_fields(dice, &corners, &mut sites, &mut ducts);
    }
    let reach = *[None, None, Some(30.5), Some(70.5)].choose(dice).unwrap();
    let town = Town {
        roads: layer(roads),
        sites: layer(sites.clone()),
        tariffs: TARIFFS.choose(dice).copied(),
        existing: Some(layer(ducts)),
        rules: Rules { reach, transit: dice.random_bool(0.2), ..Rules::default() },
        ..Town::default()
    }
    .whole();
    let earlier = || Town { sites: layer(sites[..3].to_vec()), ..town.clone() }.plan().geopackage;
    Town { more_existing: dice.random_bool(0.3).then(earlier), ..town }
}

/// So many and a quarter more with fields, each with its seed and its best plan. `GRIDWISE_TEST_SEEDS=0..5000` asks for others.
pub fn villages(count: u64) -> impl Iterator<Item = (u64, Town, Solved)> {
    let asked = std::env::var("GRIDWISE_TEST_SEEDS").ok().map(|asked| {
        let (first, end) = asked.split_once("..").unwrap();
        [first.parse().unwrap()..end.parse().unwrap(), 0..0]
    });
    asked.unwrap_or([0..count, WITH_FIELDS..WITH_FIELDS + count / 4]).into_iter().flatten().map(planned)
}

pub fn planned(seed: u64) -> (u64, Town, Solved) {
    let town = village(seed);
    let plan = town.plan();
    (seed, town, plan)
}

/// A kilometre of street, with the exchange `x` at its west end.
pub fn street(tariffs: &'static str, sites: impl IntoIterator<Item = Value>) -> Town {
    Town {
        roads: lines(&[&[[0.0, 0.0], [1000.0, 0.0]]]),
        sites: layer([point([0.0, 0.0], json!({"id": "x", "source": 1}))].into_iter().chain(sites)),
        tariffs: Some(tariffs),
        ..Town::default()
    }
}

pub fn site(id: &str, at: Metres) -> Value {
    point(at, json!({"id": id}))
}

/// Each with its properties.
pub fn cables(plan: &Solved) -> Vec<(Vec<[f64; 2]>, &Value)> {
    let all = plan.map["features"].as_array().unwrap().iter();
    all.filter(|each| each["properties"]["kind"] == "cable")
        .map(|each| {
            (serde_json::from_value(each["geometry"]["coordinates"].clone()).unwrap(), &each["properties"])
        })
        .collect()
}

/// As `what-if` takes a line, or a place.
pub fn course(polyline: &[[f64; 2]]) -> String {
    Vec::from_iter(polyline.iter().map(|[longitude, latitude]| format!("{latitude},{longitude}"))).join(";")
}

pub fn place(at: Metres) -> String {
    course(&[degrees(at)])
}

pub fn number(row: &Value, name: &str) -> f64 {
    row[name].as_f64().unwrap_or_else(|| panic!("{row} has no {name}"))
}
