//! Ordinary files are read, and a refusal gives advice that can be followed.

use crate::files::workbook;
use crate::questions::answered;
use crate::saved::{DIRECT, ROUND, block};
use crate::town::*;
use gridwise_maps::Budget;
use gridwise_maps::gis::unpacked;
use gridwise_maps::plan::Catalogue;
use serde_json::json;
use std::io::Cursor;

#[test]
fn a_sequence_may_have_one_feature_and_json_may_be_in_utf_16() {
    let road = line(&DIRECT, json!({})).to_string();
    Town { roads: format!("\x1e{road}\n").into(), ..block() }.plan().assert_costs(100.0);
    let wide = [0xfeff].into_iter().chain(road.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    Town { roads: unpacked("file", wide, &Budget::unlimited()).unwrap(), ..block() }
        .plan()
        .assert_costs(100.0);
}

#[test]
fn a_sheet_of_equipment_is_told_of_no_flag() {
    let sheet = "kind;capacity;price\ncabinet;96;2.200\nsplitter;32;150\ncable;12;1\n";
    let two_prices = "kind,capacity,price,cost\ncabinet,96,1,2\n";
    let book = workbook(&[("One", "kind|price"), ("Other", "kind|price")]);
    for (file, advice) in [
        (sheet.as_bytes(), "with no mark"),
        (sheet.replace("capacity", "size").as_bytes(), "that heading"),
        (&book, "`equipment`"),
        (two_prices.as_bytes(), ""),
    ] {
        let fault = Catalogue::read(&dataset(file), &Budget::unlimited()).unwrap_err().to_string();
        assert!(fault.contains(advice) && !fault.contains("--") && !fault.contains("FILE:"), "{fault}");
    }
}

#[test]
fn an_answer_that_spells_a_value_exactly_beats_one_that_only_fits_it() {
    for [no, yes] in [["weg", "Weg"], ["We*", "Weg"]] {
        let roads = layer([line(&DIRECT, json!({"art": no})), line(&ROUND, json!({"art": yes}))]);
        let answers = [format!("dig art!={no}"), format!("dig art={yes}")];
        answered(Town { roads, ..block() }, &[&answers[0], &answers[1]]).plan().assert_costs(300.0);
    }
}

fn as_shapefiles(town: &Town) -> Vec<u8> {
    let (first, mut file) = (town.plan(), Vec::new());
    first.atlas.plan(&first.answer).write_shapefiles(Cursor::new(&mut file)).unwrap();
    file
}

#[test]
fn a_plans_shapefiles_keep_their_headings() {
    let tariffs =
        Some("class,duct_owner_type,duct_owner_name,price\n*,,,10\nexisting,private,Rival,3\nexisting,,,1");
    let duct = layer([line(&DIRECT, json!({"duct_owner_type": "private", "duct_owner_name": "Rival"}))]);
    let town = Town { tariffs, existing: Some(duct), ..block() };
    Town { existing: Some(as_shapefiles(&town)), ..town }.plan().assert_costs(300.0);
}

#[test]
fn a_ring_in_shapefiles_is_read_without_its_whole_headings() {
    let sites = layer([point(DIRECT[0], json!({"source": 1})), point(DIRECT[1], json!({"protect": 1}))]);
    let town = Town { sites, ..block() };
    let (mut file, name) = (as_shapefiles(&town), b".headings");
    for place in Vec::from_iter(memchr::memmem::find_iter(&file, name)) {
        file[place + 1] = b'x';
    }
    Town { existing: Some(file), ..town }.plan().assert_costs(0.0);
}
