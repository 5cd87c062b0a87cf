//! Each vertex's shortest route from any root, on all threads.
//!
//! Every root runs Dijkstra's search by itself, and goes on only from the vertices whose routes it has shortened. They advance
//! in steps, so that none runs far into what is another's. Whichever comes first, the routes are the same in the end.

use crate::graph::Vertex;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// A graph can make the searches undo each other's work without end. After so many arcs a vertex, one plain search does the rest.
const PATIENCE: usize = 64;

pub struct Shortest(Vec<AtomicU64>);

impl Shortest {
    /// `onward` is given a vertex and its route, and lists those that may follow it, with theirs.
    pub fn of<Ways: Iterator<Item = (Vertex, u64)>>(
        vertices: usize,
        roots: impl Iterator<Item = Vertex>,
        onward: impl Fn(Vertex, u64) -> Ways + Sync,
    ) -> Self {
        let routes = Self((0..vertices).into_par_iter().map(|_| AtomicU64::new(u64::MAX)).collect());
        let roots = roots.filter(|&root| routes.shorten(root, 0));
        let mut searches = Vec::from_iter(roots.map(|root| BinaryHeap::from([Reverse((0, root))])));
        let spent = AtomicUsize::new(0);
        let is_wasteful = |work: usize| spent.load(Relaxed) + work > PATIENCE * vertices;
        let advance = |open: &mut BinaryHeap<Reverse<(u64, Vertex)>>, reach: u64| {
            // The order only saves work. A street with no fork is followed at once, and again if its other end does better.
            let (mut ahead, mut work) = (None, 0);
            while let Some(Reverse((route, vertex))) =
                ahead.take().or_else(|| (open.peek()?.0.0 <= reach).then(|| open.pop())?)
            {
                if routes.to(vertex) != Some(route) {
                    continue;
                }
                let (onward, mut ways) = (onward(vertex, route), 0);
                let tried = onward.size_hint().1.unwrap_or(0);
                for (next, further) in onward {
                    ways += 1;
                    if routes.shorten(next, further) {
                        open.extend(ahead.replace(Reverse((further, next))));
                    }
                }
                work += tried.max(ways);
                open.extend(ahead.take_if(|own| ways > 2 || own.0.0 > reach || is_wasteful(work)));
            }
            spent.fetch_add(work, Relaxed);
        };
        while let Some(least) = searches.iter().filter_map(|open| Some(open.peek()?.0.0)).min() {
            let allowed = searches.par_iter_mut().with_max_len(1).filter(|_| !is_wasteful(0));
            allowed.for_each(|open| advance(open, least + least / 4));
            if is_wasteful(0) {
                advance(&mut searches.drain(..).flatten().collect(), u64::MAX);
            }
            searches.retain(|open| !open.is_empty());
        }
        routes
    }

    /// Returns whether it is shorter than any so far.
    pub fn shorten(&self, vertex: Vertex, route: u64) -> bool {
        let known = &self.0[vertex as usize];
        route < known.load(Relaxed) && route < known.fetch_min(route, Relaxed)
    }

    pub fn to(&self, vertex: Vertex) -> Option<u64> {
        Some(self.0[vertex as usize].load(Relaxed)).filter(|&route| route != u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roots_that_outbid_each_other_do_not_each_search_everything() {
        let roots: Vertex = 3000;
        let (hub, vertices) = (2 * roots, 3 * roots as usize + 1);
        let spokes =
            (0..roots).flat_map(|root| [(root, roots + root, 1_000_000), (roots + root, hub, roots - root)]);
        let mut arcs = vec![Vec::new(); vertices];
        for (a, b, length) in spokes.chain((hub..hub + roots).map(|vertex| (vertex, vertex + 1, 1))) {
            arcs[a as usize].push((b, u64::from(length)));
            arcs[b as usize].push((a, u64::from(length)));
        }
        let work = AtomicUsize::new(0);
        let onward = |vertex: Vertex, route: u64| {
            work.fetch_add(arcs[vertex as usize].len(), Relaxed);
            arcs[vertex as usize].iter().map(move |&(next, length)| (next, route + length))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let routes = pool.install(|| Shortest::of(vertices, 0..roots, onward));
        assert_eq!(routes.to(hub + roots), Some(1_000_001 + u64::from(roots)));
        assert!(work.into_inner() < 2 * PATIENCE * vertices);
    }
}
