//! What the listing of one window needs of the others.
//!
//! A subtree that runs from one window's home into another's is listed on from there, so that one must have all of it.

use super::level::Levels;

/// For each of the window's vertices, the set of windows that must have it. `homes` has each one's home as such a set.
pub(super) fn sharers(levels: &Levels, homes: &[u64], own: u64) -> Vec<u64> {
    let mut sharers = vec![0; homes.len()];
    let mut wanted: Vec<_> = levels.iter().map(|level| vec![0; level.sets.count()]).collect();
    for (size, level) in levels.iter().enumerate().rev() {
        for (index, set) in level.sets.iter().enumerate() {
            let reached = set.labels.iter().fold(0, |reached, label| reached | homes[label.key as usize]);
            let windows = wanted[size][index] | if reached & own == 0 { 0 } else { reached & !own };
            if windows != 0 {
                set.labels.iter().for_each(|label| sharers[label.key as usize] |= windows);
                for (size, index) in
                    set.splits.iter().flat_map(|split| split.sizes.into_iter().zip(split.indices))
                {
                    wanted[usize::from(size) - 1][index as usize] |= windows;
                }
            }
        }
    }
    sharers
}
