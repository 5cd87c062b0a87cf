//! The edges of the components that a listing has found.

use super::level::{Label, Levels, Set};
use super::survey::Survey;
use crate::graph::{EdgeId, Vertex};
use rustc_hash::FxHashMap;
use search::Cost;

/// A label, by the index of its set and its vertex.
type Subtree = (u32, Vertex);

pub(super) fn edges(survey: &Survey, levels: &Levels, is_wanted: &dyn Fn(&[Vertex]) -> bool) -> Vec<EdgeId> {
    let mut used = vec![false; survey.graph.edges().len()];
    let mut open = Vec::from_iter((1..=levels.len()).map(|size| components(survey, levels, size, is_wanted)));
    let mut costs = vec![Cost::MAX; survey.graph.vertex_count()];
    while let Some(mut subtrees) = open.pop() {
        subtrees.sort_unstable();
        subtrees.dedup();
        for subtrees in subtrees.chunk_by(|a, b| a.0 == b.0) {
            let set = levels[open.len()].sets.get(subtrees[0].0);
            set.labels.iter().for_each(|label| costs[label.key as usize] = label.cost);
            for &(_, end) in subtrees {
                let fork = follow_back(survey, &costs, end, &mut used);
                take_apart(levels, set, Label { cost: costs[fork as usize], key: fork }, &mut open);
            }
            set.labels.iter().for_each(|label| costs[label.key as usize] = Cost::MAX);
        }
    }
    let mut edges: Vec<_> =
        survey.origins.iter().zip(used).filter_map(|(&edge, used)| used.then_some(edge)).collect();
    edges.sort_unstable();
    edges
}

/// A component of an optimal tree is a subtree as seen from each of its terminals, and so is found from each.
fn components(
    survey: &Survey,
    levels: &Levels,
    size: usize,
    is_wanted: &dyn Fn(&[Vertex]) -> bool,
) -> Vec<Subtree> {
    let (mut finds, mut members) = (Vec::new(), Vec::new());
    for (index, set) in (0..).zip(levels[size - 1].sets.iter()) {
        for label in set.labels.iter().filter(|label| survey.graph.is_terminal(label.key) && label.cost > 0) {
            finds.push(((index, label.key), label.cost));
            let own = set.members.iter().map(|&place| survey.terminals[place as usize]).chain([label.key]);
            members.extend(own.map(|terminal| survey.vertices[terminal as usize]));
        }
    }
    members.chunks_mut(size + 1).for_each(<[_]>::sort_unstable);
    let mut counts = FxHashMap::<_, usize>::default();
    let last_find = |((subtree, cost), members)| {
        let count = counts.entry((members, cost)).or_default();
        *count += 1;
        (*count == size + 1 && is_wanted(members)).then_some(subtree)
    };
    finds.into_iter().zip(members.chunks(size + 1)).filter_map(last_find).collect()
}

/// Uses the edges by which one set's label came to the vertex, and returns where it started.
fn follow_back(survey: &Survey, costs: &[Cost], mut vertex: Vertex, used: &mut [bool]) -> Vertex {
    let graph = &survey.graph;
    while let Some(next) = graph.neighbours(vertex).iter().find(|next| {
        let before = costs[next.vertex as usize];
        before.saturating_add(next.cost) == costs[vertex as usize]
            && (before == 0 || !graph.is_terminal(next.vertex))
    }) {
        (used[next.edge as usize], vertex) = (true, next.vertex);
    }
    vertex
}

/// Opens two halves whose sum is this label. A set of one terminal has none.
fn take_apart(levels: &Levels, set: Set, Label { cost, key }: Label, open: &mut [Vec<Subtree>]) {
    let cost_of = |half: &Set| half.labels.iter().find(|label| label.key == key).map(|label| label.cost);
    let mut splits = set.splits.iter();
    if let Some(split) =
        splits.find(|split| split.halves(levels).iter().map(cost_of).sum::<Option<_>>() == Some(cost))
    {
        (0..2).for_each(|half| open[usize::from(split.sizes[half]) - 1].push((split.indices[half], key)));
    }
}
