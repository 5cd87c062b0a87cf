//! The LP's inequalities. Each holds for every plan of the file, whatever node it was found in.

use crate::network::{LinkId, NONE, Network, Vertex};
use serde::{Deserialize, Serialize};

/// Unless the site is left out, its route has links whose weights add up to the margin. They are in rising order.
///
/// If they leave no route at all, not even a late one, that is the directed cut of Wong (1984).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub site: Vertex,
    pub links: Box<[LinkId]>,
    /// Empty if the margin is 1, and so are they all.
    weights: Box<[u8]>,
    pub margin: u8,
}

impl Cut {
    pub fn plain(site: Vertex, links: Box<[LinkId]>) -> Self {
        Self { site, links, weights: Box::default(), margin: 1 }
    }

    pub fn weighted(site: Vertex, margin: u8, mut terms: Vec<(LinkId, u8)>) -> Self {
        terms.sort_unstable();
        let plain = Self::plain(site, terms.iter().map(|own| own.0).collect());
        match terms.iter().all(|own| own.1 == margin) {
            true => plain,
            false => Self { weights: terms.iter().map(|own| own.1).collect(), margin, ..plain },
        }
    }

    pub fn weights(&self) -> impl Iterator<Item = (LinkId, u8)> {
        self.links.iter().enumerate().map(|(at, &link)| (link, self.weights.get(at).copied().unwrap_or(1)))
    }

    /// Its terms, each with its factor. They add up to at least 1.
    #[inline]
    pub fn for_each_share(&self, network: &Network, mut visit: impl FnMut(LinkId, f64)) {
        visit(network.absence(self.site), 1.0);
        match self.margin {
            1 => self.links.iter().for_each(|&link| visit(link, 1.0)),
            all => self.weights().for_each(|(link, own)| visit(link, f64::from(own) / f64::from(all))),
        }
    }

    pub fn terms(&self, network: &Network) -> impl Iterator<Item = LinkId> + use<'_> {
        [network.absence(self.site)].into_iter().chain(self.links.iter().copied())
    }

    pub fn size(&self) -> usize {
        1 + self.links.len()
    }

    /// Below 0 if the values break it.
    pub fn slack(&self, network: &Network, values: &[f64]) -> f64 {
        let mut slack = -1.0;
        self.for_each_share(network, |link, share| slack += share * values[link as usize]);
        slack
    }

    /// Whether it can be used without a panic. Only the checker says whether it holds.
    pub fn fits(&self, network: &Network) -> bool {
        let is_link = |id: &LinkId| network.links.get(*id as usize).is_some_and(|link| link.tail != NONE);
        network.vertices().contains(&self.site) && self.margin > 0 && self.links.iter().all(is_link)
    }
}

/// A *feed*: a link is used only if its tail is entered by another edge. So a plan has at most one of these. An absence
/// has none, and nor has a link from a root.
pub fn feed(network: &Network, id: LinkId) -> impl Iterator<Item = LinkId> + use<> {
    let link = network.link(id);
    let is_fed = network.vertices().contains(&link.tail);
    let terms = if is_fed { [id, link.reverse, network.absence(link.tail)] } else { [NONE; 3] };
    terms.into_iter().filter(|&own| own != NONE)
}
