//! Hands a file to the reader of its format.

use super::archive::Archive;
use super::attributes::Fields;
use super::crs::Crs;
use super::dataset::{Contents, Dataset, Fault, Feature, NO_LAYER, Source};
use super::exports::{GDAL_LINES, GEOFABRIK_ROADS, closed_way};
use super::format::{Format, is_sheet};
use super::found::Found;
use super::geometry::Geometry;
use super::osm::{self, RAILS, WATERS};
use super::purpose::Purpose;
use super::{geojson, geopackage, kml, shapefile, wkt};
use crate::error::all_or_faults;
use crate::read::sheet::Sheet;
use crate::{Budget, ImportError};
use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind};

impl Reader<'_> {
    /// With the lines that belong to them in the file's other layers.
    pub(crate) fn roads(self, dataset: &Dataset) -> Result<Contents, ImportError> {
        let (chosen, roads) = self.chosen_layer(dataset, Purpose::Roads);
        let (chosen, mut roads) = (chosen.unwrap_or_default(), roads?);
        let beside = |name: &str, purpose| match self
            .chosen_layer(&Dataset { layer: Some(name), ..dataset.clone() }, purpose)
        {
            (Some(_), contents) => contents.map(|contents| contents.features),
            (None, _) => Ok(Vec::new()),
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
}

/// What all the files of one import share.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    /// For a file that does not say, or whose word is not understood.
    pub crs: Option<&'a Crs>,
    pub budget: &'a Budget<'a>,
}

impl Reader<'_> {
    /// A feature that cannot be read is still listed, with the reason.
    pub fn read(self, dataset: &Dataset, purpose: Purpose) -> Result<Vec<Feature>, ImportError> {
        Ok(self.layer(dataset, purpose)?.features)
    }

    pub fn layer(self, dataset: &Dataset, purpose: Purpose) -> Result<Contents, ImportError> {
        self.chosen_layer(dataset, purpose).1
    }

    /// With its name, if it was picked from a list.
    fn chosen_layer(
        self,
        dataset: &Dataset,
        purpose: Purpose,
    ) -> (Option<String>, Result<Contents, ImportError>) {
        let chosen = OnceCell::new();
        let contents = self.contents(dataset, purpose, &chosen);
        (chosen.into_inner(), contents)
    }

    fn contents(
        self,
        dataset: &Dataset,
        purpose: Purpose,
        chosen: &OnceCell<String>,
    ) -> Result<Contents, ImportError> {
        let Source { name, bytes } = dataset.file;
        if is_sheet(bytes, self.budget)? {
            let sheet = Sheet::read(name, bytes, dataset.layer, purpose.usual_layer(), self.budget);
            // Any file passes for a damaged sheet. Only one with shapes is worth mending.
            let is_other = |_: &ImportError| Format::of(bytes).is_none() && !wkt::is_mentioned(bytes);
            let sheet = sheet
                .map_err(|fault| if is_other(&fault) { ImportError::in_file(name, NO_LAYER) } else { fault });
            return self.sheet(&sheet?, purpose);
        }
        self.fill(name, dataset.layer, chosen, purpose, |found| match Format::of(bytes) {
            Some(Format::GeoJson) => geojson::read(dataset.file, found),
            Some(Format::GeoPackage) => geopackage::read(bytes, found),
            Some(Format::Osm) => osm::read(bytes, found),
            Some(Format::Shapefile) => shapefile::read(dataset.file, &dataset.companions, found),
            Some(Format::Zip) => match Archive::open(bytes, self.budget)? {
                archive if archive.has("kml") && !archive.has("shp") => kml::read_zipped(archive, found),
                archive => shapefile::read_zipped(archive, found),
            },
            Some(Format::Xml) => kml::read(bytes, found),
            None => Err(NO_LAYER.into()),
        })
    }

    /// One feature for each row, with that row's number.
    pub(crate) fn sheet(self, sheet: &Sheet, purpose: Purpose) -> Result<Contents, ImportError> {
        self.fill(sheet.file, None, &OnceCell::new(), purpose, |found| wkt::read(sheet, found))
    }

    fn fill(
        self,
        file: &str,
        layer: Option<&str>,
        chosen: &OnceCell<String>,
        purpose: Purpose,
        read: impl FnOnce(&mut Found) -> Result<(), Fault>,
    ) -> Result<Contents, ImportError> {
        let (crs, features, twins, notes) = Default::default();
        let Self { crs: given_crs, budget } = self;
        let mut found = Found { budget, given_crs, purpose, layer, chosen, crs, features, twins, notes };
        let read = || read(&mut found);
        // The decoders are other people's, and none of them promises never to panic.
        let outcome =
            catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err("the file is damaged".into()));
        outcome.map_err(|fault| ImportError::in_file(file, fault))?;
        found.place();
        Ok(Contents { features: found.features, twins: found.twins, notes: found.notes })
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

/// What a plan's file says of its answer under these names.
pub fn facts(bytes: &[u8], names: &[&str]) -> Fields {
    match Format::of(bytes) {
        Some(Format::GeoJson) => geojson::facts(bytes, names),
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

/// Of a file of cables. A Shapefile has shapes of one kind, and so has one layer of a GeoPackage.
pub fn may_hold_sites_too(dataset: &Dataset) -> bool {
    match Format::of(dataset.file.bytes) {
        Some(Format::GeoJson) => true,
        Some(Format::GeoPackage) => dataset.layer.is_none() && geopackage::has_sites(dataset.file.bytes),
        _ => false,
    }
}
