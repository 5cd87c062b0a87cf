//! The columns that an import reads.

/// A column's name, then the other headings that it is known by.
pub type Column = &'static [&'static str];

/// The last are those of Great Britain's addresses, the FCC's fabric, and France's local address bases.
pub const ID: Column = &["id", "town", "site", "uprn", "location_id", "cle_interop"];
pub const NAME: Column = &["name", "address_primary"];
pub const LATITUDE: Column = &["lat", "latitude"];
pub const LONGITUDE: Column = &["lon", "longitude", "lng", "long"];
pub const X: Column = &["x", "easting", "x_coordinate", "gridgb1e"];
pub const Y: Column = &["y", "northing", "y_coordinate", "gridgb1n"];
pub const SERVE: Column = &["serve", "bsl_flag"];
pub const REVENUE: Column = &["revenue"];
pub const REQUIRED: Column = &["required"];
pub const PREMISES: Column = &["premises", "unit_count"];
pub const SOURCE: Column = &["source"];

pub const FROM: Column = &["from"];
pub const TO: Column = &["to"];
pub const COST: Column = &["cost"];
/// pgRouting's edges run from `source` to this.
pub const TARGET: Column = &["target"];
pub const REVERSE_COST: Column = &["reverse_cost", "reverse_co"];

/// Well-known text, as GDAL, QGIS, GeoPandas and PostGIS head it.
pub const SHAPE: Column = &[
    "wkt",
    "geometry",
    "geom",
    "the_geom",
    "wkt_geom",
    "geom_way",
    "wkb_geometry",
    "st_astext",
    "st_asewkt",
    "shape",
];

/// Of a tariff.
pub const PRICE: Column = &[
    "price",
    "price_per_metre",
    "price_per_meter",
    "price_per_m",
    "cost_per_metre",
    "cost_per_meter",
    "cost_per_m",
    "per_metre",
    "per_meter",
    "cost",
    "tariff",
    "rate",
];
