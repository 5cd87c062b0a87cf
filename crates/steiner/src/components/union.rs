//! The edges of the components that a listing has found.

use super::level::Levels;
use super::survey::Survey;
use crate::graph::{EdgeId, Vertex};
use rustc_hash::FxHashMap;
use search::Cost;

/// A label, by the size and the index of its set.
#[derive(Clone, Copy)]
struct Subtree {
    size: usize,
    index: u32,
    vertex: Vertex,
    cost: Cost,
}

pub(super) fn edges(survey: &Survey, levels: &Levels, is_home: &dyn Fn(Vertex) -> bool) -> Vec<EdgeId> {
    let mut used = vec![false; survey.graph.edges().len()];
    let mut open: Vec<_> = (1..=levels.len()).flat_map(|size| components(survey, levels, size)).collect();
    open.retain(|&Subtree { size, index, vertex, .. }| {
        let members =
            levels[size - 1].sets.members(index).iter().map(|&place| survey.terminals[place as usize]);
        members.chain([vertex]).map(|terminal| survey.vertices[terminal as usize]).min().is_some_and(is_home)
    });
    while let Some(subtree) = open.pop() {
        take_apart(survey, levels, subtree, &mut used, &mut open);
    }
    let mut edges: Vec<_> =
        survey.origins.iter().zip(used).filter_map(|(&edge, used)| used.then_some(edge)).collect();
    edges.sort_unstable();
    edges
}

/// A component of an optimal tree is a subtree as seen from each of its terminals, and so is found from each.
fn components(survey: &Survey, levels: &Levels, size: usize) -> Vec<Subtree> {
    let level = &levels[size - 1];
    let (mut finds, mut members) = (Vec::new(), Vec::<u32>::new());
    for (place, &vertex) in (0..).zip(&survey.terminals).filter(|_| level.label_count() > 0) {
        for label in level.at(vertex).iter().filter(|label| label.cost > 0) {
            finds.push(Subtree { size, index: label.key, vertex, cost: label.cost });
            members.extend(level.sets.members(label.key).iter().chain([&place]));
        }
    }
    members.chunks_mut(size + 1).for_each(<[_]>::sort_unstable);
    let mut counts = FxHashMap::<_, usize>::default();
    let mut members = members.chunks(size + 1);
    finds.retain(|find| {
        let count = counts.entry((members.next(), find.cost)).or_default();
        *count += 1;
        *count == size + 1
    });
    finds
}

/// It came by an edge, or is the sum of two halves, or is where a path starts.
fn take_apart(
    survey: &Survey,
    levels: &Levels,
    subtree: Subtree,
    used: &mut [bool],
    open: &mut Vec<Subtree>,
) {
    let (Subtree { size, index, vertex, cost }, graph) = (subtree, &survey.graph);
    let level = &levels[size - 1];
    for next in graph.neighbours(vertex).iter().filter(|next| next.cost <= cost) {
        let before = cost - next.cost;
        if (before == 0 || !graph.is_terminal(next.vertex))
            && level.cost_at(next.vertex, index) == Some(before)
        {
            used[next.edge as usize] = true;
            return open.push(Subtree { vertex: next.vertex, cost: before, ..subtree });
        }
    }
    let halves = level.sets.get(index).splits.iter().filter_map(|split| {
        let [first, second] = [0, 1].map(|half| {
            let (size, index) = (usize::from(split.sizes[half]), split.indices[half]);
            Some(Subtree { size, index, vertex, cost: levels[size - 1].cost_at(vertex, index)? })
        });
        Some([first?, second?]).filter(|[first, second]| first.cost + second.cost == cost)
    });
    open.extend(halves.take(1).flatten());
}
