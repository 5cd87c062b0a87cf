//! A word such as `NA` is read as it is meant, or is refused.

use crate::saved::{DIRECT, block};
use crate::sheets::assert_refused;
use crate::town::{Solved, Town, layer, line, sites};
use gridwise_maps::Budget;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

const EITHER: &str = "--as-written";

/// One track of 100 m in this zone.
fn priced(zone: &str, rows: &str) -> Town {
    let roads = layer([line(&DIRECT, json!({"class": "track", "zone": zone}))]);
    Town { roads, tariffs: Some(format!("class,zone,price\n{rows}\n").leak()), ..block() }
}

#[test]
fn a_programs_blank_in_a_tariff_matches_anything() {
    for blank in ["NA", "NULL", "\\N", "-", "<Null>", "—", "--"] {
        priced("1.10", &format!("path,7,9\ntrack,{blank},2")).plan().assert_costs(200.0);
    }
    for rows in [
        "path,SA,9\ntrack,NA,2\ndrop,NA,1",
        "path,SA,9\ntrack,NA,2\nNA,NA,5",
        "path,SA,9\ntrack,None,2\ndrop,None,1",
        "path,NO,9\ntrack,NA,2",
        "path,SA,9\ntrack,NULL,2",
        "path,,9\ntrack,,2\nconnection,NA,0",
    ] {
        priced("1.10", rows).plan().assert_costs(200.0);
    }
    for value in ["none", "NAT"] {
        priced("1.10", &format!("path,7,9\ntrack,{value},2")).whole().plan().assert_costs(900.0);
    }
}

#[test]
fn a_word_with_two_readings_is_refused_where_they_differ() {
    for rows in [
        "track,NA,2\n*,*,9",
        "track,NA,2\npath,,9",
        "track,—,2\n*,*,9",
        "track,None,2\npath,7,9",
        "track,any,2\npath,7,9\ndrop,any,1",
        "*,NA,2\n*,EMEA,9\n*,APAC,5",
        "*,NA,2\n*,SA,9",
        "*,NA,never\n*,SA,9",
        "track,NA,never\n*,*,9",
    ] {
        let fault = priced("CE", rows).fault();
        assert!(
            fault.contains("row 2 (") && fault.contains("under `zone`") && fault.contains(EITHER),
            "{rows}: {fault}"
        );
    }
    // R may have written the roads' blanks too.
    let roads = layer(["NA", "CE"].map(|zone| line(&DIRECT, json!({"class": "track", "zone": zone}))));
    assert_refused(Town { roads: roads.clone(), ..priced("", "track,NA,2\n*,*,9") }, EITHER);
    Town { roads, ..priced("", "track,NA,2\n,,9") }.whole().plan().assert_costs(200.0);
}

fn on_gravel(rows: &str) -> Town {
    let roads = layer([line(&DIRECT, json!({"class": "track", "surface": "Gravel"}))]);
    Town { roads, tariffs: Some(format!("class,surface,price\n{rows}\n").leak()), ..block() }
}

#[test]
fn na_is_no_surface() {
    on_gravel("track,NA,2\npath,Asphalt,9").plan().assert_costs(200.0);
}

#[test]
fn a_word_for_anything_turns_no_row_off() {
    for rows in ["track,any,2\n*,*,9", "track,All,2\npath,sett,9", "any,gravel,2\n*,*,9"] {
        on_gravel(rows).plan().assert_costs(200.0);
    }
    assert!(on_gravel("track,any,never\n*,*,9").fault().contains("forbid"));
    for rows in [
        "track,sett,5\ntrack,other,2\n*,*,9",
        "track,mind,2\npath,sett,9\nmind,mind,5",
        "track,alle,2\nalle,alle,9",
    ] {
        assert_refused(on_gravel(rows), EITHER);
    }
    assert_refused(priced("CE", "track,any,2\n*,*,9"), EITHER);
}

#[test]
fn a_list_or_a_phrase_turns_no_row_off() {
    for rows in [
        "track;path,*,2",
        "\"path, track\",*,never",
        "path or track,dirt|gravel,2",
        "*,gravel;dirt,2",
        "Tracks,*,2",
        "track roads,*,2",
    ] {
        assert_refused(on_gravel(format!("{rows}\n*,*,9").leak()), EITHER);
    }
    for rows in ["track,any surface,2\n*,*,9", "track,%,2\n*,*,9", "path,*,9\nAll other roads,*,2"] {
        assert_refused(on_gravel(rows), EITHER);
    }
}

#[test]
fn a_list_is_a_value_where_a_road_has_it_or_no_price_depends_on_it() {
    for rows in ["path;path,*,2\n*,*,9", "track,gravel;dirt,2\ntrack,gravel,9", "track;path,*,9\n*,*,9"] {
        on_gravel(rows).whole().plan().assert_costs(900.0);
    }
    priced("CE;NW", "track,CE;NW,2\n*,*,9").plan().assert_costs(200.0);
}

#[test]
fn drops_and_fees_may_be_in_the_plural() {
    let town = |sheet: String| Town {
        sites: sites(&[[0.0, 0.0], [0.0, 10.0]]),
        tariffs: Some(sheet.leak()),
        ..priced("", "")
    };
    let cost = |class: &str| town(format!("class,price\n{class},7\n*,1")).plan().cost;
    for (written, class) in [("drops", "drop"), ("connections", "connection"), ("premises", "premise")] {
        assert!(cost(written) == cost(class) && cost(class) > cost("path"), "{written}");
    }
    assert_refused(town("class,price\nDrop cable,7\n*,1".into()), EITHER);
    assert_refused(town("drops,7\n\nclass,price\n*,1".into()), "row 1 reads like");
}

#[test]
fn a_word_for_anything_may_be_a_roads_own() {
    priced("all", "track,all,2\n*,*,9").plan().assert_costs(200.0);
    priced("CE", "track,all,2\ntrack,*,9").whole().plan().assert_costs(900.0);
    on_gravel("track,other,2\ntrack,*,9\n*,*,5").whole().plan().assert_costs(900.0);
}

#[test]
fn to_cross_any_barrier_is_to_cross_one() {
    let barriers = Some(layer([line(&[[-50.0, 5.0], [150.0, 5.0]], json!({"waterway": "river"}))]));
    let (sites, tariffs) =
        (sites(&[[0.0, 0.0], [0.0, 10.0]]), Some("class,crosses,price\ndrop,any,7\ndrop,,1\n*,,1"));
    Town { barriers, sites, tariffs, ..priced("", "") }.plan().assert_costs(70.0);
}

#[test]
fn an_unknown_word_for_anything_turns_no_row_off() {
    assert_refused(on_gravel("track,yoyote,2\n*,*,9"), "asks for `yoyote` under `surface`");
}

#[test]
fn na_among_provinces_is_a_province() {
    for (zone, rows, cost) in [
        ("NA", "*,NA,2\n*,SA,9\ndrop,*,1", 200.0),
        ("SA", "*,NA,never\n*,SA,9\ndrop,*,1", 900.0),
        ("CE", "*,NA,2\n*,SA,5\n*,*,9", 900.0),
        ("CE", "track,NA,2\ntrack,*,9", 900.0),
        ("CE", "path,NA,2\n*,*,9", 900.0),
    ] {
        priced(zone, rows).whole().plan().assert_costs(cost);
    }
    Town { tariffs: Some("zone,price\n-,2\nother,9\n"), ..priced("CE", "") }
        .whole()
        .plan()
        .assert_costs(900.0);
}

#[test]
fn a_sheet_with_some_blanks_respelt_costs_the_same_or_is_refused() {
    let cost = |town: Town| town.import(&Budget::unlimited()).map(|own| Solved::new(own.file).cost);
    let (mut random, mut read) = (rand_pcg::Pcg64::seed_from_u64(64), 0);
    for _ in 0..200 {
        let blank = *["NA", "NULL", "None", "-", "—", "n/a", "\\N"].choose(&mut random).unwrap();
        let mut keys =
            ["track", "path", ""].map(|class| ["EMEA", "APAC", ""].map(|zone| [class, zone])).concat();
        keys.shuffle(&mut random);
        let spellings = *[[blank, blank], [blank, "*"], [blank, ""]].choose(&mut random).unwrap();
        let [clean, respelt] = [["", ""], spellings].map(|spellings| {
            let mut spell = |own: &'static str| {
                if own.is_empty() { *spellings.choose(&mut random).unwrap() } else { own }
            };
            let rows = keys[..4]
                .iter()
                .zip(2..)
                .map(|(key, price)| format!("{},{price}\n", key.map(&mut spell).join(",")));
            String::from_iter(rows)
        });
        match cost(priced("EMEA", &respelt)) {
            Err(fault) => assert!(fault.contains(EITHER), "{respelt}: {fault}"),
            own => {
                assert_eq!(own, cost(priced("EMEA", &clean).whole()), "{respelt}");
                read += 1;
            }
        }
    }
    assert!(read > 100, "{read}");
}
