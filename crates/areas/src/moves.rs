//! The difference between two plans, split into moves that can each be made alone.

use crate::forest::{Change, Forest, join, leader};
use crate::map::{NONE, Vertex};
use rustc_hash::{FxHashMap, FxHashSet};

/// From the forest to these parents, each after its vertex.
pub fn towards(forest: &Forest, wishes: impl Iterator<Item = [Vertex; 2]>) -> Vec<Vec<Change>> {
    let changes = wishes.map(|[head, new]| Change { head, old: forest.parent(head), new });
    split(forest, &Vec::from_iter(changes.filter(|it| it.old != it.new)))
}

/// No move closes a cycle, or takes away a vertex that stays in use, unless all together do. One may start from a vertex that is idle.
pub fn split(forest: &Forest, changes: &[Change]) -> Vec<Vec<Change>> {
    let places: FxHashMap<Vertex, u32> = changes.iter().map(|change| change.head).zip(0..).collect();
    let change_at = |vertex| places.get(&vertex).map(|&place| (place, changes[place as usize]));
    let mut leaders = Vec::from_iter(0..changes.len() as u32);
    for (place, change) in (0..).zip(changes) {
        let needed = change_at(change.new).filter(|(_, tail)| tail.old == NONE || tail.old == change.head);
        let left = change_at(change.old).filter(|(_, tail)| tail.new == NONE);
        needed.into_iter().chain(left).for_each(|(other, _)| _ = join(&mut leaders, [place, other]));
    }
    let mut moves = vec![Vec::new(); changes.len()];
    (0..changes.len() as u32).for_each(|place| moves[leader(&mut leaders, place) as usize].push(place));

    // A cycle that a move closes holds a change of another, unless the forest has changed beyond the border.
    for first in 0..moves.len() {
        loop {
            let heads = moves[first].iter().map(|&place| changes[place as usize]);
            let Some(cycle) = cycle(forest, &heads.map(|change| (change.head, change.new)).collect()) else {
                break;
            };
            let before = moves[first].len();
            for (place, _) in cycle.into_iter().filter_map(change_at) {
                let other = leader(&mut leaders, place) as usize;
                if other != first {
                    leaders[other] = first as u32;
                    let taken = std::mem::take(&mut moves[other]);
                    moves[first].extend(taken);
                }
            }
            if moves[first].len() == before {
                break;
            }
        }
    }
    let whole = |places: Vec<u32>| places.into_iter().map(|place| changes[place as usize]).collect();
    moves.into_iter().filter(|places| !places.is_empty()).map(whole).collect()
}

/// One that the forest has with these other parents.
pub fn cycle(forest: &Forest, parents: &FxHashMap<Vertex, Vertex>) -> Option<Vec<Vertex>> {
    // Only a vertex that had children can close one.
    let mut done = FxHashSet::default();
    for &start in parents.keys().filter(|&&head| forest.is_laid(head)) {
        let (mut way, mut vertex) = (Vec::new(), start);
        while vertex != NONE && !forest.is_exchange(vertex) && done.insert(vertex) {
            way.push(vertex);
            vertex = parents.get(&vertex).copied().unwrap_or(forest.parent(vertex));
        }
        if let Some(place) = way.iter().position(|&earlier| earlier == vertex) {
            return Some(way.split_off(place));
        }
    }
    None
}
