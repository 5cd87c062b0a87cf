//! Finds the violated cuts near each sink without a flow: it grows a set round the sink, and looks at each cut on the way.
//!
//! The next vertex is the one that sends the set most for what enters it. That takes a tenth of the work of a flow,
//! which must fetch a whole unit from afar before it stops at a cut close by. It misses the cuts round large districts.

use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{
    GROWTH_ARC_WEIGHT, GROWTH_HOP_DEMERIT, GROWTH_MOST_CUTS, GROWTH_VERTICES, WORK_PER_VISIT,
};
use std::collections::BinaryHeap;

/// An edge, seen from one end. An arc that is dead has no width.
#[derive(Clone, Copy)]
struct Link {
    tail: Vertex,
    inward: f32,
    outward: f32,
}

/// The graph, with each arc as wide as its value and the creep.
pub(super) struct Widths<'a> {
    pub digraph: &'a Digraph,
    first: Vec<u32>,
    links: Vec<Link>,
    /// For each vertex, the weight of the arcs into it.
    inflows: Vec<f32>,
    heads: Vec<Vertex>,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The last sink that it was met for.
    turn: u32,
    /// Where it is in the order of the growth.
    place: u16,
    hops: u16,
    /// The weights of its arcs into the set, and of those into it from outside the set.
    sent: f32,
    received: f32,
}

const OUTSIDE: u16 = u16::MAX;

pub(super) struct Growth<'a> {
    widths: &'a Widths<'a>,
    slots: Vec<Slot>,
    turn: u32,
    /// A vertex, below the bits of its merit.
    queue: BinaryHeap<u64>,
    /// The set's vertices, each with the width of the cut once it was in.
    pub order: Vec<(Vertex, f32)>,
}

/// In the order of a growth even an idle arc counts for something, which keeps its cuts short.
#[inline]
fn weight(width: f32) -> f32 {
    if width > 0.0 { width + GROWTH_ARC_WEIGHT } else { 0.0 }
}

impl<'a> Widths<'a> {
    pub fn new(digraph: &'a Digraph, width: impl Fn(usize) -> f64) -> Self {
        let width =
            |arc: Arc| if digraph.alive[arc as usize] { width(arc as usize).max(1e-9) as f32 } else { 0.0 };
        let link = |&(tail, arc): &(Vertex, Arc)| Link { tail, inward: width(arc), outward: width(arc ^ 1) };
        let (mut first, mut links, mut inflows) =
            (vec![], Vec::with_capacity(2 * digraph.edge_count()), vec![]);
        let mut heads = vec![0; digraph.alive.len()];
        for head in digraph.vertices() {
            digraph.links(head).iter().for_each(|link| heads[link.1 as usize] = head);
            let start = links.len();
            links.extend(digraph.links(head).iter().map(link));
            first.push(start as u32);
            inflows.push(links[start..].iter().map(|link| weight(link.inward)).sum());
        }
        first.push(links.len() as u32);
        Self { digraph, first, links, inflows, heads }
    }

    /// Cuts round these sinks that are not as wide as `enough`.
    pub fn narrow_cuts(&self, sinks: &[Vertex], enough: f64, effort: &mut Effort) -> Vec<Row> {
        effort.spend(10 * self.links.len() as u64);
        let shares = effort.share(sinks.chunks(effort.stretch(sinks.len())), |sinks, effort| {
            let mut growth = Growth::new(self);
            let mut cuts = vec![];
            for &sink in sinks {
                growth.grow::<false>([sink, self.digraph.root], GROWTH_VERTICES, None::<fn(_) -> _>);
                cuts.extend((0..GROWTH_MOST_CUTS).map_while(|_| growth.narrowest_cut(sink, enough as f32)));
                if !effort.spend(WORK_PER_VISIT * growth.order.len() as u64) {
                    break;
                }
            }
            cuts
        });
        shares.into_iter().flatten().collect()
    }

    #[inline]
    pub fn head(&self, arc: Arc) -> Vertex {
        self.heads[arc as usize]
    }

    #[inline]
    fn links(&self, head: Vertex) -> &[Link] {
        &self.links[self.first[head as usize] as usize..self.first[head as usize + 1] as usize]
    }
}

impl<'a> Growth<'a> {
    pub fn new(widths: &'a Widths) -> Self {
        let slots = vec![Slot::default(); widths.inflows.len()];
        Self { widths, slots, turn: 0, queue: BinaryHeap::new(), order: vec![] }
    }

    /// Moves up to `most` vertices across a cut, from `start` on, and never the `fixed` one. `is_across` knows those that
    /// were there before. A growth `WITH` the arcs takes vertices out of the set, and sees each arc reversed.
    pub fn grow<const WITH: bool>(
        &mut self,
        [start, fixed]: [Vertex; 2],
        most: usize,
        is_across: Option<impl Fn(Vertex) -> bool>,
    ) {
        self.turn += 1;
        let Self { widths, ref mut slots, turn, ref mut queue, ref mut order } = *self;
        let links = |head| {
            let turned = |&Link { tail, inward, outward }| {
                if WITH { (tail, outward, inward) } else { (tail, inward, outward) }
            };
            widths.links(head).iter().map(turned)
        };
        let weights = |vertex: Vertex| match &is_across {
            None => (0.0, widths.inflows[vertex as usize]),
            Some(is_across) => links(vertex).fold((0.0, 0.0), |(sent, received), (tail, inward, outward)| {
                if is_across(tail) {
                    (sent + weight(outward), received)
                } else {
                    (sent, received + weight(inward))
                }
            }),
        };
        order.clear();
        queue.clear();
        queue.push(start.into());
        slots[start as usize] = Slot { turn, place: OUTSIDE, ..Slot::default() };
        let mut width = 0.0;
        while let Some(head) = queue.pop().map(|entry| entry as Vertex).filter(|_| order.len() < most) {
            let slot = &mut slots[head as usize];
            if slot.place != OUTSIDE {
                continue;
            }
            slot.place = order.len() as u16;
            let hops = slot.hops + 1;
            for (tail, inward, outward) in links(head) {
                let slot = &mut slots[tail as usize];
                if slot.turn == turn && slot.place != OUTSIDE || is_across.as_ref().is_some_and(|is| is(tail))
                {
                    width -= outward;
                    continue;
                } else if slot.turn != turn {
                    let (sent, received) = weights(tail);
                    *slot = Slot { turn, place: OUTSIDE, hops, sent, received };
                }
                width += inward;
                (slot.sent, slot.received) = (slot.sent + weight(inward), slot.received - weight(outward));
                if inward > 0.0 && tail != fixed {
                    let nearness = GROWTH_HOP_DEMERIT * (most - usize::from(slot.hops)) as f32;
                    let merit = slot.sent / (slot.sent + slot.received.max(0.0)) + nearness;
                    queue.push(u64::from(merit.to_bits()) << 32 | u64::from(tail));
                }
            }
            order.push((head, width));
        }
    }

    /// The next call passes over it, and over those of about its size.
    fn narrowest_cut(&mut self, sink: Vertex, enough: f32) -> Option<Row> {
        let Self { widths, slots, order, .. } = self;
        let narrow = (0..order.len()).filter(|&place| order[place].1 < enough);
        let last = narrow.min_by(|&a, &b| order[a].1.total_cmp(&order[b].1))?;
        order.iter_mut().take(last * 4 / 3 + 2).skip(last * 3 / 4).for_each(|entry| entry.1 = f32::MAX);
        let ways = order[..=last].iter().flat_map(|&(head, _)| widths.digraph.incoming(head));
        let ways = ways.filter(|way| usize::from(slots[way.0 as usize].place) > last);
        Some(Row::new(Kind::Cut(sink), ways.map(|way| way.1), []))
    }
}
