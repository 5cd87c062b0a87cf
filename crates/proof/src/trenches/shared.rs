//! Lines that lie in one trench fail together. Each passes a junction of that trench, and its cut takes those junctions away.

use super::map::Trenches;
use crate::Vertex;
use crate::sets::Sets;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

/// The vertices, in order, that `next` no longer leads to from any root, after a cut beside the `starts`. All were led to before.
///
/// The searches from the starts go in step, and join where they meet. The last one left need not find a root, if no other has.
pub fn parted<I: Iterator<Item = Vertex>>(
    starts: impl Iterator<Item = Vertex>,
    next: impl Fn(Vertex) -> I,
    is_root: impl Fn(Vertex) -> bool,
) -> Vec<Vertex> {
    let mut met = Vec::from_iter(starts);
    met.sort_unstable();
    met.dedup();
    let (mut searches, mut sets) = (FxHashMap::from_iter(met.iter().copied().zip(0..)), Sets::new(met.len()));
    // For each search: how many of its vertices wait, and whether it has met a root.
    let (mut states, mut open, mut has_lit) = (vec![(1, false); met.len()], met.len(), false);
    let mut place = 0;
    while open > usize::from(!has_lit) {
        let vertex = met[place];
        place += 1;
        let search = sets.root(searches[&vertex]);
        let (mut waiting, mut is_lit) = states[search as usize];
        if is_lit {
            continue;
        }
        (waiting, is_lit, open) = (waiting - 1, is_root(vertex), open - 1);
        for other in next(vertex) {
            match searches.entry(other) {
                Entry::Vacant(entry) => {
                    entry.insert(search);
                    met.push(other);
                    waiting += 1;
                }
                Entry::Occupied(entry) => {
                    let its = sets.root(*entry.get());
                    if its != sets.root(search) {
                        let (more, has_root) = states[its as usize];
                        (waiting, is_lit, open) =
                            (waiting + more, is_lit || has_root, open - usize::from(!has_root));
                        sets.join(search, its, 0);
                    }
                }
            }
        }
        states[sets.root(search) as usize] = (waiting, is_lit);
        (open, has_lit) = (open + usize::from(waiting > 0 && !is_lit), has_lit || is_lit);
    }
    met.retain(|vertex| states[sets.root(searches[vertex]) as usize] == (0, false));
    met.sort_unstable();
    met
}

impl Trenches {
    /// Whether the cut of this shared trench takes the edge away.
    pub fn is_cut(&self, trench: usize, edge: usize) -> bool {
        self.edges()[edge].0.iter().any(|end| self.shared()[trench].binary_search(end).is_ok())
    }

    /// The vertices, in order, that this cut takes from the whole map without its groups.
    pub fn cut_off(&self, trench: usize) -> Vec<Vertex> {
        let mut all = [self.parted(trench, &|_| true), self.shared()[trench].clone()].concat();
        all.sort_unstable();
        all
    }

    /// Those that it parts from the root, where these edges were joined to that. One line alone is left to the rule for any edge.
    pub fn beyond(&self, trench: usize, has_edge: impl Fn(usize) -> bool) -> Vec<Vertex> {
        let third = self.shared()[trench].iter().flat_map(|&own| self.roads_from(own, &has_edge)).nth(2);
        third.map_or_else(Vec::new, |_| self.parted(trench, &has_edge))
    }

    /// The protected sites of a plan, or the feet of their drops, that it parts from the root though the map has a way round.
    pub fn darkened(&self, trench: usize, has_edge: impl Fn(usize) -> bool) -> Vec<Vertex> {
        let feeds = |&arc: &u32| {
            let point = self.point(self.head(arc));
            has_edge(arc as usize / 2) && point.is_group && point.is_protected
        };
        let mut all = self.beyond(trench, &has_edge);
        all.retain(|&own| self.point(own).is_protected || self.arcs_from(own).iter().any(feeds));
        let cut_off = if all.is_empty() { Vec::new() } else { self.cut_off(trench) };
        all.retain(|own| cut_off.binary_search(own).is_err());
        all
    }

    fn roads_from(&self, vertex: Vertex, has_edge: &impl Fn(usize) -> bool) -> impl Iterator<Item = Vertex> {
        let arcs = self.arcs_from(vertex).iter().filter(move |&&arc| has_edge(arc as usize / 2));
        arcs.map(|&arc| self.head(arc)).filter(|&own| !self.point(own).is_group)
    }

    fn parted(&self, trench: usize, has_edge: &impl Fn(usize) -> bool) -> Vec<Vertex> {
        let junctions = &self.shared()[trench];
        let next =
            |vertex| self.roads_from(vertex, has_edge).filter(|own| junctions.binary_search(own).is_err());
        parted(junctions.iter().flat_map(|&own| next(own)), next, |own| own == self.root())
    }
}

#[test]
fn the_searches_find_what_a_walk_from_the_roots_misses() {
    for seed in 0..3000 {
        let draw = |step: u64, most: u32| (receipt::hash(seed, step) % u64::from(most)) as u32;
        let (size, roots) = (6 + draw(0, 200), 1 + draw(1, 2));
        let mut edges =
            Vec::from_iter((roots..size).map(|own| [own, own - 1 - draw(own.into(), own.min(3))]));
        edges.extend((0..draw(2, 6)).map(|own| [1000, 2000].map(|step| draw(step + u64::from(own), size))));
        let cut = [3001, 3002, 3003].map(|step| edges.swap_remove(draw(step, edges.len() as u32) as usize));
        let next = |vertex| {
            edges.iter().filter(move |own| own.contains(&vertex)).map(move |own| own[0] ^ own[1] ^ vertex)
        };
        let mut lit = Vec::from_iter(0..roots);
        for place in 0.. {
            let Some(&vertex) = lit.get(place) else { break };
            lit.extend(std::collections::BTreeSet::from_iter(next(vertex).filter(|own| !lit.contains(own))));
        }
        let dark = parted(cut.into_iter().flatten(), next, |own| own < roots);
        assert_eq!(dark, Vec::from_iter((0..size).filter(|own| !lit.contains(own))), "seed {seed}");
    }
}
