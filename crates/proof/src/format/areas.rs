//! A map that is proved area by area.

use super::items;
use crate::{Cost, Vertex};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Division {
    /// For each vertex of the file. The areas are numbered from 0, and none is empty.
    pub area_of: Vec<u32>,
    #[serde(with = "items")]
    pub subtours: Vec<Subtour>,
}

/// A forest has at most as many edges within a set as it has vertices there, the sink aside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtour {
    /// Sorted.
    pub inside: Vec<Vertex>,
    /// One of those.
    pub sink: Vertex,
    /// Its Lagrange multiplier.
    pub price: Cost,
}
