//! An answer as a plan: layers for a GIS, a bill of materials, and what it changes from another.

mod atlas;
mod bill;
mod compare;
mod cover;
mod detail;
mod drawing;
mod feed;
mod figures;
pub(crate) mod order;
mod outliers;
mod phases;
mod rows;
mod runs;
mod seal;
mod shares;
mod skeleton;
mod start;
mod tree;
mod twins;

pub use atlas::Atlas;
pub use bill::Bill;
pub use compare::Comparison;
pub(crate) use cover::Cover;
pub use detail::Detail;
pub(crate) use detail::amounts;
pub use drawing::Drawing;
pub use figures::{Difference, Figures};
pub(crate) use skeleton::{Joint, Skeleton};

use crate::earth;
use crate::gis::write::{self, Layer, Row};
use crate::gis::{Fields, Shape};
use crate::legend::{Finding, RATE};
use api::{Answer, Decimal};
use atlas::Laid;
use rayon::prelude::*;
use rows::Rows;
use std::collections::HashSet;
use std::io::{self, Write};
use steiner::format::Amount;

/// QGIS takes a property called `id` for the feature's own, so a town's is called `town`, and a site's `site`.
const ROUTE_COLUMNS: &[&str] =
    &["from", "to", "cost", "from_name", "to_name", "km", "status", "exchange", "premises_beyond"];
const TOWN_COLUMNS: &[&str] = &[
    "town",
    "name",
    "serve",
    "connected",
    "status",
    "revenue",
    "source",
    "required",
    "premises",
    "exchange",
    "route_metres",
    "cost_share",
];
const CABLE_COLUMNS: &[&str] = &[
    "kind",
    "class",
    "status",
    "metres",
    "cost",
    "from",
    "to",
    "site",
    "exchange",
    "premises_beyond",
    RATE,
    "tariff_row",
];
const SITE_COLUMNS: &[&str] = &[
    "kind",
    "site",
    "name",
    "served",
    "status",
    "revenue",
    "source",
    "required",
    "premises",
    "exchange",
    "route_metres",
    "cost_share",
];
/// Ours only in some plans, or a GIS's.
const RESERVED: &[&str] = &["id", "fid", "geom", "change", "phase", "served_at", bill::FEE];

pub struct Plan {
    /// The answer's name, status and costs, and what they are about.
    head: Fields,
    is_geographic: bool,
    pub notes: Vec<String>,
    pub cables: Layer,
    pub sites: Layer,
    pub report: Layer,
    pub bill: Bill,
}

/// A feature's own attributes go after ours. One that would clash with those gets a prefix.
fn with_attributes(mut fields: Fields, attributes: &Fields, ours: &[&str], prefix: &str) -> Fields {
    for (name, value) in attributes.iter() {
        match ours.iter().chain(RESERVED).any(|ours| ours.eq_ignore_ascii_case(name)) {
            true => fields.set(&format!("{prefix}_{name}"), value),
            false => fields.set(name, value),
        }
    }
    fields
}

pub(crate) fn decimal(amount: &Amount) -> Option<Decimal> {
    amount.to_string().parse().ok()
}

pub(crate) fn float(amount: &Amount) -> f64 {
    amount.to_string().parse().unwrap_or(0.0)
}

/// Of the site at a vertex. `forgone` are those that are not served, if there is a tree.
fn status(vertex: Option<u32>, forgone: Option<&HashSet<u32>>) -> &'static str {
    match (vertex, forgone) {
        (None, _) => bill::LEFT_OUT,
        (_, None) => bill::UNPLANNED,
        (Some(vertex), Some(forgone)) if forgone.contains(&vertex) => bill::DOES_NOT_PAY,
        _ => bill::SERVED,
    }
}

fn to_centimetres(metres: f64) -> f64 {
    (metres * 100.0).round() / 100.0 + 0.0
}

pub(crate) fn report_layer<'a>(findings: impl Iterator<Item = &'a Finding>) -> Layer {
    let row = |Finding { kind, feature, detail, at }: &Finding| Row {
        polyline: at.iter().copied().collect(),
        fields: Fields::default().with("finding", kind).with("feature", feature).with("detail", detail),
    };
    let rows = findings.map(row).collect();
    Layer { name: "report", shape: Some(Shape::Point), columns: &["finding", "feature", "detail"], rows }
}

/// The import marked each drop that would cross. These are the ones that are laid.
fn crossings(cables: &[Row]) -> Vec<Finding> {
    let finding = |Row { polyline, fields }: &Row| {
        let what = fields
            .text(&[crate::roads::CROSSES])
            .filter(|_| fields.text(&["status"]).as_deref() == Some("new"))?;
        let (kind, feature) = ("laid_across".into(), "a drop of this plan".into());
        let at = earth::to_centimetres(earth::between([*polyline.first()?, *polyline.last()?], 0.5));
        Some(Finding { kind, feature, detail: format!("it crosses a {what}"), at: Some(at) })
    };
    cables.par_iter().filter_map(finding).collect()
}

impl Atlas {
    /// For the answer of the job whose file this is. A peer of the previous release does not name the instance.
    pub fn adopt(&self, answer: Answer) -> Answer {
        Answer { instance: self.lineage.instance.clone(), ..answer }
    }

    /// What its plans are to show.
    #[must_use]
    pub fn in_detail(mut self, detail: Detail) -> Self {
        self.detail = detail;
        self
    }

    /// The edges that are laid, and the vertices of the sites that are not served.
    fn as_served(&self, found: Vec<Laid>, edges: &[api::Edge]) -> (Vec<Laid>, HashSet<u32>) {
        let (unlaid, laid): (Vec<_>, _) =
            self.as_built(found).into_iter().partition(|laid| self.forgone.contains(&laid.edge));
        let unpaying = self.instance.forgone(edges).into_iter().map(|(site, _)| site);
        (laid, unlaid.iter().map(|laid| laid.ends[0]).chain(unpaying).collect())
    }

    /// The plan names this instance only if the answer does. Without that it proves nothing.
    pub fn plan(&self, answer: &Answer) -> Plan {
        let found = self.find(answer.edges.as_deref().unwrap_or_default());
        let tree = answer.edges.as_ref().map(|_| tree::write(found.iter().map(|laid| laid.edge).collect()));
        let edges = answer.edges.as_deref();
        let (laid, forgone) = self.as_served(found, edges.unwrap_or_default());
        let mut head = Fields::default()
            .with("name", &answer.name)
            .with("status", answer.status)
            .with("cost", &answer.cost)
            .with("lower_bound", &answer.lower_bound)
            .with("rounded", &answer.rounded);
        if answer.instance == self.lineage.instance {
            let ancestors = Some(self.lineage.variant_of.join(" ")).filter(|hashes| !hashes.is_empty());
            head = head.with("instance", &answer.instance).with("variant_of", ancestors).with("tree", tree);
            head.set("trend", Some(self.lineage.trend).filter(|&trend| trend != 0));
            head.set("new_rules", self.lineage.has_new_rules.then_some(true));
        }
        self.draw(head, laid, edges.map(|_| &forgone).ok_or(answer.status))
    }

    /// `forgone` are the vertices of the sites that are not served, or else why there is no tree.
    fn draw(&self, mut head: Fields, laid: Vec<Laid>, forgone: Result<&HashSet<u32>, api::Status>) -> Plan {
        let Rows { cables, sites, mut notes } = self.rows(laid, &|vertex| status(vertex, forgone.ok()));
        let (cable_columns, site_columns) =
            if self.is_of_roads() { (CABLE_COLUMNS, SITE_COLUMNS) } else { (ROUTE_COLUMNS, TOWN_COLUMNS) };
        head.set(
            "terms",
            seal::terms(&sites, self.is_geographic) + self.price.as_deref().unwrap_or_default(),
        );
        let ban = |polyline: &Vec<earth::Position>| {
            let at = polyline.first_chunk().map(|&leg| earth::to_centimetres(earth::between(leg, 0.5)));
            Finding { kind: "banned".into(), feature: "this route".into(), detail: "it is banned".into(), at }
        };
        let (crossings, banned) = (crossings(&cables), Vec::from_iter(self.banned.iter().map(ban)));
        let count = format!(
            "Drops of this plan that cross a river, a railway or a forbidden road: {}.",
            crossings.len()
        );
        let (reach, report) = (self.detail.optical_reach(), crossings.iter().chain(&banned));
        let outliers = outliers::of(&sites, reach);
        notes.extend(reach.filter(|_| forgone.is_ok()).map(|reach| outliers::count_beyond(&outliers, reach)));
        notes
            .extend((!crossings.is_empty()).then_some(count).into_iter().chain(self.notes().iter().cloned()));
        let lack = forgone.err().map(|status| status.to_string());
        Plan {
            head,
            is_geographic: self.is_geographic,
            notes,
            bill: Bill::of(&cables, &sites, lack),
            cables: Layer { name: "cables", shape: Some(Shape::Line), columns: cable_columns, rows: cables },
            sites: Layer { name: "sites", shape: Some(Shape::Point), columns: site_columns, rows: sites },
            report: report_layer(report.chain(&outliers).chain(&self.findings)),
        }
    }
}

impl Plan {
    pub fn figures(&self) -> Figures {
        Figures::new(&self.head, &self.bill)
    }

    pub fn into_drawing(self) -> Drawing {
        Drawing { head: self.head, cables: self.cables.rows, sites: self.sites.rows }
    }

    /// The head of a file that has these layers.
    fn sealed(&self, layers: &[&Layer]) -> Fields {
        let rows = layers.iter().flat_map(|layer| &layer.rows);
        self.head.clone().with(seal::SEAL, seal::of(&self.head, rows))
    }

    fn geojson(&self, head: Fields, layers: &[&Layer], out: impl Write) -> io::Result<()> {
        let bill: Vec<_> = self.bill.layer().rows.into_iter().map(|row| row.fields).collect();
        write::geojson(
            &head.with("geographic", self.is_geographic).with("notes", &self.notes).with("bill", bill),
            layers,
            out,
        )
    }

    /// Its cables and its sites in one collection. What has no coordinates has a null geometry.
    pub fn write_geojson(&self, out: impl Write) -> io::Result<()> {
        let layers = [&self.cables, &self.sites];
        self.geojson(self.sealed(&layers), &layers, out)
    }

    /// One of its layers alone.
    pub fn write_layer(&self, layer: &Layer, out: impl Write) -> io::Result<()> {
        self.geojson(self.sealed(&[layer]).with("name", layer.name), &[layer], out)
    }

    pub fn write_geopackage(&self, out: impl Write) -> io::Result<()> {
        let head = self.sealed(&[&self.cables, &self.sites]);
        let facts = head.iter().map(|(name, value)| (name, Fields::plain(value)));
        let facts = facts.chain(self.notes.iter().map(|note| ("note", note.clone())));
        let rows =
            facts.map(|(name, value)| Row::plain(Fields::default().with("about", name).with("value", value)));
        let about = Layer { name: "about", shape: None, columns: &["about", "value"], rows: rows.collect() };
        write::geopackage(
            &[&self.cables, &self.sites, &self.report, &self.bill.layer(), &about],
            self.is_geographic,
            out,
        )
    }

    /// One row a cable. Between towns, the first three columns are those of a routes file.
    pub fn write_csv(&self, out: impl Write) -> io::Result<()> {
        let row = |row: &Row| {
            let mut fields = row.fields.clone();
            fields.remove("kind");
            Row::plain(fields)
        };
        let columns = self.cables.columns.strip_prefix(&["kind"]).unwrap_or(self.cables.columns);
        write::csv(
            &Layer { rows: self.cables.rows.par_iter().map(row).collect(), columns, ..self.cables },
            out,
        )
    }
}
