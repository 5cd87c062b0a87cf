//! A plan, and its files.

use super::bill::Bill;
use super::drawing::Drawing;
use super::figures::Figures;
use super::seal;
use crate::read::gis::write::Layer;
use crate::read::gis::write::{self, Row, Spool, Table};
use crate::read::gis::{Fields, OF_ROAD};
use rayon::prelude::*;
use std::io::{self, Write};

/// A country's has its rows in a [`Spool`].
pub struct Plan<T = Layer> {
    /// The answer's name, status and costs, and what they are about.
    pub(super) head: Fields,
    pub(super) is_geographic: bool,
    pub notes: Vec<String>,
    pub cables: T,
    pub sites: T,
    /// Its cabinets and splitters, if it was asked for them.
    pub equipment: Option<Layer>,
    pub report: Layer,
    pub bill: Bill,
}

impl Plan<Spool> {
    pub fn unpacked(self) -> Plan {
        let Self { head, is_geographic, notes, cables, sites, equipment, report, bill } = self;
        Plan {
            head,
            is_geographic,
            notes,
            cables: cables.into_layer(),
            sites: sites.into_layer(),
            equipment,
            report,
            bill,
        }
    }
}

impl<T: Table> Plan<T> {
    pub fn figures(&self) -> Figures {
        Figures::new(&self.head, &self.bill)
    }

    /// The head of a file that has these layers.
    fn sealed(&self, layers: &[&dyn Table]) -> Fields {
        self.head.clone().with(seal::SEAL, seal::of(&self.head, layers))
    }

    fn geojson(&self, head: Fields, layers: &[&dyn Table], out: impl Write) -> io::Result<()> {
        let bill: Vec<_> = self.bill.layer().rows.into_iter().map(|row| row.fields).collect();
        write::geojson(
            &head.with("geographic", self.is_geographic).with("notes", &self.notes).with("bill", bill),
            layers,
            out,
        )
    }

    fn with_equipment<'a>(&'a self, layers: &[&'a dyn Table]) -> Vec<&'a dyn Table> {
        layers.iter().copied().chain(self.equipment.iter().map(|own| own as _)).collect()
    }

    /// Its cables, its sites and any equipment in one collection. What has no coordinates has a null geometry.
    pub fn write_geojson(&self, out: impl Write) -> io::Result<()> {
        let layers: [&dyn Table; _] = [&self.cables, &self.sites];
        self.geojson(self.sealed(&layers), &self.with_equipment(&layers), out)
    }

    /// One of its layers alone.
    pub fn write_layer(&self, layer: &dyn Table, out: impl Write) -> io::Result<()> {
        self.geojson(self.sealed(&[layer]).with("name", layer.outline().name), &[layer], out)
    }

    /// Its head and its notes, as a table.
    fn about(&self) -> Layer {
        let head = self.sealed(&[&self.cables, &self.sites]);
        let facts = head.iter().map(|(name, value)| (name, Fields::plain(value)));
        let facts = facts.chain(self.notes.iter().map(|note| ("note", note.clone())));
        let rows =
            facts.map(|(name, value)| Row::plain(Fields::default().with("about", name).with("value", value)));
        Layer { name: "about", shape: None, columns: &["about", "value"], rows: rows.collect() }
    }

    pub fn write_geopackage(&self, out: impl Write + io::Seek) -> io::Result<()> {
        let layers: [&dyn Table; _] =
            [&self.cables, &self.sites, &self.report, &self.bill.layer(), &self.about()];
        write::geopackage(&self.with_equipment(&layers), self.is_geographic, out)
    }
}

impl Plan {
    pub fn into_drawing(self) -> Drawing {
        Drawing { head: self.head, cables: self.cables.rows, sites: self.sites.rows }
    }

    /// The same layers, in one archive.
    pub fn write_shapefiles(&self, out: impl Write + io::Seek) -> io::Result<()> {
        let layers = [&self.cables, &self.sites, &self.report, &self.bill.layer(), &self.about()];
        write::shapefiles(&Vec::from_iter(layers.into_iter().chain(&self.equipment)), self.is_geographic, out)
    }

    /// Its cables and then its sites, in one table.
    pub fn write_geoparquet(&self, out: impl Write) -> io::Result<()> {
        let head = self.sealed(&[&self.cables, &self.sites]).with("notes", &self.notes);
        let layers = Vec::from_iter([&self.cables, &self.sites].into_iter().chain(&self.equipment));
        write::geoparquet(&head, &layers, self.is_geographic, out)
    }

    /// One row a cable. Between towns, the first three columns are those of a routes file.
    pub fn sheet(&self) -> Layer {
        let row = |row: &Row| {
            let mut fields = row.fields.clone();
            ["kind", OF_ROAD].into_iter().for_each(|name| fields.remove(name));
            Row::plain(fields)
        };
        let columns = self.cables.columns.strip_prefix(&["kind"]).unwrap_or(self.cables.columns);
        Layer { rows: self.cables.rows.par_iter().map(row).collect(), columns, ..self.cables }
    }

    pub fn write_csv(&self, out: impl Write) -> io::Result<()> {
        write::csv(&self.sheet(), out)
    }
}
