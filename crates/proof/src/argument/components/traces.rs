//! Rules out most pairs of sets without a look at their entries.
//!
//! A *region* is the non-terminals that are nearest to one terminal. Every one that has an entry is in some region.

use super::ground::{Ground, Rank};
use crate::Vertex;
use crate::argument::bits::ones;

/// What a set has in one region.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Trace {
    /// Each of its vertices there sets one bit.
    vertices: u128,
    /// Each bit stands for one terminal that it has.
    terminals: u32,
}

impl Trace {
    /// Adds the numbers of some of the `others`: at least of each that is disjoint from it, and shares a vertex.
    pub fn find_partners(self, others: &[(u32, Self)], found: &mut Vec<u32>) {
        for some in others.chunks(64) {
            let bit = |other: &Self| u64::from(self.terminals & other.terminals == 0);
            for place in ones(some.iter().rev().fold(0, |bits, other| 2 * bits + bit(&other.1))) {
                let (number, other) = some[place];
                // That spares a branch that cannot be predicted.
                found.push(number);
                found.truncate(found.len() - usize::from(self.vertices & other.vertices == 0));
            }
        }
    }
}

pub(super) struct Regions {
    /// By vertex, its region and its bit.
    spots: Vec<Option<(Rank, u8)>>,
    /// By region, the terminals that the bits stand for, and the vertices of the set in hand.
    terminals: Vec<Vec<Rank>>,
    vertices: Vec<u128>,
    touched: Vec<Rank>,
}

impl Regions {
    pub fn new(ground: &Ground) -> Self {
        let mut bits = vec![0; ground.ranked.len()];
        let spot = |&(distance, terminal): &(_, Vertex)| {
            let region = (distance > 0 && terminal != Vertex::MAX).then(|| ground.rank_of(terminal))??;
            bits[region as usize] = (bits[region as usize] + 1) % 128;
            Some((region, bits[region as usize]))
        };
        let spots = ground.nearest.iter().map(spot).collect();
        Self {
            spots,
            terminals: vec![Vec::new(); bits.len()],
            vertices: vec![0; bits.len()],
            touched: Vec::new(),
        }
    }

    /// Of a set that has entries at these vertices, in each region where it has any.
    pub fn traces(&mut self, ranks: &[Rank], vertices: impl Iterator<Item = Vertex>) -> Box<[(Rank, Trace)]> {
        for (region, bit) in vertices.filter_map(|vertex| self.spots[vertex as usize]) {
            if self.vertices[region as usize] == 0 {
                self.touched.push(region);
            }
            self.vertices[region as usize] |= 1 << bit;
        }
        let trace = |region: Rank| {
            let (known, mut terminals) = (&mut self.terminals[region as usize], 0);
            for rank in ranks {
                let bit = known.iter().position(|known| known == rank).unwrap_or(known.len());
                if bit < 32 {
                    known.extend((bit == known.len()).then_some(rank));
                    terminals |= 1 << bit;
                }
            }
            (region, Trace { vertices: std::mem::take(&mut self.vertices[region as usize]), terminals })
        };
        self.touched.drain(..).map(trace).collect()
    }
}
