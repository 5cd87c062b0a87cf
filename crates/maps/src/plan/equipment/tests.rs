//! The dynamic program against a search of every premise's choice of a joint, and of every way to fill the cabinets there.

use super::placing::{self, Joint};
use super::prices::Prices;
use super::wiring;
use crate::plan::catalogue::{Catalogue, Kind, Model};
use rand::{Rng, SeedableRng};

/// The cost of so many premises at one joint, and the splitters that they take.
fn fillings(catalogue: &Catalogue, premises: usize, room: usize, fibre: f64) -> f64 {
    let with = |(_, own): (usize, &Model)| {
        let (price, capacity) = (own.price().float(), own.capacity as usize);
        // One more splitter in the open cabinet, or one more cabinet.
        match own.kind {
            Kind::Splitter if room > 0 => {
                let taken = capacity.min(room).min(premises);
                price + fibre + fillings(catalogue, premises - taken, room - taken, fibre)
            }
            Kind::Cabinet if room == 0 => {
                let rooms =
                    (1..=capacity.min(premises)).map(|room| fillings(catalogue, premises, room, fibre));
                price + rooms.fold(f64::INFINITY, f64::min)
            }
            _ => f64::INFINITY,
        }
    };
    if premises == 0 { 0.0 } else { catalogue.0.iter().enumerate().map(with).fold(f64::INFINITY, f64::min) }
}

/// Of the cables, if so many premises are served at each joint.
fn cables(catalogue: &Catalogue, joints: &[Joint], served: &[usize]) -> f64 {
    let price = |kind, fibres: i64| {
        let fitting = catalogue.of(kind).filter(|(_, own)| i64::from(own.capacity) >= fibres);
        fitting.map(|(_, own)| own.price().float()).fold(f64::INFINITY, f64::min)
    };
    let mut beyond =
        Vec::from_iter(joints.iter().zip(served).map(|(own, &served)| [own.premises as i64, served as i64]));
    let mut cost = 0.0;
    for (number, joint) in joints.iter().enumerate().rev() {
        let [premises, served] = beyond[number];
        let metre = if premises > served { price(Kind::Cable, premises - served) } else { 0.0 };
        match joint.parent {
            Some(parent) if premises >= served && metre.is_finite() => {
                beyond[parent] = [beyond[parent][0] + premises, beyond[parent][1] + served];
                cost += joint.metres * (metre + if served > 0 { price(Kind::Feeder, 0) } else { 0.0 });
            }
            None if premises == served => {}
            _ => return f64::INFINITY,
        }
    }
    cost
}

fn least(served: &mut Vec<usize>, left: usize, count: usize, cost: &dyn Fn(&[usize]) -> f64) -> f64 {
    if served.len() == count {
        return if left == 0 { cost(served) } else { f64::INFINITY };
    }
    let with = |here| {
        served.push(here);
        (least(served, left - here, count, cost), served.pop()).0
    };
    (0..=left).map(with).fold(f64::INFINITY, f64::min)
}

#[test]
fn it_finds_what_brute_force_does() {
    for seed in 0..400 {
        let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let mut models = Vec::new();
        for (kind, sizes, dearest) in [(Kind::Cabinet, 6, 40), (Kind::Splitter, 4, 9), (Kind::Cable, 6, 9)] {
            for _ in 0..dice.random_range(1..3) {
                models.push(Model::new(kind, dice.random_range(1..=sizes), dice.random_range(0..dearest)));
            }
        }
        for kind in [Kind::Feeder, Kind::FeederFibre] {
            models.extend(dice.random_bool(0.7).then(|| Model::new(kind, 0, dice.random_range(0..4))));
        }
        let (catalogue, mut left) = (Catalogue::with_feeder(models), 7);
        let joints = Vec::from_iter((0..dice.random_range(1..7)).map(|number| {
            let premises = dice.random_range(0..4).min(left);
            left -= premises;
            let parent = (number > 0 && dice.random_bool(0.95)).then(|| dice.random_range(0..number));
            Joint { parent, metres: dice.random_range(0..9).into(), premises }
        }));
        let (prices, depths) = (Prices::of(&catalogue), placing::depths(&joints));
        let fibre = |joint: usize| prices.feeder_fibre.price * depths[joint];
        let at =
            |joint| Vec::from_iter((0..=7 - left).map(|count| fillings(&catalogue, count, 0, fibre(joint))));
        let at = Vec::from_iter((0..joints.len()).map(at));
        let cost = |served: &[usize]| {
            cables(&catalogue, &joints, served)
                + served.iter().zip(&at).map(|(&count, own)| own[count]).sum::<f64>()
        };
        let best = least(&mut Vec::new(), 7 - left, joints.len(), &cost);

        let (cabinets, mut served, mut found) =
            (placing::place(&joints, &prices), vec![0; joints.len()], 0.0);
        for own in &cabinets {
            let splitters = prices.splitters_for(own.premises, depths[own.joint]);
            let ways: u32 = splitters.iter().map(|&model| catalogue.0[model].capacity).sum();
            assert!(own.premises as u32 <= ways.min(catalogue.0[own.model].capacity), "seed {seed}");
            served[own.joint] += own.premises;
            found += splitters
                .iter()
                .chain([&own.model])
                .map(|&model| catalogue.0[model].price().float())
                .sum::<f64>();
            found += splitters.len() as f64 * fibre(own.joint);
        }
        found += cables(&catalogue, &joints, &served);
        assert!(best.is_finite() && (found - best).abs() < 1e-6, "seed {seed}: {found} for {best}");

        let stops = Vec::from_iter(
            (0..joints.len()).map(|own| [own, own, joints[own].premises]).filter(|own| own[2] > 0),
        );
        let pairs = wiring::of(&joints, &stops, &cabinets);
        let is_on_its_way = |&(stop, cabinet): &(usize, usize)| {
            std::iter::successors(Some(stop), |&own| joints[own].parent)
                .any(|own| own == cabinets[cabinet].joint)
        };
        assert!(pairs.iter().all(is_on_its_way), "seed {seed}");
        assert!(stops.iter().all(|stop| pairs.iter().any(|pair| pair.0 == stop[1])), "seed {seed}");
    }
}
