//! Data in the parts and the formats in which it is published, and plans in those too.

use crate::town::*;
use gridwise_maps::gis::{Dataset, Fields, Shape, unpacked, write};
use gridwise_maps::plan::Drawing;
use gridwise_maps::{Budget, Import};
use serde_json::{Value, json};
use std::io::{Cursor, Write};

fn street(from: f64, to: f64) -> Value {
    line(&[[from, 0.0], [to, 0.0]], json!({}))
}

fn house(id: &str, east: f64) -> Value {
    point([east, 10.0], json!({"id": id}))
}

fn all(files: &[Vec<u8>]) -> Vec<Dataset<'_>> {
    files.iter().map(|bytes| dataset(bytes)).collect()
}

fn solved(roads: Vec<Dataset>, sites: &[Vec<u8>], exchanges: &[Vec<u8>]) -> Result<Solved, String> {
    let import = Import { roads, sites: all(sites), exchanges: all(exchanges), ..Import::default() };
    import.run(&Budget::unlimited()).map(|own| Solved::new(own.file)).map_err(|error| error.to_string())
}

fn whole() -> Town {
    let sites = layer([house("a", 0.0), house("b", 150.0), house("c", 300.0)]);
    Town {
        roads: layer([street(0.0, 100.0), street(100.0, 200.0), street(200.0, 300.0)]),
        sites,
        ..Town::default()
    }
}

#[test]
fn files_that_overlap_give_the_instance_of_the_whole() {
    let roads = [
        layer([]),
        layer([street(0.0, 100.0), street(100.0, 200.0)]),
        layer([street(200.0, 100.0), street(200.0, 300.0)]),
    ];
    let sites = [layer([house("a", 0.0), house("b", 150.0)]), layer([house("b", 150.3), house("c", 300.0)])];
    let graph = |plan: Solved| plan.file.split_once("SECTION Graph").unwrap().1.to_owned();
    assert_eq!(graph(solved(all(&roads), &sites, &[]).unwrap()), graph(whole().plan()));
}

#[test]
fn sites_with_no_ids_are_told_apart_by_their_places_and_counted() {
    let (roads, flat) = ([whole().roads], [150.0, 10.0]);
    let files = [sites(&[[0.0, 10.0], flat, flat]), sites(&[flat, flat, flat, [300.0, 10.0]])];
    let plan = solved(all(&roads), &files, &[]).unwrap();
    let ids = Vec::from_iter(plan.those("kind", "site").iter().map(|site| site["site"].clone()));
    assert_eq!(ids, ["1", "2", "3", "file-3", "4"]);
}

#[test]
fn a_site_with_other_terms_in_a_second_file_is_refused() {
    let files = [whole().sites, layer([point([150.0, 10.0], json!({"id": "b", "premises": 4}))])];
    assert!(
        solved(all(&[whole().roads]), &files, &[]).err().unwrap().contains("`b` is in an earlier file too")
    );
}

#[test]
fn exchanges_may_have_a_file_of_their_own_and_be_sites_too() {
    let plan =
        solved(all(&[whole().roads]), &[whole().sites], &[layer([house("a", 0.0), house("x", 290.0)])])
            .unwrap();
    let sources = Vec::from_iter(plan.those("kind", "site").iter().map(|site| site["source"] == true));
    assert_eq!(sources, [true, false, false, true]);
}

#[test]
fn several_layers_of_one_file_are_taken_by_a_list_or_a_pattern() {
    let tile = |name, ends: [f64; 2]| {
        let rows = vec![write::Row {
            polyline: ends.map(|east| degrees([east, 0.0])).into(),
            fields: Fields::default(),
        }];
        write::Layer { name, shape: Some(Shape::Line), columns: &["name"], rows }
    };
    let tiles =
        [&tile("aa_link", [0.0, 100.0]), &tile("ab_link", [100.0, 300.0]), &tile("ab_rail", [0.0, 400.0])];
    let mut files = [Vec::new(), Vec::new()];
    write::geopackage(&tiles.map(|own| own as _), true, Cursor::new(&mut files[0])).unwrap();
    write::shapefiles(&tiles, true, Cursor::new(&mut files[1])).unwrap();
    for file in &files {
        let with =
            |layer| solved(vec![Dataset { layer: Some(layer), ..dataset(file) }], &[whole().sites], &[]);
        for layer in ["*_Link", "aa_link, ab_link", "a*l*k"] {
            assert!((with(layer).unwrap().cost - 330.0).abs() < 0.05, "{layer}");
        }
        assert!(with("aa_link,ac_link").err().unwrap().contains("no layer is called `ac_link`"));
    }
}

#[test]
fn a_feature_on_each_line_is_read_as_a_collection_is_and_in_gzip_too() {
    let houses = [house("a", 0.0), house("b", 150.0), house("c", 300.0)];
    for (start, end) in [("", "\n"), ("\x1e", "\r\n")] {
        let lines = String::from_iter(houses.iter().map(|own| format!("{start}{own}{end}")));
        let mut packed = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        packed.write_all(lines.as_bytes()).unwrap();
        let packed = packed.finish().unwrap();
        assert!(unpacked("file", packed[..packed.len() - 9].into(), &Budget::unlimited()).is_err());
        let sites = unpacked("file", packed, &Budget::unlimited()).unwrap();
        assert_eq!(Town { sites, ..whole() }.plan().file, whole().plan().file);
        assert!(
            Town { sites: lines[..lines.len() - 9].into(), ..whole() }
                .fault()
                .contains("feature 3 is not JSON")
        );
    }
}

#[test]
fn flatgeobuf_is_read_with_its_attributes_and_refused_if_it_is_cut_short() {
    use geozero::{ColumnValue, PropertyProcessor};
    let options = flatgeobuf::FgbWriterOptions { promote_to_multi: false, ..Default::default() };
    let mut writer =
        flatgeobuf::FgbWriter::create_with_options("roads", flatgeobuf::GeometryType::LineString, options)
            .unwrap();
    writer.add_column("highway", flatgeobuf::ColumnType::String, |_, _| {});
    for ends in [[0.0, 100.0], [100.0, 300.0]] {
        let shape = geo::Geometry::LineString(Vec::from(ends.map(|east| degrees([east, 0.0]))).into());
        writer
            .add_feature_geom(shape, |own| _ = own.property(0, "highway", &ColumnValue::String("primary")))
            .unwrap();
    }
    let mut roads = Vec::new();
    writer.write(&mut roads).unwrap();
    let town = Town { roads, tariffs: Some("class,price\nprimary,2\ndrop,1"), ..whole() };
    assert!((town.plan().cost - 630.0).abs() < 0.1);
    assert!(
        Town { roads: town.roads[..town.roads.len() - 20].into(), ..town }
            .import(&Budget::unlimited())
            .is_err()
    );
}

#[test]
fn a_plan_in_geoparquet_or_shapefiles_is_next_quarters_existing_cable() {
    let first = whole().plan();
    let (plan, mut files) = (first.atlas.plan(&first.answer), [Vec::new(), Vec::new()]);
    plan.write_geoparquet(&mut files[0])
        .and_then(|()| plan.write_shapefiles(Cursor::new(&mut files[1])))
        .unwrap();
    let read = Drawing::read(&dataset(&files[0]), &Budget::unlimited()).unwrap();
    assert_eq!(first.atlas.answer_of(&read).unwrap().cost, first.answer.cost);
    for file in files {
        assert_eq!(Town { existing: Some(file), ..whole() }.plan().cost, 0.0);
    }
}
