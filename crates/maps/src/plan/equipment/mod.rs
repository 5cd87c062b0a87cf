//! Cabinets, splitters and cables for the trees of a plan. Each tree is equipped by itself, so any part of a plan can be.

mod placing;
mod prices;
#[cfg(test)]
mod tests;
mod wiring;

use super::catalogue::{Catalogue, Kind};

use super::atlas::Atlas;
use super::ends::Ends;
use super::feed::{Feed, Stop};
use super::items::{Item, amount};
use super::runs::Run;
use crate::amounts::money;
use crate::read::gis::write::{Layer, Row};
use crate::read::gis::{Fields, ROAD_PREFIX, Shape};
use placing::{Cabinet, Joint};
use prices::Prices;
use steiner::format::Amount;

pub const NOTE: &str = "The equipment is the cheapest for this tree. The tree was chosen without it, so another may cost less in all.";
/// A site with more is a town, and no building.
pub const MOST_PREMISES: u32 = 100_000;
pub const NOT_ON_RINGS: &str = "equipment cannot yet be placed on rings";

/// Of a cable.
pub const FIBRES: &str = "fibres";
pub const SIZE: &str = "cable_size";
pub const CABLE_COST: &str = "cable_cost";
pub const FEEDER_FIBRES: &str = "feeder_fibres";
pub const FEEDER_COST: &str = "feeder_cost";
/// Of a site.
pub const CABINET: &str = "cabinet";
const COLUMNS: &[&str] =
    &["kind", CABINET, "model", "capacity", "count", "cost", "premises", "exchange", "at"];

#[derive(Default)]
pub struct Equipment {
    /// Each cabinet, and then each model of its splitters, with the node that it stands at.
    pub rows: Vec<(usize, Row)>,
    /// The ids of each stop's cabinets. A block of flats may be shared between two.
    pub of_stops: Vec<Option<String>>,
    /// At each node: what stands there, and the cable of any run that ends there.
    pub costs: Vec<Amount>,
}

pub fn layer(rows: Vec<Row>) -> Layer {
    Layer { name: "equipment", shape: Some(Shape::Point), columns: COLUMNS, rows }
}

/// A mast has no premises, and still needs a fibre. What an earlier plan served has its own, unless it has
/// another `exchange` now.
fn fibres_of(stop: &Stop, exchange: Option<&str>) -> usize {
    let has_one = stop.was_served && stop.fed_by.is_none_or(|old| Some(old) == exchange);
    if stop.is_source || has_one { 0 } else { stop.premises.max(1) as usize }
}

/// The ends of the runs, and the roots.
struct Tree {
    joints: Vec<Joint>,
    /// Of each joint, with the run that feeds it.
    nodes: Vec<(usize, Option<usize>)>,
    /// Each stop that needs fibres: its joint, its place, and how many.
    stops: Vec<[usize; 3]>,
}

impl Tree {
    fn of(feed: &Feed, runs: &[Run]) -> Self {
        let (mut ending, mut joint_of) = (vec![None; feed.nodes.len()], Vec::with_capacity(feed.nodes.len()));
        runs.iter().enumerate().for_each(|(number, run)| ending[run.end] = Some(number));
        let (mut joints, mut nodes) = (Vec::new(), Vec::new());
        for (number, (node, run)) in feed.nodes.iter().zip(ending).enumerate() {
            let parent = node.parent.map(|(parent, _)| joint_of[parent]);
            joint_of.push(parent.filter(|_| run.is_none()).unwrap_or(joints.len()));
            if parent.is_none() || run.is_some() {
                let metres = run.map_or(0.0, |run| Item::of(&runs[run].row.fields).metres);
                joints.push(Joint { parent, metres, premises: 0 });
                nodes.push((number, run));
            }
        }
        let stop = |(place, stop)| {
            let node = feed.node_of(stop)?;
            Some([joint_of[node], place, fibres_of(stop, feed.exchange_of(node))])
        };
        let stops = Vec::from_iter(feed.stops.iter().enumerate().filter_map(stop).filter(|own| own[2] > 0));
        stops.iter().for_each(|&[joint, _, fibres]| joints[joint].premises += fibres);
        Self { joints, nodes, stops }
    }
}

impl Catalogue {
    /// Gives each run its fibres, their cable and its cost.
    pub(super) fn equip(&self, atlas: &Atlas, feed: &Feed, runs: &mut [Run], ends: &Ends) -> Equipment {
        let (tree, prices) = (Tree::of(feed, runs), Prices::of(self));
        let (cabinets, depths) = (placing::place(&tree.joints, &prices), placing::depths(&tree.joints));
        let mut all = Equipment { costs: vec![Amount::default(); feed.nodes.len()], ..Equipment::default() };
        // What each joint needs from above: premises' fibres, and feeders.
        let mut needs = Vec::from_iter(tree.joints.iter().map(|own| [own.premises as isize, 0]));
        let (mut ids, mut counts) = (Vec::new(), crate::hashing::HashMap::default());
        for &Cabinet { joint, model, premises } in &cabinets {
            let ((node, run), splitters) = (tree.nodes[joint], prices.splitters_for(premises, depths[joint]));
            needs[joint] = [needs[joint][0] - premises as isize, needs[joint][1] + splitters.len() as isize];
            let exchange = feed.exchange_of(node);
            let count = counts.entry(exchange).and_modify(|count| *count += 1).or_insert(1);
            let id = exchange.map_or_else(|| format!("C{count}"), |exchange| format!("{exchange}-C{count}"));
            let at = run.and_then(|run| runs[run].row.polyline.last().copied());
            let at = at.or_else(|| atlas.places.coordinates(feed.nodes[node].vertex));
            for models in [&[model][..]].into_iter().chain(splitters.chunk_by(usize::eq)) {
                let model = &self.0[models[0]];
                let cost = model.price().times(&Amount::default().plus(models.len() as u64));
                let fields = Fields::roomy()
                    .with("kind", model.kind.word())
                    .with(CABINET, &id)
                    .with("model", &model.name)
                    .with("capacity", model.capacity)
                    .with("count", models.len())
                    .with_amount("cost", Some(&cost))
                    .with("premises", (model.kind == Kind::Cabinet).then_some(premises))
                    .with("exchange", exchange)
                    .with("at", ends.id(atlas, feed, node));
                all.costs[node] += &cost;
                all.rows.push((node, Row { polyline: at.into_iter().collect(), fields: fields.tight() }));
            }
            ids.push(id);
        }
        for (number, joint) in tree.joints.iter().enumerate().rev() {
            let (Some(parent), (node, Some(run))) = (joint.parent, tree.nodes[number]) else { continue };
            needs[parent] = [0, 1].map(|own| needs[parent][own] + needs[number][own]);
            let fields = &mut runs[run].row.fields;
            size(fields, needs[number].map(|own| own as usize), joint.metres, &prices);
            all.costs[node] += &cost_of_cable(fields);
        }
        all.of_stops = vec![None; feed.stops.len()];
        for (stop, cabinet) in wiring::of(&tree.joints, &tree.stops, &cabinets) {
            let own = all.of_stops[stop].get_or_insert_default();
            own.extend([if own.is_empty() { "" } else { ";" }, &ids[cabinet]]);
        }
        all
    }

    /// Of the rows of a plan's cables: each model that this one has, by its place, with its metres and its cost.
    pub(super) fn cables(&self) -> impl Fn(&Fields) -> [Option<(usize, Item)>; 3] + Sync {
        let prices = Prices::of(self);
        move |fields| {
            let count =
                |name| fields.cell(name).and_then(|own| own.parse().ok()).filter(|&own: &usize| own > 0);
            let metres = Item::of(fields).metres;
            let item = |offer: prices::Offer, count: usize| {
                let metres = metres * count as f64;
                (offer.model, Item { metres, cost: money(metres * offer.price) })
            };
            [
                count(FIBRES).and_then(|fibres| Some(item(prices.cable(fibres)?, 1))),
                count(FEEDER_FIBRES).map(|_| item(prices.feeder, 1)),
                count(FEEDER_FIBRES).map(|fibres| item(prices.feeder_fibre, fibres)),
            ]
        }
    }
}

pub fn cost_of_cable(fields: &Fields) -> Amount {
    [CABLE_COST, FEEDER_COST].map(|name| amount(fields, name).unwrap_or_default()).iter().sum()
}

fn size(fields: &mut Fields, [fibres, feeders]: [usize; 2], metres: f64, prices: &Prices) {
    let cable = prices.cable(fibres);
    let feeder =
        [metres * prices.feeder.price, metres * feeders as f64 * prices.feeder_fibre.price].map(money);
    let mut own = std::mem::take(fields);
    // A duct may have had a column of that name.
    for name in [FIBRES, SIZE, CABLE_COST, FEEDER_FIBRES, FEEDER_COST] {
        if let Some(value) = own.get(name).map(ToOwned::to_owned) {
            own.remove(name);
            own.set(&format!("{ROAD_PREFIX}{name}"), value);
        }
    }
    *fields = own
        .with(FIBRES, fibres)
        .with(SIZE, cable.map(|own| own.capacity))
        .with_amount(CABLE_COST, cable.map(|own| money(metres * own.price)).as_ref())
        .with(FEEDER_FIBRES, feeders)
        .with_amount(FEEDER_COST, (feeders > 0).then(|| feeder.iter().sum()).as_ref())
        .tight();
}
