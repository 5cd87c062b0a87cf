//! A tree's edges, merged into the cables that would be laid: from branch point to branch point, or to where the road
//! changes its class, its name, its level or its price.

use super::atlas::{ADDED, Atlas};
use super::audit::Audit;
use super::columns::{DARK, to_centimetres, with_all, with_its_roads};
use super::ends::Ends;
use super::feed::{Feed, Node};
use super::private::{self, PRIVATE};
use crate::amounts::float;
use crate::earth::{self, Plane, Position};
use crate::hashing::HashMap;
use crate::join::TOUCH_METRES;
use crate::model::legend::Stretch;
use crate::price::quote::Quote;
use crate::price::role::Role;
use crate::price::row::DROP;
use crate::read::gis::write::Row;
use crate::read::gis::{Fields, OWN_TRENCH, RATE};
use crate::read::place::Place;
use crate::read::site::Site;
use crate::read::tags::level::{Level, structure};
use indexmap::{IndexMap, IndexSet};
use rayon::prelude::*;
use std::borrow::Cow;
use std::sync::OnceLock;
use steiner::format::{Amount, Scale};

const LEAST_RUNS_EACH: usize = 512;

/// A row of the plan's cables, and the node at its far end.
pub struct Run {
    pub row: Row,
    pub end: usize,
    /// The least place of its edges among those that are laid.
    pub first: usize,
    /// The nodes of the [specks](absorb_specks) whose cost it bears.
    pub specks: Vec<usize>,
}

impl Run {
    pub fn new(feed: &Feed, mut row: Row, first: usize, end: usize) -> Self {
        row.fields.set_text("exchange", feed.exchange_of(end));
        row.fields.set("premises_beyond", feed.nodes[end].premises);
        row.fields.set(
            DARK,
            feed.nodes[end].is_on_a_ring.map(|is_safe| if is_safe { 0 } else { feed.nodes[end].premises }),
        );
        Self { row: Row { fields: row.fields.tight(), ..row }, first, end, specks: Vec::new() }
    }
}

struct Road<'a> {
    fields: Fields,
    kind: Kind<'a>,
}

/// What must be the same along a run.
#[derive(PartialEq)]
struct Kind<'a> {
    role: Role,
    class: &'a str,
    name: Option<String>,
    level: (Level, Option<&'static str>),
    is_own: Option<bool>,
    is_private: bool,
    quote: Quote,
    /// The attributes of cable that no plan dug. A later tariff may ask rent by any of them.
    borrowed: Option<&'a str>,
}

struct Draft {
    nodes: Vec<usize>,
    first: usize,
    polyline: Vec<Position>,
    cost: Amount,
    specks: Vec<usize>,
}

/// What the parts of a plan share of its map.
pub struct Lines<'a> {
    atlas: &'a Atlas,
    /// Of each stretch, once it is needed.
    described: Vec<OnceLock<Box<Road<'a>>>>,
    /// Nearly every site has a stretch of drops like this one.
    plain_drop: Option<usize>,
    audit: Audit<'a>,
    trunk: Vec<bool>,
}

impl<'a> Lines<'a> {
    pub fn of(atlas: &'a Atlas) -> Self {
        let described = atlas.stretches.par_iter().map(|_| OnceLock::new()).collect();
        let (audit, trunk) = rayon::join(|| Audit::new(atlas), || Ends::trunk(atlas));
        Self { atlas, described, plain_drop: atlas.stretches.iter().position(is_plain_drop), audit, trunk }
    }
}

impl Drop for Lines<'_> {
    fn drop(&mut self) {
        self.described.par_drain(..).for_each(drop);
    }
}

fn is_plain_drop(own: &Stretch) -> bool {
    own.1 == Role::Drop && own.2 == DROP && own.3.is_empty()
}

/// In the order of their first edges, and with the id of the cable's end that each node is at, or is served from.
pub fn merge(lines: &Lines, feed: &Feed) -> (Vec<Run>, Ends) {
    let Lines { atlas, audit, trunk, .. } = lines;
    let roads = roads(lines, feed);
    let chains = chains(atlas, feed, &roads).into_par_iter().with_min_len(LEAST_RUNS_EACH);
    let mut drafts = Vec::from_par_iter(chains.filter_map(|nodes| draw(atlas, feed, nodes)));
    absorb_specks(feed, &roads, &mut drafts);
    drafts.par_sort_unstable_by_key(|draft| draft.first);
    let ends = Ends::new(atlas, feed, trunk, drafts.iter().flat_map(|draft| &draft.nodes));
    let run = |Draft { nodes, first, polyline, cost, specks }| {
        let (start, end) = (feed.nodes[nodes[0]].parent?.0, *nodes.last()?);
        let along = || nodes.iter().filter_map(|&node| roads[node]);
        let Kind { role, class, quote, is_private, .. } = along().next()?.kind;
        let quote =
            audit.borne_out(quote, feed, nodes.iter().filter_map(|&node| Some(feed.nodes[node].parent?.1)));
        let status = if matches!(role, Role::Existing | Role::ExistingDrop) { "existing" } else { "new" };
        let site = matches!(role, Role::Drop | Role::ExistingDrop)
            .then(|| ends.site(start, end, |stop| aims_at(&polyline, &atlas.sites[feed.stops[stop].row])))
            .flatten();
        let fields = Fields::roomy()
            .with_text("kind", "cable")
            .with_text("class", class)
            .with_text("status", status)
            .with("metres", to_centimetres(earth::length_for(&polyline, to_centimetres)))
            .with_amount("cost", Some(&cost))
            .with_text("from", &*ends.id(atlas, feed, start))
            .with_text("to", &*ends.id(atlas, feed, end))
            .with_text("site", site.map(|stop| feed.stops[stop].id))
            .with_amount(RATE, quote.rate.and_then(as_amount).as_ref())
            .with("tariff_row", quote.row)
            .with(PRIVATE, is_private.then_some(true));
        let mut attributes = shared(along().map(|road| &road.fields));
        if attributes.cell("class").as_deref() == Some(class) {
            attributes.to_mut().remove("class");
        }
        let fields = match role {
            Role::Drop => with_all(fields, &attributes),
            _ => with_its_roads(fields, &attributes, role == Role::Road),
        };
        Some(Run { specks, ..Run::new(feed, Row { polyline, fields }, first, end) })
    };
    let runs = drafts.into_par_iter().with_min_len(LEAST_RUNS_EACH).filter_map(run).collect();
    (runs, ends)
}

/// Most rates are whole hundredths, and need not be spelt.
fn as_amount(rate: f64) -> Option<Amount> {
    let cents = (rate * 100.0 + 0.5) as u32;
    if f64::from(cents) / 100.0 == rate {
        Some(Scale { places: 2 }.amount(cents.into()))
    } else {
        Amount::parse(&rate.to_string())
    }
}

/// Whether it would come to the site if it went straight on.
fn aims_at(drop: &[Position], site: &Site) -> bool {
    let (Some(at), &[from, .., to]) = (site.at, drop) else { return false };
    let [wall, _] = Place::new(at, &site.outline).drop_to(from);
    Plane::at(to).foot([from, wall]).1 <= TOUCH_METRES
}

fn is_idle(feed: &Feed, node: &Node) -> bool {
    node.parent.is_some_and(|(_, edge)| feed.laid[edge].is_idle)
}

/// Of the edge that feeds each node. `None` if that is no cable, or is free and leads nowhere.
fn roads<'a, 'b>(lines: &'b Lines<'a>, feed: &Feed) -> Vec<Option<&'b Road<'a>>> {
    let &Lines { atlas, ref described, plain_drop, .. } = lines;
    let mut is_needed = Vec::from_iter(feed.nodes.iter().map(|node| {
        node.sites > 0 || node.cost > 0.0 || node.is_on_a_ring == Some(true) || is_idle(feed, node)
    }));
    for (number, node) in feed.nodes.iter().enumerate().rev() {
        node.parent.iter().for_each(|&(parent, _)| is_needed[parent] |= is_needed[number]);
    }
    let describe = |Stretch(_, role, class, attributes): &'a Stretch| {
        let mut fields = attributes.fields();
        let quote = atlas
            .recipe
            .as_ref()
            .filter(|_| class != ADDED)
            .map(|recipe| recipe.quote(*role, class, &mut fields));
        let is_own = fields.flag(OWN_TRENCH);
        let is_borrowed = matches!(role, Role::Existing | Role::ExistingDrop) && is_own != Some(true);
        let kind = Kind {
            role: *role,
            class,
            name: fields.text(&["name"]),
            level: (Level::of(&fields), structure(&fields)),
            is_own,
            is_private: *role == Role::Road && private::is_private(&fields),
            borrowed: is_borrowed.then(|| attributes.json()),
            quote: quote.unwrap_or_default(),
        };
        // The oldest files do not say what priced their roads.
        if let Some(recipe) = atlas.recipe.as_ref().filter(|_| !atlas.detail.all_attributes && !is_borrowed) {
            fields = recipe.essentials(&fields);
        }
        Box::new(Road { fields, kind })
    };
    let road = |(node, is_needed): (&Node, bool)| {
        let place = atlas.place_of_stretch(feed.laid[node.parent.filter(|_| is_needed)?.1].edge)?;
        let place = plain_drop.filter(|_| is_plain_drop(&atlas.stretches[place])).unwrap_or(place);
        Some(&**described[place].get_or_init(|| describe(&atlas.stretches[place])))
    };
    feed.nodes.par_iter().zip(is_needed).map(road).collect()
}

/// The nodes of each run, outwards. One ends at every site that it serves, so that all of it has the same premises beyond.
fn chains(atlas: &Atlas, feed: &Feed, roads: &[Option<&Road>]) -> Vec<Vec<usize>> {
    let stretch = |node: usize| atlas.place_of_stretch(feed.laid[feed.nodes[node].parent?.1].edge);
    let mut branches = vec![0u32; feed.nodes.len()];
    for (node, road) in feed.nodes.iter().zip(roads) {
        let is_in_ring = node.is_on_a_ring == Some(true);
        node.parent
            .iter()
            .for_each(|&(parent, _)| branches[parent] += u32::from(road.is_some() || is_in_ring));
    }
    // The edge that closes a ring is a branch at both of its ends.
    for (number, node) in feed.nodes.iter().enumerate().filter(|own| own.1.is_on_a_ring == Some(true)) {
        feed.node_at(node.vertex).filter(|&own| own != number).into_iter().for_each(|own| branches[own] += 1);
    }
    let (mut chains, mut chain_of) = (Vec::<Vec<usize>>::new(), vec![0; feed.nodes.len()]);
    for (number, node) in feed.nodes.iter().enumerate() {
        let (Some((parent, _)), Some(road)) = (node.parent, &roads[number]) else { continue };
        let is_alike = roads[parent].as_ref().is_some_and(|above| above.kind == road.kind);
        // Two drops that meet on a road are two sites'.
        let is_drop = matches!(road.kind.role, Role::Drop | Role::ExistingDrop);
        let is_alike = is_alike && (!is_drop || stretch(parent) == stretch(number));
        let is_alike = is_alike && feed.nodes[parent].is_on_a_ring == node.is_on_a_ring;
        if is_alike && branches[parent] == 1 && feed.nodes[parent].sites == node.sites {
            chain_of[number] = chain_of[parent];
        } else {
            chain_of[number] = chains.len();
            chains.push(Vec::new());
        }
        chains[chain_of[number]].push(number);
    }
    chains
}

/// `None` for the drop of a site that is on its road.
fn draw(atlas: &Atlas, feed: &Feed, nodes: Vec<usize>) -> Option<Draft> {
    let (mut polyline, mut cost) = (Vec::new(), Amount::default());
    for node in nodes.iter().map(|&node| &feed.nodes[node]) {
        let laid = &feed.laid[node.parent?.1];
        match atlas.towards(laid, node.vertex) {
            own if polyline.is_empty() => polyline = own,
            own => polyline.extend(own),
        }
        cost += &laid.cost;
    }
    polyline.dedup();
    if polyline.len() == 1 {
        (cost != Amount::default()).then(|| polyline.push(polyline[0]))?;
    }
    let first = nodes.iter().filter_map(|&node| Some(feed.nodes[node].parent?.1)).min()?;
    Some(Draft { nodes, first, polyline, cost, specks: Vec::new() })
}

/// Between two drops there may be a centimetre of road whose ends are rounded to one spot. It is no line that a GIS could
/// hold, so a run that it touches bears its cost: one of its own kind, or else any that is new.
fn absorb_specks(feed: &Feed, roads: &[Option<&Road>], drafts: &mut Vec<Draft>) {
    let kind = |draft: &Draft| roads[draft.nodes[0]].map(|road| &road.kind);
    let is_speck = |draft: &Draft| {
        let most = kind(draft).and_then(|kind| kind.quote.rate).map(|rate| rate * TOUCH_METRES);
        let is_a_spot =
            draft.polyline.first().is_some_and(|first| draft.polyline.iter().all(|at| at == first));
        is_a_spot && Some(float(&draft.cost)) <= most
    };
    let specks = Vec::from_iter(drafts.extract_if(.., |draft| is_speck(draft)));
    let mut touching = HashMap::<_, Vec<usize>>::default();
    let spot = |draft: &Draft, at| (feed.nodes[draft.nodes[0]].root, earth::key(at));
    touching.extend(specks.iter().map(|speck| (spot(speck, speck.polyline[0]), Vec::new())));
    for (number, draft) in drafts.iter().enumerate().filter(|_| !specks.is_empty()) {
        for &end in draft.polyline.first().into_iter().chain(draft.polyline.last()) {
            touching.get_mut(&spot(draft, end)).into_iter().for_each(|own| own.push(number));
        }
    }
    for speck in specks {
        let others = || touching[&spot(&speck, speck.polyline[0])].iter().copied();
        let is_new = |&other: &usize| kind(&drafts[other]).is_some_and(|own| own.quote.rate > Some(0.0));
        match others().find(|&other| kind(&drafts[other]) == kind(&speck)).or_else(|| others().find(is_new)) {
            Some(other) => {
                drafts[other].cost += &speck.cost;
                drafts[other].specks.extend(speck.nodes);
            }
            None => drafts.push(speck),
        }
    }
}

/// Where the roads of a run differ, their values are listed with semicolons, as in OpenStreetMap. An empty one stands for
/// a road that has none.
fn shared<'a>(roads: impl Iterator<Item = &'a Fields> + Clone) -> Cow<'a, Fields> {
    if let Some(only) =
        roads.clone().next().filter(|&first| roads.clone().all(|own| std::ptr::eq(own, first)))
    {
        return Cow::Borrowed(only);
    }
    let mut roads = Vec::from_iter(roads);
    roads.dedup_by(|next, last| std::ptr::eq(*next, *last));
    let mut values: IndexMap<&str, (IndexSet<String>, usize, _)> = IndexMap::new();
    for (name, value) in roads.iter().flat_map(|road| road.iter()) {
        let (texts, count, _) = values.entry(name).or_insert_with(|| (IndexSet::new(), 0, value));
        texts.insert(Fields::plain(value));
        *count += 1;
    }
    let mut fields = Fields::default();
    for (name, (mut texts, count, first)) in values {
        texts.extend((count < roads.len()).then(String::new));
        match texts.len() {
            1 => fields.set(name, first),
            _ => fields.set(name, Vec::from_iter(texts).join(";")),
        }
    }
    Cow::Owned(fields)
}
