//! Two properties that need no list of cases: nothing that goes in is without effect, and no respelling changes a plan unsaid.

use crate::files::{workbook, zipped};
use crate::saved::{DIRECT, block, folder, kml, placemark, shape, wkt};
use crate::town::{Metres, Solved, Town, layer, line, point};
use gridwise_maps::Budget;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::Value;

const FORMATS: usize = 6;
const FOLDERS: &[&str] = &["Sites", "Cables", "Avoid", "North", "Planned"];

#[derive(Clone, Debug)]
struct Record {
    /// One for a point.
    places: Vec<Metres>,
    folder: &'static str,
    cells: Vec<(String, String)>,
}

/// In a sheet, so many rows stand `above` the headings.
fn saved(records: &[Record], format: usize, above: usize) -> Vec<u8> {
    let kind = |own: &Record| if own.places.len() == 1 { "Point" } else { "LineString" };
    let row = |own: &Record| {
        format!("{}{}|", kind(own), wkt(&own.places))
            + &Vec::from_iter(own.cells.iter().map(|cell| &*cell.1)).join("|")
    };
    let mut rows = Vec::from_iter(records.iter().map(row));
    rows.insert(
        above,
        format!("wkt|{}", Vec::from_iter(records[0].cells.iter().map(|cell| &*cell.0)).join("|")),
    );
    let mark = |own: &Record| {
        let cells = |write: fn(&(String, String)) -> String| own.cells.iter().map(write).collect::<String>();
        let cells = match format {
            3 => format!(
                "<description><![CDATA[<table>{}</table>]]></description>",
                cells(|(name, text)| format!("<tr><td>{name}</td><td>{text}</td></tr>"))
            ),
            _ => format!(
                "<ExtendedData>{}</ExtendedData>",
                cells(|(name, text)| format!("<Data name='{name}'><value>{text}</value></Data>"))
            ),
        };
        folder(own.folder, &placemark(&shape(kind(own), &own.places), &cells))
    };
    let feature = |own: &Record| match (&own.places[..], Value::from_iter(own.cells.clone())) {
        (&[at], cells) => point(at, cells),
        (places, cells) => line(places, cells),
    };
    let (sheet, marks) = (rows.join("\n") + "\n", kml(&records.iter().map(mark).collect::<String>()));
    match format {
        0 => layer(records.iter().map(feature)),
        1 => sheet.replace('|', ";").into(),
        2 => workbook(&[("a", &sheet)]),
        3 | 4 => marks,
        _ => zipped(&[("doc.kml", &marks)]),
    }
}

fn town(file: Vec<u8>, are_sites: bool) -> Town {
    if are_sites { Town { sites: file, ..block() } } else { Town { existing: Some(file), ..block() } }
}

fn respelt(text: &str, how: usize) -> String {
    match how {
        0 => text.into(),
        1 => text.to_uppercase(),
        2 => format!(" {text} "),
        3 => text.chars().take(10).collect(),
        4 => text.chars().take(4).collect(),
        5 => format!("{text}_1"),
        _ => format!("old_{text}"),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, failure_persistence: None, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn to_remove_any_record_changes_the_instance_or_what_is_said(
        kinds in prop::collection::vec((prop::bool::weighted(0.8), select(FOLDERS), select(&["live", "planned", ""][..])), 2..5),
        (are_sites, format, above) in (any::<bool>(), 0..FORMATS, 0..2usize),
    ) {
        let record = |(&(suits, folder, status), number): (&(bool, _, &str), u8)| {
            let places = [0.0, 10.0].map(|more| [20.0 * f64::from(number) + more, 0.0]);
            let cells = vec![("id".into(), format!("n{number}")), ("status".into(), status.into())];
            Record { places: places[..if suits == are_sites { 1 } else { 2 }].into(), folder, cells }
        };
        let mut records = Vec::from_iter(kinds.iter().zip(0..).map(record));
        let outcome = |records: &[Record]| {
            let imported = town(saved(records, format, above), are_sites).import(&Budget::unlimited());
            imported.ok().map(|own| (own.file, own.remarks, own.warnings))
        };
        // Each is the last in its turn, so that the others keep their numbers.
        for _ in 0..records.len() {
            records.rotate_left(1);
            let whole = outcome(&records);
            prop_assert!(whole.is_none() || whole != outcome(&records[..records.len() - 1]), "{records:?}");
        }
    }

    #[test]
    fn a_respelt_file_gives_the_same_plan_or_its_column_is_named(
        (are_sites, heading, values) in select(&[
            (false, "status", ["planned", "operational"]),
            (false, "network_status", ["under construction", "in service"]),
            (false, "lifecycle", ["design", "live"]),
            (false, "installed", ["no", "yes"]),
            (true, "serve", ["no", "yes"]),
            (true, "revenue", ["1", "900"]),
        ][..]),
        (of_heading, of_values, format) in (0..7usize, 0..3usize, 0..FORMATS),
        more in select(&[("x", "1"), ("town", "Leeds"), ("state", "Texas"), ("comment", "as planned"), ("kind", "cable"), ("type", "way")][..]),
    ) {
        let records = |cells: &dyn Fn(&str) -> Vec<(String, String)>| [0, 1].map(|end| {
            let places = [DIRECT[end], [50.0, 0.0]][..if are_sites { 1 } else { 2 }].into();
            Record { places, folder: "North", cells: cells(values[end]) }
        });
        let right = town(saved(&records(&|value| vec![(heading.into(), value.into())]), 0, 0), are_sites).plan().cost;
        let heading = respelt(heading, of_heading);
        let changed = records(&|value| vec![(heading.clone(), respelt(value, of_values)), (more.0.into(), more.1.into())]);
        let (cost, said) = match town(saved(&changed, format, 0), are_sites).import(&Budget::unlimited()) {
            Ok(own) => (Some(Solved::new(own.file).cost), own.remarks.concat()),
            Err(fault) => (None, fault),
        };
        // Only another heading is a reason for another plan.
        let is_asked = said.contains(&format!("  `{}`: ", more.0));
        prop_assert!(cost == Some(right) || is_asked || (of_heading > 2 && said.contains(&format!("`{heading}`"))), "{cost:?} for {right}: {said}");
    }
}
