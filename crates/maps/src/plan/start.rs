//! An earlier plan as a starting tree. Vertex numbers change with the roads, so it is matched by place,
//! unless it is of this very instance.

use super::{Atlas, Drawing, bill};
use crate::ImportError;
use crate::earth;
use crate::legend::Role;
use std::collections::{BTreeMap, HashSet};

/// The first is for roads that have not moved, where the second would also take in their neighbours.
const BESIDE_METRES: [f64; 2] = [0.2, 5.0];
const ENOUGH_SHARE: f64 = 0.9;

impl Atlas {
    /// The ends of the edges that lie along a plan's cables. They need not be a tree.
    pub fn edges_along(&self, plan: &Drawing) -> Result<Vec<[u32; 2]>, ImportError> {
        if let Some(edges) = self.answer_of(plan).and_then(|answer| answer.edges) {
            return Ok(edges.into_iter().map(|(from, to, _)| [from, to]).collect());
        }
        if !self.is_geographic {
            return Err(ImportError(
                "a plan can only start an instance that was imported, with its places".into(),
            ));
        }
        let covers = [false, true].map(|of_drops| plan.cover(of_drops));
        let wanted: f64 = plan.cables.iter().map(|cable| bill::Item::of(&cable.fields).metres).sum();
        let groups = self.instance.sites().groups.iter().map(|&site| self.instance.number_of(site));
        let (groups, mut edges): (HashSet<_>, _) = (groups.collect(), Vec::new());
        for beside in BESIDE_METRES {
            let (mut found, mut leaves) = (0.0, HashSet::new());
            edges.clear();
            for (edge, ends) in self.edges() {
                let role = self.stretch(edge).map(|stretch| stretch.1);
                if role.is_none() && self.is_of_roads() {
                    continue;
                }
                let is_drop = matches!(role, Some(Role::Drop | Role::ExistingDrop));
                let parts = covers[usize::from(is_drop)].split(&self.polyline(edge, ends), beside)?;
                if !parts.iter().any(|part| part.is_covered) {
                    continue;
                }
                let metres = |is_covered| {
                    parts
                        .iter()
                        .filter(|part| part.is_covered == is_covered)
                        .map(|part| earth::length(&part.polyline))
                        .sum::<f64>()
                };
                // A second drop would lead cable through a leaf.
                let is_leaf =
                    self.instance.tolls().between(ends[0], ends[1]) > 0 || groups.contains(&ends[0]);
                if metres(true) > metres(false) && (!is_leaf || leaves.insert(ends[0])) {
                    found += metres(true);
                    edges.push(ends);
                }
            }
            if found >= ENOUGH_SHARE * wanted {
                break;
            }
        }
        let hung = self.edges_of_other_sites(&edges);
        Ok([edges, hung].concat())
    }

    /// A plan draws nothing for a site that is within reach of its cables, or that it leaves unserved. Each such site
    /// gets the cheapest edge that hangs it from these, unless its revenue is less.
    fn edges_of_other_sites(&self, laid: &[[u32; 2]]) -> Vec<[u32; 2]> {
        let reached: HashSet<u32> = laid.iter().flatten().copied().collect();
        let sites = self.sites.iter().filter_map(|site| site.vertex).filter(|site| !reached.contains(site));
        let mut cheapest: BTreeMap<u32, Option<_>> = sites.map(|site| (site, None)).collect();
        for (edge, [site, other]) in self.edges() {
            if let Some(best) = cheapest.get_mut(&site)
                && (reached.contains(&other) || self.forgone.contains(&edge))
            {
                let offer = (self.instance.graph().edges()[edge - 1].cost, other);
                *best = Some(best.map_or(offer, |best| offer.min(best)));
            }
        }
        for prize in &self.instance.sites().prizes {
            cheapest
                .entry(self.instance.number_of(prize.site))
                .and_modify(|best| *best = best.filter(|best| best.0 <= prize.cost));
        }
        cheapest.into_iter().filter_map(|(site, best)| Some([site, best?.1])).collect()
    }
}
