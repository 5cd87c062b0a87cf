//! The LP's inequalities. Each holds for every plan of the file, whatever node it was found in.

use crate::network::{LinkId, NONE, Network, Vertex};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Row {
    /// A link is used only if its tail is entered by another edge.
    Feed(LinkId),
    /// Unless the site is left out, its route has links whose weights add up to the margin. Links are in rising order.
    ///
    /// With a margin of 1 and no route left at all, that is the directed cut of Wong (1984).
    Cut { site: Vertex, margin: u32, weights: Vec<(LinkId, u32)> },
}

impl Row {
    /// The terms add up to this or more.
    pub fn least(&self) -> f64 {
        if matches!(self, Self::Feed(_)) { -1.0 } else { 1.0 }
    }

    /// How many terms it has.
    pub fn size(&self, network: &Network) -> usize {
        match self {
            &Self::Feed(link) => 2 + usize::from(network.link(link).reverse != NONE),
            Self::Cut { weights, .. } => 1 + weights.len(),
        }
    }

    #[inline]
    pub fn for_each_term(&self, network: &Network, mut visit: impl FnMut(LinkId, f64)) {
        match self {
            &Self::Feed(id) => {
                let link = network.link(id);
                let links = [id, link.reverse, network.absence(link.tail)];
                links.into_iter().filter(|&own| own != NONE).for_each(|own| visit(own, -1.0));
            }
            Self::Cut { site, margin, weights } => {
                visit(network.absence(*site), 1.0);
                weights
                    .iter()
                    .for_each(|&(link, weight)| visit(link, f64::from(weight) / f64::from(*margin)));
            }
        }
    }

    /// Below 0 if the values break it.
    pub fn slack(&self, network: &Network, values: &[f64]) -> f64 {
        let mut slack = -self.least();
        self.for_each_term(network, |link, factor| slack += factor * values[link as usize]);
        slack
    }

    /// Whether it can be used without a panic. Only the checker says whether it holds.
    pub fn fits(&self, network: &Network) -> bool {
        let is_link = |id: LinkId| network.links.get(id as usize).is_some_and(|link| link.tail != NONE);
        match self {
            Self::Feed(link) => is_link(*link),
            Self::Cut { site, margin, weights } => {
                network.vertices().contains(site) && *margin > 0 && weights.iter().all(|own| is_link(own.0))
            }
        }
    }
}
