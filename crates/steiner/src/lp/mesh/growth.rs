//! Finds the violated cuts near each sink without a flow: it grows a set round the sink, and looks at each cut on the way.
//!
//! The next vertex is the one that sends the set most for what enters it. That takes a tenth of the work of a flow,
//! which must fetch a whole unit from afar before it stops at a cut close by. It misses the cuts round large districts.

use super::cut::Cut;
use super::graph::{Mesh, Slot};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{GROWTH_ARC_WEIGHT, GROWTH_HOP_DEMERIT, GROWTH_MOST_CUTS, GROWTH_VERTICES};

/// An edge, seen from one end. An arc that is dead has no width.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    tail: Vertex,
    inward: f32,
    outward: f32,
}

/// The graph, with each arc as wide as its value and the creep.
#[derive(Default)]
pub(super) struct Widths {
    links: Vec<Link>,
    /// For each vertex, the weight of the arcs into it.
    inflows: Vec<f32>,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    /// The last growth that met it.
    turn: u32,
    /// Where it is in the order of the growth.
    place: u16,
    hops: u16,
    /// The weights of its arcs into the set, and of those into it from outside the set.
    sent: f32,
    received: f32,
}

const OUTSIDE: u16 = u16::MAX;

/// Vertices by their merits, which go from 0 to 2 in so many steps as `filled` has bits. Of equals, the last comes first.
struct Queue {
    filled: u64,
    lasts: [u32; u64::BITS as usize],
    /// Each with the one before it of its merit.
    entries: Vec<(Vertex, u32)>,
}

#[derive(Default)]
pub(super) struct Growth {
    sightings: Vec<Sighting>,
    turn: u32,
    queue: Queue,
    /// The set's vertices, each with the width of the cut once it was in.
    pub order: Vec<(Vertex, f32)>,
    border: Vec<Slot>,
}

/// In the order of a growth even an idle arc counts for something, which keeps its cuts short.
#[inline]
fn weight(width: f32) -> f32 {
    if width > 0.0 { width + GROWTH_ARC_WEIGHT } else { 0.0 }
}

impl Widths {
    pub fn measure(&mut self, mesh: &Mesh, width: impl Fn(usize) -> f32 + Sync, effort: &mut Effort) {
        let width = |slot: usize| if mesh.is_alive(slot) { width(slot).max(1e-9) } else { 0.0 };
        self.links.resize(mesh.ways.len(), Link::default());
        let inflows = effort.share(mesh.tiles().zip(mesh.split(&mut self.links)), |(tile, links), effort| {
            let slots = mesh.span(tile.clone());
            for ((link, way), slot) in links.iter_mut().zip(&mesh.ways[slots.clone()]).zip(slots.clone()) {
                *link = Link { tail: way.tail, inward: width(slot), outward: width(way.twin as usize) };
            }
            effort.spend(8 * links.len() as u64);
            let inflow =
                |head| mesh.entering(head).map(|slot| weight(links[slot - slots.start].inward)).sum();
            Vec::<f32>::from_iter(tile.map(inflow))
        });
        self.inflows = inflows.concat();
        self.inflows.push(0.0);
    }
}

impl Default for Queue {
    fn default() -> Self {
        Self { filled: 0, lasts: [0; _], entries: vec![] }
    }
}

impl Queue {
    #[inline]
    fn push(&mut self, vertex: Vertex, merit: f32) {
        let step = ((merit * (u64::BITS / 2) as f32) as u32).min(u64::BITS - 1);
        let before = std::mem::replace(&mut self.lasts[step as usize], self.entries.len() as u32);
        self.entries.push((vertex, if self.filled >> step & 1 == 1 { before } else { u32::MAX }));
        self.filled |= 1 << step;
    }

    #[inline]
    fn pop(&mut self) -> Option<Vertex> {
        let step = self.filled.checked_ilog2()?;
        let (vertex, before) = self.entries[self.lasts[step as usize] as usize];
        self.lasts[step as usize] = before;
        self.filled ^= u64::from(before == u32::MAX) << step;
        Some(vertex)
    }
}

impl Growth {
    /// Adds the cuts round the sink that are not as wide as `enough`.
    pub fn narrow_cuts(&mut self, graph: (&Mesh, &Widths), sink: Vertex, enough: f32, cuts: &mut Vec<Cut>) {
        self.grow::<false>(graph, [sink, graph.0.root], (k!("GROWTH_VERTICES", GROWTH_VERTICES) as usize), None::<fn(_) -> _>);
        cuts.extend((0..GROWTH_MOST_CUTS).map_while(|_| self.narrowest_cut(graph.0, sink, enough)));
    }

    /// Moves up to `most` vertices across a cut, from `start` on, and never the `fixed` one. `is_across` knows the slots
    /// from those that were there before. A growth `WITH` the arcs takes vertices out of the set, and sees each arc reversed.
    pub fn grow<const WITH: bool>(
        &mut self,
        (mesh, widths): (&Mesh, &Widths),
        [start, fixed]: [Vertex; 2],
        most: usize,
        is_across: Option<impl Fn(usize) -> bool>,
    ) {
        self.turn += 1;
        self.sightings.resize(mesh.vertices.len(), Sighting::default());
        let Self { ref mut sightings, turn, ref mut queue, ref mut order, .. } = *self;
        let links = |head| {
            let turned = |(slot, &Link { tail, inward, outward })| {
                if WITH { (slot, tail, outward, inward) } else { (slot, tail, inward, outward) }
            };
            mesh.entering(head).zip(&widths.links[mesh.entering(head)]).map(turned)
        };
        let weights = |vertex: Vertex| match &is_across {
            Some(is_across) if vertex != fixed => {
                links(vertex).fold((0.0, 0.0), |(sent, received), (slot, _, inward, outward)| {
                    if is_across(slot) {
                        (sent + weight(outward), received)
                    } else {
                        (sent, received + weight(inward))
                    }
                })
            }
            _ => (0.0, widths.inflows[vertex as usize]),
        };
        order.clear();
        queue.entries.clear();
        queue.filled = 0;
        queue.push(start, 0.0);
        sightings[start as usize] = Sighting { turn, place: OUTSIDE, ..Sighting::default() };
        let mut width = 0.0;
        while let Some(head) = queue.pop().filter(|_| order.len() < most) {
            let own = &mut sightings[head as usize];
            if own.place != OUTSIDE {
                continue;
            }
            own.place = order.len() as u16;
            let hops = own.hops + 1;
            for (slot, tail, inward, outward) in links(head) {
                let next = &mut sightings[tail as usize];
                if next.turn == turn && next.place != OUTSIDE || is_across.as_ref().is_some_and(|is| is(slot))
                {
                    width -= outward;
                    continue;
                } else if next.turn != turn {
                    let (sent, received) = weights(tail);
                    *next = Sighting { turn, place: OUTSIDE, hops, sent, received };
                }
                width += inward;
                (next.sent, next.received) = (next.sent + weight(inward), next.received - weight(outward));
                if inward > 0.0 && tail != fixed {
                    let nearness = 1.0 - GROWTH_HOP_DEMERIT * f32::from(next.hops);
                    queue.push(tail, next.sent / (next.sent + next.received.max(0.0)) + nearness);
                }
            }
            order.push((head, width));
        }
    }

    /// The next call passes over it, and over those of about its size.
    fn narrowest_cut(&mut self, mesh: &Mesh, sink: Vertex, enough: f32) -> Option<Cut> {
        let Self { sightings, order, border, .. } = self;
        let narrow = (0..order.len()).filter(|&place| order[place].1 < enough);
        let last = narrow.min_by(|&a, &b| order[a].1.total_cmp(&order[b].1))?;
        order.iter_mut().take(last * 4 / 3 + 2).skip(last * 3 / 4).for_each(|entry| entry.1 = f32::MAX);
        let mut count = 0;
        for slots in order[..=last].iter().map(|&(head, _)| mesh.entering(head)) {
            border.resize(border.len().max(count + slots.len()), 0);
            for slot in slots {
                let tail = mesh.ways[slot].tail as usize;
                border[count] = slot as Slot;
                count += usize::from((usize::from(sightings[tail].place) > last) & !mesh.is_leaf[tail]);
            }
        }
        Some(Cut::new(sink, &border[..count], 0.0))
    }
}
