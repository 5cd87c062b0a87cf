//! Layers in the formats of a GIS or a spreadsheet.

mod columns;
mod geojson;
mod geopackage;
mod geoparquet;
mod layer;
mod pages;
mod rtree;
mod shapefiles;
mod sheets;
mod spool;
mod types;

pub use geojson::geojson;
pub use geopackage::geopackage;
pub use geoparquet::geoparquet;
pub use layer::{Keyed, Layer, Row, Table};
pub use shapefiles::shapefiles;
pub(crate) use sheets::defuse_formula;
pub use sheets::{csv, xlsx};
pub use spool::Spool;
pub(crate) use spool::{pack_fields, unpack_fields};
pub use types::Types;
