//! Rules a subtree out by taking some of it away and joining what remains for less, along a minimum spanning
//! tree of bottleneck Steiner distances (Duin and Volgenant 1989; Rehfeldt and Koch 2023).

use super::script::Script;
use super::subtree::{Subtree, Table};
use crate::reduce::distances::Distance;
use crate::tuning::{MOST_ARMS, MOST_SUBTREE_SIZE};
use search::Cost;

/// The script gets the exchange, if there is one.
pub(super) fn joins_for_less(tree: &Subtree, mut script: Option<&mut Script>) -> bool {
    let branching = || (0..tree.members.len()).filter(|&index| tree.members[index].degree > 2);
    leaves_join_for_less(tree, script.as_deref_mut())
        || branching().count() > 1
            && branching().any(|centre| arms_join_for_less(tree, centre, script.as_deref_mut()))
}

/// Takes away the whole subtree.
fn leaves_join_for_less(tree: &Subtree, script: Option<&mut Script>) -> bool {
    let (mut leaves, mut count) = ([0u8; MOST_SUBTREE_SIZE], 0);
    for leaf in tree.leaves() {
        leaves[count] = leaf as u8;
        count += 1;
    }
    let distance = |a: usize, b: usize| tree.distance(leaves[a].into(), leaves[b].into());
    let is_cheaper = count > 2 && spans_for_less(count, tree.cost(), distance, |_, _| {});
    if let Some(script) = script.filter(|_| is_cheaper) {
        for (points, is_implied) in joins(count, distance) {
            let ends = points.map(|point| tree.members[usize::from(leaves[point])].vertex);
            script.mend(ends, distance(points[0], points[1]), is_implied);
        }
        script.exchange((1 << tree.members.len()) - 1);
    }
    is_cheaper
}

/// Takes away the stretches that meet at `centre`. What hangs from the end of each stays in one component.
fn arms_join_for_less(tree: &Subtree, centre: usize, script: Option<&mut Script>) -> bool {
    let ways = tree.ways_from(centre);
    let (mut arm_of_heading, mut arms, mut removed) = (Table::<u8>::default(), 0, 0);
    let ends_arm = |index: usize| ways[index].branchings == 0 && tree.members[index].degree != 2;
    let others = || (0..tree.members.len()).filter(|&index| index != centre);
    for end in others().filter(|&index| ends_arm(index)) {
        arm_of_heading[ways[end].heading as usize] = arms as u8;
        arms += 1;
        removed += ways[end].first_stretch;
    }
    if arms > MOST_ARMS {
        return false;
    }
    let mut between = [[Distance::UNKNOWN; MOST_ARMS]; MOST_ARMS];
    let staying = || others().filter(|&index| ways[index].branchings > 0 || ends_arm(index));
    let arm = |index: usize| arm_of_heading[ways[index].heading as usize] as usize;
    for a in staying() {
        for b in staying().take_while(|&b| b < a) {
            let known = &mut between[arm(a).max(arm(b))][arm(a).min(arm(b))];
            *known = known.min(tree.distance(a, b));
        }
    }
    let distance = |a: usize, b: usize| between[a.max(b)][a.min(b)];
    let is_cheaper = spans_for_less(arms, removed, distance, |_, _| {});
    if let Some(script) = script.filter(|_| is_cheaper) {
        for (arms, is_implied) in joins(arms, distance) {
            let [first, second] = arms.map(|wanted| staying().filter(move |&index| arm(index) == wanted));
            let pairs = first.flat_map(|a| second.clone().map(move |b| (tree.distance(a, b), [a, b])));
            let nearest =
                pairs.min_by_key(|(distance, _)| if is_implied { distance.implied } else { distance.plain });
            if let Some((distance, ends)) = nearest {
                script.mend(ends.map(|end| tree.members[end].vertex), distance, is_implied);
            }
        }
        // An edge is in an arm if neither end is past a branching.
        let is_near = |index: usize| ways[index].branchings == 0;
        let edges =
            (1..tree.members.len()).filter(|&index| is_near(index) && is_near(tree.members[index].parent));
        script.exchange(edges.map(|index| 1 << index).sum());
    }
    is_cheaper
}

/// The joins that [`spans_for_less`] makes, and for each whether it is the one with the lower price.
fn joins(
    count: usize,
    distance: impl Fn(usize, usize) -> Distance,
) -> impl Iterator<Item = ([usize; 2], bool)> {
    let (mut joins, mut made) = (Table::<([usize; 2], Cost)>::default(), 0);
    spans_for_less(count, 0, distance, |points, profit| (joins[made], made) = ((points, profit), made + 1));
    let best = (0..made).max_by_key(|&index| joins[index].1);
    (0..made).map(move |index| (joins[index].0, Some(index) == best))
}

/// Prim's algorithm. One join may have its lower price. `hear` gets each join, with what that would save.
fn spans_for_less(
    count: usize,
    budget: Cost,
    distance: impl Fn(usize, usize) -> Distance,
    mut hear: impl FnMut([usize; 2], Cost),
) -> bool {
    let mut outside = [(Distance::UNKNOWN, 0u32, count as u32 - 1); MOST_SUBTREE_SIZE];
    for (point, slot) in outside[..count - 1].iter_mut().enumerate() {
        slot.1 = point as u32;
    }
    let (mut newest, mut total, mut profit) = (count - 1, 0u128, 0);
    for left in (1..count).rev() {
        let mut nearest = 0;
        for index in 0..left {
            let through = distance(newest, outside[index].1 as usize);
            if through.plain < outside[index].0.plain {
                (outside[index].0, outside[index].2) = (through, newest as u32);
            }
            if outside[index].0.plain < outside[nearest].0.plain {
                nearest = index;
            }
        }
        let (join, point, from) = outside[nearest];
        hear([from as usize, point as usize], join.plain - join.implied);
        total += u128::from(join.plain);
        profit = profit.max(join.plain - join.implied);
        newest = point as usize;
        outside[nearest] = outside[left - 1];
    }
    total < u128::from(budget) + u128::from(profit)
}
