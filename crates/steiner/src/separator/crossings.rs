//! The ways in which a forest can cross a boundary: which of its vertices it uses, and which of those it joins.
//!
//! The same ways serve for both sides. How the outside crosses is a *case* for the region.

use crate::partition::{Partition, Places, members, places};

const BELL: [usize; 12] = [1, 1, 2, 5, 15, 52, 203, 877, 4_140, 21_147, 115_975, 678_570];
/// A bound is kept for each crossing, so this many terminals take 11 MB a region, and three times that in a join.
pub(super) const MOST_WIDTH: usize = BELL.len() - 1;

/// The length of [`all`], or one more, without making it.
pub(super) fn count(terminals: usize, others: usize) -> usize {
    match others.checked_sub(1) {
        _ if terminals + others > MOST_WIDTH => usize::MAX,
        Some(fewer) => count(terminals, fewer) + count(terminals + 1, fewer),
        None => BELL[terminals],
    }
}

/// How many of them a representative set has.
pub(super) fn representatives(terminals: usize, others: usize) -> usize {
    2usize.pow(terminals as u32) * 3usize.pow(others as u32) / 2
}

/// Sorted. Each uses some place, and all the `terminals`.
pub(super) fn all(width: usize, terminals: Places) -> Vec<Partition> {
    let mut list = vec![Partition::default()];
    for place in 0..width as u8 {
        let ways = |&before: &Partition| {
            let alone = before.with(places([place]));
            let joined = before.leaders().map(move |leader| alone.joined(leader, place));
            joined.chain([alone]).chain((terminals & places([place]) == 0).then_some(before))
        };
        list = list.iter().flat_map(ways).collect();
    }
    list.retain(|crossing| crossing.used() != 0);
    list.sort_unstable();
    list
}

/// The crossing that uses and joins everything. As a case it asks least.
pub(super) fn easiest(width: usize) -> Partition {
    (1..width as u8)
        .fold(Partition::default().with(places(0..width as u8)), |all, place| all.joined(0, place))
}

/// Whether the two make one tree.
pub(super) fn are_partners(a: Partition, b: Partition) -> bool {
    a.link_count() + b.link_count() + 1 == (a.used() | b.used()).count_ones() && a.united(b).is_one_block()
}

/// The cases that ask a little less of a region: two blocks are joined, a block gains a place, or a lone one that is
/// no terminal goes.
pub(super) fn easier(case: Partition, width: usize, terminals: Places) -> Vec<Partition> {
    let mut easier = Vec::new();
    for leader in case.leaders() {
        let (block, rest) = (case.block(leader), case.used() & !case.block(leader));
        let later = case.leaders().filter(|&other| other > leader);
        for other in later.chain(members(places(0..width as u8) & !case.used())) {
            easier.push(case.with(places([other])).joined(leader, other));
        }
        if block == places([leader]) && block & terminals == 0 && rest != 0 {
            easier.push(case.without_block(leader));
        }
    }
    easier
}
