//! The proof for a file with a longest route. Each vertex *chooses* the arc that it is entered by, or to be left out.
//!
//! With `m` edges, choice `2e` is edge `e` from its first end to its second, `2e + 1` is the way back, and
//! `2m + v` leaves out vertex `v`.

use super::items;
use crate::Vertex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteRecord {
    /// The optimum's edges, by their places in the file.
    Plan(Vec<u32>),
    /// Closed nodes, and the cuts that they price.
    Nodes {
        #[serde(with = "items")]
        cuts: Vec<RouteCut>,
        #[serde(with = "items")]
        nodes: Vec<RouteNode>,
    },
}

/// On every route to the site that keeps its limit, the weights of the arcs add up to `margin` or more.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RouteCut {
    pub site: Vertex,
    pub margin: u32,
    /// Arcs in rising order, each with its weight.
    #[serde(with = "items")]
    pub weights: Vec<(u32, u32)>,
}

/// A Lagrangian bound. Prices count in units of cost divided by `2^shift`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteNode {
    /// Choices, and whether each is made.
    #[serde(with = "items")]
    pub code: Vec<(u32, bool)>,
    pub shift: u8,
    /// For an arc: the price of "at most one of it, its reverse, and leaving out its tail".
    #[serde(with = "items")]
    pub feeds: Vec<(u32, u64)>,
    /// For a cut, by its place in the list: the price of "its weights reach the margin, or its site is left out".
    #[serde(with = "items")]
    pub cuts: Vec<(u32, u64)>,
}
