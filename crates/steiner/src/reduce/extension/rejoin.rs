//! Rules a subtree out by taking some of it away and joining what remains for less, along a minimum spanning
//! tree of bottleneck Steiner distances (Duin and Volgenant 1989; Rehfeldt and Koch 2023).

use super::subtree::{MAX_SIZE, Subtree, Table};
use crate::reduce::distances::Distance;
use search::Cost;

const MAX_ARMS: usize = 8;

pub(super) fn joins_for_less(tree: &Subtree) -> bool {
    let branching = || (0..tree.members.len()).filter(|&index| tree.members[index].degree > 2);
    leaves_join_for_less(tree)
        || branching().count() > 1 && branching().any(|centre| arms_join_for_less(tree, centre))
}

/// Takes away the whole subtree.
fn leaves_join_for_less(tree: &Subtree) -> bool {
    let (mut leaves, mut count) = ([0u8; MAX_SIZE], 0);
    for leaf in tree.leaves() {
        leaves[count] = leaf as u8;
        count += 1;
    }
    count > 2 && spans_for_less(count, tree.cost(), |a, b| tree.distance(leaves[a].into(), leaves[b].into()))
}

/// Takes away the stretches that meet at `centre`. What hangs from the end of each stays in one component.
fn arms_join_for_less(tree: &Subtree, centre: usize) -> bool {
    let ways = tree.ways_from(centre);
    let (mut arm_of_heading, mut arms, mut removed) = (Table::<u8>::default(), 0, 0);
    let ends_arm = |index: usize| ways[index].branchings == 0 && tree.members[index].degree != 2;
    let others = || (0..tree.members.len()).filter(|&index| index != centre);
    for end in others().filter(|&index| ends_arm(index)) {
        arm_of_heading[ways[end].heading as usize] = arms as u8;
        arms += 1;
        removed += ways[end].first_stretch;
    }
    if arms > MAX_ARMS {
        return false;
    }
    let mut between = [[Distance::UNKNOWN; MAX_ARMS]; MAX_ARMS];
    let staying = || others().filter(|&index| ways[index].branchings > 0 || ends_arm(index));
    let arm = |index: usize| arm_of_heading[ways[index].heading as usize] as usize;
    for a in staying() {
        for b in staying().take_while(|&b| b < a) {
            let known = &mut between[arm(a).max(arm(b))][arm(a).min(arm(b))];
            *known = known.min(tree.distance(a, b));
        }
    }
    spans_for_less(arms, removed, |a, b| between[a.max(b)][a.min(b)])
}

/// Prim's algorithm. One join may have its lower price.
fn spans_for_less(count: usize, budget: Cost, distance: impl Fn(usize, usize) -> Distance) -> bool {
    let mut outside = [(Distance::UNKNOWN, 0); MAX_SIZE];
    for (point, slot) in outside[..count - 1].iter_mut().enumerate() {
        slot.1 = point;
    }
    let (mut newest, mut total, mut profit) = (count - 1, 0u128, 0);
    for left in (1..count).rev() {
        let mut nearest = 0;
        for index in 0..left {
            let through = distance(newest, outside[index].1);
            if through.plain < outside[index].0.plain {
                outside[index].0 = through;
            }
            if outside[index].0.plain < outside[nearest].0.plain {
                nearest = index;
            }
        }
        let (join, point) = outside[nearest];
        total += u128::from(join.plain);
        profit = profit.max(join.plain - join.implied);
        newest = point;
        outside[nearest] = outside[left - 1];
    }
    total < u128::from(budget) + u128::from(profit)
}
