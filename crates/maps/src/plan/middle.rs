//! A plan with no exchange is measured from its middle. The instance cannot know where that will be, so the sites about there
//! have edges only to the rims of their reach.

use super::atlas::Atlas;
use super::feed::Feed;
use crate::earth::{self, Plane};

/// A rim's vertex may have been moved so far, onto another.
const RIM_METRES: f64 = 0.5;

/// Whether the edge that feeds a node says only that a site is within reach.
fn is_by_reach(atlas: &Atlas, feed: &Feed, node: usize) -> bool {
    feed.nodes[node].parent.is_some_and(|(_, edge)| {
        let (edge, ends @ [site, spot]) = (feed.laid[edge].edge, feed.laid[edge].ends);
        !atlas.is_cable(edge)
            && !atlas.has_tip(site, spot)
            && earth::length(&atlas.polyline(edge, ends)) > RIM_METRES
    })
}

/// The vertex that serves the median, if that is a site with most of the premises, and no cable leads up to it.
pub fn on_the_cable(atlas: &Atlas, feed: &Feed) -> Option<u32> {
    let [root, next, ..] = &feed.nodes[..] else { return None };
    let is_site = feed.exchange_of(0).is_none() && feed.laid[next.parent?.1].ends[0] == root.vertex;
    (is_site && is_by_reach(atlas, feed, 1)).then_some(next.vertex)
}

/// Serves from the middle each site that it is within reach of. A plan that would then have no cable keeps it for the next.
pub fn serve_within_reach(atlas: &Atlas, feed: &mut Feed) {
    let reach = atlas.recipe.as_ref().and_then(|recipe| recipe.rules.reach);
    let root = feed.nodes.first().filter(|_| feed.exchange_of(0).is_none());
    let Some((reach, middle)) = reach.zip(root.and_then(|root| atlas.places.coordinates(root.vertex))) else {
        return;
    };
    let is_near = |&number: &usize| {
        let node = &feed.nodes[number];
        let at = node.stop.and_then(|_| atlas.places.coordinates(node.vertex));
        node.root == 0
            && at.is_some_and(|at| Plane::at(at).metres(middle) <= reach)
            && is_by_reach(atlas, feed, number)
    };
    let near = Vec::from_iter((1..feed.nodes.len()).filter(is_near));
    let needs_cable = |number: usize| {
        let mut way =
            std::iter::successors(feed.nodes[number].parent, |&(above, _)| feed.nodes[above].parent);
        feed.nodes[number].stop.is_some()
            && near.binary_search(&number).is_err()
            && way.any(|(_, edge)| {
                let laid = &feed.laid[edge];
                atlas.is_cable(laid.edge) && earth::length(&atlas.polyline(laid.edge, laid.ends)) > RIM_METRES
            })
    };
    if (1..feed.nodes.len()).any(needs_cable) {
        near.into_iter().for_each(|number| feed.nodes[number].parent.iter_mut().for_each(|up| up.0 = 0));
        feed.count();
    }
}
