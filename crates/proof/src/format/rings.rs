//! The proof for a file with protected sites. A plan is an undirected *core*, which has two routes to each of its
//! vertices, and directed trees that hang on it.
//!
//! Rows name the vertices and arcs of the condensed map, and codes its columns, as `rings/model.rs` numbers them.

use super::items;
use crate::Vertex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RingRecord {
    /// The optimum's edges, by their places in the file.
    Plan(#[serde(with = "items")] Vec<u32>),
    /// A closed node. Its code fixes columns at 1 or 0. Prices count in units of cost divided by `2^shift`.
    Node {
        #[serde(with = "items")]
        code: Vec<(u32, bool)>,
        shift: u8,
        #[serde(with = "items")]
        prices: Vec<(RingRow, u64)>,
    },
}

/// An inequality that some optimum keeps. Sets and lists are in rising order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RingRow {
    /// The vertex is in the core, is entered by an arc, or is left out.
    Fed(Vertex),
    /// It is only one of those.
    Once(Vertex),
    /// An arc leaves a junction that one enters.
    Onward(Vertex),
    /// The arc's tail is in the core if its edge is, or if it serves a protected group.
    Held(u32),
    /// Its edge is used in one way at most, and only if its tail is served.
    Used(u32),
    /// Two routes of the core enter a set without the root, if `sink` is in the core, or is a protected group that is
    /// served from within the set.
    Core {
        sink: Vertex,
        #[serde(with = "items")]
        set: Vec<Vertex>,
    },
    /// Those, or else an arc, enter such a set unless `sink` is left out.
    Cut {
        sink: Vertex,
        #[serde(with = "items")]
        set: Vec<Vertex>,
    },
    /// Half the sum of these rows and of "it is 1 at most" for each of these columns, with both sides rounded up.
    Half {
        #[serde(with = "items")]
        rows: Vec<RingRow>,
        #[serde(with = "items")]
        columns: Vec<u32>,
    },
    /// If the protected `sink` is served, a route of the core enters the set and avoids a shared trench. Those are counted from 0.
    Apart {
        sink: Vertex,
        #[serde(with = "items")]
        set: Vec<Vertex>,
        trench: u32,
    },
}
