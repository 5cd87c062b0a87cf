//! Where lines share a position, and do not meet.

use super::joined::Line;
use crate::earth::key;
use crate::hashing::{HashMap, HashSet};
use std::collections::{BTreeMap, BTreeSet};

/// Where a level other than the ground passes through a position, and so does another. Some layers have a vertex at
/// every crossing, bridges included. Lines that lie on one another are one arm.
pub fn flyovers<'a>(lines: impl Iterator<Item = &'a Line> + Clone) -> HashSet<([u64; 2], i8)> {
    let raised = lines.clone().filter(|line| line.level != 0).flat_map(|line| &line.positions);
    let mut arms: HashMap<_, BTreeMap<i8, BTreeSet<_>>> =
        raised.map(|&at| (key(at), BTreeMap::new())).collect();
    for line in lines {
        let legs = (1..line.positions.len()).filter(|&end| line.positions[end - 1] != line.positions[end]);
        let legs = legs.flat_map(|end| [[end - 1, end], [end, end - 1]]);
        for leg in legs.filter(|&[from, _]| line.is_noded.get(from) != Some(&true)) {
            let [from, to] = leg.map(|index| key(line.positions[index]));
            arms.entry(from).and_modify(|arms| _ = arms.entry(line.level).or_default().insert(to));
        }
    }
    arms.values_mut().for_each(|arms| arms.retain(|_, arms| arms.len() > 1));
    let shared = arms.iter().filter(|(_, levels)| levels.len() > 1);
    shared
        .flat_map(|(&at, levels)| levels.keys().filter(|&&level| level != 0).map(move |&level| (at, level)))
        .collect()
}
