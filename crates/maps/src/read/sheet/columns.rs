//! The columns that an import reads.

/// A column's name, then the other headings that it is known by.
pub type Column = &'static [&'static str];

/// Of several, the first counts. A site's `town` may be only where it lies.
pub const ID: Column = &["id", "uprn", "location_id", "cle_interop", "site", "town"];
pub const TOWN_ID: Column = &["id", "town", "site", "uprn", "location_id", "cle_interop"];
/// Those of Great Britain's addresses, the FCC's fabric, and France's local address bases.
pub const ADDRESS_IDS: &[&str] = &["uprn", "location_id", "cle_interop"];
pub const NAME: Column = &["name", "address_primary"];
pub const LATITUDE: Column = &["lat", "latitude"];
pub const LONGITUDE: Column = &["lon", "longitude", "lng", "long"];
/// These two pair up in their order.
pub const X: Column = &["x", "easting", "x_coordinate", "gridgb1e"];
pub const Y: Column = &["y", "northing", "y_coordinate", "gridgb1n"];
pub const SERVE: Column = &["serve", "bsl_flag"];
pub const REVENUE: Column = &["revenue"];
pub const REQUIRED: Column = &["required"];
pub const PROTECT: Column = &["protect"];
pub const PREMISES: Column = &["premises", "unit_count"];
pub const SOURCE: Column = &["source"];
pub const OPENING_COST: Column = &["opening_cost", "opening_co"];
pub const CAPACITY: Column = &["capacity"];

pub const FROM: Column = &["from"];
pub const TO: Column = &["to"];
pub const COST: Column = &["cost"];
/// pgRouting's edges run from `source` to this.
pub const TARGET: Column = &["target"];
pub const REVERSE_COST: Column = &["reverse_cost", "reverse_co"];

/// Well-known text, as GDAL, QGIS, GeoPandas and PostGIS head it.
pub const SHAPE: Column = &[
    "shape",
    "wkt",
    "geometry",
    "geom",
    "the_geom",
    "wkt_geom",
    "geom_way",
    "wkb_geometry",
    "st_astext",
    "st_asewkt",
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
pub const TARIFF_CLASS: Column = &["class", "highway", "fclass"];
/// What a price may be, besides an amount.
pub const NEVER: &[&str] = &["never", "forbidden", "inf", "infinity"];
/// Free text.
pub const REMARKS: &[&str] = &["comment", "comments", "note", "notes", "remark", "remarks", "description"];

/// Of a plan's own sheet of routes.
pub const KILOMETRES: Column = &["km"];
pub const FROM_NAME: Column = &["from_name"];

/// What a file is for.
#[derive(Clone, Copy)]
pub struct Form {
    /// What the user calls it.
    pub name: &'static str,
    pub columns: &'static [Column],
    /// Its row of headings has one of these sets.
    pub keys: &'static [&'static [Column]],
}

const fn of_places(id: Column) -> [Column; 14] {
    [
        id,
        NAME,
        LATITUDE,
        LONGITUDE,
        X,
        Y,
        SERVE,
        REVENUE,
        PREMISES,
        REQUIRED,
        PROTECT,
        SOURCE,
        OPENING_COST,
        CAPACITY,
    ]
}

impl Form {
    pub const SITES: Self =
        Self { name: "sites", columns: &of_places(ID), keys: &[&[LATITUDE, LONGITUDE], &[X, Y], &[SHAPE]] };
    pub const EXCHANGES: Self = Self { name: crate::read::choice::EXCHANGES, ..Self::SITES };
    pub const TOWNS: Self = Self { name: "towns", columns: &of_places(TOWN_ID), ..Self::SITES };
    pub const ROUTES: Self = Self {
        name: "routes",
        columns: &[FROM, TO, COST, SOURCE, TARGET, REVERSE_COST],
        keys: &[&[FROM, TO], &[SOURCE, TARGET], &[SHAPE]],
    };
    /// Between towns.
    pub const EXISTING: Self = Self {
        name: "existing",
        columns: &[FROM, TO, SOURCE, TARGET, KILOMETRES, FROM_NAME],
        ..Self::ROUTES
    };
    pub const TARIFFS: Self = Self { name: "tariffs", columns: &[PRICE], keys: &[&[PRICE]] };

    /// Any attribute of a line may decide its price.
    pub(super) fn may_read(self, heading: &str) -> bool {
        matches!(self.columns, [] | [PRICE]) || self.columns.iter().any(|column| column.contains(&heading))
    }

    pub fn of_shapes(name: &'static str) -> Self {
        Self { name, columns: &[], keys: &[&[SHAPE]] }
    }
}
