//! A plan, and its files.

use super::bill::Bill;
use super::drawing::Drawing;
use super::figures::Figures;
use super::seal::{self, Digest};
use crate::earth::Position;
use crate::read::gis::write::Layer;
use crate::read::gis::write::{self, Row, Spool, Table, Types};
use crate::read::gis::{Fields, OF_ROAD, is_same_word};
use rayon::prelude::*;
use std::io::{self, Write};
use std::sync::{Mutex, PoisonError};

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

    pub(super) fn geojson(&self, head: Fields, layers: &[&dyn Table], out: impl Write) -> io::Result<()> {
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
    fn about(&self, seal: &str) -> Layer {
        let head = self.head.clone().with(seal::SEAL, seal);
        let facts = head.iter().map(|(name, value)| (name, Fields::plain(value)));
        let facts = facts.chain(self.notes.iter().map(|note| ("note", note.clone())));
        let rows =
            facts.map(|(name, value)| Row::plain(Fields::default().with("about", name).with("value", value)));
        Layer { name: "about", shape: None, columns: &["about", "value"], rows: rows.collect() }
    }

    /// Its cables and then its sites, in one table.
    pub fn write_geoparquet(&self, out: impl Write) -> io::Result<()> {
        let layers: [&dyn Table; _] = [&self.cables, &self.sites];
        let head = self.sealed(&layers).with("notes", &self.notes);
        write::geoparquet(&head, &self.with_equipment(&layers), self.is_geographic, out)
    }

    /// One row a cable. Between towns, the first three columns are those of a routes file.
    pub fn sheet(&self) -> impl Table {
        let &Layer { name, shape, columns, .. } = self.cables.outline();
        let columns = columns.strip_prefix(&["kind"]).unwrap_or(columns);
        Sheet(&self.cables, Layer { name, shape, columns, rows: Vec::new() })
    }

    pub fn write_csv(&self, out: impl Write) -> io::Result<()> {
        write::csv(&self.sheet(), out)
    }

    pub fn write_geopackage(&self, out: impl Write + io::Seek) -> io::Result<()> {
        let digest = Mutex::new(Digest::with_room_for(&[&self.cables, &self.sites]));
        let digest = || digest.lock().unwrap_or_else(PoisonError::into_inner);
        // A country's rows are unpacked only once: they are sealed as they pass, and the seal is in the last table.
        let sealing = |layer: &dyn Table, work: Work| {
            layer.try_each(&mut |rows| {
                rayon::in_place_scope(|scope| {
                    scope.spawn(|_| digest().seal(rows));
                    work(rows)
                })
            })
        };
        let sealed = |_: &dyn Table, work: Work| {
            work(&self.about(&std::mem::take(&mut *digest()).with_head(&self.head)).rows)
        };
        let (cables, sites, about) =
            (Tap(&self.cables, &sealing), Tap(&self.sites, &sealing), self.about(""));
        let layers: [&dyn Table; _] =
            [&cables, &sites, &self.report, &self.bill.layer(), &Tap(&about, &sealed)];
        write::geopackage(&self.with_equipment(&layers), self.is_geographic, out)
    }
}

type Work<'a> = &'a mut dyn FnMut(&[Row]) -> io::Result<()>;

/// A table whose rows come by way of a function.
struct Tap<'a>(&'a dyn Table, &'a (dyn Fn(&dyn Table, Work) -> io::Result<()> + Sync));

impl Table for Tap<'_> {
    fn outline(&self) -> &Layer {
        self.0.outline()
    }

    fn count(&self) -> usize {
        self.0.count()
    }

    fn bounds(&self) -> Option<[Position; 2]> {
        self.0.bounds()
    }

    fn types(&self) -> Types {
        self.0.types()
    }

    fn try_each(&self, work: Work) -> io::Result<()> {
        self.1(self.0, work)
    }
}

/// Cables with this outline, and without what only a GIS needs.
struct Sheet<'a>(&'a dyn Table, Layer);

fn is_for_a_sheet(name: &str) -> bool {
    !is_same_word(name, "kind") && !is_same_word(name, OF_ROAD)
}

impl Table for Sheet<'_> {
    fn outline(&self) -> &Layer {
        &self.1
    }

    fn count(&self) -> usize {
        self.0.count()
    }

    fn bounds(&self) -> Option<[Position; 2]> {
        None
    }

    fn types(&self) -> Types {
        let mut types = self.0.types();
        types.retain(is_for_a_sheet);
        types
    }

    fn try_each(&self, work: Work) -> io::Result<()> {
        let row = |row: &Row| {
            let mut fields = row.fields.clone();
            fields.retain(is_for_a_sheet);
            Row::plain(fields)
        };
        self.0.try_each(&mut |rows| work(&Vec::from_par_iter(rows.par_iter().map(row))))
    }
}

impl Plan {
    pub fn into_drawing(self) -> Drawing {
        Drawing { head: self.head, cables: self.cables.rows, sites: self.sites.rows }
    }

    /// The same layers, in one archive.
    pub fn write_shapefiles(&self, out: impl Write + io::Seek) -> io::Result<()> {
        let about = self.about(&seal::of(&self.head, &[&self.cables, &self.sites]));
        let layers = [&self.cables, &self.sites, &self.report, &self.bill.layer(), &about];
        write::shapefiles(&Vec::from_iter(layers.into_iter().chain(&self.equipment)), self.is_geographic, out)
    }
}
