//! A file's shortest routes and its dead ends, on all threads. Neither depends on how those take turns.

use super::{FAR, Frontier, NONE, Point, into_numbers, nones};
use rayon::prelude::*;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use steiner::DisjointSets;
use steiner::format::Routes;
use steiner::graph::{EdgeId, Graph, Neighbour};
use steiner::lists::mapped;
use steiner::shortest::Shortest;

pub struct Streets<'a, MayEnter> {
    pub graph: &'a Graph,
    /// They rise.
    pub roots: &'a [u32],
    pub is_street: &'a [bool],
    /// The first vertex, from the second.
    pub may_enter: MayEnter,
}

impl<MayEnter: Fn(u32, u32) -> bool + Sync> Streets<'_, MayEnter> {
    fn streets_at(&self, vertex: u32) -> impl Iterator<Item = &Neighbour> {
        self.graph.neighbours(vertex).iter().filter(|next| self.is_street[next.vertex as usize])
    }

    /// Returns the last edge of each route. None passes through a group, or a site that it reaches too late.
    pub fn find_shortest(&self, routes: &Routes, points: &mut [Point]) -> Vec<EdgeId> {
        let further = |route: u64, next: &Neighbour| route + u64::from(routes.lengths[next.edge as usize]);
        let fits = &|route: u64, vertex: u32| route as i64 <= points[vertex as usize].limit;
        let shortest = Shortest::of(points.len(), self.roots.iter().copied(), |vertex, route| {
            let ways = self.streets_at(vertex).map(move |next| (next.vertex, further(route, next)));
            ways.filter(move |&(next, route)| fits(route, next) && (self.may_enter)(next, vertex))
        });
        (0..points.len() as u32).into_par_iter().filter(|&own| !self.is_street[own as usize]).for_each(
            |site| {
                let ways = self.streets_at(site).filter(|from| (self.may_enter)(site, from.vertex));
                let least = ways.filter_map(|from| Some(further(shortest.to(from.vertex)?, from))).min();
                least
                    .into_iter()
                    .filter(|&route| fits(route, site))
                    .for_each(|route| _ = shortest.shorten(site, route));
            },
        );
        let [owners, last_edges] = self.break_ties(|route, next| {
            Some(further(route, next)).filter(|&route| shortest.to(next.vertex) == Some(route))
        });
        points.par_iter_mut().zip(owners).enumerate().for_each(|(vertex, (point, owner))| {
            (point.shortest, point.nearest_root) =
                (shortest.to(vertex as u32).map_or(FAR, |own| own as i64), owner);
        });
        last_edges
    }

    /// Each vertex's root and last edge, as one search from all roots would find them, which saved runs rest on. Only roots
    /// that tie for some vertex need share a search. `if_shortest` gives the route to a neighbour, if it has no shorter.
    fn break_ties(&self, if_shortest: impl Fn(u64, &Neighbour) -> Option<u64> + Sync) -> [Vec<u32>; 2] {
        let count = self.is_street.len();
        let is_corner =
            mapped(true, count, |own| self.is_street[own] && self.streets_at(own as u32).count() > 2);
        let [owners, last_edges] = [count; 2].map(nones);
        (0..).zip(self.roots).for_each(|(number, &root)| owners[root as usize].store(number, Relaxed));
        let search = |numbers: &[u32]| {
            let mut frontier = Frontier::of(numbers.iter().map(|&own| self.roots[own as usize]));
            let mut ties = Vec::new();
            while let Some((route, vertex)) = frontier.pop() {
                let owner = owners[vertex as usize].load(Relaxed);
                for next in
                    self.graph.neighbours(vertex).iter().filter(|next| (self.may_enter)(next.vertex, vertex))
                {
                    let (Some(further), place) = (if_shortest(route, next), next.vertex as usize) else {
                        continue;
                    };
                    if let Err(rival) = owners[place].compare_exchange(NONE, owner, Relaxed, Relaxed) {
                        ties.extend((rival != owner).then_some([owner, rival]));
                        continue;
                    }
                    last_edges[place].store(next.edge, Relaxed);
                    if self.is_street[place] {
                        frontier.push_as(is_corner[place], further, next.vertex);
                    }
                }
            }
            ties
        };
        let (mut sets, mut is_tied) = (DisjointSets::new(self.roots.len()), vec![false; self.roots.len()]);
        let numbers = 0..self.roots.len() as u32;
        for tie in Vec::from_par_iter(numbers.clone().into_par_iter().flat_map_iter(|own| search(&[own]))) {
            sets.join(tie);
            tie.into_iter().for_each(|own| is_tied[own as usize] = true);
        }
        owners.par_iter().zip(&last_edges).for_each(|(owner, edge)| {
            if edge.load(Relaxed) != NONE && is_tied[owner.load(Relaxed) as usize] {
                owner.store(NONE, Relaxed);
            }
        });
        let mut tied = Vec::from_iter(numbers.filter(|&own| is_tied[own as usize]));
        let names = Vec::from_iter((0..self.roots.len() as u32).map(|own| sets.find(own)));
        tied.sort_by_key(|&own| names[own as usize]);
        tied.par_chunk_by(|&one, &next| names[one as usize] == names[next as usize])
            .for_each(|own| drop(search(own)));
        [owners, last_edges].map(into_numbers)
    }

    /// For each vertex of a dead end, the one edge that it can be entered by, and so is never left by. Only where no root
    /// leads can the order matter.
    pub fn only_ways(&self) -> Vec<EdgeId> {
        let only_ways = nones(self.is_street.len());
        let settle = |&vertex: &u32| {
            // Of two threads that each close a way to a fork, one at least sees both closed.
            let is_way = |next: &&Neighbour| {
                next.vertex != vertex
                    && only_ways[next.vertex as usize].load(SeqCst) != next.edge
                    && (self.may_enter)(vertex, next.vertex)
            };
            let mut ways = self.streets_at(vertex).filter(is_way);
            let (Some(only), None) = (ways.next(), ways.next()) else { return None };
            self.roots.binary_search(&vertex).err()?;
            only_ways[vertex as usize]
                .compare_exchange(NONE, only.edge, SeqCst, SeqCst)
                .ok()
                .map(|_| only.vertex)
        };
        let streets =
            (0..self.is_street.len() as u32).into_par_iter().filter(|&own| self.is_street[own as usize]);
        streets.for_each(|vertex| std::iter::successors(Some(vertex), settle).for_each(drop));
        into_numbers(only_ways)
    }
}

#[test]
fn ties_fall_as_in_one_search_from_all_roots() {
    use rand::{Rng, SeedableRng};
    use steiner::graph::Edge;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    for seed in 0..400u64 {
        let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let count = dice.random_range(2..600);
        let edge = |_| {
            let from = dice.random_range(0..count);
            Edge { ends: [from, (from + dice.random_range(0..12)) % count], cost: 0 }
        };
        let graph = Graph::new(
            count as usize,
            (0..count * (2 + seed as u32 % 3) / 2).map(edge).collect(),
            Vec::new(),
        );
        let longest = 2 + seed as u32 % 40;
        let lengths = Vec::from_iter(graph.edges().iter().map(|_| dice.random_range(0..longest)));
        let roots = Vec::from_iter((0..count).filter(|_| dice.random_bool(0.05)));
        let is_street = Vec::from_iter((0..count).map(|own| roots.contains(&own) || dice.random_bool(0.8)));
        let limit =
            |_| if dice.random_bool(0.3) { i64::from(dice.random_range(0..5 * longest)) } else { FAR };
        let mut points =
            Vec::from_iter((0..count).map(limit).map(|limit| Point { limit, ..Point::JUNCTION }));
        let may_enter = |vertex: u32, from: u32| !(vertex + 3 * from).is_multiple_of(17);
        let streets = Streets { graph: &graph, roots: &roots, is_street: &is_street, may_enter };

        let mut expected = vec![(FAR, NONE, NONE); count as usize];
        (0..).zip(&roots).for_each(|(number, &root)| expected[root as usize] = (0, number, NONE));
        let mut frontier = Frontier::of(roots.iter().copied());
        while let Some((route, vertex)) = frontier.pop() {
            let (least, root, _) = expected[vertex as usize];
            for next in
                graph.neighbours(vertex).iter().filter(|_| route == least && is_street[vertex as usize])
            {
                let (further, place) = (route + i64::from(lengths[next.edge as usize]), next.vertex as usize);
                if further < expected[place].0
                    && further <= points[place].limit
                    && may_enter(next.vertex, vertex)
                {
                    expected[place] = (further, root, next.edge);
                    frontier.push_as(
                        is_street[place] && streets.streets_at(next.vertex).count() > 2,
                        further,
                        next.vertex,
                    );
                }
            }
        }
        let routes = Routes { limit: 0, lengths, allowances: Vec::new() };
        let last_edges = pool.install(|| streets.find_shortest(&routes, &mut points));
        let found =
            points.iter().zip(last_edges).map(|(point, edge)| (point.shortest, point.nearest_root, edge));
        assert_eq!(Vec::from_iter(found), expected, "{seed}");
    }
}
