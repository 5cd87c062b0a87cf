//! What a peer tells a child to make of maps.

use super::refusal::bad_input;
use api::ErrorKind;
use maps::gis::Source;
use maps::gis::write::{self, Spool, Table};
use maps::plan::{Assumptions, Catalogue, Detail, Outlook, Plan};
use maps::{Budget, ImportError};
use serde::{Deserialize, Serialize};
use std::io::Write;
use utoipa::{IntoParams, ToSchema};

/// It is the first input, with the MiB that the peer has for jobs. The others are named here.
#[derive(Serialize, Deserialize)]
pub enum Task {
    /// The request's body.
    Import(Delivery),
    /// The request's body, and a [`Job`].
    WhatIf(Inherited, Delivery),
    /// A [`Job`].
    Plan(Format, Detail),
    /// A [`Job`] in pieces.
    Pyramid(Detail),
    /// The file of one, as it is stored.
    PyramidOfSites,
    /// A [`Job`], and one for each of its variants.
    Curve(CurveParameters),
    /// Two plans.
    Compare,
    /// The figures of each plan.
    Variants,
}

/// How a reply holds its instance.
#[derive(Clone, Copy, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Delivery {
    /// The reply is one line of JSON with no `file`, and then the file's bytes. A large one is in pieces, and a country must be.
    #[serde(default)]
    pub attached: bool,
}

pub type Inputs = std::vec::IntoIter<Vec<u8>>;

pub type Done = Result<(), api::Error>;

pub fn from_json<T: serde::de::DeserializeOwned>(inputs: &mut Inputs) -> Result<T, api::Error> {
    serde_json::from_slice(&inputs.next().unwrap_or_default()).map_err(|error| bad_input(error).0)
}

pub fn write_json(value: &impl Serialize, reply: &mut dyn Write) -> Done {
    serde_json::to_writer(reply, value).map_err(unavailable)
}

pub fn unavailable(why: impl ToString) -> api::Error {
    ErrorKind::Unavailable.because(why)
}

/// The job's own, for the submission of its variant.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Inherited {
    pub time_limit: Option<f64>,
    pub gap: Option<f64>,
    pub round: Option<String>,
}

#[derive(Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CurveParameters {
    /// The ids of its variants at a price for each premise, with commas between.
    pub jobs: Option<String>,
    /// Such as `0.9` or `80%,90%`.
    pub coverage: Option<String>,
    pub budget: Option<String>,
    pub points: Option<usize>,
    /// For the plan of the last target, in place of the curve.
    #[param(inline)]
    pub format: Option<Format>,
    pub phases: Option<String>,
    pub optical_reach: Option<f64>,
    pub all_attributes: Option<bool>,
    /// The text of a sheet, as for `--equipment`.
    pub equipment: Option<String>,
    /// These four are those of the business case, as for `--take-up` and the rest.
    pub take_up: Option<String>,
    pub yearly_revenue: Option<f64>,
    pub years: Option<f64>,
    pub discount: Option<String>,
}

/// With the text of any sheet of equipment, and a business case.
pub fn for_a_bid(
    mut detail: Detail,
    equipment: Option<&str>,
    assumptions: Assumptions,
) -> Result<Detail, ImportError> {
    let read = |text: &str| {
        Catalogue::read(&Source { name: "equipment", bytes: text.as_bytes() }.into(), &Budget::unlimited())
    };
    (detail.equipment, detail.outlook) = (equipment.map(read).transpose()?, Outlook::new(assumptions)?);
    Ok(detail)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Geojson,
    Gpkg,
    /// GeoParquet.
    Parquet,
    /// In one .zip.
    Shapefiles,
    /// One row a cable.
    Csv,
    /// The bill of materials, as CSV.
    Bill,
    /// The same, as a workbook.
    Xlsx,
    /// What its import skipped, joined or could not reach, as GeoJSON.
    Report,
    /// All its roads or routes, as one GeoJSON MultiLineString.
    Roads,
    /// Its row in a table of variants, and the hashes of its instance and of those that it was made of, as JSON.
    Figures,
}

pub const GEOJSON: &str = "application/geo+json";

/// For a format whose head is written last.
fn spooled(
    reply: &mut dyn Write,
    write: impl FnOnce(&mut std::io::Cursor<Vec<u8>>) -> std::io::Result<()>,
) -> std::io::Result<()> {
    let mut file = Default::default();
    write(&mut file).and_then(|()| reply.write_all(file.get_ref()))
}

impl Format {
    pub fn write(self, plan: &Plan, reply: &mut dyn Write) -> Done {
        match self {
            Self::Shapefiles => spooled(reply, |file| plan.write_shapefiles(file)).map_err(unavailable),
            _ => self.write_in_slabs(plan, reply),
        }
    }

    pub fn needs_no_rows(self) -> bool {
        matches!(self, Self::Bill | Self::Xlsx | Self::Report | Self::Figures)
    }

    pub fn write_packed(self, plan: Plan<Spool>, reply: &mut dyn Write) -> Done {
        match self {
            Self::Shapefiles => self.write(&plan.unpacked(), reply),
            _ => self.write_in_slabs(&plan, reply),
        }
    }

    fn write_in_slabs(self, plan: &Plan<impl Table>, reply: &mut dyn Write) -> Done {
        let written = match self {
            Self::Geojson => plan.write_geojson(reply),
            Self::Gpkg => spooled(reply, |file| plan.write_geopackage(file)),
            Self::Xlsx => write::xlsx(&plan.bill.layer(), reply),
            Self::Bill => write::csv(&plan.bill.layer(), reply),
            Self::Report => plan.write_layer(&plan.report, reply),
            Self::Figures => return write_json(&plan.figures(), reply),
            Self::Parquet => plan.write_geoparquet(reply),
            Self::Csv => plan.write_csv(reply),
            Self::Shapefiles => unreachable!("these need all rows at once"),
            Self::Roads => return Err(bad_input("the roads are those of a job, and no part of a plan").0),
        };
        written.map_err(unavailable)
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Geojson | Self::Report | Self::Roads => GEOJSON,
            Self::Figures => "application/json",
            Self::Gpkg => "application/geopackage+sqlite3",
            Self::Parquet => "application/vnd.apache.parquet",
            Self::Shapefiles => "application/zip",
            Self::Xlsx => "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
            Self::Csv | Self::Bill => "text/csv; charset=utf-8",
        }
    }
}
