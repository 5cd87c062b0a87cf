//! Each vertex's shortest route from any root, on all threads.
//!
//! Every root runs Dijkstra's search by itself, and goes on only from the vertices whose routes it has shortened. They advance
//! in steps, so that none runs far into what is another's. Whichever comes first, the routes are the same in the end.

use crate::graph::Vertex;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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
        while let Some(least) = searches.iter().filter_map(|open| Some(open.peek()?.0.0)).min() {
            let reach = least + least / 4;
            searches.par_iter_mut().with_max_len(1).for_each(|open| {
                // The order only saves work. A street with no fork is followed at once, and again if its other end does better.
                let mut ahead = None;
                while let Some(Reverse((route, vertex))) =
                    ahead.take().or_else(|| (open.peek()?.0.0 <= reach).then(|| open.pop())?)
                {
                    if routes.to(vertex) != Some(route) {
                        continue;
                    }
                    let mut ways = 0;
                    for (next, further) in onward(vertex, route) {
                        ways += 1;
                        if routes.shorten(next, further) {
                            open.extend(ahead.replace(Reverse((further, next))));
                        }
                    }
                    open.extend(ahead.take_if(|own| ways > 2 || own.0.0 > reach));
                }
            });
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
