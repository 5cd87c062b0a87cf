//! Hands a file to the reader of its format.

use super::archive::Archive;
use super::attributes::Fields;
use super::crs::Crs;
use super::dataset::{CONVERT, Contents, Dataset, Fault, Feature, NO_LAYER, Source};
use super::edges::Edges;
use super::exports::{GDAL_LINES, GEOFABRIK_ROADS, closed_way, is_closed_road};
use super::format::{Format, GZIP, is_sheet};
use super::found::Found;
use super::geometry::{Geometry, Shape};
use super::osm::{self, RAILS, WATERS};
use super::purpose::Purpose;
use super::system::Stated;
use super::{flatgeobuf, folders, geojson, geopackage, geoparquet, kml, shapefile, wkt};
use crate::error::{all_or_faults, quote_all};

use crate::hashing::HashSet;
use crate::read::given::Given;
use crate::read::ledger::{Account, Ledger, Left};
use crate::read::sheet::columns::Form;
use crate::read::sheet::renames::{NO_RENAMES, Renames};
use crate::read::sheet::{Expected, Sheet};
use crate::{Budget, ImportError, earth};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

/// What all the files of one import share.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub crs: Option<&'a Given<Crs>>,
    pub renames: &'a Renames,
    pub ledger: Option<&'a Ledger>,
    pub budget: &'a Budget<'a>,
    /// Whether a layer may hold both places and the lines between them. Some other flag must then take the rest.
    pub shares: bool,
    /// Whether it reads one of several files of sites, so that a heading that the user named may be for another.
    pub has_fellows: bool,
    /// What it reads for, if the purpose does not say.
    pub flag: Option<&'static str>,
}

impl<'a> Reader<'a> {
    /// For a file of our own.
    pub fn plain(budget: &'a Budget) -> Self {
        Self {
            crs: None,
            renames: &NO_RENAMES,
            ledger: None,
            budget,
            shares: false,
            has_fellows: false,
            flag: None,
        }
    }

    pub fn account(self, file: Source<'a>) -> Account<'a> {
        Account { file: file.name, size: file.bytes.len(), ledger: self.ledger }
    }

    fn flag_of(self, purpose: Purpose) -> &'static str {
        let is_existing = purpose == Purpose::Cables && self.ledger.is_some();
        self.flag.unwrap_or(if is_existing { Form::EXISTING.name } else { purpose.usual_layer() })
    }

    /// With the lines that belong to them in the file's other layers.
    pub(crate) fn roads(self, dataset: &Dataset) -> Result<Contents, ImportError> {
        let chosen = OnceCell::new();
        let mut roads = self.contents(dataset, Purpose::Roads, &chosen)?;
        for feature in roads.features.iter_mut().filter(|own| is_closed_road(own)) {
            feature.geometry.iter_mut().flatten().for_each(|ring| ring.shape = Shape::Line);
        }
        let chosen = chosen.into_inner().unwrap_or_default();
        let beside = |name: &str, purpose| {
            let chosen = OnceCell::new();
            let contents = self.contents(&Dataset { layer: Some(name), ..dataset.clone() }, purpose, &chosen);

            chosen.get().map_or(Ok(Vec::new()), |_| contents.map(|contents| contents.features))
        };
        if chosen == GDAL_LINES {
            roads
                .features
                .extend(beside("multipolygons", Purpose::Areas)?.into_iter().filter_map(closed_way));
        } else if let Some(rest) = chosen.strip_prefix(GEOFABRIK_ROADS) {
            for (theme, classes) in [("railways", RAILS), ("waterways", WATERS)] {
                let is_barrier = |feature: &Feature| {
                    feature
                        .attributes
                        .fields()
                        .text(&["fclass"])
                        .is_some_and(|class| classes.contains(&&*class))
                };
                let features = beside(&format!("gis_osm_{theme}{rest}"), Purpose::Barriers)?;
                roads.features.extend(features.into_iter().filter(is_barrier));
            }
        }

        Ok(roads)
    }

    /// A feature that cannot be read is still listed, with the reason.
    pub fn read(self, dataset: &Dataset, purpose: Purpose) -> Result<Vec<Feature>, ImportError> {
        Ok(self.contents(dataset, purpose, &OnceCell::new())?.features)
    }

    /// `chosen` gets the layer's name, if it is picked from a list.
    fn contents(
        self,
        dataset: &Dataset,
        purpose: Purpose,
        chosen: &OnceCell<String>,
    ) -> Result<Contents, ImportError> {
        let Source { name, bytes } = dataset.file;
        if is_sheet(bytes, self.budget)? {
            let expected = Expected {
                form: Form::of_shapes(purpose.usual_layer()),
                renames: self.renames,
                flag: self.flag_of(purpose),
            };
            let sheet = Sheet::read(self.account(dataset.file), bytes, dataset.layer, expected, self.budget);
            // Any file passes for a damaged sheet. Only one with shapes is worth mending.
            let is_other = || Format::of(bytes).is_none() && !wkt::is_mentioned(bytes);
            let no_layer = || ImportError::in_file(name, format!("{NO_LAYER}. {CONVERT}"));
            let sheet = sheet.map_err(|fault| if is_other() { no_layer() } else { fault })?;
            return self.sheet(dataset, &sheet, purpose)?.ok_or_else(no_layer);
        }
        self.fill(dataset, chosen, purpose, |found| match Format::of(bytes) {
            Some(Format::GeoJson) => geojson::read(dataset.file, found).map(|()| Unit::Feature),
            Some(Format::GeoPackage) => geopackage::read(bytes, dataset.path, found).map(|()| Unit::Feature),
            Some(Format::Parquet) => geoparquet::read(name, bytes, found).map(|()| Unit::Feature),
            Some(Format::FlatGeobuf) => flatgeobuf::read(name, bytes, found).map(|()| Unit::Feature),
            Some(Format::Osm) => osm::read(bytes, found).map(|()| Unit::Feature),
            Some(Format::Shapefile) => {
                shapefile::read(dataset.file, &dataset.companions, found).map(|()| Unit::Feature)
            }
            Some(Format::Zip) => match Archive::open(bytes, self.budget)? {
                archive if archive.has("shp") => {
                    shapefile::read_zipped(archive, found).map(|()| Unit::Feature)
                }
                archive if archive.has("kml") => kml::read_zipped(archive, found).map(|()| Unit::Placemark),
                archive if archive.has("gdbtable") => Err(format!("it is a File Geodatabase. {CONVERT}"))?,
                archive => {
                    let advice = "unpack it first, or save a spreadsheet as .xlsx";
                    Err(format!(
                        "this archive holds no Shapefile or KML, but {}; {advice}",
                        quote_all(&archive.names)
                    ))?
                }
            },
            Some(Format::Xml) => kml::read(bytes, found).map(|()| Unit::Placemark),
            None if bytes.starts_with(GZIP) => Err("it is packed with gzip; unpack it first".into()),
            None => Err(NO_LAYER.into()),
        })
    }

    /// One feature for each row, with that row's number. `None` if it has no shapes.
    pub(crate) fn sheet(
        self,
        dataset: &Dataset,
        sheet: &Sheet,
        purpose: Purpose,
    ) -> Result<Option<Contents>, ImportError> {
        let column =
            wkt::column(sheet, self.renames).map_err(|fault| ImportError::in_file(sheet.file, fault))?;
        let chosen = sheet.name.clone().map_or_else(OnceCell::new, OnceCell::from);
        let fill = |column| {
            self.fill(dataset, &chosen, purpose, |found| wkt::read(sheet, column, found).map(|()| Unit::Row))
        };
        column.map(fill).transpose()
    }

    /// Every layer passes through here. Its features are handed on, or else entered in the ledger.
    fn fill(
        self,
        dataset: &Dataset,
        chosen: &OnceCell<String>,
        purpose: Purpose,
        read: impl FnOnce(&mut Found) -> Result<Unit, Fault>,
    ) -> Result<Contents, ImportError> {
        let (layers, features, twins) = Default::default();
        let (account, layer, budget) = (self.account(dataset.file), dataset.layer, self.budget);
        let flag = self.flag_of(purpose);
        let mut found = Found {
            budget,
            account,
            purpose,
            flag,
            layer,
            chosen,
            layers,
            headings: Default::default(),
            stated: Stated::Nothing,
            edges: Edges::Planar,
            features,
            twins,
            added: Vec::new(),
        };
        let read = || {
            let unit = read(&mut found)?;
            found.place(self.crs)?;
            Ok(match unit {
                Unit::Placemark => {
                    let is_own =
                        |own: &Feature| own.folders().iter().any(|name| folders::is_asked(name, flag));
                    // The folders of cable are asked about.
                    let has_own = flag != purpose.usual_layer()
                        && purpose != Purpose::Cables
                        && found.features.iter().any(is_own);
                    folders::choose(&mut found.features, purpose, layer.or(has_own.then_some(flag)), account)?
                }
                _ if !self.shares => BTreeMap::new(),
                Unit::Feature => strays(&mut found.features, purpose, "feature"),
                Unit::Row => strays(&mut found.features, purpose, "row"),
            })
        };
        // The decoders are other people's, and none of them promises never to panic.
        let left = catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err("the file is damaged".into()));
        let left = left.map_err(|fault: Fault| ImportError::in_file(account.file, fault))?;
        account.declare(purpose, layer, found.headings.iter());
        account.claim(dataset.file.bytes, chosen.get().map_or("", |name| name), left);
        if let Some(folders) = chosen.get().map(|name| Arc::new(vec![name.clone()])) {
            account.pick(&found.layers, &folders[0]);
            found.features.iter_mut().for_each(|feature| feature.folders = Some(folders.clone()));
        }
        Ok(Contents { features: found.features, twins: found.twins, added: found.added })
    }

    /// For a file of which no feature may be missed, since a plan would then be wrong.
    pub fn read_all(
        self,
        dataset: &Dataset,
        purpose: Purpose,
    ) -> Result<Vec<(Geometry, Feature)>, ImportError> {
        let whole = |mut feature: Feature| {
            let fault = match std::mem::replace(&mut feature.geometry, Ok(None)) {
                Ok(Some(geometry)) if purpose.takes(geometry.shape) => return Some(Ok((geometry, feature))),
                Ok(_) if purpose.passes_over(&feature.attributes) => return None,
                Ok(Some(_)) => format!("its shape is not that of any {}", purpose.noun()),
                Ok(None) => "it has no shape".into(),
                Err(fault) => fault,
            };
            Some(Err(ImportError::in_file(dataset.file.name, format!("feature {}: {fault}", feature.number))))
        };
        all_or_faults(self.read(dataset, purpose)?.into_iter().filter_map(whole))
    }
}

/// What a format has for a feature.
enum Unit {
    Feature,
    Row,
    Placemark,
}

/// Takes out the lines among places, or the places among lines.
fn strays(features: &mut Vec<Feature>, purpose: Purpose, unit: &str) -> BTreeMap<i64, Left> {
    let fault = match purpose {
        Purpose::Sites => "expected a point or an area, found a line",
        _ => "expected a line, found a point or an area",
    };
    // osmium writes each closed way twice, as a line and as an area, and beside them all the other lines of its map.
    let areas = features.iter().filter(|own| own.shape() == Some(Shape::Area));
    let has_lines = purpose == Purpose::Sites && features.iter().any(|own| own.shape() == Some(Shape::Line));
    let corners =
        areas.filter(|_| has_lines).flat_map(|own| own.geometry.iter().flatten()).flat_map(|own| &own.parts);
    let ring = |part: &Vec<_>| BTreeSet::from_iter(part.iter().copied().map(earth::key));
    let rings = HashSet::from_iter(corners.map(ring));
    let is_twin = |own: &Feature| {
        let mut parts = own.geometry.iter().flatten().flat_map(|own| &own.parts);
        parts.all(|part| part.first() == part.last() && rings.contains(&ring(part)))
    };
    let has_twins = has_lines && features.iter().any(|own| own.shape() == Some(Shape::Line) && is_twin(own));
    let left = |own: &Feature| match has_twins {
        true => Left::Among("lines".into()),
        false => Left::Fault(format!("{unit} {}: {fault}", own.number)),
    };
    if purpose == Purpose::Sites {
        features.retain(|own| {
            !(own.attributes.json().contains("\"cabinet\"") && purpose.passes_over(&own.attributes))
        });
    }
    let others = features.extract_if(.., |own| own.shape().is_some_and(|shape| !purpose.takes(shape)));
    let strays = others.filter(|own| !(purpose.passes_over(&own.attributes) || (has_twins && is_twin(own))));
    strays.map(|own| (own.number, left(&own))).collect()
}

/// What a plan's file says of its answer under these names.
pub fn facts(bytes: &[u8], names: &[&str]) -> Fields {
    match Format::of(bytes) {
        Some(Format::GeoJson) => geojson::facts(bytes, names),
        Some(Format::Parquet) => geoparquet::facts(bytes, names),
        Some(Format::GeoPackage) => geopackage::facts(bytes, names).ok(),
        _ => None,
    }
    .unwrap_or_default()
}

/// Whether it gives the same features for every purpose. Only a collection's shapes are picked by that.
pub fn is_one_layer(dataset: &Dataset) -> bool {
    let bytes = dataset.file.bytes;
    Format::of(bytes) == Some(Format::GeoJson)
        && dataset.layer.is_none()
        && memchr::memmem::find(bytes, b"GeometryCollection").is_none()
}

/// Of a file of cables: whether it is a fault if no sites can be read from it.
pub fn must_hold_sites(dataset: &Dataset) -> bool {
    match Format::of(dataset.file.bytes) {
        Some(Format::GeoJson | Format::Parquet) => true,
        Some(Format::GeoPackage) => dataset.layer.is_none() && geopackage::has_sites(dataset.file.bytes),
        _ => false,
    }
}
