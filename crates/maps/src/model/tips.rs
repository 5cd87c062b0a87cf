//! A drop serves all [parties](super::points) at its point, and with a reach the sites that it passes. No cable passes through a site,
//! so such a drop ends at a vertex of its own, its *tip*. That has a free edge to each of those sites, and the first is to its own.

use super::draft::Draft;
use super::legend::Entry;
use std::collections::BTreeMap;

/// Each tip, with the sites that it serves.
pub fn all(draft: &Draft) -> BTreeMap<usize, Vec<usize>> {
    let listed =
        draft.legend.iter().filter_map(|entry| if let Entry::Tips(all) = entry { Some(all) } else { None });
    let mut tips = BTreeMap::from_iter(listed.flatten().map(|tip| (tip.wrapping_sub(1), Vec::new())));
    for [site, tip] in draft.edges.iter().map(|edge| edge.ends).filter(|ends| draft.groups.contains(&ends[0]))
    {
        tips.entry(tip).and_modify(|sites| sites.push(site));
    }
    tips
}
