//! A cut as the border of its set. It has the dead arcs too, so which side a neighbour is on shows from the edge alone.

use super::graph::{Mesh, Slot};
use crate::graph::Vertex;
use crate::lp::row::{Kind, Row};

pub(super) struct Cut {
    pub sink: Vertex,
    /// All that enter the set, except from leaves. The set has no leaf but the sink.
    pub slots: Box<[Slot]>,
    /// Equal cuts have equal ones.
    pub fingerprint: u64,
    pub dual: f64,
    /// For how many runs it has had no price.
    pub idle: u8,
    /// How far its last steps have moved its arcs.
    pub unrest: f32,
}

impl Cut {
    pub fn new(sink: Vertex, slots: &[Slot], dual: f64) -> Self {
        let fingerprint = slots.iter().fold(0u64, |sum, &slot| sum.wrapping_add(search::mix(slot.into())));
        Self { sink, slots: slots.into(), fingerprint, dual, idle: 0, unrest: 1.0 }
    }

    pub fn value(&self, values: &[f32]) -> f32 {
        self.slots.iter().map(|&slot| values[slot as usize]).sum()
    }

    pub fn border(&self, mesh: &Mesh) -> Row {
        let arcs = self.slots.iter().map(|&slot| mesh.arcs[slot as usize]);
        Row::new(Kind::Cut(mesh.vertices[self.sink as usize]), arcs, []).with_dual(self.dual)
    }

    pub fn row(&self, mesh: &Mesh) -> Row {
        let mut arcs = Vec::with_capacity(self.slots.len());
        let live = self.slots.iter().map(|&slot| slot as usize).filter(|&slot| mesh.is_alive(slot));
        arcs.extend(live.map(|slot| mesh.arcs[slot]));
        Row::new(Kind::Cut(mesh.vertices[self.sink as usize]), arcs, []).with_dual(self.dual)
    }
}

/// Finds the sets of cuts that come as rows.
pub(super) struct Flood<'a> {
    mesh: &'a Mesh,
    is_open: Vec<bool>,
    is_inside: Vec<bool>,
}

impl<'a> Flood<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        let is_open = (0..mesh.ways.len()).map(|slot| mesh.is_alive(slot)).collect();
        Self { mesh, is_open, is_inside: vec![false; mesh.vertices.len()] }
    }

    /// The cut round all that reaches the sink without these slots, and how many vertices that is.
    pub fn cut(&mut self, sink: Vertex, slots: &[Slot], dual: f64) -> (Cut, usize) {
        let Self { mesh, is_open, is_inside } = self;
        slots.iter().for_each(|&slot| is_open[slot as usize] = false);
        is_inside[sink as usize] = true;
        let (mut members, mut scanned, mut border) = (vec![sink], 0, vec![]);
        while let Some(&head) = members.get(scanned) {
            for slot in mesh.entering(head) {
                let tail = mesh.ways[slot].tail;
                if !is_open[slot] {
                    border.push(slot as Slot);
                } else if !std::mem::replace(&mut is_inside[tail as usize], true) {
                    members.push(tail);
                }
            }
            scanned += 1;
        }
        debug_assert!(!is_inside[mesh.root as usize], "a cut parts its sink from the root");
        border.retain(|&slot| {
            let tail = mesh.ways[slot as usize].tail as usize;
            !is_inside[tail] && !mesh.is_leaf[tail]
        });
        slots.iter().for_each(|&slot| is_open[slot as usize] = mesh.is_alive(slot as usize));
        members.iter().for_each(|&member| is_inside[member as usize] = false);
        (Cut::new(sink, &border, dual), members.len())
    }
}
