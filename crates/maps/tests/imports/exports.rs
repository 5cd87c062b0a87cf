//! What programs add to a file changes nothing, and is no cause to refuse it.

use crate::saved::{DIRECT, block};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Town, layer, line, point};
use serde_json::{Value, json};

const KML: &str =
    "<kml><Placemark><name>Süd</name><Point><coordinates>9,48</coordinates></Point></Placemark></kml>";

/// One road of 100 m.
fn priced(tariffs: &'static str) -> Town {
    let roads = layer([line(&DIRECT, json!({"class": "track", "zone": "a", "# ducts": 4}))]);
    Town { roads, tariffs: Some(tariffs), ..block() }.all_roads()
}

fn with_revenues(cells: &[&str]) -> Town {
    town(format!(
        "lat,lon,revenue\n{}",
        String::from_iter(cells.iter().map(|own| format!("48.0,9.0,\"{own}\"\n")))
    ))
}

fn revenues(cells: &[&str]) -> Value {
    column(&with_revenues(cells), "revenue")
}

#[test]
fn numpys_mark_is_no_part_of_an_attribute() {
    for sheet in [
        "# class,price\nlane,9\ntrack,2\ndrop,1\n",
        "# zone,price\nb,9\na,2\n*,5\n",
        "# comment,class,price\nwide,lane,9\nnarrow,track,2\n",
        "# ducts,price\n4,2\n*,9\n",
    ] {
        let plan = priced(sheet).plan();
        plan.assert_costs(200.0);
        assert_eq!(plan.billed("track", "rate"), 2.0, "{sheet}");
    }
    let cost = |heading: &str| {
        let roads = format!("{heading},wkt\ntrack,\"LINESTRING(9 48,9.002 48)\"\n").into();
        Town { roads, ..priced("class,price\ntrack,2\n*,9\n") }.plan().cost
    };
    assert_eq!(cost("# class"), cost("class"));
}

#[test]
fn numpys_title_may_have_a_comma() {
    assert_eq!(column(&town("# Sites, north\n# lat,lon,revenue\n48,9,7\n"), "revenue"), json!([7]));
    for sheet in
        ["# Tariffs, 2027\n# class,price\ntrack,2\n*,9\n", "# Tariffs, 2027\n# price;class\n2;track\n9;*\n"]
    {
        priced(sheet).plan().assert_costs(200.0);
    }
}

#[test]
fn a_programs_null_is_a_blank_revenue() {
    for null in ["NA", "NULL", "\\N", "<Null>"] {
        assert_eq!(revenues(&[null, "7"]), json!([null, 7]));
    }
    for cells in [&["NA", "", "7"][..], &["-", "7"], &["None", "7"], &["#N/A", "7"]] {
        assert_refused(with_revenues(cells), "0 for none, or an empty cell");
    }
    let sheet = "lat,lon,premises,required,serve\n48,9,NA,NA,NA\n48,9.001,2,0,0\n";
    assert_eq!(column(&town(sheet), "status"), json!(["served", "left_out"]));
}

#[test]
fn a_currency_may_be_a_code() {
    assert_eq!(revenues(&["10 EUR", "EUR 1 200,5", "7€", "8EUR"]), json!([10, 1200.5, 7, 8]));
    priced("class,price\ntrack,CHF 2\n*,CHF 9\n").plan().assert_costs(200.0);
    assert_refused(with_revenues(&["10 USD", "10 CAD"]), "this is in CAD, and a row above is in USD");
    assert_refused(with_revenues(&["10 MIO"]), "found `10 MIO`");
    assert_refused(priced("class,price\n*,1.250 DKK\n"), "--decimal-mark");
}

#[test]
fn a_last_ctrl_z_is_no_part_of_a_file() {
    let geojson = String::from_utf8(layer([point([0.0, 0.0], json!({"name": "Süd"}))])).unwrap();
    for text in ["lat,lon,name\r\n48,9,Süd\r\n", "lat,lon,name\r\n48,9,Süd", &geojson, KML] {
        assert_eq!(column(&town(format!("{text}\x1a")), "name"), json!(["Süd"]));
    }
}

#[test]
fn a_line_may_end_after_the_last_ctrl_z() {
    priced("price,class\r\n9,*\r\n2,track\x1a\r\n").plan().assert_costs(200.0);
    let own = priced("price,class\r\n9,*\r\n2,track\r\n\x1a\r\n");
    Town { roads: [&own.roads[..], b"\r\n\x1a\r\n"].concat(), ..own }.plan().assert_costs(200.0);
}

#[test]
fn two_currencies_are_not_added_up() {
    assert_refused(with_revenues(&["$10", "10 USD", "10 CAD"]), "this is in CAD, and a row above is in USD");
    let beside_euros =
        |revenue| Town { tariffs: Some("class,price\n*,5 EUR\n"), ..with_revenues(&[revenue]) };
    for revenue in ["10 CZK", "£10"] {
        assert_refused(beside_euros(revenue), "give them all in one currency");
    }
    for revenue in ["10", "10 €", "EUR 10"] {
        assert_eq!(column(&beside_euros(revenue), "revenue"), json!([10]));
    }
}

#[test]
fn a_kml_in_utf_16_needs_no_mark() {
    for head in ["", "<?xml version='1.0' encoding='UTF-16'?>"] {
        let text = format!("{head}{KML}");
        let wide =
            [u16::to_le_bytes, u16::to_be_bytes].map(|own| Vec::from_iter(text.encode_utf16().flat_map(own)));
        for file in wide.into_iter().chain([text.into()]) {
            assert_eq!(column(&town(file), "name"), json!(["Süd"]));
        }
    }
}

#[test]
fn a_kmls_declaration_may_end_late() {
    let text =
        format!("{}<?xml version='1.0' encoding='ISO-8859-1' standalone='yes'?>{KML}", "\n ".repeat(40));
    assert_eq!(column(&town(encoding_rs::WINDOWS_1252.encode(&text).0), "name"), json!(["Süd"]));
    assert_refused(town(encoding_rs::WINDOWS_1252.encode(KML).0), "is not in UTF-8");
}

#[test]
fn a_shape_may_have_spaces_that_do_not_break() {
    let cost = |space| {
        Town { roads: "wkt\n\"LINESTRING (9 48,9.002 48)\"\n".replace(' ', space).into(), ..block() }
            .plan()
            .cost
    };
    assert_eq!(cost("\u{a0}"), cost(" "));
}

#[test]
fn a_currency_may_have_its_own_sign() {
    for cell in ["1 200,50 zł", "1 200,50 kr", "kr. 1.200,50", "R$ 1.200,50", "₹ 1,200.50", "1 200,50 Kč"]
    {
        assert_eq!(revenues(&[cell]), json!([1200.5]), "{cell}");
    }
    for cell in ["10 K", "10 M", "10 KM", "-10 zł", "zł -10", "ca. 10 zł"] {
        assert_refused(with_revenues(&[cell]), "expected a revenue");
    }
    assert_eq!(revenues(&["10 zł", "7 PLN"]), json!([10, 7]));
    assert_refused(with_revenues(&["10 zł", "7 €"]), "a row above is in zł");
}
