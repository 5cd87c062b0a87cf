//! Whatever the checker passes must be true, whoever wrote it.

use crate::common::{certify, check, seeds};
use crate::maps::{Kind, Map};
use proof::format::{Record, RouteCut, RouteNode, RouteRecord};
use proof::{frame, routes};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Random cuts, and prices that climb towards the highest bound that those allow.
#[test]
fn no_cuts_and_prices_give_a_bound_above_the_optimum() {
    let (mut passed, mut refused, mut reached) = (0, 0, 0);
    for seed in seeds(0..150) {
        let (map, random) = (Map::tiny(seed), &mut Pcg64Mcg::seed_from_u64(!seed));
        let Some(optimum) = map.optimum().filter(|&cost| cost < 1 << 20) else { continue };
        let file = proof::Instance::parse(map.text().as_bytes()).unwrap();
        let (network, arcs) = (file.routes().unwrap(), 2 * map.edges.len() as u32);
        let mut cuts = Vec::new();
        for site in (0..60).map(|index| index % map.places.len() as u32) {
            // Each is lightened for as long as it passes.
            let margin = random.random_range(1..7);
            let mut cut = RouteCut { site, margin, weights: (0..arcs).map(|arc| (arc, margin)).collect() };
            for _ in 0..4 * arcs {
                let mut lighter = cut.clone();
                let weight = &mut lighter.weights[random.random_range(0..arcs as usize)].1;
                *weight = random.random_range(0..=*weight / 2);
                match routes::pass(network, lighter.clone()) {
                    Ok(_) => (cut, passed) = (lighter, passed + 1),
                    Err(_) => refused += 1,
                }
            }
            cuts.extend(routes::pass(network, cut));
        }
        let prices = |count| Vec::from_iter((0..count).map(|index| (index, 0)));
        let mut node =
            RouteNode { code: Vec::new(), shift: 4, feeds: prices(arcs), cuts: prices(cuts.len() as u32) };
        let (cuts, mut highest) = (Vec::from_iter(&cuts), 0);
        for _ in 0..1500 {
            let mut next = node.clone();
            let index = random.random_range(0..next.feeds.len() + next.cuts.len());
            let price = &mut next.feeds.iter_mut().chain(&mut next.cuts).nth(index).unwrap().1;
            *price = price.saturating_add_signed(16 * random.random_range(-2..4));
            let bound = routes::bound(network, &next, &cuts).unwrap();
            assert!(bound <= optimum, "seed {seed}: {bound} is above {optimum}");
            if bound >= highest && bound > 0 {
                (node, highest) = (next, bound);
            }
        }
        reached += usize::from(highest == optimum);
    }
    assert!(
        passed > 1000 && refused > 1000 && reached >= 10,
        "{passed} passed, {refused} refused, {reached} reached"
    );
}

#[test]
fn the_plain_optimum_is_refused_where_it_breaks_the_rule() {
    let map = Map::town(0, 7);
    let mut loose = map.clone();
    loose.places.iter_mut().for_each(|place| place.limit = 1 << 30);
    let plain = certify(&loose, 1);
    let (plan, cost) = plain.optimum.clone().unwrap();
    assert_eq!((plain.needed_route_cuts(), map.cost_of(&plan)), (false, None));
    assert_eq!(check(&loose, &plan, cost, Some(&plain.certificate)), Ok(()));
    assert!(check(&map, &plan, cost, None).unwrap_err().0.contains("is over its limit"));
}

#[test]
fn a_certificate_with_a_flaw_is_refused() {
    let searched = (0..).map(|seed| Map::town(2 * seed, 9)).map(|map| (certify(&map, 1), map));
    let (solved, map) = searched.into_iter().find(|(solved, _)| solved.nodes > 1).unwrap();
    let (records, (plan, cost)) = (solved.records(), solved.optimum.unwrap());
    let checked = |map: &Map, flaw: &dyn Fn(&mut Record)| {
        let mut records = records.clone();
        if let Record::Claim(claim) = &mut records[0] {
            claim.file_hash = proof::Instance::parse(map.text().as_bytes()).unwrap().hash();
        }
        records.iter_mut().for_each(flaw);
        let bytes = records.iter().flat_map(|record| frame::encode(record).unwrap());
        check(map, &plan, cost, Some(&Vec::from_iter(frame::MAGIC.iter().copied().chain(bytes))))
    };
    let refusal = |flaw: &dyn Fn(&mut Vec<RouteCut>, &mut Vec<RouteNode>)| {
        let flaw = |record: &mut Record| {
            if let Record::Routes(RouteRecord::Nodes { cuts, nodes }) = record {
                flaw(cuts, nodes)
            }
        };
        checked(&map, &flaw).unwrap_err().0
    };
    assert_eq!(checked(&map, &|_| {}), Ok(()));
    assert!(refusal(&|_, nodes| nodes.retain(|node| !node.code[0].1)).contains("no fragment refutes"));
    assert!(refusal(&|_, nodes| nodes[0].code.clear()).contains("its prices show only"));
    assert!(refusal(&|cuts, _| cuts[0].weights.clear()).contains("a short route avoids a cut"));
    assert!(refusal(&|cuts, _| cuts.clear()).contains("has not been passed"));
    assert!(refusal(&|_, nodes| nodes[0].shift = 200).contains("too fine"));
    let root = map.places.iter().position(|place| place.kind == Kind::Root).unwrap() as u32;
    assert!(refusal(&|cuts, _| cuts[0].site = root).contains("is a root"));
    let mut loose = map.clone();
    loose.places.iter_mut().for_each(|place| place.limit *= 2);
    assert!(checked(&loose, &|_| {}).is_err(), "cuts for one limit have proved another");
}
