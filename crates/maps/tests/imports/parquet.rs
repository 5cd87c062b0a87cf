//! Parquet as other programs write it.

use crate::saved::block;
use crate::sheets::assert_refused;
use crate::town::*;
use geo::{Haversine, InterpolatePoint};
use gridwise_maps::gis::Crs;
use parquet::basic::{BrotliLevel, Compression, LogicalType, Type as Physical};
use parquet::column::writer::ColumnWriter;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use serde_json::{Value, json};

enum Cells {
    Whole(Vec<i64>),
    Bytes(Vec<Vec<u8>>),
    /// With the depth of the list that each begins a further item of.
    Real(Vec<(f64, i16)>),
}

#[derive(Default)]
struct File<'a> {
    schema: &'a str,
    /// Of a last column `geom`, of the type GEOMETRY or GEOGRAPHY.
    shapes: Option<LogicalType>,
    keys: &'a [(&'a str, Value)],
    codec: Option<Compression>,
}

impl File<'_> {
    fn with(self, columns: impl IntoIterator<Item = Cells>) -> Vec<u8> {
        let schema = parquet::schema::parser::parse_message_type(&format!("message m {{ {} }}", self.schema));
        let mut fields = schema.unwrap().get_fields().to_vec();
        let typed = Type::primitive_type_builder("geom", Physical::BYTE_ARRAY)
            .with_repetition(parquet::basic::Repetition::REQUIRED);
        fields.extend(self.shapes.map(|own| typed.with_logical_type(Some(own)).build().unwrap().into()));
        let schema = Type::group_type_builder("m").with_fields(fields).build().unwrap();
        let keys = self.keys.iter().map(|(key, own)| KeyValue::new(key.to_string(), own.to_string()));
        let options = WriterProperties::builder().set_key_value_metadata(Some(keys.collect()));
        let options = options.set_compression(self.codec.unwrap_or(Compression::UNCOMPRESSED)).build();
        let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), options.into()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        for cells in columns {
            let mut column = group.next_column().unwrap().unwrap();
            match (column.untyped(), cells) {
                (ColumnWriter::Int64ColumnWriter(out), Cells::Whole(all)) => {
                    out.write_batch(&all, None, None)
                }
                (ColumnWriter::ByteArrayColumnWriter(out), Cells::Bytes(all)) => {
                    out.write_batch(&Vec::from_iter(all.into_iter().map(Into::into)), None, None)
                }
                (ColumnWriter::FixedLenByteArrayColumnWriter(out), Cells::Bytes(all)) => {
                    out.write_batch(&Vec::from_iter(all.into_iter().map(Into::into)), None, None)
                }
                (ColumnWriter::DoubleColumnWriter(out), Cells::Real(all)) => {
                    let (all, depths): (Vec<_>, Vec<_>) = all.into_iter().unzip();
                    let filled = vec![out.get_descriptor().max_def_level(); all.len()];
                    out.write_batch(&all, Some(&filled), Some(&depths))
                }
                _ => panic!("the cells do not fit the schema"),
            }
            .unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
        writer.into_inner().unwrap()
    }
}

/// Points and lines, as well-known binary.
fn shapes(all: &[&[[f64; 2]]]) -> Cells {
    let one = |own: &&[[f64; 2]]| {
        let head: &[u32] = if own.len() == 1 { &[1] } else { &[2, own.len() as u32] };
        let numbers = own.iter().flatten().flat_map(|own| own.to_le_bytes());
        [1].into_iter().chain(head.iter().flat_map(|own| own.to_le_bytes())).chain(numbers).collect()
    };
    Cells::Bytes(all.iter().map(one).collect())
}

fn at(east: f64) -> [f64; 2] {
    degrees([east, 0.0])
}

fn ends() -> Cells {
    shapes(&[&[at(0.0)], &[at(100.0)]])
}

fn ids(sites: Vec<u8>) -> Vec<Value> {
    let plan = Town { sites, ..block() }.plan();
    plan.assert_costs(100.0);
    plan.those("kind", "site").iter().map(|own| own["site"].clone()).collect()
}

#[test]
fn a_date_is_one_in_any_unit_and_within_a_record() {
    for (unit, per_second) in [("MILLIS", 1000), ("MICROS", 1_000_000), ("NANOS", 1_000_000_000)] {
        let column = format!("required int64 rfs (TIMESTAMP({unit},false));");
        for schema in [column.clone(), format!("required group works {{ {column} }}")] {
            let dates = Cells::Whole(vec![1_583_020_800 * per_second, 3_032_732_800 * per_second]);
            let file = File { schema: &(schema + "required binary geometry;"), ..File::default() };
            let existing = Some(file.with([dates, shapes(&[&[at(0.0), at(50.0)], &[at(50.0), at(100.0)]])]));
            assert_refused(Town { existing, ..block() }, "(date to come)");
        }
    }
}

#[test]
fn ids_are_as_their_register_has_them_in_any_type_and_codec() {
    let uuid = |last| [vec![0xab; 15], vec![last]].concat();
    let doubles = Cells::Real(vec![(70.0, 0), (80.0, 0)]);
    for ((column, cells, first), codec) in [
        ("int64 id (DECIMAL(18,0))", Cells::Whole(vec![100_023_336_900, 7]), "100023336900"),
        ("int64 id (DECIMAL(18,3))", Cells::Whole(vec![5000, 7000]), "5"),
        ("double id", doubles, "70"),
        (
            "fixed_len_byte_array(16) id (UUID)",
            Cells::Bytes(vec![uuid(1), uuid(2)]),
            "abababab-abab-abab-abab-ababababab01",
        ),
    ]
    .into_iter()
    .zip([
        Compression::LZ4_RAW,
        Compression::LZ4,
        Compression::BROTLI(BrotliLevel::default()),
        Compression::SNAPPY,
    ]) {
        let schema = &format!("required {column}; required binary geometry;");
        assert_eq!(
            ids(File { schema, codec: Some(codec), ..File::default() }.with([cells, ends()]))[0],
            first
        );
    }
}

#[test]
fn pandas_row_numbers_are_dropped_and_its_named_range_is_a_column() {
    let file =
        File { schema: "required int64 __index_level_0__; required binary geometry;", ..File::default() };
    assert_eq!(ids(file.with([Cells::Whole(vec![0, 4]), ends()])), ["1", "2"]);
    let range =
        json!({"index_columns": [{"kind": "range", "name": "id", "start": 500, "stop": 520, "step": 10}]});
    let file = File { schema: "required binary geometry;", keys: &[("pandas", range)], ..File::default() };
    assert_eq!(ids(file.with([ends()])), ["500", "510"]);
}

#[test]
fn a_columns_own_system_counts_in_each_of_its_spellings() {
    // These are the road's ends on the European Datum of 1950.
    let moved = |at: [f64; 2]| {
        let there = "EPSG:4230".parse::<Crs>().unwrap().degrees(at).unwrap();
        [0, 1].map(|axis| 2.0 * at[axis] - there[axis])
    };
    let ellipsoid =
        json!({"name": "International 1924", "semi_major_axis": 6378388, "inverse_flattening": 297});
    let spelt = json!({
        "type": "GeographicCRS", "name": "ED50", "datum": {"name": "European Datum 1950", "ellipsoid": ellipsoid},
        "coordinate_system": {"subtype": "ellipsoidal", "axis": [{"unit": "degree"}, {"unit": "degree"}]},
    });
    let town = |system: &str| {
        let own = Some(LogicalType::geometry(Some(system.into())));
        let file = File { shapes: own, keys: &[("key", spelt.clone())], ..File::default() };
        Town { sites: file.with([shapes(&[&[moved(at(0.0))], &[moved(at(100.0))]])]), ..block() }
    };
    for system in ["EPSG:4230", "srid:4230", "projjson:key", &spelt.to_string()] {
        assert!((town(system).plan().cost - 100.0).abs() < 0.1, "{system}");
    }
    assert_refused(town("my own"), "--crs");
}

#[test]
fn a_projection_that_is_spelt_out_needs_no_code() {
    let parameter = |name, value: f64, unit| json!({"name": name, "value": value, "unit": unit});
    let ellipsoid =
        json!({"name": "WGS 84", "semi_major_axis": 6378137, "inverse_flattening": 298.257223563});
    let feet = json!({"type": "LinearUnit", "name": "foot", "conversion_factor": 0.3048});
    let system = json!({
        "type": "ProjectedCRS", "base_crs": {"datum": {"name": "World Geodetic System 1984", "ellipsoid": ellipsoid}},
        "conversion": {"method": {"name": "Transverse Mercator"}, "parameters": [
            parameter("Longitude of natural origin", 9.0, "degree"),
            parameter("Scale factor at natural origin", 0.9996, "unity"),
            parameter("False easting", 500_000.0, "metre"),
        ]},
        "coordinate_system": {"axis": [{"direction": "east", "unit": feet}, {"direction": "north", "unit": feet}]},
    });
    let place = [510_000.0, 5_300_000.0];
    let own = system.to_string().parse::<Crs>().unwrap().degrees(place.map(|own| own / 0.3048)).unwrap();
    let right = "EPSG:32632".parse::<Crs>().unwrap().degrees(place).unwrap();
    assert!((0..2).all(|axis| (own[axis] - right[axis]).abs() < 1e-8), "{own:?} {right:?}");
}

#[test]
fn shapes_may_be_lists_of_coordinates() {
    let native = |encoding: &str, depth: usize, places: &[([f64; 2], i16)]| {
        let list =
            |inner: String| format!("(LIST) {{ repeated group list {{ required group element {inner} }} }}");
        let inner =
            (0..depth).fold("{ required double x; required double y; }".to_owned(), |own, _| list(own));
        let geo = json!({"primary_column": "g", "columns": {"g": {"encoding": encoding}}});
        let file =
            File { schema: &format!("required group g {inner}"), keys: &[("geo", geo)], ..File::default() };
        file.with(
            [0, 1].map(|axis| Cells::Real(places.iter().map(|own| (degrees(own.0)[axis], own.1)).collect())),
        )
    };
    let (west, middle, east) = ([0.0, 0.0], [50.0, 0.0], [100.0, 0.0]);
    for (encoding, depth) in [("point", 0), ("multipoint", 1)] {
        assert_eq!(ids(native(encoding, depth, &[(west, 0), (east, 0)])).len(), 2);
    }
    let existing = |file| Town { existing: Some(file), ..block() }.plan();
    existing(native("linestring", 1, &[(west, 0), (middle, 1)])).assert_costs(50.0);
    existing(native("multilinestring", 2, &[(west, 0), ([20.0, 0.0], 2), (middle, 1), (east, 2)]))
        .assert_costs(30.0);
    for (encoding, depth) in [("polygon", 2), ("multipolygon", 3)] {
        let ring =
            [[40.0, -9.0], [60.0, -9.0], [50.0, 9.0], [40.0, -9.0]].into_iter().zip([0, depth, depth, depth]);
        let avoid = Some(native(encoding, depth as usize, &Vec::from_iter(ring)));
        Town { avoid, ..block() }.plan().assert_costs(300.0);
    }
}

#[test]
fn a_geographys_legs_are_great_circles() {
    let ends = [[20.0, 68.0], [20.5, 68.0]];
    let middle: [f64; 2] = Haversine.point_at_ratio_between(ends[0].into(), ends[1].into(), 0.5).into();
    let roads =
        File { shapes: Some(LogicalType::geography(None, None)), ..File::default() }.with([shapes(&[&ends])]);
    let sites = layer([ends[0], middle].map(|own| feature("Point", json!(own), json!({}))));
    let half = geo::Distance::distance(&geo::Geodesic, geo::Point::from(ends[0]), middle.into());
    assert!((Town { roads, sites, ..Town::default() }.plan().cost - half).abs() < 0.1);
}

#[test]
fn an_interval_is_passed_over_but_takes_no_record_with_it() {
    let with = |column: String| {
        File { schema: &(column + "required binary geometry;"), ..File::default() }
            .with([Cells::Bytes(vec![vec![0; 12]; 2]), ends()])
    };
    let column = "required fixed_len_byte_array(12) notice (INTERVAL);";
    assert_eq!(ids(with(column.into())).len(), 2);
    assert_refused(
        Town { sites: with(format!("required group works {{ {column} }}")), ..block() },
        "`works` has an interval",
    );
}
