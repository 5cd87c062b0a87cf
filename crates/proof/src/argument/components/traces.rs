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

/// Each region has more vertices and terminals than bits, and more sets than one word of them.
#[test]
fn disjoint_sets_that_share_a_vertex_are_partners() {
    use super::windows::View;
    use crate::format::{Listing, Window};
    use crate::{Graph, NEVER, argument::parallel::Account, meter::Meter};
    use rand::{SeedableRng, seq::IteratorRandom};
    let (random, mut met) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(0), 0);
    let graph = Graph::simplified(600, (2..600).map(|vertex| ([vertex % 2, vertex], 1)), 0..2);
    let (listing, window) =
        (Listing::default(), Window { vertices: (0..600).collect(), ..Window::default() });
    let (view, account) =
        (View::new(&graph, &listing, &window).unwrap(), Account::new(Meter::new(u64::MAX, NEVER)));
    let mut regions = Regions::new(&Ground::new(&view, &mut account.tally()).unwrap());
    let sets = [(); 300].map(|()| [(0..80).choose_multiple(random, 3), (2..600).choose_multiple(random, 8)]);
    let traces = sets.each_ref().map(|[ranks, vertices]| regions.traces(ranks, vertices.iter().copied()));
    let mut by_region = [Vec::new(), Vec::new()];
    for (number, own) in (0..).zip(&traces) {
        own.iter().for_each(|&(region, trace)| by_region[region as usize].push((number, trace)));
    }
    for (set, own) in sets.iter().zip(&traces) {
        let mut found = Vec::new();
        own.iter().for_each(|&(region, trace)| trace.find_partners(&by_region[region as usize], &mut found));
        for (number, other) in (0..).zip(&sets) {
            if [0, 1].map(|part| set[part].iter().any(|it| other[part].contains(it))) == [false, true] {
                assert!(found.contains(&number), "{set:?} and {other:?}");
                met += 1;
            }
        }
    }
    assert!(met > 5000, "{met}");
}
