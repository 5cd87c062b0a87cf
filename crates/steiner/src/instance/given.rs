//! Which of a file's edges a start names.

use super::Instance;
use crate::format::start::Given;
use crate::graph::{EdgeId, Vertex};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

impl Instance {
    /// The file's edges that are given, in its order, and how many it has not. No plan has a loop.
    ///
    /// Of parallel edges it is the cheapest, or with a longest route one of the given cost. Rings may have several.
    pub(super) fn given_edges(&self, given: &[Given]) -> (Vec<EdgeId>, usize) {
        let vertex = |number: u64| self.vertex_of(number.try_into().ok()?);
        let pair = |Given([from, to], ..): &Given| Some(in_order([vertex(*from)?, vertex(*to)?]));
        let mut cheapest: FxHashMap<_, Option<EdgeId>> =
            given.iter().filter_map(pair).map(|ends| (ends, None)).collect();
        let mut parallel = FxHashMap::<_, Vec<EdgeId>>::default();
        let has_a_choice = self.routes().is_some() || !self.protected().is_empty();
        let rank =
            |edge: EdgeId| (self.stated_cost(edge), self.routes().map(|own| own.lengths[edge as usize]));
        for (edge, ends) in (0..).zip(self.graph().edges().iter().map(|edge| in_order(edge.ends))) {
            let Some(known) = cheapest.get_mut(&ends) else { continue };
            if let Some(first) = known.filter(|_| has_a_choice) {
                parallel.entry(ends).or_insert_with(|| vec![first]).push(edge);
            }
            *known = known.filter(|&known| rank(known) <= rank(edge)).or(Some(edge));
        }
        parallel.values_mut().for_each(|edges| edges.sort_by_cached_key(|&edge| Reverse((rank(edge), edge))));
        let (mut kept, mut missing) = (Vec::new(), 0);
        for own in given.iter().filter(|Given([from, to], ..)| from != to) {
            let Some((ends, edge)) = pair(own).and_then(|ends| Some((ends, cheapest[&ends]?))) else {
                missing += 1;
                continue;
            };
            let other = parallel.get_mut(&ends).and_then(|edges| match self.routes() {
                Some(_) => own.cost().and_then(|cost| edges.iter().copied().rfind(|&it| rank(it).0 == cost)),
                None => edges.pop(),
            });
            kept.push(other.unwrap_or(edge));
        }
        kept.sort_unstable();
        kept.dedup();
        (kept, missing)
    }
}

fn in_order([a, b]: [Vertex; 2]) -> [Vertex; 2] {
    [a.min(b), a.max(b)]
}
