//! An earlier plan as a starting tree. One of an instance with these edges names them. Any other that was drawn from
//! these very lines is traced point by point. The rest are matched by place, since vertex numbers change with the roads.

use super::atlas::Atlas;
use super::cover::{Cover, Part};
use super::drawing::Drawing;
use super::items::Item;
use super::twins;
use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::Crowded;
use crate::parallel::{drop_aside, in_order, try_in_order};
use crate::price::role::Role;
use crate::read::gis::write::Row;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The first is for roads that have not moved, where the second would also take in their neighbours.
const BESIDE_METRES: [f64; 2] = [0.2, 5.0];
const ENOUGH_SHARE: f64 = 0.9;

/// What an edge is in a plan's drawing.
enum Trace {
    Trunk,
    Drop,
    /// It is no cable.
    Undrawn,
    /// It has no length.
    Point,
}

impl Atlas {
    /// The section for a plan's edges.
    pub fn start_along(&self, plan: &Drawing) -> Result<Vec<u8>, ImportError> {
        Ok(match self.named(plan) {
            Some(edges) => self.section(&edges, Vec::new()),
            None => self.section(&[], self.edges_along(plan)?),
        })
    }

    /// The edges that it lists, if it is of this instance, or else if they are the cables that it digs.
    fn named(&self, plan: &Drawing) -> Option<Vec<u32>> {
        let edges = self.numbers_of(plan)?;
        if plan.head.text(&["instance"]).is_some_and(|hash| hash == self.instance.hash()) {
            return Some(edges);
        }
        let cover = Cover::new(plan.cables.iter().map(|cable| &cable.polyline[..]));
        let is_dug = |&edge: &usize| {
            self.is_geographic && self.is_cable(edge) && self.instance.graph().edges()[edge - 1].cost > 0
        };
        let is_drawn = |&edge: &usize| {
            let polyline = self.ends(edge).map(|ends| self.polyline(edge, ends)).unwrap_or_default();
            let is_along = |part: &Part| part.is_covered || earth::length(&part.polyline) <= BESIDE_METRES[0];
            cover.split(&polyline, BESIDE_METRES[0]).is_ok_and(|parts| parts.iter().all(is_along))
        };
        let dug = Vec::from_iter(edges.iter().map(|&edge| edge as usize + 1).filter(is_dug));
        let ends = Vec::from_iter(edges.iter().map(|&edge| self.vertices(edge as usize + 1)));
        let is_its_tree =
            !dug.is_empty() && self.instance.check_shape(&ends).is_ok() && dug.par_iter().all(is_drawn);
        is_its_tree.then_some(edges)
    }

    /// The ends of the edges that lie along a plan's cables. They need not be a tree.
    pub fn edges_along(&self, plan: &Drawing) -> Result<Vec<[u32; 2]>, ImportError> {
        if !self.is_geographic {
            return Err(ImportError(
                "a plan can only start an instance that was imported, with its places".into(),
            ));
        }
        let edges = self.traced(plan).map_or_else(|| self.matched_by_place(plan), Ok)?;
        let spot = edges.is_empty().then(|| self.spot_of(plan)).flatten();
        let reached: HashSet<u32> = edges.iter().flatten().copied().chain(spot).collect();
        let hung =
            self.edges_of_other_sites(&reached, self.has_a_rule().then(|| self.served_by(plan)).as_ref());
        let hubs = self.edges_of_hubs(&reached);
        let gates = self.gates.iter().map(|(&gate, &own)| [own, gate]);
        let mut gates = Vec::from_iter(gates.filter(|[own, _]| reached.contains(own)));
        gates.sort_unstable();
        Ok([edges, hung, hubs, gates].concat())
    }

    fn served_by(&self, plan: &Drawing) -> HashSet<u32> {
        let ids: HashSet<_> = plan.served().into_iter().filter_map(|site| twins::id(&site.fields)).collect();
        self.sites.iter().filter(|site| ids.contains(&site.id)).filter_map(|site| site.vertex).collect()
    }

    /// A plan with no cable serves all its sites from one vertex, which has them within reach.
    fn spot_of(&self, plan: &Drawing) -> Option<u32> {
        let served = self.served_by(plan);
        let mut within_reach = BTreeMap::<u32, HashSet<u32>>::new();
        for (edge, [site, spot]) in self.edges().filter(|_| self.is_of_roads()) {
            if served.contains(&site) && self.stretch(edge).is_none() && !self.forgone.contains(&edge) {
                within_reach.entry(spot).or_default().insert(site);
            }
        }
        within_reach.into_iter().find(|(_, sites)| *sites == served).map(|(spot, _)| spot)
    }

    /// The edges that are drawn in the plan, with the free ones between them that no plan draws. `None` unless they
    /// account for all of its cables.
    fn traced(&self, plan: &Drawing) -> Option<Vec<[u32; 2]>> {
        let kind = |Row { fields, .. }: &Row| {
            (
                fields.text(&["status"]).as_deref() == Some("existing"),
                fields.text(&["class"]).filter(|_| self.is_of_roads()),
            )
        };
        let kinds = Vec::from_par_iter(plan.cables.par_iter().map(kind));
        let mut drawn = Vec::from_par_iter(plan.cables.par_iter().zip(&kinds).flat_map_iter(
            |(cable, (is_existing, class))| {
                legs(&cable.polyline).map(|leg| (leg, *is_existing, class.as_ref()))
            },
        ));
        drawn.par_sort_unstable();
        drawn.dedup();
        let is_traced = Vec::from_iter(drawn.iter().map(|_| AtomicBool::new(false)));
        let trace = |&(edge, ends): &(usize, [u32; 2])| {
            let stretch = self.stretch(edge);
            let (is_existing, class) = match (stretch, self.is_of_roads()) {
                (stretch, false) => (stretch.is_some(), None),
                (Some(stretch), true) => {
                    (matches!(stretch.1, Role::Existing | Role::ExistingDrop), Some(&stretch.2))
                }
                (None, true) => return Some((Trace::Undrawn, ends)),
            };
            let polyline = self.polyline(edge, ends);
            let own = legs(&polyline).map(|leg| drawn.binary_search(&(leg, is_existing, class)).ok());
            let own = own.collect::<Option<Vec<_>>>()?;
            own.iter().for_each(|&leg| is_traced[leg].store(true, Relaxed));
            match stretch.map(|stretch| stretch.1) {
                _ if own.is_empty() => (!polyline.is_empty()).then_some((Trace::Point, ends)),
                Some(Role::Drop) => Some((Trace::Drop, ends)),
                _ => Some((Trace::Trunk, ends)),
            }
        };
        let mut all = [const { Vec::new() }; 4];
        in_order(&Vec::from_iter(self.edges()), trace)
            .flatten()
            .for_each(|(trace, ends)| all[trace as usize].push(ends));
        let [mut edges, drops, undrawn, points] = all;
        is_traced.into_iter().all(AtomicBool::into_inner).then_some(())?;
        edges.extend(self.without_stray_twins(drops, &edges));
        edges.extend(joined_to(&edges, points));
        let sources = self.sites.iter().filter(|site| site.is_source).filter_map(|site| site.vertex);
        let sources: HashSet<_> = sources.collect();
        edges.extend(undrawn.into_iter().filter(|ends| ends.iter().all(|end| sources.contains(end))));
        Some(edges)
    }

    /// Where a duct lies along a road, a site's drops to both look the same. The one that meets the `trunk` is laid.
    fn without_stray_twins(&self, mut drops: Vec<[u32; 2]>, trunk: &[[u32; 2]]) -> Vec<[u32; 2]> {
        let trunk: HashSet<u32> = trunk.iter().flatten().copied().collect();
        let look = |&[site, foot]: &[u32; 2]| (site, self.places.coordinates(foot).map(point));
        let laid: HashSet<_> = drops.iter().filter(|[_, foot]| trunk.contains(foot)).map(look).collect();
        drops.retain(|drop| trunk.contains(&drop[1]) || !laid.contains(&look(drop)));
        drops
    }

    fn matched_by_place(&self, plan: &Drawing) -> Result<Vec<[u32; 2]>, ImportError> {
        let covers: [_; 2] = rayon::join(|| plan.cover(false), || plan.cover(true)).into();
        let all = Vec::from_iter(self.edges());
        let wanted: f64 = in_order(&plan.cables, |cable| Item::of(&cable.fields).metres).sum();
        let groups = self.instance.sites().groups.iter().map(|&site| self.instance.number_of(site));
        let (groups, mut edges): (HashSet<_>, _) = (groups.collect(), Vec::new());
        for beside in BESIDE_METRES {
            let (mut found, mut leaves) = (0.0, HashSet::default());
            edges.clear();
            // With its metres that are covered, if that is most of them.
            let covered = |&(edge, ends): &(usize, [u32; 2])| {
                let role = self.stretch(edge).map(|stretch| stretch.1);
                if role.is_none() && self.is_of_roads() {
                    return Ok(None);
                }
                let is_drop = matches!(role, Some(Role::Drop | Role::ExistingDrop));
                let parts = covers[usize::from(is_drop)].split(&self.polyline(edge, ends), beside)?;
                let metres = |is_covered| {
                    let own = parts.iter().filter(|part| part.is_covered == is_covered);
                    own.map(|part| earth::length(&part.polyline)).sum::<f64>()
                };
                let along = metres(true);
                Ok::<_, Crowded>((along > 0.0 && along > metres(false)).then_some((ends, along)))
            };
            for edge in try_in_order(&all, covered) {
                let Some((ends, metres)) = edge? else { continue };
                // A second drop would lead cable through a leaf.
                let is_leaf =
                    self.instance.tolls().between(ends[0], ends[1]) > 0 || groups.contains(&ends[0]);
                if !is_leaf || leaves.insert(ends[0]) {
                    found += metres;
                    edges.push(ends);
                }
            }
            if found >= ENOUGH_SHARE * wanted {
                break;
            }
        }
        drop_aside(covers);
        Ok(edges)
    }

    /// In a file of 0.2, the unserved sites hang from a terminal that is no site, and that from a cable.
    fn edges_of_hubs(&self, reached: &HashSet<u32>) -> Vec<[u32; 2]> {
        if self.forgone.is_empty() {
            return Vec::new();
        }
        let hubs: HashSet<u32> = self.forgone.clone().map_while(|edge| Some(self.ends(edge)?[1])).collect();
        let feeds = |&(edge, [from, to]): &(usize, [u32; 2])| {
            let hangs = |hub, other| hubs.contains(hub) && !reached.contains(hub) && reached.contains(other);
            (hangs(&from, &to) || hangs(&to, &from))
                && self.stretch(edge).is_none()
                && !self.forgone.contains(&edge)
        };
        let cheapest =
            self.edges().filter(feeds).min_by_key(|&(edge, _)| self.instance.graph().edges()[edge - 1].cost);
        cheapest.map(|(_, ends)| ends).into_iter().collect()
    }

    /// A plan draws nothing for a site that is within reach of its cables, or that it leaves unserved. Each such site
    /// gets the cheapest edge that hangs it from these, unless its revenue is less. One more site may break a rule, so
    /// there are then `only` the plan's own. With a longest route each gets all its cheapest edges, since few may keep that.
    pub(super) fn edges_of_other_sites(
        &self,
        reached: &HashSet<u32>,
        only: Option<&HashSet<u32>>,
    ) -> Vec<[u32; 2]> {
        let sites = self.sites.iter().filter_map(|site| site.vertex);
        let sites =
            sites.filter(|site| !reached.contains(site) && only.is_none_or(|only| only.contains(site)));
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
        let is_as_cheap = |&(edge, [site, other]): &(usize, [u32; 2])| {
            let cost = self.instance.graph().edges()[edge - 1].cost;
            reached.contains(&other)
                && cheapest.get(&site).is_some_and(|best| best.is_some_and(|own| own.0 == cost))
        };
        match self.instance.routes() {
            Some(_) => self.edges().filter(is_as_cheap).map(|(_, ends)| ends).collect(),
            None => cheapest.into_iter().filter_map(|(site, best)| Some([site, best?.1])).collect(),
        }
    }
}

/// Those of the `loose` edges that touch the `laid` ones, or each other in a chain from those.
fn joined_to(laid: &[[u32; 2]], loose: Vec<[u32; 2]>) -> Vec<[u32; 2]> {
    let mut at = HashMap::<u32, Vec<[u32; 2]>>::default();
    for ends in loose {
        ends.iter().for_each(|&end| at.entry(end).or_default().push(ends));
    }
    let (mut joined, mut open) = (Vec::new(), laid.concat());
    while let Some(vertex) = open.pop() {
        for ends in at.remove(&vertex).unwrap_or_default() {
            joined.extend((ends[0] == vertex).then_some(ends));
            open.extend(ends);
        }
    }
    joined
}

/// The straight pieces of a line that have a length. They are the same in either direction.
pub fn legs(polyline: &[Position]) -> impl Iterator<Item = [[i64; 2]; 2]> {
    let legs = polyline.windows(2).map(|leg| [point(leg[0]), point(leg[1])]);
    legs.filter(|[from, to]| from != to).map(|[from, to]| [from.min(to), from.max(to)])
}

/// To the decimals that files keep.
fn point(at: Position) -> [i64; 2] {
    at.map(|degrees| (degrees * 1e7).round() as i64)
}
