//! The only ways in which a rule changes the graph. The legend tells of each, so that [`undo`] gives back the graph as it was.
//! No rule deletes an edge.

use crate::hashing::HashMap;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::limit::Fate;
use std::collections::BTreeSet;

/// Makes a dead end of each edge: its second end becomes a new vertex at the same place.
pub fn sever(draft: &mut Draft, edges: impl IntoIterator<Item = usize>) {
    let edges = Vec::from_iter(edges);
    let olds = Vec::from_iter(edges.iter().map(|&edge| draft.edges[edge].ends[1]));
    for (edge, new) in edges.into_iter().zip(add_stand_ins(draft, &olds)..) {
        draft.edges[edge].ends[1] = new;
    }
}

/// Adds a vertex at the place of each of these, to which its edges may be moved. Returns the first.
pub fn add_stand_ins(draft: &mut Draft, olds: &[usize]) -> usize {
    let first = draft.positions.len();
    let pair = |&old: &usize| [draft.add_vertex(draft.positions[old]), old].map(|vertex| vertex as u32 + 1);
    let pairs = Vec::from_iter(olds.iter().map(pair));
    draft.legend.extend((!pairs.is_empty()).then_some(Entry::Severed(pairs)));
    first
}

/// Adds a free edge between each pair of vertices.
pub fn add(draft: &mut Draft, pairs: Vec<[usize; 2]>) {
    let places = Vec::from_iter((draft.edges.len() + 1..).take(pairs.len()));
    pairs.into_iter().for_each(|ends| draft.add_edge(ends, 0));
    draft.legend.extend((!places.is_empty()).then_some(Entry::Added(places)));
}

/// Gives the edges of each of these vertices to another.
pub fn renumber(draft: &mut Draft, numbers: &HashMap<usize, usize>) {
    let ends = draft.edges.iter_mut().take_while(|_| !numbers.is_empty()).flat_map(|edge| &mut edge.ends);
    ends.for_each(|end| *end = *numbers.get(end).unwrap_or(end));
}

/// Takes out the entries that are chosen, and undoes what they tell of.
pub fn undo(draft: &mut Draft, is_chosen: impl Fn(&Entry) -> bool) {
    let (mut olds, mut added, count) = (HashMap::default(), BTreeSet::new(), draft.positions.len());
    let mut stands_for = |pair: [u32; 2]| {
        let [new, old] = pair.map(|number| (number as usize).wrapping_sub(1));
        if old < new && new < count {
            olds.insert(new, *olds.get(&old).unwrap_or(&old));
        }
    };
    for entry in draft.legend.extract_if(.., |entry| is_chosen(entry)) {
        match entry {
            Entry::Severed(all) => all.into_iter().for_each(&mut stands_for),
            Entry::TooFar(town, Fate::Bypassed(twin)) => stands_for([twin, town]),
            Entry::Added(places) => added.extend(places.into_iter().filter_map(|place| place.checked_sub(1))),
            _ => {}
        }
    }
    renumber(draft, &olds);
    if !added.is_empty() {
        draft.remove_edges(&added);
    }
    let is_spare = |vertex: &usize| olds.contains_key(vertex) && !draft.demands.contains_key(vertex);
    draft.positions.truncate(count - (0..count).rev().take_while(is_spare).count());
}
