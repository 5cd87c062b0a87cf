//! What the user stated of the rules, and a file's sections cannot say. A variant derives its rules from both.

use crate::earth::Position;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;

/// Its vertices count from 1. Along roads the legend's sites have their own terms.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stated {
    /// By `--protect all`, which holds for a site that is added too.
    #[serde(skip_serializing_if = "Not::not")]
    pub protects_all: bool,
    /// Whether its Protection section was written by hand. Each edge is then a trench of its own, wherever it lies.
    #[serde(skip_serializing_if = "Not::not")]
    pub is_written: bool,
    /// The protected towns that are not served for now.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub protected: BTreeSet<u32>,
    /// Of the towns that are no exchanges for now.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub capacities: BTreeMap<u32, u32>,
    /// Of all towns, while no capacity counts them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub premises: BTreeMap<u32, u32>,
    /// The premises that earlier plans connected, and that are no towns to serve now. The capacities are what they leave.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<u64>,
    /// Of sites that are too far, as they were before a drop was forced. That takes the site's other drops out of the graph.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub allowances: BTreeMap<u32, u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub live: Vec<Live>,
    /// 0.6 kept no such record, so what comes from one of its files may have lost some of these terms.
    #[serde(skip_serializing_if = "Not::not")]
    pub may_lack_protection: bool,
    #[serde(skip_serializing_if = "Not::not")]
    pub may_lack_capacities: bool,
}

/// The cables by which an exchange feeds those of its earlier customers that are no sites now.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Live {
    pub exchange: Position,
    pub cables: Vec<Vec<Position>>,
    /// Where those customers are served.
    pub ends: Vec<Position>,
    pub is_imposed: bool,
}
