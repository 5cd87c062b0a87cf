//! Lets a search for cuts cross a street in one stride. Most vertices are only the feet of drops along one.
//!
//! Feeds keep the values from rising along a street, so its last link is always the best one to cut.

use crate::network::{LinkId, NONE, Network, Vertex};

/// A link, or the whole street that ends with it.
#[derive(Clone, Copy)]
pub struct Stride {
    pub from: Vertex,
    pub length: u32,
}

pub struct Streets {
    /// For each link.
    strides: Vec<Stride>,
    /// For a vertex within a street, that street's last links.
    ends: Vec<[LinkId; 2]>,
}

impl Streets {
    pub fn new(network: &Network) -> Self {
        let stride = |id| Stride { from: network.link(id).tail, length: network.link(id).length };
        let mut strides = Vec::from_iter((0..network.links.len() as LinkId).map(stride));
        let mut ends = vec![[NONE; 2]; network.points.len()];
        let is_corner =
            |&vertex: &Vertex| network.ways_in(vertex).len() > 2 && !network.point(vertex).is_group;
        for last in network.vertices().filter(is_corner).flat_map(|corner| network.ways_in(corner)) {
            let (mut link, own) = (network.link(last), &mut strides[last as usize]);
            while let ways = network.ways_in(link.tail)
                && ways.len() == 2
                && ways.contains(&link.reverse)
                && let before = network.link(ways.start ^ (ways.start + 1) ^ link.reverse)
                && let Some(length) = own.length.checked_add(before.length)
            {
                let ends = &mut ends[link.tail as usize];
                ends[usize::from(ends[0] != NONE)] = last;
                (link, *own) = (before, Stride { from: before.tail, length });
            }
        }
        Self { strides, ends }
    }
}

/// The streets as one site sees them. It takes its own link by link, since its routes share parts of those.
pub struct View<'a> {
    network: &'a Network,
    streets: &'a Streets,
    /// The last links of its own streets, in rising order.
    own: Vec<LinkId>,
    /// A bit for each of those, by its number modulo 64.
    sieve: u64,
}

impl<'a> View<'a> {
    pub fn new(network: &'a Network, streets: &'a Streets) -> Self {
        Self { network, streets, own: Vec::new(), sieve: 0 }
    }

    pub fn move_to(&mut self, site: Vertex) {
        let network = self.network;
        self.own.clear();
        self.own.extend(self.streets.ends[site as usize]);
        for mut way in network.ways_in(site) {
            while let ways = network.ways_in(network.link(way).tail)
                && ways.len() == 1
            {
                way = ways.start;
            }
            self.own.extend(self.streets.ends[network.link(way).tail as usize]);
        }
        self.own.sort_unstable();
        self.sieve = self.own.iter().fold(0, |sieve, link| sieve | 1 << (link % 64));
    }

    #[inline]
    pub fn stride(&self, link: LinkId) -> Stride {
        match self.sieve >> (link % 64) & 1 == 1 && self.own.binary_search(&link).is_ok() {
            true => Stride { from: self.network.link(link).tail, length: self.network.link(link).length },
            false => self.streets.strides[link as usize],
        }
    }
}
