//! The graph with noise on its costs, and the bottlenecks between its terminals.

use crate::argument::crew::Tally;
use crate::format::Ends;
use crate::rejection::ensure;
use crate::sets::Sets;
use crate::{Checked, Cost, Graph, MAX_COST, Vertex};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The terminals sit in a row, such that the bottleneck of two is the widest gap between them.
pub(super) type Seat = u32;

pub(super) struct Ground {
    /// Each edge twice, with its far end and its mark, and where each vertex's begin.
    links: Vec<super::Entry>,
    begins: Vec<usize>,
    /// For each vertex, the distance to its nearest terminal, and the lowest of those.
    pub nearest: Vec<(Cost, Vertex)>,
    pub seated: Vec<Vertex>,
    seats: Vec<Option<Seat>>,
    /// `widest[k][seat]` is the widest of the 2^k gaps that follow the seat.
    widest: Vec<Vec<Cost>>,
}

impl Ground {
    pub fn new(graph: &Graph, kept: &Graph, shift: u32, tally: &mut Tally) -> Checked<Self> {
        let total: u128 = graph.edges().map(|(_, cost)| u128::from(cost) + 1).sum();
        ensure!(shift < 64 && total <= u128::from(MAX_COST / 4) >> shift, "the costs are too large");
        ensure!(graph.edges().all(|(_, cost)| cost > 0), "an edge costs nothing");
        ensure!(graph.terminal_count() > 1, "there is nothing to join");
        // A tree has fewer edges than the graph has vertices, so its noise is less than one unit.
        let range = ((1u128 << shift) / graph.vertex_count() as u128).max(1);
        let (mut links, mut begins) = (Vec::new(), vec![0]);
        // For each vertex, the last one that a kept edge was seen to join it to.
        let mut kept_with = vec![None; graph.vertex_count()];
        for vertex in 0..graph.vertex_count() as Vertex {
            kept.links(vertex).iter().for_each(|link| kept_with[link.0 as usize] = Some(vertex));
            tally.spend(8 * graph.links(vertex).len())?;
            links.extend(graph.links(vertex).iter().map(|&(next, cost)| {
                let noisy = (cost << shift) + ((range * u128::from(draw([vertex, next]))) >> 64) as Cost;
                super::Entry(2 * noisy + u64::from(kept_with[next as usize] != Some(vertex)), next)
            }));
            begins.push(links.len());
        }
        let (nearest, seats) =
            (vec![(Cost::MAX, Vertex::MAX); graph.vertex_count()], vec![None; graph.vertex_count()]);
        let mut ground = Self { links, begins, nearest, seated: Vec::new(), seats, widest: Vec::new() };
        ground.find_nearest(graph, tally)?;
        ground.seat_terminals(graph)?;
        Ok(ground)
    }

    pub fn links(&self, vertex: Vertex) -> &[super::Entry] {
        &self.links[self.begins[vertex as usize]..self.begins[vertex as usize + 1]]
    }

    pub fn seat_of(&self, vertex: Vertex) -> Option<Seat> {
        self.seats[vertex as usize]
    }

    pub fn bottleneck(&self, a: Seat, b: Seat) -> Cost {
        let (left, right) = (a.min(b) as usize, a.max(b) as usize);
        let Some(k) = (right - left).checked_ilog2() else { return 0 };
        self.widest[k as usize][left].max(self.widest[k as usize][right - (1 << k)])
    }

    /// The least from a terminal to any of these sorted ones.
    pub fn bottleneck_to(&self, seats: &[Seat], seat: Seat) -> Cost {
        let (before, after) = seats.split_at(seats.partition_point(|&other| other < seat));
        let to = |other: Option<&Seat>| other.map_or(Cost::MAX, |&other| self.bottleneck(seat, other));
        to(before.last()).min(to(after.first()))
    }

    fn find_nearest(&mut self, graph: &Graph, tally: &mut Tally) -> Checked {
        graph.terminals().for_each(|terminal| self.nearest[terminal as usize] = (0, terminal));
        let mut queue: BinaryHeap<_> = graph.terminals().map(|terminal| Reverse((0, terminal))).collect();
        while let Some(Reverse((reached, vertex))) = queue.pop() {
            let (distance, terminal) = self.nearest[vertex as usize];
            for slot in (self.begins[vertex as usize]..self.begins[vertex as usize + 1])
                .take_while(|_| reached == distance)
            {
                let super::Entry(mark, next) = self.links[slot];
                let (way, known) = ((distance + mark / 2, terminal), &mut self.nearest[next as usize]);
                if way.0 < known.0 {
                    queue.push(Reverse((way.0, next)));
                }
                *known = way.min(*known);
            }
            tally.spend(64)?;
        }
        Ok(())
    }

    /// Kruskal's algorithm on the ways from one terminal's region to another's puts rows end to end.
    fn seat_terminals(&mut self, graph: &Graph) -> Checked {
        let mut ways = Vec::new();
        for (vertex, &(near, from)) in (0..).zip(&self.nearest) {
            for &super::Entry(mark, next) in self.links(vertex) {
                let (far, to) = self.nearest[next as usize];
                ways.extend((from < to).then(|| (near + mark / 2 + far, from, to)));
            }
        }
        ways.sort_unstable_by_key(|way| way.0);
        // Each terminal with the gap before it.
        let mut rows: rustc_hash::FxHashMap<_, _> =
            graph.terminals().map(|end| (end, vec![(end, 0)])).collect();
        let mut sets = Sets::new(graph.vertex_count());
        for (length, from, to) in ways {
            let roots = [sets.root(from), sets.root(to)];
            if sets.join(from, to, length) {
                let mut both = roots.map(|root| rows.remove(&root).unwrap_or_default());
                both.sort_by_key(Vec::len);
                let [mut short, mut long] = both;
                short[0].1 = length;
                long.append(&mut short);
                rows.insert(sets.root(from), long);
            }
        }
        ensure!(rows.len() == 1, "the terminals are not connected");
        let (seated, gaps): (Vec<_>, Vec<_>) = rows.into_values().flatten().unzip();
        (0..).zip(&seated).for_each(|(seat, &terminal)| self.seats[terminal as usize] = Some(seat));
        let double = |(span, gaps): &(usize, Vec<Cost>)| {
            let wider = gaps.iter().zip(gaps.get(*span..)?).map(|(&a, &b)| a.max(b));
            Some((2 * span, wider.collect()))
        };
        self.widest =
            std::iter::successors(Some((1, gaps[1..].to_vec())), double).map(|pair| pair.1).collect();
        self.seated = seated;
        Ok(())
    }
}

fn draw([a, b]: Ends) -> u64 {
    let mix = |value: u64| (value ^ value >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    mix(mix((u64::from(a.min(b)) << 32) + u64::from(a.max(b))))
}
