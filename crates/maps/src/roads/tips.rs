//! With a reach, a site's drop serves the other sites that it passes. No cable passes through a site, so such a drop ends at
//! a vertex of its own, its *tip*. That has a free edge to each of those sites, and the first is to its own.

use crate::draft::{Demand, Draft};
use crate::legend::Entry;
use std::collections::{BTreeMap, BTreeSet};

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

/// A tip alone would pass for a plan with no cable. Where that might be the best, a site with no place is added, which must be
/// served, and is from any spot of a road that a plan may need. `is_best` is asked only if nothing else must be served.
///
/// It may be called again after a change, and adds only what is missing.
pub fn anchor(draft: &mut Draft, is_best: impl Fn(&Draft) -> bool) {
    let (tips, known) = (all(draft), draft.anchor());
    let required = Vec::from_iter(draft.those(&Demand::Required).filter(|&site| Some(site) != known));
    let serves_all = |sites: &Vec<usize>| required.iter().all(|site| sites.contains(site));
    let is_needed = || {
        draft.those(&Demand::Root).next().is_none()
            && tips.values().any(serves_all)
            && (!required.is_empty() || is_best(draft))
    };
    if known.is_none() && !is_needed() {
        return;
    }
    let next_to = |vertices: &BTreeSet<usize>| {
        let ends = draft.edges.iter().map(|edge| edge.ends).filter(|ends| vertices.contains(&ends[0]));
        BTreeSet::from_iter(ends.map(|ends| ends[1]))
    };
    let mut spots = match required.iter().find(|site| draft.groups.contains(site)) {
        Some(&site) => {
            let (own, spots): (BTreeSet<_>, _) =
                next_to(&[site].into()).into_iter().partition(|end| tips.contains_key(end));
            &spots | &next_to(&own)
        }
        None => (0..draft.positions.len()).filter(|own| !tips.contains_key(own)).collect(),
    };
    let had = next_to(&known.into_iter().collect());
    spots.retain(|spot| !had.contains(spot) && !draft.groups.contains(spot));
    let anchor = known.unwrap_or_else(|| {
        let anchor = draft.add_vertex(None);
        draft.demands.insert(anchor, Demand::Required);
        draft.groups.insert(anchor);
        draft.legend.push(Entry::Anchor(anchor + 1));
        anchor
    });
    spots.into_iter().for_each(|spot| draft.add_edge([anchor, spot], 0));
}
