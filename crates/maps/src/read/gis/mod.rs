//! GIS files of every format, as features in longitude and latitude. This knows nothing of roads or plans.

mod archive;
mod arcs;
mod attributes;
mod code_page;
mod crs;
mod dataset;
mod dbf;
mod edges;
mod exports;
mod flatgeobuf;
mod folders;
mod format;
mod found;
mod geojson;
mod geometry;
mod geopackage;
mod geoparquet;
mod gzip;
mod kml;
mod named;
mod of_plan;
mod osm;
mod pbf;
mod purpose;
mod reader;
mod region;
mod shapefile;
mod shapes;
mod sqlite_rows;
mod system;
mod tiles;
pub(crate) mod unused_duct;
mod wkt;
pub mod write;
mod xml;

pub use attributes::{Attributes, Fields, is_same_word};
pub use crs::Crs;
pub(crate) use dataset::Feature;
pub use dataset::{CONVERT, Dataset, Source};
pub(crate) use folders::is_asked;
pub use format::Format;
pub(crate) use format::{is_shapefile, is_sheet};
pub use geometry::{Geometry, Shape};
pub use gzip::unpacked;
pub(crate) use of_plan::{
    LEFT_OUT, OF_ROAD, OWN_TRENCH, PREMISES_BEYOND, RATE, ROAD_PREFIX, is_a_plans_column, is_borrowed,
    is_dropped, is_equipment, is_of_plan, strip_plan,
};
pub(crate) use osm::{RAILS, WATERS, is_barrier};
pub(crate) use purpose::Purpose;
pub(crate) use reader::{Reader, facts, is_one_layer, must_hold_sites};
pub(crate) use region::Region;
pub(crate) use system::{CRS_FLAG, Stated};
pub(crate) use tiles::Tiles;
