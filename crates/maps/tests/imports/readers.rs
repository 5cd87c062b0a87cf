//! Each reader uses a cell as its author sees it, or says that it cannot.

use crate::files::{workbook_with, zipped};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Metres, Town, dataset, degrees, layer, line, lines, point, sites};
use geozero::{CoordDimensions, ToWkb};
use gridwise_maps::gis::Source;
use gridwise_maps::{Budget, Import};
use serde_json::{Value, json};

fn notes(town: &Town) -> String {
    town.plan().map["notes"].to_string()
}

#[test]
fn a_formulas_placeholder_is_no_value() {
    let book = |heading: &str, stored: u8, calculation: &str| {
        let cells = format!("lat|lon|{heading}\n#48|#9|<f>A1</f><v>{stored}</v>\n#48|#9.001|#0");
        town(workbook_with(&[("a", &cells)], "", &format!("<calcPr {calculation}/>")))
    };
    for calculation in [r#"fullCalcOnLoad="1""#, r#"calcMode="manual" calcOnSave="0""#] {
        for heading in ["revenue", "source", "id"] {
            assert_refused(book(heading, 0, calculation), &format!("row 2, column `{heading}`"));
        }
        assert_eq!(column(&book("revenue", 7, calculation), "revenue"), json!([7, 0]));
        assert_eq!(column(&book("remark", 0, calculation), "status"), json!(["served", "served"]));
    }
    assert_eq!(column(&book("revenue", 0, r#"calcId="1""#), "revenue"), json!([0, 0]));
}

#[test]
fn a_workbook_that_has_no_word_of_calculation_is_believed_only_if_some_formula_has_a_result() {
    let book = |other: &str| {
        let cells = format!("lat|lon|revenue\n#48|#9|<f>A1</f><v>0</v>\n#48|#9.001|{other}");
        town(workbook_with(&[("a", &cells)], "", ""))
    };
    assert_refused(book("#7"), "row 2, column `revenue`");
    assert_eq!(column(&book("<f>A2</f><v>7</v>"), "revenue"), json!([0, 7]));
}

#[test]
fn a_merged_cell_holds_for_each_of_its_rows() {
    let cells = "lat|lon|revenue|name\n|||\n#48|#9||a\n#48|#9.0005|#70|b\n#48|#9.001||c\n#48|#9.001|#5|d";
    let merged = r#"<mergeCells><mergeCell ref="C4:C6"/><mergeCell ref="A1:A2"/><mergeCell ref="D3:F3"/></mergeCells>"#;
    assert_eq!(
        column(&town(workbook_with(&[("a", cells)], merged, "")), "revenue"),
        json!([null, 70, 70, 70])
    );
}

#[test]
fn a_sheet_that_splits_a_number_or_hides_a_row_or_is_cut_short_is_refused() {
    for (sheet, words) in [
        ("lat,lon,revenue,\n48,9,1,200\n48,9.001,300,\n", "rest of the number"),
        ("lat,lon,revenue,,name\n48,9,1,5,\n48,9.001,300,,\n", "rest of the number"),
        ("lat,lon,revenue,name\n48,9,1,200,\n48,9.001,2,500,\n", "rest of the number"),
        ("lat,lon,revenue,remark,\n48,9,1,200,dear\n48,9.001,300,,\n", "rest of the number"),
        ("lat,lon,name\n48,9,a\n48,9.001,\"b", "a quote is not closed"),
        ("name,remark,lat,lon,serve,x,y\n\"a\nb\nc,\"d\",48,9\n", "a quote is not closed"),
        ("lat,lon,revenue\n48,9,5\n48,9.00", "cut short"),
    ] {
        assert_refused(town(sheet), words);
    }
    for sheet in [
        ",lat,lon,revenue\n0,48,9,12\n1,48,9.001,200\n",
        "lat,lon,revenue\n48,9,12,\n48,9.001,200,",
        "lat,lon,revenue,name,serve\n48,9,12,\"5\"\" \"\"Pipe\"\"\r\nWorks\"\r\n48,9.001,200,6\" pipe",
    ] {
        assert_eq!(column(&town(sheet), "revenue"), json!([12, 200]));
    }
}

/// One layer. Each row has a shape, and values for these columns.
pub fn geopackage_of(columns: &str, rows: impl Iterator<Item = (Vec<u8>, &'static str)>) -> Vec<u8> {
    let mut database = rusqlite::Connection::open_in_memory().unwrap();
    let schema = format!(
        "CREATE TABLE gpkg_spatial_ref_sys (srs_id, organization, organization_coordsys_id, definition);
        CREATE TABLE gpkg_geometry_columns (table_name, column_name, geometry_type_name, srs_id);
        INSERT INTO gpkg_spatial_ref_sys VALUES (7, 'epsg', 4326, '');
        INSERT INTO gpkg_geometry_columns VALUES ('sites', 'shape', 'GEOMETRY', 7);
        CREATE TABLE sites (shape, {columns});"
    );
    database.execute_batch(&schema).unwrap();
    for (shape, values) in rows {
        database.execute(&format!("INSERT INTO sites VALUES (?1, {values})"), [shape]).unwrap();
    }
    database.serialize("main").unwrap().to_vec()
}

/// Two sites, each with these values for these columns.
fn geopackage(columns: &str, rows: [&'static str; 2]) -> Town {
    let shape = |longitude| {
        let shape = geo::Geometry::Point([longitude, 48.0].into());
        shape.to_gpkg_wkb(CoordDimensions::xy(), Some(7), Vec::new()).unwrap()
    };
    town(geopackage_of(columns, [9.0, 9.001].map(shape).into_iter().zip(rows))).whole()
}

/// Well-known binary, for a shape that is a list of others, or of positions.
fn wkb(kind: u32, members: &[Vec<u8>]) -> Vec<u8> {
    [vec![1], [kind, members.len() as u32].map(u32::to_le_bytes).concat(), members.concat()].concat()
}

pub fn wkb_line(polyline: &[Metres]) -> Vec<u8> {
    wkb(2, &Vec::from_iter(polyline.iter().map(|&at| degrees(at).map(f64::to_le_bytes).concat())))
}

fn one_shape(wkb: Vec<u8>) -> Vec<u8> {
    geopackage_of("name", [([b"GP\0\x01\x07\0\0\0", &wkb[..]].concat(), "1")].into_iter())
}

/// A road of 100 m between two sites, and a way round it of 300 m.
fn with_a_way_round() -> Town {
    let (west, east) = ([0.0, 0.0], [100.0, 0.0]);
    let roads = lines(&[&[west, east], &[west, [0.0, 100.0], [100.0, 100.0], east]]);
    Town { roads, ..town(sites(&[west, east])) }
}

#[test]
fn an_area_whose_rings_are_compound_curves_is_avoided_but_for_its_holes() {
    let corners = |half: f64| {
        [[-1.0, -1.0], [1.0, -1.0], [1.0, 1.0], [-1.0, 1.0], [-1.0, -1.0]]
            .map(|[x, y]| [50.0 + half * x, half * y])
    };
    let ring = |half| wkb(9, &Vec::from_iter(corners(half).windows(2).map(wkb_line)));
    let speck = wkb(3, &[wkb_line(&corners(1.0).map(|[x, y]| [x, y + 50.0]))[5..].into()]);
    for (shape, cost) in [
        (wkb(12, &[speck, wkb(10, &[ring(10.0)])]), 300.0),
        (wkb(10, &[wkb_line(&corners(10.0))]), 300.0),
        (wkb(10, &[ring(70.0), ring(60.0)]), 100.0),
    ] {
        Town { avoid: Some(one_shape(shape)), ..with_a_way_round() }.plan().assert_costs(cost);
    }
    let outline = one_shape(wkb(10, &[ring(50.0)]));
    assert_refused(Town { roads: outline, ..with_a_way_round() }, "it is not a line");
}

#[test]
fn a_collection_is_read_for_the_shapes_that_suit() {
    let halves = [[[0.0, 0.0], [50.0, 0.0]], [[50.0, 0.0], [100.0, 0.0]]];
    let geojson = |features: Vec<Value>| {
        let members = Vec::from_iter(features.iter().map(|feature| &feature["geometry"]));
        layer([json!({"geometry": {"type": "GeometryCollection", "geometries": members}})])
    };
    let (as_json, as_wkb) = (halves.map(|half| line(&half, json!({}))), halves.map(|half| wkb_line(&half)));
    let speck = point([0.0; 2], json!({}));
    for roads in [
        geojson(as_json.to_vec()),
        geojson(vec![speck.clone(), as_json[0].clone(), speck, as_json[1].clone()]),
        one_shape(wkb(7, &as_wkb)),
        one_shape(wkb(7, &[as_wkb[0].clone(), wkb(10, &as_wkb[1..]), as_wkb[1].clone()])),
        one_shape(wkb(7, &[wkb(7, &as_wkb), wkb(10, &[])])),
    ] {
        Town { roads, ..with_a_way_round() }.plan().assert_costs(100.0);
    }
    let deep = (0..100).fold(as_wkb[0].clone(), |inner, _| wkb(7, &[inner]));
    assert_refused(Town { roads: one_shape(deep), ..with_a_way_round() }, "nested too deeply");
}

/// In UTM, with a height and a measure.
fn curve(kind: u32, polyline: &[Metres]) -> Vec<u8> {
    let position = |[x, y]: &Metres| [5e5 + x, 5_316_300.22 + y, 400.0, 7.0].map(f64::to_le_bytes).concat();
    wkb(3000 + kind, &Vec::from_iter(polyline.iter().map(position)))
}

#[test]
fn arcs_are_followed_in_roads_cables_areas_and_buildings() {
    let in_utm = |shape| {
        let mut database = rusqlite::Connection::open_in_memory().unwrap();
        let bytes = one_shape(shape);
        database.deserialize_read_exact("main", &bytes[..], bytes.len(), false).unwrap();
        database.execute("UPDATE gpkg_spatial_ref_sys SET organization_coordsys_id = 32632", []).unwrap();
        database.serialize("main").unwrap().to_vec()
    };
    let bend = curve(8, &[[0.0, 0.0], [50.0, -50.0], [100.0, 0.0]]);
    let kinked = [
        curve(2, &[[0.0, 0.0], [30.0, 0.0]]),
        curve(8, &[[30.0, 0.0], [40.0, 10.0], [50.0, 0.0], [60.0, -10.0], [70.0, 0.0]]),
        curve(2, &[[70.0, 0.0], [100.0, 0.0]]),
    ];
    for (shape, metres) in [(bend.clone(), 157.14), (wkb(3011, &[wkb(3009, &kinked)]), 122.88)] {
        Town { roads: in_utm(shape), ..with_a_way_round() }.plan().assert_costs(metres);
    }
    Town { existing: Some(in_utm(bend)), ..with_a_way_round() }.plan().assert_costs(0.0);
    // Only its arc reaches the road.
    let disc = |north| wkb(3012, &[wkb(3010, &[curve(8, &[[40.0, north], [60.0, north], [40.0, north]])])]);
    Town { avoid: Some(in_utm(disc(9.0))), ..with_a_way_round() }.plan().assert_costs(300.0);
    Town { avoid: Some(in_utm(disc(11.0))), ..with_a_way_round() }.plan().assert_costs(100.0);
    assert_eq!(
        column(&Town { sites: in_utm(disc(20.0)), ..with_a_way_round() }, "status"),
        json!(["served"])
    );
    assert_refused(
        Town { roads: in_utm(curve(8, &[[0.0; 2], [9.0; 2]])), ..with_a_way_round() },
        "three points",
    );
}

#[test]
fn no_column_of_a_geopackage_is_passed_over() {
    let stored = geopackage("homes, revenue AS (50 * homes) STORED, twice AS (2 * homes)", ["1", "2"]);
    assert_eq!(column(&stored, "revenue"), json!([50, 100]));
    assert!(notes(&stored).contains("`twice` is computed"));
    assert_refused(geopackage("homes, Revenue AS (50 * homes)", ["1", "2"]), "`Revenue` is computed");
    assert_eq!(
        column(&geopackage("id INTEGER PRIMARY KEY, town", ["4, 7", "7, 4"]), "site"),
        json!(["4", "7"])
    );
    for odd in ["x'35'", "9e999"] {
        assert_refused(geopackage("revenue", ["1", odd]), "feature 2");
    }
}

#[test]
fn towns_with_two_sets_of_the_same_ids_are_refused() {
    let towns = |ids: [u8; 2]| {
        let bytes = &layer(ids.into_iter().zip([1, 2]).map(|(id, town)| {
            let mut feature = point([1e3 * f64::from(town), 0.0], json!({"town": town}));
            feature["id"] = id.into();
            feature
        }));
        Import { towns: Some(Source { name: "towns", bytes }.into()), ..Import::default() }
            .run(&Budget::unlimited())
            .is_ok()
    };
    assert_eq!([[2, 1], [1, 2], [0, 1]].map(towns), [false, true, true]);
}

/// A table of one column, as wide as any, with a language byte.
fn dbf(name: &str, kind: u8, language: u8, cells: [&[u8]; 2]) -> Vec<u8> {
    let mut head = [0; 65];
    (head[0], head[4], head[8], head[10], head[29]) = (3, 2, 65, 25, language);
    head[32..][..name.len()].copy_from_slice(name.as_bytes());
    (head[43], head[48], head[64]) = (kind, 24, b'\r');
    [head.to_vec(), cells.map(|cell| [&vec![b' '; 25 - cell.len()], cell].concat()).concat()].concat()
}

/// The record of a point, with so many spare bytes after it.
fn record(number: u32, longitude: f64, spare: usize) -> Vec<u8> {
    let head = [number.to_be_bytes(), 10u32.to_be_bytes(), 1u32.to_le_bytes()].concat();
    [head, [longitude, 48.0].map(f64::to_le_bytes).concat(), vec![0x40; spare]].concat()
}

fn shapefile(records: &[Vec<u8>], dbf: &[u8], more: &[(&str, &[u8])]) -> Town {
    let shapes = [vec![0; 100], records.concat()].concat();
    town(zipped(&[&[("s.shp", &shapes[..]), ("s.dbf", dbf)], more].concat()))
}

fn two_points(dbf: &[u8], cpg: &str) -> Town {
    shapefile(&[record(1, 9.0, 0), record(2, 9.001, 0)], dbf, &[("s.cpg", cpg.as_bytes())])
}

#[test]
fn a_shapefiles_numbers_keep_their_digits() {
    let revenues = two_points(&dbf("revenue", b'F', 0, [b"2.00000009e+007", b"1234.559999999999945"]), "");
    assert_eq!(column(&revenues, "revenue"), json!([20_000_000.9, 1234.56]));
    let ids = two_points(&dbf("id", b'N', 0, [b"123456789012345678", b"2.000"]), "");
    assert_eq!(column(&ids, "site"), json!(["123456789012345678", "2"]));
    assert_refused(two_points(&dbf("revenue", b'N', 0, [b"1", b"NaN"]), ""), "feature 2");
}

#[test]
fn a_shapefiles_code_page_is_read_wherever_it_is_named_and_a_guess_is_noted() {
    let named = |name: &[u8], language, cpg| two_points(&dbf("name", b'C', language, [name, b"b"]), cpg);
    for (name, language, cpg) in [
        (&b"\xA3\xF3d\x9F"[..], 0xC8, ""),
        (b"\xA3\xF3d\x9F", 0x57, "ANSI 1250"),
        (b"\xA3\xF3d\x9F", 0, "windows-1250\r\n"),
        (b"\xA3\xF3d\xBC", 0, "88592"),
        (b"\x9D\xA2d\xAB", 0x64, ""),
        ("Łódź".as_bytes(), 0x03, ""),
    ] {
        let town = named(name, language, cpg);
        assert_eq!(
            (column(&town, "name"), notes(&town).contains("code page")),
            (json!(["Łódź", "b"]), false)
        );
    }
    assert!(notes(&named(b"Stra\xDFe", 0, "")).contains("read as Windows-1252"));
    assert!(notes(&named(b"Stra\xDFe", 0, "UTF-8")).contains("not in its code page"));
    assert_refused(named(b"Stra\xDFe", 0, "EBCDIC"), "no known code page");
}

#[test]
fn a_shapefile_that_was_edited_in_place_is_read_as_edited() {
    let table = dbf("id", b'C', 0, [b"a", b"b"]);
    let index = |starts: [u32; 2]| {
        [vec![0; 100], starts.map(|at| [at / 2, 10].map(u32::to_be_bytes).concat()).concat()].concat()
    };
    let grown = [record(1, 9.0, 0), record(2, 9.001, 0), record(1, 9.0005, 0)];
    let shrunk = [record(1, 9.0005, 16), record(2, 9.001, 0)];
    shapefile(&grown, &table, &[]).plan().assert_costs(37.3);
    shapefile(&grown, &table, &[("s.shx", &index([156, 128]))]).plan().assert_costs(37.3);
    shapefile(&shrunk, &table, &[("s.shx", &index([100, 144]))]).plan().assert_costs(37.3);
    assert_refused(shapefile(&shrunk, &table, &[]), "give its .shx");
}

#[test]
fn a_number_is_not_split_into_a_cell_that_other_rows_leave_out() {
    for rows in ["1,200\n48,9.001,300", "1,200.50\n48,9.001,300,dear\n48,9,5", "1,200,7\n48,9.001,300,7"] {
        assert_refused(town(format!("lat,lon,revenue,flats,floors\n48,9,{rows}\n")), "rest of the number");
    }
    for rows in ["12,200\n48,9.001,200,300", "12,200\n48,9.001,200,3\n48,9,5", "12,200,dear\n48,9.001,200"] {
        let revenues = column(&town(format!("lat,lon,revenue,flats,floors\n48,9,{rows}\n")), "revenue");
        assert_eq!([&revenues[0], &revenues[1]], [12, 200]);
    }
    let tariffs = Some("class,price\nlane,1.200 €\n*,300 €");
    assert_refused(Town { tariffs, ..town("lat,lon\n48,9") }, "--decimal-mark");
    assert_eq!(column(&town("lat;lon;revenue;\"a, b, c, d, e\"\n48;9;7;"), "revenue"), json!([7]));
}

#[test]
fn an_exchange_is_not_taken_for_where_the_data_is_from() {
    let sheet = |[yes, no]: [&str; 2]| town(format!("lat;lon;source\n48;9;{yes}\n48;9.001;{no}\n"));
    for words in [["WAHR", "FALSCH"], ["oui", ""], ["1,00", "0,00"], ["1.00", ""]] {
        assert_eq!(column(&sheet(words), "source"), json!([true, null]));
    }
    for words in [["x", ""], ["Exchange", "house"]] {
        assert_refused(sheet(words), "column `source`");
    }
    assert_eq!(column(&sheet(["survey", "2019"]), "source"), json!([null, null]));
}

fn fault_between_towns([towns, routes, existing]: [&str; 3]) -> String {
    let [towns, routes, existing] = [towns, routes, existing].map(|text| Some(dataset(text.as_bytes())));
    let hints = Town::default().whole().hints;
    let import = Import { towns, routes, hints, existing: Vec::from_iter(existing), ..Import::default() };
    import.run(&Budget::unlimited()).err().map(|error| error.to_string()).unwrap_or_default()
}

#[test]
fn a_point_is_no_decimal_mark_just_for_the_commas_between_the_cells_of_someone_who_writes_otherwise() {
    let [points, commas] = ["48.0", "\"48,0\""].map(|north| format!("id,lat,lon\na,{north},9\nb,48,9.001\n"));
    let routes =
        |towns, cost| fault_between_towns([towns, &format!("from,to,cost\na,b,{cost}\na,b,300"), "from,to"]);
    for (towns, cost, is_refused) in [
        (&commas, "1.400", true),
        (&points, "€ 1.400", true),
        (&points, "1.400", false),
        (&commas, "1.4", false),
    ] {
        assert_eq!(routes(towns, cost).contains("--decimal-mark"), is_refused, "{towns} {cost}");
    }
    assert_refused(
        Town { tariffs: Some("class,price\nlane,1.200\n*,300"), ..town(commas) },
        "--decimal-mark",
    );
}

#[test]
fn a_sheet_of_existing_cable_is_checked_as_the_others_are() {
    let fault = |existing| {
        fault_between_towns(["id,lat,lon\n1,48,9\n12,48,10\n2,49,9", "from,to,cost\n1,2,5", existing])
    };
    assert!(fault("from,to,year\n1,12,2020\n2,1").contains("cut short"));
    assert!(fault("from,to,from\n1,12,2").contains("two columns"));
    assert_eq!(fault("from,to,year\n1,12,2020\n2,1\n"), "");
    assert_eq!(fault("from,to,year\n1,12,2020\n12,2"), "");
}

#[test]
fn routes_name_no_towns_by_their_numbers_if_a_property_has_those_in_another_order() {
    let fault = |name: &str, ids: [u8; 2], routes: &str| {
        let towns = layer([0, 1].map(|town| point([1e3 * town as f64, 0.0], json!({name: ids[town]}))));
        fault_between_towns([str::from_utf8(&towns).unwrap(), routes, "from,to"])
    };
    let (sheet, drawn) = ("from,to,cost\n1,2,5", layer([line(&[[0.0; 2], [1e3, 0.0]], json!({"cost": 5}))]));
    assert!(fault("town_id", [2, 1], sheet).contains("`town_id`"));
    assert_eq!(fault("town_id", [2, 1], str::from_utf8(&drawn).unwrap()), "");
    for (name, ids) in [("town_id", [1, 2]), ("homes", [2, 2]), ("homes", [2, 3]), ("id", [2, 1])] {
        assert_eq!(fault(name, ids, sheet), "");
    }
    for (name, is_refused) in [("Priority", false), ("pop_rank", false), ("order_id", true)] {
        assert_eq!(!fault(name, [2, 1], sheet).is_empty(), is_refused, "{name}");
    }
}

#[test]
fn a_few_routes_name_no_towns_by_their_numbers_if_a_property_has_those_for_others() {
    let fault = |ids: [f64; 4], existing| {
        let towns = layer([0, 1, 2, 3].map(|town| point([1e3 * town as f64, 0.0], json!({"no": ids[town]}))));
        let routes = layer([line(&[[0.0; 2], [3e3, 0.0]], json!({"cost": 5}))]);
        fault_between_towns([str::from_utf8(&towns).unwrap(), str::from_utf8(&routes).unwrap(), existing])
    };
    assert!(fault([0.0, 1.0, 2.0, 3.0], "from,to\n1,2").contains("`no`"));
    assert!(fault([1.0, 2.0, 4.0, 7.0], "from,to\n2,4").contains("`no`"));
    assert_eq!(fault([1.0, 2.0, 4.0, 7.0], "from,to\n1,2"), "");
    assert_eq!(fault([1.0, 2.0, 4.0, 7.0], "from,to\n2,4\n3,4"), "");
}

#[test]
fn no_flipped_bit_of_a_zipped_shapefile_makes_another_plan() {
    let whole = two_points(&dbf("revenue", b'N', 0, [b"1000", b"2000"]), "");
    let sites = |town: &Town| {
        let file = town.import(&Budget::unlimited()).ok()?.file;
        Some(file.lines().filter(|line| line.contains("revenue\":")).collect::<String>())
    };
    let expected = sites(&whole).unwrap();
    for at in 0..whole.sites.len() {
        let mut damaged = whole.clone();
        damaged.sites[at] ^= 1;
        assert!(sites(&damaged).is_none_or(|sites| sites == expected), "byte {at}");
    }
}

#[test]
fn a_geopackage_that_is_cut_short_in_its_last_page_is_refused() {
    let mut roads = one_shape(wkb_line(&[[0.0, 0.0], [100.0, 0.0]]));
    roads.pop();
    assert_refused(Town { roads, ..with_a_way_round() }, "cut short");
}
