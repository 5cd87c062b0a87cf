//! Protected sites. In a file each edge is a trench of its own, and a bridge of the map is exempt. This makes that true
//! of the ground, and finds the sites that lie behind such a bridge.

use super::lookup::{count_sites, exchange_buildings, marks, remove_notes};
use super::trenches::{keep_bridges, part};
use super::{built_drops, edits};
use crate::join::TOUCH_METRES;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::stated::Stated;
use crate::model::tips;
use crate::price::role::Role;
use crate::read::site::Demand;
use crate::{ImportError, earth};
use proof::rings::{Point, Trenches};
use std::collections::BTreeSet;

const RULE: &str = "Protected sites, which have two routes that share no trench";
const EXPOSED: &str = "Of those, the sites that lie behind the only way in, and are protected up to it";
const SHARED: &str =
    "Road or duct that shares a trench with a cheaper line, and so carries no ring of its own";

/// A town that is not served has no protection for now. Nor has one that only holds a forced route.
pub fn set_aside(draft: &mut Draft, stated: &mut Stated) {
    let entries = draft.legend.iter().take_while(|_| !draft.protected.is_empty());
    let held = |entry: &Entry| if let &Entry::Held(own, None) = entry { Some(own as usize) } else { None };
    let held = BTreeSet::from_iter(entries.filter_map(held));
    let is_idle = |site: &usize| !draft.demands.contains_key(site) || held.contains(&(site + 1));
    stated.protected = draft.protected.extract_if(.., is_idle).map(|site| site as u32 + 1).collect();
}

pub fn lift(draft: &mut Draft, stated: &mut Stated) {
    edits::undo(draft, |entry| matches!(entry, Entry::Exposed(_) | Entry::Severed(_) | Entry::Added(_)));
    remove_notes(draft, &[RULE, EXPOSED, SHARED]);
    draft.shared.retain(|_, _| stated.is_written);
    let idle = std::mem::take(&mut stated.protected).into_iter().map(|site| (site as usize).wrapping_sub(1));
    draft.protected.extend(idle.filter(|&site| site < draft.positions.len()));
}

/// The numbers of the sites that lie behind a bridge, once the rule is imposed. A written file does not list them.
pub fn exposed(draft: &Draft) -> Vec<u32> {
    let listed = |entry: &Entry| if let Entry::Exposed(all) = entry { Some(all.clone()) } else { None };
    let found = || Some(bridges(draft).ok()?.0.into_iter().map(|site| site as u32 + 1).collect());
    let all = (!draft.protected.is_empty()).then(|| draft.legend.iter().find_map(listed).or_else(found));
    all.flatten().unwrap_or_default()
}

/// The graph of a file that `is_written` stays as it is.
pub fn impose(draft: &mut Draft, is_written: bool) -> Result<Vec<String>, ImportError> {
    if let Some(other) = unsupported(draft) {
        return Err(ImportError(format!("`protect` cannot yet be combined with {other}")));
    }
    if let Some(&site) = draft.shared.keys().find(|own| draft.demands.contains_key(own)) {
        return Err(ImportError(format!(
            "{} marks a shared trench, so it cannot be served",
            draft.name(site)
        )));
    }
    let shared_metres = if is_written { 0.0 } else { one_edge_for_each_trench(draft)? };
    let (exposed, side_drops) = bridges(draft)?;
    edits::sever(draft, side_drops.into_iter().filter(|_| !is_written));
    let sites =
        Vec::from_iter(draft.protected.iter().copied().filter(|site| draft.demands[site] != Demand::Root));
    let rule = format!("{RULE}: {}.", count_sites(draft, &sites));
    let gave_way = (!exposed.is_empty()).then(|| format!("{EXPOSED}: {}.", count_sites(draft, &exposed)));
    draft.legend.push(Entry::Exposed(exposed.into_iter().map(|site| site as u32 + 1).collect()));
    let shared = (shared_metres > 0.0).then(|| format!("{SHARED}: {:.2} km.", shared_metres / 1e3));
    Ok([rule].into_iter().chain(gave_way).chain(shared).collect())
}

/// Returns how many metres of line have given way to another.
fn one_edge_for_each_trench(draft: &mut Draft) -> Result<f64, ImportError> {
    if draft.recipe().is_some() {
        built_drops::part(draft);
        edits::add(draft, seats(draft));
    }
    let (metres, doubtful) = part(draft, &trenches(draft)?)?;
    if !doubtful.is_empty() {
        keep_bridges(draft, &trenches(draft)?, doubtful);
    }
    Ok(metres)
}

fn unsupported(draft: &Draft) -> Option<&'static str> {
    match draft.recipe().map(|recipe| recipe.rules) {
        Some(rules) if rules.reach.is_some() => Some("--reach"),
        Some(rules) if rules.transit => Some("--transit"),
        _ => None,
    }
}

/// The edges that only say that an exchange stands on a line. No cut can part those, so each is to have a free twin.
fn seats(draft: &Draft) -> Vec<[usize; 2]> {
    let buildings = exchange_buildings(draft);
    let is_seat = |&[site, foot]: &[usize; 2]| {
        let places = draft.positions[site].zip(draft.positions[foot]);
        let wall = |own, its| buildings.start(site as u32 + 1, [own, its], &[]);
        draft.demands.get(&site) == Some(&Demand::Root)
            && places.is_some_and(|(own, its)| earth::is_within(wall(own, its), its, TOUCH_METRES))
    };
    let mut all = Vec::from_iter(draft.edges.iter().map(|edge| edge.ends).filter(is_seat));
    all.sort_unstable();
    all.dedup();
    all
}

fn trenches(draft: &Draft) -> Result<Trenches, ImportError> {
    let point = |vertex: usize| Point {
        absence: (draft.demands.get(&vertex) != Some(&Demand::Required)).then_some(0),
        is_group: draft.groups.contains(&vertex),
        is_protected: draft.protected.contains(&vertex),
        trench: None,
    };
    let edges = draft.edges.iter().map(|edge| (edge.ends.map(|end| end as u32), 0)).collect();
    let roots = Vec::from_iter(draft.those(&Demand::Root).map(|root| root as u32));
    Trenches::new(edges, (0..draft.positions.len()).map(point).collect(), &roots).map_err(|_| {
        let or = if draft.recipe().is_some() { "" } else { ", or a protected town that must be served" };
        ImportError(format!("`protect` needs an exchange{or}: give a site `source` 1"))
    })
}

/// The protected sites that one cut of the map parts from the rest, in order. Also the drops that would put a site
/// behind a bridge which another of its drops is not behind.
fn bridges(draft: &Draft) -> Result<(Vec<usize>, BTreeSet<usize>), ImportError> {
    let map = trenches(draft)?;
    let (walk, tips) = (map.walk([map.root()], |edge| !map.is_drop(edge)), tips::all(draft));
    // For each vertex, whether only built drops lead to it and on from it. An exchange's lead on to the roads.
    let mut is_built_drop = marks(draft, |stretch| stretch.1 == Role::ExistingDrop);
    // Two that lie on one another have a neck.
    for entry in &draft.legend {
        let Entry::Added(edges) = entry else { continue };
        for edge in edges.iter().map(|own| own - 1).filter(|&own| !map.is_drop(own)) {
            let mut others = map.arcs_from(map.edges()[edge].0[1]).iter().map(|&arc| arc as usize / 2);
            is_built_drop[edge] = others.len() > 1 && others.all(|own| own == edge || is_built_drop[own]);
        }
    }
    let mut is_on_a_drop = vec![true; draft.positions.len()];
    for (vertex, arc) in walk.order.iter().rev().filter_map(|&own| Some((own, walk.by[own as usize]?))) {
        is_on_a_drop[vertex as usize] &= is_built_drop[arc as usize / 2];
        is_on_a_drop[map.tail(arc) as usize] &=
            is_on_a_drop[vertex as usize] || tips.contains_key(&(vertex as usize));
    }
    // For each vertex, the far end of the last bridge before it. A drop that is built, or that several sites share, is none.
    let mut gates = vec![None; draft.positions.len()];
    for &vertex in &walk.order {
        let Some(arc) = walk.by[vertex as usize] else { continue };
        let is_gate = walk.is_bridged(vertex)
            && !is_on_a_drop[vertex as usize]
            && !tips.contains_key(&(vertex as usize));
        gates[vertex as usize] = if is_gate { Some(vertex) } else { gates[map.tail(arc) as usize] };
    }
    let before = |gate: u32| gates[map.tail(walk.by[gate as usize]?) as usize];
    // Built cable offers drops that its plan did not have. A site that the plan protected need not move to one.
    let sites = draft.legend.iter().filter_map(Entry::site).filter(|site| site.was_protected);
    let settled = BTreeSet::from_iter(sites.filter_map(|site| Some(site.vertex? as usize - 1)));
    let is_built = |drop: usize| {
        let end = draft.edges[drop].ends[1];
        let onward = walk.by[end].filter(|_| tips.contains_key(&end)).map(|arc| arc as usize / 2);
        [drop].into_iter().chain(onward).all(|edge| draft.units(&draft.edges[edge].cost) == 0)
    };
    let (mut exposed, mut side_drops) = (Vec::new(), BTreeSet::new());
    for &site in &draft.protected {
        let drops = map.arcs_from(site as u32).iter().filter(|_| draft.groups.contains(&site));
        let drops = drops.filter(|&&arc| walk.has_reached(map.head(arc)));
        let drops = Vec::from_iter(drops.map(|&arc| (arc as usize / 2, gates[map.head(arc) as usize])));
        let is_behind = |gate: Option<u32>, other: Option<u32>| {
            std::iter::successors(Some(gate), |gate| gate.map(before)).skip(1).any(|earlier| earlier == other)
        };
        let is_aside = |own: &&(usize, _)| drops.iter().any(|other| is_behind(own.1, other.1));
        let (kept, aside): (Vec<&(usize, _)>, Vec<_>) =
            drops.iter().filter(is_aside).partition(|own| settled.contains(&site) && is_built(own.0));
        side_drops.extend(aside.into_iter().map(|own| own.0));
        let has_a_ring = drops.iter().any(|own| own.1.is_none() && (kept.is_empty() || is_built(own.0)));
        if gates[site].is_some() || !drops.is_empty() && !has_a_ring {
            exposed.push(site);
        }
    }
    Ok((exposed, side_drops))
}
