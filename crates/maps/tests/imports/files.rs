//! The same roads in every format. They are in UTM zone 32, but for OpenStreetMap's.

use geozero::{CoordDimensions, ToWkb};
use serde_json::json;
use shapefile::dbase::{FieldValue, Record, TableWriterBuilder};
use std::io::{Cursor, Write};

/// As GDAL writes it in a `.prj`, with no code.
const UTM_32: &str = r#"PROJCS["WGS_1984_UTM_Zone_32N",GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137.0,298.257223563]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Transverse_Mercator"],PARAMETER["False_Easting",500000.0],PARAMETER["False_Northing",0.0],PARAMETER["Central_Meridian",9.0],PARAMETER["Scale_Factor",0.9996],PARAMETER["Latitude_Of_Origin",0.0],UNIT["Meter",1.0]]"#;

/// Each corner in degrees, and as PROJ has it in UTM.
const CORNERS: [[[f64; 2]; 2]; 3] = [
    [[9.5, 48.0], [537297.703, 5316421.167]],
    [[9.51, 48.0], [538043.655, 5316426.053]],
    [[9.51, 48.01], [538036.302, 5317537.508]],
];
const CLASSES: [&str; 2] = ["residential", "Straße"];

/// At the two ends.
pub const SITES: &str = "id,lat,lon\na,48,9.5\nb,48.01,9.51\n";
pub const METRES: f64 = 1858.16;

/// Its class and its polyline.
pub type Road = (&'static str, Vec<[f64; 2]>);

pub fn all() -> [Vec<u8>; 4] {
    let roads =
        Vec::from_iter(CLASSES.into_iter().zip(CORNERS.windows(2).map(|ends| vec![ends[0][1], ends[1][1]])));
    [geojson(&roads), geopackage(&roads, 32632), zipped_shapefile(&roads, UTM_32), osm()]
}

fn geojson(roads: &[Road]) -> Vec<u8> {
    let feature = |(class, ends): &Road| json!({"type": "Feature", "properties": {"highway": class}, "geometry": {"type": "LineString", "coordinates": ends}});
    let crs = json!({"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::32632"}});
    json!({"type": "FeatureCollection", "crs": crs, "features": Vec::from_iter(roads.iter().map(feature))})
        .to_string()
        .into()
}

pub fn geopackage(roads: &[Road], code: u32) -> Vec<u8> {
    let mut database = rusqlite::Connection::open_in_memory().unwrap();
    let schema = "PRAGMA page_size = 512;
        CREATE TABLE gpkg_spatial_ref_sys (srs_id, organization, organization_coordsys_id, definition);
        CREATE TABLE gpkg_geometry_columns (table_name, column_name, geometry_type_name, srs_id);
        CREATE TABLE streets (fid INTEGER PRIMARY KEY, shape, highway);
        INSERT INTO gpkg_spatial_ref_sys VALUES (7, 'epsg', 32632, '');
        INSERT INTO gpkg_geometry_columns VALUES ('hydrants', 'shape', 'POINT', 7), ('streets', 'shape', 'LINESTRING', 7);";
    database.execute_batch(&schema.replace("32632", &code.to_string())).unwrap();
    for (class, ends) in roads {
        let shape = geo::Geometry::LineString(ends.to_vec().into());
        let shape = shape.to_gpkg_wkb(CoordDimensions::xy(), Some(7), Vec::new()).unwrap();
        database.execute("INSERT INTO streets VALUES (NULL, ?1, ?2)", (shape, class)).unwrap();
    }
    database.serialize("main").unwrap().to_vec()
}

pub fn zipped_shapefile(roads: &[Road], system: &str) -> Vec<u8> {
    let (mut shapes, mut rows) = (Cursor::new(Vec::new()), Cursor::new(Vec::new()));
    let table = TableWriterBuilder::new().add_character_field("highway".try_into().unwrap(), 20);
    let mut writer =
        shapefile::Writer::new(shapefile::ShapeWriter::new(&mut shapes), table.build_with_dest(&mut rows));
    for (class, ends) in roads {
        let mut record = Record::default();
        record.insert("highway".into(), FieldValue::Character(Some((*class).into())));
        let shape =
            shapefile::Polyline::new(ends.iter().map(|&[x, y]| shapefile::Point::new(x, y)).collect());
        writer.write_shape_and_record(&shape, &record).unwrap();
    }
    drop(writer);
    zipped(&[("a/r.shp", shapes.get_ref()), ("a/r.dbf", rows.get_ref()), ("a/r.prj", system.as_bytes())])
}

pub fn zipped(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in members {
        archive.start_file(*name, zip::write::SimpleFileOptions::default()).unwrap();
        archive.write_all(content).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

/// A workbook of named sheets. A cell is text, or a number after `#`, or a formula with no value after `=`.
pub fn workbook(sheets: &[(&str, &str)]) -> Vec<u8> {
    workbook_with(sheets, "", "")
}

/// With more XML after each sheet's cells, and after the list of sheets. A cell may be XML too, and `~` hides a row.
pub fn workbook_with(sheets: &[(&str, &str)], in_sheet: &str, in_book: &str) -> Vec<u8> {
    let cell = |text: &str| match (text.strip_prefix('#'), text.strip_prefix('=')) {
        _ if text.starts_with('<') => format!("<c>{text}</c>"),
        (Some(number), _) => format!("<c><v>{number}</v></c>"),
        (_, Some(formula)) => format!("<c><f>{formula}</f></c>"),
        _ => format!(r#"<c t="inlineStr"><is><t>{text}</t></is></c>"#),
    };
    let row = |row: &str| {
        let (hidden, row) = row.strip_prefix('~').map_or(("", row), |row| (" hidden='1'", row));
        format!("<row{hidden}>{}</row>", row.split('|').map(cell).collect::<String>())
    };
    let (mut members, mut listed, mut linked) = (Vec::new(), String::new(), String::new());
    let kind = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    for (number, (name, rows)) in sheets.iter().enumerate() {
        let rows: String = rows.lines().map(row).collect();
        members.push((
            format!("xl/worksheets/{number}.xml"),
            format!("<worksheet><sheetData>{rows}</sheetData>{in_sheet}</worksheet>"),
        ));
        listed += &format!(r#"<sheet name="{name}" r:id="s{number}"/>"#);
        linked += &format!(
            r#"<Relationship Id="s{number}" Type="{kind}/worksheet" Target="worksheets/{number}.xml"/>"#
        );
    }
    let root = format!(r#"<Relationship Id="b" Type="{kind}/officeDocument" Target="xl/workbook.xml"/>"#);
    members.extend([
        (
            "xl/workbook.xml".into(),
            format!(r#"<workbook xmlns:r="{kind}"><sheets>{listed}</sheets>{in_book}</workbook>"#),
        ),
        ("xl/_rels/workbook.xml.rels".into(), format!("<Relationships>{linked}</Relationships>")),
        ("_rels/.rels".into(), format!("<Relationships>{root}</Relationships>")),
    ]);
    zipped(&Vec::from_iter(members.iter().map(|(name, content)| (&name[..], content.as_bytes()))))
}

fn varint(value: u64) -> Vec<u8> {
    if value < 128 { vec![value as u8] } else { [vec![value as u8 | 128], varint(value >> 7)].concat() }
}

/// A field of a protocol buffer.
pub fn number(field: u64, value: u64) -> Vec<u8> {
    [varint(field << 3), varint(value)].concat()
}

pub fn bytes(field: u64, content: &[u8]) -> Vec<u8> {
    [&varint(field << 3 | 2), &varint(content.len() as u64), content].concat()
}

/// Its one block of data is given as a blob's fields.
pub fn osm_of(blob: &[u8]) -> Vec<u8> {
    osm_needing("OsmSchema-V0.6", blob)
}

fn osm_needing(feature: &str, blob: &[u8]) -> Vec<u8> {
    let block = |kind: &[u8], blob: &[u8]| {
        let header = [bytes(1, kind), number(3, blob.len() as u64)].concat();
        [&(header.len() as u32).to_be_bytes(), &header[..], blob].concat()
    };
    [block(b"OSMHeader", &bytes(1, &bytes(4, feature.as_bytes()))), block(b"OSMData", blob)].concat()
}

/// Signed numbers are doubled, and a way's nodes are each told as a step from the last. The third way is a fence.
fn osm() -> Vec<u8> {
    let words = ["", "highway", "barrier", CLASSES[0], CLASSES[1]].map(|word| bytes(1, word.as_bytes()));
    let node = |([[longitude, latitude], _], id): ([[f64; 2]; 2], u64)| {
        let degrees = |field, value: f64| number(field, 2 * (value * 1e7).round() as u64);
        bytes(1, &[number(1, 2 * id), degrees(8, latitude), degrees(9, longitude)].concat())
    };
    let way = |(id, key, value, steps): (u64, u8, u8, [u8; 2])| {
        bytes(3, &[number(1, id), bytes(2, &[key]), bytes(3, &[value]), bytes(8, &steps)].concat())
    };
    let nodes: Vec<u8> = CORNERS.into_iter().zip(1..).flat_map(node).collect();
    let ways = [(1, 1, 3, [2, 2]), (2, 1, 4, [4, 2]), (3, 2, 3, [2, 4])].map(way).concat();
    osm_of(&bytes(1, &[bytes(1, &words.concat()), bytes(2, &nodes), bytes(2, &ways)].concat()))
}

/// Its nodes, counted from 0, and its tags.
pub type Way = (Vec<usize>, Vec<[&'static str; 2]>);

/// `feature` is what a reader must know.
pub fn extract(nodes: &[[f64; 2]], ways: &[Way], feature: &str) -> Vec<u8> {
    let signed = |value: i64| (value << 1 ^ value >> 63) as u64;
    let (mut words, mut groups) = (vec![""], [Vec::new(), Vec::new()]);
    for (at, id) in nodes.iter().zip(0..) {
        let [longitude, latitude] = at.map(|degrees| signed((degrees * 1e7).round() as i64));
        groups[0]
            .extend(bytes(1, &[number(1, signed(id)), number(8, latitude), number(9, longitude)].concat()));
    }
    for ((nodes, tags), id) in ways.iter().zip(1..) {
        let [keys, values] = [0, 1].map(|half| {
            Vec::from_iter((0..tags.len()).flat_map(|tag| varint((words.len() + 2 * tag + half) as u64)))
        });
        words.extend(tags.as_flattened());
        let steps = nodes.iter().zip([&0].into_iter().chain(nodes));
        let steps =
            Vec::from_iter(steps.flat_map(|(&node, &last)| varint(signed(node as i64 - last as i64))));
        groups[1].extend(bytes(
            3,
            &[number(1, id), bytes(2, &keys), bytes(3, &values), bytes(8, &steps)].concat(),
        ));
    }
    let words = Vec::from_iter(words.iter().flat_map(|word| bytes(1, word.as_bytes())));
    osm_needing(feature, &bytes(1, &[bytes(1, &words), bytes(2, &groups[0]), bytes(2, &groups[1])].concat()))
}
