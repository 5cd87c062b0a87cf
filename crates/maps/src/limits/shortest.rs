//! Each vertex's shortest route from any exchange, through no group, on all threads.
//!
//! Every exchange runs Dijkstra's search by itself, and goes on only from the vertices whose routes it has shortened. They advance
//! in steps, so that none runs far into what is another's. Whichever comes first, the routes are the same in the end.

use crate::model::draft::Draft;
use crate::read::site::Demand;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// In millimetres. Each later step goes a quarter further.
const FIRST_STEP: u64 = 500_000;

pub struct Shortest(Vec<AtomicU64>);

impl Shortest {
    pub fn of(draft: &Draft, lengths: &[u32]) -> Self {
        let (count, is_group) =
            (draft.positions.len(), |vertex: u32| draft.groups.contains(&(vertex as usize)));
        let all = || {
            draft.edges.par_iter().zip(lengths).flat_map_iter(|(edge, &length)| {
                let [a, b] = edge.ends.map(|end| end as u32);
                [(a, b, length), (b, a, length)].into_iter().filter(|arc| !is_group(arc.0))
            })
        };
        let mut arcs = Vec::from_par_iter(all().filter(|arc| !is_group(arc.1)));
        arcs.par_sort_unstable_by_key(|arc| arc.0);
        let mut firsts = vec![0u32; count + 1];
        arcs.iter().for_each(|arc| firsts[arc.0 as usize + 1] += 1);
        (0..count).for_each(|vertex| firsts[vertex + 1] += firsts[vertex]);

        let routes = Self((0..count).into_par_iter().map(|_| AtomicU64::new(u64::MAX)).collect());
        let roots = draft.those(&Demand::Root).inspect(|&root| _ = routes.shorten(root as u32, 0));
        let mut searches = Vec::from_iter(roots.map(|root| BinaryHeap::from([Reverse((0, root as u32))])));
        let mut reach = FIRST_STEP;
        while !searches.is_empty() {
            searches.par_iter_mut().with_max_len(1).for_each(|open| {
                while let Some(&Reverse((route, vertex))) = open.peek().filter(|next| next.0.0 <= reach) {
                    open.pop();
                    let own = &arcs[firsts[vertex as usize] as usize..firsts[vertex as usize + 1] as usize];
                    for &(_, next, length) in
                        if routes.to(vertex as usize) == Some(route) { own } else { &[] }
                    {
                        let further = route + u64::from(length);
                        open.extend(routes.shorten(next, further).then_some(Reverse((further, next))));
                    }
                }
            });
            searches.retain(|open| !open.is_empty());
            reach += reach / 4;
        }
        all().filter(|arc| is_group(arc.1)).for_each(|(from, site, length)| {
            routes
                .to(from as usize)
                .into_iter()
                .for_each(|route| _ = routes.shorten(site, route + u64::from(length)))
        });
        routes
    }

    fn shorten(&self, vertex: u32, route: u64) -> bool {
        let known = &self.0[vertex as usize];
        route < known.load(Relaxed) && route < known.fetch_min(route, Relaxed)
    }

    pub fn to(&self, vertex: usize) -> Option<u64> {
        Some(self.0[vertex].load(Relaxed)).filter(|&route| route != u64::MAX)
    }
}
