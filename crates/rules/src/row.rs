//! The LP's inequalities. Each holds for every plan of the file, whatever node it was found in.

use crate::network::{LinkId, NONE, Network, Vertex};
use serde::{Deserialize, Serialize};

/// Unless the site is left out, its route has one of these links, which are in rising order.
///
/// If they leave no route at all, not even a late one, that is the directed cut of Wong (1984).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub site: Vertex,
    pub links: Box<[LinkId]>,
}

impl Cut {
    pub fn terms(&self, network: &Network) -> impl Iterator<Item = LinkId> + use<'_> {
        [network.absence(self.site)].into_iter().chain(self.links.iter().copied())
    }

    pub fn size(&self) -> usize {
        1 + self.links.len()
    }

    /// Below 0 if the values break it.
    pub fn slack(&self, network: &Network, values: &[f64]) -> f64 {
        self.terms(network).map(|link| values[link as usize]).sum::<f64>() - 1.0
    }

    /// Whether it can be used without a panic. Only the checker says whether it holds.
    pub fn fits(&self, network: &Network) -> bool {
        let is_link = |id: &LinkId| network.links.get(*id as usize).is_some_and(|link| link.tail != NONE);
        network.vertices().contains(&self.site) && self.links.iter().all(is_link)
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
