//! Moves a long cut round each place at which the values have slipped through it.
//!
//! The cut round a district has hundreds of such places, and the best cut after it differs from it at all of them. A flow
//! would find another of any shape, across arcs that other cuts have used up. This one can take over the old one's price.

use super::cut::Cut;
use super::graph::{Mesh, Slot};
use super::growth::{Growth, Widths};
use crate::graph::Vertex;
use crate::tuning::{MENDING_LEAST_VALUE, MENDING_MOST_DOUBLINGS, MENDING_VERTICES, MESH_WORK_PER_VISIT};

/// What an arc is to the set.
#[derive(Clone, Copy, PartialEq)]
enum Crossing {
    None,
    Leaves,
    Enters,
    /// It comes from a leaf other than the sink, which is always outside.
    Foreign,
}

pub(super) struct Mender<'a> {
    mesh: &'a Mesh,
    widths: &'a Widths,
    growth: &'a mut Growth,
    crossings: Vec<Crossing>,
    /// The slots that may enter the set.
    border: Vec<Slot>,
    pub work: u64,
}

impl<'a> Mender<'a> {
    pub fn new(mesh: &'a Mesh, widths: &'a Widths, growth: &'a mut Growth) -> Self {
        let crossings = vec![Crossing::None; mesh.ways.len()];
        let mut own = Self { mesh, widths, growth, crossings, border: vec![], work: 0 };
        mesh.sinks.iter().for_each(|&sink| own.mark_if_leaf(sink, Crossing::Foreign));
        own
    }

    /// Whatever it does, the result is the cut round a set with the sink and without the root.
    pub fn mend(&mut self, &Cut { sink, ref slots, .. }: &Cut, values: &[f32]) -> Cut {
        let mesh = self.mesh;
        self.mark_if_leaf(sink, Crossing::None);
        slots.iter().for_each(|&slot| self.enter(slot));
        self.work += 15 * slots.len() as u64;
        let doublings = (slots.len() / MENDING_VERTICES).max(1).ilog2().min(MENDING_MOST_DOUBLINGS);
        for (turn, &slot) in
            slots.iter().enumerate().filter(|it| values[*it.1 as usize] > MENDING_LEAST_VALUE)
        {
            // Each size gets the same work. A whole branch may have to change sides.
            let most = MENDING_VERTICES << search::mix(self.work).trailing_zeros().min(doublings);
            for is_outwards in [turn % 2 == 0, turn % 2 == 1] {
                match is_outwards {
                    _ if self.crossings[slot as usize] != Crossing::Enters => {}
                    true => self.shift::<false>(mesh.ways[slot as usize].tail, mesh.root, most),
                    false => self.shift::<true>(mesh.head(slot), sink, most),
                }
            }
        }
        let mut border = std::mem::take(&mut self.border);
        border.retain(|&slot| self.crossings[slot as usize] == Crossing::Enters && self.clear(slot));
        self.mark_if_leaf(sink, Crossing::Foreign);
        let cut = Cut::new(sink, &border, 0.0);
        border.clear();
        self.border = border;
        cut
    }

    fn mark_if_leaf(&mut self, sink: Vertex, crossing: Crossing) {
        if self.mesh.is_leaf[sink as usize] {
            let ways = &self.mesh.ways[self.mesh.entering(sink)];
            ways.iter().for_each(|way| self.crossings[way.twin as usize] = crossing);
        }
    }

    #[inline]
    fn enter(&mut self, slot: Slot) {
        self.crossings[slot as usize] = Crossing::Enters;
        self.crossings[self.mesh.ways[slot as usize].twin as usize] = Crossing::Leaves;
        self.border.push(slot);
    }

    /// Takes an edge out of the border, and says whether it was in it.
    #[inline]
    fn clear(&mut self, slot: Slot) -> bool {
        self.crossings[self.mesh.ways[slot as usize].twin as usize] = Crossing::None;
        std::mem::replace(&mut self.crossings[slot as usize], Crossing::None) != Crossing::None
    }

    /// Moves as much of a growth into the set, or `OUT` of it, as narrows the cut most.
    fn shift<const OUT: bool>(&mut self, start: Vertex, fixed: Vertex, most: usize) {
        let Self { mesh, widths, ref mut growth, ref crossings, .. } = *self;
        if start == fixed {
            return;
        }
        let is_across = |slot: usize| match OUT {
            true => matches!(crossings[slot], Crossing::Enters | Crossing::Foreign),
            false => crossings[slot] == Crossing::Leaves,
        };
        growth.grow::<OUT>((mesh, widths), [start, fixed], most, Some(is_across));
        self.work += MESH_WORK_PER_VISIT * growth.order.len() as u64;
        let narrower = growth.order.iter().zip(1..).filter(|(step, _)| step.1 < -1e-3);
        let count = narrower.min_by(|a, b| a.0.1.total_cmp(&b.0.1)).map_or(0, |best| best.1);
        for place in 0..count {
            for slot in mesh.entering(self.growth.order[place].0) {
                if self.crossings[slot] != Crossing::Foreign && !self.clear(slot as Slot) {
                    self.enter(if OUT { mesh.ways[slot].twin } else { slot as Slot });
                }
            }
        }
    }
}
