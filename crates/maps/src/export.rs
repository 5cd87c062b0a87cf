//! An answer as a map: GeoJSON for QGIS, or CSV for a spreadsheet.

use crate::earth::{self, Position};
use crate::legend::{self, Entry};
use api::{Answer, Decimal, Edge, Rounded, Status};
use serde::Serialize;
use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Write};
use std::sync::Arc;
use steiner::Instance;

/// An instance with its legend. A file that was not imported has its terminals as towns, named by number.
pub struct Atlas {
    instance: Arc<Instance>,
    is_geographic: bool,
    notes: Vec<String>,
    towns: BTreeMap<u32, Town>,
    /// By an edge's ends and cost, as an answer gives them.
    bends: HashMap<(u32, u32, String), Vec<Position>>,
}

#[derive(Clone)]
struct Town {
    id: String,
    name: String,
    serve: bool,
}

impl Town {
    fn numbered(kind: &str, vertex: u32) -> Self {
        Self { id: format!("#{vertex}"), name: format!("{kind} {vertex}"), serve: false }
    }
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct FeatureCollection<'a> {
    name: &'a str,
    status: Status,
    cost: &'a Option<Decimal>,
    lower_bound: &'a Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rounded: &'a Option<Rounded>,
    geographic: bool,
    notes: &'a [String],
    features: Vec<Feature<'a>>,
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct Feature<'a> {
    geometry: Option<Geometry>,
    properties: Properties<'a>,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "coordinates")]
enum Geometry {
    Point(Position),
    LineString(Vec<Position>),
}

/// QGIS takes a property called `id` for the feature's own, so a town's is called `town`.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Properties<'a> {
    Town { town: &'a str, name: &'a str, serve: bool, connected: bool },
    Cable(Cable<'a>),
}

#[derive(Serialize)]
struct Cable<'a> {
    from: String,
    to: String,
    from_name: String,
    to_name: String,
    cost: &'a Decimal,
    km: Option<f64>,
}

impl Atlas {
    /// `instance` is what `file` was parsed to.
    pub fn new(file: &[u8], instance: Arc<Instance>) -> Self {
        let (notes, towns, bends) = Default::default();
        let mut atlas = Self { instance, is_geographic: false, notes, towns, bends };
        legend::read(file).for_each(|entry| atlas.learn(entry));
        for &terminal in atlas.instance.graph().terminals() {
            let vertex = atlas.instance.number_of(terminal);
            atlas.towns.entry(vertex).or_insert_with(|| Town::numbered("terminal", vertex)).serve = true;
        }
        atlas
    }

    fn learn(&mut self, entry: Entry) {
        match entry {
            Entry::Geographic => self.is_geographic = true,
            Entry::Note(note) => self.notes.push(note),
            Entry::Town(vertex, id, name) => drop(self.towns.insert(vertex, Town { id, name, serve: false })),
            Entry::Bends(number, bends) => {
                if let Some(edge) = self.instance.graph().edges().get(number.wrapping_sub(1)) {
                    let cost = self.instance.stated_cost(number as u32 - 1).to_string();
                    let [from, to] = edge.ends.map(|end| self.instance.number_of(end));
                    self.bends.insert((from, to, cost), bends);
                }
            }
        }
    }

    /// What a reader of any plan should know, such as that the routes were only proposed.
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    pub fn has_coordinates(&self) -> bool {
        self.towns.keys().any(|&vertex| self.instance.coordinates(vertex).is_some())
    }

    /// One line a cable and one point a town. What has no coordinates has a null geometry.
    pub fn write_geojson(&self, answer: &Answer, out: impl Write) -> io::Result<()> {
        let edges = answer.edges.as_deref().unwrap_or_default();
        let connected: HashSet<u32> = edges.iter().flat_map(|&(from, to, _)| [from, to]).collect();
        let cables = edges.iter().map(|edge| Feature {
            geometry: self.course(edge).map(Geometry::LineString),
            properties: Properties::Cable(self.cable(edge)),
        });
        let towns = self.towns.iter().map(|(&vertex, Town { id, name, serve })| Feature {
            geometry: self.instance.coordinates(vertex).map(Geometry::Point),
            properties: Properties::Town {
                town: id,
                name,
                serve: *serve,
                connected: connected.contains(&vertex),
            },
        });
        let collection = FeatureCollection {
            name: &answer.name,
            status: answer.status,
            cost: &answer.cost,
            lower_bound: &answer.lower_bound,
            rounded: &answer.rounded,
            geographic: self.is_geographic,
            notes: &self.notes,
            features: cables.chain(towns).collect(),
        };
        Ok(serde_json::to_writer(out, &collection)?)
    }

    /// One row a cable. The first three columns are those of a routes file.
    pub fn write_csv(&self, answer: &Answer, out: impl Write) -> io::Result<()> {
        let mut out = csv::Writer::from_writer(out);
        out.write_record(["from", "to", "cost", "from_name", "to_name", "km"])?;
        for edge in answer.edges.iter().flatten() {
            let Cable { from, to, from_name, to_name, cost, km } = self.cable(edge);
            let km = km.map(|km| km.to_string()).unwrap_or_default();
            out.write_record([from, to, cost.to_string(), from_name, to_name, km].map(defuse_formula))?;
        }
        out.flush()
    }

    fn cable<'a>(&self, edge: &'a Edge) -> Cable<'a> {
        let [from, to] = [edge.0, edge.1].map(|vertex| self.place(vertex).into_owned());
        let course = self.course(edge).filter(|_| self.is_geographic);
        let km = course.map(|course| course.windows(2).map(|leg| earth::kilometres(leg[0], leg[1])).sum());
        let km = km.map(|km: f64| (km * 1e3).round() / 1e3);
        Cable { from: from.id, to: to.id, from_name: from.name, to_name: to.name, cost: &edge.2, km }
    }

    fn place(&self, vertex: u32) -> Cow<'_, Town> {
        self.towns.get(&vertex).map_or_else(|| Cow::Owned(Town::numbered("junction", vertex)), Cow::Borrowed)
    }

    fn course(&self, (from, to, cost): &Edge) -> Option<Vec<Position>> {
        let mut course = vec![self.instance.coordinates(*from)?];
        course.extend(self.bends.get(&(*from, *to, cost.to_string())).into_iter().flatten());
        course.push(self.instance.coordinates(*to)?);
        Some(course)
    }
}

/// A spreadsheet would run a name that starts like a formula.
fn defuse_formula(cell: String) -> String {
    let is_formula = cell.starts_with(['=', '+', '-', '@', '\t', '\r']) && cell.parse::<f64>().is_err();
    if is_formula { format!("'{cell}") } else { cell }
}
