//! An instance with its legend: what each vertex and edge is on the ground.

use super::detail::Detail;
use crate::earth::Position;
use crate::hashing::{HashMap, HashSet};
use crate::model::buildings::Buildings;
use crate::model::legend::{Entry, Stretch};
use crate::model::limit::Fate;
use crate::model::lineage::Lineage;
use crate::model::recipe::Recipe;
use crate::price::role::Role;
use crate::read::report::Finding;
use crate::read::site::{self, Site};
use api::Decimal;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use steiner::Instance;
use steiner::format::Amount;

/// More routes between towns would only grey the map, and stall a browser.
const MOST_DRAWN_ROUTES: usize = 200_000;

/// An id with more would only lengthen every name.
const MOST_ZEROS: usize = 20;

/// The class of an edge that the legend does not know.
pub(super) const ADDED: &str = "added by hand";

/// A file that was not imported has its terminals as towns, named by number.
#[derive(Clone)]
pub struct Atlas {
    /// Its edges have their ends on the ground.
    pub(super) instance: Arc<Instance>,
    /// The one that answers are about. It differs only in the ends of the [tied](crate::model::ties) edges.
    pub(super) solved: Arc<Instance>,
    pub(super) ties: Vec<(u32, [u32; 2])>,
    /// The one that has the coordinates, which a curve's variant has not.
    pub(super) places: Arc<Instance>,
    /// Of a [district](super::district): the number that each of its vertices has in the file, less one.
    pub(super) numbers: Option<Arc<[u32]>>,
    /// So many go before the number that names a joint, so that no site has that id.
    pub(super) zeros: usize,
    pub(super) lineage: Lineage,
    pub(super) detail: Detail,
    pub(super) is_geographic: bool,
    pub(super) notes: Vec<String>,
    pub(super) towns: BTreeMap<u32, Town>,
    /// Only an import of roads has these. Edges are counted from 1, as in the legend.
    pub(super) sites: Vec<Site>,
    pub(super) findings: Vec<Finding>,
    pub(super) recipe: Option<Arc<Recipe>>,
    /// Of a premise, if the prizes are that and no revenues.
    pub(super) price: Option<String>,
    pub(super) forgone: Range<usize>,
    /// Each forced edge, by the one that bears its cost.
    pub(super) forced: HashMap<usize, usize>,
    pub(super) banned: Vec<Vec<Position>>,
    pub(super) buildings: Buildings,
    pub(super) stretches: Vec<Stretch>,
    /// For each edge, how many of those begin at it or before it. A search would miss the cache twenty times.
    pub(super) stretches_up_to: Vec<u32>,
    pub(super) bends: HashMap<usize, Vec<Position>>,
    /// Each [tip](crate::model::tips), with its own site.
    pub(super) tips: HashMap<u32, u32>,
    /// Each [gate](crate::model::openings), with its exchange.
    pub(super) gates: HashMap<u32, u32>,
    /// The vertices for which a rule gave way.
    pub(super) too_far: HashMap<u32, Fate>,
    pub(super) exposed: HashSet<u32>,
    /// Vertices that keep routes out of one trench, each with the one that it stands for.
    pub(super) stand_ins: HashMap<u32, u32>,
}

#[derive(Clone, Default)]
pub(super) struct Town {
    pub id: String,
    pub name: String,
    pub serve: bool,
    pub is_source: bool,
    pub revenue: Option<Decimal>,
    /// Whatever that costs.
    pub is_required: bool,
    /// By an earlier plan.
    pub was_served: bool,
    /// What a plan pays if it uses this exchange.
    pub opening: Option<Amount>,
    pub capacity: Option<u32>,
    pub(super) premises: Option<u32>,
}

impl Town {
    pub fn premises(&self) -> u32 {
        if self.is_source { 0 } else { self.premises.unwrap_or(1) }
    }

    pub fn numbered(kind: &str, vertex: u32) -> Self {
        Self { id: format!("#{vertex}"), name: format!("{kind} {vertex}"), ..Self::default() }
    }
}

/// How many a joint's name needs, to differ from the id in this entry.
pub(super) fn zeros_beside(entry: &Entry) -> usize {
    let id = entry.site().map(|site| site.id.as_str()).or(entry.named_vertex().map(|own| own.1));
    let number = id.and_then(|id| id.strip_prefix('#')).filter(|own| own.parse::<u32>().is_ok());
    number.map_or(0, |own| 1 + own.bytes().take(MOST_ZEROS).take_while(|&digit| digit == b'0').count())
}

/// An edge of an answer, found in the file.
#[derive(Clone)]
pub(super) struct Laid {
    pub edge: usize,
    pub ends: [u32; 2],
    pub cost: Amount,
    /// Whether both its ends are known to be fed by other edges.
    pub closes_a_ring: bool,
    /// Whether it is free cable that is shown though it feeds nothing.
    pub is_idle: bool,
}

impl Atlas {
    /// What a reader of any plan should know, such as that the routes were only proposed.
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// For a vertex that nothing else names.
    pub(super) fn name_of(&self, vertex: u32) -> String {
        let number = self.numbers.as_ref().map_or(vertex, |all| all[vertex as usize - 1] + 1);
        ["#", &"0".repeat(self.zeros), itoa::Buffer::new().format(number)].concat()
    }

    pub fn is_geographic(&self) -> bool {
        self.is_geographic
    }

    pub fn is_of_roads(&self) -> bool {
        !self.sites.is_empty()
    }

    /// Of those that every plan serves.
    pub fn required_sites(&self) -> u64 {
        self.instance.graph().terminals().len() as u64
    }

    pub fn has_coordinates(&self) -> bool {
        self.is_of_roads() || self.towns.keys().any(|&vertex| self.places.coordinates(vertex).is_some())
    }

    /// Each edge, and its ends in the file's own numbers.
    pub(super) fn edges(&self) -> impl Iterator<Item = (usize, [u32; 2])> {
        (1..).zip(
            self.instance
                .graph()
                .edges()
                .iter()
                .map(|edge| edge.ends.map(|end| self.instance.number_of(end))),
        )
    }

    /// In the answer's order. An edge that the file has not is left out.
    pub(super) fn find(&self, edges: &[api::Edge]) -> Vec<Laid> {
        let laid = |&(from, to, ref cost): &api::Edge| {
            let cost = Amount::parse(cost.as_str())?;
            let stated = cost.plus(self.instance.tolls().between(from, to));
            let edge = self.solved.find_edge(from, to, &stated)? as usize + 1;
            Some(Laid { edge, ends: self.ends(edge)?, cost, closes_a_ring: false, is_idle: false })
        };
        let (mut found, mut taken) =
            (Vec::from_par_iter(edges.par_iter().filter_map(laid)), HashSet::default());
        // A ring may be two parallel edges that cost the same.
        for own in found.iter_mut().filter(|_| self.has_rings()) {
            let ([from, to], cost) =
                (self.vertices(own.edge), self.instance.stated_cost(own.edge as u32 - 1));
            let parallel = self.instance.graph().neighbours(from).iter().filter(|next| next.vertex == to);
            let alike =
                parallel.map(|next| next.edge).filter(|&edge| self.instance.stated_cost(edge) == cost);
            let mut edges = [own.edge].into_iter().chain(alike.map(|edge| edge as usize + 1));
            own.edge = edges.find(|&edge| taken.insert(edge)).unwrap_or(own.edge);
            own.ends = self.ends(own.edge).unwrap_or(own.ends);
        }
        found
    }

    pub(super) fn has_rings(&self) -> bool {
        !self.instance.protected().is_empty()
    }

    pub(crate) fn has_ties(&self) -> bool {
        !self.ties.is_empty()
    }

    pub(super) fn has_a_rule(&self) -> bool {
        self.has_rings() || self.instance.routes().is_some() || self.instance.exchanges().is_some()
    }

    pub(super) fn is_protected(&self, vertex: u32) -> bool {
        self.instance
            .vertex_of(vertex)
            .is_some_and(|own| self.instance.protected().binary_search(&own).is_ok())
    }

    /// Whether `--too-far leave` has taken its site out of the problem.
    pub(super) fn is_left_out(&self, vertex: u32) -> bool {
        self.too_far.get(&vertex) == Some(&Fate::LeftOut)
    }

    /// A forced edge has its cost again, and a site's edge is without the fixed cost of its connection.
    pub(super) fn as_built(&self, found: Vec<Laid>) -> Vec<Laid> {
        let forced: HashSet<_> = self.forced.values().collect();
        let fees = site::fees(&self.sites);
        if forced.is_empty() && fees.is_empty() {
            return found;
        }
        let built = |Laid { edge, ends, mut cost, closes_a_ring, is_idle }| {
            if let Some(fee) = fees.get(&ends[0]) {
                cost = cost.minus(fee);
            }
            let edge = self.forced.get(&edge).copied().or((!forced.contains(&edge)).then_some(edge))?;
            Some(Laid { edge, ends: self.ends(edge)?, cost, closes_a_ring, is_idle })
        };
        found.into_par_iter().filter_map(built).collect()
    }

    /// In the graph's numbers.
    pub(super) fn vertices(&self, edge: usize) -> [u32; 2] {
        self.instance.graph().edges()[edge - 1].ends
    }

    /// In the file's own numbers.
    pub(super) fn ends(&self, edge: usize) -> Option<[u32; 2]> {
        let edge = self.instance.graph().edges().get(edge.checked_sub(1)?)?;
        Some(edge.ends.map(|end| self.instance.number_of(end)))
    }

    /// `None` for an edge that is no cable, such as one that says that a site is within reach.
    pub(super) fn stretch(&self, edge: usize) -> Option<&Stretch> {
        self.place_of_stretch(edge).map(|place| &self.stretches[place])
    }

    pub(super) fn is_cable(&self, edge: usize) -> bool {
        !self.is_of_roads() || self.stretch(edge).is_some()
    }

    pub(super) fn place_of_stretch(&self, edge: usize) -> Option<usize> {
        let place = self.stretches_up_to.get(edge).or(self.stretches_up_to.last())?.checked_sub(1)? as usize;
        let (first, count) = self.stretches[place].0;
        (edge - first < count).then_some(place)
    }

    /// Empty if an end has no coordinates.
    pub(super) fn polyline(&self, edge: usize, ends: [u32; 2]) -> Vec<Position> {
        let [Some(from), Some(to)] = ends.map(|end| self.places.coordinates(end)) else {
            return Vec::new();
        };
        self.buildings.polyline(ends[0], [from, to], self.bends.get(&edge).map_or(&[], Vec::as_slice))
    }

    /// The same, as it runs towards one of its ends.
    pub(super) fn towards(&self, laid: &Laid, end: u32) -> Vec<Position> {
        let mut polyline = self.polyline(laid.edge, laid.ends);
        if end != laid.ends[1] {
            polyline.reverse();
        }
        polyline
    }

    pub(super) fn has_tip(&self, site: u32, tip: u32) -> bool {
        self.tips.get(&tip).is_some_and(|&own| self.places.coordinates(own) == self.places.coordinates(site))
    }

    /// Every road, route and existing cable, as one MultiLineString to draw beneath a plan.
    pub fn write_roads(&self, out: impl std::io::Write) -> std::io::Result<()> {
        let mut lines: Vec<Vec<Position>> = Vec::new();
        let shows_any = self.is_of_roads() || self.instance.graph().edges().len() <= MOST_DRAWN_ROUTES;
        for (edge, ends) in self.edges().filter(|_| shows_any) {
            if self
                .stretch(edge)
                .map_or(!self.is_of_roads(), |stretch| !matches!(stretch.1, Role::Drop | Role::Link))
            {
                let polyline = self.polyline(edge, ends);
                match lines.last_mut() {
                    Some(line) if line.last() == polyline.first() => {
                        line.extend(polyline.into_iter().skip(1))
                    }
                    _ => lines.extend((!polyline.is_empty()).then_some(polyline)),
                }
            }
        }
        let mut roads = geojson::Geometry::new(geojson::GeometryValue::new_multi_line_string(lines));
        let forced = std::collections::BTreeSet::from_iter(self.forced.values().copied());
        let forced =
            Vec::from_iter(forced.into_iter().filter_map(|edge| Some(self.polyline(edge, self.ends(edge)?))));
        let marked =
            [("banned", &self.banned), ("forced", &forced)].into_iter().filter(|(_, own)| !own.is_empty());
        roads.foreign_members =
            Some(marked.map(|(name, own)| (name.into(), serde_json::json!(own))).collect());
        Ok(serde_json::to_writer(out, &roads)?)
    }
}
