//! Lets a layer leave out the points along a street, which are nine vertices in ten where sites have a reach.
//!
//! A *point* is not the root, and has just two edges that lead to no leaf. A path that leaves it by one has entered it
//! by the other. So a path that comes off a street has passed the nearest listed vertex behind it, and climbs from there.
//! No path reaches a ring of nothing but points, so its arcs climb nothing.

use super::node::Entries;
use crate::Vertex;

const NOWHERE: u32 = u32::MAX;
const ON_A_RING: u32 = u32::MAX - 1;

/// The default knows no points, and so charges the most.
#[derive(Default)]
pub(super) struct Streets {
    /// Each street's points in order, between its two ends.
    line: Vec<Vertex>,
    /// For each place there, the places of those ends.
    ends: Vec<[u32; 2]>,
    /// For each point, its place.
    places: Vec<u32>,
    /// Those of the present layer, sorted.
    listed: Vec<u32>,
}

impl Streets {
    /// The arcs out of every leaf but the root must be closed.
    pub fn new(entries: &Entries, is_leaf: &[bool], root: Vertex) -> Self {
        let two_ways = |vertex: Vertex| {
            let tails = entries.of(vertex).map(|(_, tail)| tail);
            let mut ways = tails.filter(|&tail| tail == root || !is_leaf[tail as usize]);
            let two = [ways.next()?, ways.next()?];
            (ways.next().is_none() && two[0] != two[1] && vertex != root && !is_leaf[vertex as usize])
                .then_some(two)
        };
        let ways = Vec::from_iter((0..is_leaf.len() as Vertex).map(two_ways));
        let places = ways.iter().map(|two| if two.is_some() { ON_A_RING } else { NOWHERE }).collect();
        let mut own = Self { places, ..Self::default() };
        for (mut point, two) in (0..).zip(&ways) {
            let end = two.iter().flatten().find(|&&next| ways[next as usize].is_none());
            let Some(mut behind) = end.copied().filter(|_| own.places[point as usize] == ON_A_RING) else {
                continue;
            };
            let first = own.line.len() as u32;
            own.line.push(behind);
            while let Some([one, other]) = ways[point as usize] {
                own.places[point as usize] = own.line.len() as u32;
                own.line.push(point);
                (behind, point) = (point, if one == behind { other } else { one });
            }
            own.line.push(point);
            own.ends.resize(own.line.len(), [first, own.line.len() as u32 - 1]);
        }
        own
    }

    pub fn begin_layer(&mut self, vertices: &[Vertex]) {
        self.listed.clear();
        let places = vertices.iter().filter_map(|&vertex| self.places.get(vertex as usize));
        self.listed.extend(places.filter(|&&place| place < ON_A_RING));
        self.listed.sort_unstable();
    }

    /// The last vertex before `head` that is listed or is no point, on any path with this arc. With no such path it is `head`.
    #[inline]
    pub fn behind(&self, tail: Vertex, head: Vertex) -> Vertex {
        let place = match self.places.get(tail as usize).copied() {
            None | Some(NOWHERE) => return tail,
            Some(ON_A_RING) => return head,
            Some(place) => place,
        };
        let [first, last] = self.ends[place as usize];
        let found = if self.line[place as usize + 1] == head {
            let earlier = &self.listed[..self.listed.partition_point(|&listed| listed <= place)];
            earlier.last().map_or(first, |&listed| listed.max(first))
        } else if self.line[place as usize - 1] == head {
            let later = &self.listed[self.listed.partition_point(|&listed| listed < place)..];
            later.first().map_or(last, |&listed| listed.min(last))
        } else {
            place
        };
        self.line[found as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Problem, known::Known, node::Node};
    use super::*;
    use rand::seq::IteratorRandom;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeSet;

    /// A layer is written for a graph that may have more edges, where such a ring was a street between junctions.
    #[test]
    fn a_ring_that_is_cut_off_climbs_nothing() {
        let edges = [[0, 1], [1, 5], [2, 3], [2, 4], [3, 4], [3, 5]].map(|ends| (ends, 1));
        let problem = Problem::new(6, edges.into_iter(), [0, 5].into_iter());
        let mut node = Node::new(&problem);
        node.restrict(&Known::new(&problem.is_terminal));
        let is_leaf = [false, false, false, false, false, true];
        let mut streets = Streets::new(&node.drop_dead_ends(&problem), &is_leaf, 0);
        streets.begin_layer(&[5, 3]);
        assert_eq!(
            [[2, 3], [4, 3], [3, 5], [1, 5]].map(|[tail, head]| streets.behind(tail, head)),
            [3, 3, 5, 1]
        );
    }

    #[test]
    fn every_path_has_passed_the_vertex_behind_and_none_that_is_listed_since() {
        let (random, mut skipped) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(0), 0);
        for _ in 0..3000 {
            let count = random.random_range(3..16);
            let mut ends = BTreeSet::from_iter((1..count).map(|at| [at - 1, at]));
            for high in [(); 4].map(|_| random.random_range(1..count)) {
                ends.insert([random.random_range(0..high), high]);
            }
            let root = random.random_range(0..count);
            let problem =
                Problem::new(count as usize, ends.iter().map(|&ends| (ends, 1)), [root].into_iter());
            let mut node = Node::new(&problem);
            node.restrict(&Known::new(&problem.is_terminal));
            let entries = node.drop_dead_ends(&problem);
            let is_leaf = Vec::from_iter((0..count).map(|_| random.random_bool(0.15)));
            let listed = Vec::from_iter((0..count).filter(|_| random.random_bool(0.3)));
            let mut streets = Streets::new(&entries, &is_leaf, root);
            streets.begin_layer(&listed);
            let (mut path, mut tail) = (vec![root], root);
            while let Some(head) =
                entries.of(tail).map(|way| way.1).filter(|next| !path.contains(next)).choose(random)
                && (tail == root || !is_leaf[tail as usize])
            {
                let behind = path.iter().position(|&at| at == streets.behind(tail, head)).unwrap();
                assert!(!path[behind + 1..].iter().any(|at| listed.contains(at)), "{path:?} of {ends:?}");
                skipped += path.len() - behind - 1;
                path.push(head);
                tail = head;
            }
        }
        assert!(skipped > 3000, "{skipped}");
    }
}
