//! The proof for a file with protected sites. A plan is an undirected *core*, which has two routes to each of its
//! vertices, and directed trees that hang on it.
//!
//! With `m` edges and `n` vertices, the columns are: `a` for arc `a` in a tree, `2m + e` for edge `e` in the core,
//! `3m + v` for vertex `v` in the core, and `3m + n + v` for leaving it out.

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
    /// Its edge is used in one way at most, and not at all if its tail is left out.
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
    /// Half the sum, rounded up, of `Core` for each vertex of the handle alone, and of "each tooth is used once at most".
    Parity {
        #[serde(with = "items")]
        handle: Vec<Vertex>,
        #[serde(with = "items")]
        teeth: Vec<u32>,
    },
}
