//! What tells that a feature is not there may be a member of a record, a packed tag, or a remark.

use crate::questions::{answered, homes};
use crate::saved::{DIRECT, ROUND, block};
use crate::sheets::assert_refused;
use crate::town::*;
use serde_json::{Value, json};

/// Forty ducts along the way of 100 m, of which the last twenty are not built.
fn ducts(terms: impl Fn(usize, bool) -> Value) -> Town {
    let duct = |own: usize| line(&[own, own + 1].map(|end| [2.5 * end as f64, 0.0]), terms(own, own < 20));
    Town { existing: Some(layer((0..40).map(duct))), ..block() }
}

#[test]
fn a_records_members_are_columns_however_it_is_written() {
    let forms: [fn(Value) -> Value; 5] = [
        |own| own,
        |own| json!([own]),
        |own| own.to_string().into(),
        |own| own.to_string().replace('"', "'").into(),
        |own| own.to_string().trim_matches(['{', '}']).replace(':', "=>").into(),
    ];
    for form in forms {
        let town = |name: &str, words: [&str; 2]| {
            ducts(
                |own, is_built| json!({"works": form(json!({name: words[usize::from(is_built)], "nr": format!("A-{own}")}))}),
            )
        };
        town("status", ["planned", "built"]).plan().assert_costs(50.0);
        let town = town("vaihe", ["kesken", "valmis"]);
        assert_refused(town.clone(), "`works.vaihe`: ");
        answered(town, &["built works.vaihe=valmis"]).plan().assert_costs(50.0);
    }
}

#[test]
fn roads_and_sites_are_asked_about_a_member_too() {
    let of = |kind: &str| json!({"about": {"use": {"art": kind}}});
    let roads = Town { roads: layer([line(&DIRECT, of("Fähre")), line(&ROUND, of("Weg"))]), ..block() };
    assert_refused(roads.clone(), "`about.use.art`: ");
    answered(roads, &["dig about.use.art=Weg"]).plan().assert_costs(300.0);
    answered(homes(of("Haus"), of("Wiese")), &["serve about.use.art=Haus"]).plan().assert_costs(50.0);
}

#[test]
fn the_packed_tags_of_sites_count_as_columns_do() {
    let house = json!({"building": "house", "wheelchair": "yes", "fee": "no"});
    for other in [json!({"landuse": "meadow"}), json!({"building": "ruins"})] {
        let forms: [fn(&Value) -> Value; 2] = [
            |own| json!({"osm_id": 100, "tags": own}),
            |own| json!({"other_tags": own.to_string().trim_matches(['{', '}']).replace(':', "=>"), "osm_id": 7}),
        ];
        forms.iter().for_each(|form| homes(form(&house), form(&other)).plan().assert_costs(50.0));
    }
}

#[test]
fn a_sheets_status_in_other_words_is_asked_about() {
    let row =
        |east: f64, status| format!("{1},{0},{status}\n", degrees([east, 0.0])[0], degrees([east, 0.0])[1]);
    let sites =
        ["lat,lon,STATUS\n".into(), row(0.0, "CURRENT"), row(50.0, "CURRENT"), row(100.0, "RETIRE")].concat();
    let town = Town { sites: sites.into(), ..block() };
    assert_refused(town.clone(), "`RETIRE` (1)");
    answered(town, &["serve status!=RETIRE"]).plan().assert_costs(50.0);
}

#[test]
fn remarks_and_surfaces_that_single_some_lines_out_are_asked_about() {
    let town = ducts(|_, is_built| json!({"comment": (!is_built).then_some("geplant 2034")}));
    assert_refused(town.clone(), "`geplant 2034`");
    answered(town, &["built comment!=geplant*"]).plan().assert_costs(50.0);
    ducts(|own, _| json!({"comment": format!("Sheet {own}")})).plan().assert_costs(0.0);
    for other in [None, Some("asphalt")] {
        let roads =
            layer([line(&DIRECT, json!({"surface": "boat"})), line(&ROUND, json!({"surface": other}))]);
        let town = Town { roads, ..block() };
        assert_refused(town.clone(), "`boat`");
        answered(town, &["dig surface!=boat"]).plan().assert_costs(300.0);
    }
}

#[test]
fn a_column_of_very_many_kinds_is_asked_about() {
    let site = |own: usize| {
        point([(own % 100) as f64, 5.0 + (own / 100) as f64], json!({"art": format!("k{}", own % 300)}))
    };
    assert_refused(Town { sites: layer((0..6000).map(site)), ..block() }, "`art`: ");
}

#[test]
fn a_tariff_that_may_be_for_drops_in_other_words_is_asked_about() {
    let with = |tariffs| Town { tariffs: Some(tariffs), ..block() };
    assert_refused(with("class,price\n*,10\nlead-in,2"), "`class=lead-in`");
    with("class,price\n*,10\nresidential,10\nlead-in,2\ndrop,3").plan().assert_costs(1000.0);
}

#[test]
fn a_record_is_read_past_what_has_no_quotes_or_is_asked_about() {
    let town = |heading: &str, form: &str| {
        ducts(|own, is_built| {
            let status = if is_built { "built" } else { "planned" };
            json!({heading: form.replace("ID", &format!("D{own}0")).replace("STATUS", status)})
        })
    };
    for form in [
        "{'id': 'ID', 'depth': 0.6, 'lit': True, 'note': None, 'status': 'STATUS'}",
        "[{'id': 'ID', 'sizes': [1, 2], 'seen': Timestamp('2020-01-01 00:00:00'), 'at': {'status': 'STATUS'}}]",
        "{'id': ID, 'status': STATUS}",
        "{id=ID, status=STATUS}",
    ] {
        answered(town("works", form), &["built all"]).plan().assert_costs(50.0);
    }
    answered(town("tags", "{'depth': 0.6, 'status': 'STATUS'}"), &["built all"]).plan().assert_costs(50.0);
    assert_refused(town("works", "{'id': 'ID', 'sta"), "`(cut short)`");
}
