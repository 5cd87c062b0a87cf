//! One site, and the terms on which it is to be served.

use super::gis::Attributes;
use super::place::Outline;
use crate::earth::Position;
use crate::hashing::{HashMap, HashSet};
use api::Decimal;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Not;
use steiner::format::Amount;

pub const FORGONE_NOTE: &str = "The cost includes the revenue of sites left unserved.";

/// An instance's legend holds these as they are.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Site {
    /// `None` until it is in an instance, and if it is no part of the problem.
    pub vertex: Option<u32>,
    pub id: String,
    pub name: String,
    /// `None` for a building that an extract of OpenStreetMap has cut off.
    pub at: Option<Position>,
    /// With one, it is served only if that pays, unless it is required.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "write",
        deserialize_with = "read"
    )]
    pub revenue: Option<Amount>,
    /// Only if that was rounded. A variant starts from this.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "write",
        deserialize_with = "read"
    )]
    pub stated_revenue: Option<Amount>,
    /// How many it stands for, if that is stated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub premises: Option<u32>,
    /// The fixed cost of its connection. Each edge of its vertex bears that.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "write",
        deserialize_with = "read"
    )]
    pub fee: Option<Amount>,
    /// Of an exchange, which is then opened only if that pays, unless it is required.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "write",
        deserialize_with = "read"
    )]
    pub opening_cost: Option<Amount>,
    /// Of an exchange: the most premises that it may serve.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<u32>,
    /// The vertex whose edge [bears that](crate::model::openings).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gate: Option<u32>,
    /// Whether an earlier plan served it, and so has paid that.
    #[serde(rename = "connected", default, skip_serializing_if = "Not::not")]
    pub is_connected: bool,
    /// Whether a plan that came without its sites may have.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub may_be_connected: bool,
    /// The id of the exchange that an earlier plan put it on. It is kept only where some exchange has a capacity.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fed_by: Option<Box<str>>,
    /// Whether it [stays connected](keep_customers) for that.
    #[serde(rename = "kept", default, skip_serializing_if = "Not::not")]
    pub is_kept: bool,
    /// Of an exchange with a capacity: the premises that earlier plans put on it, and that are not among the sites.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub load: u32,
    /// The metres of its route in an earlier plan that served it though it was too far.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub built_route: Option<u32>,
    /// Whether an earlier plan gave it its protection.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub was_protected: bool,
    /// Whether it is to be served whatever that costs.
    #[serde(rename = "required", default, skip_serializing_if = "Not::not")]
    pub is_required: bool,
    /// Whether it is to survive the cut of any one trench.
    #[serde(rename = "protect", default, skip_serializing_if = "Not::not")]
    pub is_protected: bool,
    /// Whether it is an exchange.
    #[serde(rename = "source", default, skip_serializing_if = "Not::not")]
    pub is_source: bool,
    #[serde(rename = "building", default, skip_serializing_if = "Not::not")]
    pub is_building: bool,
    #[serde(default, skip_serializing_if = "Outline::is_empty")]
    pub outline: Outline,
    #[serde(rename = "unwanted", default, skip_serializing_if = "Not::not")]
    pub is_unwanted: bool,
    pub attributes: Attributes,
    /// In a variant: it is part of the problem even if no cable can reach it, or cutting it off would save its cost.
    #[serde(skip)]
    pub stays: bool,
    /// In a plan: its shortest route is over the limit.
    #[serde(skip)]
    pub is_too_far: bool,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

fn write<S: Serializer>(revenue: &Option<Amount>, out: S) -> Result<S::Ok, S::Error> {
    revenue.as_ref().and_then(|revenue| revenue.to_string().parse::<Decimal>().ok()).serialize(out)
}

fn read<'de, D: Deserializer<'de>>(text: D) -> Result<Option<Amount>, D::Error> {
    Ok(Option::<Decimal>::deserialize(text)?.and_then(|revenue| Amount::parse(revenue.as_str())))
}

impl Site {
    /// Of an instance's legend, for a variant.
    pub fn as_stated(&self) -> Self {
        let revenue = self.stated_revenue.clone().or(self.revenue.clone());
        Self { revenue, stated_revenue: None, stays: self.vertex.is_some(), ..self.clone() }
    }

    /// An exchange is none.
    pub fn premises(&self) -> u32 {
        if self.is_source { 0 } else { self.premises.unwrap_or(1) }
    }

    /// What a plan pays if it uses this exchange.
    pub fn opening(&self) -> Option<&Amount> {
        self.opening_cost
            .as_ref()
            .filter(|own| self.is_source && !self.is_connected && **own != Amount::default())
    }

    /// Whether it is an exchange of which it matters what earlier plans did with it.
    pub fn has_a_past(&self) -> bool {
        self.opening().is_some() || (self.is_source && (self.capacity.is_some() || self.revenue.is_some()))
    }

    /// What a plan forgoes by leaving it out, if it may.
    pub fn prize(&self) -> Option<&Amount> {
        self.revenue.as_ref().filter(|_| !self.is_required && !self.is_kept && !self.is_source)
    }

    pub fn demand(&self) -> Option<Demand> {
        let own = || self.prize().cloned().map_or(Demand::Required, Demand::Prize);
        if self.is_source { Some(Demand::Root) } else { (!self.is_unwanted).then(own) }
    }
}

/// A capacity could make it pay to unplug a built customer for a new one. So each must be served while its exchange is there.
pub fn keep_customers(sites: &mut [Site]) {
    let exchanges = sites.par_iter().filter(|site| site.is_source).map(|site| site.id.clone());
    let exchanges: HashSet<_> = exchanges.collect();
    sites
        .par_iter_mut()
        .for_each(|site| site.is_kept = site.fed_by.as_deref().is_some_and(|id| exchanges.contains(id)));
}

/// Of each vertex whose sites have any.
pub fn fees<'a>(sites: impl IntoIterator<Item = &'a Site>) -> HashMap<u32, Amount> {
    let mut fees = HashMap::<_, Amount>::default();
    for (vertex, fee) in sites.into_iter().filter_map(|site| site.vertex.zip(site.fee.as_ref())) {
        let sum = fees.entry(vertex).or_default();
        *sum = [&*sum, fee].into_iter().sum();
    }
    fees
}

#[derive(Clone, PartialEq)]
pub enum Demand {
    Required,
    /// It is served only if that pays.
    Prize(Amount),
    /// An exchange. Every served site is joined to one.
    Root,
}
