//! What a file begins with.

use serde::{Deserialize, Serialize};

/// An earlier release quotes this word as it refuses the file.
pub const MAGIC: &[u8; 32] = b"gridwise-0.6-instance-in-pieces\n";

/// Raised when an earlier release could not read what this one writes. Every later release reads this one.
pub const FORMAT: u32 = 1;

/// Of an edge or a prize, in units.
pub const MOST_COST: u64 = (1 << 60) - 1;

pub fn is_in_pieces(bytes: &[u8]) -> bool {
    bytes.starts_with(MAGIC)
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub facts: Facts,
    /// The legend's entries that an answer needs: its notes and its lineage.
    pub head: Block,
    pub pieces: Vec<Piece>,
    /// The entries that have no place.
    pub rest: Block,
    /// Of the whole legend.
    pub entries: u32,
    pub legend_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Facts {
    pub name: String,
    pub vertices: u32,
    /// Costs and prizes are whole numbers of this decimal place.
    pub decimals: u32,
    /// Of a route. With one, each edge has a length.
    pub limit: Option<u32>,
    /// Whether the legend has sites, and not towns.
    pub is_of_roads: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub edges: u32,
    pub sites: u32,
    pub prizes: u32,
    /// Of its places: west, south, east and north.
    pub bounds: Option<[f64; 4]>,
    pub graph: Block,
    pub places: Block,
    pub legend: Block,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Block {
    pub bytes: u64,
    pub hash: [u8; 32],
}

impl Manifest {
    pub fn total(&self, count: impl Fn(&Piece) -> u32) -> u64 {
        self.pieces.iter().map(|piece| u64::from(count(piece))).sum()
    }

    /// In the order of the file.
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        let kinds: [fn(&Piece) -> &Block; 3] = [|own| &own.graph, |own| &own.places, |own| &own.legend];
        let of_pieces = kinds.into_iter().flat_map(|kind| self.pieces.iter().map(kind));
        [&self.head].into_iter().chain(of_pieces).chain([&self.rest])
    }
}

impl Block {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self { bytes: bytes.len() as u64, hash: blake3::hash(bytes).into() }
    }
}
