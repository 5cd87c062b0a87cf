//! Each vertex's shortest route from any exchange, through no group, on all threads.

use crate::model::draft::Draft;
use crate::read::site::Demand;
use rayon::prelude::*;
use steiner::lists::listed;

pub struct Shortest(steiner::shortest::Shortest);

impl Shortest {
    pub fn of(draft: &Draft, lengths: &[u32]) -> Self {
        let (count, is_group) =
            (draft.positions.len(), |vertex: u32| draft.groups.contains(&(vertex as usize)));
        let both_ways = |edge: usize| {
            let [a, b] = draft.edges[edge].ends.map(|end| end as u32);
            [(a, b, lengths[edge]), (b, a, lengths[edge])].into_iter().filter(|arc| !is_group(arc.0))
        };
        let mut arcs = listed(true, draft.edges.len(), |edges, arcs| {
            edges.for_each(|edge| arcs.extend(both_ways(edge).filter(|arc| !is_group(arc.1))))
        });
        arcs.par_sort_unstable_by_key(|arc| arc.0);
        let mut firsts = vec![0u32; count + 1];
        arcs.iter().for_each(|arc| firsts[arc.0 as usize + 1] += 1);
        (0..count).for_each(|vertex| firsts[vertex + 1] += firsts[vertex]);

        let roots = draft.those(&Demand::Root).map(|root| root as u32);
        let routes = steiner::shortest::Shortest::of(count, roots, |vertex, route| {
            let own = &arcs[firsts[vertex as usize] as usize..firsts[vertex as usize + 1] as usize];
            own.iter().map(move |&(_, next, length)| (next, route + u64::from(length)))
        });
        let drops =
            (0..draft.edges.len()).into_par_iter().flat_map_iter(both_ways).filter(|arc| is_group(arc.1));
        drops.for_each(|(from, site, length)| {
            routes.to(from).into_iter().for_each(|route| _ = routes.shorten(site, route + u64::from(length)))
        });
        Self(routes)
    }

    pub fn to(&self, vertex: usize) -> Option<u64> {
        self.0.to(vertex as u32)
    }
}
