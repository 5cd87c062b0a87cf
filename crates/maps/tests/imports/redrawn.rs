//! A map's optimum rests on its shape and its prices, and not on the features that it is drawn as.

use crate::town::{Metres, Town, area, layer, line, lines, point};
use gridwise_maps::Rules;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;

const TARIFFS: &str = "class,crosses,price\nlane,,1\nstreet,,2.5\nspan,,1\ndrop,,2\ndrop,yes,never";
/// Each piece is priced to 0.01, and a drop within 2 cm of a cut ends there.
const ROUNDING: f64 = 0.15;

type Line = (&'static str, Vec<Metres>);

/// On a grid of 10 m, so that many distances tie.
fn place(dice: &mut Pcg64Mcg) -> Metres {
    [(); 2].map(|()| f64::from(dice.random_range(-3..33)) * 10.0)
}

/// Streets round nine blocks, with bends, bridges and gaps, a hook and a loop inside them, and a ring that meets nothing.
fn roads(dice: &mut Pcg64Mcg) -> Vec<Line> {
    let mut roads = Vec::new();
    for step in 0..24 {
        let [along, across] = [step / 2 % 3, step / 6].map(|blocks| f64::from(blocks) * 100.0);
        let bend = [along + 50.0, across + [0.0, 0.0, 12.0, -14.0][dice.random_range(0..4)]];
        let end = along + if dice.random_bool(0.25) { 96.0 } else { 100.0 };
        let polyline =
            [[along, across], bend, [end, across]].map(|[x, y]| [[x, y], [y, x]][step as usize % 2]);
        roads.push((
            ["lane", "lane", "lane", "street", "street", "span"][dice.random_range(0..6)],
            polyline.into(),
        ));
    }
    let hook = vec![[100.0, 100.0], [130.0, 130.0], [170.0, 130.0], [170.0, 170.0], [130.0, 170.0]];
    let noose = vec![[200.0, 200.0], [270.0, 230.0], [270.0, 270.0], [230.0, 270.0], [200.0, 200.0]];
    let ring = vec![[30.0, 30.0], [70.0, 30.0], [70.0, 70.0], [30.0, 70.0], [30.0, 30.0]];
    roads.extend([("street", hook), ("lane", noose), ("lane", ring)]);
    roads
}

/// The same lines, merged, with more points, cut, turned and shuffled. A line that ends on another is joined to it, so no
/// point is added where one of `all` crosses.
fn redraw(lines: &[Line], all: &[Line], adds_points: bool, dice: &mut Pcg64Mcg) -> Vec<Line> {
    let is_clear = |at: Metres| {
        let legs = all.iter().flat_map(|line| line.1.windows(2)).map(|leg| geo::Line::new(leg[0], leg[1]));
        legs.filter(|leg| geo::Distance::distance(&geo::Euclidean, &geo::Point::from(at), leg) < 1.0).count()
            == 1
    };
    let (mut merged, mut parts) = (Vec::<Line>::new(), Vec::new());
    for (class, polyline) in lines {
        match merged.iter_mut().find(|other| other.0 == *class && other.1.last() == polyline.first()) {
            Some(other) => other.1.extend(&polyline[1..]),
            None => merged.push((class, polyline.clone())),
        }
    }
    let chance = [0.0, 0.3, 1.0][dice.random_range(0..3)];
    for (class, polyline) in merged {
        let mut part = vec![polyline[0]];
        for leg in polyline.windows(2) {
            let shares = [0.0, 0.3, 0.6].map(|least| least + dice.random_range(0.05..0.3));
            let added =
                shares.map(|share| [0, 1].map(|axis| leg[0][axis] + share * (leg[1][axis] - leg[0][axis])));
            for at in added.into_iter().filter(|&at| adds_points && is_clear(at)).chain([leg[1]]) {
                part.push(at);
                if dice.random_bool(chance) {
                    parts.push((class, std::mem::replace(&mut part, vec![at])));
                }
            }
        }
        parts.extend((part.len() > 1).then_some((class, part)));
    }
    parts.iter_mut().filter(|_| dice.random()).for_each(|part| part.1.reverse());
    parts.shuffle(dice);
    parts
}

fn drawn(lines: &[Line]) -> Vec<u8> {
    layer(lines.iter().map(|(class, all)| line(all, json!({"class": class, "bridge": *class == "span"}))))
}

/// All but its lines.
fn town(dice: &mut Pcg64Mcg) -> Town {
    let mut sites = vec![point([-40.0, -40.0], json!({"source": dice.random_bool(0.5)}))];
    for _ in 0..4 {
        let ([x, y], width) = (place(dice), [6.0, 46.0][dice.random_range(0..2)]);
        sites.push(area([x + 2.0, y + 2.0], [x + 2.0 + width, y + 8.0], json!({})));
        sites.push(point(place(dice), json!({})));
    }
    let [x, y] = place(dice);
    let river = [(); 3].map(|()| place(dice).map(|metres| metres + dice.random_range(1.0..9.0)));
    Town {
        sites: layer(sites),
        tariffs: dice.random_bool(0.7).then_some(TARIFFS),
        barriers: dice.random_bool(0.5).then(|| lines(&[&river])),
        avoid: dice
            .random_bool(0.3)
            .then(|| layer([area([x + 3.0, y + 3.0], [x + 37.0, y + 27.0], json!({}))])),
        rules: Rules {
            drops: dice.random_range(1..4),
            reach: dice.random_bool(0.3).then_some(23.0),
            snap: [0.0, 7.0][dice.random_range(0..2)],
            transit: dice.random_bool(0.2),
            ..Rules::default()
        },
        ..Town::default().all_roads()
    }
}

#[test]
fn a_map_costs_the_same_however_its_lines_are_drawn() {
    let mut faults = Vec::new();
    for seed in 0..300 {
        let dice = &mut Pcg64Mcg::seed_from_u64(seed);
        let (town, roads) = (town(dice), roads(dice));
        let mut bend = || place(dice).map(|metres| metres + dice.random_range(1.0..9.0));
        let cables = Vec::from_iter((0..seed % 3).map(|_| ("duct", vec![bend(), bend(), bend()])));
        let all = [&roads[..], &cables].concat();
        let costs = |roads: &[Line], cables: &[Line]| {
            let plan = Town { roads: drawn(roads), existing: Some(drawn(cables)), ..town.clone() }.plan();
            let varied = (seed % 4 == 0).then(|| plan.what_if(json!({"tariff": ["street=1"]})).cost);
            [plan.cost, varied.unwrap_or(0.0)]
        };
        let others = match seed % 5 {
            // Once for each direction of the traffic.
            0 => [(); 2].map(|()| redraw(&roads, &all, false, dice)).concat(),
            _ => redraw(&roads, &all, true, dice),
        };
        let [before, after] = [costs(&roads, &cables), costs(&others, &redraw(&cables, &all, true, dice))];
        let differs = (0..2).any(|which| (before[which] - after[which]).abs() > ROUNDING);
        faults.extend(differs.then_some((seed, before, after)));
    }
    assert!(faults.is_empty(), "{faults:?}");
}
