//! Where each set has labels, in so few bits that most pairs are ruled out by one instruction.
//!
//! Thousands of sets may have labels at one vertex, and nearly all of those have a member in common.

use super::filed::Filed;
use super::survey::{Place, Survey};
use crate::graph::Vertex;

const NOBODY: Place = Place::MAX;

/// What one set has in one cell. It is filed under one of the two, and its key names the other.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(8))]
pub(super) struct Footprint {
    /// A bit for each of its vertices. Several may have the same.
    pub vertices: u128,
    /// A bit for some of its members. No two have the same.
    pub members: u32,
    pub key: u32,
}

/// Those of the sets of one size.
pub(super) struct Footprints {
    pub by_set: Filed<Footprint>,
    pub by_cell: Filed<Footprint>,
}

/// A *cell* is the junctions that lie nearest to one terminal.
pub(super) struct Cells {
    /// By vertex, with the number of its bit. A terminal has none, since no subtrees meet there.
    of: Vec<(Place, u32)>,
    /// The terminals that have bits in each: the first that it has seen. Sets come by size, so those are the nearest.
    owners: Vec<[Place; u32::BITS as usize]>,
}

impl Cells {
    pub fn new(survey: &Survey) -> Self {
        let mut sizes = vec![0; survey.terminals.len()];
        let of = |&(distance, terminal)| {
            let cell = (1..search::Cost::MAX).contains(&distance).then(|| survey.place_of(terminal))??;
            sizes[cell as usize] += 1;
            Some((cell, sizes[cell as usize] % u128::BITS))
        };
        let of = survey.nearest.iter().map(of).map(|own| own.unwrap_or((NOBODY, 0))).collect();
        Self { of, owners: vec![[NOBODY; _]; sizes.len()] }
    }

    /// Of sets with these members, and labels at these vertices.
    pub fn footprints<'a>(
        &mut self,
        sets: impl Iterator<Item = (&'a [Place], impl Iterator<Item = Vertex>)>,
    ) -> Footprints {
        let (mut all, mut count) = (Vec::new(), 0);
        let (mut covered, mut cells) = (vec![0u128; self.owners.len()], Vec::new());
        for (members, vertices) in sets {
            for (cell, bit) in vertices.map(|vertex| self.of[vertex as usize]) {
                let Some(covered) = covered.get_mut(cell as usize) else { continue };
                if *covered == 0 {
                    cells.push(cell);
                }
                *covered |= 1 << bit;
            }
            for key in cells.drain(..) {
                let (vertices, members) =
                    (std::mem::take(&mut covered[key as usize]), self.bits(key, members));
                all.push((count, Footprint { vertices, members, key }));
            }
            count += 1;
        }
        let by_cell = all.iter().map(|&(key, own)| (own.key, Footprint { key, ..own }));
        Footprints {
            by_set: Filed::new(count as usize, all.iter().copied()),
            by_cell: Filed::new(self.owners.len(), by_cell),
        }
    }

    fn bits(&mut self, cell: Place, members: &[Place]) -> u32 {
        let (owners, mut bits) = (&mut self.owners[cell as usize], 0);
        for &member in members {
            if let Some(bit) = owners.iter().position(|&owner| owner == member || owner == NOBODY) {
                owners[bit] = member;
                bits |= 1 << bit;
            }
        }
        bits
    }
}
