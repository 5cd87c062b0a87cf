//! Which ways into a group come from outside its rim.
//!
//! Every street across a rim serves the group in both directions. But a tree that comes from the inside has served it
//! already. Without those ways a cut is stronger, and no flow has to search the inside.

use super::digraph::{Arc, Digraph};
use crate::bound::Direction;
use crate::graph::Vertex;
use crate::tuning::RIM_MOST_JUNCTIONS_PER_INLET;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An arc between junctions. Its reverse is `chain ^ 1`.
pub(super) type Chain = u32;

/// A way from a junction to a sink that passes no other junction.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Inlet {
    pub junction: Vertex,
    /// The arc on which the tree serves the sink. `None` if the junction is the sink.
    pub arc: Option<Arc>,
    /// The chain of that arc, unless it is the leaf's own.
    pub chain: Option<Chain>,
    /// If the leaf's own arc starts within a chain from the junction, the arc that leads there.
    pub tap: Option<Arc>,
}

impl Inlet {
    /// Inlets are listed once, and outlive their arcs. A row may have only this one.
    #[inline]
    pub fn live_arc(&self, digraph: &Digraph) -> Option<Arc> {
        self.arc.filter(|&arc| digraph.alive[arc as usize])
    }
}

pub(super) struct Rims<'a> {
    junctions: &'a Digraph,
    /// How many chains each junction is from the root.
    depths: Vec<u64>,
    /// The latest search that saw each junction, and whether each search got out.
    seen_by: Vec<u32>,
    got_out: Vec<bool>,
    /// For each chain, the first search of the latest group that it serves.
    serves: Vec<u32>,
    queue: BinaryHeap<Reverse<(u32, Vertex)>>,
}

impl<'a> Rims<'a> {
    pub fn new(junctions: &'a Digraph) -> Self {
        let chains = junctions.alive.len();
        Self {
            junctions,
            depths: junctions.distances(&[junctions.root], Direction::Along, &vec![1; chains], u64::MAX),
            seen_by: vec![0; junctions.vertex_count()],
            got_out: vec![true],
            serves: vec![0; chains],
            queue: BinaryHeap::new(),
        }
    }

    /// Drops those of a group's inlets that the root can reach only by a chain which serves the group.
    pub fn keep_outer(&mut self, inlets: &mut Vec<Inlet>) {
        let (first, most) = (self.got_out.len() as u32, RIM_MOST_JUNCTIONS_PER_INLET * inlets.len());
        let mut nearest = u64::MAX;
        for (junction, chain) in inlets.iter().filter_map(|inlet| Some((inlet.junction, inlet.chain?))) {
            self.serves[chain as usize] = first;
            nearest = nearest.min(self.depths[junction as usize]);
        }
        inlets.retain(|inlet| {
            if self.seen_by[inlet.junction as usize] < first {
                let got_out = self.gets_out(inlet.junction, first, nearest, most);
                self.got_out.push(got_out);
            }
            self.got_out[self.seen_by[inlet.junction as usize] as usize]
        });
    }

    /// Heads for the root. No junction that is as near to that as the `nearest` inlet needs one. In doubt it says yes.
    fn gets_out(&mut self, start: Vertex, first: u32, nearest: u64, most: usize) -> bool {
        let search = self.got_out.len() as u32;
        self.seen_by[start as usize] = search;
        self.queue.clear();
        self.queue.push(Reverse((0, start)));
        for _ in 0..most {
            let Some(Reverse((_, head))) = self.queue.pop() else { return false };
            if self.depths[head as usize] <= nearest {
                return true;
            }
            for &(tail, _) in
                self.junctions.links(head).iter().filter(|link| self.serves[link.1 as usize] != first)
            {
                let seen_by = &mut self.seen_by[tail as usize];
                if *seen_by < first {
                    *seen_by = search;
                    self.queue.push(Reverse((self.depths[tail as usize] as u32, tail)));
                } else if self.got_out.get(*seen_by as usize) == Some(&true) {
                    return true;
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::super::chains::Chains;
    use super::super::farthest_first::tests::town;
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn the_ways_that_are_kept_still_cut_each_group_off_and_many_go() {
        let graph = town(&mut rand_pcg::Pcg64Mcg::seed_from_u64(0));
        let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
        let (chains, mut kept, mut all) = (Chains::new(&digraph, true), 0, 0);
        for &sink in &digraph.sinks {
            let (inlets, mut lengths) = (chains.inlets(&digraph, sink), vec![0; digraph.alive.len()]);
            inlets.iter().for_each(|inlet| lengths[inlet.arc.unwrap() as usize] = 1);
            assert_eq!(digraph.distances(&[0], Direction::Along, &lengths, 1)[sink as usize], 1);
            let ways = |link: &(Vertex, _)| if chains.junction(link.0).is_some() { 1 } else { 2 };
            if inlets.iter().all(|inlet| inlet.chain.is_some()) {
                (kept, all) =
                    (kept + inlets.len(), all + digraph.links(sink).iter().map(ways).sum::<usize>());
            }
        }
        assert!(all > 1000 && 2 * kept <= all, "{kept} of {all}");
    }
}
