//! Where lines share a position, and do not meet.

use super::joined::Line;
use crate::earth::{Plane, key};
use crate::hashing::{HashMap, HashSet};
use std::collections::BTreeMap;
use std::f64::consts::TAU;

/// Two arms whose bearings differ by no more, in radians, may run one above the other.
const SAME_BEARING: f64 = 0.05;
/// Arms that are further apart are one way that runs on.
const WIDEST_FORK: f64 = TAU / 3.0;

/// The bearing of each, by the position that it leads to.
type Arms = BTreeMap<[u64; 2], f64>;

/// Where a level other than the ground crosses another at a position. Some layers have a vertex at
/// every crossing, bridges included. Lines that lie on one another are one arm.
pub fn flyovers<'a>(lines: impl Iterator<Item = &'a Line> + Clone) -> HashSet<([u64; 2], i8)> {
    let raised = lines.clone().filter(|line| line.level != 0).flat_map(|line| &line.positions);
    let mut arms: HashMap<_, BTreeMap<i8, Arms>> = raised.map(|&at| (key(at), BTreeMap::new())).collect();
    for line in lines {
        let legs = (1..line.positions.len()).filter(|&end| line.positions[end - 1] != line.positions[end]);
        let legs = legs.flat_map(|end| [[end - 1, end], [end, end - 1]]);
        for leg in legs.filter(|&[from, _]| line.is_noded.get(from) != Some(&true)) {
            let [from, to] = leg.map(|index| line.positions[index]);
            arms.entry(key(from)).and_modify(|arms| {
                let flat = Plane::at(from).flat(to);
                arms.entry(line.level).or_default().insert(key(to), flat.x.atan2(flat.y));
            });
        }
    }
    let mut apart = HashSet::default();
    for (at, mut levels) in arms {
        levels.retain(|_, arms| arms.len() > 1);
        let passes =
            |level: &&i8| levels.iter().any(|(other, arms)| other != *level && cross(&levels[level], arms));
        apart.extend(levels.keys().filter(|&&level| level != 0).filter(passes).map(|&level| (at, level)));
    }
    apart
}

/// Arms that lie close together, and all between the same two of the others, pass over nothing: they fork there.
fn cross(own: &Arms, others: &Arms) -> bool {
    let first = own.values().next().copied().unwrap_or_default();
    let turn = |bearing: &f64| (bearing - first).rem_euclid(TAU);
    let (least, most) =
        others.values().map(turn).fold((TAU, 0.0), |(least, most), own| (own.min(least), own.max(most)));
    let barred = least - SAME_BEARING..=most + SAME_BEARING;
    let runs_on = own.values().any(|bearing| turn(bearing).cos() < WIDEST_FORK.cos());
    runs_on || own.values().map(turn).chain([TAU]).any(|own| barred.contains(&own))
}
